package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// prune removes the columns that nothing reads, and the work that computes them.
func (o *optimizer) prune() {
	p := &pruner{o: o}
	for _, result := range o.st.Results {
		p.read.Add(result.Value.ID)
	}
	p.node(&o.st.Root)
}

// pruner visits whatever can read a column before the node that defines it, so one set serves the whole statement.
type pruner struct {
	o    *optimizer
	read plan.ColumnSet
}

func (p *pruner) expression(e expr.Expr) {
	expr.Walk(e, func(e expr.Expr) bool {
		switch e := e.(type) {
		case *expr.Column:
			p.read.Add(e.ID)
		case *plan.Subquery:
			if e.Value != nil {
				p.expression(e.Value)
			}
			p.node(&e.Plan)
		}
		return true
	})
}

func (p *pruner) needless(id expr.ColumnID, operands ...expr.Expr) bool {
	return !p.read.Has(id) && !slices.ContainsFunc(operands, expr.Volatile)
}

func (p *pruner) node(slot *plan.Node) {
	switch n := (*slot).(type) {
	case *plan.Scan:
		n.Columns = slices.DeleteFunc(n.Columns, func(c plan.ScanColumn) bool { return p.needless(c.ID) })
	case *plan.Project:
		p.project(slot, n)
		return
	case *plan.With:
		p.with(n)
		return
	case *plan.Group:
		n.Aggregates = slices.DeleteFunc(n.Aggregates, func(a plan.AggregateCall) bool { return p.needless(a.ID, a.Args...) })
		p.o.aggregatesOnly[n] = !p.read.Meets(outputsOf(n.Input))
		p.read = p.read.Union(idsOf(n.Keys))
	case *plan.Distinct:
		p.read = p.read.Union(idsOf(n.Keys))
	case *plan.SetOp:
		p.setOp(n)
	case *plan.Join:
		if p.o.may(unusedJoins) && n.Kind == plan.LeftJoin && !p.read.Meets(outputsOf(n.Right)) && p.o.matchesAtMostOnce(n) {
			*slot = n.Left
			p.node(slot)
			return
		}
	}
	for _, e := range (*slot).Exprs() {
		p.expression(*e)
	}
	for _, input := range slices.Backward((*slot).Inputs()) {
		p.node(input)
	}
}

func (p *pruner) project(slot *plan.Node, n *plan.Project) {
	var kept []plan.Assignment
	for _, a := range slices.Backward(n.Computed) {
		if !p.needless(a.ID, a.Value) {
			kept = append(kept, a)
			p.expression(a.Value)
		}
	}
	slices.Reverse(kept)
	n.Computed = kept
	p.node(&n.Input)
	if len(kept) == 0 {
		*slot = n.Input
	}
}

func (p *pruner) with(n *plan.With) {
	p.node(&n.Input)
	for _, e := range n.Exprs() {
		p.expression(*e)
	}
	for _, input := range n.Inputs()[1:] {
		p.node(input)
	}
}

// setOp prunes a UNION ALL. The other operations compare whole rows.
func (p *pruner) setOp(n *plan.SetOp) {
	if n.Kind != plan.UnionAll {
		return
	}
	for i, column := range slices.Backward(n.Columns) {
		if every(n.Branches, func(b plan.Branch) bool { return p.needless(column.ID, b.Values[i]) }) {
			n.Columns = slices.Concat(n.Columns[:i], n.Columns[i+1:])
			for j, b := range n.Branches {
				n.Branches[j].Values = slices.Concat(b.Values[:i], b.Values[i+1:])
			}
		}
	}
}

// matchesAtMostOnce reports whether a join's conditions fix a unique key of the table on its right,
// and reading that table has no other effect.
func (o *optimizer) matchesAtMostOnce(join *plan.Join) bool {
	scan, ok := join.Right.(*plan.Scan)
	if !ok || scan.Access.Mode != txn.Plain || slices.ContainsFunc(join.On, expr.Volatile) {
		return false
	}
	terms := o.termsOf(scan, join.On)
	return slices.ContainsFunc(scan.Table.Schema().Indexes, func(index *plan.Index) bool {
		r, _ := rangeOf(index, terms)
		return index.FindsOne(r) && !index.MayRepeat && o.trusts(scan, index, nil)
	})
}

// deferProjections moves the computing of a select list above its LIMIT, so that it is done only for the rows that are returned.
func (o *optimizer) deferProjections() {
	eachSlot(&o.st.Root, func(slot *plan.Node) {
		limit, ok := (*slot).(*plan.Limit)
		if !ok {
			return
		}
		below := &limit.Input
		var needed plan.ColumnSet
		if sort, ok := limit.Input.(*plan.Sort); ok {
			below = &sort.Input
			for _, key := range sort.Keys {
				needed = needed.Union(plan.Reads(key.Value))
			}
		}
		project, ok := (*below).(*plan.Project)
		if !ok || slices.ContainsFunc(project.Computed, func(a plan.Assignment) bool { return expr.Volatile(a.Value) }) {
			return
		}
		for _, a := range slices.Backward(project.Computed) {
			if needed.Has(a.ID) {
				needed = needed.Union(plan.Reads(a.Value))
			}
		}
		var deferred []plan.Assignment
		project.Computed, deferred = partition(project.Computed, func(a plan.Assignment) bool { return needed.Has(a.ID) })
		if len(project.Computed) == 0 {
			*below = project.Input
		}
		if len(deferred) > 0 {
			*slot = &plan.Project{Input: limit, Computed: deferred}
		}
	})
}
