package plan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
)

// SubqueryKind is how a subquery's rows make a value.
type SubqueryKind uint8

const (
	// Scalar is Value on the one row. With no row the plan's outputs are NULL, and two are an error.
	Scalar SubqueryKind = iota
	// Exists is whether there is a row. It has no Value.
	Exists
	// Any is the OR of the condition Value over all rows. That is IN and ANY, and ALL is NOT Any NOT.
	Any
)

// Subquery is a query inside an expression.
type Subquery struct {
	Kind SubqueryKind
	Plan Node
	// Value may read outer columns as well as the plan's outputs: for x IN (SELECT y ...) it is x = y.
	Value expr.Expr

	// Cached lets the executor keep the plan's rows, hashed if Value is a conjunction of
	// equalities, until one of the outer columns that the plan reads has changed.
	Cached bool
}

// Executor is what a Subquery needs of expr.Env.Executor.
type Executor interface {
	Subquery(env *expr.Env, s *Subquery) (value.Value, error)
}

func (s *Subquery) Eval(env *expr.Env) (value.Value, error) {
	return env.Executor.(Executor).Subquery(env, s)
}

func (s *Subquery) Type() sql.Type {
	if s.Kind == Scalar {
		return expr.NotBoolean(s.Value.Type())
	}
	return expr.True.Type()
}

func (s *Subquery) Nullable() bool { return s.Kind == Scalar || s.Kind == Any && s.Value.Nullable() }

// Children returns none, as Value cannot be evaluated apart from the plan. Reads looks inside both.
func (s *Subquery) Children() []expr.Expr              { return nil }
func (s *Subquery) WithChildren([]expr.Expr) expr.Expr { return s }

// Result returns the expression whose collation and places a scalar subquery has, or nil.
func (s *Subquery) Result() expr.Expr {
	if s.Kind == Scalar {
		return s.Value
	}
	return nil
}

// Volatile reports whether anything inside is.
func (s *Subquery) Volatile() bool {
	return s.Value != nil && expr.Volatile(s.Value) || Volatile(s.Plan)
}

func (s *Subquery) String() string {
	switch s.Kind {
	case Exists:
		return "exists(subquery)"
	case Any:
		return "any(subquery: " + s.Value.String() + ")"
	}
	return "(subquery)"
}
