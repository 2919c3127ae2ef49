package db

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// Last returns the last commit that has been appended.
func (d *DB) Last() base.Commit {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}

// Wall returns the node's time of day.
func (d *DB) Wall() time.Time { return d.env.Clock.Wall() }

// Window returns the times that can be restored under the given retention.
func (d *DB) Window(retention time.Duration) (earliest, latest base.Timestamp) {
	now := d.env.Clock.Wall()
	d.mu.Lock()
	defer d.mu.Unlock()
	latest = max(base.TimestampOf(now), d.last.Time)
	return max(d.chain.Current().Horizon, base.TimestampOf(now.Add(-retention))), latest
}

// CheckWindow returns a *history.RangeError for a time outside the Window. A node whose
// time of day is disputed cannot know that, and returns an error that invites a retry.
//
// A clock that the store vouches for may still be a little behind the asker's. So a time
// that is up to clock.MaxError ahead passes, and whoever reads it waits until it has come.
func (d *DB) CheckWindow(at base.Timestamp, retention time.Duration) error {
	vouched, before := d.env.CheckClock()
	earliest, latest := d.Window(retention)
	limit := latest
	if vouched {
		limit = base.TimestampOf(latest.Time().Add(clock.MaxError))
	}
	if earliest <= at && at <= limit {
		return nil
	}
	_, after := d.env.CheckClock() // it may have jumped, or come back, in between
	if disputed := cmp.Or(before, after); disputed != nil {
		return notCommitted(disputed)
	}
	return &history.RangeError{Asked: at, Earliest: earliest, Latest: latest}
}

// routeTo finds the way to a past moment, and holds all that is on it until release.
func (d *DB) routeTo(ctx context.Context, at base.Timestamp, retention time.Duration, avoid []base.ObjectID) (r history.Route, release func(), err error) {
	if err := d.CheckWindow(at, retention); err != nil {
		return r, nil, err
	}
	if err := d.settle(ctx, at); err != nil {
		return r, nil, err
	}
	err = d.holds.whileChoosing(ctx, func() error {
		m := d.chain.Current()
		if at < m.Horizon {
			return d.CheckWindow(at, retention)
		}
		t, err := history.Load(ctx, d.pages, m)
		if err == nil {
			r, err = t.Route(ctx, at, avoid...)
		}
		if err == nil {
			release = d.holds.add(manifest.Onward(r.From))
		}
		return err
	})
	if err != nil {
		return r, nil, d.unlessReplaced(ctx, err)
	}
	if err := d.checkDoubts(ctx, r); err != nil {
		release()
		return r, nil, d.unlessReplaced(ctx, err)
	}
	return r, release, nil
}

// settle archives a commit stamped at or after a time, and makes an empty one if
// need be. Commit times rise strictly, across takeovers too, so no writer can
// then add to what was committed by that time, whatever its clock says.
func (d *DB) settle(ctx context.Context, at base.Timestamp) error {
	if d.chain.Current().Archived.Time >= at {
		return nil
	}
	if err := d.commitPast(ctx, at); err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err() // an interruption is no reason to retry
	} else if errors.Is(err, base.ErrFenced) {
		return notCommitted(base.ErrFenced) // so that the caller turns to the new owner
	} else if err != nil {
		// It changes nothing, so its own outcome is of no interest to the caller.
		return fmt.Errorf("%w: closing the log up to %v: %v", base.ErrNotCommitted, at, err)
	}
	return d.detach(ctx, func() error { return d.archiver.merge(nil) })
}

// commitPast returns when a commit stamped at or after a time is durable.
func (d *DB) commitPast(ctx context.Context, at base.Timestamp) error {
	const tries = 3 // a checked clock steps back a little when it learns better
	for try := 0; d.Last().Time < at; try++ {
		if try == tries {
			return fmt.Errorf("%w: the clock has gone back", ErrClockSkew)
		}
		if err := d.env.awaitTime(ctx, at+1); err != nil { // or the time would pass for a commit's own
			return err
		}
		if _, err := d.Commit(ctx, kv.Batch{}); err != nil {
			return err
		}
	}
	return d.WaitVisible(ctx, d.Last().Seq)
}
