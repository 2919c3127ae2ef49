package wal

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/layout"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// scouts is how many seals are dropped far ahead when the end of an epoch is
	// not where the listing said. They stop a writer that is outrunning us, and
	// those that lose tell us how far it has got.
	scouts = 32
	// hintPages bounds the listing that suggests where an epoch ends.
	hintPages = 8
)

// Sealed is an epoch that has just been ended.
type Sealed struct {
	Epoch
	// Seen is a moment by which its last segment had been sent. Its writer's
	// lease is over one lease after that.
	Seen clock.Instant
}

// Seal ends an epoch, by making sure of a whole window of seals directly after
// a segment that it has read, or after the floor. The epoch's writer cannot win
// a slot beyond those, as it would first have to win one of them.
//
// The result counts only once it is in a manifest: a faster successor may have
// archived and deleted the slots that we are sealing.
func (l Log) Seal(ctx context.Context, e Epoch, c clock.Clock) (Sealed, error) {
	s := Sealed{Epoch: e, Seen: c.Now()}
	s.Last = max(e.Floor, l.listedEnd(ctx, e))
	if s.Last > e.Floor {
		s.Seen = c.Now()
	}
	settled := make(map[base.Slot]bool)
	for scout := false; ; {
		slots := slices.DeleteFunc(slotsAfter(s.Last, e.Window, scout), func(slot base.Slot) bool { return settled[slot] })
		highest, err := l.sealSlots(ctx, e.Number, slots)
		if err != nil {
			return Sealed{}, err
		}
		if highest == 0 {
			s.Ended = true
			return s, nil
		}
		for _, slot := range slots {
			settled[slot] = true
		}
		scout = highest > s.Last+e.Window/2
		s.Last, s.Seen = highest, c.Now()
	}
}

// slotsAfter returns the window after last, and optionally scouts beyond it.
func slotsAfter(last, window base.Slot, scout bool) []base.Slot {
	var slots []base.Slot
	for i := range window {
		slots = append(slots, last+1+i)
	}
	for i := base.Slot(0); scout && i < scouts; i++ {
		slots = append(slots, last+(i+2)*window)
	}
	return slots
}

// sealSlots tries to seal each slot. It returns the highest that holds a
// segment instead, or zero; every slot above that one is sealed.
func (l Log) sealSlots(ctx context.Context, epoch base.Epoch, slots []base.Slot) (base.Slot, error) {
	group, ctx := errgroup.WithContext(ctx)
	segments := make([]base.Slot, len(slots)+1)
	for i, slot := range slots {
		group.Go(func() error {
			var found *Segment
			err := l.Store.Create(ctx, l.slotName(epoch, slot), seal, l.slotCheck(epoch, slot, &found))
			if _, taken := errors.AsType[*objstore.TakenError](err); taken {
				segments[i] = slot
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Max(segments), err
}

// listedEnd returns a slot in which it has read a segment, as high as a listing
// can suggest, or zero. It only saves time, so it does not report errors.
func (l Log) listedEnd(ctx context.Context, e Epoch) base.Slot {
	var candidate base.Slot
	after := l.slotName(e.Number, e.Floor)
	for range hintPages {
		page, _ := l.Store.List(ctx, layout.EpochPrefix(l.Lineage.DB, e.Number), after, objstore.MaxBatch)
		for _, entry := range page {
			if _, slot, ok := layout.ParseSlot(l.Lineage.DB, entry.Name); ok && !LooksSealed(entry) {
				candidate = slot
			}
			after = entry.Name
		}
		if len(page) < objstore.MaxBatch {
			break
		}
	}
	if candidate == 0 || !l.holdsSegment(ctx, e.Number, candidate) {
		return 0
	}
	return candidate
}

// LooksSealed reports whether a listed slot has the size of a seal.
func LooksSealed(entry objstore.Entry) bool { return entry.Bytes == int64(len(seal)) }

// holdsSegment returns true only if it has read a segment in the slot.
func (l Log) holdsSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) bool {
	var found *Segment
	_, err := l.Store.Peek(ctx, l.slotName(epoch, slot), objstore.Range{}, l.slotCheck(epoch, slot, &found))
	return err == nil && found != nil
}
