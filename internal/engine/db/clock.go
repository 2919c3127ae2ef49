package db

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
)

// Commit times never go back, so one from a clock that is ahead would spoil the times of
// all the commits after it. A commit is therefore stamped only by a clock that has lately
// been checked against the store's, if the store tells its time at all.

// appendGrace is how long the check may be overdue by the time that a prepared batch is appended.
const appendGrace = 3 * time.Second

// ErrClockSkew means that this node has no time of day that it can trust.
var ErrClockSkew = errors.New("the time of day is in doubt")

// ErrClockOverdue is the ErrClockSkew of a process that was paused on its way to a commit.
var ErrClockOverdue = fmt.Errorf("%w: a check against the store is overdue", ErrClockSkew)

// CheckClock returns ErrClockSkew if the time of day is disputed between this machine
// and the store, and otherwise whether the store has told its time.
func (e *Env) CheckClock() (vouched bool, _ error) {
	status := e.Store.Clock().Status()
	if status.State == clock.Disputed {
		return false, fmt.Errorf("%w: this machine's clock differs from the store's by %v", ErrClockSkew, status.Skew.Round(time.Second))
	}
	return status.State != clock.Unchecked, nil
}

// syncClock returns when the clock is fit to stamp a commit. Only a node that has heard
// nothing from the store for some seconds has to wait.
func (e *Env) syncClock(ctx context.Context) error {
	for {
		if err := e.Store.SyncClock(ctx, 0); err != nil {
			return fmt.Errorf("asking the store for the time: %w", err)
		}
		if err := e.Store.SettleClock(ctx); err != nil {
			return fmt.Errorf("%w: waiting for the store to confirm its time: %w", ErrClockSkew, err)
		}
		// Settling can take long enough for the check to be overdue again.
		if _, err := e.CheckClock(); err != nil || e.Store.Clock().FreshFor() > -appendGrace/2 {
			return err
		}
	}
}

// checkClockIsFresh catches a process that was paused between Prepare and Append.
func (e *Env) checkClockIsFresh() error {
	if overdue := -e.Store.Clock().SurelyFreshFor(); overdue > appendGrace {
		return fmt.Errorf("%w by %v", ErrClockOverdue, overdue.Round(time.Second))
	}
	if e.Store.Clock().OnTrial() {
		return ErrClockOverdue
	}
	return nil
}

// awaitTime waits until the clock has reached a time that is no further ahead than it may be out.
func (e *Env) awaitTime(ctx context.Context, at base.Timestamp) error {
	return clock.Sleep(ctx, min(at.Time().Sub(e.Clock.Wall()), clock.MaxError))
}

// WatchClock checks the times of a quiet node's commits, and stores whatever the clock has learnt
// about any commits, before that can be lost with the process. A node calls it every second or so.
func (e *Env) WatchClock(ctx context.Context) error { return e.watchClock(ctx, false) }

func (e *Env) watchClock(ctx context.Context, last bool) error {
	checked := e.Store.Clock()
	if by, due := checked.UncheckedCommits(last); due {
		if err := e.Store.SoundClock(ctx, by); err != nil {
			return fmt.Errorf("asking the store for the time: %w", err)
		}
	}
	doubts := checked.Doubts()
	if known := e.knownDoubts.Swap(&doubts); known == nil || !slices.Equal(*known, doubts) {
		for _, d := range e.openDatabases() {
			d.doubtNews.notify()
		}
	}
	return e.LeaveNotes(ctx)
}

func (e *Env) openDatabases() []*DB {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Keys(e.open))
}

// stepTrial is how long a step forward must last to be believed, if no store can bear it out.
const stepTrial = 24 * time.Hour

// unstepped is the time of day, less any step forward that is still on trial.
type unstepped struct {
	mu      sync.Mutex
	wall    time.Time // at the instant at
	at      clock.Instant
	stepped clock.Instant // when the step was first seen, or zero
}

func (u *unstepped) read(c clock.Clock) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	before, wall, after := c.Now(), c.Wall().Round(0), c.Now() // so that a pause is no step
	if carried := u.wall.Add(after.Sub(u.at)); !u.wall.IsZero() && wall.Sub(carried) > clock.Tolerance {
		if u.stepped == 0 {
			u.stepped = after
		}
		if after.Sub(u.stepped) < stepTrial {
			return carried
		}
	}
	u.wall, u.at, u.stepped = wall, before, 0
	return wall
}

// sureTime returns a time of day that has come, even if the clock has just been set ahead.
func (e *Env) sureTime() (time.Time, error) {
	if vouched, err := e.CheckClock(); vouched || err != nil {
		return e.Clock.Wall(), err
	}
	return e.unstepped.read(e.Clock), nil
}

// ClockIsBehindCommits reports whether any database of this node may have acknowledged a commit whose time has yet to come.
func (d *DB) ClockIsBehindCommits() bool {
	e := d.env
	if clock.Latest(e.Clock).Sub(e.Clock.Wall()) > DumpSkew { // so another node's may have
		return true
	}
	var latest base.Timestamp
	for _, other := range e.openDatabases() {
		last := other.writer.Last()
		if other.Visible() < last.Seq {
			last.Time = base.TimestampOf(last.Time.Time().Add(-wal.LongestLead))
		}
		latest = max(latest, last.Time)
	}
	e.former.review(e.Store.Clock(), func(s *formerStint) { latest = max(latest, s.last) })
	return latest.Time().Sub(e.Clock.Wall()) > time.Millisecond // commits of one instant are a microsecond apart
}
