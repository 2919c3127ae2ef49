package btree

import (
	"cmp"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/pack"
)

// releaseWave is how many pages Release reads at once.
const releaseWave = 1024

// Release takes detached subtrees apart, reading at most maxPages pages. What
// it did not get to is Detached in the result. Leaves are read only if they
// refer to blobs, and the lowest subtrees go first, which keeps the rest few.
func Release(ctx context.Context, pages *pack.Store, detached []Root, maxPages int) (Effects, error) {
	t, r := Tree{pages: pages}, pages.NewReader(pack.NewGate(1))
	e := Effects{Detached: slices.Clone(detached)}
	for maxPages > 0 && len(e.Detached) > 0 {
		slices.SortStableFunc(e.Detached, func(a, b Root) int { return cmp.Compare(b.Level, a.Level) })
		rest := len(e.Detached) - min(len(e.Detached), maxPages, releaseWave)
		wave := slices.Clone(e.Detached[rest:])
		nodes, err := t.readEach(ctx, r, wave, pack.Once)
		if err != nil {
			return Effects{}, err
		}
		e.Detached, maxPages = e.Detached[:rest], maxPages-len(nodes)
		for i, n := range nodes {
			if n.corruption != nil {
				e.Freed, e.Leaked = append(e.Freed, wave[i].Page), append(e.Leaked, wave[i])
			} else if err := t.release(n, &e); err != nil {
				return Effects{}, err
			}
		}
	}
	return e, nil
}

func (t Tree) release(n node, e *Effects) error {
	e.Freed = append(e.Freed, n.at)
	if n.Level() == 0 {
		for i := range n.Len() {
			e.refer(n.Value(i), -1)
		}
		return nil
	}
	children, err := t.children(n)
	if err != nil {
		return err
	}
	deltas, err := t.deltas(n)
	for _, root := range append(children, deltas...) {
		e.Drop(root)
	}
	return err
}
