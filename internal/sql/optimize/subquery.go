package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// unnestSubqueries turns the IN, ANY, ALL and EXISTS among a filter's conjuncts into semi- and anti-joins,
// so that the search can place them among the other joins, hash them, or start from them.
func (o *optimizer) unnestSubqueries() {
	eachSlot(&o.st.Root, func(slot *plan.Node) {
		if join, ok := (*slot).(*plan.Join); ok && join.Kind == plan.InnerJoin && slices.ContainsFunc(join.On, o.isUnnestable) {
			var tests []expr.Expr
			tests, join.On = partition(join.On, o.isUnnestable)
			*slot = withFilter(join, tests)
		}
		filter, ok := (*slot).(*plan.Filter)
		if !ok || slices.ContainsFunc(filter.Conditions, expr.Volatile) {
			return
		}
		tests, others := partition(filter.Conditions, o.isUnnestable)
		if len(tests) == 0 || len(tests) > maxUnits {
			return
		}
		*slot = withFilter(filter.Input, others)
		for _, test := range tests {
			s, kind := o.asSemiJoin(test)
			join := &plan.Join{Kind: kind, Left: *slot, Right: withoutDecoration(s.Plan)}
			join.On = liftCorrelated(&join.Right, outputsOf(join.Left))
			if s.Value != nil {
				join.On = append(join.On, conjuncts(s.Value)...)
			}
			*slot = join
		}
	})
}

func (o *optimizer) isUnnestable(c expr.Expr) bool {
	s, _ := o.asSemiJoin(c)
	return s != nil
}

// asSemiJoin returns the subquery of a condition that a join can stand for, or nil.
func (o *optimizer) asSemiJoin(c expr.Expr) (*plan.Subquery, plan.JoinKind) {
	kind := plan.SemiJoin
	if not, ok := c.(*expr.Not); ok {
		c, kind = not.Operand, plan.AntiJoin
	}
	s, ok := c.(*plan.Subquery)
	// NOT IN rejects a row whose comparison is NULL, where an anti-join would pass it.
	if !ok || s.Kind == plan.Scalar || s.Volatile() || kind == plan.AntiJoin && o.mayBeNull(s) {
		return nil, 0
	}
	if s.Kind == plan.Exists {
		s.Plan = withoutLimit(s.Plan)
	}
	return s, kind
}

// mayBeNull does not trust a column's word in a statement whose totals make NULLs of any column.
func (o *optimizer) mayBeNull(s *plan.Subquery) bool {
	return s.Nullable() || s.Kind == plan.Any && !o.rolledUp.Empty()
}

// withoutLimit drops the LIMIT 1 that applications put inside EXISTS.
func withoutLimit(n plan.Node) plan.Node {
	if limit, ok := n.(*plan.Limit); ok && limit.Offset == nil {
		if count, ok := expr.Constant(limit.Count); ok && asNumber(count) >= 1 {
			return limit.Input
		}
	}
	return n
}

// withoutDecoration drops the sorting and the removal of duplicates that a test for existence cannot see.
func withoutDecoration(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Sort:
		return withoutDecoration(n.Input)
	case *plan.Distinct:
		if every(n.Keys, func(c *expr.Column) bool { return equalIsIdentical(c.T) }) {
			return withoutDecoration(n.Input)
		}
	}
	return n
}

// liftCorrelated removes from the top of a subquery the conditions that read the outer columns, and returns them.
// Columns pass through a Project, so the conditions can be checked above one as they are.
func liftCorrelated(slot *plan.Node, outer plan.ColumnSet) (lifted []expr.Expr) {
	correlated := func(c expr.Expr) bool { return plan.Reads(c).Meets(outer) && !hasSubquery(c) }
	var own []expr.Expr
	switch n := (*slot).(type) {
	case *plan.Project:
		return liftCorrelated(&n.Input, outer)
	case *plan.Filter:
		lifted = liftCorrelated(&n.Input, outer)
		own, n.Conditions = partition(n.Conditions, correlated)
		if len(n.Conditions) == 0 {
			*slot = n.Input
		}
	case *plan.Join:
		if n.Kind != plan.FullJoin {
			lifted = liftCorrelated(&n.Left, outer)
		}
		if n.Kind == plan.InnerJoin {
			own, n.On = partition(n.On, correlated)
		}
	}
	return append(lifted, own...)
}

// subqueryChoices are the ways to run a subquery that stays inside an expression.
type subqueryChoices struct {
	whole choice
	// probe, if there is one, looks only for a row that makes an IN or an ANY true.
	probe *choice
	// test is the subquery's Value for the probe's rows. If it is nil, any row makes the subquery true.
	test  expr.Expr
	outer plan.ColumnSet
	built bool
}

