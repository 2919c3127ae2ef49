package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// pushThrough divides conditions on a node's rows into those that may be checked on its input's rows instead,
// rewritten as need be, and those that must stay above it. Joins have rules of their own, in block.go.
func (o *optimizer) pushThrough(n plan.Node, conditions []expr.Expr) (down, stay []expr.Expr) {
	if len(conditions) == 0 || !o.may(pushdown) || slices.ContainsFunc(n.Exprs(), func(e *expr.Expr) bool { return expr.Volatile(*e) }) {
		return nil, conditions
	}
	onKeys := func(keys plan.ColumnSet) (down, stay []expr.Expr) {
		own := outputsOf(n)
		return partition(conditions, func(c expr.Expr) bool { return sameForEqualKeys(c, keys, own) })
	}
	switch n := n.(type) {
	case *plan.Sort, *plan.With:
		return conditions, nil
	case *plan.Materialize:
		if repeatable(n.Input) {
			return conditions, nil
		}
	case *plan.Project:
		for _, c := range conditions {
			if inlined, ok := inlineComputed(c, n.Computed); ok {
				down = append(down, inlined)
			} else {
				stay = append(stay, c)
			}
		}
		return down, stay
	case *plan.Distinct:
		return onKeys(idsOf(n.Keys))
	case *plan.Group:
		// With no keys there is a row even if no input is left, and totals count the groups that are rejected.
		if len(n.Keys) > 0 && n.Rollup == 0 {
			return onKeys(idsOf(n.Keys))
		}
	case *plan.Window:
		var keys plan.ColumnSet
		for _, e := range n.Partition {
			if c, ok := e.(*expr.Column); ok {
				keys.Add(c.ID)
			}
		}
		return onKeys(keys)
	case *plan.SetOp:
		if n.Kind == plan.UnionAll && every(n.Branches, func(b plan.Branch) bool { return every(b.Values, copyable) }) {
			return o.copiedInto(len(n.Branches), conditions)
		}
	}
	return nil, conditions
}

// maxPushedIntoUnions bounds the nodes of the conditions that one statement copies into the branches of its unions.
const maxPushedIntoUnions = 1_000_000

// weight counts an expression's nodes. A long value counts for many, since each copy is made into a key.
func weight(c expr.Expr) (nodes int) {
	const bytesPerNode = 128
	expr.Walk(c, func(e expr.Expr) bool {
		nodes++
		switch e := e.(type) {
		case *expr.Literal:
			nodes += int(expr.ValueBytes(e.Value) / bytesPerNode)
		case *expr.Param:
			nodes += int(expr.ValueBytes(e.Sample) / bytesPerNode)
		}
		return true
	})
	return nodes
}

// copiedInto picks the conditions of which each of so many branches gets a copy.
func (o *optimizer) copiedInto(branches int, conditions []expr.Expr) (down, stay []expr.Expr) {
	return partition(conditions, func(c expr.Expr) bool {
		copies := branches * weight(c)
		if !copyable(c) || o.copied+copies > maxPushedIntoUnions {
			return false
		}
		o.copied += copies
		return true
	})
}

// sameForEqualKeys reports whether a condition reads no columns of a node but its keys, and cannot tell apart rows whose
// keys are equal. It then accepts or rejects whole groups. LENGTH(name) = 1 does not, as 'a' may equal 'a '.
func sameForEqualKeys(c expr.Expr, keys, own plan.ColumnSet) bool {
	isKey := func(e expr.Expr) bool {
		column, ok := e.(*expr.Column)
		return ok && keys.Has(column.ID)
	}
	switch e := c.(type) {
	case *expr.Column:
		return !own.Has(e.ID) || isKey(e) && equalIsIdentical(e.T)
	case *plan.Subquery:
		return !plan.Reads(e).Meets(own)
	case *expr.Comparison, *expr.InList, *expr.Between, *expr.IsNull:
		// These compare a bare column in its own order.
		return every(c.Children(), func(operand expr.Expr) bool { return isKey(operand) || sameForEqualKeys(operand, keys, own) })
	}
	return every(c.Children(), func(operand expr.Expr) bool { return sameForEqualKeys(operand, keys, own) })
}

// maxInlinedNodes bounds how much a condition grows at one Project, or views of views could double it at each.
const maxInlinedNodes = 200

// inlineComputed rewrites a condition so that it reads none of some computed columns.
func inlineComputed(c expr.Expr, computed []plan.Assignment) (expr.Expr, bool) {
	added := 0
	reads := plan.Reads(c)
	for _, a := range slices.Backward(computed) {
		if !reads.Has(a.ID) {
			continue
		}
		if !copyable(a.Value) {
			return nil, false
		}
		c = substitute(c, func(column *expr.Column) expr.Expr {
			if column.ID != a.ID || added > maxInlinedNodes {
				return nil
			}
			expr.Walk(a.Value, func(expr.Expr) bool {
				added++
				return true
			})
			return a.Value
		})
		reads = plan.Reads(c)
		if reads.Has(a.ID) {
			return nil, false
		}
	}
	return c, true
}

// forBranch rewrites conditions on the columns of a UNION ALL into conditions on one of its branches.
func forBranch(conditions []expr.Expr, n *plan.SetOp, branch plan.Branch) (rewritten []expr.Expr) {
	for _, c := range conditions {
		rewritten = append(rewritten, substitute(c, func(column *expr.Column) expr.Expr {
			if i := slices.IndexFunc(n.Columns, func(own *expr.Column) bool { return own.ID == column.ID }); i >= 0 {
				return branch.Values[i]
			}
			return nil
		}))
	}
	return rewritten
}
