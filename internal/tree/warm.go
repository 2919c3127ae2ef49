package tree

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/cache"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/pack"
)

// Survey maps the keys whose pages are in the cache. It reads only interior
// pages that are, so it costs in proportion to the cache, not to the tree.
func (t Tree) Survey(ctx context.Context) (m HeatMap, err error) {
	if !t.root.IsZero() {
		err = t.survey(ctx, t.pages.NewReader(nil), &m, subtreeAt{t.root, kv.Span{}})
	}
	return m, err
}

// subtreeAt is a subtree and the keys that belong to it.
type subtreeAt struct {
	root Root
	span kv.Span
}

func (t Tree) survey(ctx context.Context, r *pack.Reader, m *HeatMap, at subtreeAt) error {
	switch heat := t.pages.Heat(at.root.Page); {
	case at.root.Level == 0:
		m.set(at.span.Start, visited(heat))
		return nil
	case heat == cache.Cold:
		m.set(at.span.Start, unvisited)
		return nil
	}
	nodes, err := t.readAll(ctx, r, []Root{at.root}, pack.ForScan)
	if err != nil {
		return err
	}
	children, err := t.children(nodes[0])
	for i := 0; i < len(children) && err == nil; i++ {
		err = t.survey(ctx, r, m, subtreeAt{children[i], nodes[0].bounds(at.span, i)})
	}
	return err
}

const (
	// Leaves are fetched in batches, so that neighbours share a request, with
	// enough batches in flight to fill the link to the store.
	warmBatchPages = 1024
	warmBatches    = 16
	warmNodes      = 256 // interior pages read at once
)

// Warm loads the pages that hold a map's keys: first the upper levels, then the
// hot leaves into memory, then the rest onto disk. Each stage stops short of
// filling its cache. It counts in loaded the stored bytes of the leaves so far.
func (t Tree) Warm(ctx context.Context, m HeatMap, loaded *atomic.Int64) error {
	if t.root.Level == 0 {
		return nil
	}
	for _, stage := range []warming{
		{heat: cache.Cold},
		{heat: cache.Hot, use: pack.ForQuery},
		{heat: cache.Warm, use: pack.ForDisk},
	} {
		stage.loaded = loaded
		if err := stage.run(ctx, t, m); err != nil {
			return err
		}
	}
	return nil
}

// warming is one stage of Warm.
type warming struct {
	heat cache.Heat // the least that a leaf must have; with Cold, none is loaded
	use  pack.Use

	tree      Tree
	reader    *pack.Reader
	cursors   []*heatCursor // for each level
	roomBytes int64
	batch     []pack.Pointer
	loads     *errgroup.Group
	loaded    *atomic.Int64
}

func (w *warming) run(ctx context.Context, t Tree, m HeatMap) error {
	w.tree, w.reader, w.roomBytes = t, t.pages.NewReader(pack.NewGate(4)), t.pages.Capacity(w.heat)*3/4
	for range t.root.Level {
		w.cursors = append(w.cursors, m.cursor())
	}
	w.loads, ctx = errgroup.WithContext(ctx)
	w.loads.SetLimit(1 + warmBatches)
	w.loads.Go(func() error {
		defer w.flush(ctx)
		return w.descend(ctx, []subtreeAt{{t.root, kv.Span{}}})
	})
	return w.loads.Wait()
}

// descend visits interior nodes of one level, in key order.
func (w *warming) descend(ctx context.Context, level []subtreeAt) error {
	roots := make([]Root, len(level))
	for i, at := range level {
		roots[i] = at.root
	}
	nodes, err := w.tree.readEach(ctx, w.reader, roots, pack.ForQuery) // one that is corrupt has no entries
	var below []subtreeAt
	for i := 0; i < len(nodes) && err == nil; i++ {
		if below, err = w.visit(ctx, nodes[i], level[i].span, below); err != nil {
			break
		}
		if len(below) >= warmNodes || len(below) > 0 && i == len(nodes)-1 {
			err, below = w.descend(ctx, below), nil
		}
	}
	return err
}

// visit loads n's wanted leaves and delta pages, and appends its wanted interior children.
func (w *warming) visit(ctx context.Context, n node, span kv.Span, below []subtreeAt) ([]subtreeAt, error) {
	var marked [maxDeltas]bool
	for i := range n.Len() {
		bounds := n.bounds(span, i)
		if w.cursors[n.Level()-1].hottest(bounds) < visited(w.heat) {
			continue
		}
		child, m, err := w.tree.child(n, i)
		if err != nil {
			return nil, err
		}
		for at := 0; at < len(m); at += markBytes {
			marked[m[at]] = true
		}
		if child.Level > 0 {
			below = append(below, subtreeAt{child, bounds})
		} else {
			w.load(ctx, child)
		}
	}
	deltas, err := w.tree.deltas(n)
	for i, delta := range deltas {
		if i < maxDeltas && marked[i] {
			w.load(ctx, delta)
		}
	}
	return below, err
}

func (w *warming) load(ctx context.Context, page Root) {
	size := page.Bytes // decoded
	if w.use == pack.ForDisk {
		size = int64(page.Page.Length)
	}
	if w.roomBytes -= size; w.heat == cache.Cold || w.roomBytes < 0 {
		return
	}
	if w.batch = append(w.batch, page.Page); len(w.batch) == warmBatchPages {
		w.flush(ctx)
	}
}

func (w *warming) flush(ctx context.Context) {
	batch := w.batch
	w.batch = nil
	w.loads.Go(func() error {
		_, err := w.reader.ReadEach(ctx, batch, w.use)
		for i := 0; i < len(batch) && err == nil; i++ {
			w.loaded.Add(int64(batch[i].Length))
		}
		return err
	})
}
