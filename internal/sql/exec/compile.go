package exec

import (
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

type compiler struct {
	statement *plan.Statement
	options   Options
	program   *Program
	ctes      map[*plan.CTE]*cte
	err       error // the first

	// These are nil unless the statement writes: see doubt.go.
	doubts  map[plan.Node]doubting
	doubtOf map[expr.ColumnID]expr.ColumnID // by computed column

	// These describe where the node that is being compiled stands.
	repeated bool         // it may run many times
	limited  bool         // a Limit may take only its first few rows
	filter   *plan.Filter // the last that was begun
}

func (c *compiler) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *compiler) newSlot() int {
	c.program.slots++
	return c.program.slots - 1
}

// compile returns the operator of a node. Of its outputs, only those in above are read once it has yielded.
func (c *compiler) compile(n plan.Node, above plan.ColumnSet) operator {
	defer func(repeated, limited bool) { c.repeated, c.limited = repeated, limited }(c.repeated, c.limited)
	if with, ok := n.(*plan.With); ok {
		c.declare(with)
	}
	below := above
	for _, e := range n.Exprs() {
		below = below.Union(plan.Reads(*e))
	}
	c.compileSubqueries(n)
	c.placeDoubts(n)
	op := c.build(n, above, below)
	if c.options.Measured != nil {
		c.options.Measured[n] = new(plan.Measurement)
		return measured(op, c.options.Measured[n])
	}
	return op
}

// build is also given below, which adds the columns that the node's own expressions read.
func (c *compiler) build(n plan.Node, above, below plan.ColumnSet) operator {
	switch n := n.(type) {
	case *plan.Scan:
		if c.filter != nil && c.filter.Input == n {
			return c.scan(n, c.filter)
		}
		return c.scan(n, nil)
	case *plan.Values:
		return values(n)
	case *plan.JSONTable:
		return c.jsonTable(n)
	case *plan.Filter:
		return c.compileFilter(n, below)
	case *plan.Project:
		return project(n, c.doubts[n], c.compileFor(n.Exprs(), n.Input, below))
	case *plan.Limit:
		return c.limit(n, below)
	case *plan.Join:
		return c.join(n, above, below)
	case *plan.Prefetch:
		return c.prefetch(n, above)
	case *plan.Sort:
		return c.sort(n, above, below)
	case *plan.Distinct:
		return c.distinct(n, above)
	case *plan.Group:
		return c.group(n, above, below)
	case *plan.Window:
		return c.window(n, above, below)
	case *plan.SetOp:
		return c.setOp(n)
	case *plan.With:
		return c.with(n, above)
	case *plan.CTEScan:
		return c.cteScan(n)
	case *plan.Materialize:
		return c.materialize(n.Input, above, 0)
	case *plan.Write:
		return c.write(n, below)
	}
	c.fail(fmt.Errorf("exec: no operator for %T", n))
	return nil
}

// compileFilter leaves the conditions to a table that is directly below, unless the scan's rows are to be counted or read ahead.
func (c *compiler) compileFilter(n *plan.Filter, below plan.ColumnSet) operator {
	if scan, ok := n.Input.(*plan.Scan); ok && c.options.Measured == nil && c.largeColumns(n.Exprs(), scan) == nil {
		if table, ok := scan.Table.(plan.Preparer); ok {
			c.compileSubqueries(scan)
			return c.sifted(table, scan, c.testOf(n))
		}
	}
	c.filter = n
	return filter(c.testOf(n), c.compileFor(n.Exprs(), n.Input, below))
}

func (c *compiler) compileSubqueries(n plan.Node) {
	for _, e := range n.Exprs() {
		plan.EachSubquery(*e, c.subquery)
	}
}

// compileWhole compiles an input that is read to its end before anything is yielded.
func (c *compiler) compileWhole(n plan.Node, above plan.ColumnSet) operator {
	c.limited = false
	return c.compile(n, above)
}

// outputsIn lists those of a node's outputs that are in a set, and the doubts that its rows carry.
func (c *compiler) outputsIn(n plan.Node, set plan.ColumnSet) columns {
	return append(slices.DeleteFunc(n.Outputs(), func(id expr.ColumnID) bool { return !set.Has(id) }), c.doubts[n].carried...)
}

func readsOf(exprs []expr.Expr) (set plan.ColumnSet) {
	for _, e := range exprs {
		set = set.Union(plan.Reads(e))
	}
	return set
}

func measured(op operator, m *plan.Measurement) operator {
	return func(x *execution, yield func() error) error {
		m.Runs++
		earlier, rows := m.Total, m.Rows
		since, trips := time.Now(), x.trips()
		pause := func() {
			m.Total += time.Since(since)
			m.Trips += x.trips() - trips
			if m.Rows == rows {
				m.First += m.Total - earlier
			}
		}
		defer pause()
		return op(x, func() error {
			pause()
			m.Rows++
			err := yield()
			since, trips = time.Now(), x.trips()
			return err
		})
	}
}
