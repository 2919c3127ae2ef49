package txn

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A restore to a commit's time, or to any later one, includes that commit. So a transaction
// that begins later must not read the state before that commit, even while the commit is on its way to the
// store. Nor may it show the commit, which may never be durable. A read-only transaction therefore takes every
// commit whose time has come, and each of its reads waits for just those commits that changed what it uses.

// NoMoment is the Moment of a snapshot that was taken after the clock was set back. Other databases would lack commits as of its time.
const NoMoment base.Timestamp = 1

// Moment returns a time as of which the database is the transaction's snapshot. It is zero without Options.Dated, and before the first read.
func (t *Txn) Moment() base.Timestamp { return t.moment }

// startDated takes the snapshot and reads the clock with no commit in between.
func (t *Txn) startDated() error {
	behind := t.m.db.ClockIsBehindCommits()
	t.m.commitMu.Lock()
	defer t.m.commitMu.Unlock()
	snap, err := t.m.db.Latest()
	if err != nil {
		return err
	}
	if snap.Seq() > t.m.recent.load().last { // records of the database's own, as in latest
		t.m.recent.skipToLocked(snap.Seq())
	}
	snap.MakeLasting()
	t.snap, t.moment = snap, max(t.m.db.Last().Time, base.TimestampOf(t.m.db.Wall())-1) // the next commit may get the present microsecond
	if behind {
		t.moment = NoMoment
	}
	return nil
}

// fetchVisible reads a key for a read-only transaction.
func (t *Txn) fetchVisible(ctx context.Context, key []byte, unused Parts) (kv.Value, error) {
	t.keepRead(key, func() kv.Span { return kv.Point(key) })
	value, err := t.fetch(ctx, key)
	if err != nil || max(t.snap.Seq(), t.mayMeet) <= t.m.source.Visible() {
		return value, err
	}
	if err := t.awaitVisible(ctx, kv.Point(key), unused); err != nil {
		return nil, t.report(err)
	}
	return value, nil
}

// awaitVisible waits for the last commit in the snapshot that changed a used part of span.
func (t *Txn) awaitVisible(ctx context.Context, span kv.Span, unused Parts) error {
	read, visible := shownRead{span: span, unused: unused}, t.m.source.Visible()
	if span.Empty() {
		return nil
	}
	if t.mayMeet != 0 { // which is no earlier than the snapshot
		if t.m.recent.lastChange(read, visible, t.mayMeet) <= visible {
			return nil
		}
		t.mayMeet = 0
		t.m.noteMeeting()
	}
	last := t.m.recent.lastChange(read, visible, t.snap.Seq())
	if last <= visible {
		return nil
	}
	if observer := t.opts.Stalls; observer != nil {
		observer.StallBegan()
		defer observer.StallEnded()
	}
	return t.confirm(ctx, last)
}
