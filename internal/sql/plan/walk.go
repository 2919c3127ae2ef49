package plan

import (
	"math/bits"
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

// ColumnSet is a set of columns. The zero ColumnSet is empty. Only Add modifies one.
type ColumnSet []uint64

// SetOf returns a set of the given columns.
func SetOf(ids ...expr.ColumnID) (s ColumnSet) {
	for _, id := range ids {
		s.Add(id)
	}
	return s
}

// Add puts a column in the set.
func (s *ColumnSet) Add(id expr.ColumnID) {
	for len(*s) <= int(id/64) {
		*s = append(*s, 0)
	}
	(*s)[id/64] |= 1 << (id % 64)
}

// Has reports whether a column is in the set.
func (s ColumnSet) Has(id expr.ColumnID) bool { return s.word(int(id/64))&(1<<(id%64)) != 0 }

func (s ColumnSet) word(i int) uint64 {
	if i < len(s) {
		return s[i]
	}
	return 0
}

// Union returns the columns that are in either set.
func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	union := make(ColumnSet, max(len(s), len(other)))
	for i := range union {
		union[i] = s.word(i) | other.word(i)
	}
	return union
}

// Minus returns the columns of s that are not in other.
func (s ColumnSet) Minus(other ColumnSet) ColumnSet {
	rest := make(ColumnSet, len(s))
	for i := range rest {
		rest[i] = s[i] &^ other.word(i)
	}
	return rest
}

// Meets reports whether the sets have a column in common.
func (s ColumnSet) Meets(other ColumnSet) bool {
	for i, word := range s {
		if word&other.word(i) != 0 {
			return true
		}
	}
	return false
}

// Within reports whether every column of s is in other.
func (s ColumnSet) Within(other ColumnSet) bool {
	for i, word := range s {
		if word&^other.word(i) != 0 {
			return false
		}
	}
	return true
}

// Empty reports whether the set has no column.
func (s ColumnSet) Empty() bool { return s.Within(nil) }

// IDs lists the columns in ascending order.
func (s ColumnSet) IDs() (ids []expr.ColumnID) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			ids = append(ids, expr.ColumnID(i*64+bits.TrailingZeros64(word)))
		}
	}
	return ids
}
