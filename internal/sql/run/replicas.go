package run

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// A request that says OnReplica reads a replica of its database. If that cannot answer, the request is sent back for the owner.

// NeedsOneSnapshot reports whether the transaction of the next query will neither write, nor ask about later commits.
func (s *Local) NeedsOneSnapshot() bool {
	tx, mode := s.tx, s.tx.mode()
	if !mode.Open() {
		mode = txnmode.Default(tx.vars.Autocommit, tx.defaultReadOnly())
	}
	return !mode.Open() || mode.SaidReadOnly() && !tx.asksReadCommitted() && tx.asked.At.IsZero()
}

// onReplica reports whether the running statement reads a replica, if its database has any.
func (tx *txnManager) onReplica() bool {
	if tx.main != nil {
		return tx.main.database.OnReplica()
	}
	return tx.run.request != nil && tx.run.request.OnReplica
}

// open returns the owner's or a replica's copy of a database, as suits the running statement, if that is on this node.
func (tx *txnManager) open(ctx *sql.Context, name string) (*storage.Database, error) {
	entry, err := tx.engine.catalog.Find(ctx, name)
	switch {
	case err != nil && tx.run.enclosed: // no function's handler may give a value in place of its own database's rows
		return nil, tx.run.fail(err)
	case err != nil:
		return nil, err
	case !tx.onReplica():
	case tx.main != nil && tx.main.database.ID() == entry.ID && tx.main.database.Name() == entry.Name:
		return tx.main.database, nil
	case tx.main == nil && len(tx.engine.replicas.Standbys.Replicas(entry.ID)) > 0:
		return tx.engine.replicas.Open(entry)
	}
	if d := tx.engine.catalog.Serving(entry); d != nil {
		return d, nil
	}
	tx.waits.admission.StallBegan()
	defer tx.waits.admission.Rejoin()
	if err := tx.catchUp(tx.process.Context()); err != nil { // or it might take a database over by a name that has lapsed
		return nil, tx.run.fail(err)
	}
	return tx.engine.catalog.OpenEntry(ctx, entry)
}

// needOwner comes before the running statement does something with d that a replica cannot.
func (tx *txnManager) needOwner(d *storage.Database, what string) error {
	switch {
	case !d.OnReplica():
		return nil
	case tx.run.request.OnReplica && !tx.run.Has(rerun.Streamed): // so no earlier statement has read it
		return tx.run.fail(&base.Elsewhere{DB: d.ID()})
	}
	return sqlerr.Unsupported.New("%s cannot be used in a transaction that has read from a replica; use it first, or SET varve_read_from = 'owner'", what)
}

// OnReplica implements planner.Databases.
func (l *locator) OnReplica() bool { return l.tx.onReplica() }

// OpenHere implements planner.Databases.
func (l *locator) OpenHere(ctx *sql.Context, name string) (*storage.Database, error) {
	return l.tx.open(ctx, name)
}
