package btree

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// unsharedBatch is how many pages Unshared reads at once.
const unsharedBatch = 256

// Unshared visits, in order, the entries of the leaves that t has and another version of it lacks. So it
// visits every entry that differs, and some that do not. It reads no subtree that the two share, and so
// costs in proportion to the change. Both trees must be Unbuffered.
func (t Tree) Unshared(ctx context.Context, other Tree, visit func(kv.Write) error) (err error) {
	ours, theirs := without([]Root{t.root}, []Root{{}}), without([]Root{other.root}, []Root{{}})
	for level := max(t.root.Level, other.root.Level); ; level-- {
		ours, theirs = without(ours, theirs), without(theirs, ours)
		if level == 0 {
			break
		}
		if ours, err = t.descend(ctx, ours, level); err != nil {
			return err
		}
		if theirs, err = other.descend(ctx, theirs, level); err != nil {
			return err
		}
	}
	return t.eachTop(ctx, ours, func(leaf node) error {
		for i := range leaf.Len() {
			if err := visit(leaf.Entry(i)); err != nil {
				return err
			}
		}
		return nil
	})
}

func without(roots, others []Root) []Root {
	shared := make(map[pack.Pointer]bool, len(others))
	for _, r := range others {
		shared[r.Page] = true
	}
	return slices.DeleteFunc(slices.Clone(roots), func(r Root) bool { return shared[r.Page] })
}

// descend replaces subtrees of one level by their children, if that is the given level.
func (t Tree) descend(ctx context.Context, roots []Root, level int) (below []Root, _ error) {
	if len(roots) == 0 || roots[0].Level != level {
		return roots, nil
	}
	err := t.eachTop(ctx, roots, func(n node) error {
		children, err := t.children(n)
		below = append(below, children...)
		return err
	})
	return below, err
}

// eachTop visits the top page of each subtree.
func (t Tree) eachTop(ctx context.Context, roots []Root, visit func(node) error) error {
	reader := t.pages.NewReader(pack.NewGate(1))
	for batch := range slices.Chunk(roots, unsharedBatch) {
		nodes, err := t.readAll(ctx, reader, batch, pack.ForScan)
		for i := 0; err == nil && i < len(nodes); i++ {
			err = visit(nodes[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
