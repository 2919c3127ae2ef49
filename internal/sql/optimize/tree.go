package optimize

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// This file has the small questions that passes ask of nodes and expressions.

// eachSlot visits the place of every node, parents first and subqueries included. If visit
// replaces a node, the walk goes on into the replacement's inputs.
func eachSlot(slot *plan.Node, visit func(*plan.Node)) {
	visit(slot)
	for _, s := range subqueriesOf(*slot) {
		eachSlot(&s.Plan, visit)
	}
	for _, input := range (*slot).Inputs() {
		eachSlot(input, visit)
	}
}

func subqueriesOf(n plan.Node) (all []*plan.Subquery) {
	for _, e := range n.Exprs() {
		plan.EachSubquery(*e, func(s *plan.Subquery) { all = append(all, s) })
	}
	return all
}

// conditionsOf points at the conditions of a filter or a join, and is nil for any other node.
func conditionsOf(n plan.Node) *[]expr.Expr {
	switch n := n.(type) {
	case *plan.Filter:
		return &n.Conditions
	case *plan.Join:
		return &n.On
	}
	return nil
}

func is[T any](e expr.Expr) bool {
	_, ok := e.(T)
	return ok
}

func hasSubquery(e expr.Expr) bool { return expr.Contains(e, is[*plan.Subquery]) }

// copyable reports whether an expression may stand in two places.
func copyable(e expr.Expr) bool { return !hasSubquery(e) && !expr.Volatile(e) }

// isConstant reports whether an expression has one value for a whole execution, and needs no executor.
func isConstant(e expr.Expr) bool { return !expr.Contains(e, is[*expr.Column]) && copyable(e) }

func outputsOf(n plan.Node) plan.ColumnSet { return plan.SetOf(n.Outputs()...) }

func idsOf(columns []*expr.Column) (ids plan.ColumnSet) {
	for _, c := range columns {
		ids.Add(c.ID)
	}
	return ids
}

// partition returns the elements that pass a test, and the others. Both keep their order.
func partition[T any](all []T, test func(T) bool) (passed, others []T) {
	for _, x := range all {
		if test(x) {
			passed = append(passed, x)
		} else {
			others = append(others, x)
		}
	}
	return passed, others
}

func every[T any](all []T, test func(T) bool) bool {
	return !slices.ContainsFunc(all, func(x T) bool { return !test(x) })
}

// conjuncts returns the operands of an AND, or else the condition itself.
func conjuncts(e expr.Expr) []expr.Expr {
	if and, ok := e.(*expr.And); ok {
		return and.Operands
	}
	return []expr.Expr{e}
}

// substitute replaces columns outside subqueries. with returns nil for those that stay.
func substitute(e expr.Expr, with func(*expr.Column) expr.Expr) expr.Expr {
	return expr.Replace(e, func(e expr.Expr) expr.Expr {
		if c, ok := e.(*expr.Column); ok {
			return with(c)
		}
		return nil
	})
}

func withFilter(n plan.Node, conditions []expr.Expr) plan.Node {
	if len(conditions) == 0 {
		return n
	}
	return &plan.Filter{Input: n, Conditions: slices.Clone(conditions)}
}

func limitOne(n plan.Node) plan.Node {
	return &plan.Limit{Input: n, Count: &expr.Literal{Value: value.Int(1), T: types.Int64}}
}

// oneRow is the left side of a join that has nothing before it.
func oneRow() plan.Node { return &plan.Values{Rows: [][]expr.Expr{{}}} }

// equatedColumns returns the sides of an equality between two columns that may stand for each other.
func equatedColumns(e expr.Expr) (left, right *expr.Column, ok bool) {
	c, ok := e.(*expr.Comparison)
	if !ok || c.Op != expr.Equal {
		return nil, nil, false
	}
	left, leftOK := c.Left.(*expr.Column)
	right, rightOK := c.Right.(*expr.Column)
	return left, right, leftOK && rightOK && left.ID != right.ID && interchangeable(left.T, right.T)
}

// interchangeable reports whether values of two types compare with each other just as those of each
// do among themselves, and either can be an operand of a comparison that was built for the other.
func interchangeable(a, b sql.Type) bool {
	switch {
	case isInteger(a) && isInteger(b):
		return types.IsUnsigned(a) == types.IsUnsigned(b)
	case types.IsTextOnly(a) && types.IsTextOnly(b):
		return a.(sql.StringType).Collation() == b.(sql.StringType).Collation()
	}
	return a.Equals(b) && (types.IsDecimal(a) || types.IsTime(a) || types.IsBinaryType(a)) && !types.IsJSON(a)
}

func isInteger(t sql.Type) bool { return types.IsInteger(t) && !types.IsYear(t) }

func isExactNumber(t sql.Type) bool { return isInteger(t) || types.IsDecimal(t) }

// equalIsIdentical reports whether no expression can tell apart two values of a type that compare equal.
// That is not so of text ('a' and 'A'), nor of floats (0 and -0).
func equalIsIdentical(t sql.Type) bool { return isInteger(t) || types.IsTime(t) }

// equalsTie reports whether values of a type that compare equal also sort and group together. TIMESTAMPs are
// compared as the clocks read, and sorted by their instants, so they do not where the clocks can be set back.
func (o *optimizer) equalsTie(t sql.Type) bool {
	return !types.IsTimestampType(t) || !zone.Of(o.env.Ctx).Changes()
}

// repeatable reports whether a node yields the same rows whenever the outer columns that it reads are the same.
func repeatable(n plan.Node) bool {
	inside := map[*plan.CTE]bool{}
	same := !plan.Volatile(n)
	plan.Walk(n, func(n plan.Node) {
		switch n := n.(type) {
		case *plan.With:
			for _, cte := range n.CTEs {
				inside[cte] = true
			}
		case *plan.CTEScan:
			same = same && (inside[n.CTE] || !n.LastRound && isFixed(n.CTE))
		}
	})
	return same
}

// isFixed reports whether a CTE is sure to have the same rows for a whole execution. It does not
// follow a CTE into others, which could take exponential time, so it gives up on those that read any.
func isFixed(cte *plan.CTE) bool {
	body := &plan.With{Input: oneRow(), CTEs: []*plan.CTE{cte}}
	fixed := plan.OuterColumns(body).Empty() && !plan.Volatile(body)
	plan.Walk(body, func(n plan.Node) {
		if scan, ok := n.(*plan.CTEScan); ok && scan.CTE != cte {
			fixed = false
		}
	})
	return fixed
}
