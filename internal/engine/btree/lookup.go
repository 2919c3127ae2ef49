package btree

import (
	"context"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A lookup that has to fetch its leaf or delta page leaves in the cache the little that it
// wanted: its row or, if a leaf lacks the key, the leaf's filter. Later lookups try those
// before the page on disk, and so a page that nothing else wants soon leaves the cache.
// A database that fits in the cache fetches nothing, and pays for none of this.

// lookUp returns what a leaf or a delta page has for key. A deletion is found, and has a nil value.
func (t Tree) lookUp(ctx context.Context, in Root, key []byte) (_ kv.Value, found bool, _ error) {
	if p := t.pages.Cached(in.Page); p != nil {
		n, err := t.node(in, p)
		value, found := n.find(key)
		return value, found, err
	}
	if value, known := t.lookUpWithoutPage(in, key); known {
		return value, value.Exists(), nil
	}
	cold := !t.pages.Contains(in.Page)
	n, err := t.read(ctx, in)
	if err == nil && cold {
		t.remember(in, n, [][]byte{key}, cache.Hot)
	}
	value, found := n.find(key)
	return value, found, err
}

// find is lookUp in a page that is at hand. A node with no page has nothing.
func (n node) find(key []byte) (_ kv.Value, found bool) {
	i, found := n.Search(key)
	if !found || len(n.Value(i)) == 0 {
		return nil, found
	}
	return n.Value(i), true
}

func (n node) has(key []byte) bool {
	_, found := n.Search(key)
	return found
}

// lookUpWithoutPage returns a cached row, or nil if a filter rules the key out.
func (t Tree) lookUpWithoutPage(in Root, key []byte) (_ kv.Value, known bool) {
	if value := t.pages.Row(in.Page, key); value != nil {
		return value, true
	}
	return nil, !in.Delta && !t.pages.Filter(in.Page).MayHold(key)
}

// remember caches what lookups have wanted of a page that was fetched for them.
func (t Tree) remember(in Root, n node, keys [][]byte, heat cache.Heat) {
	absent := false
	for _, key := range keys {
		value, found := n.find(key)
		absent = absent || !found
		t.pages.PutRow(in.Page, kv.Write{Key: key, Value: value}, heat)
	}
	if absent && !in.Delta {
		t.pages.PutFilter(in.Page, heat, n.Filter())
	}
}

// leafUse is what the cache had of the leaves that new ones replace. Their cached rows look after themselves: see pack.Store.Row.
type leafUse struct {
	filtered bool // one had a filter, so the new ones get filters
	unwanted bool // none was cached whole
}

// useOf is asked before a leaf is read for rewriting.
func (t Tree) useOf(leaf Root) leafUse {
	return leafUse{filtered: t.pages.FilterHeat(leaf.Page) != cache.Cold, unwanted: !t.pages.Contains(leaf.Page)}
}

func (u leafUse) join(other leafUse) leafUse {
	return leafUse{filtered: u.filtered || other.filtered, unwanted: u.unwanted && other.unwanted}
}
