// Package namedlock implements MySQL's user-level locks, GET_LOCK and its relatives: exclusive, re-entrant
// locks on names, with deadlock detection in a waits-for graph. go-mysql-server has such a table, but it
// keeps every name that was ever locked, of any length.
//
// Invariants:
//   - A name is in the table only while it is held or pinned, and while held is charged to its holder's memory account.
//   - No cycle of waits for named locks is ever recorded: the wait that would complete one fails.
package namedlock

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/lock"
)

const (
	// MaxNameBytes bounds the length of a name.
	MaxNameBytes = 256 // 64 characters, as in MySQL
	entryBytes   = 512
)

// Table holds a node's locks. The zero Table is empty.
type Table struct {
	mu      sync.Mutex
	held    map[Name]*entry
	awaited map[lock.Label]*entry     // by the session that waits
	behind  map[lock.Label]lock.Label // the same for claims
}

// Name is private to a database, or one tenant could hold up another by using the same framework.
// That of a lock which was taken with no current database is private to its Connection instead.
type Name struct {
	Database, Lock string
	Connection     uint32
}

// A Lease keeps out those who know a lock by another Name. It ends when the lock is free.
type Lease interface {
	Until() clock.Instant
	End() // may wait for another node
}

type entry struct {
	owner    lock.Label
	lease    Lease
	released chan struct{}
	// users counts the holder and the pins. The lock is free when none is left.
	users int
	given bool // up, by its holder, whom a waiter therefore no longer waits for
}

// take returns the lock that is in the way, if there is one.
func (t *Table) take(name Name, owner lock.Label, lease Lease) *entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	other := t.held[name]
	if other == nil {
		if t.held == nil {
			t.held = map[Name]*entry{}
		}
		t.held[name] = &entry{owner: owner, lease: lease, released: make(chan struct{}), users: 1}
	}
	return other
}

func (t *Table) find(name Name) *entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held[name]
}

// drop undoes a pin or, for the holder, the grant.
func (t *Table) drop(name Name, byHolder bool) {
	t.mu.Lock()
	lock := t.held[name]
	lock.given = lock.given || byHolder
	lock.users--
	free := lock.users == 0
	if free {
		close(lock.released)
		delete(t.held, name)
	}
	t.mu.Unlock()
	if free {
		lock.lease.End()
	}
}

// LeasedUntil returns when the first lease runs out, of some locks that are held or pinned.
func (t *Table) LeasedUntil(names []Name) clock.Instant {
	until := clock.Instant(math.MaxInt64)
	for _, name := range names {
		until = min(until, t.find(name).lease.Until())
	}
	return until
}

// Pin keeps a connection's locks from passing to anybody else until unpin is called, even if it
// releases them. It returns false, and does nothing, unless the connection holds them all.
func (t *Table) Pin(names []Name, connection uint32) (unpin func(), held bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range names {
		if lock := t.held[name]; lock == nil || lock.owner.Connection() != connection || lock.given {
			return nil, false
		}
	}
	for _, name := range names {
		t.held[name].users++
	}
	return func() {
		for _, name := range names {
			t.drop(name, false)
		}
	}, true
}

// Holder is the locks of one session. It is for that session's goroutine.
type Holder struct {
	table   *Table
	session lock.Label
	memory  *workmem.Account
	stalls  base.StallObserver
	held    map[Name]int32 // how often it has taken each
	heldIn  map[string]int // how many names it has in each database
	leased  clock.Instant  // no lease of its locks runs out before this
}

// NewHolder returns a holder that has no locks. stalls is told when it waits for one.
func (t *Table) NewHolder(session lock.Label, memory *workmem.Account, stalls base.StallObserver) *Holder {
	return &Holder{table: t, session: session, memory: memory, stalls: stalls}
}

// HoldsAny reports whether the session holds a lock.
func (h *Holder) HoldsAny() bool { return len(h.held) > 0 }

// Lapsed reports whether the lease of one of the session's locks has run out.
func (h *Holder) Lapsed() bool {
	if !h.HoldsAny() {
		return false
	}
	now := clock.System{}.Now()
	if now >= h.leased {
		h.leased = h.table.LeasedUntil(h.Names())
	}
	return now >= h.leased
}

// HoldsIn reports whether the session holds a lock whose name belongs to a database.
func (h *Holder) HoldsIn(database string) bool { return h.heldIn[database] > 0 }

// Names returns the locks that the session holds.
func (h *Holder) Names() []Name { return slices.Collect(maps.Keys(h.held)) }

// Times returns how many Acquires of a lock the session has not yet undone.
func (h *Holder) Times(name Name) int { return int(h.held[name]) }

// Owner returns the connection that holds a lock, if one does. A client that is told its own connection takes the lock
// for its own. So Owner waits out a lock that its connection has only in name: one that a cut link has left, or that is merely pinned.
func (h *Holder) Owner(ctx context.Context, name Name) (connection uint32, held bool, _ error) {
	for {
		found := h.table.find(name)
		if found == nil {
			return 0, false, nil
		} else if connection = found.owner.Connection(); connection != h.session.Connection() || h.held[name] > 0 {
			return connection, true, nil
		}
		if _, err := h.await(ctx, found, nil, nil); err != nil {
			return 0, false, err
		}
	}
}

// Acquire returns false if it times out. It takes over the lease, which is nil if the session has the lock already.
// rows has the row locks of the session's transaction, and is nil if there is none.
func (h *Holder) Acquire(ctx context.Context, name Name, lease Lease, deadline time.Time, rows *txn.Manager) (acquired bool, _ error) {
	defer func() {
		if !acquired && lease != nil {
			h.stalled(lease.End)
		}
	}()
	if err := h.memory.Afford(ctx, entryBytes); err != nil {
		return false, err
	}
	limit := time.Until(deadline)
	timeout := time.After(limit)
	defer h.table.endWait(h.session)
	h.stalls.StallBegan()
	defer h.stalls.StallEnded()
	if h.held == nil { // most sessions take none, and each of their statements would fetch an empty map from memory
		h.held, h.heldIn = map[Name]int32{}, map[string]int{}
	}
	for h.held[name] == 0 {
		other := h.table.take(name, h.session, lease)
		if other == nil {
			h.memory.Keep(entryBytes)
			h.heldIn[name.Database]++
			h.leased = min(h.leased, lease.Until())
			break
		}
		if limit > 0 && !h.table.beginWait(h.session, other) {
			return false, Deadlock()
		}
		if released, err := h.await(ctx, other, timeout, rows); !released {
			return false, err
		}
	}
	h.held[name]++
	return true, nil
}

func (h *Holder) stalled(wait func()) {
	h.stalls.StallBegan()
	defer h.stalls.StallEnded()
	wait()
}

// Release undoes one Acquire. It returns false if the session does not hold the lock.
func (h *Holder) Release(name Name) bool {
	if h.held[name] == 0 {
		return false
	}
	h.release(name, 1)
	return true
}

// ReleaseAll undoes every Acquire, and returns how many there were.
func (h *Holder) ReleaseAll() (released int32) {
	for name, times := range h.held {
		h.release(name, times)
		released += times
	}
	return released
}

func (h *Holder) release(name Name, times int32) {
	h.held[name] -= times
	if h.held[name] == 0 {
		delete(h.held, name)
		h.heldIn[name.Database]--
		if h.heldIn[name.Database] == 0 {
			delete(h.heldIn, name.Database)
		}
		h.stalled(func() { h.table.drop(name, true) })
		h.memory.Keep(-entryBytes)
	}
}
