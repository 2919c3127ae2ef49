package pack

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// A request costs far more time and money than this many unwanted bytes.
	maxGapBytes = 64 << 10
	// Beyond this, two connections are quicker than one.
	maxExtentBytes = 1 << 20
	// These bound the reads in flight for one Reader.
	maxRequests  = 1024
	maxDiskReads = 16
	// A query that misses more pages than this at once is bulk work, which would use up the budget for racing.
	maxRacedPages = 16
)

// Use says why pages are read, and so what the cache should make of them.
type Use int

const (
	// ForQuery pages are wanted by key, and may be wanted again.
	ForQuery Use = iota
	// ForScan pages are cached, but not at the cost of hotter ones.
	ForScan
	// Once pages are about to be replaced, or are only being checked.
	Once
	// ForDisk pages are only brought to the disk cache. They are not returned.
	ForDisk
	// ThroughDisk pages are returned, and cached on disk alone.
	ThroughDisk
	// InteriorForDisk is ForDisk for interior pages.
	InteriorForDisk
)

func (u Use) isOnlyForDisk() bool { return u == ForDisk || u == InteriorForDisk }

func (u Use) class() cache.Class {
	switch u {
	case ForQuery, ForDisk, ThroughDisk:
		return cache.Point
	case InteriorForDisk:
		return cache.Dense
	}
	return cache.Scan
}

// Reader reads many pages at once. It is safe for concurrent use.
type Reader struct {
	store    *Store
	requests Gate
	disk     Gate
	workers  Gate
}

// NewReader returns a Reader that decodes pages only inside workers.
func (s *Store) NewReader(workers Gate) *Reader {
	return &Reader{store: s, requests: NewGate(maxRequests), disk: NewGate(maxDiskReads), workers: workers}
}

// Read returns the page for each pointer, and nil for a zero one. Those that
// are not cached are fetched in parallel, and neighbours in one request.
func (r *Reader) Read(ctx context.Context, ptrs []Pointer, use Use) ([]page.Page, error) {
	results, err := r.ReadEach(ctx, ptrs, use)
	pages := make([]page.Page, len(results))
	for i, result := range results {
		pages[i], err = result.Page, cmp.Or(err, result.Corruption)
	}
	return pages, err
}

// Result is a page, or the *base.CorruptionError that says why it cannot be read.
type Result struct {
	Page       page.Page
	Corruption error
}

// ReadEach is Read, except that a corrupt page spoils only its own result.
func (r *Reader) ReadEach(ctx context.Context, ptrs []Pointer, use Use) ([]Result, error) {
	pages := make([]Result, len(ptrs))
	var onDisk, cold []want
	for i, ptr := range ptrs {
		if ptr.IsZero() || use.isOnlyForDisk() && r.store.cache.Contains(r.store.key(ptr)) {
			continue
		}
		switch pages[i].Page = r.store.Cached(ptr); {
		case pages[i].Page != nil:
		case r.store.cache.Contains(r.store.key(ptr)), r.store.corrupt.has(ptr): // which must share no request
			onDisk = append(onDisk, want{ptr, &pages[i]})
		default:
			cold = append(cold, want{ptr, &pages[i]})
		}
	}
	if len(onDisk)+len(cold) == 0 {
		return pages, nil
	}
	if len(cold) > 0 {
		if isCachedOnly(ctx) {
			return pages, ErrNotCached
		}
		defer base.Stall(ctx)()
	}
	group, ctx := contain.WithContext(ctx)
	start := func(room Gate, read func() error) {
		room.Enter()
		group.Go(func() error {
			defer room.Leave()
			return read()
		})
	}
	raced := use == ForQuery && len(cold) <= maxRacedPages
	for _, e := range coalesce(cold) {
		if len(e) == 1 && (use == ForQuery || use == ForScan) {
			start(r.requests, func() error { return r.get(ctx, e[0], use, raced) }) // joins an equal miss
		} else {
			start(r.requests, func() error { return r.fetchOrSplit(ctx, e, use) })
		}
	}
	var turn base.Yielder
	for _, w := range onDisk {
		turn.Spend(ctx, int(w.Length))
		start(r.disk, func() error { return r.get(ctx, w, use, false) })
	}
	return pages, group.Wait()
}

