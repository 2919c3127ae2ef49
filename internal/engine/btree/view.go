package btree

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// view is what is left to scan of a stretch: some of a leaf's entries, and the
// buffered writes that lie over them.
type view struct {
	leaf       page.Page
	from, to   int
	writes     []kv.Write // in key order, each key once
	corruption error      // why there is no leaf, to report when the scan gets here
}

func newView(leaf page.Page, span kv.Span) view {
	from, to := leaf.Range(span)
	return view{leaf: leaf, from: from, to: to}
}

// underlay adds the writes of a delta page that is older than those added so
// far. A leaf has only a few, so each is simply inserted in its place.
func (v *view) underlay(delta page.Page, span kv.Span) {
	for i, _ := delta.Search(span.Start); i < delta.Len() && span.EndsAfter(delta.Key(i)); i++ {
		if at, found := kv.Search(v.writes, delta.Key(i)); !found {
			v.writes = slices.Insert(v.writes, at, delta.Entry(i))
		}
	}
}

func (v *view) empty() bool { return v.from == v.to && len(v.writes) == 0 }

// take removes the first or the last write of a view that is not empty. It may be a deletion.
func (v *view) take(dir kv.Direction) (w kv.Write) {
	entry, write := v.from, 0
	if dir == kv.Descending {
		entry, write = v.to-1, len(v.writes)-1
	}
	order := -1 // of the write against the entry
	if len(v.writes) == 0 {
		order = 1
	} else if v.from < v.to {
		order = bytes.Compare(v.writes[write].Key, v.leaf.Key(entry)) * int(dir)
	}
	if order >= 0 {
		w = v.leaf.Entry(entry)
		if dir == kv.Descending {
			v.to--
		} else {
			v.from++
		}
	}
	if order <= 0 {
		w = v.writes[write]
		if dir == kv.Descending {
			v.writes = v.writes[:write]
		} else {
			v.writes = v.writes[1:]
		}
	}
	return w
}

// takeEntries is take for as many of the leaf's entries as dst has room for, and as come before limit and before any buffered write.
// It leaves a leaf's first entry to take, since that may be a placeholder.
func (v *view) takeEntries(dst []kv.Write, dir kv.Direction, limit []byte) []kv.Write {
	room := min(cap(dst)-len(dst), v.to-v.from)
	if dir == kv.Descending {
		end := max(v.to-room, 1)
		if len(v.writes) > 0 {
			end = v.firstAbove(end, v.writes[len(v.writes)-1].Key)
		}
		for end = v.firstAbove(end, limit); v.to > end; v.to-- {
			dst = append(dst, v.leaf.Entry(v.to-1))
		}
		return dst
	}
	if v.from == 0 {
		return dst
	}
	end := v.from + room
	if len(v.writes) > 0 {
		end = v.endBelow(end, v.writes[0].Key)
	}
	end = v.endBelow(end, limit)
	dst, v.from = v.leaf.AppendEntries(dst, v.from, end), end
	return dst
}

// endBelow lowers the end of the view's first entries until they are all below key, unless that is nil.
func (v *view) endBelow(end int, key []byte) int {
	if key == nil || end == v.from || bytes.Compare(v.leaf.Key(end-1), key) < 0 {
		return end
	}
	end, _ = v.leaf.SearchBetween(v.from, end, key)
	return end
}

// firstAbove raises the start of the view's last entries until they are all above key, unless that is nil.
func (v *view) firstAbove(start int, key []byte) int {
	if key == nil {
		return start
	}
	start, found := v.leaf.SearchBetween(start, v.to, key)
	if found {
		start++
	}
	return start
}

// cachedView returns the view of s if all its pages are in memory and are what
// they should be. Otherwise the view has no leaf.
func (t Tree) cachedView(s stretch) view {
	leaf, err := t.node(s.leaf, t.pages.Cached(s.leaf.Page))
	if leaf.Page == nil || err != nil {
		return view{}
	}
	v := newView(leaf.Page, s.span)
	for _, root := range s.deltas {
		delta, err := t.node(root, t.pages.Cached(root.Page))
		if delta.Page == nil || err != nil {
			return view{}
		}
		v.underlay(delta.Page, s.span)
	}
	return v
}

// readViews reads the leaves and delta pages of stretches, all at once.
func (t Tree) readViews(ctx context.Context, r *pack.Reader, stretches []stretch, use pack.Use) ([]view, error) {
	var set rootSet
	for _, s := range stretches {
		set.add(s.leaf)
		for _, delta := range s.deltas {
			set.add(delta)
		}
	}
	nodes, err := t.readEach(ctx, r, set.roots, use)
	if err != nil {
		return nil, err
	}
	views := make([]view, len(stretches))
	for i, s := range stretches {
		leaf := nodes[set.index[s.leaf]]
		corruption := leaf.corruption
		views[i] = newView(leaf.Page, s.span)
		for _, root := range s.deltas {
			delta := nodes[set.index[root]]
			corruption = cmp.Or(corruption, delta.corruption)
			views[i].underlay(delta.Page, s.span)
		}
		if corruption != nil {
			views[i] = view{corruption: Locate(corruption, s.span)}
		}
	}
	return views, nil
}
