package run

import (
	"fmt"
	"maps"

	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Until a transaction uses rows it belongs to no database, and to no node. What it reads of a schema
// meanwhile, from information_schema, a view, a routine or an error such as "no such table", is read in an auxiliary
// transaction or from a stand-in, and neither outlasts the statement. So the session keeps the stamp of that
// schema. If the database becomes the main one, its stamp is read again, which puts it in the read set.
//
// The stamp covers the whole schema, so most changes to it leave the transaction's answers as they were. The
// statements that gave them are therefore replayed if the stamp differs, provided that they are all in the log.

// errSchemaMoved has a replay check the statements that read a schema, in place of their stamps.
var errSchemaMoved = fmt.Errorf("%w: the schema has changed", txn.ErrConflict)

// noteSchemas records the schemas that the running statement has shown, with its rows or with its error.
func (tx *txnManager) noteSchemas(failure error) error {
	run := tx.run
	shown := failure == nil || !tx.saysNothing(failure) && tx.reads.failure() == nil
	if !shown || !tx.mode().Open() || tx.mode() == txnmode.Past || tx.main != nil || run.request.Describe {
		return nil
	}
	read := tx.described()
	if len(read) == 0 {
		return nil
	}
	schemas := map[string]uint64{}
	maps.Copy(schemas, tx.schemas)
	for d, t := range read {
		stamp, err := d.SchemaStamp(tx.process.Context(), t)
		if err != nil {
			return err
		}
		name := system.Fold(d.Name())
		if first, seen := schemas[name]; !seen {
			schemas[name] = stamp
		} else if stamp != first && (!run.Has(rerun.ReadCatalog) || system.SameName(name, tx.state.GetCurrentDatabase())) {
			return tx.schemaChanged(d)
		}
	}
	tx.schemas = schemas
	run.Add(rerun.Touched)
	return nil
}

// described returns the databases whose schemas the running statement has read, each with its transaction, or nil for a stand-in.
func (tx *txnManager) described() map[*storage.Database]*txn.Txn {
	read := map[*storage.Database]*txn.Txn{}
	for _, standIn := range tx.run.standIns {
		read[standIn] = nil
	}
	for _, aux := range tx.auxiliary {
		if aux.described {
			read[aux.database] = aux.Txn
		}
	}
	return read
}

// checkSchema returns a conflict if the main database's schema is not the one that it has seen.
func (tx *txnManager) checkSchema() error {
	main := tx.main
	if len(tx.schemas) == 0 || main.schemaChecked {
		return nil
	}
	if first, seen := tx.schemas[system.Fold(main.database.Name())]; seen {
		stamp, err := main.database.SchemaStamp(tx.process.Context(), main.Txn)
		if err != nil {
			return err
		} else if stamp != first {
			return tx.run.fail(tx.schemaChanged(main.database))
		}
	}
	main.schemaChecked = true
	return nil
}

func (tx *txnManager) schemaChanged(d *storage.Database) error {
	if !tx.schemasUnlogged {
		return errSchemaMoved
	}
	return sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (the schema of '%s')", d.Name())
}

// abortUnbegun follows a statement that has left no transaction begun. If autocommit is off, the schemas that it has
// read still belong to the transaction that a later statement begins, and so does the log from then on.
func (tx *txnManager) abortUnbegun() {
	if tx.vars.Autocommit || len(tx.schemas) == 0 {
		tx.abort()
		return
	}
	kept := transaction{schemas: tx.schemas, schemasUnlogged: tx.schemasUnlogged, log: tx.log}
	if tx.log.lost || tx.log.reserved > 0 { // the stamps suffice, and the transaction itself can still be replayed
		kept.log, kept.schemasUnlogged = replayLog{}, true
	}
	tx.abort()
	tx.transaction = kept
}
