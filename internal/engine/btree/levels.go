package btree

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/engine/pack"
)

// A lookup that misses interior pages waits for the store once for each level. One at a time, such misses take hours to
// bring in the leaves' parents of a large tree, though those lie side by side in packs of their own. So a level is loaded
// whole once its misses have cost as much as that would, as in the ski-rental problem. See journal/terabytes.md.
const (
	// missBytes could be read in bulk for the price of a miss, which is three raced requests and a client's wait.
	missBytes = 4 * pack.RequestBytes
	// These estimate a level's size.
	usualLeafBytes, usualEntryBytes, usualFanOut = 16 << 10, 32, 140
)

// DueLevel returns the lowest level, below some other, that is worth loading whole and fits in the disk cache. It returns zero if there is none.
func (t Tree) DueLevel(below int) int {
	bytes := t.root.Bytes / usualLeafBytes * usualEntryBytes
	for level := 1; level < min(below, t.root.Level); level, bytes = level+1, bytes/usualFanOut {
		if misses := t.pages.Misses(level); misses >= pack.MissesPerSignal && misses*missBytes >= bytes && bytes < t.pages.DenseRoom() {
			return level
		}
	}
	return 0
}

// LoadLevel brings a level of interior pages, and those above it, into the cache. The level must be below the root's.
func (t Tree) LoadLevel(ctx context.Context, level int) error {
	loads, ctx := errgroup.WithContext(t.pages.Yielding(ctx))
	loads.SetLimit(1 + warmBatches)
	l := levelLoader{t, t.pages.NewReader(pack.NewGate(warmWorkers)), loads, level}
	loads.Go(func() error { return l.descend(ctx, []Root{t.root}) })
	return loads.Wait()
}

type levelLoader struct {
	Tree
	reader *pack.Reader
	loads  *errgroup.Group
	level  int
}

// descend is given subtrees of one level.
func (l levelLoader) descend(ctx context.Context, roots []Root) error {
	if roots[0].Level == l.level {
		l.loads.Go(func() error {
			_, err := l.readEach(ctx, l.reader, roots, pack.InteriorForDisk)
			return err
		})
		return ctx.Err()
	}
	nodes, err := l.readEach(ctx, l.reader, roots, pack.ThroughDisk) // one that is corrupt has no entries
	var below []Root
	for i := 0; i < len(nodes) && err == nil; i++ {
		var children []Root
		children, err = l.children(nodes[i])
		below = append(below, children...)
		if err == nil && (len(below) >= warmNodes || len(below) > 0 && i == len(nodes)-1) {
			err, below = l.descend(ctx, below), nil
		}
	}
	return err
}
