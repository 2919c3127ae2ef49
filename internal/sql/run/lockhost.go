package run

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

// lockHost ties the session's locks to its transaction. It implements lockset.Host, and runs LOCK TABLES.
type lockHost struct {
	*core
	*lockset.Set
	tx        *txnManager
	retrier   *retrier
	parser    *planner.Parser
	databases *locator
}

// Locks implements lockset.Session.
func (s *Local) Locks() *lockset.Set { return s.locks.Set }

func (l *lockHost) OpenCurrent(ctx *sql.Context) (*storage.Database, error) {
	d, err := l.databases.Open(ctx, l.state.GetCurrentDatabase())
	if err == nil && d.Elsewhere() != nil {
		return nil, l.tx.needs(d.Elsewhere())
	} else if err == nil {
		err = l.tx.needOwner(d, "A named lock")
	}
	return d, err
}

func (l *lockHost) Follow(elsewhere *base.Elsewhere) error { return l.tx.needs(elsewhere) }

func (l *lockHost) Prepare(undoable bool) (undo func(), _ error) {
	if l.run.inView {
		return nil, errActsAsReader
	}
	before, effect := l.run.Effects, rerun.Irreversible
	if undoable {
		effect = rerun.UsedLocks
	}
	if err := l.tx.prepareEffect(effect); err != nil {
		return nil, err
	}
	return func() { l.run.Effects = before }, l.tx.awaitPending() // the lock's next holder must see what a procedure did under it
}

func (l *lockHost) SeeLastHolder(granted txn.Guards) error {
	return cmp.Or(l.tx.seeLastHolder(), l.tx.readTooEarly(granted))
}

func (l *lockHost) Releasing(granted lockset.Mark) (undoable bool) {
	l.run.retries = slices.DeleteFunc(l.run.retries, func(r *procedureRetry) bool { return r.grants > granted })
	p := l.tx.undo.innermost
	return p == nil || p.grants <= granted
}

func (l *lockHost) Main() (*txn.Txn, *storage.Database) {
	if l.tx.main == nil {
		return nil, nil
	}
	return l.tx.main.Txn, l.tx.main.database
}
