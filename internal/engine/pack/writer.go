package pack

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/page"
)

// DefaultBytes is the size at which a pack is closed: see journal/page-and-pack-sizes.md.
const DefaultBytes = 4 << 20

// maxUploads bounds a Writer's memory, along with the size of a pack.
const maxUploads = 16

// Heat says where in the cache a new page belongs.
type Heat int

const (
	// Unproven pages are written in bulk, and may never be read. They go to the disk, but displace nothing hot.
	Unproven Heat = iota - 1
	// Cold pages go to the disk alone.
	Cold
	// Warm pages go to memory too, if that displaces nothing hot.
	Warm
	// Hot pages replace ones that queries are using.
	Hot
)

// NewPage is a page to be written: the results of page.Encode.
type NewPage struct {
	Page  page.Page
	Block []byte
	Heat  Heat
	// Filter, if it is not nil, is cached too.
	Filter page.Filter
	// Unwanted says that the leaves which it replaces were not cached whole. If its filter or some of its rows are cached, it is not.
	Unwanted bool
	// Moved says that it is a copy of a page, whose rows may since have been written again elsewhere.
	Moved bool
}

// Writer gathers new pages into packs, and uploads each as it fills. Each kind
// of page has packs of its own, because kinds differ in how long they live,
// and so that the upper levels of a tree can be fetched in a few large reads.
type Writer struct {
	store     *Store
	packBytes int
	ctx       context.Context // of the uploads; ends when one fails
	cancel    context.CancelFunc
	uploads   *errgroup.Group
	room      Gate
	mirroring Mirroring
	vital     atomic.Bool

	mu     sync.Mutex
	newID  func() base.ObjectID
	open   [page.Kinds]*openPack
	closed []Info
}

type openPack struct {
	Info
	data     []byte
	mirrored bool
}

// NewWriter returns a Writer that names packs with newID, which it never calls
// concurrently. The caller must Close it.
func (s *Store) NewWriter(ctx context.Context, newID func() base.ObjectID, packBytes int) *Writer {
	w := &Writer{store: s, packBytes: packBytes, newID: newID, room: NewGate(maxUploads)}
	ctx, w.cancel = context.WithCancel(ctx)
	w.uploads, w.ctx = errgroup.WithContext(ctx)
	return w
}

// Append places pages side by side, writes them through to the cache, and
// returns their pointers. It waits while too many packs are uploading. It is
// safe for concurrent use. The pages cannot be read before Wait returns.
func (w *Writer) Append(pages []NewPage) ([]Pointer, error) {
	ptrs, full := w.place(pages)
	for i, p := range pages {
		w.cache(ptrs[i], p)
	}
	w.upload(full)
	return ptrs, context.Cause(w.ctx)
}

func (w *Writer) cache(ptr Pointer, p NewPage) {
	hasRows := !p.Moved && w.store.carryRows(ptr, p.Page)
	if p.Filter != nil {
		w.store.PutFilter(ptr, cache.Hot, p.Filter)
	}
	if p.Unwanted && (hasRows || p.Filter != nil) {
		return
	}
	class := cache.Point
	if p.Heat == Warm || p.Heat == Unproven {
		class = cache.Scan
	}
	w.store.put(ptr, class, p.Block, p.Page, p.Heat == Warm || p.Heat == Hot)
}

func (w *Writer) place(pages []NewPage) (ptrs []Pointer, full []*openPack) {
	ptrs = make([]Pointer, len(pages))
	for i, p := range pages {
		ptrs[i] = Pointer{Length: uint32(len(p.Block)), Sum: codec.Sum(p.Block)}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, p := range pages {
		kind := p.Page.Kind()
		if w.open[kind] == nil {
			w.open[kind] = &openPack{Info: Info{ID: w.newID()}, data: Format.Begin(0)}
		}
		o := w.open[kind]
		o.data = codec.AppendBytes(o.reserve(len(p.Block), w.packBytes), p.Block)
		o.mirrored = o.mirrored || w.mirrors()
		o.PageBytes += int64(len(p.Block))
		ptrs[i].Pack, ptrs[i].Offset = o.ID, uint32(len(o.data)-len(p.Block))
		if len(o.data) >= w.packBytes {
			full = append(full, w.closeLocked(kind))
		}
	}
	return ptrs, full
}

// reserve returns the pack's data with room for n more bytes. A pack that
// outgrows a small buffer gets its final one: append would copy it five times.
func (o *openPack) reserve(n, packBytes int) []byte {
	const smallBytes = 128 << 10
	if len(o.data)+n > smallBytes && cap(o.data) < packBytes {
		return append(make([]byte, 0, packBytes+smallBytes), o.data...)
	}
	return o.data
}

func (w *Writer) closeLocked(kind page.Kind) *openPack {
	o := w.open[kind]
	if o.mirrored {
		copy(o.data, mirroredFormat.Begin(0))
	}
	o.data = codec.End(o.data)
	o.Bytes = int64(len(o.data))
	w.open[kind], w.closed = nil, append(w.closed, o.Info)
	return o
}

func (w *Writer) upload(packs []*openPack) {
	for _, o := range packs {
		w.create(w.store.lineage.Pack(o.ID), o.data)
		if o.mirrored {
			w.create(w.store.lineage.Mirror(o.ID), o.data)
		}
	}
}

func (w *Writer) create(name string, data []byte) {
	w.room.Enter()
	w.uploads.Go(func() error {
		defer w.room.Leave()
		return w.store.client.Create(w.ctx, name, data, nil)
	})
}

// Flush starts to upload the packs that are still open, and returns all the
// packs made since the last Flush. No Append may be running.
func (w *Writer) Flush() []Info {
	w.mu.Lock()
	var rest []*openPack
	for kind := range page.Kinds {
		if w.open[kind] != nil {
			rest = append(rest, w.closeLocked(kind))
		}
	}
	closed := w.closed
	w.closed = nil
	w.mu.Unlock()
	w.upload(rest)
	return closed
}

// Wait returns nil once all that was flushed is durable. It ends the Writer's use.
func (w *Writer) Wait() error { return w.uploads.Wait() }

// Close abandons any uploads that are still running.
func (w *Writer) Close() {
	w.cancel()
	_ = w.uploads.Wait() // the caller has either seen this error or is giving up
}
