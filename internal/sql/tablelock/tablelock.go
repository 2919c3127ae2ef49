// Package tablelock implements LOCK TABLES for one database, in the way of MySQL's metadata locks.
//
// A transaction notes each table that it uses, and keeps those notes until it ends. LOCK TABLES waits
// until no transaction's use conflicts with it, and then holds off every use that would. Transactions
// never hold off each other here: their serializability is the business of package txn.
//
// The locks are in the memory of the node that owns the database. They are all granted at once, so two
// LOCK TABLES cannot deadlock. Any other cycle that passes through a wait here is found by that waiter, which polls.
package tablelock

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/roster"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Mode is how a table is used or locked. Only two Reads are compatible.
type Mode int

// The modes.
const (
	Read Mode = iota
	Write
	// ForUpdate is a read that says so. Its session takes it for one of the others.
	ForUpdate
	// AsParent adds or drops a foreign key that refers to the table. It is a Write that the session's own Read lock allows.
	AsParent
)

// Claim names a table, by its folded name, and a mode.
type Claim struct {
	Table string
	Mode  Mode
}

func (c Claim) conflictsWith(other Claim) bool {
	return c.Table == other.Table && (c.Mode != Read || other.Mode != Read)
}

// Claims is what one LOCK TABLES takes.
type Claims struct {
	Named   []Claim
	implied map[Claim]bool
}

// Imply adds a claim that the statement need not have named, and reports whether it is new.
func (c *Claims) Imply(claim Claim) bool {
	if c.implied == nil {
		c.implied = map[Claim]bool{}
	}
	had := c.implied[claim]
	c.implied[claim] = true
	return !had
}

// All returns those that are named or implied.
func (c *Claims) All() []Claim {
	for _, claim := range c.Named {
		c.Imply(claim)
	}
	return slices.SortedFunc(maps.Keys(c.implied), func(a, b Claim) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Mode, b.Mode)) })
}

var (
	// ErrTimeout means that a wait ran out of time.
	ErrTimeout = errors.New("timed out waiting for a table lock")
	// ErrDeadlock means that a wait would never have ended.
	ErrDeadlock = errors.New("deadlock while waiting for a table lock")
	// ErrLockedForRead means that a session tried to write a table on which it has itself a Read lock.
	ErrLockedForRead = errors.New("the table was locked with a READ lock")
)

// deadlockPoll is how often a waiter looks for a cycle.
const deadlockPoll = 100 * time.Millisecond

// Waiter is the session that asks for a lock or a use.
type Waiter struct {
	Session lock.Label
	Timeout time.Duration  // zero means none
	Bearer  *ticket.Bearer // whose budget bounds the wait too, with ticket.ErrExpired
	// WaitsForItself follows the session's waits, through Blockers and through locks of other kinds.
	WaitsForItself func() bool
	Database       lock.Database // nil means one that never stops
	// Visible returns the database's last visible commit.
	Visible func() base.Seq
}

// Manager has the table locks of one database. The zero Manager is ready for use.
type Manager struct {
	// A transaction takes mu only while there are locks. It joins the users and then looks for locks,
	// and LOCK TABLES does the reverse, so at least one of them sees the other.
	users    roster.Roster[Uses]
	anyLocks atomic.Bool

	mu       sync.Mutex
	locks    []*Lock                            // granted or waiting
	waits    map[lock.Label]func() []lock.Label // by session, a function that lists the sessions in its way
	releases atomic.Uint64                      // of granted locks
	// Those who wait for a use, of whom there may be thousands, are not woken by the end of every transaction.
	released, releasedOrFinished event
}

// Lock is what one LOCK TABLES statement asked for.
type Lock struct {
	manager *Manager
	session lock.Label
	named   []Claim
	claims  []Claim  // guarded by the manager's mutex
	granted bool     // likewise
	since   base.Seq // likewise; its holder's commits come after this
}

// Awaited has, for each lock that a use has waited for, the commit after which it was granted.
type Awaited []base.Seq

// BeganBefore reports whether the state at a commit may have some of those holders' work.
func (a Awaited) BeganBefore(seq base.Seq) bool { return len(a) > 0 && slices.Min(a) < seq }

func (l *Lock) conflictsWith(c Claim) bool { return slices.ContainsFunc(l.claims, c.conflictsWith) }

