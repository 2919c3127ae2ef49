package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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
	// last is the segment in slot Last, if sealing came upon it. In a quick log that may have been its only copy.
	last *Segment
}

// Seal ends an epoch, by making sure of a whole window of seals directly after
// a segment that it has read, or after the floor. The epoch's writer cannot win
// a slot beyond those, as it would first have to win one of them. In a quick log it does so in a majority
// of the stores, or else returns ErrLogStores.
//
// The result counts only once it is in a manifest: a faster successor may have
// archived and deleted the slots that we are sealing.
func (l Log) Seal(ctx context.Context, e Epoch, c clock.Clock) (Sealed, error) {
	return l.sealFrom(ctx, e, l.ListedEnd(ctx, e), c)
}

// sealFrom is Seal for a caller that has already read a segment in one of the epoch's slots, or passes zero.
// The nearer that slot is to the end, the sooner the end is found. In a quick log the slot must have been won.
func (l Log) sealFrom(ctx context.Context, e Epoch, read base.Slot, c clock.Clock) (Sealed, error) {
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	outcomes, returned := make(chan sealOutcome), make(chan struct{})
	defer close(returned)
	// A segment that has been deleted must still count, so that reading the log reports its loss.
	read = max(read, l.witnessed(e.Number))
	copies := l.copies()
	s, sealed := newSealer(len(copies), e.Window, max(e.Floor, read)), Sealed{Epoch: e, Seen: c.Now()}
	for waited := false; ; {
		counted, awaited := s.tally()
		enough := counted >= majority(len(copies))
		if enough && (awaited == 0 || waited) {
			sealed.Ended, sealed.Last = true, s.last
			return sealed, nil
		} else if ctx.Err() != nil && l.Quick() {
			return Sealed{}, context.Cause(ctx)
		} else if waited || counted+awaited < majority(len(copies)) {
			return Sealed{}, l.tooFewStores(s.reasons())
		}
		for _, step := range s.next() {
			tries.Go(func() {
				select {
				case outcomes <- copies[step.store].takeStep(ctx, e.Number, step):
				case <-returned:
				}
			})
		}
		select {
		case <-l.sealingLimit(enough):
			waited = true
		case o := <-outcomes:
			if o.apply(s) {
				sealed.Seen, sealed.last = c.Now(), o.segment
			}
		}
	}
}

// sealingLimit says when to stop waiting for the next outcome. Even a store that is not needed is given a moment.
// It would show a segment that another has lost while keeping its marker, which no store should do.
func (l Log) sealingLimit(enough bool) <-chan time.Time {
	switch {
	case !l.Quick():
		return nil
	case enough:
		return time.After(stragglerGrace)
	}
	return time.After(storePatience)
}

type sealOutcome struct {
	sealStep
	taken   bool     // the slot has held a segment
	segment *Segment // which is this, if the store is a log store
	err     error
}

// apply tells the sealer, and reports whether the log has turned out to be longer.
func (o sealOutcome) apply(s *sealer) (longer bool) {
	switch {
	case !s.matters(o.sealStep):
	case o.err != nil:
		s.failed(o.sealStep, o.err)
	case o.taken:
		s.found(o.sealStep)
		return true
	default:
		s.succeeded(o.sealStep)
	}
	return false
}

// takeStep returns when the marker has been read, or the slot holds a seal, or it has read a segment there.
func (l Log) takeStep(ctx context.Context, epoch base.Epoch, step sealStep) sealOutcome {
	o := sealOutcome{sealStep: step}
	if step.marker {
		o.err = l.awaitMarker(ctx)
		return o
	}
	check := l.occupantCheck(epoch, step.slot)
	if l.marker != nil { // where one copy is damaged, the other stores decide
		check = l.slotCheck(epoch, step.slot, &o.segment)
	}
	ctx, modified := objstore.AwaitingModified(ctx)
	o.err = l.Store.Create(ctx, l.slotName(epoch, step.slot), seal, check)
	if _, o.taken = errors.AsType[*objstore.TakenError](o.err); o.taken {
		o.err = nil
	}
	if o.segment != nil {
		o.segment.setLanded(modified())
	}
	return o
}

// ListedEnd returns a slot that is known to have held a segment, as high as a listing
// can suggest, or zero. It only saves time, so it does not report errors.
func (l Log) ListedEnd(ctx context.Context, e Epoch) base.Slot {
	ctx = objstore.AsHint(ctx)
	if l.Quick() {
		slot, _ := l.lastProvedSlot(ctx, e)
		return slot
	}
	slots, _ := l.listSlots(ctx, e)
	if len(slots) == 0 || !l.holdsSegment(ctx, e.Number, slots[len(slots)-1]) {
		return 0
	}
	return slots[len(slots)-1]
}

// listSlots returns, in order, the slots above the floor that a listing shows, but for those that look sealed.
// With an error it returns those that it had got.
func (l Log) listSlots(ctx context.Context, e Epoch) (slots []base.Slot, _ error) {
	var mu sync.Mutex
	err := l.askMajority(ctx, func(ctx context.Context, in Log) error {
		listed, err := in.listCopy(ctx, e)
		mu.Lock()
		defer mu.Unlock()
		slots = append(slots, listed...)
		return err
	})
	slices.Sort(slots)
	return slices.Compact(slots), err
}

func (l Log) listCopy(ctx context.Context, e Epoch) (slots []base.Slot, _ error) {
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
func (l Log) peekSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) *Segment {
	found, _ := l.lookForSegment(ctx, epoch, slot) // a miss proves nothing anyway
	return found
}

func (l Log) lookForSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) (found *Segment, _ error) {
	var mu sync.Mutex
	err := l.askMajority(ctx, func(ctx context.Context, in Log) error {
		var s *Segment
		_, err := in.Store.Peek(ctx, l.slotName(epoch, slot), objstore.Range{}, l.remainsCheck(epoch, slot, &s))
		mu.Lock()
		defer mu.Unlock()
		if err == nil && s != nil && (found == nil || len(s.Groups) > 0) {
			found = s
		}
		return unlessMissing(err)
	})
	return found, err
}

// unlessMissing counts a 404 as an answer.
func unlessMissing(err error) error {
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	}
	return err
}
