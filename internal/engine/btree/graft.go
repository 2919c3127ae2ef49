package btree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// This file is bulk loading. Sorted keys are written straight into full leaves, which are later
// spliced into a tree. That reads and rewrites only the path to the gap that they fill.

// ErrOccupied means that a graft's keys are not in a range that nothing has written.
var ErrOccupied = errors.New("the key range of a graft has been written")

// Graft is a run of finished leaves that are in no tree yet.
type Graft struct {
	leaves []leaf
	last   []byte
	blobs  []BlobChange
}

type leaf struct {
	key  []byte // for its entry in the level above
	root Root
}

// WriteGraft writes entries as leaves. There must be some, in key order and with no deletions.
// Any number of goroutines may call it with one Writer.
func WriteGraft(pages *pack.Store, w *pack.Writer, shape Shape, entries []kv.Write) (Graft, error) {
	a := newApplier(Tree{pages: pages}, w, shape)
	parts := shape.pagesOf(0, entries, false)
	drafts := make([]draft, len(parts))
	for i, part := range parts {
		drafts[i] = draft{entries: part, heat: pack.Unproven}
	}
	roots, err := a.writePages(page.Leaf, 0, drafts)
	if err != nil {
		return Graft{}, err
	}
	g := Graft{last: bytes.Clone(entries[len(entries)-1].Key)}
	for i, root := range roots {
		g.leaves = append(g.leaves, leaf{bytes.Clone(separator(0, nil, parts, i)), root})
	}
	var e Effects
	for _, entry := range entries {
		e.refer(entry.Value, +1)
	}
	g.blobs = e.Blobs
	return g, nil
}

func (g Graft) first() []byte { return g.leaves[0].key }

// Span returns the least span that holds the graft's keys.
func (g Graft) Span() kv.Span { return kv.Span{Start: g.first(), End: kv.Successor(g.last)} }

// Graft returns the root of a tree that is t with the grafts' leaves in it. They must be in
// order, and apart from each other. It fails with ErrOccupied if t has a key within the span of
// one, and may do so if it has ever had one. hasMetCorruption is as for ApplyAround.
func (t Tree) Graft(ctx context.Context, w *pack.Writer, shape Shape, hasMetCorruption bool, grafts []Graft) (Root, Effects, error) {
	a := newApplier(t, w, shape)
	a.nearCorruption = hasMetCorruption || len(t.pages.CorruptPacks()) > 0
	for i, g := range grafts {
		if i > 0 && bytes.Compare(grafts[i-1].last, g.first()) >= 0 {
			return Root{}, Effects{}, fmt.Errorf("%w: %q is in two grafts", ErrOccupied, g.first())
		}
		a.effects.Blobs = append(a.effects.Blobs, g.blobs...)
	}
	root, err := a.applyChange(ctx, change{grafts: grafts})
	if err != nil {
		return Root{}, Effects{}, err
	}
	return root, a.effects, nil
}

// graftsWithin returns those of grafts that begin in bounds.
func graftsWithin(grafts []Graft, bounds kv.Span) []Graft {
	grafts = grafts[sort.Search(len(grafts), func(i int) bool { return bytes.Compare(grafts[i].first(), bounds.Start) >= 0 }):]
	return grafts[:sort.Search(len(grafts), func(i int) bool { return !bounds.EndsAfter(grafts[i].first()) })]
}

// spliceGrafts replaces each leaf that has grafts with their leaves, and with its own entries around them.
func spliceGrafts(leaves []slot) (spliced []slot, _ error) {
	if !slices.ContainsFunc(leaves, func(s slot) bool { return len(s.grafts) > 0 }) {
		return leaves, nil
	}
	for _, s := range leaves {
		if len(s.grafts) == 0 {
			spliced = append(spliced, s)
			continue
		}
		parts, err := s.splitAroundGrafts()
		if err != nil {
			return nil, err
		}
		spliced = append(spliced, parts...)
	}
	return spliced, nil
}

func (s *slot) splitAroundGrafts() (parts []slot, _ error) {
	rest := s.entries
	keep := func(n int) {
		if n > 0 {
			parts = append(parts, slot{key: rest[0].Key, dirty: true, entries: rest[:n:n], heat: s.heat})
		}
		rest = rest[n:]
	}
	for _, g := range s.grafts {
		before, _ := kv.Search(rest, g.first())
		keep(before)
		if len(rest) > 0 && bytes.Compare(rest[0].Key, g.last) <= 0 || !s.bounds.EndsAfter(g.last) {
			return nil, fmt.Errorf("%w: between %q and %q", ErrOccupied, g.first(), g.last)
		}
		for _, l := range g.leaves {
			parts = append(parts, slot{key: l.key, root: l.root, replaced: true})
		}
	}
	keep(len(rest))
	if len(s.key) > 0 && bytes.Compare(s.key, parts[0].key) < 0 {
		parts[0].key = s.key // so that no keys pass to the neighbour, which may be corrupt
	}
	return parts, nil
}