// Lock waits until it can take all the claims.
func (m *Manager) Lock(ctx context.Context, claims Claims, w Waiter) (*Lock, error) {
	l := &Lock{manager: m, session: w.Session, claims: claims.All(), named: claims.Named}
	m.mu.Lock()
	m.locks = append(m.locks, l)
	m.anyLocks.Store(true)
	err := m.awaitLocked(ctx, w, &m.releasedOrFinished, func() []lock.Label { return m.blockersOfLockLocked(l) })
	l.granted, l.since = err == nil, w.Visible()
	m.mu.Unlock()
	if err != nil {
		l.Release()
		return nil, err
	}
	return l, nil
}

func (m *Manager) blockersOfLockLocked(l *Lock) (blockers []lock.Label) {
	earlier := true
	for _, other := range m.locks {
		if other == l {
			earlier = false
		} else if (earlier || other.granted) && slices.ContainsFunc(l.claims, other.conflictsWith) {
			blockers = append(blockers, other.session)
		}
	}
	for u := range m.users.All() {
		u.mu.Lock()
		if slices.ContainsFunc(u.claims, l.conflictsWith) {
			blockers = append(blockers, u.session)
		}
		u.mu.Unlock()
	}
	return blockers
}

// Locked reports whether any lock is held or awaited.
func (m *Manager) Locked() bool { return m.anyLocks.Load() }

// AwaitUnlocked waits until no lock is held but own, which may be nil.
func (m *Manager) AwaitUnlocked(ctx context.Context, own *Lock, w Waiter) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.awaitLocked(ctx, w, &m.released, func() (blockers []lock.Label) {
		for _, l := range m.locks {
			if l.granted && l != own {
				blockers = append(blockers, l.session)
			}
		}
		return blockers
	})
}

// Rename extends a Write lock on a table to its new name. The caller must have a Write use of both, so the lock is its own.
func (m *Manager) Rename(from, to string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.locks {
		if l.granted && slices.Contains(l.claims, Claim{from, Write}) && !slices.Contains(l.claims, Claim{to, Write}) {
			l.claims = append(l.claims, Claim{to, Write})
		}
	}
}

// Blockers returns the sessions that one is waiting for here.
func (m *Manager) Blockers(session lock.Label) []lock.Label {
	m.mu.Lock()
	defer m.mu.Unlock()
	if blockers := m.waits[session]; blockers != nil {
		return blockers()
	}
	return nil
}

// Release gives up the lock.
func (l *Lock) Release() {
	m := l.manager
	m.mu.Lock()
	defer m.mu.Unlock()
	m.locks = slices.DeleteFunc(m.locks, func(other *Lock) bool { return other == l })
	m.anyLocks.Store(len(m.locks) > 0)
	if l.granted {
		m.releases.Add(1)
	}
	m.released.signal()
	m.releasedOrFinished.signal()
}

// Uses is the tables that one transaction has used. The zero Uses is empty.
type Uses struct {
	session lock.Label
	place   roster.Place
	mu      sync.Mutex // held to change claims, and by others to read them
	claims  []Claim    // nil unless it is among the users
	few     [4]Claim   // the first backing array of claims
	// gaveUpOn has the locks of waits that failed. The snapshot is of their time, so a later use of their tables counts them as awaited.
	gaveUpOn []*Lock
}

// Has reports whether the transaction has made a use already.
func (u *Uses) Has(c Claim) bool { return slices.Contains(u.claims, c) }

// Len returns how many uses the transaction has made.
func (u *Uses) Len() int { return len(u.claims) }

