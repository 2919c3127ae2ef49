// Package cache keeps pages and blob chunks close to the processor: decoded in
// memory, and as stored on a local disk. All of a node's databases share one
// Cache.
//
// Memory evicts by S3-FIFO (memory.go). The disk is a log-structured cache: records are
// appended to large files, and whole files are reclaimed by CLOCK, with a separate queue for
// each class of entry (queues.go). Concurrent misses on one key share one load (load.go).
// Warming has one budget for the node (budget.go), of which standbys get what owners leave (standby.go).
//
// Invariants:
//   - A page's or a chunk's key names immutable bytes, so such an entry is never stale, only
//     missing or corrupt. Either costs a read from the store, never an answer.
//   - A row or a filter may be replaced, and so names the page that it is true of (derived.go).
//   - Nothing read from disk is used before its checksum has been verified.
//   - No caller waits for a write to disk, or longer than readWait for a read.
package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// Key names a page of a pack, a chunk of a blob, or something derived from a page: see derived.go.
type Key struct {
	DB     base.DatabaseID // the object's owner, so that branches share entries
	Object base.ObjectID
	Offset uint32 // of the page, or the index of the chunk
}

// hash is part of the format of cache files.
func (k Key) hash() uint64 {
	var b [32]byte
	copy(b[:], k.DB[:])
	binary.LittleEndian.PutUint64(b[16:], k.Object.Number)
	binary.LittleEndian.PutUint64(b[24:], uint64(k.Object.Epoch)<<32|uint64(k.Offset))
	return codec.Sum(b[:])
}

// Class says what an entry may displace.
type Class uint8

const (
	// Point is for pages that a lookup, a checkpoint or a warm-up touched.
	Point Class = iota
	// Scan is for pages that are likely to be read once.
	Scan
	// Bulk is for blob chunks. They stay out of memory.
	Bulk
	// Dense is Point for entries of which lookups want nearly every byte, where of a
	// leaf they may want one row. The disk keeps them far longer.
	Dense

	// spare is added to the class of what a Standby puts.
	spare Class = 1 << 7
)

func (c Class) isForLookups() bool { return c == Point || c == Dense }

// Source says how to load an entry. Neither function is called after Get returns.
type Source struct {
	// Fetch reads the stored bytes from the store, and has checked them.
	Fetch func(ctx context.Context) (stored []byte, err error)
	// Decode checks stored bytes against the pointer's checksum and returns the
	// form that is kept in memory, which may alias them.
	Decode func(stored []byte) ([]byte, error)
	// IsDense, if it is not nil, says whether an entry that was asked for as Point, and had to be fetched, is Dense.
	IsDense func(decoded []byte) bool
}

// Config sets a Cache's limits.
type Config struct {
	// MemoryBytes limits decoded pages. A disk cache takes up to 192 MiB of buffers
	// besides. Its index, about 17 bytes for each entry, may take a third of this from the pages.
	MemoryBytes int64
	// ReadAheadBytes limits the pages that scans hold besides. By default it is a
	// quarter of MemoryBytes, and at least enough for one scan at full speed. Bundles may take as much again, up to 128 MiB.
	ReadAheadBytes int64
	// Dir holds the disk cache, and is created if need be. Empty means none.
	// Off by default: see --cache-dir in cmd/varve/serve.go.
	Dir string
	// DiskBytes limits the space that the cache's files take in Dir.
	DiskBytes int64
	// Logger hears when the disk fails and recovers. Nil means slog's default.
	Logger *slog.Logger
	// AwaitTurn, if it is not nil, waits until statements can spare a processor for a millisecond. See Cache.Yielding.
	AwaitTurn func(context.Context)
}

// Cache is safe for concurrent use. Nobody may modify decoded bytes that were
// given to it or came from it.
type Cache struct {
	*tiers
	refresh *refresh // nil, but in a Standby's view
}

