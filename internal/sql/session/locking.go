package session

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// lockSet is the session's named locks and table locks. Each has a home: a database whose owner keeps the lock in
// memory, and to which all who want it are sent. A global lock is a named lock that was taken with no current
// database, and its home is the system database.
//
// Invariants:
//   - A lock is granted only under its home's lease, and after the grace period of any earlier owner: see db.Grace.
//   - From its grant to its release a lock has a watch, which kills the session when the home closes or its grace
//     period runs out. That is how a MySQL client expects to lose a lock.
type lockSet struct {
	*core
	named        *namedlock.Holder
	namedWatches map[string]*lockWatch // by the Database of a namedlock.Name
	// global has the name of each global lock, once for each time that it was taken. It travels with the
	// session, so that any node can release one. Their home then learns of that by keepOnly.
	global []string
	// borrowed says that this is a forwarded session, whose client's node keeps named locks in a database.
	borrowed bool

	tables      *tablelock.Lock // nil unless LOCK TABLES has asked for WRITE
	tablesIn    *storage.Database
	tablesWatch *lockWatch

	tx        *txnManager
	retrier   *retrier
	parser    *parser
	databases *locator
}

// lockWatch keeps the home of some locks open and leased.
type lockWatch struct {
	home   *txn.Manager
	pin    *txn.Txn // keeps it from being closed as idle
	cancel context.CancelFunc
}

// watch follows the grant of a lock.
func (l *lockSet) watch(home *txn.Manager) *lockWatch {
	ctx, cancel := context.WithCancel(l.process.Context())
	home.DB().AddHolder()
	go func() {
		if home.DB().KeepLease(ctx) != nil && ctx.Err() == nil {
			l.process.Kill()
		}
	}()
	return &lockWatch{home: home, pin: home.Begin(txn.Options{ReadOnly: true}), cancel: cancel}
}

func (w *lockWatch) stop() {
	w.cancel()
	w.pin.Abort()
	w.home.DB().RemoveHolder()
}

// anyHome reports whether f is true of the home of some lock that the session holds on this node.
func (l *lockSet) anyHome(f func(*txn.Manager) bool) bool {
	for _, w := range l.namedWatches {
		if f(w.home) {
			return true
		}
	}
	return l.tablesWatch != nil && f(l.tablesWatch.home)
}

// heldIn reports whether a database is the home of one of the session's locks.
func (l *lockSet) heldIn(id base.DatabaseID) bool {
	return l.anyHome(func(home *txn.Manager) bool { return home.DB().ID() == id })
}

// endsWith reports whether dropping a database would end a named lock that this node keeps for the session.
func (l *lockSet) endsWith(database string) bool {
	return l.engine.clustered() && database != "" && l.named.HoldsIn(system.Fold(database))
}

// check kills the session if it has lost a lock. After a pause, a statement may run before the watch does.
func (l *lockSet) check() {
	if l.lost() {
		l.process.Kill()
	}
}

// lost reports whether a lock that this node has granted may have passed on. It never waits.
func (l *lockSet) lost() bool {
	return l.anyHome(func(home *txn.Manager) bool { return home.DB().CheckGrace() != nil })
}

// keepsGlobal reports whether this node has the session's global locks.
func (l *lockSet) keepsGlobal() bool { return l.namedWatches[""] != nil }

// keepsOthers reports whether this node has any other lock of the session's.
func (l *lockSet) keepsOthers() bool {
	return l.tables != nil || len(l.namedWatches) > 1 || len(l.namedWatches) == 1 && !l.keepsGlobal()
}

// keepOnly takes in which global locks the session still has, after a statement that ran on another node.
func (l *lockSet) keepOnly(global []string) {
	for _, lock := range l.global {
		name, times := namedlock.Name{Lock: lock}, count(global, lock)
		for l.named.Times(name) > times {
			l.releaseHere(name)
		}
	}
	l.global = slices.Clone(global)
}

func count(list []string, wanted string) (n int) {
	for _, s := range list {
		if s == wanted {
			n++
		}
	}
	return n
}

// releaseHere undoes one grant of a named lock by this node, if there was one.
func (l *lockSet) releaseHere(name namedlock.Name) bool {
	released := l.named.Release(name)
	if released && !l.named.HoldsIn(name.Database) {
		l.namedWatches[name.Database].stop()
		delete(l.namedWatches, name.Database)
	}
	return released
}

// releaseNamed releases every named lock, and returns how many grants that undoes.
func (l *lockSet) releaseNamed() int32 {
	released := l.named.ReleaseAll()
	if !l.keepsGlobal() {
		released += int32(len(l.global))
	}
	for _, w := range l.namedWatches {
		w.stop()
	}
	l.namedWatches, l.global = nil, nil
	return released
}

// holdsUpOthers reports whether the session has a named lock or a table lock that others may be waiting for.
func (l *lockSet) holdsUpOthers() bool { return l.tables != nil || l.holdsNamed() }

// holdsNamed reports whether the session has a named lock, on any node.
func (l *lockSet) holdsNamed() bool { return l.named.HoldsAny() || len(l.global) > 0 || l.borrowed }
