// Package past is a reference-counted LRU cache of the historical snapshots that AS OF has asked for.
// Building one may mean replaying an hour of log, and whoever asks once usually asks again.
//
// Invariant: a snapshot is built once, and is not closed while it has a reader.
package past

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// These bound the memory of views, and keep one tenant from taking it all.
	maxSnapshots   = 12
	maxPerDatabase = 4
	// idleTimeout is how long an unused snapshot is kept. It holds back the collector meanwhile.
	idleTimeout = time.Minute
)

// Cache is a node's snapshots. The zero Cache is empty.
type Cache struct {
	mu        sync.Mutex
	snapshots []*snapshot // least recently asked for first
}

type snapshot struct {
	of   *storage.Database
	at   base.Timestamp
	turn chan struct{} // held to build the view, or to see whether it is built

	view     *db.View
	database *storage.Database

	// Guarded by Cache.mu.
	readers int
	expiry  *time.Timer // running while it has no reader
}

// Reader is one statement's use of a snapshot.
type Reader struct {
	Database *storage.Database
	Txn      *txn.Txn

	cache    *Cache
	snapshot *snapshot
}

// Open begins to read a database as it was at a time.
func (c *Cache) Open(ctx context.Context, of *storage.Database, at base.Timestamp, retention time.Duration, opts txn.Options) (*Reader, error) {
	if err := of.Manager().DB().CheckWindow(at, retention); err != nil {
		return nil, err
	}
	m, err := c.acquire(of, at)
	if err != nil {
		return nil, err
	}
	if err := m.build(ctx, retention); err != nil {
		c.release(m)
		return nil, err
	}
	return &Reader{m.database, m.database.Manager().Begin(opts), c, m}, nil
}

// Close releases the snapshot.
func (r *Reader) Close() {
	r.Txn.Abort()
	r.cache.release(r.snapshot)
}

func (m *snapshot) build(ctx context.Context, retention time.Duration) (err error) {
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if m.view == nil {
		if m.view, err = m.of.Manager().DB().ViewAt(ctx, m.at, retention); err == nil {
			m.database = m.of.In(m.view)
		}
	}
	return err
}

func (c *Cache) acquire(of *storage.Database, at base.Timestamp) (*snapshot, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &snapshot{of: of, at: at, turn: make(chan struct{}, 1)}
	if i := slices.IndexFunc(c.snapshots, func(m *snapshot) bool { return m.of == of && m.at == at }); i >= 0 {
		m = c.snapshots[i]
		c.snapshots = slices.Delete(c.snapshots, i, i+1)
	} else if !c.makeRoomLocked(maxPerDatabase, func(m *snapshot) bool { return m.of == of }) ||
		!c.makeRoomLocked(maxSnapshots, func(*snapshot) bool { return true }) {
		return nil, sqlerr.OutOfResources.New("Too many past moments are being read at once: the limit is %d for a database and %d for a node",
			maxPerDatabase, maxSnapshots)
	}
	m.readers++
	if m.expiry != nil {
		m.expiry.Stop()
	}
	c.snapshots = append(c.snapshots, m)
	return m, nil
}

// makeRoomLocked brings the snapshots that match under a limit, if one is unused.
func (c *Cache) makeRoomLocked(limit int, match func(*snapshot) bool) bool {
	matching := slices.DeleteFunc(slices.Clone(c.snapshots), func(m *snapshot) bool { return !match(m) })
	return len(matching) < limit || slices.ContainsFunc(matching, c.dropLocked)
}

func (c *Cache) release(m *snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.readers--
	if m.readers == 0 {
		m.expiry = time.AfterFunc(idleTimeout, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.dropLocked(m)
		})
	}
}

// dropLocked closes a snapshot, unless it is in use or closed.
func (c *Cache) dropLocked(m *snapshot) bool {
	i := slices.Index(c.snapshots, m)
	if i < 0 || m.readers > 0 {
		return false
	}
	c.snapshots = slices.Delete(c.snapshots, i, i+1)
	m.expiry.Stop()
	if m.view != nil {
		m.database.Close()
		m.view.Close()
	}
	return true
}

// Close drops every snapshot. Close all readers first.
func (c *Cache) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range slices.Clone(c.snapshots) {
		c.dropLocked(m)
	}
}
