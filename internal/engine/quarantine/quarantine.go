// Package quarantine lets a database go on checkpointing when a page of its tree is corrupt.
//
// A checkpoint cannot rewrite a subtree that it cannot read. So it takes the subtree out of the
// main tree, which goes on as if those keys had been empty, and keeps it as a read-only layer
// underneath, much as an LSM tree keeps an older run:
//
//	main tree     all writes since
//	tombstones    the keys deleted since, where a layer may have them
//	layers        the subtrees in quarantine, newest first, each seen only through its spans
//
// A read takes the first answer from the top. It fails if it gets as far as the corrupt page,
// and is right again as soon as the object is put back, so quarantine itself loses nothing.
// Clearing a span takes it out of every layer, which is how dropping an index cures it. Each
// checkpoint also copies what is readable from the layers to the main tree. A layer with no
// span left is released like any cleared subtree.
//
// Invariants:
//   - A key has a tombstone only if it is in some layer's spans, and its last write was a deletion.
//   - A layer never changes, and its pages and blobs stay live in the ledger until it is released.
//   - A layer's spans only shrink. They are in order, and apart from each other.
//
// A healthy database has the zero Root, and pays one comparison for each read.
package quarantine

import (
	"context"
	"sync/atomic"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// Root names one version of a database's quarantine. The zero Root is an empty one.
type Root struct {
	Layers     btree.Root `json:"layers,omitzero"` // a row for each: see layers.go
	Tombstones btree.Root `json:"tombstones,omitzero"`
}

// IsZero reports whether nothing is in quarantine.
func (r Root) IsZero() bool { return r.Layers.IsZero() }

// Tree reads one version of a database's keys: its main tree, over whatever is in
// quarantine. It is safe for concurrent use.
type Tree struct {
	pages      *pack.Store
	main       btree.Root
	quarantine Root
	loaded     *atomic.Pointer[stack] // nil if the quarantine is empty
}

// Open returns the keys under two roots. It reads nothing.
func Open(pages *pack.Store, main btree.Root, quarantine Root) Tree {
	t := Tree{pages: pages, main: main, quarantine: quarantine}
	if !quarantine.IsZero() {
		t.loaded = new(atomic.Pointer[stack])
	}
	return t
}

// Roots returns the arguments of Open.
func (t Tree) Roots() (main btree.Root, quarantine Root) { return t.main, t.quarantine }

func (t Tree) open(root btree.Root) btree.Tree { return btree.Open(t.pages, root) }

// Get returns the value of key, or nil.
func (t Tree) Get(ctx context.Context, key []byte) (kv.Value, error) {
	value, err := t.open(t.main).Get(ctx, key)
	if t.loaded == nil || value.Exists() || err != nil {
		return value, err
	}
	s, err := t.stack(ctx)
	if err != nil || !s.covers(key) {
		return nil, err
	}
	tombstone, err := t.open(t.quarantine.Tombstones).Get(ctx, key)
	if tombstone.Exists() || err != nil {
		return nil, err
	}
	for _, p := range s.overlapping(kv.Point(key)) {
		value, err := t.open(p.layer.root).Get(ctx, key)
		if value.Exists() || err != nil {
			return value, err
		}
	}
	return nil, nil
}

// GetCached is Get if that needs only what is in memory, and succeeds.
func (t Tree) GetCached(key []byte) (_ kv.Value, ok bool) {
	value, ok := t.open(t.main).GetCached(key)
	return value, ok && (t.loaded == nil || value.Exists())
}

// Scan returns the keys of span in order. The caller must Close it.
func (t Tree) Scan(ctx context.Context, span kv.Span, dir kv.Direction) kv.Iterator {
	main := t.open(t.main).Scan(ctx, span, dir)
	if t.loaded == nil {
		return main
	}
	s, err := t.stack(ctx)
	if err != nil {
		return kv.Failed(err)
	}
	if len(s.overlapping(span)) == 0 {
		return main
	}
	below := t.scanTier(ctx, s.tiers[0], span, dir)
	for _, newer := range s.tiers[1:] {
		below = overlay(t.scanTier(ctx, newer, span, dir), below, span, dir)
	}
	below = overlay(deletions{t.open(t.quarantine.Tombstones).Scan(ctx, span, dir)}, below, span, dir)
	return overlay(main, below, span, dir)
}

func (t Tree) scanTier(ctx context.Context, pieces tier, span kv.Span, dir kv.Direction) kv.Iterator {
	var parts []kv.Span
	for _, p := range pieces.overlapping(span) {
		parts = append(parts, p.span.Intersect(span))
	}
	return kv.Concat(parts, dir, func(part kv.Span, dir kv.Direction) kv.Iterator {
		return t.open(pieces.overlapping(part)[0].layer.root).Scan(ctx, part, dir)
	})
}

// overlay merges two scans of one span. A scan that has not begun holds nothing, so it does
// not matter that older is never closed if it is never reached.
func overlay(newer, older kv.Iterator, span kv.Span, dir kv.Direction) kv.Iterator {
	return kv.Overlay(newer, nil, func(kv.Span, kv.Direction) kv.Iterator { return older }, span, dir)
}

// deletions presents the keys of the tombstones' tree as deleted.
type deletions struct{ kv.Iterator }

func (deletions) Value() kv.Value { return nil }

// Prefetch brings into the cache the pages that Get would read for keys.
func (t Tree) Prefetch(ctx context.Context, keys [][]byte) error {
	if err := t.open(t.main).Prefetch(ctx, keys); err != nil || t.loaded == nil {
		return err
	}
	s, err := t.stack(ctx)
	if err != nil {
		return err
	}
	byLayer := make(map[*layer][][]byte)
	for _, key := range keys {
		for _, p := range s.overlapping(kv.Point(key)) {
			byLayer[p.layer] = append(byLayer[p.layer], key)
		}
	}
	for _, l := range s.layers {
		if err := t.open(l.root).Prefetch(ctx, byLayer[l]); err != nil {
			return err
		}
	}
	return nil
}

// Estimate returns about how many keys are in span, and their size with their values.
func (t Tree) Estimate(ctx context.Context, span kv.Span) (keys, bytes int64, err error) {
	keys, bytes, err = t.open(t.main).Estimate(ctx, span)
	if t.loaded == nil || err != nil {
		return keys, bytes, err
	}
	s, err := t.stack(ctx)
	if err != nil {
		return 0, 0, err
	}
	for _, p := range s.overlapping(span) {
		k, b, err := t.open(p.layer.root).Estimate(ctx, p.span.Intersect(span))
		if err != nil {
			return 0, 0, err
		}
		keys, bytes = keys+k, bytes+b
	}
	return keys, bytes, nil
}

// Spans returns the keys that some layer may hold.
func (t Tree) Spans(ctx context.Context) (spans []kv.Span, _ error) {
	s, err := t.stack(ctx)
	if err != nil {
		return nil, err
	}
	for _, l := range s.layers {
		spans = append(spans, l.spans...)
	}
	return spans, nil
}

// Check is btree.Tree.Check for the main tree and all that is in quarantine.
func (t Tree) Check(ctx context.Context, census *btree.Census) error {
	if err := t.open(t.main).Check(ctx, census); err != nil {
		return err
	}
	return t.CheckQuarantine(ctx, census)
}

// CheckQuarantine is Check without the main tree.
func (t Tree) CheckQuarantine(ctx context.Context, census *btree.Census) error {
	s, err := t.stack(ctx)
	if err != nil {
		return err
	}
	roots := []btree.Root{t.quarantine.Layers, t.quarantine.Tombstones}
	for _, l := range s.layers {
		roots = append(roots, l.root)
	}
	for _, root := range roots {
		if err := t.open(root).Check(ctx, census); err != nil {
			return err
		}
	}
	return nil
}
