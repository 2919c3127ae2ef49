package run

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/temporary"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// A session's temporary tables are one of its variables, so whatever puts those back or sends them to another node
// does the same for the tables. Their uncommitted rows are in its transaction.

func (tx *txnManager) onTemporary(d *storage.Database) (*txn.Txn, error) {
	tx.run.noteUse(true)
	if tx.temporary == nil {
		tx.temporary = temporary.NewWork(tx.onGrowth)
	}
	return tx.temporary.On(tx.vars.Temporary, d)
}

// commitTemporary follows the commit of the main transaction. If that was in the middle of a
// statement, and the statement runs again, its rows are put back. Those of earlier statements are not.
func (tx *txnManager) commitTemporary(midStatement bool) error {
	if !tx.temporary.Wrote() {
		return nil
	}
	tables := variable.NewValue(tx.temporary.Commit(tx.vars.Temporary), nil)
	if midStatement {
		return tx.assign(variable.TemporaryTables, tables)
	}
	return tx.vars.Put(variable.TemporaryTables, tables)
}

// doubtTemporary follows a commit whose outcome is unknown. With its changes or without them, the tables might be wrong.
func (tx *txnManager) doubtTemporary() {
	if tx.vars.Temporary != nil {
		tx.vars.Put(variable.TemporaryTables, variable.NewValue(tx.vars.Temporary.InDoubt(), nil))
	}
}

// postponesRefusal reports whether a write in a read-only transaction may begin, as it may be to temporary tables alone.
// It is refused when it reaches any other.
func (tx *txnManager) postponesRefusal(action txnmode.Action) bool {
	return action == txnmode.RefuseWrite && tx.vars.Temporary != nil && tx.mode() != txnmode.ReadLocks && tx.mode() != txnmode.Past
}

// refuseWrite makes the checks that a session with temporary tables has postponed.
func (tx *txnManager) refuseWrite(d *storage.Database) error {
	if tx.mode().ReadOnly() {
		return txn.ErrReadOnly
	} else if d.Elsewhere() != nil || !tx.run.statement.Is(parse.Writes) {
		return nil
	}
	return tx.modes.CheckWritable(d)
}

func (h *definitionHost) Temporary() *temporary.Tables { return h.vars.Temporary }

func (h *definitionHost) SetTemporary(ctx *sql.Context, to *temporary.Tables) error {
	if more := to.Bytes() - h.vars.Temporary.Bytes(); more > 0 {
		if err := h.memory.Afford(ctx, more); err != nil {
			return err
		}
	}
	if h.tx.temporary == nil {
		h.tx.temporary = temporary.NewWork(h.tx.onGrowth)
	}
	h.tx.temporary.Keep(to)
	h.run.Add(rerun.Touched)
	h.run.AddIf(h.run.depth == 0, rerun.TookEffect)
	return h.tx.assign(variable.TemporaryTables, variable.NewValue(to, nil))
}

func (h *descriptionHost) TemporaryTable(database, name string) *storage.Table {
	return h.vars.Temporary.Find(database, name)
}
