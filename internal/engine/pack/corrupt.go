package pack

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// It takes seconds of retries to be sure that a page is corrupt, and half a minute to be
// sure that a pack is missing. A negative cache makes that a one-time cost: later reads fail
// at once. An operator may put the object back, so a finding holds only for a few seconds. After that
// every read tries the store once, until one of them has renewed the finding or removed it.

const (
	recheckInterval = 5 * time.Second
	// missingMemory lasts until the next checkpoint, which empties a pack that has a mirror.
	missingMemory = 2 * time.Minute
	// maxCorruptPages bounds the negative cache. Pages beyond it only fail more slowly.
	maxCorruptPages = 1 << 14
)

// negativeCache remembers the pages that could not be read. A missing pack is under a Pointer that has only its ID.
type negativeCache struct {
	mu       sync.Mutex
	failures map[Pointer]*failure
}

type failure struct {
	err        error
	checkedAt  time.Time
	noMirrorAt time.Time // when a mirror last failed to stand in
}

// remember records err if it says that the page at ptr is corrupt or missing.
func (c *negativeCache) remember(ptr Pointer, err error) {
	if !base.IsCorruption(err) {
		return
	}
	if errors.Is(err, objstore.ErrNotFound) {
		ptr = Pointer{Pack: ptr.Pack}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failures == nil {
		c.failures = make(map[Pointer]*failure)
	}
	if len(c.failures) < maxCorruptPages {
		c.failures[ptr] = &failure{err: err, checkedAt: time.Now()}
	}
}

func (c *negativeCache) findLocked(ptr Pointer) *failure {
	if f := c.failures[Pointer{Pack: ptr.Pack}]; f != nil {
		return f
	}
	return c.failures[ptr]
}

func (c *negativeCache) has(ptr Pointer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findLocked(ptr) != nil
}

// missing returns the error of a pack that has lately been found missing, or nil.
func (c *negativeCache) missing(id base.ObjectID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.failures[Pointer{Pack: id}]; f != nil && time.Since(f.checkedAt) < missingMemory {
		return f.err
	}
	return nil
}

// lookup returns why a page could not be read, or nil, and whether that finding is too old to go by.
func (c *negativeCache) lookup(ptr Pointer) (recheck bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.findLocked(ptr)
	if f == nil {
		return false, nil
	}
	return time.Since(f.checkedAt) >= recheckInterval, f.err
}

// renew notes that a page has been tried again, and is no better.
func (c *negativeCache) renew(ptr Pointer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.findLocked(ptr); f != nil {
		f.checkedAt = time.Now()
	}
}

func (c *negativeCache) forget(ptr Pointer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.failures, ptr)
}

// fetch reads one page's block from the store. If raced, it may spend extra requests to return sooner.
func (s *Store) fetch(ctx context.Context, ptr Pointer, raced bool) ([]byte, error) {
	part := objstore.Range{Offset: int64(ptr.Offset), Length: int64(ptr.Length)}
	block, err := s.fetchOriginal(ctx, ptr, part, raced)
	if base.IsCorruption(err) {
		return s.readMirror(ctx, ptr, part, ptr.check, err)
	}
	return block, err
}

func (s *Store) fetchOriginal(ctx context.Context, ptr Pointer, part objstore.Range, raced bool) ([]byte, error) {
	name := s.lineage.Pack(ptr.Pack)
	recheck, known := s.corrupt.lookup(ptr)
	if known == nil {
		read := s.client.Read
		if raced {
			read = s.client.Race
		}
		block, err := read(ctx, name, part, ptr.check)
		s.corrupt.remember(ptr, err)
		return block, err
	}
	if !recheck {
		return nil, known
	}
	block, err := s.client.Peek(ctx, name, part, nil)
	if errors.Is(err, objstore.ErrNotFound) {
		s.corrupt.renew(ptr)
		return nil, known
	} else if err != nil {
		return nil, err
	}
	s.corrupt.forget(Pointer{Pack: ptr.Pack})
	if err := ptr.check(block); err != nil {
		s.corrupt.renew(ptr)
		return nil, s.Corrupted(ptr, err)
	}
	s.corrupt.forget(ptr)
	return block, nil
}

// CorruptPacks returns, oldest first, the packs in which a page has been found corrupt or missing.
func (s *Store) CorruptPacks() (packs []base.ObjectID) {
	s.corrupt.mu.Lock()
	defer s.corrupt.mu.Unlock()
	for ptr := range s.corrupt.failures {
		packs = append(packs, ptr.Pack)
	}
	slices.SortFunc(packs, base.ObjectID.Compare)
	return slices.Compact(packs)
}
