package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
)

// ErrGap marks the corruption of records that can be read, but do not follow on from those that the reader has.
var ErrGap = errors.New("the log has a gap")

// Tail returns the groups after the given commit that the ended epochs hold in
// their slots. They follow on from it without a gap, or there is an error.
// It passes over stays in shared logs.
func (l Log) Tail(ctx context.Context, epochs []Epoch, after base.Commit) ([]Group, error) {
	return l.tail(ctx, epochs, after, nil)
}

// SealedTail is Tail for an epoch that the caller has just sealed. It does not read the last segment again.
func (l Log) SealedTail(ctx context.Context, s Sealed, after base.Commit) ([]Group, error) {
	return l.tail(ctx, []Epoch{s.Epoch}, after, s.last)
}

func (l Log) tail(ctx context.Context, epochs []Epoch, after base.Commit, last *Segment) ([]Group, error) {
	var tail []Group
	for _, e := range epochs {
		if !e.Ended || e.Last == e.Floor {
			continue
		}
		chain, err := l.readChain(ctx, e, after.Seq, last)
		if err != nil {
			return nil, err
		}
		for _, s := range chain {
			for _, g := range s.Groups {
				if g.Last().Seq <= after.Seq {
					continue // carried again, or already archived
				}
				if err := checkFollows(after, g); err != nil {
					return nil, l.corruptSlot(s, err)
				}
				tail, after = append(tail, g), g.Last()
			}
		}
		if last := chain[len(chain)-1]; last.Last() != after.Seq && !e.Left {
			return nil, l.corruptSlot(last, fmt.Errorf("ends at record %d, but the log reaches %d", last.Last(), after.Seq))
		}
	}
	return tail, nil
}

// readChain follows bases down from an epoch's last segment, until one builds on
// no more than the record have. It returns the segments in slot order. It does without
// one that is lost, if its neighbours show that it had no records. The last segment is read unless it is given.
func (l Log) readChain(ctx context.Context, e Epoch, have base.Seq, last *Segment) ([]*Segment, error) {
	var chain []*Segment
	reader := &chainReader{log: l, epoch: e.Number, last: last}
	for slots := []base.Slot{e.Last}; ; {
		segments, losses, err := reader.readSegments(ctx, slots)
		if err != nil {
			return nil, err
		}
		// Of the slots since the last in the chain. One that has been given up must not hide one that has not.
		var lost error
		for i, s := range segments {
			if s == nil {
				if lost == nil || errors.Is(lost, errWaived) && !errors.Is(losses[i], errWaived) {
					lost = losses[i]
				}
			} else if lost != nil && s.Last() != chain[len(chain)-1].Durable {
				return nil, lost
			} else {
				chain, lost = append(chain, s), nil
			}
		}
		// A full trail may have stopped short of the neighbour, which the next will reach.
		cutShort := len(slots) == maxTrail && chain[len(chain)-1].Slot <= slots[0]
		if lost != nil && !cutShort && (len(chain) == 0 || chain[len(chain)-1].Durable > have) {
			return nil, lost
		}
		oldest := chain[len(chain)-1]
		if oldest.Durable <= have {
			slices.Reverse(chain)
			return chain, nil
		}
		slots = slices.DeleteFunc(slices.Clone(oldest.Trail), func(slot base.Slot) bool { return slot <= e.Floor })
		if len(slots) == 0 {
			return nil, l.corruptSlot(oldest, fmt.Errorf("%w: it builds on record %d, but the log before it ends at %d", ErrGap, oldest.Durable, have))
		}
	}
}

// salvageReads is how many slots Salvage reads at once.
const salvageReads = 64

