package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// heldLocks is what a lockSet knows of the one database that its locks are in.
type heldLocks struct {
	database *storage.Database // of the last LOCK TABLES, GET_LOCK or related function
	tables   *tablelock.Lock   // nil unless LOCK TABLES has asked for WRITE
	pin      *txn.Txn          // keeps the database from being closed as idle
	unwatch  context.CancelFunc
}

// lockSet is the session's named locks and table locks. They are in the memory of the node that owns their
// database, where all who want one are sent. They cannot move with the database, so their holders are
// then disconnected: that is how a MySQL client expects to lose one.
type lockSet struct {
	heldLocks
	named *namedlock.Holder

	state     *sql.BaseSession
	process   *process.Process
	access    *privilege.Checker
	vars      *variable.Set
	run       *execution
	waits     *storeWaits
	tx        *txnManager
	replayer  *replayer
	parser    *parser
	databases *locator

	clustered bool
}

// findNamedLocks makes sure that the current database's locks are on this node.
func (l *lockSet) findNamedLocks(ctx *sql.Context) (err error) {
	name := l.state.GetCurrentDatabase()
	if !l.clustered || name == "" || !storedDatabase(name) {
		return nil
	}
	d, err := l.databases.open(ctx, name)
	if err != nil {
		return err
	} else if d.Elsewhere() != nil {
		return l.tx.needs(d.Elsewhere())
	}
	if l.tables != nil && l.database != d {
		return sqlerr.Unsupported.New("Unlock this session's tables before it takes named locks in another database")
	}
	l.database = d
	return nil
}

// awaitLastHolder follows the grant of a named lock, and returns once reads see all that earlier holders have written.
func (l *lockSet) awaitLastHolder(ctx *sql.Context) error {
	name := l.state.GetCurrentDatabase()
	if name == "" || !storedDatabase(name) {
		return nil
	}
	d, err := l.databases.open(ctx, name)
	if sql.ErrDatabaseNotFound.Is(err) {
		return nil
	} else if err != nil {
		return err
	} else if d.Elsewhere() != nil {
		return l.tx.needs(d.Elsewhere())
	}
	l.waits.StallBegan()
	defer l.waits.StallEnded()
	return d.AwaitCommits(ctx, l.vars.StoreTimeout)
}

// heldIn reports whether the session held a lock in a database when watch was last called.
func (l *lockSet) heldIn(id base.DatabaseID) bool {
	return l.pin != nil && l.database.Manager().DB().ID() == id
}

// watch is called after each statement. While the session holds a lock, it keeps the database open,
// and kills the session if the database closes all the same.
func (l *lockSet) watch() {
	if l.database == nil {
		return
	}
	held := l.named.HoldsAny() && l.clustered || l.tables != nil
	switch {
	case held && l.pin == nil:
		manager := l.database.Manager()
		watching, unwatch := context.WithCancel(l.process.Context())
		l.pin, l.unwatch = manager.Begin(txn.Options{ReadOnly: true}), unwatch
		go func() {
			select {
			case <-manager.DB().Done():
				l.process.Kill()
			case <-watching.Done():
			}
		}()
	case !held && l.pin != nil:
		l.pin.Abort()
		l.unwatch()
		fallthrough
	case !held:
		l.heldLocks = heldLocks{}
	}
}
