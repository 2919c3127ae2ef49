package ledger

import (
	"context"

	"github.com/varvedb/varve/internal/base/contain"
)

const parallelGets = 64

// getAll returns, for each of likes, the row with its key or nil.
//
// Prefetching joins neighbouring pages into few requests. But a small or busy
// cache may not keep them until they are used, so the gets run in parallel too.
func getAll[R any](ctx context.Context, l Ledger, t table[R], likes []R) ([]*R, error) {
	keys := make([][]byte, len(likes))
	for i, like := range likes {
		keys[i] = t.key(like)
	}
	if err := l.tree.Prefetch(ctx, keys); err != nil {
		return nil, err
	}
	rows := make([]*R, len(likes))
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(parallelGets)
	for i, like := range likes {
		group.Go(func() error {
			row, found, err := get(ctx, l, t, like)
			if found {
				rows[i] = &row
			}
			return err
		})
	}
	return rows, group.Wait()
}
