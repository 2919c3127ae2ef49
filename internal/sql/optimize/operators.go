package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// searchOperator is search for all but scans and blocks of joins. The conditions are those that pushThrough let down.
func (o *optimizer) searchOperator(n plan.Node, conditions []expr.Expr, g goal) (c choice, ok bool) {
	switch n := n.(type) {
	case *plan.Filter:
		return o.search(n.Input, n.Conditions, g)
	case *plan.Project:
		return o.searchProject(n, conditions, g)
	case *plan.Distinct:
		return o.searchDistinct(n, conditions, g)
	case *plan.Group:
		return o.searchGroup(n, conditions, g)
	case *plan.With:
		return o.searchWith(n, conditions, g)
	case *plan.Materialize:
		if repeatable(n.Input) {
			return o.search(n.Input, conditions, g) // the join above decides afresh whether to keep the rows
		}
	}
	switch n := n.(type) {
	case *plan.Sort:
		c = o.searchSort(n, conditions, g.limit)
		if sortsFor(n, g) {
			return c, true
		}
	case *plan.Limit:
		c = o.searchLimit(n, g.limit)
	case *plan.Window:
		input := o.unordered(n.Input, conditions, 0)
		c = o.over(n, input, input.rows, input.rows, sortCost(input.rows, 0))
	case *plan.SetOp:
		c = o.searchSetOp(n, conditions, g.limit)
	default:
		c = o.searchInputs(n)
	}
	return c, c.single || !g.wantsOrder()
}

// input is search, through the memo if the goal allows.
func (o *optimizer) input(n plan.Node, conditions []expr.Expr, g goal) (choice, bool) {
	if g.wantsOrder() {
		return o.search(n, conditions, g)
	}
	return o.unordered(n, conditions, g.limit), true
}

func (o *optimizer) searchProject(n *plan.Project, conditions []expr.Expr, g goal) (choice, bool) {
	// The input's search drops a key that is not one of its columns, which is right only for a constant.
	keys := g.columns()
	varies := func(a plan.Assignment) bool {
		return keys.Has(a.ID) && (expr.Volatile(a.Value) || plan.Reads(a.Value).Meets(outputsOf(n)))
	}
	if slices.ContainsFunc(n.Computed, varies) {
		return choice{}, false
	}
	input, ok := o.input(n.Input, conditions, g)
	if !ok {
		return choice{}, false
	}
	handled := atMost(input.rows, g.limit)
	return o.over(n, input, input.rows, handled, handled*conditionCost), true
}

func (o *optimizer) searchDistinct(n *plan.Distinct, conditions []expr.Expr, g goal) (choice, bool) {
	input := o.unordered(n.Input, conditions, 0)
	groups := plausible(o.groups(n.Keys, input.rows, conditions))
	ofInput, ok := g.scaled(input.rows/groups), true
	if g.wantsOrder() || g.limit > 0 && !o.outOfEffort() {
		input, ok = o.search(n.Input, conditions, ofInput)
	}
	if !ok {
		return choice{}, false
	}
	handled := atMost(input.rows, ofInput.limit)
	c := o.over(n, input, groups, handled, handled*hashBuildCost)
	if loose, ok := o.searchLoose(n.Input, conditions, n.Keys, nil, g); ok {
		c = cheaper(c, o.over(n, loose, groups, loose.rows, 0), true)
	}
	return c, true
}

// searchSort drops the sort if its input can come in order for less.
func (o *optimizer) searchSort(n *plan.Sort, conditions []expr.Expr, limit float64) choice {
	input := o.unordered(n.Input, conditions, 0)
	sorted := o.over(n, input, input.rows, input.rows, sortCost(input.rows, limit))
	if !o.mayExplore(indexOrder) {
		return sorted
	}
	g := goal{limit: limit}
	for _, key := range n.Keys {
		if column, ok := key.Value.(*expr.Column); ok {
			g.order = append(g.order, sortKey{column.ID, key.Descending})
		} else if expr.Volatile(key.Value) || plan.Reads(key.Value).Meets(outputsOf(n)) {
			return sorted
		}
	}
	if input.single {
		return input
	}
	inOrder, ok := o.input(n.Input, conditions, g)
	return cheaper(sorted, inOrder, ok)
}

