// Package past keeps the moments that AS OF has asked for. Building one may mean
// replaying an hour of log, and whoever asks once usually asks again.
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
	maxMoments     = 12
	maxPerDatabase = 4
	// linger is how long an unused moment is kept. It holds back the collector meanwhile.
	linger = time.Minute
)

// Cache is a node's moments. The zero Cache is empty.
type Cache struct {
	mu      sync.Mutex
	moments []*moment // least recently asked for first
}

type moment struct {
	of   *storage.Database
	at   base.Timestamp
	turn chan struct{} // held to build the view, or to see whether it is built

	view     *db.View
	database *storage.Database

	// Guarded by Cache.mu.
	visitors int
	expiry   *time.Timer // running while it has none
}

// Visit is one statement's use of a moment.
type Visit struct {
	Database *storage.Database
	Txn      *txn.Txn

	cache  *Cache
	moment *moment
}

// Visit begins to read a database as it was at a time.
func (c *Cache) Visit(ctx context.Context, of *storage.Database, at base.Timestamp, retention time.Duration, opts txn.Options) (*Visit, error) {
	if err := of.Manager().DB().CheckWindow(at, retention); err != nil {
		return nil, err
	}
	m, err := c.enter(of, at)
	if err != nil {
		return nil, err
	}
	if err := m.build(ctx, retention); err != nil {
		c.leave(m)
		return nil, err
	}
	return &Visit{m.database, m.database.Manager().Begin(opts), c, m}, nil
}

// End ends a visit.
func (v *Visit) End() {
	v.Txn.Abort()
	v.cache.leave(v.moment)
}

func (m *moment) build(ctx context.Context, retention time.Duration) (err error) {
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

func (c *Cache) enter(of *storage.Database, at base.Timestamp) (*moment, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &moment{of: of, at: at, turn: make(chan struct{}, 1)}
	if i := slices.IndexFunc(c.moments, func(m *moment) bool { return m.of == of && m.at == at }); i >= 0 {
		m = c.moments[i]
		c.moments = slices.Delete(c.moments, i, i+1)
	} else if !c.makeRoomLocked(maxPerDatabase, func(m *moment) bool { return m.of == of }) ||
		!c.makeRoomLocked(maxMoments, func(*moment) bool { return true }) {
		return nil, sqlerr.OutOfResources.New("Too many past moments are being read at once: the limit is %d for a database and %d for a node",
			maxPerDatabase, maxMoments)
	}
	m.visitors++
	if m.expiry != nil {
		m.expiry.Stop()
	}
	c.moments = append(c.moments, m)
	return m, nil
}

// makeRoomLocked brings the moments that match under a limit, if one is unused.
func (c *Cache) makeRoomLocked(limit int, match func(*moment) bool) bool {
	matching := slices.DeleteFunc(slices.Clone(c.moments), func(m *moment) bool { return !match(m) })
	return len(matching) < limit || slices.ContainsFunc(matching, c.dropLocked)
}

func (c *Cache) leave(m *moment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.visitors--
	if m.visitors == 0 {
		m.expiry = time.AfterFunc(linger, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.dropLocked(m)
		})
	}
}

// dropLocked closes a moment, unless it is in use or closed.
func (c *Cache) dropLocked(m *moment) bool {
	i := slices.Index(c.moments, m)
	if i < 0 || m.visitors > 0 {
		return false
	}
	c.moments = slices.Delete(c.moments, i, i+1)
	m.expiry.Stop()
	if m.view != nil {
		m.database.Close()
		m.view.Close()
	}
	return true
}

// Close drops every moment. End all visits first.
func (c *Cache) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range slices.Clone(c.moments) {
		c.dropLocked(m)
	}
}
