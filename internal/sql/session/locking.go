package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
)

// Named locks and table locks are in the memory of the node that owns their database, where
// all who want one are sent. They cannot move with it, so their holders are then
// disconnected: that is how a MySQL client expects to lose one.
type locking struct {
	database *storage.Database // of the last LOCK TABLES, GET_LOCK or its kin
	tables   *tablelock.Lock   // nil unless LOCK TABLES has asked for WRITE
	pin      *txn.Txn          // keeps the database from being closed as idle
	unwatch  context.CancelFunc
}

// findNamedLocks makes sure that the current database's locks are on this node.
func (s *Session) findNamedLocks(ctx *sql.Context) (err error) {
	name := s.GetCurrentDatabase()
	if s.engine.cluster.Peers == nil || name == "" || !storedDatabase(name) {
		return nil
	}
	d, err := s.open(ctx, name)
	if err != nil {
		return err
	} else if d.Elsewhere() != nil {
		return s.needs(d.Elsewhere())
	}
	if s.locking.tables != nil && s.locking.database != d {
		return sqlerr.Unsupported.New("Unlock this session's tables before it takes named locks in another database")
	}
	s.locking.database = d
	return nil
}

// watchLocks follows each statement.
func (s *Session) watchLocks() {
	l := &s.locking
	if l.database == nil {
		return
	}
	held := s.namedLocks.HoldsAny() && s.engine.cluster.Peers != nil || l.tables != nil
	switch {
	case held && l.pin == nil:
		manager := l.database.Manager()
		watching, unwatch := context.WithCancel(s.process.Context())
		l.pin, l.unwatch = manager.Begin(txn.Options{ReadOnly: true}), unwatch
		go func() {
			select {
			case <-manager.DB().Done():
				s.Kill()
			case <-watching.Done():
			}
		}()
	case !held && l.pin != nil:
		l.pin.Abort()
		l.unwatch()
		fallthrough
	case !held:
		*l = locking{}
	}
}