func (o *optimizer) choicesFor(s *plan.Subquery) *subqueryChoices {
	if known := o.subqueries[s]; known != nil {
		return known
	}
	c := &subqueryChoices{outer: plan.OuterColumns(s.Plan)}
	o.subqueries[s] = c
	if s.Kind == plan.Exists {
		c.whole = o.unordered(s.Plan, nil, 1)
		return c
	}
	c.whole = o.unordered(s.Plan, nil, 0)
	if s.Kind != plan.Any || !o.mayExplore(subqueryProbes) || s.Volatile() {
		return c
	}
	if o.nullIsFalse[s] || !o.mayBeNull(s) {
		c.probe = new(o.unordered(s.Plan, conjuncts(s.Value), 1))
	} else {
		c.probe, c.test = o.probeWithNulls(s)
	}
	return c
}

// probeWithNulls narrows x IN (SELECT y ...) to three rows, which give the same answer as all: one in which y = x,
// one in which y is NULL, and, if x is NULL, any. It returns nil if it cannot.
func (o *optimizer) probeWithNulls(s *plan.Subquery) (*choice, expr.Expr) {
	comparison, ok := s.Value.(*expr.Comparison)
	if !ok || !copyable(comparison) || !canCopy(s.Plan) || !o.rolledUp.Empty() {
		return nil, nil
	}
	x, own := comparison.Left, outputsOf(s.Plan)
	y, ok := comparison.Right.(*expr.Column)
	if !ok || !own.Has(y.ID) || plan.Reads(x).Meets(own) {
		return nil, nil
	}
	found := *y
	found.ID = o.st.NewColumn()
	union := &plan.SetOp{Columns: []*expr.Column{&found}}
	for _, condition := range []expr.Expr{comparison, &expr.IsNull{Operand: y}, &expr.IsNull{Operand: x}} {
		if test, ok := condition.(*expr.IsNull); !ok || test.Operand.Nullable() {
			c := o.newCopier()
			rows := c.node(withFilter(s.Plan, []expr.Expr{condition}))
			union.Branches = append(union.Branches, plan.Branch{Input: limitOne(rows), Values: []expr.Expr{c.expression(y)}})
		}
	}
	return new(o.unordered(union, nil, 0)), comparison.WithChildren([]expr.Expr{x, &found})
}

// cheapest returns the cost of some evaluations, and whether they are to probe.
func (c *subqueryChoices) cheapest(evaluations float64) (cost float64, probes bool) {
	cost = c.whole.cost * evaluations
	if c.outer.Empty() {
		cost = c.whole.cost + c.whole.rows*hashBuildCost + evaluations*hashProbeCost
	}
	if c.probe != nil && c.probe.cost*evaluations < cost {
		return c.probe.cost * evaluations, true
	}
	return cost, false
}

// evaluationCost is the cost of the subqueries in an expression.
func (o *optimizer) evaluationCost(e expr.Expr, evaluations float64) (total float64) {
	plan.EachSubquery(e, func(s *plan.Subquery) {
		cost, _ := o.choicesFor(s).cheapest(evaluations)
		total += cost
	})
	return total
}

// buildSubquery gives a subquery the plan that is cheapest for so many evaluations.
func (o *optimizer) buildSubquery(s *plan.Subquery, evaluations float64) {
	c := o.choicesFor(s)
	if c.built {
		return
	}
	c.built = true
	switch _, probes := c.cheapest(evaluations); {
	case probes:
		s.Plan, s.Value = c.probe.build(evaluations), c.test
		if c.test == nil {
			s.Kind = plan.Exists
		}
	case c.outer.Empty():
		s.Plan = c.whole.build(1)
	default:
		s.Plan = c.whole.build(evaluations)
	}
}

// cacheSubqueries lets the executor keep the rows of each subquery that does not depend on the row that it is evaluated for.
func (o *optimizer) cacheSubqueries() {
	plan.Walk(o.st.Root, func(n plan.Node) {
		subqueries := subqueriesOf(n)
		if len(subqueries) == 0 {
			return
		}
		row := outputsOf(n)
		for _, input := range n.Inputs() {
			row = row.Union(outputsOf(*input))
		}
		for _, s := range subqueries {
			s.Cached = !plan.OuterColumns(s.Plan).Meets(row) && repeatable(s.Plan) && !s.Volatile()
		}
	})
}
