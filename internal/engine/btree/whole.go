package btree

import (
	"context"

	"github.com/varvedb/varve/internal/engine/pack"
)

// LoadWhole brings every page of the tree into the cache, with one wait for the store for each level. It holds a
// whole level in memory, so it is for a small tree. It leaves a corrupt page for a read to report.
func (t Tree) LoadWhole(ctx context.Context) error {
	reader := t.pages.NewReader(pack.NewGate(warmWorkers))
	for level := []Root{t.root}; len(level) > 0; {
		nodes, err := t.readEach(ctx, reader, level, pack.ForQuery)
		if err != nil {
			return err
		}
		level = nil
		for _, n := range nodes {
			if n.Len() == 0 || n.Level() == 0 {
				continue
			}
			children, err := t.children(n)
			if err != nil {
				return err
			}
			deltas, err := t.deltas(n)
			if err != nil {
				return err
			}
			level = append(append(level, children...), deltas...)
		}
	}
	return nil
}
