package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// copier copies a tree of scans, filters, projections and joins under new column IDs, so that it can be read in two ways.
type copier struct {
	*optimizer
	ids map[expr.ColumnID]expr.ColumnID
}

// maxCopiedNodes bounds a copy, or CTEs that each read the one before twice would grow exponentially.
const maxCopiedNodes = 24

// canCopy reports whether a tree is small and has only what a copier knows.
func canCopy(root plan.Node) bool {
	nodes, can := 0, true
	plan.Walk(root, func(n plan.Node) {
		nodes++
		switch n := n.(type) {
		case *plan.Scan:
			can = can && n.RowKey == 0
		case *plan.Filter, *plan.Project, *plan.Join:
			can = can && every(n.Exprs(), func(e *expr.Expr) bool { return copyable(*e) })
		default:
			can = false
		}
	})
	return can && nodes <= maxCopiedNodes
}

func (o *optimizer) newCopier() *copier { return &copier{o, map[expr.ColumnID]expr.ColumnID{}} }

func (c *copier) define(id expr.ColumnID) expr.ColumnID {
	c.ids[id] = c.st.NewColumn()
	if from, known := c.origins[id]; known {
		c.origins[c.ids[id]] = from
	}
	return c.ids[id]
}

// node takes a tree that canCopy, and that the search has not built yet.
func (c *copier) node(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Filter:
		input := c.node(n.Input)
		return &plan.Filter{Input: input, Conditions: c.expressions(n.Conditions)}
	case *plan.Join:
		left := c.node(n.Left)
		right := c.node(n.Right)
		return &plan.Join{Kind: n.Kind, Left: left, Right: right, On: c.expressions(n.On), Straight: n.Straight}
	case *plan.Project:
		project := &plan.Project{Input: c.node(n.Input)}
		for _, a := range n.Computed {
			project.Computed = append(project.Computed, plan.Assignment{Value: c.expression(a.Value), ID: c.define(a.ID)})
		}
		return project
	}
	scan := *n.(*plan.Scan)
	scan.Columns = slices.Clone(scan.Columns)
	for i, column := range scan.Columns {
		scan.Columns[i].ID = c.define(column.ID)
	}
	return &scan
}

// expression makes an expression read the copy's columns.
func (c *copier) expression(e expr.Expr) expr.Expr {
	return substitute(e, func(column *expr.Column) expr.Expr {
		id, copied := c.ids[column.ID]
		if !copied {
			return nil
		}
		other := *column
		other.ID = id
		return &other
	})
}

func (c *copier) expressions(all []expr.Expr) (copies []expr.Expr) {
	for _, e := range all {
		copies = append(copies, c.expression(e))
	}
	return copies
}
