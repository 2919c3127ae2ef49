package txn

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A read-only transaction has no read set and no locks. It gets both in place, from the reads that it has kept, when it
// first locks or writes. One that only shares need not reach the newest state: a lock is as good on an older snapshot,
// if the keys are the same there.

// ErrLockedRowChanged is an ErrConflict which means that a read-only transaction has locked a key that is newer than its snapshot.
var ErrLockedRowChanged = fmt.Errorf("%w: a row to be locked, or its table, has changed since this READ ONLY transaction's snapshot", ErrConflict)

// AllowWrites makes a read-only transaction an ordinary one.
func (t *Txn) AllowWrites(ctx context.Context) error { return t.promote(ctx, false, false) }

// AllowLocks lets a read-only transaction take Share locks. Its snapshot moves on if what it has read is unchanged, unless it is to be kept.
func (t *Txn) AllowLocks(ctx context.Context, keepSnapshot bool) error {
	return t.promote(ctx, true, keepSnapshot)
}

func (t *Txn) promote(ctx context.Context, onlyShares, keepSnapshot bool) error {
	if !t.opts.ReadOnly || t.m.view != nil || t.m.replica != nil {
		return nil
	}
	if keepSnapshot {
		if err := t.start(ctx); err != nil {
			return err
		}
	}
	for len(t.scans) > 0 { // they have kept no record of their steps
		t.scans[0].fail(ErrConflict)
	}
	t.opts.ReadOnly, t.onlyShares, t.moment = false, onlyShares, 0
	t.shown = t.opts.shownReads()
	t.takeWorkspace()
	t.scheduler.Begin(&t.m.contention, view{t}, t.opts.scheduling())
	if t.snap == nil {
		return nil
	}
	t.seen = t.snap.Seq()
	t.m.recent.join(&t.reads)
	checked := t.reads.adopt(t.keptReads(), t.m.recent.load().last)
	if keepSnapshot || t.keptChanged(checked) {
		t.reads.fail(nothing)
	}
	return t.takeSnapshot()
}

// checkShared follows the grant of a lock to a transaction that only shares, and whose snapshot cannot move.
func (t *Txn) checkShared(ctx context.Context, span kv.Span) error {
	switch recent := &t.m.recent; {
	case span.Empty() || recent.lastChange(shownRead{span: span, anyWrite: true}, t.snap.Seq(), recent.load().last) == 0:
		return nil
	case t.snap.Seq() >= recent.load().floor:
		return ErrLockedRowChanged
	}
	return t.onSnapshot(ctx, func(ctx context.Context) error { return t.compareWithLatest(ctx, span) })
}

// compareWithLatest is checkShared for a snapshot so old that the keys of the commits since have been forgotten.
func (t *Txn) compareWithLatest(ctx context.Context, span kv.Span) error {
	latest, err := t.m.latest()
	if err != nil {
		return err
	}
	defer latest.Close()
	latest.MakeLasting()
	then, now := t.snap.Scan(ctx, span, kv.Ascending), latest.Scan(ctx, span, kv.Ascending)
	defer then.Close()
	defer now.Close()
	for {
		had, has := then.Next(), now.Next()
		if err := cmp.Or(then.Err(), now.Err()); err != nil || !had && !has {
			return err
		} else if had != has || !bytes.Equal(then.Key(), now.Key()) || !bytes.Equal(then.Value(), now.Value()) {
			return ErrLockedRowChanged
		}
	}
}

// CheckWayToLocks takes a key that has been read to find those which are to be locked, such as their table's description.
// It fails a transaction that only shares, if that key has changed. Any other has its whole read set checked at each lock.
func (t *Txn) CheckWayToLocks(ctx context.Context, key []byte) error {
	if !t.onlyShares {
		return nil
	}
	return t.checkShared(ctx, kv.Point(key))
}
