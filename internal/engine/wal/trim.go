package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

const (
	sweepReads    = 16
	sweepPatience = 3 * time.Second
)

// Trim deletes the slots of the caller's own epoch above from and up to floor.
// The floor must be in a manifest that the caller created. That came before any
// successor's claim, and successors seal only above the floor, so no seal is here.
func (l Log) Trim(ctx context.Context, epoch base.Epoch, from, floor base.Slot) error {
	var names []string
	for slot := from + 1; slot <= floor; slot++ {
		names = append(names, l.slotName(epoch, slot))
	}
	return l.askMajority(ctx, func(ctx context.Context, in Log) error { return in.Store.Delete(ctx, names) })
}

// Sweep deletes the segments of all epochs before end, as their own successors
// may not have lived to. A manifest must have recorded that they are ended and
// fully archived.
//
// Their seals must stay, or a paused writer could wake and win those slots. So
// a listing nominates, and a slot is deleted only after reading a segment in it.
func (l Log) Sweep(ctx context.Context, end base.Epoch) error {
	db := l.Lineage.DB
	for after := layout.LogPrefix(db); after < layout.EpochPrefix(db, end); {
		page, err := l.Store.List(ctx, layout.LogPrefix(db), after, objstore.MaxBatch)
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Name
		if _, err := l.deleteSegments(ctx, page, end); err != nil {
			return err
		}
	}
	return nil
}

// TrimLate deletes the segments of a shared log that have landed, or been missed by Trim, at or
// below a floor that its writer has recorded. It returns how many it has deleted.
func (l Log) TrimLate(ctx context.Context, floor base.Slot) (int, error) {
	var deleted atomic.Int64
	err := l.askMajority(ctx, func(ctx context.Context, in Log) error {
		page, err := in.Store.List(ctx, layout.EpochPrefix(l.Lineage.DB, layout.SharedEpoch), "", objstore.MaxBatch)
		var late []string
		for _, entry := range page {
			if entry.Name <= l.slotName(layout.SharedEpoch, floor) {
				late = append(late, entry.Name)
			}
		}
		deleted.Add(int64(len(late)))
		return errors.Join(err, in.Store.Delete(ctx, late))
	})
	return int(deleted.Load()), err
}

// SweepShared is Sweep for a shared log, whose manifest must have recorded that it is collected. It returns how many
// segments it has deleted, and the log stores that it could not finish with. It sweeps each store by itself, since
// a slot that has a segment in one may have a seal in another.
func (l Log) SweepShared(ctx context.Context) (deleted int, unswept logstore.Set, _ error) {
	if !l.Quick() {
		deleted, err := l.sweepCopy(ctx)
		return deleted, nil, err
	}
	var sweeps sync.WaitGroup
	var mu sync.Mutex
	for _, in := range l.copies() {
		sweeps.Go(func() {
			// A dead store is given up soon after it last made any progress.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			limit := time.AfterFunc(sweepPatience, cancel)
			defer limit.Stop()
			n, err := in.sweepCopy(objstore.WithMovementObserver(objstore.AsHint(ctx), func() { limit.Reset(sweepPatience) }))
			mu.Lock()
			defer mu.Unlock()
			deleted += n
			if err != nil || ctx.Err() != nil {
				unswept = append(unswept, in.marker.Ref)
			}
		})
	}
	sweeps.Wait()
	return deleted, unswept, context.Cause(ctx)
}

func (l Log) sweepCopy(ctx context.Context) (deleted int, _ error) {
	err := l.Store.Walk(ctx, layout.EpochPrefix(l.Lineage.DB, layout.SharedEpoch), func(page []objstore.Entry) (string, error) {
		n, err := l.deleteSegments(ctx, page, layout.SharedEpoch+1)
		deleted += n
		return page[len(page)-1].Name, err
	})
	return deleted, err
}

// deleteSegments deletes the listed slots of the epochs before end in which it can read a segment.
// A waiver stays, as a seal does. Its writer could otherwise win the slot again, and acknowledge commits that the log has done without.
func (l Log) deleteSegments(ctx context.Context, page []objstore.Entry, end base.Epoch) (deleted int, _ error) {
	var reads errgroup.Group
	reads.SetLimit(sweepReads)
	names := make([]string, len(page))
	for i, entry := range page {
		if epoch, slot, ok := layout.ParseSlot(l.Lineage.DB, entry.Name); ok && epoch < end && !LooksSealed(entry) {
			reads.Go(func() error {
				if held, waived := l.peekOccupant(ctx, epoch, slot); held && !waived {
					names[i] = entry.Name
				}
				return nil
			})
		}
	}
	reads.Wait()
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	return len(names), l.Store.Delete(ctx, names)
}
