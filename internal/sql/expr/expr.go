// Package expr holds typed scalar expressions, and evaluates them as MySQL does.
//
// A Builder makes each node from operands whose types are known, and settles there
// and then the result's type, its collation, and every coercion of an operand.
// Evaluation never has to guess a type from a value.
//
// Invariants:
//   - A node is immutable and holds nothing of a session, so sessions share it.
//     Whatever one execution must remember is kept in its Env.
//   - Whether a node is built from a Param does not change its meaning. A builder
//     that needs an operand's value asks Constant, which ties the plan to that value.
//   - go-mysql-server's functions see only values, through one adapter.
package expr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// Expr is a scalar expression.
//
// Its values have the form that goes with its Type, but an integer may have the form of either sign, and a DECIMAL may be
// an integer. A large value has not been read from the store yet, and JSON may be in its stored form. The bytes of a value never
// change, so anybody may keep it. Since they may be a small part of a page, whoever keeps a value for long should Clone it.
type Expr interface {
	Eval(env *Env) (value.Value, error)
	Type() sql.Type
	// Nullable is false only if the value is never NULL.
	Nullable() bool

	// Children returns the operands. The caller must not modify the slice.
	Children() []Expr
	// WithChildren returns a copy with other operands of the same types.
	WithChildren(children []Expr) Expr

	// String prints the expression as SQL, for EXPLAIN and for error messages.
	String() string
}

// ColumnID identifies a column of a table, or a computed value, within one statement.
// Each mention of a table has IDs of its own. No column has the ID 0.
type ColumnID int32

// Env is the state of one execution of a statement. It is for one goroutine.
type Env struct {
	Ctx    *sql.Context
	Params []value.Value

	// Columns holds the current value of every column, by ColumnID. An operator
	// yields a row by writing its columns here, so a correlated subquery reads an
	// outer column just as it reads its own.
	Columns []value.Value

	// Executor runs subqueries. It is a plan.Executor, which this package cannot name.
	Executor any

	// ForIndex says that the result must be the same on every day, and InUTC that it must be in every session: see local.go.
	ForIndex, InUTC bool
	// ReadLocally is set by each of the conversions that depend on the time zone or on the date: see local.go.
	ReadLocally bool
	// AsIn, unless it is nil, takes the place of the session's zone in the first of them.
	AsIn *OtherZone
	// Rules are QueryRules unless one of a table's own expressions is being evaluated.
	Rules Rules
	// ForSharedIndex says that the previous release may yet search the index that the result goes into: see Arguments.member.
	ForSharedIndex bool

	// Doubting says that a bad value is not to fail a strict write yet, as the row may not be selected: see EvalOrDoubt.
	// Whatever computes a value for other rows too must clear it meanwhile.
	Doubting bool

	// OK is the reply to a write, once it has run.
	OK types.OkResult
	// SetInsertID says that LAST_INSERT_ID(x) has been called, so that the reply is to carry x.
	SetInsertID bool
	// FoundRows is the count of the rows that the outermost LIMIT has seen, and Examined that of the rows which scans have yielded.
	FoundRows, Examined int64

	state        states
	spare        *Arguments  // a list
	warnings     int         // counts even those that are not given
	waitingBytes int64       // of the large values that enclosing expressions hold
	quiet        bool        // nothing warns
	badValue     error       // see StrictError
	doubt        value.Value // see EvalOrDoubt
	refusal      error       // see refuseIfKept and encodeWhole
}
