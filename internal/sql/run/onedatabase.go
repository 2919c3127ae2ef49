package run

import (
	"cmp"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A transaction, and a statement, use the rows of one database, and that ties them to its owner.

// inUse returns the database whose rows the transaction or the running statement has used, if there is one.
func (tx *txnManager) inUse() *storage.Database {
	if tx.main != nil {
		return tx.main.database
	}
	return tx.run.rowsOf
}

// useRowsOf comes before the running statement uses the rows of a database, past or present. It could use those of two only
// while one node happened to own both. So that is refused, even in separate transactions of a CALL, wherever they are.
func (tx *txnManager) useRowsOf(d *storage.Database) error {
	switch first := tx.inUse(); {
	case first != nil && !system.SameName(first.Name(), d.Name()):
		return tx.refuseSecond(first, sqlerr.TwoDatabases.New(
			"A transaction or a statement cannot span databases, and this one would use both '%s' and '%s'", first.Name(), d.Name()))
	case tx.main != nil && first != d, replaces(d, first), replaces(d, tx.run.routineIn):
		return tx.run.fail(lostName(d))
	case d.Elsewhere() != nil:
		return tx.needs(d.Elsewhere())
	}
	tx.run.rowsOf = d
	return nil
}

// replaces reports whether d has taken the name of an earlier database, which may be nil.
func replaces(d, earlier *storage.Database) bool {
	return earlier != nil && earlier != d && system.SameName(earlier.Name(), d.Name()) && idOf(earlier) != idOf(d)
}

// checkRoutinesDatabase ends a routine whose database no longer has its name. Its statements would find another, or none.
func (tx *txnManager) checkRoutinesDatabase() error {
	d := tx.run.routineIn
	if d == nil {
		return nil
	} else if entry, named := tx.engine.system.Last().Lookup(d.Name()); !named || entry.ID != idOf(d) {
		return tx.run.fail(lostName(d))
	}
	return nil
}

// idOf takes a stand-in too.
func idOf(d *storage.Database) base.DatabaseID {
	if elsewhere := d.Elsewhere(); elsewhere != nil {
		return elsewhere.DB
	}
	return d.ID()
}

func lostName(d *storage.Database) error {
	return fmt.Errorf("%w: database '%s' has been replaced, renamed or dropped", base.ErrNotCommitted, d.Name())
}

// keepsFrom reports whether the running statement must stay on this node, and cannot follow a database that is elsewhere.
func (tx *txnManager) keepsFrom(elsewhere *base.Elsewhere) bool {
	return tx.main != nil || tx.run.rowsOf != nil && tx.run.rowsOf.ID() != elsewhere.DB
}

// needs returns the error for a statement that cannot go on without a database that is elsewhere.
func (tx *txnManager) needs(elsewhere *base.Elsewhere) error {
	if tx.keepsFrom(elsewhere) {
		return tx.refuseSecond(tx.inUse(), ErrTwoDatabases)
	}
	return tx.run.fail(elsewhere)
}

// refuseSecond returns a refusal, unless there seem to be two databases only because the first has closed or lost its name.
func (tx *txnManager) refuseSecond(first *storage.Database, refusal error) error {
	if err := first.Err(); err != nil {
		return err
	}
	return cmp.Or(tx.engine.catalog.Confirm(tx.process.Context(), first), refusal)
}

// ErrTwoDatabases refuses a transaction that needs the owners of two.
var ErrTwoDatabases = sqlerr.TwoDatabases.New("A transaction cannot span databases")
