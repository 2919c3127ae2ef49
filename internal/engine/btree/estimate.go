package btree

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Estimate returns about how many keys are in span, and their size with their
// values. It reads the interior pages on the way to the span's two ends. It
// never waits for a leaf: one that is not in memory counts as half inside.
// Writes that still wait in delta pages are not counted.
func (t Tree) Estimate(ctx context.Context, span kv.Span) (keys, bytes int64, err error) {
	if t.root.IsZero() || span.Empty() {
		return 0, 0, nil
	}
	var sum Root
	err = t.estimate(ctx, t.root, kv.Span{}, span, &sum)
	return sum.Keys, sum.Bytes, err
}

func (t Tree) estimate(ctx context.Context, root Root, bounds, span kv.Span, sum *Root) error {
	if span.Covers(bounds) {
		sum.Keys += root.Keys
		sum.Bytes += root.Bytes
		return nil
	}
	if root.Level == 0 {
		keys := (root.Keys + 1) / 2
		if leaf := t.pages.Cached(root.Page); leaf != nil {
			from, to := leaf.Range(span)
			keys = int64(to - from)
		}
		sum.Keys += keys
		sum.Bytes += root.Bytes * keys / max(root.Keys, 1)
		return nil
	}
	n, err := t.read(ctx, root)
	if base.IsCorruption(err) { // a plan that does not read the page must not fail for it
		sum.Keys += (root.Keys + 1) / 2
		sum.Bytes += root.Bytes / 2
		return nil
	} else if err != nil {
		return err
	}
	for i, to := n.overlapping(span); i < to; i++ {
		child, _, err := t.child(n, i)
		if err != nil {
			return err
		}
		if err := t.estimate(ctx, child, n.bounds(bounds, i), span, sum); err != nil {
			return err
		}
	}
	return nil
}
