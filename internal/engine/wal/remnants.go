package wal

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
)

// Remnants returns, by their first records, the groups in those segments above an epoch's floor that are listed and
// can be read. It is for a copy of the store that lacks some objects. Every one of them was durable in the original, unless the log is a quick one.
// It also returns the last record that any of those segments holds or builds on, or for a shared log that of the epoch's stay.
func (l Log) Remnants(ctx context.Context, e Epoch) (_ map[base.Seq]Group, end base.Seq, _ error) {
	slots, err := l.listSlots(ctx, e)
	if err != nil {
		return nil, 0, err
	}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(salvageReads)
	groups := make(map[base.Seq]Group)
	for _, slot := range slots {
		reads.Go(func() error {
			if s, err := l.lookForSegment(ctx, e.Number, slot); s == nil && errors.Is(err, ErrLogStores) {
				return err
			} else if s != nil {
				mu.Lock()
				defer mu.Unlock()
				end = max(end, s.endOf(e.Stay))
				for _, g := range s.Groups {
					groups[g.First] = g
				}
			}
			return context.Cause(ctx)
		})
	}
	err = reads.Wait()
	return groups, end, err
}

func (s *Segment) endOf(stay Stay) base.Seq {
	if !stay.Shared() {
		return s.Last()
	}
	for _, end := range s.Ends {
		if end.Stay == stay.Number {
			return end.Last
		}
	}
	return 0
}
