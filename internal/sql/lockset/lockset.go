// Package lockset keeps a session's named locks and table locks across a cluster. Each has a home: a database whose owner keeps the lock in
// memory, and to which all who want it are sent. A global lock is a named lock that was taken with no current
// database, and its home is the system database.
//
// Invariants:
//   - A lock is granted only under its home's lease, and after the grace period of any earlier owner: see db.Grace.
//   - A named lock has a claim for as long as it is held or pinned, and its session is killed if that lapses.
//   - From its grant to its release a lock has a watch, which kills the session when the home closes or its grace
//     period runs out. That is how a MySQL client expects to lose a lock.
package lockset

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/lockclaim"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Node is what the sessions of one node share.
type Node struct {
	Table     namedlock.Table
	Catalog   *tenant.Catalog
	Grants    *account.Tables
	Processes *process.List
	Peers     *rpc.Network // nil outside a cluster

	claims lockclaim.Node
	loans  sync.Map // a *loan by connection, while that has a statement on another node
	offers sync.Map // a *statementLocks by system.NamedLocks.Statement, while that runs
}

// Serve lets other nodes, and the owner of the system database, pin this node's locks. It also has the node arbitrate claims.
func (n *Node) Serve(names *system.Cache) {
	n.Peers.HandleStreams(pinService, n.servePin)
	n.claims.Join(n.Peers, n.openSeat)
	names.SetPinner(n.pinForChange)
}

func (n *Node) clustered() bool { return n.Peers != nil }

// Host is what the lock functions need of the running statement.
type Host interface {
	// OpenCurrent returns the current database, or an error that sends the statement to its owner.
	OpenCurrent(ctx *sql.Context) (*storage.Database, error)
	// Follow returns an error that sends the statement to another node, if it can go.
	Follow(*base.Elsewhere) error
	// Prepare comes before a function answers or changes a lock. After undo, the statement can still go to another node.
	// Unless UndoGrants can undo what it does, the statement cannot run again.
	Prepare(undoable bool) (undo func(), _ error)
	// SeeLastHolder follows a grant. The whole statement, and the rest of the transaction, reads what the last holder wrote, or fails.
	SeeLastHolder(txn.Guards) error
	// Releasing comes before the release of a grant. No work that began under that lock may run again.
	// It reports whether the running statement began before the grant, and so still can.
	Releasing(granted Mark) (undoable bool)
	// Main returns the transaction on the database whose rows are in use, and that database, or nils.
	Main() (*txn.Txn, *storage.Database)
}

// Config is what a Set needs of its session.
type Config struct {
	Host    Host
	Process *process.Process
	Vars    *variable.Set
	Memory  *workmem.Account
	Origin  rpc.ID // the node that the client is connected to, if that is another
	// StoreWaits hears of waits for the store or another node, and LockWaits of those for a lock.
	StoreWaits, LockWaits base.StallObserver
}

// NewSet returns the locks of a new session.
func (n *Node) NewSet(cfg Config) *Set {
	return &Set{node: n, cfg: cfg, named: n.Table.NewHolder(cfg.Process.Label, cfg.Memory, cfg.LockWaits)}
}

// Set is one session's locks.
type Set struct {
	node *Node
	cfg  Config

	named        *namedlock.Holder
	namedWatches map[string]*lockWatch // by the Database of a namedlock.Name
	// global has the name of each global lock, once for each time that it was taken. It travels with the
	// session, so that any node can release one. Their home then learns of that by KeepOnly.
	// The names are as they were spelled, since a node of release 0.3.0 does not fold them.
	global []string
	// Borrowed says that this is a forwarded session, whose client's node keeps named locks in a database.
	Borrowed bool

	// See undo.go.
	grants  Mark
	granted []grant
	spare   []namedlock.Name
	// afterGrant and afterOther follow the request's last grant, and its last call of another function. Both start at zero.
	afterGrant, afterOther Mark

	lastScope    lockclaim.Scope
	scopeVersion system.Version // of the accounts

	tables      *tablelock.Lock // nil unless LOCK TABLES has asked for WRITE
	tablesIn    *storage.Database
	tablesWatch *lockWatch
}

// lockWatch keeps the home of some locks open and leased.
type lockWatch struct {
	home   *txn.Manager
	pin    *txn.Txn // keeps it from being closed as idle
	cancel context.CancelFunc
}

