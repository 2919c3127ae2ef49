package sharedlog

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// A live node leaves its logs when the cluster's log stores change. A dead node's log stays open until somebody
// opens one of its members, which may be hours later. Until then it needs two of its own stores, with their old markers.

// concurrentLooks is how many logs' manifests Stranded reads at once.
const concurrentLooks = 64

// Stranded returns a recent manifest of each quick log that has not ended, and is in other stores than the given ones.
// It goes by listings, so it may miss a log that has only just begun.
func (c Collector) Stranded(ctx context.Context, current logstore.Set) (stranded []*Manifest, _ error) {
	var mu sync.Mutex
	looks, looking := errgroup.WithContext(ctx)
	looks.SetLimit(concurrentLooks)
	look := func(l log) error {
		m, err := l.peek(looking, 1)
		if errors.Is(err, objstore.ErrNotFound) { // its writer died as it began
			return nil
		} else if err != nil || !m.quick() || m.Stores.Equal(current) {
			return err
		}
		if m, err = l.listed(looking); err != nil {
			return err
		}
		if m = l.newestFrom(looking, m); !m.over() {
			mu.Lock()
			defer mu.Unlock()
			stranded = append(stranded, m)
		}
		return nil
	}
	err := c.Store.For(Tenant).Walk(looking, layout.LogIndex, func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			if id, ok := layout.ParseSharedLog(entry.Name); ok {
				looks.Go(func() error { return look(c.log(id)) })
			}
		}
		return page[len(page)-1].Name, nil
	})
	err = errors.Join(looks.Wait(), err)
	return stranded, err
}

// End ends a log, as the successor of one of its members would. It then needs no log store.
func (c Collector) End(ctx context.Context, m *Manifest) error {
	_, _, err := c.log(m.Log).end(ctx, m)
	return err
}

func (c Collector) log(id base.DatabaseID) log {
	return log{id: id, store: c.Store.For(Tenant), logStores: c.LogStores, clock: c.Clock}
}