// tiers is what all views of a Cache share.
type tiers struct {
	roles       *roles
	memoryBytes int64
	memory      *memory
	readAhead   *semaphore.Weighted
	disk        *disk // nil if there is none
	buffers     chan struct{}
	awaitTurn   func(context.Context)

	started time.Time
	traffic sync.Map // from base.DatabaseID to *trafficCounters

	mu    sync.Mutex
	loads map[Key]*load
}

// New returns a Cache that starts with whatever an earlier one left in Dir. A
// Dir that is unusable, or in use by another process, is not an error: the
// Cache logs it, does without, and keeps trying.
func New(cfg Config) (*Cache, error) { return newOn(&directory{path: cfg.Dir}, cfg) }

func newOn(v volume, cfg Config) (*Cache, error) {
	switch {
	case cfg.MemoryBytes <= 0:
		return nil, fmt.Errorf("cache: memory size %d is not positive", cfg.MemoryBytes)
	case cfg.Dir != "" && cfg.DiskBytes < minDiskBytes:
		return nil, fmt.Errorf("cache: disk size %d is under the minimum, %d", cfg.DiskBytes, minDiskBytes)
	}
	c := &Cache{tiers: &tiers{memoryBytes: cfg.MemoryBytes, awaitTurn: cfg.AwaitTurn, started: time.Now(), loads: map[Key]*load{}}}
	c.roles = &roles{inUse: c.inUse, owners: map[base.DatabaseID]int{}, standbys: map[*Standby]int64{}}
	c.memory = newMemory(cfg.MemoryBytes, c.roles)
	readAheadBytes := cmp.Or(cfg.ReadAheadBytes, max(cfg.MemoryBytes/4, FullReadAheadBytes))
	c.readAhead, c.buffers = semaphore.NewWeighted(readAheadBytes), make(chan struct{}, min(readAheadBytes/BufferBytes, MaxBuffers))
	if cfg.Dir != "" {
		logger := cmp.Or(cfg.Logger, slog.Default()).With("dir", cfg.Dir)
		c.disk = openDisk(v, cfg, c.memory, c.roles, logger)
	}
	return c, nil
}

// FullReadAheadBytes is enough for one scan at full speed.
const FullReadAheadBytes = 128 << 20

// ReadAhead returns the node's budget, in bytes, for pages that scans hold outside the cache.
func (c *Cache) ReadAhead() *semaphore.Weighted { return c.readAhead }

// Close writes out what is buffered and gives up the directory. It fails only
// if the disk hangs. Afterwards the Cache works from memory alone.
func (c *Cache) Close() error {
	if c.disk == nil {
		return nil
	}
	return c.disk.close()
}

// Lookup returns an entry if it is in memory. It neither locks nor allocates.
func (c *Cache) Lookup(key Key) ([]byte, bool) {
	if c.refresh != nil {
		if e := c.renew(key); e != nil {
			return e.decoded, true
		}
		return nil, false
	}
	decoded, ok := c.memory.get(key)
	if ok {
		c.countHit(key)
	}
	return decoded, ok
}

// Contains reports whether Get is likely to do without the store. It does not
// count as a use.
func (c *Cache) Contains(key Key) bool {
	if c.refresh != nil {
		c.renew(key)
	}
	return c.memory.find(key) != nil || c.disk != nil && c.disk.contains(key)
}

// Put adds an entry that was just written or read ahead; if decoded is nil, to
// the disk only. It copies stored, and keeps decoded at the cost of its
// capacity. It never waits for the disk, and skips one that has fallen behind.
func (c *Cache) Put(key Key, class Class, stored, decoded []byte) {
	if c.refresh != nil {
		c.putSpare(key, class, stored, decoded, false)
		return
	}
	c.noteUse(key.DB)
	if decoded != nil {
		c.memory.put(key, class, decoded)
	}
	if c.disk != nil {
		c.disk.put(key, class, stored, false)
	}
}

// Evict says that a checkpoint has replaced a page. It leaves memory at once.
// Older snapshots can still read it from disk, until its space is needed.
func (c *Cache) Evict(key Key) {
	c.memory.remove(key)
	if c.disk != nil {
		c.disk.markReplaced(key)
	}
}
