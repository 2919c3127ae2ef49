package pack

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/objstore"
)

// readAheadBytes bounds the pages that all of a database's scans hold ahead of their readers.
const readAheadBytes = 128 << 20

// Store is one database's pages.
type Store struct {
	client    *objstore.Client
	cache     *cache.Cache
	lineage   layout.Lineage
	readAhead Budget
	corrupt   negativeCache
	misses    misses
	// cachesRows is set once a row has been cached or found there. Until then checkpoints do not look for any.
	cachesRows atomic.Bool

	mu       sync.Mutex
	retired  []Pointer
	lost     []Pointer
	degraded map[base.ObjectID]bool
}

// NewStore returns the pages of the database with the given lineage.
func NewStore(c *objstore.Client, cache *cache.Cache, l layout.Lineage) *Store {
	return &Store{
		client: c, cache: cache, lineage: l, readAhead: Budget{semaphore.NewWeighted(readAheadBytes), cache.ReadAhead()},
		misses: misses{signal: make(chan struct{}, 1)},
	}
}

// ReadAhead returns the budget, in bytes, that the database's scans share.
func (s *Store) ReadAhead() Budget { return s.readAhead }

// Budget is a database's part of one that the whole node shares.
type Budget struct{ own, node *semaphore.Weighted }

// TryAcquire takes bytes from both, or from neither.
func (b Budget) TryAcquire(bytes int64) bool {
	if !b.own.TryAcquire(bytes) {
		return false
	}
	granted := b.node.TryAcquire(bytes)
	if !granted {
		b.own.Release(bytes)
	}
	return granted
}

// Release gives bytes back.
func (b Budget) Release(bytes int64) {
	b.node.Release(bytes)
	b.own.Release(bytes)
}

// Cached returns a page if it is in memory, and otherwise nil.
func (s *Store) Cached(ptr Pointer) page.Page {
	p, _ := s.cache.Lookup(s.key(ptr))
	return p
}

// Contains reports whether a page is in memory or on disk. It does not count as a use.
func (s *Store) Contains(ptr Pointer) bool { return s.cache.Contains(s.key(ptr)) }

// Heat returns how much use the cache has seen of a page.
func (s *Store) Heat(ptr Pointer) cache.Heat { return s.cache.Heat(s.key(ptr)) }

// Room returns the most bytes that warming may load of pages of a heat.
func (s *Store) Room(h cache.Heat) int64 { return s.cache.Room(s.lineage, h) }

// FillsMemory reports whether pages that are read ForQuery stay in memory.
func (s *Store) FillsMemory() bool { return s.cache.FillsMemory() }

// Yielding returns a context whose work gives way to statements.
func (s *Store) Yielding(ctx context.Context) context.Context { return s.cache.Yielding(ctx) }

// MemoryOnly is a context with which Read fails with ErrNotInMemory rather than wait.
var MemoryOnly context.Context = memoryOnly{context.Background()}

type memoryOnly struct{ context.Context }

// ErrNotInMemory is for a Read with MemoryOnly.
var ErrNotInMemory = errors.New("the page is not in memory")

// Read returns one page for a query. It does not allocate if the page is in memory.
func (s *Store) Read(ctx context.Context, ptr Pointer) (page.Page, error) {
	if p := s.Cached(ptr); p != nil {
		return p, nil
	} else if ctx == MemoryOnly {
		return nil, ErrNotInMemory
	}
	return s.get(ctx, ptr, cache.Point, nil, true)
}

func (s *Store) get(ctx context.Context, ptr Pointer, class cache.Class, workers Gate, raced bool) (page.Page, error) {
	if isCachedOnly(ctx) && !s.Contains(ptr) {
		return nil, ErrNotCached
	}
	return s.cache.Get(ctx, s.key(ptr), class, cache.Source{
		Fetch: func(ctx context.Context) ([]byte, error) { return s.fetch(ctx, ptr, raced) },
		Decode: func(block []byte) ([]byte, error) {
			workers.Enter()
			defer workers.Leave()
			return s.decode(ptr, block)
		},
		IsDense: func(fetched []byte) bool {
			s.misses.count(ctx, fetched)
			return isDense(fetched)
		},
	})
}

// isDense is true of interior pages, each of which serves the lookups of many leaves.
func isDense(p []byte) bool { return page.Page(p).Kind() == page.Interior }

// put caches a page. Unless inMemory, it goes to the disk alone.
func (s *Store) put(ptr Pointer, class cache.Class, block []byte, p page.Page, inMemory bool) {
	if class == cache.Point && isDense(p) {
		class = cache.Dense
	}
	if !inMemory {
		p = nil
	}
	s.cache.Put(s.key(ptr), class, block, p)
}

func (s *Store) decode(ptr Pointer, block []byte) (page.Page, error) {
	if err := ptr.check(block); err != nil {
		return nil, s.Corrupted(ptr, err)
	}
	p, err := page.Decode(block)
	if err != nil {
		return nil, s.Corrupted(ptr, err)
	}
	return p, nil
}

// Walk reads a whole pack from the store and visits its pages, inside workers.
func (s *Store) Walk(ctx context.Context, id base.ObjectID, workers Gate, visit func(Pointer, page.Page)) error {
	object, err := s.readWhole(ctx, id)
	if err != nil {
		return err
	}
	workers.Enter()
	defer workers.Leave()
	if err := Walk(id, object, visit); err != nil {
		return s.Corrupted(Pointer{Pack: id}, err)
	}
	return nil
}

func (s *Store) readWhole(ctx context.Context, id base.ObjectID) (object []byte, err error) {
	check := func(object []byte) error {
		_, err := openEnvelope(object)
		return err
	}
	// It would take half a minute to find out again that the pack is missing.
	if err = s.corrupt.missing(id); err == nil {
		object, err = s.client.Read(ctx, s.lineage.Pack(id), objstore.Range{}, check)
	}
	if base.IsCorruption(err) {
		return s.readMirror(ctx, Pointer{Pack: id}, objstore.Range{}, check, err)
	}
	return object, err
}

// Corrupted returns the error for a page that is not what it should be.
func (s *Store) Corrupted(ptr Pointer, err error) error {
	return base.Unreadable(s.lineage.Pack(ptr.Pack), int64(ptr.Offset), err)
}

// Retire notes pages that a checkpoint has replaced. They stay in memory until
// EvictRetired, because queries read the old tree until the new one is published.
func (s *Store) Retire(ptrs []Pointer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retired = append(s.retired, ptrs...)
}

// EvictRetired gives the memory of retired pages to their successors. Left
// alone they would hold it for a long time, on the strength of their past use.
// Any that were lost no longer matter.
func (s *Store) EvictRetired() {
	s.mu.Lock()
	retired := s.retired
	s.retired = nil
	s.mu.Unlock()
	s.ForgetLost(retired...)
	for _, ptr := range retired {
		s.cache.Evict(s.key(ptr))
		s.cache.Evict(s.filterKey(ptr))
	}
}

func (s *Store) key(ptr Pointer) cache.Key {
	return cache.Key{DB: s.lineage.Owner(ptr.Pack), Object: ptr.Pack, Offset: ptr.Offset}
}
