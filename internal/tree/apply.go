package tree

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/pack"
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
	// Hurried lets several times as many wait, so that the new tree is ready sooner.
	// If it is changed again, later Applys send them down a part at a time.
	Hurried bool
	// OpenLeafBytes raises the bound on leaves being rewritten at once, each for two round trips.
	OpenLeafBytes int64
	// Workers is how many cores an Apply may use. By default most are left to queries.
	Workers int
}

// Unbuffered returns the shape under which no write waits in a delta page.
func (s Shape) Unbuffered() Shape {
	s.WritesPerPage = -1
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
	maxOpenLeafBytes = 48 << 20
	maxOpenTwigs     = 256 // nodes at level 1
	maxOpenBranches  = 16  // nodes at each level above
)

// Apply returns the root of a tree that is t with the batch applied. The new
// pages go to w, and the new tree can be read once they are durable. All
// writes in the drains, which come from PlanDrain, are sent to their leaves.
func (t Tree) Apply(ctx context.Context, w *pack.Writer, shape Shape, b kv.Batch, drains ...kv.Span) (Root, Effects, error) {
	if err := b.Check(); err != nil {
		return Root{}, Effects{}, err
	}
	a, c := newApplier(t, w, shape), newChange(b)
	c.drains = drains
	root, err := a.apply(ctx, c)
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

	mu      sync.Mutex
	effects Effects
}

func newApplier(t Tree, w *pack.Writer, shape Shape) *applier {
	workers := pack.NewGate(cmp.Or(shape.Workers, min(1+runtime.GOMAXPROCS(0)/4, 8)))
	a := &applier{
		Tree: t, shape: shape, reader: t.pages.NewReader(workers), writer: w,
		workers: workers, leafBytes: semaphore.NewWeighted(max(shape.OpenLeafBytes, maxOpenLeafBytes)),
		open: []pack.Gate{nil, pack.NewGate(maxOpenTwigs)},
	}
	for len(a.open) <= t.root.Level {
		a.open = append(a.open, pack.NewGate(maxOpenBranches))
	}
	return a
}

// slot is one entry of an interior node while the node is being rewritten.
type slot struct {
	key  []byte
	root Root // zero if there is no page yet
	change
	marks marks // of the writes for it in the parent's delta pages

	replaced bool       // whether root is a new page, which cannot be read yet
	dirty    bool       // whether entries replace the page
	entries  []kv.Write // any number, from none to many pages' worth
	heat     pack.Heat
}

func (a *applier) apply(ctx context.Context, c change) (Root, error) {
	level := a.root.Level
	top := []slot{{root: a.root, change: c}}
	if err := a.update(ctx, level, top); err != nil || !top[0].dirty {
		return top[0].root, err
	}
	// The tree loses a level if the old root is left with one child, and gains
	// as many as it takes to get down to one entry.
	for ; len(top[0].entries) > 1 || level == 0 && len(top[0].entries) == 1; level++ {
		entries, err := a.write(ctx, level, top)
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
			e.drop(s.root)
			s.root, s.clears, s.dirty = Root{}, nil, true
		}
		if level == 0 || s.root.IsZero() {
			s.drains = nil // nothing waits there
		}
		if !s.empty() {
			touched = append(touched, s)
		}
	}
	nodes, err := a.load(ctx, level, touched)
	if err != nil {
		return err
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

// load reads the slots' pages, and notes which were in use.
func (a *applier) load(ctx context.Context, level int, slots []*slot) ([]node, error) {
	roots := make([]Root, len(slots))
	for i, s := range slots {
		switch roots[i] = s.root; {
		case s.root.IsZero():
			s.heat = pack.Warm
		case a.pages.Cached(s.root.Page) != nil:
			s.heat = pack.Hot
		}
	}
	if level > 0 {
		return a.readAll(ctx, a.reader, roots, pack.ForQuery)
	}
	return a.readAll(ctx, a.reader, roots, pack.Once)
}

func (a *applier) updateLeaves(slots []*slot, leaves []node, e *Effects) {
	a.workers.Enter()
	defer a.workers.Leave()
	for i, s := range slots {
		if entries, changed := s.applyTo(leaves[i].Page, e); changed {
			s.entries, s.dirty = entries, true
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
	children, err := a.split(n, s.change)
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
	if level == 1 {
		weight := min(touchedBytes(children), maxOpenLeafBytes)
		if err := a.leafBytes.Acquire(ctx, weight); err != nil {
			return err
		}
		defer a.leafBytes.Release(weight)
	}
	if err := a.unbuffer(ctx, s.change, children, deltas); err != nil {
		return err
	}
	if err := a.update(ctx, level-1, children); err != nil {
		return err
	}
	if len(deltas) == 0 && !slices.ContainsFunc(children, func(c slot) bool { return c.dirty || c.replaced }) {
		return nil
	}
	if children, err = a.joinUnderfull(ctx, level-1, children); err != nil {
		return err
	}
	s.dirty = true
	s.entries, err = a.write(ctx, level-1, children)
	return err
}

// split shares out a node's change among its children. A node that does not
// exist yet has one child, which does not either.
func (a *applier) split(n node, c change) ([]slot, error) {
	if n.Len() == 0 {
		return []slot{{change: c}}, nil
	}
	a.workers.Enter()
	defer a.workers.Leave()
	return a.share(n, c)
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
