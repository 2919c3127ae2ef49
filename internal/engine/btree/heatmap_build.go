package btree

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// BuildHeatMap maps the keys that are in the cache. It reads only interior pages and rows that
// are, so it costs in proportion to the cache, not to the tree. A plain map is one that
// release 0.1.0 can read: it has only whole pages.
func (t Tree) BuildHeatMap(ctx context.Context, plain bool) (HeatMap, error) {
	m := HeatMap{plain: plain}
	if t.root.IsZero() {
		return m, nil
	}
	ctx = t.pages.Yielding(ctx)
	err := t.mapSubtree(ctx, t.pages.NewReader(nil), &m, subtreeAt{t.root, kv.Span{}})
	if err == nil && !plain {
		t.mapRows(ctx, &m)
	}
	return m, cmp.Or(err, ctx.Err())
}

// subtreeAt is a subtree and the keys that belong to it.
type subtreeAt struct {
	root Root
	span kv.Span
}

func (t Tree) mapSubtree(ctx context.Context, r *pack.Reader, m *HeatMap, at subtreeAt) error {
	switch {
	case at.root.Level == 0:
		t.mapLeaf(m, at)
		return nil
	case t.pages.Heat(at.root.Page) == cache.Cold:
		m.set(at.span.Start, noHeat)
		return ctx.Err()
	}
	base.Yield(ctx)
	nodes, err := t.readAll(ctx, r, []Root{at.root}, pack.ForScan)
	if err != nil {
		return err
	}
	children, err := t.children(nodes[0])
	for i := 0; i < len(children) && err == nil; i++ {
		err = t.mapSubtree(ctx, r, m, subtreeAt{children[i], nodes[0].bounds(at.span, i)})
	}
	return cmp.Or(err, ctx.Err())
}

func (t Tree) mapLeaf(m *HeatMap, leaf subtreeAt) {
	m.set(leaf.span.Start, stepHeat(t.pages.Heat(leaf.root.Page)))
	if filter := t.pages.FilterHeat(leaf.root.Page); filter != cache.Cold && !m.plain {
		m.add(filterStep, leaf.span.Start, stepHeat(filter))
	}
}

// mapRows adds the cached rows. If they are too many it takes those in memory, and then
// those that the disk wrote last, among which are all that have lately been used.
func (t Tree) mapRows(ctx context.Context, m *HeatMap) {
	type row struct {
		offset uint32 // in keys, which spares millions of allocations
		length uint16
		heat   cache.Heat
	}
	const rowBytes = 8
	var keys []byte
	var rows []row
	t.pages.EachRow(ctx, func(key []byte, heat cache.Heat) bool {
		rows, keys = append(rows, row{uint32(len(keys)), uint16(len(key)), heat}), append(keys, key...)
		return len(keys)+rowBytes*len(rows) < maxHeatMapBytes
	})
	keyOf := func(r row) []byte { return keys[r.offset:][:r.length] }
	slices.SortFunc(rows, func(a, b row) int { return bytes.Compare(keyOf(a), keyOf(b)) })
	for _, r := range rows {
		m.add(rowStep, keyOf(r), stepHeat(r.heat))
	}
}
