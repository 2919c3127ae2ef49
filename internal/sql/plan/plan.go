// Package plan is the relational algebra in which a statement is bound, optimised and run.
//
// The binder's tree already runs, by nested loops and full scans. The optimiser rewrites
// it into another of the same nodes, and the executor runs either.
//
// Rows have no positions. Every column has an expr.ColumnID that is unique in its
// statement, and a node yields a row by writing its Outputs into expr.Env.Columns. An
// expression may read the outputs of its node's inputs, and any outer column: one of a
// query that encloses it, or of the left side of a join that has it on the right.
//
// Invariants:
//   - Exactly one node defines each column, and no node appears twice in a tree.
//   - The optimiser changes nodes in place. After that a plan is immutable, and holds
//     nothing of a session, so sessions share it.
//   - Only Sort, and a Scan that is Ordered, make an order. Filter, Project, Limit,
//     Distinct, Prefetch and With keep their input's, and a Join keeps that of its left side.
package plan

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
)

// Node is a relational operator.
type Node interface {
	// Inputs and Exprs point at the node's own fields, so that a pass can replace them.
	// Neither has a pointer to nil. The plans of subqueries are reached through Exprs.
	Inputs() []*Node
	Exprs() []*expr.Expr
	// Outputs lists the columns that are defined when the node yields a row.
	Outputs() []expr.ColumnID
}

// Statement is a bound statement.
type Statement struct {
	// Root yields the rows of the result. That of a write yields only those of RETURNING.
	Root    Node
	Results []Result // none if the reply is a mere OK

	Columns    int // the length of expr.Env.Columns
	Params     []*expr.Param
	Privileges []Privilege
	// ToExplain has the further privileges that EXPLAIN needs, since it shows what is in the statement's views.
	ToExplain []Privilege

	// Unshared says that the plan holds only for the execution that it was bound for.
	Unshared bool
	// Variables has the user variables that it reads. It holds only where they have these types.
	Variables []expr.VariableType

	// CountsFoundRows is SQL_CALC_FOUND_ROWS. It is the Limit that is to go on counting.
	CountsFoundRows *Limit
	// Limit is that of the outermost query. FOUND_ROWS() includes the rows that its OFFSET skips.
	Limit *Limit

	// Estimates has the rows that the optimiser expects of each run of a node, for EXPLAIN.
	Estimates map[Node]float64
	// Outdated, if it is not nil, reports whether the tables or the parameters are now so unlike
	// those that the plan was chosen for that another may be much better. It never waits for the store.
	Outdated func(*expr.Env) bool
}

// NewColumn returns an ID that no column of the statement has.
func (s *Statement) NewColumn() expr.ColumnID {
	s.Columns = max(s.Columns, 1) + 1
	return expr.ColumnID(s.Columns - 1)
}

// Measurement is what a node did in an execution, for EXPLAIN ANALYZE. Each figure is a sum over
// the node's runs. Times and trips include those of its inputs, but not of the nodes above it.
type Measurement struct {
	Runs, Rows   int64
	Trips        int64         // waits for the store
	First, Total time.Duration // until the first row, and until the end
}

// Result is one column of a result.
type Result struct {
	Name  string
	Value *expr.Column // one of Root's outputs

	// These are set if it is simply a column of a table. Alias is what the query calls the table.
	Alias   string
	Table   Table
	Ordinal int

	// View names the view that it is simply a column of, if it is. Table is then the one under the view.
	View struct{ Database, Name, Column string }
}

// Privilege is one that an account needs in order to run a statement. The binder lists
// them and every execution checks them, since accounts share plans.
type Privilege struct {
	Type            sql.PrivilegeType
	Database, Table string // both are empty for a global privilege
	OfFunction      bool   // Table names a stored function, and not a procedure
	UnderView       bool   // the table is written through a view
	// Definer, unless it is zero, is that of the view which reads the table. It needs the privilege in place of the view's user.
	Definer Definer
	// OnlyExists asks only that the Definer has not been dropped. Even a view that reads no table needs that.
	OnlyExists bool
	// ToLock is for SELECT ... FOR UPDATE. DELETE or LOCK TABLES will do in place of its Type, UPDATE.
	ToLock bool
	// Past, unless it is nil, is the time that is read. The privilege must have been held by then.
	Past *Past
}

// Past is a time at which a statement reads a database.
type Past struct {
	At base.Timestamp
	// OtherNames are those that the database has lost since then.
	OtherNames []string
	// ChosenByView says that the AS OF is in a view, and not in the statement.
	ChosenByView bool
}

// Definer is the account whose privileges a view or a trigger has. It is zero for those of release 0.1.0.
type Definer struct {
	catalog.Account
	MadeIn string // see catalog.Routine
}
