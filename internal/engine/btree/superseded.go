package btree

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// ReadSuperseded reads every page that t has and a later version of it lacks, and returns the first error. It reads no
// subtree that the two share, but for those that a corrupt page of the later one hides. It holds only one path through each.
func (t Tree) ReadSuperseded(ctx context.Context, later Root) error {
	if t.root.IsZero() {
		return nil
	} else if later.IsZero() {
		return t.readSuperseded(ctx, []subtree{{root: t.root}}, nil)
	}
	return t.readSuperseded(ctx, []subtree{{root: t.root}}, []subtree{{root: later}})
}

// readSuperseded takes neighbouring subtrees of t, and those of the later tree that may share them.
func (t Tree) readSuperseded(ctx context.Context, ours, later []subtree) error {
	later, err := t.downTo(ctx, later, ours[0].root.Level, kv.Span{Start: ours[0].bounds.Start, End: ours[len(ours)-1].bounds.End})
	if err != nil {
		return err
	}
	return t.eachTop(ctx, without(topsOf(ours), topsOf(later)), func(n node) error {
		if n.Level() == 0 {
			return nil
		}
		deltas, err := t.deltas(n)
		if err != nil {
			return err
		} else if err := t.eachTop(ctx, deltas, func(node) error { return nil }); err != nil {
			return err
		}
		i := slices.IndexFunc(ours, func(s subtree) bool { return s.root.Page == n.at })
		below, err := t.subtreesOf(n, ours[i].bounds)
		if err != nil {
			return err
		}
		return t.readSuperseded(ctx, below, later)
	})
}

// downTo returns those parts of some subtrees that overlap span, at or below a level. It leaves out what is corrupt.
func (t Tree) downTo(ctx context.Context, subtrees []subtree, level int, span kv.Span) (found []subtree, _ error) {
	for _, s := range subtrees {
		if !s.bounds.Overlaps(span) {
			continue
		} else if s.root.Level <= level {
			found = append(found, s)
			continue
		}
		var below []subtree
		n, err := t.read(ctx, s.root)
		if err == nil {
			below, err = t.subtreesOf(n, s.bounds)
		}
		if err == nil {
			below, err = t.downTo(ctx, below, level, span)
		}
		if err != nil && !base.IsCorruption(err) {
			return nil, err
		}
		found = append(found, below...)
	}
	return found, nil
}

func (t Tree) subtreesOf(n node, bounds kv.Span) (below []subtree, _ error) {
	children, err := t.children(n)
	for i, child := range children {
		below = append(below, subtree{child, n.Key(i), n.bounds(bounds, i)})
	}
	return below, err
}

func topsOf(subtrees []subtree) []Root {
	roots := make([]Root, len(subtrees))
	for i, s := range subtrees {
		roots[i] = s.root
	}
	return roots
}
