package btree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Census counts what trees refer to.
type Census struct {
	Pages     int64
	LiveBytes map[base.ObjectID]int64 // by pack
	BlobRefs  map[base.ObjectID]int64
}

// NewCensus returns an empty Census.
func NewCensus() *Census {
	return &Census{LiveBytes: make(map[base.ObjectID]int64), BlobRefs: make(map[base.ObjectID]int64)}
}

// Add adds other's counts to c's.
func (c *Census) Add(other *Census) {
	c.Pages += other.Pages
	for id, bytes := range other.LiveBytes {
		c.LiveBytes[id] += bytes
	}
	for id, refs := range other.BlobRefs {
		c.BlobRefs[id] += refs
	}
}

func (c *Census) count(n node) {
	c.Pages++
	c.LiveBytes[n.at.Pack] += int64(n.at.Length)
	if n.Kind() != page.Leaf {
		return
	}
	for i := range n.Len() {
		for _, blob := range kv.Value(n.Value(i)).Blobs() {
			c.BlobRefs[blob.ID]++
		}
	}
}

// Check reads every page of the tree, verifies the package's invariants and the
// counts in its entries, and adds what it finds to census. A page that is
// cached is not read from the store: to check the store, start with an empty cache.
func (t Tree) Check(ctx context.Context, census *Census) error {
	if t.root.IsZero() {
		return nil
	}
	c := checker{Tree: t, reader: t.pages.NewReader(nil), use: pack.Once, census: census}
	return c.check(ctx, []subtree{{root: t.root}})
}

// Part is neighbouring subtrees at the bottom of a tree, which can be checked apart from the rest.
type Part struct {
	Span     kv.Span // all the keys that belong to it
	tree     Tree
	subtrees []subtree
}

// CheckTop is Check for the pages above the leaves' parents. It divides the rest into parts of
// about partBytes, and calls visit for each in key order. Their spans together cover every
// key, even of an empty tree, and are the same each time.
func (t Tree) CheckTop(ctx context.Context, census *Census, partBytes int64, visit func(Part) error) error {
	if t.root.IsZero() {
		return visit(Part{})
	}
	c := checker{Tree: t, reader: t.pages.NewReader(nil), use: pack.ForScan, census: census}
	c.handOff = func(subtrees []subtree) error {
		for len(subtrees) > 0 {
			n, bytes := 1, subtrees[0].root.Bytes
			// The rows of a single subtree may refer to gigabytes of blobs.
			for ; n < len(subtrees) && bytes < partBytes && !subtrees[n-1].root.Blobs; n++ {
				bytes += subtrees[n].root.Bytes
			}
			span := kv.Span{Start: subtrees[0].bounds.Start, End: subtrees[n-1].bounds.End}
			if err := visit(Part{span, t, slices.Clone(subtrees[:n])}); err != nil {
				return err
			}
			subtrees = subtrees[n:]
		}
		return nil
	}
	return c.check(ctx, []subtree{{root: t.root}})
}

// Check is Tree.Check for the part's pages. It leaves them in the cache, for a scan of the span.
func (p Part) Check(ctx context.Context, census *Census) error {
	if len(p.subtrees) == 0 {
		return nil
	}
	c := checker{Tree: p.tree, reader: p.tree.pages.NewReader(nil), use: pack.ForScan, census: census}
	return c.check(ctx, p.subtrees)
}

type checker struct {
	Tree
	reader *pack.Reader
	use    pack.Use
	census *Census
	// handOff, if it is not nil, takes the subtrees of level 1 and below.
	handOff func([]subtree) error
}

// subtree is what a parent says of a child.
type subtree struct {
	root   Root
	key    []byte // nil for the top
	bounds kv.Span
}

// checkPages is how many pages of each level a checker reads and holds at once.
const checkPages = 1024

// check checks subtrees of one level.
func (c checker) check(ctx context.Context, subtrees []subtree) error {
	if c.handOff != nil && subtrees[0].root.Level <= 1 {
		return c.handOff(subtrees)
	}
	nodes, err := c.readAll(ctx, c.reader, topsOf(subtrees), c.use)
	if err != nil {
		return err
	}
	if err := c.prefetchDeltas(ctx, nodes); err != nil {
		return err
	}
	var below []subtree
	for i, n := range nodes {
		if below, err = c.checkNode(ctx, n, subtrees[i], below); err != nil {
			return err
		}
		if len(below) >= checkPages || len(below) > 0 && i == len(nodes)-1 {
			if err := c.check(ctx, below); err != nil {
				return err
			}
			below = below[:0]
		}
	}
	return nil
}

// prefetchDeltas spares checkDeltas a trip to the store for each node.
func (c checker) prefetchDeltas(ctx context.Context, nodes []node) error {
	if c.use == pack.Once || nodes[0].Level() == 0 {
		return nil
	}
	var roots []Root
	for _, n := range nodes {
		deltas, err := c.deltas(n)
		if err != nil {
			return err
		}
		roots = append(roots, deltas...)
	}
	for batch := range slices.Chunk(roots, checkPages) {
		if _, err := c.readAll(ctx, c.reader, batch, c.use); err != nil {
			return err
		}
	}
	return nil
}

// checkNode checks one page, and appends its children to below.
func (c checker) checkNode(ctx context.Context, n node, s subtree, below []subtree) ([]subtree, error) {
	if n.Level() > 0 {
		children, err := c.subtreesOf(n, s.bounds)
		if err != nil {
			return nil, err
		}
		if err := c.checkDeltas(ctx, n, s.bounds); err != nil {
			return nil, err
		}
		below = append(below, children...)
	}
	if err := s.describes(n); err != nil {
		return nil, c.pages.Corrupted(n.at, err)
	}
	c.census.count(n)
	return below, nil
}

// checkDeltas checks a node's delta pages, and that its marks are exactly theirs.
func (c checker) checkDeltas(ctx context.Context, n node, bounds kv.Span) error {
	roots, err := c.deltas(n)
	if err != nil {
		return err
	}
	deltas, err := c.readAll(ctx, c.reader, roots, c.use)
	if err != nil {
		return err
	}
	want := make([]marks, n.Len())
	for i, delta := range deltas {
		if _, err := c.checkNode(ctx, delta, subtree{root: roots[i], bounds: bounds}, nil); err != nil {
			return err
		}
		for _, w := range delta.Entries() {
			entry := n.route(w.Key)
			want[entry] = want[entry].add(n.ruler(entry).tag(w.Key), i)
		}
	}
	for i := range want {
		if _, m, _ := c.child(n, i); !bytes.Equal(m, want[i]) {
			return c.pages.Corrupted(n.at, fmt.Errorf("entry %d's marks are not those of the delta pages", i))
		}
	}
	return nil
}

func (s subtree) describes(n node) error {
	found := summarize(n.Page)
	found.Page = n.at
	first, last := n.Key(0), n.Key(n.Len()-1)
	switch {
	case found != s.root:
		return fmt.Errorf("page holds %+v, and its parent says %+v", found, s.root)
	case !s.bounds.Contains(first) || !s.bounds.Contains(last) || bytes.Compare(first, s.key) < 0:
		return fmt.Errorf("keys %q to %q are outside the page's place in the tree", first, last)
	case n.Level() > 0 && s.key != nil && !bytes.Equal(first, s.key):
		return errors.New("first key is not the one in the parent")
	}
	return nil
}
