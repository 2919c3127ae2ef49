package optimize

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// searchGroup chooses between hashing the groups and streaming them from an input that has each group's rows together.
func (o *optimizer) searchGroup(n *plan.Group, conditions []expr.Expr, g goal) (choice, bool) {
	input := o.unordered(n.Input, conditions, 0)
	if len(n.Keys) == 0 {
		total := o.over(n, input, 1, input.rows, input.rows*conditionCost)
		total.single = true
		probes, ok := o.searchExtremes(n)
		return cheaper(total, probes, ok), true
	}
	groups := plausible(o.groups(n.Keys, input.rows, conditions))
	hashed := o.over(n, input, groups, input.rows, startCost+input.rows*hashProbeCost+groups*hashBuildCost)
	hashed.single = input.single && n.Rollup == 0
	if n.Rollup != 0 || !o.mayExplore(streamingGroups) {
		return hashed, !g.wantsOrder()
	}
	streamed, ok := o.searchStreaming(n, conditions, g.scaled(input.rows/groups), groups)
	if g.wantsOrder() {
		return streamed, ok
	}
	return cheaper(hashed, streamed, ok), true
}

func (o *optimizer) searchStreaming(n *plan.Group, conditions []expr.Expr, g goal, groups float64) (choice, bool) {
	// Once the order has named every key no two groups tie, so the rest of it never counts.
	keys := idsOf(n.Keys)
	unsorted := keys
	for i, key := range g.order {
		if unsorted.Empty() {
			g.order = g.order[:i]
			break
		}
		if !keys.Has(key.id) {
			return choice{}, false
		}
		unsorted = unsorted.Minus(plan.SetOf(key.id))
	}
	if !g.together.Empty() && !(g.together.Within(keys) && unsorted.Within(g.together)) {
		return choice{}, false
	}
	g.together = unsorted
	input, ok := o.search(n.Input, conditions, g)
	if !ok {
		return choice{}, false
	}
	handled := atMost(input.rows, g.limit)
	c := o.over(n, input, groups, handled, handled*conditionCost)
	build := c.build
	c.build = func(runs float64) plan.Node {
		n.Streaming = true
		return build(runs)
	}
	return c, true
}

// maxExtremes bounds the aggregates for each of which an index is probed.
const maxExtremes = 8

// searchExtremes answers a query of nothing but MIN and MAX by reading one row for each, from one end of an index.
func (o *optimizer) searchExtremes(n *plan.Group) (choice, bool) {
	if !o.mayExplore(minMax) || !o.aggregatesOnly[n] || len(n.Aggregates) == 0 || len(n.Aggregates) > maxExtremes || plan.Volatile(n) {
		return choice{}, false
	}
	if len(n.Aggregates) == 1 {
		return o.searchExtreme(n.Aggregates[0], n.Input)
	}
	var all choice
	for _, call := range n.Aggregates {
		input, renamed, ok := o.copyOfScan(n.Input)
		if !ok || len(call.Args) != 1 {
			return choice{}, false
		}
		aggregate := *call.Aggregate
		aggregate.Args = []expr.Expr{renamed(call.Args[0])}
		call.Aggregate = &aggregate
		probe, ok := o.searchExtreme(call, input)
		if !ok {
			return choice{}, false
		}
		if before := all; before.build == nil {
			all = probe
		} else {
			all.cost += probe.cost
			all.build = func(runs float64) plan.Node {
				return o.finish(&plan.Join{Left: before.build(runs), Right: probe.build(runs)}, 1, runs)
			}
		}
	}
	return all, true
}

func (o *optimizer) searchExtreme(call plan.AggregateCall, from plan.Node) (choice, bool) {
	if call.Name != "min" && call.Name != "max" {
		return choice{}, false
	}
	// MIN and MAX compare an ENUM or a SET as text, and an index has them by number.
	column, ok := call.Args[0].(*expr.Column)
	if !ok || types.IsEnum(column.T) || types.IsSet(column.T) {
		return choice{}, false
	}
	var known []expr.Expr
	if column.Null {
		known = append(known, expr.Negate(&expr.IsNull{Operand: column}))
	}
	input, ok := o.search(from, known, goal{order: []sortKey{{column.ID, call.Name == "max"}}, limit: 1})
	if !ok {
		return choice{}, false
	}
	first := &plan.Limit{Count: &expr.Literal{Value: int64(1), T: types.Int64}}
	c := o.over(&plan.Group{Aggregates: []plan.AggregateCall{call}}, o.over(first, input, 1, 1, 0), 1, 1, 0)
	c.single = true
	return c, true
}

// copyOfScan copies a scan, perhaps with a filter, under new column IDs. renamed rewrites an expression to read those.
func (o *optimizer) copyOfScan(n plan.Node) (_ plan.Node, renamed func(expr.Expr) expr.Expr, ok bool) {
	var conditions []expr.Expr
	if filter, ok := n.(*plan.Filter); ok {
		n, conditions = filter.Input, slices.Clone(filter.Conditions)
	}
	original, ok := n.(*plan.Scan)
	if !ok || original.RowKey != 0 || !every(conditions, copyable) {
		return nil, nil, false
	}
	scan := *original
	scan.Columns = slices.Clone(scan.Columns)
	ids := map[expr.ColumnID]expr.ColumnID{}
	for i, c := range scan.Columns {
		ids[c.ID] = o.st.NewColumn()
		scan.Columns[i].ID, o.origins[ids[c.ID]] = ids[c.ID], o.origins[c.ID]
	}
	renamed = func(e expr.Expr) expr.Expr {
		return substitute(e, func(c *expr.Column) expr.Expr {
			if ids[c.ID] == 0 {
				return nil
			}
			other := *c
			other.ID = ids[c.ID]
			return &other
		})
	}
	for i, c := range conditions {
		conditions[i] = renamed(c)
	}
	return withFilter(&scan, conditions), renamed, true
}
