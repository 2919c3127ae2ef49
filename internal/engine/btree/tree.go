// Package btree is a copy-on-write B+tree of pages. A Root names one immutable
// version; Apply makes the next, and shares with it every page that the
// changes do not reach.
//
// Writes that are too few to be worth rewriting the pages below an interior
// node wait in that node's delta pages, as in a B-epsilon tree: see delta.go. A
// lookup may be answered by a cached row or filter in place of its last page: see lookup.go.
//
// Invariants:
//   - Every leaf is at level 0, and no page is empty.
//   - An interior entry's key is above all keys of the subtrees before it, and
//     at or below all keys of its own. A key below the first entry's belongs to it.
//   - The key of an entry for an interior page is that page's first key, so a
//     page's first key always leads back to the page.
//   - A write in a delta page is newer than any of the same key in an earlier
//     delta page of that node, or anywhere below the node.
//   - A node's children do not change while it has delta pages.
package btree

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Tree reads one version of a tree. It is safe for concurrent use.
type Tree struct {
	pages *pack.Store
	root  Root
}

// Open returns the tree under root. It reads nothing.
func Open(pages *pack.Store, root Root) Tree { return Tree{pages, root} }

// Get returns the value of key, or nil. The value aliases a cached page.
func (t Tree) Get(ctx context.Context, key []byte) (kv.Value, error) {
	value, err := t.get(ctx, key)
	if err != nil {
		return nil, Locate(err, kv.Point(key))
	}
	return value, nil
}

// GetCached is Get if that needs only what is in memory, and succeeds.
func (t Tree) GetCached(key []byte) (_ kv.Value, ok bool) {
	value, err := t.get(pack.MemoryOnly, key)
	return value, err == nil
}

func (t Tree) get(ctx context.Context, key []byte) (kv.Value, error) {
	if t.root.IsZero() {
		return nil, nil
	}
	for at := t.root; ; {
		if at.Level == 0 {
			value, _, err := t.lookUp(ctx, at, key)
			return value, err
		}
		n, err := t.read(ctx, at)
		if err != nil {
			return nil, err
		}
		var m marks
		entry := n.route(key)
		if at, m, err = t.child(n, entry); err != nil {
			return nil, err
		}
		if value, found, err := t.getBuffered(ctx, n, entry, m, key); found || err != nil {
			return value, err
		}
	}
}

func (t Tree) read(ctx context.Context, root Root) (node, error) {
	p, err := t.pages.Read(ctx, root.Page)
	if err != nil {
		return node{}, err
	}
	return t.node(root, p)
}

// readAll reads the top page of each subtree. An empty subtree gives an empty node.
func (t Tree) readAll(ctx context.Context, r *pack.Reader, roots []Root, use pack.Use) ([]node, error) {
	nodes, err := t.readEach(ctx, r, roots, use)
	return nodes, cmp.Or(err, firstCorruption(nodes))
}

// node checks that p is of the kind and level that its parent says, which also
// keeps a descent through corrupt pages finite.
func (t Tree) node(root Root, p page.Page) (node, error) {
	if p != nil && (p.Level() != root.Level || p.Kind() != root.kind()) {
		return node{}, t.pages.Corrupted(root.Page, fmt.Errorf("page is %v at level %d, not %v at level %d",
			p.Kind(), p.Level(), root.kind(), root.Level))
	}
	return node{Page: p, at: root.Page}, nil
}
