package bundle

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
)

const (
	// Fewer items than minItems are not worth a PUT. One survey takes at most maxNewItems of each kind and heat.
	minItems, maxNewItems = 64, 1 << 18
	// Bundles of under smallBytes are merged once there are over maxSmall.
	smallBytes, maxSmall = fullBytes / 4, 16
	// windowPages is how many pages warming fetches together. Those that would share a large request need no bundle.
	windowPages     = 512
	parallelUploads = 4
)

// Survey compares a Set with what is now in the cache.
type Survey struct {
	set    *Set
	kept   []*bundle // copies, with their heats so far
	places []place   // of their items, in order of ID
	queues [pack.ItemKinds][cache.Hot + 1]queue
	// Unfinished says that there was more to bundle than one survey could take.
	Unfinished bool
}

type place struct {
	id            uint64
	bundle, index uint32
}

// queue is the items of one kind and heat that are in no bundle.
type queue struct{ items, window []pack.Item }

// Survey returns one that must be shown every cached item. It changes the Set only in Write.
func (s *Set) Survey() *Survey {
	small := 0
	for _, b := range s.bundles {
		if b.data.bytes+b.contents.bytes < smallBytes {
			small++
		}
	}
	v := &Survey{set: s}
	for _, b := range s.bundles {
		if 2*b.liveBytes < b.data.bytes || small > maxSmall && b.data.bytes+b.contents.bytes < smallBytes {
			continue // so its live items are bundled again
		}
		for i, id := range b.ids {
			v.places = append(v.places, place{id, uint32(len(v.kept)), uint32(i)})
		}
		fresh := *b
		fresh.heats, fresh.liveBytes, fresh.urgent, fresh.worth = make([]byte, len(b.ids)), 0, 0, 0
		v.kept = append(v.kept, &fresh)
	}
	slices.SortFunc(v.places, func(a, b place) int { return cmp.Compare(a.id, b.id) })
	return v
}

// Add notes a cached item. Pages must come in the order of their keys.
func (v *Survey) Add(it pack.Item, heat cache.Heat) {
	if i, found := slices.BinarySearchFunc(v.places, it.ID(), func(p place, id uint64) int { return cmp.Compare(p.id, id) }); found {
		v.kept[v.places[i].bundle].enliven(int(v.places[i].index), it.Kind, heat)
		return
	}
	switch q := &v.queues[it.Kind][heat]; {
	case len(q.items) >= maxNewItems:
		v.Unfinished = true
	case it.Kind == pack.RowItem || it.Kind == pack.FilterItem:
		q.items = append(q.items, it)
	default:
		if q.window = append(q.window, it); len(q.window) == windowPages {
			q.closeWindow()
		}
	}
}

func (q *queue) closeWindow() {
	q.items, q.window = pack.AppendScattered(q.items, q.window), q.window[:0]
}

func (b *bundle) enliven(index int, kind pack.ItemKind, heat cache.Heat) {
	b.heats[index] = byte(heat)
	b.liveBytes += int64(b.sizes[index])
	b.worth += weight(kind, heat)
	if kind != pack.LeafItem {
		b.urgent = 1
	}
}

// newItems yields those that are in no bundle, roughly the weightiest for their size first.
func (v *Survey) newItems(yield func(pack.Item, cache.Heat) bool) {
	for kind := range v.queues {
		for heat := cache.Hot; heat > cache.Cold; heat-- {
			q := &v.queues[kind][heat]
			q.closeWindow()
			for _, it := range q.items {
				if !yield(it, heat) {
					return
				}
			}
		}
	}
}

// Write bundles the new items, for as long as hasTime says so. Even if it fails, the Set is
// then those bundles that are in the store and have live items.
func (v *Survey) Write(ctx context.Context, newID func() base.ObjectID, hasTime func() bool) (err error) {
	count := 0
	for range v.newItems {
		count++
	}
	w := writer{Survey: v, newID: newID}
	if count >= minItems {
		w.uploads.SetLimit(parallelUploads)
		err = w.run(v.set.pages.Yielding(ctx), hasTime)
		err = cmp.Or(w.uploads.Wait(), err)
	}
	v.Unfinished = v.Unfinished && w.items >= minItems // or else another survey would do no better
	v.set.bundles = slices.DeleteFunc(v.kept, func(b *bundle) bool { return b.liveBytes == 0 })
	slices.SortFunc(v.set.bundles, func(a, b *bundle) int {
		return cmp.Or(cmp.Compare(b.urgent, a.urgent), cmp.Compare(b.worth/float64(b.data.bytes), a.worth/float64(a.data.bytes)), a.ID.Compare(b.ID))
	})
	return err
}

type writer struct {
	*Survey
	newID   func() base.ObjectID
	items   int // so far
	uploads errgroup.Group
	mu      sync.Mutex // guards Survey.kept

	// These are of the bundle that is filling, if open is not nil.
	open           *bundle
	contents, data []byte
	release        func()
}

func (w *writer) run(ctx context.Context, hasTime func() bool) (err error) {
	defer w.upload(ctx)
	var turn base.Yielder
	for it, heat := range w.newItems {
		turn.Spend(ctx, max(int(it.In.Length), pack.DiskReadBytes))
		data := w.set.pages.Export(it)
		if len(data) == 0 || len(data) > maxItemBytes {
			continue
		}
		if w.open == nil {
			if !hasTime() || len(w.places)+w.items >= maxItems {
				w.Unfinished = true
				return nil
			}
			if w.release, err = w.set.awaitBuffer(ctx); err != nil {
				return err
			}
			w.open = new(bundle)
		}
		w.contents, w.data, w.open.heats = appendLine(w.contents, it, len(data)), append(w.data, data...), append(w.open.heats, 0)
		w.open.remember(it, len(data))
		w.open.enliven(len(w.open.ids)-1, it.Kind, heat)
		if len(w.contents)+len(w.data) >= fullBytes {
			w.upload(ctx)
		}
		w.items++
		if ctx.Err() != nil {
			break
		}
	}
	return context.Cause(ctx)
}

// upload closes the open bundle, if there is one.
func (w *writer) upload(ctx context.Context) {
	b, release := w.open, w.release
	if b == nil {
		return
	}
	b.ID, b.contents, b.data = w.newID(), partOf(w.contents), partOf(w.data)
	object := encode(w.contents, w.data)
	w.open, w.contents, w.data = nil, w.contents[:0], w.data[:0]
	w.uploads.Go(func() error {
		defer release()
		ctx, cancel := context.WithTimeout(ctx, transferLimit)
		defer cancel()
		err := w.set.store.Create(ctx, layout.Bundle(w.set.db, b.ID), object, nil)
		if err == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.kept = append(w.kept, b)
		}
		return err
	})
}
