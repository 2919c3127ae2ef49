package wal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// maxMisses is how many listed segments may be missing before a reader concludes that all have been deleted.
const maxMisses = 3

// Follow is Recover for a reader, and writes nothing. It returns an epoch's groups from after the given
// commit, and the slot that they reach. If the epoch may still be running, or its last segment has been given
// up, they go as far as a listing shows. The slots up to e.Floor must hold nothing beyond that commit.
//
// What it returns is final, though more may follow: a successor's seals always
// come after every segment that has been won. An ended quick log is read from the main store, and not by this.
func (l Log) Follow(ctx context.Context, e Epoch, after base.Commit) ([]Group, base.Slot, error) {
	if l.Quick() {
		last, err := l.lastProvedSlot(ctx, e)
		if err != nil {
			return nil, e.Floor, err
		}
		e.Ended, e.Last = true, last
		groups, err := l.Tail(ctx, []Epoch{e}, after)
		return groups, last, err
	}
	if e.Ended {
		groups, err := l.Tail(ctx, []Epoch{e}, after)
		if !errors.Is(err, errWaived) {
			return groups, e.Last, err
		}
	}
	for {
		last, err := l.lastListedSegment(ctx, e)
		if err != nil {
			return nil, e.Floor, err
		}
		again := !e.Ended || last < e.Last // the segment may be given up between finding and reading it
		e.Ended, e.Last = true, last
		groups, err := l.Tail(ctx, []Epoch{e}, after)
		if !again || !errors.Is(err, errWaived) {
			return groups, last, err
		}
	}
}

// lastListedSegment returns the highest listed slot that holds a segment which has not been given up, or else the
// floor. Unlike ListedEnd it reports what it cannot read, since its caller would take that for an empty log.
// The epoch has an end only if reading up to that met a waiver, and closing segments are then passed over.
func (l Log) lastListedSegment(ctx context.Context, e Epoch) (base.Slot, error) {
	slots, err := l.listSlots(ctx, e)
	if err != nil {
		return 0, err
	}
	misses, closed := 0, base.Slot(0) // the base of a closing segment, unless that has been given up
	for _, slot := range slices.Backward(slots) {
		if e.Ended && slot > e.Last {
			continue
		} else if slot < closed {
			break
		}
		data, err := l.Store.Peek(ctx, l.slotName(e.Number, slot), objstore.Range{}, l.occupantCheck(e.Number, slot))
		switch {
		case errors.Is(err, objstore.ErrNotFound): // the listing is stale, or else the 404 is
			misses++
			if misses == maxMisses {
				return e.Floor, nil
			}
		case err != nil:
			return 0, err
		case isWaiver(data) && slot == closed:
			closed = 0
		case e.Ended && closedSlot(data) != 0:
			closed = closedSlot(data)
		case !IsSeal(data) && !isWaiver(data):
			return slot, nil
		}
	}
	return max(e.Floor, closed), nil
}

// lastProvedSlot is lastListedSegment for a quick log, where a segment may land and yet be left out of the log. It returns
// the highest listed segment if a majority of the stores hold that and then show their markers, and otherwise that segment's base.
func (l Log) lastProvedSlot(ctx context.Context, e Epoch) (base.Slot, error) {
	slots, err := l.listSlots(ctx, e)
	if err != nil {
		return 0, err
	}
	for _, slot := range slices.Backward(slots[max(len(slots)-maxMisses, 0):]) {
		var found atomic.Pointer[Segment]
		var shown atomic.Int64
		err := l.askMajority(ctx, func(ctx context.Context, in Log) error {
			var s *Segment
			if _, err := in.Store.Peek(ctx, l.slotName(e.Number, slot), objstore.Range{}, l.slotCheck(e.Number, slot, &s)); err != nil || s == nil {
				return unlessMissing(err)
			}
			found.Store(s)
			if in.awaitMarker(ctx) == nil {
				shown.Add(1)
			}
			return nil
		})
		switch s := found.Load(); {
		case int(shown.Load()) >= majority(len(l.LogStores)):
			return slot, nil
		case s != nil && len(s.Trail) > 0:
			return max(e.Floor, s.Trail[0]), nil
		case err != nil:
			return 0, err
		}
	}
	return e.Floor, nil
}
