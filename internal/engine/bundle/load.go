package bundle

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// parallelLoads is twice the node's buffers, since as many again are waiting for their contents.
	parallelLoads = 2 * cache.MaxBuffers
	// transferLimit keeps a database whose objects the store withholds from holding the node's buffers.
	transferLimit = time.Minute
	// itemOverheadBytes could be copied in the time that it takes to file an item.
	itemOverheadBytes = 512
)

// Warm loads what a heat map names, and adds the bytes to loaded. It takes what it can from some of the map's bundles, and the rest
// from the tree. The tree's upper levels come before the bundles of leaves, since no lookup can do without them.
func (s *Set) Warm(ctx context.Context, t btree.Tree, m btree.HeatMap, refs []Ref, loaded *atomic.Int64) error {
	urgent := sort.Search(len(refs), func(i int) bool { return refs[i].urgent == 0 })
	s.load(ctx, refs[:urgent], loaded)
	err := t.WarmUpperLevels(ctx, m)
	s.load(ctx, refs[urgent:], loaded)
	if err != nil {
		return err
	}
	return t.WarmLeaves(ctx, m, loaded)
}

// load brings the live items of some bundles into the cache, in order, for as long as the database has room. The Set gains those that it could read.
func (s *Set) load(ctx context.Context, refs []Ref, loaded *atomic.Int64) {
	l := loader{Set: s, loaded: loaded}
	room := s.pages.Room(cache.Warm)
	if l.inMemory = room == 0; l.inMemory {
		room = s.pages.Room(cache.Hot) / 2 // pages are larger there
	}
	for _, b := range s.bundles {
		room -= b.liveBytes
	}
	ctx, read := s.pages.Yielding(ctx), make([]*bundle, len(refs))
	var loads errgroup.Group
	loads.SetLimit(parallelLoads)
	for i := 0; i < len(refs) && room > 0 && ctx.Err() == nil; i++ {
		room -= refs[i].liveBytes
		loads.Go(func() error {
			if b := (&bundle{Ref: refs[i]}); l.loadOne(ctx, b) == nil {
				read[i] = b
			}
			return nil
		})
	}
	_ = loads.Wait() // none fails
	s.bundles = append(s.bundles, slices.DeleteFunc(read, func(b *bundle) bool { return b == nil })...)
}

type loader struct {
	*Set
	inMemory bool // the node has no disk
	loaded   *atomic.Int64
}

func (l loader) loadOne(ctx context.Context, b *bundle) error {
	contents, err := l.read(ctx, b, contentsOffset, b.contents)
	if err != nil {
		return err
	}
	var turn base.Yielder
	var lacking int64
	err = eachLine(contents, len(b.heats), b.data.bytes, func(at line) {
		turn.Spend(ctx, itemOverheadBytes/4)
		b.remember(at.Item, at.size)
		if l.wants(b, at) {
			lacking++
		}
	})
	switch {
	case err != nil || len(b.ids) != len(b.heats):
		return errMalformed
	case lacking*pack.RequestBytes < b.data.bytes: // it is cheaper to fetch each from its pack
		return nil
	}
	return l.loadData(ctx, b, contents)
}

// wants leaves alone a row that is cached, which is likely to be the newer.
func (l loader) wants(b *bundle, at line) bool {
	return cache.Heat(b.heats[at.index]) != cache.Cold && !l.pages.Has(at.Item)
}

func (l loader) loadData(ctx context.Context, b *bundle, contents []byte) error {
	release, err := l.awaitBuffer(ctx)
	if err != nil {
		return err
	}
	defer release()
	data, err := l.read(ctx, b, contentsOffset+b.contents.bytes, b.data)
	if err != nil {
		return err
	}
	var turn base.Yielder
	malformed := eachLine(contents, len(b.heats), b.data.bytes, func(at line) {
		turn.Spend(ctx, at.size+itemOverheadBytes)
		if l.wants(b, at) {
			err = cmp.Or(err, l.pages.Import(at.Item, data[at.offset:][:at.size], l.inMemory))
			l.loaded.Add(int64(at.size))
		}
	})
	return cmp.Or(malformed, err)
}

// read does not insist on a part that is missing or damaged, since the packs have all that it had.
func (l loader) read(ctx context.Context, b *bundle, offset int64, p part) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferLimit)
	defer cancel()
	data, err := l.store.Peek(ctx, layout.Bundle(l.db, b.ID), objstore.Range{Offset: offset, Length: p.bytes}, nil)
	if err == nil && partOf(data) != p {
		err = codec.ErrChecksum
	}
	return data, err
}
