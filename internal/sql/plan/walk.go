package plan

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
)

// Walk visits n and every node below it, those of subqueries too, parents first.
func Walk(n Node, visit func(Node)) {
	visit(n)
	for _, e := range n.Exprs() {
		EachSubquery(*e, func(s *Subquery) { Walk(s.Plan, visit) })
	}
	for _, input := range n.Inputs() {
		Walk(*input, visit)
	}
}

// EachSubquery visits the subqueries of an expression, but not those inside their plans.
func EachSubquery(e expr.Expr, visit func(*Subquery)) {
	expr.Walk(e, func(e expr.Expr) bool {
		if s, ok := e.(*Subquery); ok {
			visit(s)
			if s.Value != nil {
				EachSubquery(s.Value, visit)
			}
		}
		return true
	})
}

// Volatile reports whether any expression in or below n is.
func Volatile(n Node) bool {
	return slices.ContainsFunc(n.Exprs(), func(e *expr.Expr) bool { return expr.Volatile(*e) }) ||
		slices.ContainsFunc(n.Inputs(), func(input *Node) bool { return Volatile(*input) })
}

// Reads returns the columns that an expression needs from outside itself.
func Reads(e expr.Expr) (columns ColumnSet) {
	expr.Walk(e, func(e expr.Expr) bool {
		switch e := e.(type) {
		case *expr.Column:
			columns.Add(e.ID)
		case *Subquery:
			columns = columns.Union(OuterColumns(e.Plan))
			if e.Value != nil {
				columns = columns.Union(Reads(e.Value).Minus(SetOf(e.Plan.Outputs()...)))
			}
		}
		return true
	})
	return columns
}

// OuterColumns returns the columns that n, or anything below it, reads but does not define.
// It leaves out those that are read by a CTE which is defined above n.
func OuterColumns(n Node) ColumnSet {
	var read ColumnSet
	defined := SetOf(n.Outputs()...)
	for _, e := range n.Exprs() {
		read = read.Union(Reads(*e))
	}
	for _, input := range n.Inputs() {
		read = read.Union(OuterColumns(*input))
		defined = defined.Union(SetOf((*input).Outputs()...))
	}
	return read.Minus(defined)
}
