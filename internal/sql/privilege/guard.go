package privilege

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Guard is what a Checker had been asked as a statement began, of any kind, a client's or a routine's. What a statement needs is often known
// only once its names have been looked up, so its own code asks. If that forgets to, the statement fails at Guard.End, before it is
// answered or its transaction commits.
type Guard struct {
	checker *Checker
	asked   uint64
}

// Guard comes before a statement runs.
func (c *Checker) Guard() Guard { return Guard{c, c.asked} }

// End returns the outcome of the statement, or an error if that has succeeded without asking.
func (g Guard) End(st *parse.Statement, outcome error) error {
	if outcome != nil || g.checker.asked != g.asked || isOpenToAll(st) {
		return outcome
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
