package wal

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
)

// Remnants returns, by their first records, the groups in those segments above an epoch's floor that are listed and
// can be read. It is for a copy of the store that lacks some objects. Every one of them was durable in the original.
func (l Log) Remnants(ctx context.Context, e Epoch) (map[base.Seq]Group, error) {
	slots, err := l.listSlots(ctx, e)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(salvageReads)
	groups := make(map[base.Seq]Group)
	for _, slot := range slots {
		reads.Go(func() error {
			if s := l.peekSegment(ctx, e.Number, slot); s != nil {
				mu.Lock()
				defer mu.Unlock()
				for _, g := range s.Groups {
					groups[g.First] = g
				}
			}
			return context.Cause(ctx)
		})
	}
	return groups, reads.Wait()
}
