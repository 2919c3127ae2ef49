package btree

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Shape sets the size that pages are cut to, before compression. It may differ
// from one Apply to the next. Zero fields take the defaults, for which see
// journal/page-and-pack-sizes.md.
type Shape struct {
	LeafBytes     int
	InteriorBytes int
	// WritesPerPage is about how many writes for each child may wait in a node's
	// delta pages: see journal/delta-pages.md.
	WritesPerPage int
	// Lazy lets several times as many wait, so that the new tree is ready sooner.
	// If it is changed again, later Applys send them down a part at a time.
	Lazy bool
	// BuffersBlobs lets a write wait though it refers to blobs, if they are not new to its key: see blobs.go.
	// Release 0.1.0 reads such a tree, but its check calls it corrupt.
	BuffersBlobs bool
	// OpenLeafBytes raises the bound on leaves being rewritten at once, each for two round trips.
	OpenLeafBytes int64
	// Workers is how many cores an Apply may use. By default most are left to queries.
	Workers int
	// Partition, if it is not nil, says which keys should not share a page.
	Partition Partition
}

// Unbuffered returns the shape under which no write waits in a delta page. It is for the engine's
// own trees, whose keys have no partitions.
func (s Shape) Unbuffered() Shape {
	s.WritesPerPage, s.Partition = -1, nil
	return s
}

func (s Shape) pageBytes(level int) int {
	if level == 0 {
		return cmp.Or(s.LeafBytes, 16<<10)
	}
	return cmp.Or(s.InteriorBytes, 6<<10)
}

// These bound the memory of an Apply, while keeping hundreds of reads in flight.
const (
	maxOpenLeafBytes   = 48 << 20
	maxOpenLeafParents = 256 // nodes at level 1
	maxOpenUpperNodes  = 16  // nodes at each level above
)

// Apply returns the root of a tree that is t with the batch applied. The new
// pages go to w, and the new tree can be read once they are durable. All
// writes in the flushes, which come from PlanFlush, are sent to their leaves.
func (t Tree) Apply(ctx context.Context, w *pack.Writer, shape Shape, b kv.Batch, flushes ...kv.Span) (Root, Effects, error) {
	a := newApplier(t, w, shape)
	root, err := a.applyBatch(ctx, b, flushes)
	if err != nil {
		return Root{}, Effects{}, err
	}
	return root, a.effects, nil
}

// applier rewrites a tree from the top down and back up. Each subtree hands its
// parent its new entries, not pages, so that the parent can join those that are
// too few before anything is written: no page is written and then replaced.
type applier struct {
	Tree
	shape  Shape
	reader *pack.Reader
	writer *pack.Writer

	workers   pack.Gate   // held to use the CPU, never to wait
	open      []pack.Gate // by level; a node holds one while it waits for the level below
	leafBytes *semaphore.Weighted

	newReferences [][]byte // from findNewReferences

	goesAround     bool // see ApplyAround
	nearCorruption bool // some page of the tree may be corrupt, so no slot may give up its keys to a neighbour

	mu         sync.Mutex
	effects    Effects
	unreadable []Unreadable
}

func newApplier(t Tree, w *pack.Writer, shape Shape) *applier {
	workers := pack.NewGate(cmp.Or(shape.Workers, min(1+runtime.GOMAXPROCS(0)/4, 8)))
	a := &applier{
		Tree: t, shape: shape, reader: t.pages.NewReader(workers), writer: w,
		workers: workers, leafBytes: semaphore.NewWeighted(max(shape.OpenLeafBytes, maxOpenLeafBytes)),
		open: []pack.Gate{nil, pack.NewGate(maxOpenLeafParents)},
	}
	for len(a.open) <= t.root.Level {
		a.open = append(a.open, pack.NewGate(maxOpenUpperNodes))
	}
	return a
}

