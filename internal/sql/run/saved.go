package run

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// A statement that runs again must start from the same session. All that a statement can change there
// is either in a savedState, or forbids the run through txnManager.forbidReplay.

// savedState is a session at one moment, but for what its transaction has done in a database.
type savedState struct {
	surroundings
	warnings output.SavedWarnings
	released bool
	tx       bareTransaction

	// These are filled in as the session changes.
	variables firstValues
	prepared  map[string]*parse.Statement // all of them; nil until one is to change
}

// surroundings are the state, other than variables, that a statement finds in its session.
type surroundings struct {
	database string
	previous previous
}

// previous is what a statement can learn about those before it.
type previous struct{ rowCount, foundRows, insertID int64 }

func (r *surroundings) capture(s *sql.BaseSession) {
	info := s.GetLastQueryInfo()
	r.database = s.GetCurrentDatabase()
	r.previous = previous{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load()}
}

func (r *surroundings) restore(s *sql.BaseSession) {
	makeCurrent(s, r.database)
	info := s.GetLastQueryInfo()
	info.RowCount.Store(r.previous.rowCount)
	info.FoundRows.Store(r.previous.foundRows)
	info.LastInsertId.Store(r.previous.insertID)
}

// makeCurrent is SetCurrentDatabase, which builds a logger even if nothing changes.
func makeCurrent(s *sql.BaseSession, database string) {
	if s.GetCurrentDatabase() != database {
		s.SetCurrentDatabase(database)
	}
}

// bareTransaction is a transaction without its reads and writes. It is all that can move to another node.
type bareTransaction struct {
	mode       txnmode.Mode
	next       characteristics
	schemas    map[string]uint64
	savepoints []*savepoint

	showedProvisional bool
	moment            base.Timestamp
	asked             txn.Backdating
}

func (tx *txnManager) bare() bareTransaction {
	return bareTransaction{tx.mode, tx.next, tx.schemas, tx.savepoints, tx.showedProvisional, tx.moment, tx.asked}
}

// resume follows abort. A replay would not set the savepoints again, so any of them disables replay.
func (tx *txnManager) resume(b bareTransaction) {
	tx.transaction, tx.next = transaction{mode: b.mode, schemas: b.schemas, schemasUnlogged: len(b.schemas) > 0, showedProvisional: b.showedProvisional, moment: b.moment, asked: b.asked}, b.next
	for _, p := range b.savepoints {
		tx.savepoints, tx.log.lost = append(tx.savepoints, &savepoint{name: p.name}), true
	}
}

func (tx *txnManager) save() savedState {
	saved := savedState{warnings: tx.warnings.Save(), released: tx.released, tx: tx.bare()}
	saved.capture(tx.state)
	return saved
}

// restore puts back all but the transaction.
func (c *core) restore(saved *savedState) {
	c.vars.Swap(saved.variables)
	saved.variables = nil
	if saved.prepared != nil {
		for name := range c.vars.AllPrepared() {
			c.vars.SetPrepared(name, saved.prepared[name])
		}
		for name, st := range saved.prepared {
			c.vars.SetPrepared(name, st)
		}
	}
	saved.surroundings.restore(c.state)
	c.warnings.Restore(saved.warnings)
	c.released = saved.released
}

// firstValues has the values that variables had before they were first set.
type firstValues map[variable.Name]variable.Value

// keep reports whether old is the first value.
func (first *firstValues) keep(x variable.Name, old variable.Value) bool {
	if *first == nil {
		*first = firstValues{}
	}
	_, kept := (*first)[x]
	if !kept {
		(*first)[x] = old
	}
	return !kept
}
