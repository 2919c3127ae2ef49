package exec

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// A bad value in a condition, such as a division by zero, fails a strict write only if no other condition rejects the row.
// That must not depend on the order in which the plan checks them. So a condition that meets one passes the row
// on, with a doubt in a column of its own, and the last of the filters and joins above it fails on any doubt that gets there.

// doubting is a node's part in that.
type doubting struct {
	own     expr.ColumnID // where its expressions leave their doubt, or 0 if they must not doubt
	carried columns       // the doubts that it yields
	settled columns       // the doubts that it fails on, in a row that meets its conditions
	decides bool          // it computes a column that a join may search by, and so cannot be the first to doubt a row
}

func (c *compiler) allowDoubtsInWrite(root plan.Node) {
	if with, ok := root.(*plan.With); ok {
		root = with.Input
	}
	if write, ok := root.(*plan.Write); ok && !write.Ignore {
		c.doubts, c.doubtOf = map[plan.Node]doubting{}, map[expr.ColumnID]expr.ColumnID{}
	}
}

// placeDoubts makes a filter or a join the last for those under it, unless one above is. A row in doubt must cause no effect.
func (c *compiler) placeDoubts(n plan.Node) {
	switch n.(type) {
	case *plan.Filter, *plan.Join:
		if _, placed := c.doubts[n]; c.doubts != nil && !placed && !plan.Volatile(n) {
			d := c.doubtsUnder(n, plan.ColumnSet{})
			c.doubts[n] = doubting{own: d.own, settled: slices.Concat(d.settled, d.carried)}
		}
	}
}

// doubtsUnder is given the columns that anything but a condition reads on the way to the last filter or join.
func (c *compiler) doubtsUnder(n plan.Node, above plan.ColumnSet) (d doubting) {
	read := above
	for _, e := range n.Exprs() {
		if !slices.Contains(conditionsOf(n), *e) {
			read = read.Union(plan.Reads(*e))
		}
	}
	withOwn := func(input plan.Node) columns {
		d.own = expr.ColumnID(c.program.columns)
		c.program.columns++
		return slices.Concat(c.doubtsUnder(input, read).carried, columns{d.own})
	}
	switch n := n.(type) {
	case *plan.Prefetch, *plan.Materialize, *plan.Sort, *plan.Distinct:
		d.carried = c.doubtsUnder(*n.Inputs()[0], read).carried
	case *plan.Project:
		d.carried = withOwn(n.Input)
		for _, a := range n.Computed {
			d.decides, c.doubtOf[a.ID] = d.decides || above.Has(a.ID), d.own
		}
	case *plan.Filter:
		d.carried = withOwn(n.Input)
	case *plan.Join:
		if n.Kind != plan.FullJoin {
			d.carried = c.doubtsUnder(n.Left, read.Union(plan.OuterColumns(n.Right))).carried
		}
		if n.Kind == plan.InnerJoin {
			d.carried = slices.Concat(d.carried, withOwn(n.Right))
		} else { // a match in doubt would decide which rows there are
			d.settled = withOwn(n.Right)
		}
	default:
		return d
	}
	c.doubts[n] = d
	return d
}

func conditionsOf(n plan.Node) []expr.Expr {
	switch n := n.(type) {
	case *plan.Filter:
		return n.Conditions
	case *plan.Join:
		return n.On
	}
	return nil
}

// test is the conditions of a filter or a join.
type test struct {
	doubting
	conditions []expr.Expr
	inherited  []columns // for each condition, the doubts about the computed columns that it reads
}

func (c *compiler) testOf(n plan.Node) test {
	t := test{doubting: c.doubts[n], conditions: conditionsOf(n)}
	for i := 0; i < len(t.conditions) && t.own != 0; i++ {
		var inherited columns
		for _, id := range plan.Reads(t.conditions[i]).IDs() {
			if doubt := c.doubtOf[id]; slices.Contains(t.carried, doubt) || slices.Contains(t.settled, doubt) {
				inherited = append(inherited, doubt)
			}
		}
		t.inherited = append(t.inherited, inherited)
	}
	return t
}

func firstDoubt(x *execution, among columns) value.Value {
	for _, id := range among {
		if doubt := x.Columns[id]; !doubt.IsNull() {
			return doubt
		}
	}
	return value.Null
}

func (t *test) passes(x *execution) (bool, error) {
	if t.own == 0 {
		return allHold(x, t.conditions)
	}
	var first value.Value
	for i, condition := range t.conditions {
		holds, doubt, err := expr.HoldsOrDoubts(x.Env, condition)
		if doubt = either(doubt, firstDoubt(x, t.inherited[i])); err != nil || !holds && doubt.IsNull() {
			return false, err
		}
		first = either(first, doubt)
	}
	x.Columns[t.own] = first
	if doubt := firstDoubt(x, t.settled); !doubt.IsNull() {
		return false, expr.ErrorOfDoubt(doubt)
	}
	return true, nil
}

// compute gives a row the columns of a Project. A view's are computed before a join has chosen its rows.
func (d *doubting) compute(x *execution, computed []plan.Assignment) (err error) {
	if d.own != 0 {
		x.Columns[d.own] = value.Null
	}
	mayDoubt := d.own != 0 && (!d.decides || !firstDoubt(x, d.carried).IsNull())
	for _, c := range computed {
		var v, doubt value.Value
		if mayDoubt {
			v, doubt, err = expr.EvalOrDoubt(x.Env, c.Value)
			x.Columns[d.own] = either(x.Columns[d.own], doubt)
		} else {
			v, err = c.Value.Eval(x.Env)
		}
		if err != nil {
			return err
		}
		x.Columns[c.ID] = v
	}
	return nil
}

// either returns the first of two doubts, if there is one.
func either(a, b value.Value) value.Value {
	if a.IsNull() {
		return b
	}
	return a
}