// slot is one entry of an interior node while the node is being rewritten.
type slot struct {
	key  []byte
	root Root // zero if there is no page yet
	change
	marks marks // of the writes for it in the parent's delta pages

	replaced   bool       // whether root is a new page, which cannot be read yet
	dirty      bool       // whether entries replace the page
	entries    []kv.Write // any number, from none to many pages' worth
	heat       pack.Heat
	use        leafUse
	holdsPlace bool // whether it must go on beginning where it does, even if it has no keys there
}

func (a *applier) applyBatch(ctx context.Context, b kv.Batch, flushes []kv.Span) (Root, error) {
	if err := b.Check(); err != nil {
		return Root{}, err
	}
	var err error
	a.newReferences, err = a.findNewReferences(ctx, b.Writes)
	if err != nil {
		return Root{}, err
	}
	c := newChange(b)
	c.flushes = flushes
	return a.applyChange(ctx, c)
}

func (a *applier) applyChange(ctx context.Context, c change) (Root, error) {
	level, top := a.root.Level, []slot{{root: a.root, change: c}}
	if err := a.update(ctx, level, top); err != nil || !top[0].dirty {
		return top[0].root, err
	}
	if level == 0 && len(c.grafts) > 0 {
		leaves, err := spliceGrafts(top)
		if err != nil {
			return Root{}, err
		}
		entries, err := a.write(ctx, 0, leaves, false)
		if err != nil {
			return Root{}, err
		}
		level, top[0] = 1, slot{dirty: true, entries: entries}
	}
	// The tree loses a level if the old root is left with one child, and gains
	// as many as it takes to get down to one entry.
	for ; len(top[0].entries) > 1 || level == 0 && len(top[0].entries) == 1; level++ {
		entries, err := a.write(ctx, level, top, true)
		if err != nil {
			return Root{}, err
		}
		top[0] = slot{dirty: true, entries: entries}
	}
	if len(top[0].entries) == 0 {
		return Root{}, nil
	}
	return ReadRoot(codec.NewReader(top[0].entries[0].Value)), nil
}

// update works out the new entries of each slot, all at one level, that has a change.
func (a *applier) update(ctx context.Context, level int, slots []slot) error {
	var e Effects
	var touched []*slot
	for i := range slots {
		s := &slots[i]
		if s.clearsAll() {
			e.Drop(s.root)
			s.root, s.clears, s.dirty, s.holdsPlace = Root{}, nil, true, a.nearCorruption
		}
		if level == 0 || s.root.IsZero() {
			s.flushes = nil // nothing waits there
		}
		if !s.empty() || s.holdsPlace {
			touched = append(touched, s)
		}
	}
	nodes, err := a.load(ctx, level, touched)
	if err != nil {
		return err
	}
	for i, n := range nodes {
		if n.corruption == nil {
			continue
		}
		if err := a.takeOut(touched[i], n.corruption); err != nil {
			return err
		}
	}
	if level == 0 {
		a.updateLeaves(touched, nodes, &e)
	} else if err := a.eachInterior(ctx, level, touched, nodes, a.updateInterior); err != nil {
		return err
	}
	for _, s := range touched {
		if s.dirty && !s.root.IsZero() {
			e.Freed = append(e.Freed, s.root.Page)
		}
	}
	a.record(e)
	return nil
}

// load reads the slots' pages, and notes which were in use. Those that are corrupt have their corruption set.
func (a *applier) load(ctx context.Context, level int, slots []*slot) ([]node, error) {
	roots := make([]Root, len(slots))
	for i, s := range slots {
		roots[i] = s.root
		switch {
		case s.root.IsZero():
			s.heat = pack.Warm
		case a.pages.Cached(s.root.Page) != nil:
			s.heat = pack.Hot
		}
		if s.root.kind() == page.Leaf && !s.root.IsZero() {
			s.use = a.useOf(s.root)
		}
	}
	if level > 0 {
		return a.readEach(ctx, a.reader, roots, pack.ForQuery)
	}
	return a.readEach(ctx, a.reader, roots, pack.Once)
}

