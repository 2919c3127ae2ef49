package mend

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// mendSetOp replaces the casts that the planner adds where the sides' columns differ in
// type. They lose collations, and make text of doubles. It returns nil if there are none.
func mendSetOp(ctx *sql.Context, n *plan.SetOp) (sql.Node, error) {
	left, right := addedCasts(ctx, n.Left()), addedCasts(ctx, n.Right())
	if left == nil || len(left) != len(right) {
		return nil, nil
	}
	changed := false
	for i := range left {
		l, r := castOperand(left[i]), castOperand(right[i])
		if l == nil || r == nil || l.Type(ctx).Equals(r.Type(ctx)) {
			continue
		}
		if t := blend(ctx, []sql.Expression{origin(n.Left(), i, l), origin(n.Right(), i, r)}); t != nil && !types.IsBit(t) {
			left[i], right[i] = expression.NewAlias(ctx, l.Name(), widen(ctx, l, t)), expression.NewAlias(ctx, r.Name(), widen(ctx, r, t))
			changed = true
		}
	}
	if !changed {
		return nil, nil
	}
	return n.WithChildren(ctx, plan.NewProject(ctx, left, n.Left().Children()[0]), plan.NewProject(ctx, right, n.Right().Children()[0]))
}

// mendSetOpFilter is for a condition that was moved down to a set operation with casts.
// Their results have no table, so one of an outer query with the same name would be read.
func mendSetOpFilter(ctx *sql.Context, f *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
	var cast sql.ColSet
	if n, ok := f.Child.(*plan.SetOp); ok {
		for _, e := range addedCasts(ctx, n.Left()) {
			if column := castOperand(e); column != nil {
				cast.Add(column.Id())
			}
		}
	}
	if cast.Empty() {
		return f, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, f, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if column, ok := e.(*expression.GetField); ok && cast.Contains(column.Id()) {
			return column.WithTable(""), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
}

// addedCasts returns the expressions of a projection that has a column for each of its child's.
func addedCasts(ctx *sql.Context, n sql.Node) []sql.Expression {
	if p, ok := n.(*plan.Project); ok && len(p.Projections) == len(p.Child.Schema(ctx)) {
		return slices.Clone(p.Projections)
	}
	return nil
}

// origin returns the literal that a side's column is, as that yields to the other's collation.
func origin(side sql.Node, i int, column sql.Expression) sql.Expression {
	if p, ok := side.Children()[0].(*plan.Project); ok {
		e := p.Projections[i]
		if alias, ok := e.(*expression.Alias); ok {
			e = alias.Child
		}
		if _, ok := e.(*expression.Literal); ok {
			return e
		}
	}
	return column
}

// castOperand returns the column x of CAST(x AS ...) AS x, or of x AS x where the cast was needless.
func castOperand(e sql.Expression) *expression.GetField {
	alias, ok := e.(*expression.Alias)
	if !ok {
		return nil
	}
	for e = alias.Child; isCast(e); {
		e = e.Children()[0]
	}
	if column, ok := e.(*expression.GetField); ok && column.Name() == alias.Name() {
		return column
	}
	return nil
}

func isCast(e sql.Expression) bool {
	switch e := e.(type) {
	case *call:
		return isCast(e.Expression)
	case *expression.Convert, *converted:
		return true
	}
	return false
}

// buildSetOp runs UNION, INTERSECT and EXCEPT. It returns nil for a bare UNION ALL.
func buildSetOp(ctx *sql.Context, builder sql.NodeExecBuilder, n *plan.SetOp, row sql.Row) (rows sql.RowIter, err error) {
	switch {
	case n.Limit != nil || n.Offset != nil || len(n.SortConditions) > 0:
		return buildPage(ctx, builder, n, row)
	case n.SetOpType != plan.UnionType:
		return buildMatching(ctx, builder, n, row)
	case n.Distinct:
		return buildDistinct(ctx, builder, n.WithDistinct(false), row)
	}
	return nil, nil
}

// buildPage sorts before it skips the OFFSET. go-mysql-server does it the other way around.
func buildPage(ctx *sql.Context, builder sql.NodeExecBuilder, n *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	count := func(e sql.Expression) (int64, error) {
		if e == nil {
			return 0, nil
		}
		n, err := iters.GetInt64Value(ctx, e)
		return min(n&math.MaxInt64, math.MaxInt64/2), err
	}
	skip, skipErr := count(n.Offset)
	limit, limitErr := count(n.Limit)
	if err := cmp.Or(skipErr, limitErr); err != nil {
		return nil, err
	}
	all := *n
	all.Limit, all.Offset, all.SortConditions = nil, nil, nil
	rows, err := builder.Build(ctx, &all, row)
	if err != nil {
		return nil, err
	}
	if len(n.SortConditions) > 0 {
		rows = iters.NewSortIter(padConditions(ctx, comparableOrder(ctx, n.SortConditions)), rows)
	}
	if n.Limit != nil {
		rows = &iters.LimitIter{Limit: skip + limit, ChildIter: rows}
	}
	return &filtered{rows, func(sql.Row) (bool, error) { skip--; return skip < 0, nil }}, nil
}

// buildMatching pairs each row on the left with one on the right, and keeps those
// that have a partner for INTERSECT, or those that have none for EXCEPT.
func buildMatching(ctx *sql.Context, builder sql.NodeExecBuilder, n *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	hasher, partners := &rowHasher{schema: n.Schema(ctx)}, map[uint64]int{}
	rows, err := builder.Build(ctx, n.Right(), row)
	if err == nil {
		_, err = sql.RowIterToRows(ctx, &filtered{rows, func(row sql.Row) (bool, error) {
			hash, err := hasher.HashOf(ctx, row)
			partners[hash]++
			return false, err
		}})
	}
	if err == nil {
		rows, err = builder.Build(ctx, n.Left(), row)
	}
	if err != nil {
		return nil, err
	}
	if n.Distinct {
		rows = iters.NewDistinctIter(ctx, rows, hasher)
	}
	return &filtered{rows, func(row sql.Row) (bool, error) {
		hash, err := hasher.HashOf(ctx, row)
		paired := partners[hash] > 0
		if paired {
			partners[hash]--
		}
		return paired == (n.SetOpType == plan.IntersectType), err
	}}, nil
}

type filtered struct {
	sql.RowIter
	keep func(sql.Row) (bool, error)
}

func (f *filtered) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := f.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		if keep, err := f.keep(row); keep || err != nil {
			return row, err
		}
	}
}