// Salvage returns the last segment of an ended epoch, and in order every group that a readable slot above the
// floor holds, whether or not the chain of bases passes through that slot. There may be gaps. It tries each slot
// once, so a group's absence proves nothing. If the last segment is corrupt, it returns what its summary tells, or else nil.
func (l Log) Salvage(ctx context.Context, e Epoch) (last *Segment, _ []Group) {
	if last = l.peekSegment(ctx, e.Number, e.Last); last == nil {
		return nil, nil
	}
	var mu sync.Mutex
	byFirst := make(map[base.Seq]Group)
	keep := func(s *Segment) {
		mu.Lock()
		defer mu.Unlock()
		for _, g := range s.Groups {
			byFirst[g.First] = g
		}
	}
	keep(last)
	var reads errgroup.Group
	reads.SetLimit(salvageReads)
	for slot := e.Floor + 1; slot < e.Last && ctx.Err() == nil; slot++ {
		reads.Go(func() error {
			if s := l.peekSegment(ctx, e.Number, slot); s != nil {
				keep(s)
			}
			return nil
		})
	}
	reads.Wait()
	return last, slices.SortedFunc(maps.Values(byFirst), func(a, b Group) int { return cmp.Compare(a.First, b.First) })
}

func (l Log) corruptSlot(s *Segment, err error) error {
	return base.Unreadable(l.slotName(s.Epoch, s.Slot), 0, err)
}

// Replay decompresses up to replayAhead groups ahead of the one being applied, if they fit in replayAheadBytes.
const (
	replayAhead      = 16
	replayAheadBytes = 32 << 20
)

// Replay calls apply with each record in groups that comes after the given
// commit, in order and without a gap, and returns the last commit.
func (l Log) Replay(ctx context.Context, groups []Group, after base.Commit, apply func(Record) error) (base.Commit, error) {
	return l.ReplayWithin(ctx, groups, after, math.MaxInt64, apply, nil)
}

// ReplayWithin is Replay, but stops with a *LargeGroupError at or before a group that takes over limitBytes.
// Unless applyHuge is nil, it is given the records of huge groups instead. An error may then follow a part of one.
func (l Log) ReplayWithin(ctx context.Context, groups []Group, after base.Commit, limitBytes int64, apply func(Record) error, applyHuge ApplyStream) (base.Commit, error) {
	type decoding struct {
		records chan []Record // closed if the group cannot be decoded
		bytes   int64         // of room
		huge    *Group        // which is not decoded ahead
	}
	group, ctx := errgroup.WithContext(ctx)
	aheadBytes := max(min(replayAheadBytes, limitBytes), 1)
	room, ahead := semaphore.NewWeighted(aheadBytes), make(chan decoding, replayAhead)
	from := after.Seq
	decode := func(ctx context.Context, g Group) error {
		d := decoding{records: make(chan []Record, 1), bytes: min(g.DecodedBytes(), aheadBytes)}
		if applyHuge != nil && g.isHuge() {
			d.huge = &g
		}
		if err := room.Acquire(ctx, d.bytes); err != nil {
			return err
		}
		select {
		case ahead <- d:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			defer close(d.records)
			if d.huge != nil {
				d.records <- nil
				return nil
			}
			records, err := l.Records(ctx, g)
			if err == nil {
				d.records <- records
			}
			return err
		})
		return nil
	}
	group.Go(func() error {
		defer close(ahead)
		return l.load(ctx, aheadBytes, limitBytes, applyHuge != nil, func(_ context.Context, send func(Group) error) error {
			for _, g := range groups {
				if g.Last().Seq <= from {
					continue
				}
				if err := send(g); err != nil {
					return err
				}
			}
			return nil
		}, decode)
	})
	group.Go(func() error {
		for d := range ahead {
			records, ok := <-d.records
			if !ok {
				return nil // the group that failed reports why
			}
			if d.huge != nil {
				if err := l.stream(ctx, *d.huge, after.Seq, applyHuge); err != nil {
					return err
				}
				after = d.huge.Last()
			}
			for _, r := range records {
				if r.Seq <= from {
					continue
				}
				if r.Seq != after.Seq+1 {
					return l.Corrupted(after.Seq+1, fmt.Errorf("missing: the next record is %d", r.Seq))
				}
				if err := apply(r); err != nil {
					return err
				}
				after = r.Commit
			}
			room.Release(d.bytes)
		}
		return nil
	})
	err := group.Wait()
	return after, err
}