// watch follows the grant of a lock.
func (l *Set) watch(home *txn.Manager) *lockWatch {
	ctx, cancel := context.WithCancel(l.cfg.Process.Context())
	home.DB().AddHolder()
	go func() {
		if home.DB().KeepLease(ctx) != nil && ctx.Err() == nil {
			l.cfg.Process.Kill()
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
func (l *Set) anyHome(f func(*txn.Manager) bool) bool {
	for _, w := range l.namedWatches {
		if f(w.home) {
			return true
		}
	}
	return l.tablesWatch != nil && f(l.tablesWatch.home)
}

// HeldIn reports whether a database is the home of one of the session's locks.
func (l *Set) HeldIn(id base.DatabaseID) bool {
	return l.anyHome(func(home *txn.Manager) bool { return home.DB().ID() == id })
}

// EndsWith reports whether dropping a database would end a named lock that this node keeps for the session.
func (l *Set) EndsWith(database string) bool {
	return l.node.clustered() && database != "" && l.named.HoldsIn(system.Fold(database))
}

// Check kills the session if it has lost a lock. After a pause, a statement may run before the watch does.
func (l *Set) Check() {
	if l.lost() {
		l.cfg.Process.Kill()
	}
}

// Holds reports whether this node keeps any lock of the session's.
func (l *Set) Holds() bool { return l.tablesWatch != nil || len(l.namedWatches) > 0 }

// CheckThaw is Check for time that only a witness has seen pass. A lease can be confirmed again, but a rival may have
// come and gone since the claim of a named lock was last renewed.
func (l *Set) CheckThaw(ctx context.Context) {
	l.anyHome(func(home *txn.Manager) bool {
		if l.node.clustered() && len(l.namedWatches) > 0 || l.confirmLease(ctx, home) != nil {
			l.cfg.Process.Kill()
		}
		return ctx.Err() != nil
	})
}

// lost reports whether a lock that this node has granted may have passed on. It never waits.
func (l *Set) lost() bool {
	return l.named.Lapsed() || l.anyHome(func(home *txn.Manager) bool { return home.DB().CheckGrace() != nil })
}

// KeepsGlobal reports whether this node has the session's global locks.
func (l *Set) KeepsGlobal() bool { return l.namedWatches[""] != nil }

// KeepsOthers reports whether this node has any other lock of the session's.
func (l *Set) KeepsOthers() bool {
	return l.tables != nil || len(l.namedWatches) > 1 || len(l.namedWatches) == 1 && !l.KeepsGlobal()
}

// KeepOnly takes in which global locks the session still has, after a statement that ran on another node.
func (l *Set) KeepOnly(global []string) {
	for _, lock := range l.global {
		lock = lockclaim.Fold(lock)
		name, times := l.nameIn("", lock), count(global, lock)
		for l.named.Times(name) > times {
			l.releaseHere(name)
		}
	}
	l.global = slices.Clone(global)
}

// nameIn returns the name of a lock whose home is a database or, if that is empty, of a global lock.
func (l *Set) nameIn(database, lock string) namedlock.Name {
	if database == "" {
		return namedlock.Name{Lock: lock, Connection: l.cfg.Process.ID}
	}
	return namedlock.Name{Database: database, Lock: lock}
}

// findOwn returns the name under which the session holds a lock, which it may have taken with another current database.
func (l *Set) findOwn(name namedlock.Name) (_ namedlock.Name, held bool) {
	if name.Database != "" && l.named.Times(name) > 0 {
		return name, true
	}
	for _, database := range slices.Sorted(maps.Keys(l.namedWatches)) {
		if other := l.nameIn(database, name.Lock); database != "" && l.named.Times(other) > 0 {
			return other, true
		}
	}
	return l.nameIn("", name.Lock), count(l.global, name.Lock) > 0
}

// count takes names as they were spelled, and one that is folded.
func count(list []string, wanted string) (n int) {
	for _, s := range list {
		if lockclaim.Fold(s) == wanted {
			n++
		}
	}
	return n
}

// releaseHere undoes one grant of a named lock by this node, if there was one.
func (l *Set) releaseHere(name namedlock.Name) bool {
	released := l.named.Release(name)
	if released && !l.named.HoldsIn(name.Database) {
		l.namedWatches[name.Database].stop()
		delete(l.namedWatches, name.Database)
	}
	return released
}

// ReleaseNamed releases every named lock, and returns how many grants that undoes.
func (l *Set) ReleaseNamed() int32 {
	released := l.named.ReleaseAll()
	if !l.KeepsGlobal() {
		released += int32(len(l.global))
	}
	for _, w := range l.namedWatches {
		w.stop()
	}
	l.namedWatches, l.global, l.granted, l.spare = nil, nil, nil, nil
	return released
}

// HoldsUpOthers reports whether the session has a named lock or a table lock that others may be waiting for.
func (l *Set) HoldsUpOthers() bool { return l.tables != nil || l.holdsNamed() }

// holdsNamed reports whether the session has a named lock, on any node.
func (l *Set) holdsNamed() bool { return l.HoldsOwnNamed() || l.Borrowed }

// HoldsOwnNamed is holdsNamed without the locks that it has been lent.
func (l *Set) HoldsOwnNamed() bool { return l.named.HoldsAny() || len(l.global) > 0 }

// Global returns the name of each global lock, once for each time that it was taken.
func (l *Set) Global() []string { return l.global }

// Tables returns the lock of LOCK TABLES ... WRITE and its database, or nils.
func (l *Set) Tables() (*tablelock.Lock, *storage.Database) { return l.tables, l.tablesIn }

// HoldsTables reports whether Tables has any.
func (l *Set) HoldsTables() bool { return l.tables != nil }

// KeepTables takes over a lock that has just been granted, or releases it if it cannot be confirmed.
func (l *Set) KeepTables(ctx context.Context, lock *tablelock.Lock, d *storage.Database) error {
	if err := l.confirmGrant(ctx, d.Manager()); err != nil {
		lock.Release()
		return err
	}
	l.tables, l.tablesIn, l.tablesWatch = lock, d, l.watch(d.Manager())
	return nil
}

// ReleaseTables ends LOCK TABLES ... WRITE.
func (l *Set) ReleaseTables() {
	if l.tables != nil {
		l.tables.Release()
		l.tablesWatch.stop()
		l.tables, l.tablesIn, l.tablesWatch = nil, nil, nil
	}
}

// ErrHeld refuses a statement that would need locks on two nodes.
var ErrHeld = sqlerr.Unsupported.New("Release this session's named locks and table locks before it uses another database")
