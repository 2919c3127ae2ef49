package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// boundaries begins and ends transactions, by BEGIN, COMMIT and ROLLBACK or implicitly.
type boundaries struct {
	released bool // the client has said COMMIT RELEASE or ROLLBACK RELEASE

	state    *sql.BaseSession
	vars     *variable.Set
	run      *execution
	reads    *readObserver
	tx       *txnManager
	replayer *replayer
	locks    *lockSet

	catalog *tenant.Catalog
}

// enlist puts a statement in the open transaction or in a new one. DDL first commits the open one, as in MySQL.
func (b *boundaries) enlist(ctx context.Context, req *request) error {
	kind := req.statement.Kind
	if req.describe {
		kind = parse.Read
	}
	standsAlone := kind == parse.Define || kind == parse.Account
	forbidden := b.tx.readOnly && !b.tx.upgradable || !b.tx.open && b.tx.defaultReadOnly()
	if forbidden && kind != parse.Read && mustWrite(req.statement.AST) {
		return txn.ErrReadOnly
	}
	if standsAlone {
		if err := b.replayer.commit(ctx); err != nil {
			return err
		}
	}
	switch {
	case !b.tx.open:
		b.tx.open = !b.vars.Autocommit && !standsAlone
		b.tx.readOnly = b.tx.defaultReadOnly() || !b.tx.open && kind == parse.Read
	case b.tx.upgradable && kind == parse.Write:
		return b.replayer.upgrade(ctx)
	}
	return nil
}

func (b *boundaries) begin(ctx *sql.Context, begin *parse.Begin) error {
	if err := b.replayer.commit(ctx); err != nil {
		return err
	}
	b.locks.releaseTables()
	readOnly := begin.ReadOnly || !begin.ReadWrite && b.tx.defaultReadOnly()
	b.tx.transaction = transaction{open: true, explicit: true, readOnly: readOnly}
	if !begin.Snapshot {
		return nil
	}
	// Dump tools say this, not READ ONLY. A snapshot spares them a read set.
	b.tx.readOnly, b.tx.upgradable = true, !readOnly
	if err := b.takeSnapshot(ctx); err != nil {
		b.tx.abort()
		return err
	}
	return nil
}

// takeSnapshot begins the transaction on the current database, if there is one, now.
func (b *boundaries) takeSnapshot(ctx *sql.Context) error {
	d, err := b.catalog.Open(ctx, b.state.GetCurrentDatabase())
	if sql.ErrDatabaseNotFound.Is(err) {
		return nil
	} else if err != nil {
		return err
	}
	b.run.executing = true
	_, err = d.SchemaVersion(ctx)
	return err
}

func (b *boundaries) end(ctx *sql.Context, end *parse.End) (err error) {
	next := transaction{open: true, explicit: true, readOnly: b.tx.readOnly && !b.tx.upgradable}
	if end.Keep {
		err = b.replayer.commit(ctx)
	} else {
		err = b.replayer.rollback(ctx)
	}
	if err == nil && end.Chain {
		b.tx.transaction = next
	}
	b.released = err == nil && end.Release
	return err
}

// crossInProcedure ends the transaction in the middle of a CALL, and starts the next.
func (b *boundaries) crossInProcedure(ctx context.Context, keep, explicit bool) (err error) {
	if b.run.procedures.insideWrite || b.run.replaying {
		return sqlerr.Unsupported.New("A transaction cannot begin or end inside a trigger")
	}
	if err := b.reads.failure(); err != nil {
		return err
	}
	wrote := b.tx.wrote()
	if keep {
		err = b.tx.tryCommit()
	} else if b.tx.main != nil {
		err = b.tx.main.Rollback(ctx)
	}
	if isConflict(err) {
		return err
	}
	// The CALL can still start over if nothing has been kept or lost for good.
	log, readOnly := b.tx.log, b.tx.readOnly
	b.run.irreversible = b.run.irreversible || wrote && keep || len(log.requests) > 0 || log.lost
	b.run.procedures.crossedBoundary = true
	b.tx.abort()
	b.tx.transaction = transaction{open: explicit || !b.vars.Autocommit, explicit: explicit, readOnly: readOnly}
	b.tx.log.variables, b.tx.log.restarts = log.variables, log.restarts
	b.run.procedures.fatal = err
	return err
}

// mustWrite tells a write from a statement that only may write, or only locks.
func mustWrite(ast sqlparser.Statement) bool {
	switch ast.(type) {
	case *sqlparser.Call, *sqlparser.Set, *sqlparser.Explain, sqlparser.SelectStatement:
		return false
	}
	return true
}
