package btree

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// maxSiblings bounds the interior pages that a long scan reads at once.
const maxSiblings = 256

// cursor lists the leaves of a span in order, without reading them.
type cursor struct {
	tree    Tree
	span    kv.Span
	dir     kv.Direction
	started bool
	path    []frame // down from the first node that has several children in the span
	climbs  int     // interior pages finished so far
}

// frame is a cursor's place in an interior node.
type frame struct {
	node
	span       kv.Span // the keys that belong to the node and to the scan
	next, left int     // the next entry to visit, and how many remain
	ahead      []node  // the pages of the next entries, if already read
	deltas     []Root  // of the nodes above, that may have writes for this one
}

// stretch is one leaf's part of a scan.
type stretch struct {
	leaf   Root
	deltas []Root  // that may have writes for it, newest first
	span   kv.Span // the keys that belong to the leaf and to the scan
}

// next returns the next stretch, whose leaf is zero after the last.
func (c *cursor) next(ctx context.Context) (stretch, error) {
	if !c.started {
		c.started = true
		if s, err := c.descend(ctx); err != nil || c.path == nil {
			return s, err
		}
	}
	for len(c.path) > 0 {
		f := &c.path[len(c.path)-1]
		if f.left == 0 {
			c.path = c.path[:len(c.path)-1]
			c.climbs++
			continue
		}
		var n node
		s, err := c.stretch(f)
		if err == nil && f.Level() > 1 {
			n, err = c.readChild(ctx, f)
			err = Locate(err, s.span)
		}
		if err != nil {
			return stretch{}, err
		}
		f.next, f.left = f.next+int(c.dir), f.left-1
		if f.Level() == 1 {
			return s, nil
		}
		c.path = append(c.path, c.frameOf(n, s))
	}
	return stretch{}, nil
}

// descend goes down from the root for as long as the span lies in one child, since the cursor need never come back
// to such a node. It returns the stretch if the span lies in one leaf, as most do. Otherwise it begins the path.
func (c *cursor) descend(ctx context.Context) (s stretch, _ error) {
	for s = (stretch{leaf: c.tree.root, span: c.span}); s.leaf.Level > 0; {
		n, err := c.tree.read(ctx, s.leaf)
		if err != nil {
			return stretch{}, Locate(err, s.span)
		}
		f := c.frameOf(n, s)
		if f.left > 1 {
			c.path = append(make([]frame, 0, n.Level()), f)
			break
		}
		if s, err = c.stretch(&f); err != nil {
			return stretch{}, err
		}
	}
	return s, nil
}

// stretch describes f's next child, be it a leaf or not.
func (c *cursor) stretch(f *frame) (stretch, error) {
	child, m, err := c.tree.child(f.node, f.next)
	if err != nil {
		return stretch{}, err
	}
	s := stretch{leaf: child, span: f.node.bounds(f.span, f.next).Intersect(f.span)}
	s.deltas, err = c.tree.appendMarked(slices.Clip(f.deltas), f.node, f.next, m, s.span)
	return s, err
}

func (c *cursor) frameOf(n node, above stretch) frame {
	from, to := n.overlapping(above.span)
	f := frame{node: n, span: above.span, deltas: above.deltas, next: from, left: to - from}
	if c.dir == kv.Descending {
		f.next = to - 1
	}
	return f
}

// readChild reads f's next child. A scan that has come far reads that child's
// siblings with it, or it would wait for the store at every one.
func (c *cursor) readChild(ctx context.Context, f *frame) (n node, err error) {
	if len(f.ahead) == 0 {
		siblings := make([]Root, 0, 1)
		for i := range min(f.left, max(1, 64*(c.climbs-1)), maxSiblings) {
			child, _, err := c.tree.child(f.node, f.next+i*int(c.dir))
			if err != nil {
				return node{}, err
			}
			siblings = append(siblings, child)
		}
		if len(siblings) == 1 {
			return c.tree.read(ctx, siblings[0])
		}
		if f.ahead, err = c.tree.readEach(ctx, c.tree.pages.NewReader(nil), siblings, pack.ForQuery); err != nil {
			return node{}, err
		}
	}
	n, f.ahead = f.ahead[0], f.ahead[1:]
	return n, n.corruption
}