// sortsFor reports whether a sort's first keys are those of a goal.
func sortsFor(n *plan.Sort, g goal) bool {
	return g.together.Empty() && slices.EqualFunc(n.Keys[:min(len(n.Keys), len(g.order))], g.order, func(own plan.SortKey, wanted sortKey) bool {
		column, ok := own.Value.(*expr.Column)
		return ok && wanted == sortKey{column.ID, own.Descending}
	})
}

func (o *optimizer) searchLimit(n *plan.Limit, wanted float64) choice {
	count, offset := o.sampleOf(n.Count), o.sampleOf(n.Offset)
	taken := max(atMost(count, wanted)+offset, 1)
	if n == o.st.CountsFoundRows {
		taken = 0
	}
	input := o.unordered(n.Input, nil, taken)
	return o.over(n, input, min(input.rows, max(count, 1)), 1, 0)
}

func (o *optimizer) searchSetOp(n *plan.SetOp, conditions []expr.Expr, limit float64) choice {
	if n.Kind != plan.UnionAll {
		return o.searchInputs(n)
	}
	var all choice
	branches := make([]choice, len(n.Branches))
	for i, branch := range n.Branches {
		branches[i] = o.unordered(branch.Input, forBranch(conditions, n, branch), limit)
		all.rows += branches[i].rows
		all.cost += branches[i].cost
	}
	all.build = func(runs float64) plan.Node {
		for i, branch := range branches {
			n.Branches[i].Input = branch.build(runs)
		}
		return o.finish(n, all.rows, runs*all.rows)
	}
	return all
}

// guessedRows is the size of what cannot be measured: a JSON_TABLE, or a round of a recursion. guessedRounds is how many of those there are.
const (
	guessedRows   = 10
	guessedRounds = 10
)

func (o *optimizer) searchWith(n *plan.With, conditions []expr.Expr, g goal) (choice, bool) {
	var cost float64
	var builds []func(runs float64)
	for _, cte := range n.CTEs {
		var rows float64
		for i, branch := range cte.Branches() {
			c, rounds := o.unordered(branch.Input, nil, 0), 1.0
			if i > 0 {
				rounds = guessedRounds
			}
			rows += c.rows * rounds
			cost += (c.cost + c.rows) * rounds
			builds = append(builds, func(runs float64) { branch.Input = c.build(runs * rounds) })
		}
		o.cteRows[cte] = rows
	}
	input, ok := o.input(n.Input, conditions, g)
	if !ok {
		return choice{}, false
	}
	c := o.over(n, input, input.rows, input.rows, cost)
	buildInput := c.build
	c.build = func(runs float64) plan.Node {
		for _, build := range builds {
			build(runs)
		}
		return buildInput(runs)
	}
	return c, true
}

// searchInputs optimises each input of a node on its own, and leaves the node as it is.
func (o *optimizer) searchInputs(n plan.Node) choice {
	c := choice{rows: 1}
	switch n := n.(type) {
	case *plan.Values:
		c.rows, c.single = plausible(float64(len(n.Rows))), len(n.Rows) <= 1
	case *plan.JSONTable:
		c.rows = guessedRows
	case *plan.CTEScan:
		c.rows = guessedRows
		if rows, known := o.cteRows[n.CTE]; known && !n.LastRound {
			c.rows = plausible(rows)
		}
	}
	var inputs []choice
	for _, slot := range n.Inputs() {
		input := o.unordered(*slot, nil, 0)
		inputs = append(inputs, input)
		c.rows, c.cost = max(c.rows, input.rows), c.cost+input.cost
	}
	c.cost += c.rows
	c.build = func(runs float64) plan.Node {
		for i, slot := range n.Inputs() {
			*slot = inputs[i].build(runs)
		}
		return o.finish(n, c.rows, runs*c.rows)
	}
	return c
}
