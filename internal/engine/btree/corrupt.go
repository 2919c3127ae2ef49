package btree

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// A corrupt page fails only the reads that need it, with an error that says which keys
// they were after. Work that can do without the page goes around it: reading ahead,
// estimates, warming, flushing and evacuation. Release leaks what is below the page, and
// ApplyAround takes its subtree out of the tree.

// Unreadable is a subtree that ApplyAround has taken out, because its top page or one of that
// page's delta pages is corrupt. None of its pages is freed.
type Unreadable struct {
	Root Root
	// Spans are the keys that belonged to it and that the batch did not clear.
	Spans []kv.Span
	// Deleted are keys in Spans whose deletion could not be applied to it. The other
	// writes that were bound for it are in the new tree.
	Deleted [][]byte
}

// ApplyAround is Apply for a caller that will look after the subtrees that cannot be rewritten.
// The new tree is as if those had been empty. hasMetCorruption says that the caller knows of some already.
func (t Tree) ApplyAround(ctx context.Context, w *pack.Writer, shape Shape, hasMetCorruption bool, b kv.Batch, flushes ...kv.Span) (Root, Effects, []Unreadable, error) {
	a := newApplier(t, w, shape)
	a.goesAround, a.nearCorruption = true, hasMetCorruption || len(t.pages.CorruptPacks()) > 0
	root, err := a.applyBatch(ctx, b, flushes)
	if err != nil {
		return Root{}, Effects{}, nil, err
	}
	return root, a.effects, a.unreadable, nil
}

// takeOut empties a slot whose subtree cannot be rewritten because of corruption, or fails if
// the applier may not do that. Every node above has emptied its delta pages on the way
// down, so the slot's change is all that is newer than the subtree.
func (a *applier) takeOut(s *slot, corruption error) error {
	if !a.goesAround {
		return Locate(corruption, s.bounds)
	}
	u := Unreadable{Root: s.root}
	for _, span := range s.bounds.Subtract(s.clears) {
		u.Spans = append(u.Spans, span.Clone())
	}
	for _, w := range s.writes {
		if !w.Value.Exists() && !s.cleared(w.Key) {
			u.Deleted = append(u.Deleted, bytes.Clone(w.Key))
		}
	}
	s.root, s.clears, s.flushes, s.dirty, s.holdsPlace = Root{}, nil, nil, true, true
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unreadable = append(a.unreadable, u)
	return nil
}

// addPlaceholder gives a leaf an entry with no value at its lower bound. An empty subtree is
// usually removed, and its keys then belong to a neighbour. If that one were corrupt too, as it is
// when a pack is missing, keys that were known to be absent could no longer be read, and
// a table that had just been truncated would be broken again. The next change to the leaf removes the entry.
func (s *slot) addPlaceholder() {
	key := s.bounds.Start
	if len(key) == 0 {
		key = []byte{0}
	}
	if len(s.entries) == 0 || bytes.Compare(key, s.entries[0].Key) < 0 {
		s.entries = slices.Insert(s.entries, 0, kv.Write{Key: key})
	}
	s.dirty = true
}

// withoutPlaceholder is for the entries of a leaf that is joining the one before it.
func withoutPlaceholder(entries []kv.Write) []kv.Write {
	if !entries[0].Value.Exists() {
		return entries[1:]
	}
	return entries
}

// readEach is readAll, except that a corrupt page gives a node with only its corruption set.
func (t Tree) readEach(ctx context.Context, r *pack.Reader, roots []Root, use pack.Use) ([]node, error) {
	ptrs := make([]pack.Pointer, len(roots))
	for i, root := range roots {
		ptrs[i] = root.Page
	}
	results, err := r.ReadEach(ctx, ptrs, use)
	if err != nil {
		return nil, err
	}
	nodes := make([]node, len(roots))
	for i, result := range results {
		corruption := result.Corruption
		if corruption == nil {
			nodes[i], corruption = t.node(roots[i], result.Page)
		}
		nodes[i].corruption = corruption
	}
	return nodes, nil
}

// firstCorruption returns why the first of nodes that is corrupt could not be read, or nil.
func firstCorruption(nodes []node) error {
	for _, n := range nodes {
		if n.corruption != nil {
			return n.corruption
		}
	}
	return nil
}

// Locate adds to an error about corruption the keys that it keeps from being read.
func Locate(err error, span kv.Span) error {
	corruption, ok := errors.AsType[*base.CorruptionError](err)
	if !ok {
		return err
	}
	located := *corruption // the original is shared by all who read the page
	located.Keys = new(base.KeyRange(span.Clone()))
	return &located
}

// CorruptKeys returns the keys that a read failed to get because of corruption, if err is about that.
func CorruptKeys(err error) (kv.Span, bool) {
	corruption, ok := errors.AsType[*base.CorruptionError](err)
	if !ok || corruption.Keys == nil {
		return kv.Span{}, false
	}
	return kv.Span(*corruption.Keys), true
}
