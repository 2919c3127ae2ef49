package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// normalizeConditions splits the conditions of filters and joins into as many conjuncts as it can,
// with NOT at the leaves. Conjuncts keep their order, so each still guards those after it.
func (o *optimizer) normalizeConditions() {
	plan.Walk(o.st.Root, func(n plan.Node) {
		if conditions := conditionsOf(n); conditions != nil {
			*conditions = o.normalizeAll(*conditions, false)
		}
	})
}

// normalizeAll returns conjuncts that all hold just when all the given ones, or all their negations, do.
func (o *optimizer) normalizeAll(conditions []expr.Expr, negated bool) (all []expr.Expr) {
	for _, c := range conditions {
		all = append(all, o.normalize(c, negated)...)
	}
	return all
}

func (o *optimizer) normalize(e expr.Expr, negated bool) []expr.Expr {
	switch e := e.(type) {
	case *expr.Not:
		return o.normalize(e.Operand, !negated)
	case *expr.And:
		if negated {
			return o.normalizeOr(e.Operands, true)
		}
		return o.normalizeAll(e.Operands, false)
	case *expr.Or:
		if negated {
			return o.normalizeAll(e.Operands, true)
		}
		return o.normalizeOr(e.Operands, false)
	case *expr.Comparison:
		if opposite, ok := opposites[e.Op]; ok && negated {
			inverse := *e
			inverse.Op = opposite
			return []expr.Expr{&inverse}
		}
	case *plan.Subquery:
		o.nullIsFalse[e] = !negated
	}
	if negated {
		e = expr.Negate(e)
	}
	return []expr.Expr{e}
}

var opposites = map[expr.Op]expr.Op{
	expr.Equal: expr.NotEqual, expr.NotEqual: expr.Equal,
	expr.Less: expr.GreaterOrEqual, expr.GreaterOrEqual: expr.Less,
	expr.Greater: expr.LessOrEqual, expr.LessOrEqual: expr.Greater,
}

func (o *optimizer) normalizeOr(operands []expr.Expr, negated bool) []expr.Expr {
	var arms [][]expr.Expr
	for _, operand := range operands {
		arm := o.normalize(operand, negated)
		if slices.ContainsFunc(arm, o.neverHolds) && !slices.ContainsFunc(arm, expr.Volatile) {
			continue
		}
		if or, ok := only(arm).(*expr.Or); ok {
			for _, nested := range or.Operands {
				arms = append(arms, conjuncts(nested))
			}
		} else {
			arms = append(arms, arm)
		}
	}
	if len(arms) == 1 {
		return arms[0]
	}
	common := factorOut(arms)
	disjuncts := make([]expr.Expr, len(arms))
	for i, arm := range arms {
		disjuncts[i] = expr.AllOf(arm...)
	}
	return append(common, expr.AnyOf(disjuncts...))
}

func only(all []expr.Expr) expr.Expr {
	if len(all) != 1 {
		return nil
	}
	return all[0]
}

// neverHolds reports whether a condition inside an OR is constant and not true. Applications write
// optional filters as (? = 0 OR a = ?), which can use an index only once the first half has gone.
// The plan is then made for the values of those parameters, whichever way the condition turns out.
func (o *optimizer) neverHolds(c expr.Expr) bool {
	if !isConstant(c) || !expr.Deterministic(c) {
		return false
	}
	if test, ok := c.(*expr.IsNull); ok && !test.Operand.Nullable() {
		return true
	}
	var holds bool
	var err error
	warned := quietly(o.env, func() { holds, err = expr.Holds(o.env, c) })
	if err != nil || warned {
		return false
	}
	expr.Walk(c, func(e expr.Expr) bool {
		expr.Constant(e)
		return true
	})
	return !holds
}

// maxFactors bounds the conjuncts that are looked for in every arm of an OR.
const maxFactors = 16

// factorOut removes the comparisons of two columns that every arm of an OR has, and returns them. Those
// are what joins need, and they cannot fail. To compare any with a parameter in it would pin that.
func factorOut(arms [][]expr.Expr) (common []expr.Expr) {
	if len(arms) == 0 {
		return nil
	}
	for _, c := range arms[0][:min(len(arms[0]), maxFactors)] {
		if !is[*expr.Comparison](c) || !every(c.Children(), is[*expr.Column]) {
			continue
		}
		same := func(other expr.Expr) bool { return expr.Same(c, other) }
		if every(arms, func(arm []expr.Expr) bool { return slices.ContainsFunc(arm, same) }) {
			common = append(common, c)
			for i, arm := range arms {
				_, arms[i] = partition(arm, same)
			}
		}
	}
	return common
}

// simplifyOuterJoins turns a left join into an inner one if a condition above it rejects its rows of NULLs.
func (o *optimizer) simplifyOuterJoins() { simplifyOuterJoins(o.st.Root, nil) }

// simplifyOuterJoins takes the conditions that each row of n must meet in order to matter.
func simplifyOuterJoins(n plan.Node, above []expr.Expr) {
	for _, s := range subqueriesOf(n) {
		simplifyOuterJoins(s.Plan, nil)
	}
	if slices.ContainsFunc(n.Exprs(), func(e *expr.Expr) bool { return expr.Volatile(*e) }) {
		above = nil // it must go on seeing the rows that are rejected later
	}
	switch n := n.(type) {
	case *plan.Filter:
		if !slices.ContainsFunc(n.Conditions, expr.Volatile) {
			above = slices.Concat(above, n.Conditions)
		}
	case *plan.Join:
		if n.Kind == plan.LeftJoin {
			right := outputsOf(n.Right)
			if slices.ContainsFunc(above, func(c expr.Expr) bool { return expr.RejectsNull(c, right.Has) }) {
				n.Kind = plan.InnerJoin
			}
		}
		left, right := above, n.On
		switch n.Kind {
		case plan.InnerJoin, plan.SemiJoin:
			left = slices.Concat(above, n.On)
			right = left
		case plan.FullJoin:
			left, right = nil, nil
		}
		simplifyOuterJoins(n.Left, left)
		simplifyOuterJoins(n.Right, right)
		return
	case *plan.Project, *plan.Sort:
	default:
		above = nil
	}
	for _, input := range n.Inputs() {
		simplifyOuterJoins(*input, above)
	}
}