func (a *applier) updateLeaves(slots []*slot, leaves []node, e *Effects) {
	a.workers.Enter()
	defer a.workers.Leave()
	for i, s := range slots {
		if entries, changed := s.applyTo(leaves[i].Page, e); changed || len(s.grafts) > 0 {
			s.entries, s.dirty = entries, true
		}
		if s.holdsPlace || a.nearCorruption && s.dirty && len(s.entries) == 0 {
			s.addPlaceholder()
		}
	}
}

type nodeFunc func(ctx context.Context, level int, s *slot, n node) error

// eachInterior works on the nodes of slots in parallel.
func (a *applier) eachInterior(ctx context.Context, level int, slots []*slot, nodes []node, do nodeFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range slots {
		a.open[level].Enter()
		group.Go(func() error {
			defer a.open[level].Leave()
			return do(ctx, level, s, nodes[i])
		})
	}
	return group.Wait()
}

func (a *applier) updateInterior(ctx context.Context, level int, s *slot, n node) error {
	children, err := a.split(n, s)
	if err != nil {
		return err
	}
	deltas, err := a.deltas(n)
	if err != nil {
		return err
	}
	if a.shouldBuffer(s, children, deltas) {
		return a.buffer(ctx, s, n, children, deltas)
	}
	corruptDelta, err := a.sendDown(ctx, level, s, children, deltas)
	if corruptDelta == nil {
		return err
	}
	// Only the node's marks say which keys the delta page may hide, so the whole node has to go.
	if err := a.takeOut(s, corruptDelta); err != nil {
		return err
	}
	return a.updateInterior(ctx, level, s, node{})
}

// sendDown rewrites the children of a node with all the writes that wait for them. If
// one of its delta pages is corrupt it changes nothing, and returns the corruption.
func (a *applier) sendDown(ctx context.Context, level int, s *slot, children []slot, deltas []Root) (corruptDelta, _ error) {
	if level == 1 {
		weight := min(touchedBytes(children), maxOpenLeafBytes)
		if err := a.leafBytes.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer a.leafBytes.Release(weight)
	}
	if err := a.unbuffer(ctx, s.change, children, deltas); base.IsCorruption(err) {
		return err, nil
	} else if err != nil {
		return nil, err
	}
	return nil, a.rewriteChildren(ctx, level, s, children, len(deltas) > 0)
}

func (a *applier) rewriteChildren(ctx context.Context, level int, s *slot, children []slot, hadDeltas bool) (err error) {
	if err := a.update(ctx, level-1, children); err != nil {
		return err
	}
	if !hadDeltas && !slices.ContainsFunc(children, func(c slot) bool { return c.dirty || c.replaced }) {
		return nil
	}
	if level == 1 {
		if children, err = spliceGrafts(children); err != nil {
			return err
		}
	}
	if children, err = a.joinUnderfull(ctx, level-1, children); err != nil {
		return err
	}
	s.dirty = true
	s.entries, err = a.write(ctx, level-1, children, false)
	return err
}

// split shares out a node's change among its children. A node that does not
// exist yet has one child, which does not either.
func (a *applier) split(n node, s *slot) ([]slot, error) {
	if n.Len() == 0 {
		return []slot{{change: s.change, holdsPlace: s.holdsPlace}}, nil
	}
	a.workers.Enter()
	defer a.workers.Leave()
	return a.share(n, s.change)
}

func (t Tree) share(n node, c change) ([]slot, error) {
	slots := make([]slot, n.Len())
	for i := range slots {
		root, m, err := t.child(n, i)
		if err != nil {
			return nil, err
		}
		slots[i] = slot{key: n.Key(i), root: root, marks: m, change: c.within(n.bounds(c.bounds, i))}
	}
	return slots, nil
}

// waiting counts the writes, new or buffered, that are bound for the slot.
func (s *slot) waiting() int { return len(s.writes) + s.marks.count() }

func touchedBytes(slots []slot) (bytes int64) {
	for i := range slots {
		if slots[i].waiting() > 0 {
			bytes += slots[i].root.Bytes
		}
	}
	return bytes
}

func (a *applier) record(e Effects) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.effects.Add(e)
}
