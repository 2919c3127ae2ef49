package txn

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A commit gets its time when it is appended, and a restore to any later time includes it. So a transaction
// that begins later must not read the state before that commit, even while the commit is on its way to the
// store. Nor may it show the commit, which may never be durable. A read-only transaction therefore takes the
// newest snapshot, and each of its reads waits for just those commits that changed what it uses.

// Moment returns a time as of which the database is the transaction's snapshot. It is zero without Options.Dated, and before the first read.
func (t *Txn) Moment() base.Timestamp { return t.moment }

// startDated takes the snapshot and reads the clock with no commit in between.
func (t *Txn) startDated() error {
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
	return nil
}

// fetchDurable reads a key for a read-only transaction.
func (t *Txn) fetchDurable(ctx context.Context, key []byte, unused Parts) (kv.Value, error) {
	value, err := t.fetch(ctx, key)
	if err != nil || t.snap.Seq() <= t.m.db.Durable() {
		return value, err
	}
	if err := t.awaitDurable(ctx, kv.Point(key), unused); err != nil {
		return nil, t.report(err)
	}
	return value, nil
}

// awaitDurable waits for the last commit in the snapshot that changed a used part of span.
func (t *Txn) awaitDurable(ctx context.Context, span kv.Span, unused Parts) error {
	durable := t.m.db.Durable()
	if span.Empty() {
		return nil
	}
	last := t.m.recent.lastChange(shownRead{span: span, unused: unused}, durable, t.snap.Seq())
	if last <= durable {
		return nil
	}
	if observer := t.opts.Stalls; observer != nil {
		observer.StallBegan()
		defer observer.StallEnded()
	}
	return t.confirm(ctx, last)
}
