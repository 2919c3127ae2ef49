package btree

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

const (
	// Leaves are fetched in batches, so that neighbours share a request, with enough batches in
	// flight to fill the link to the store or, if the leaves are scattered, the lane of requests.
	warmBatchPages = 512
	warmBatches    = 16
	warmNodes      = 2048 // interior pages read at once
	warmWorkers    = 4
)

// Warm loads what holds a map's keys, the hottest first. It counts in loaded the stored bytes of the leaves that it has fetched.
func (t Tree) Warm(ctx context.Context, m HeatMap, loaded *atomic.Int64) error {
	if err := t.WarmUpperLevels(ctx, m); err != nil {
		return err
	}
	return t.WarmLeaves(ctx, m, loaded)
}

// WarmUpperLevels is the first part of Warm.
func (t Tree) WarmUpperLevels(ctx context.Context, m HeatMap) error {
	stage := warming{heat: cache.Cold, loaded: new(atomic.Int64)}
	return stage.run(ctx, t, m)
}

// WarmLeaves is the rest of Warm. It loads what was in memory, then onto disk what had been read
// from there, and then the rest. Each stage keeps to the database's part of the node's budget.
func (t Tree) WarmLeaves(ctx context.Context, m HeatMap, loaded *atomic.Int64) error {
	diskRoom, hotUse := t.pages.Room(cache.Warm), pack.ForDisk
	if t.pages.FillsMemory() {
		hotUse = pack.ForQuery
	}
	for _, stage := range []warming{
		{heat: cache.Hot, use: hotUse, roomBytes: t.pages.Room(cache.Hot)},
		{heat: cache.Reused, use: pack.ForDisk, roomBytes: diskRoom},
		{heat: cache.Warm, use: pack.ForDisk, roomBytes: diskRoom},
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
	heat      cache.Heat // the least that a leaf or a filter must have; with Cold, none is loaded
	use       pack.Use
	roomBytes int64

	tree    Tree
	workers pack.Gate
	cursors []*heatCursor // for each level
	batch   warmBatch
	loads   *errgroup.Group
	loaded  *atomic.Int64
}

// warmBatch is what to load together.
type warmBatch struct {
	pages    []pack.Pointer
	filtered []Root // leaves of which only the filter is wanted
	rows     [][]byte
	// rowsWithLeaves are in leaves that the map wants too, which should not be fetched a second time.
	rowsWithLeaves [][]byte
}

func (w *warming) run(ctx context.Context, t Tree, m HeatMap) error {
	if t.root.Level == 0 {
		return nil
	}
	w.tree, w.workers = t, pack.NewGate(warmWorkers)
	for range t.root.Level {
		w.cursors = append(w.cursors, m.cursor())
	}
	w.loads, ctx = errgroup.WithContext(t.pages.Yielding(ctx))
	w.loads.SetLimit(1 + warmBatches)
	w.loads.Go(func() error {
		defer w.flush(ctx)
		w.loadRows(ctx, m)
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
	nodes, err := w.tree.readEach(ctx, w.tree.pages.NewReader(w.workers), roots, pack.ForQuery) // one that is corrupt has no entries
	var below []subtreeAt
	var turn base.Yielder
	for i := 0; i < len(nodes) && err == nil; i++ {
		turn.Spend(ctx, len(nodes[i].Page))
		if below, err = w.visit(ctx, nodes[i], level[i].span, below); err != nil {
			break
		}
		if len(below) >= warmNodes || len(below) > 0 && i == len(nodes)-1 {
			err, below = w.descend(ctx, below), nil
		}
	}
	return err
}

// visit loads n's wanted leaves, filters and delta pages, and appends its wanted interior children.
func (w *warming) visit(ctx context.Context, n node, span kv.Span, below []subtreeAt) ([]subtreeAt, error) {
	var marked [maxDeltas]bool
	for i := range n.Len() {
		bounds := n.bounds(span, i)
		heat := w.cursors[n.Level()-1].over(bounds)
		if heat.hottest() < stepHeat(w.heat) {
			continue
		}
		child, m, err := w.tree.child(n, i)
		if err != nil {
			return nil, err
		}
		whole := heat.pages >= stepHeat(w.heat)
		for at := 0; whole && at < len(m); at += markBytes {
			marked[m[at]] = true
		}
		if child.Level > 0 {
			below = append(below, subtreeAt{child, bounds})
			continue
		}
		if whole {
			w.loadPage(ctx, child)
		}
		if heat.filters >= stepHeat(w.heat) {
			w.loadFilter(ctx, child)
		}
	}
	deltas, err := w.tree.deltas(n)
	for i, delta := range deltas {
		if i < maxDeltas && marked[i] {
			w.loadPage(ctx, delta)
		}
	}
	return below, err
}

// takeRoom reports whether the stage has room for some more bytes.
func (w *warming) takeRoom(bytes int64) bool {
	w.roomBytes -= bytes
	return w.heat != cache.Cold && w.roomBytes >= 0
}

func (w *warming) loadPage(ctx context.Context, page Root) {
	size := page.Bytes // decoded
	if w.use == pack.ForDisk {
		size = int64(page.Page.Length)
	}
	if w.takeRoom(size) {
		w.batch.pages = append(w.batch.pages, page.Page)
		w.flushIfFull(ctx)
	}
}

func (w *warming) loadFilter(ctx context.Context, leaf Root) {
	if w.takeRoom(page.FilterBytes(leaf.Keys)) && !w.tree.pages.HasFilter(leaf.Page) {
		w.batch.filtered = append(w.batch.filtered, leaf)
		w.flushIfFull(ctx)
	}
}

// loadRows takes no account of room, since rows displace pages. It loads no more than the last owner held.
func (w *warming) loadRows(ctx context.Context, m HeatMap) {
	if w.roomBytes == 0 {
		return
	}
	leaves := m.cursor()
	for key := range m.rows(w.heat) {
		if ctx.Err() != nil {
			return
		}
		if leaves.over(kv.Point(key)).pages >= stepHeat(cache.Warm) {
			w.batch.rowsWithLeaves = append(w.batch.rowsWithLeaves, key)
		} else {
			w.batch.rows = append(w.batch.rows, key)
		}
		w.flushIfFull(ctx)
	}
}

func (w *warming) flushIfFull(ctx context.Context) {
	if len(w.batch.pages)+len(w.batch.filtered)+len(w.batch.rows)+len(w.batch.rowsWithLeaves) >= warmBatchPages {
		w.flush(ctx)
	}
}

func (w *warming) flush(ctx context.Context) {
	batch := w.batch
	w.batch = warmBatch{}
	w.loads.Go(func() error {
		var reads errgroup.Group
		r := w.tree.pages.NewReader(w.workers)
		reads.Go(func() error { return w.readPages(ctx, r, batch.pages) })
		reads.Go(func() error { return w.readFilters(ctx, r, batch.filtered) })
		reads.Go(func() error { return w.readRows(ctx, r, batch.rows, pack.Once) })
		reads.Go(func() error { return w.readRows(ctx, r, batch.rowsWithLeaves, pack.ThroughDisk) })
		return reads.Wait()
	})
}

func (w *warming) readPages(ctx context.Context, r *pack.Reader, pages []pack.Pointer) error {
	var missing int64
	for _, ptr := range pages {
		if !w.tree.pages.Contains(ptr) {
			missing += int64(ptr.Length)
		}
	}
	_, err := r.ReadEach(ctx, pages, w.use)
	if err == nil {
		w.loaded.Add(missing)
	}
	return err
}

func (w *warming) readRows(ctx context.Context, r *pack.Reader, keys [][]byte, use pack.Use) error {
	storedBytes, err := prefetcher{w.tree, r, use, w.heat}.fetch(ctx, keys)
	w.loaded.Add(storedBytes)
	return err
}

func (w *warming) readFilters(ctx context.Context, r *pack.Reader, roots []Root) error {
	leaves, err := w.tree.readEach(ctx, r, roots, pack.Once)
	for _, leaf := range leaves {
		if leaf.corruption == nil {
			w.tree.pages.PutFilter(leaf.at, w.heat, leaf.Filter())
			w.loaded.Add(int64(leaf.at.Length))
		}
	}
	return err
}