// want is a page to read and where to put it.
type want struct {
	Pointer
	into *Result
}

// extent is pages of one pack that are worth reading together, in order of offset.
type extent []want

func coalesce(wants []want) []extent {
	slices.SortFunc(wants, func(a, b want) int {
		return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
	})
	var extents []extent
	for len(wants) > 0 {
		first, n := wants[0], 1
		for n < len(wants) && wants[n].Pack == first.Pack &&
			int64(wants[n].Offset)-wants[n-1].end() <= maxGapBytes &&
			wants[n].end()-int64(first.Offset) <= maxExtentBytes {
			n++
		}
		extents, wants = append(extents, wants[:n]), wants[n:]
	}
	return extents
}

func (e extent) span() objstore.Range {
	r := objstore.Range{Offset: int64(e[0].Offset)}
	for _, w := range e {
		r.Length = max(r.Length, w.end()-r.Offset)
	}
	return r
}

func (e extent) block(data []byte, w want) []byte {
	return data[w.Offset-e[0].Offset:][:w.Length]
}

func (r *Reader) get(ctx context.Context, w want, use Use, raced bool) (err error) {
	w.into.Page, err = r.store.get(ctx, w.Pointer, use.class(), r.workers, raced)
	if base.IsCorruption(err) {
		w.into.Corruption, err = err, nil
	}
	return err
}

// fetchOrSplit reads an extent. If some of it is corrupt, it reads each page alone to find out which.
func (r *Reader) fetchOrSplit(ctx context.Context, e extent, use Use) error {
	own, others, err := r.fetchUnlessLoading(ctx, e, use)
	if err == nil {
		return r.getEach(ctx, others, use)
	} else if !base.IsCorruption(err) {
		return err
	}
	if len(own) == 1 || errors.Is(err, objstore.ErrNotFound) {
		r.store.corrupt.remember(own[0].Pointer, err)
	}
	return r.getEach(ctx, e, use)
}

// fetchUnlessLoading fetches an extent. A query leaves out the pages that others are loading, and has them wait for the rest.
// Otherwise a statement and its shadow, which want the same pages at the same time, would each send a request.
func (r *Reader) fetchUnlessLoading(ctx context.Context, e extent, use Use) (own, others extent, _ error) {
	if use != ForQuery {
		return e, nil, r.fetch(ctx, e, use)
	}
	for _, w := range e {
		if end := r.store.cache.Announce(r.store.key(w.Pointer), objstore.PriorityOf(ctx)); end != nil {
			defer end()
			own = append(own, w)
		} else {
			others = append(others, w)
		}
	}
	if len(own) == 0 {
		return nil, others, nil
	}
	return own, others, r.fetch(ctx, own, use)
}

func (r *Reader) getEach(ctx context.Context, e extent, use Use) error {
	group, ctx := contain.WithContext(ctx)
	for _, w := range e {
		group.Go(func() error { return r.get(ctx, w, use, false) })
	}
	return group.Wait()
}

func (r *Reader) fetch(ctx context.Context, e extent, use Use) error {
	span := e.span()
	data, err := r.store.client.Read(ctx, r.store.lineage.Pack(e[0].Pack), span, func(data []byte) error {
		if int64(len(data)) != span.Length {
			return codec.ErrChecksum
		}
		for _, w := range e {
			if err := w.check(e.block(data, w)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.workers.Enter()
	defer r.workers.Leave()
	var turn base.Yielder
	for _, w := range e {
		turn.Spend(ctx, int(w.Length))
		block := e.block(data, w)
		if use.isOnlyForDisk() {
			r.store.cache.Put(r.store.key(w.Pointer), use.class(), block, nil)
			continue
		}
		if w.into.Page, err = r.store.decode(w.Pointer, block); err != nil {
			return err
		}
		if use != Once {
			r.store.put(w.Pointer, use.class(), block, w.into.Page, use != ThroughDisk)
		}
	}
	return nil
}
