package wal

import (
	"context"
	"errors"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// hintPages bounds the listing that suggests where an epoch ends.
const hintPages = 8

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
	return l.sealFrom(ctx, e, l.ListedEnd(ctx, e), c)
}

// sealFrom is Seal for a caller that has already read a segment in one of the epoch's
// slots, or passes zero. The nearer that slot is to the end, the sooner the end is found.
func (l Log) sealFrom(ctx context.Context, e Epoch, read base.Slot, c clock.Clock) (Sealed, error) {
	type outcome struct {
		slot    base.Slot
		segment bool
		err     error
	}
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	// A segment that has been deleted must still count, so that reading the log reports its loss.
	read = max(read, l.witnessed(e.Number))
	s, seen := newSealer(e.Window, max(e.Floor, read)), c.Now()
	for !s.done() {
		for _, slot := range s.next() {
			tries.Go(func() {
				segment, err := l.sealSlot(ctx, e.Number, slot)
				select {
				case outcomes <- outcome{slot, segment, err}:
				case <-returned:
				}
			})
		}
		switch o := <-outcomes; {
		case o.slot <= s.last: // it no longer matters
		case o.err != nil:
			return Sealed{}, o.err
		case o.segment:
			s.found(o.slot)
			seen = c.Now()
		default:
			s.sealed(o.slot)
		}
	}
	e.Ended, e.Last = true, s.last
	return Sealed{Epoch: e, Seen: seen}, nil
}

// sealSlot returns when a slot holds a seal, or else it has read a segment there.
func (l Log) sealSlot(ctx context.Context, epoch base.Epoch, slot base.Slot) (segment bool, _ error) {
	err := l.Store.Create(ctx, l.slotName(epoch, slot), seal, l.occupantCheck(epoch, slot))
	if _, taken := errors.AsType[*objstore.TakenError](err); taken {
		return true, nil
	}
	return false, err
}

// ListedEnd returns a slot in which it has read a segment, as high as a listing
// can suggest, or zero. It only saves time, so it does not report errors.
func (l Log) ListedEnd(ctx context.Context, e Epoch) base.Slot {
	ctx = objstore.AsHint(ctx)
	slots, _ := l.listSlots(ctx, e)
	if len(slots) == 0 || !l.holdsSegment(ctx, e.Number, slots[len(slots)-1]) {
		return 0
	}
	return slots[len(slots)-1]
}

// listSlots returns, in order, the slots above the floor that a listing shows, but for those that look sealed.
// With an error it returns those that it had got.
func (l Log) listSlots(ctx context.Context, e Epoch) (slots []base.Slot, _ error) {
	after := l.slotName(e.Number, e.Floor)
	for range hintPages {
		page, err := l.Store.List(ctx, layout.EpochPrefix(l.Lineage.DB, e.Number), after, objstore.MaxBatch)
		if err != nil {
			return slots, err
		}
		for _, entry := range page {
			if _, slot, ok := layout.ParseSlot(l.Lineage.DB, entry.Name); ok && !LooksSealed(entry) {
				slots = append(slots, slot)
			}
			after = entry.Name
		}
		if len(page) < objstore.MaxBatch {
			break
		}
	}
	return slots, nil
}

// LooksSealed reports whether a listed slot has the size of a seal.
func LooksSealed(entry objstore.Entry) bool { return entry.Bytes == int64(len(seal)) }

// holdsSegment returns true only if it has read a segment in the slot, or what shows that there was one.
func (l Log) holdsSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) bool {
	held, _ := l.peekOccupant(ctx, epoch, slot)
	return held
}

// peekOccupant is holdsSegment, and also reports whether the segment has been given up.
func (l Log) peekOccupant(ctx context.Context, epoch base.Epoch, slot base.Slot) (held, waived bool) {
	data, err := l.Store.Peek(ctx, l.slotName(epoch, slot), objstore.Range{}, l.occupantCheck(epoch, slot))
	return err == nil && !IsSeal(data), isWaiver(data)
}

// peekSegment returns nil unless one try finds a segment in the slot, or the summary of a corrupt one.
func (l Log) peekSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) (found *Segment) {
	if _, err := l.Store.Peek(ctx, l.slotName(epoch, slot), objstore.Range{}, l.remainsCheck(epoch, slot, &found)); err != nil {
		return nil
	}
	return found
}
