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
	return t.Survey(ctx, plain, func(pack.Item, cache.Heat) {})
}

// Survey is BuildHeatMap, and also visits in key order what the cache has of the tree. It gives
// a row the page in which a lookup would now look for it. The cached row may be of another.
func (t Tree) Survey(ctx context.Context, plain bool, visit func(pack.Item, cache.Heat)) (HeatMap, error) {
	s := surveyor{Tree: t, reader: t.pages.NewReader(nil), heatMap: HeatMap{plain: plain}, visit: visit, above: map[uint32]bool{}}
	if t.root.IsZero() {
		return s.heatMap, nil
	}
	ctx = t.pages.Yielding(ctx)
	var rows []cachedRow
	if !plain {
		rows = s.listRows(ctx)
	}
	err := s.subtree(ctx, subtreeAt{t.root, kv.Span{}}, rows)
	for _, r := range rows {
		if r.live { // or the cache would carry a deleted key into every later map
			s.heatMap.add(rowStep, s.keyOf(r), stepHeat(r.heat))
		}
	}
	return s.heatMap, cmp.Or(err, ctx.Err())
}

// subtreeAt is a subtree and the keys that belong to it.
type subtreeAt struct {
	root Root
	span kv.Span
}

type surveyor struct {
	Tree
	reader  *pack.Reader
	turn    base.Yielder
	keys    []byte          // of all the rows, which spares millions of allocations
	above   map[uint32]bool // the checksums of the delta pages above the subtree that is being surveyed
	heatMap HeatMap
	visit   func(pack.Item, cache.Heat)
}

type cachedRow struct {
	in      [2]uint32 // the checksums of pages that have it
	offset  uint32    // in surveyor.keys
	length  uint16
	heat    cache.Heat
	visited bool
	live    bool // the tree has one of its pages
}

func (s *surveyor) keyOf(r cachedRow) []byte { return s.keys[r.offset:][:r.length] }

// listRows returns the cached rows, in order. If they are too many it takes those in memory, and then
// those that the disk wrote last, among which are all that have lately been used.
func (s *surveyor) listRows(ctx context.Context) (rows []cachedRow) {
	const rowBytes, workBytes = 8, 256
	s.pages.EachRow(ctx, func(key []byte, in [2]uint32, heat cache.Heat) bool {
		s.turn.Spend(ctx, workBytes)
		if heat != cache.Cold {
			rows, s.keys = append(rows, cachedRow{in: in, offset: uint32(len(s.keys)), length: uint16(len(key)), heat: heat}), append(s.keys, key...)
		}
		return len(s.keys)+rowBytes*len(rows) < maxHeatMapBytes
	})
	slices.SortFunc(rows, func(a, b cachedRow) int { return bytes.Compare(s.keyOf(a), s.keyOf(b)) })
	return rows
}

// note visits a page or a filter, unless it is cold.
func (s *surveyor) note(kind pack.ItemKind, in Root, heat cache.Heat) cache.Heat {
	if heat != cache.Cold {
		s.visit(pack.Item{Kind: kind, In: in.Page}, heat)
	}
	return heat
}

func (s *surveyor) noteRow(r *cachedRow, in Root) {
	if !r.visited {
		r.visited = true
		s.visit(pack.Item{Kind: pack.RowItem, In: pack.Pointer{Sum: in.Page.Sum}, Key: s.keyOf(*r)}, r.heat)
	}
}

// subtree is given the rows that belong to it.
func (s *surveyor) subtree(ctx context.Context, at subtreeAt, rows []cachedRow) error {
	switch {
	case at.root.Level == 0:
		s.leaf(at, rows)
		return nil
	case s.note(pack.InteriorItem, at.root, s.pages.Heat(at.root.Page)) == cache.Cold:
		s.heatMap.set(at.span.Start, noHeat)
		return ctx.Err()
	}
	nodes, err := s.readAll(ctx, s.reader, []Root{at.root}, pack.ForScan)
	if err != nil {
		return err
	}
	n := nodes[0]
	s.turn.Spend(ctx, 4*len(n.Page))
	deltas, err := s.deltas(n)
	for _, delta := range deltas {
		s.note(pack.LeafItem, delta, s.pages.Heat(delta.Page))
		s.above[uint32(delta.Page.Sum)] = true
		defer delete(s.above, uint32(delta.Page.Sum))
	}
	for i := 0; i < n.Len() && err == nil; i++ {
		below, m, own := subtreeAt{span: n.bounds(at.span, i)}, marks(nil), 0
		if below.root, m, err = s.child(n, i); err != nil {
			break
		}
		for ; own < len(rows) && below.span.EndsAfter(s.keyOf(rows[own])); own++ {
			if delta, _ := m.newest(n.ruler(i).tag(s.keyOf(rows[own]))); 0 <= delta && delta < len(deltas) {
				s.noteRow(&rows[own], deltas[delta])
			}
		}
		err, rows = s.subtree(ctx, below, rows[:own]), rows[own:]
	}
	return cmp.Or(err, ctx.Err())
}

func (s *surveyor) leaf(at subtreeAt, rows []cachedRow) {
	s.heatMap.set(at.span.Start, stepHeat(s.note(pack.LeafItem, at.root, s.pages.Heat(at.root.Page))))
	if filter := s.note(pack.FilterItem, at.root, s.pages.FilterHeat(at.root.Page)); filter != cache.Cold && !s.heatMap.plain {
		s.heatMap.add(filterStep, at.span.Start, stepHeat(filter))
	}
	onPath := func(sum uint32) bool { return sum == uint32(at.root.Page.Sum) || s.above[sum] }
	for i := range rows {
		rows[i].live = slices.ContainsFunc(rows[i].in[:], onPath)
		s.noteRow(&rows[i], at.root)
	}
}
