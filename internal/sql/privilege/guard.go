package privilege

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Guard runs a statement of any kind, a client's or a routine's. What it needs is often known only once its names have been
// looked up, so its own code asks. If that forgets to, the statement fails here, before it is answered or its transaction commits.
func (c *Checker) Guard(st *parse.Statement, run func() error) error {
	before := c.asked
	if err := run(); err != nil || c.asked != before || isOpenToAll(st) {
		return err
	}
	return sqlerr.Internal.New("Internal error: no privilege was checked for a statement of type %T", st.AST)
}

// NeedsNone tells Guard that a statement has turned out to use only what is its account's own, such as a temporary table.
func (c *Checker) NeedsNone() { c.asked++ }

// isOpenToAll lists the kinds of statement that act only on their session. An expression in one has a plan, which is checked.
func isOpenToAll(st *parse.Statement) bool {
	switch st.AST.(type) {
	case nil, *parse.Begin, *parse.End, *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint, *sqlparser.UnlockTables,
		*sqlparser.Use, *sqlparser.Prepare, *sqlparser.Deallocate, *sqlparser.Signal, *parse.GetDiagnostics:
		return true
	case *sqlparser.Set:
		return !st.Is(parse.Administers)
	}
	return false
}
