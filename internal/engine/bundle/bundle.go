// Package bundle keeps a copy of a scattered working set in large objects, so that the next owner
// warms its cache in sequential reads, and not with a request for each page. See journal/bundles.md.
//
// A bundle holds pages, rows and filters from the owner's cache. The heat map lists the bundles, hottest first, with
// the heat of each item (format.go). With each map, the owner bundles what has come into its cache since the last, and rewrites
// the bundles that are half dead (survey.go). The next owner loads them (load.go), and then fetches whatever else the map names.
//
// Invariants:
//   - A bundle is only a cache. One that is missing, damaged or out of date costs time, and never an answer.
//   - An item is used only in place of a page whose checksum it holds: see pack.Store.Import.
//   - A bundle that one heat map has left out is in no later one, and so may be deleted. The collector deletes old ones, listed or not.
package bundle

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// Set is the bundles of one database that this node has read or written. It is for one goroutine.
type Set struct {
	db    base.DatabaseID
	store *objstore.Client
	pages *pack.Store
	// A transfer takes a place in either of these. The database has one of its own, so that no other can stop it.
	ownBuffer, nodeBuffers chan struct{}

	bundles []*bundle // hottest first
}

// bundle is what an owner remembers of one: 13 bytes for each item.
type bundle struct {
	Ref
	ids   []uint64
	sizes []uint32
	worth float64 // the sum of its items' weights
}

// NewSet returns an empty Set, for pages that are cached in c.
func NewSet(db base.DatabaseID, store *objstore.Client, c *cache.Cache, pages *pack.Store) *Set {
	return &Set{db: db, store: store, pages: pages, ownBuffer: make(chan struct{}, 1), nodeBuffers: c.Buffers()}
}

// Names returns the names of the bundles' objects.
func (s *Set) Names() map[string]bool {
	names := make(map[string]bool, len(s.bundles))
	for _, b := range s.bundles {
		names[layout.Bundle(s.db, b.ID)] = true
	}
	return names
}

// Forget leaves out the bundles up to a name, which have been deleted. The next survey bundles their live items again.
func (s *Set) Forget(through string) {
	s.bundles = slices.DeleteFunc(s.bundles, func(b *bundle) bool { return layout.Bundle(s.db, b.ID) <= through })
}

// awaitBuffer waits until a bundle may be held in memory.
func (s *Set) awaitBuffer(ctx context.Context) (release func(), _ error) {
	select {
	case s.ownBuffer <- struct{}{}:
		return func() { <-s.ownBuffer }, nil
	case s.nodeBuffers <- struct{}{}:
		return func() { <-s.nodeBuffers }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *bundle) remember(it pack.Item, size int) {
	b.ids, b.sizes = append(b.ids, it.ID()), append(b.sizes, uint32(size))
}

// weight guesses how many misses an item saves, compared with others. A bundle's rank is its weight for each byte, so rows come before leaves.
func weight(kind pack.ItemKind, heat cache.Heat) float64 {
	const leavesServed = 64
	w := [...]float64{cache.Warm: 1, cache.Reused: 4, cache.Hot: 16}[heat]
	if kind == pack.InteriorItem {
		w *= leavesServed
	}
	return w
}