// buildRecursion has a recursive UNION tell its rows apart in their collations. It returns
// nil for a UNION ALL, and for the copy that it has go-mysql-server run.
func buildRecursion(ctx *sql.Context, builder sql.NodeExecBuilder, n *plan.RecursiveCte, row sql.Row) (sql.RowIter, error) {
	if _, done := n.Left().(*unseen); done || !n.Union().Distinct {
		return nil, nil
	}
	hasher, seen := &rowHasher{schema: n.Schema(ctx)}, map[uint64]bool{}
	isNew := func(row sql.Row) (bool, error) {
		hash, err := hasher.HashOf(ctx, row)
		known := seen[hash]
		seen[hash] = true
		return !known, err
	}
	mended, err := n.WithChildren(ctx, &unseen{n.Left(), builder, isNew}, &unseen{n.Right(), builder, isNew})
	if err != nil {
		return nil, err
	}
	return builder.Build(ctx, mended, row)
}

// unseen is one side of a recursive UNION, without the rows that either has given before.
type unseen struct {
	sql.Node
	builder sql.NodeExecBuilder
	isNew   func(sql.Row) (bool, error)
}

func (u *unseen) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	rows, err := u.builder.Build(ctx, u.Node, row)
	if err != nil {
		return nil, err
	}
	return &filtered{rows, u.isNew}, nil
}