// TryUse is Use if the database has no locks at all, and otherwise returns false.
func (m *Manager) TryUse(u *Uses, c Claim, session lock.Label) bool {
	if u.claims == nil {
		u.session, u.claims = session, u.few[:0]
		u.place = m.users.Join(u, uint64(session))
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if m.anyLocks.Load() || len(u.gaveUpOn) > 0 {
		return false
	}
	u.claims = append(u.claims, c)
	return true
}

// Use waits until no lock but own, which may be nil, is in the way of a new use, and adds that to a transaction's.
func (m *Manager) Use(ctx context.Context, u *Uses, c Claim, own *Lock, w Waiter) (awaited Awaited, _ error) {
	if m.TryUse(u, c, w.Session) {
		return nil, nil
	}
	if own != nil && c.Mode == Write && slices.ContainsFunc(own.named, c.conflictsWith) && !slices.Contains(own.claims, c) {
		return nil, ErrLockedForRead
	}
	// A new transaction queues behind a lock that is waiting, or that would starve. One that has used a table, or
	// whose session has a lock, goes ahead of it, since it may be what that lock is waiting for.
	isNew := len(u.claims) == 0 && own == nil
	inTheWay := func(l *Lock) bool { return l != own && (l.granted || isNew) && l.conflictsWith(c) }
	m.mu.Lock()
	defer m.mu.Unlock()
	met := slices.DeleteFunc(slices.Clone(u.gaveUpOn), func(l *Lock) bool { return !l.conflictsWith(c) })
	earlier := len(met)
	err := m.awaitLocked(ctx, w, &m.released, func() (blockers []lock.Label) {
		for _, l := range m.locks {
			if !inTheWay(l) {
				continue
			} else if !slices.Contains(met, l) {
				met = append(met, l)
			}
			blockers = append(blockers, l.session)
		}
		return blockers
	})
	if err != nil {
		u.gaveUpOn = append(u.gaveUpOn, met[earlier:]...)
		return nil, err
	}
	for _, l := range met {
		if l.granted {
			awaited = append(awaited, l.since)
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.claims = append(u.claims, c)
	return awaited, nil
}

// Finish forgets a transaction's uses.
func (m *Manager) Finish(u *Uses) {
	if u.claims == nil {
		return
	}
	m.users.Leave(u.place)
	u.claims, u.gaveUpOn = nil, nil
	if m.anyLocks.Load() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.releasedOrFinished.signal()
	}
}

// Releases counts the locks that have been given up. If it has changed since a snapshot was taken,
// that snapshot may show the work of a lock's holder half done.
func (m *Manager) Releases() uint64 { return m.releases.Load() }

// Exclusion reports whether any table is locked for writing, and Releases at the same moment.
func (m *Manager) Exclusion() (now bool, releases uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	writes := func(c Claim) bool { return c.Mode == Write }
	return slices.ContainsFunc(m.locks, func(l *Lock) bool { return l.granted && slices.ContainsFunc(l.claims, writes) }), m.Releases()
}

// event wakes those who wait for it. The manager's mutex guards it.
type event struct{ next chan struct{} }

func (e *event) signal() {
	if e.next != nil {
		close(e.next)
		e.next = nil
	}
}

func (e *event) await() <-chan struct{} {
	if e.next == nil {
		e.next = make(chan struct{})
	}
	return e.next
}

// awaitLocked releases the mutex while it waits for there to be no blockers. Only change can remove one.
func (m *Manager) awaitLocked(ctx context.Context, w Waiter, change *event, blockers func() []lock.Label) (err error) {
	if len(blockers()) == 0 {
		return nil
	}
	ctx, leave := w.Bearer.Wait(ctx)
	if w.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, w.Timeout, ErrTimeout)
		defer cancel()
	}
	if m.waits == nil {
		m.waits = map[lock.Label]func() []lock.Label{}
	}
	m.waits[w.Session] = blockers
	defer delete(m.waits, w.Session)
	// The end of a stall may wait for a turn on the processors, without the mutex. There may be new blockers after that.
	for err == nil && len(blockers()) > 0 {
		m.mu.Unlock()
		endStall := base.Stall(ctx)
		err = m.watch(ctx, w, change, blockers)
		endStall()
		m.mu.Lock()
	}
	leave()
	if err == ErrTimeout || err == ticket.ErrExpired {
		w.Bearer.TimedOut()
	}
	return err
}

// watch returns nil once it has seen no blockers.
func (m *Manager) watch(ctx context.Context, w Waiter, change *event, blockers func() []lock.Label) error {
	poll := time.NewTicker(deadlockPoll)
	defer poll.Stop()
	// The search reads one wait at a time, so it may join waits that were never there together. A deadlock lasts.
	for cycles := 0; ; {
		m.mu.Lock()
		blocked, changed := len(blockers()) > 0, change.await()
		m.mu.Unlock()
		switch {
		case !blocked:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case w.Database != nil && w.Database.Err() != nil: // the poll brings it here
			return w.Database.Err()
		case cycles > 1:
			return ErrDeadlock
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-poll.C:
			cycles++
			if !w.WaitsForItself() {
				cycles = 0
			}
		}
	}
}
