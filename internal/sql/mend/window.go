package mend

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// buildWindow runs window functions. go-mysql-server frames rows wrongly if their
// order is descending, by several columns, by text or by a column with NULLs, and
// has second versions of the aggregates, which add in floating point.
func buildWindow(ctx *sql.Context, builder sql.NodeExecBuilder, n *plan.Window, outer sql.Row) (sql.RowIter, error) {
	source, err := builder.Build(ctx, n.Child, outer)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, source)
	results := make([]sql.Row, len(rows))
	for i := range results {
		results[i] = make(sql.Row, len(n.SelectExprs))
	}
	for column := 0; column < len(n.SelectExprs) && err == nil; column++ {
		err = evalColumn(ctx, n.SelectExprs[column], rows, func(row int, v any) { results[row][column] = v })
	}
	if err != nil {
		return nil, err
	}
	return sql.RowsToRowIter(results...), nil
}

func evalColumn(ctx *sql.Context, e sql.Expression, rows []sql.Row, emit func(row int, v any)) error {
	if alias, ok := e.(*expression.Alias); ok {
		e = alias.Child
	}
	if f, ok := e.(sql.WindowAdaptableExpression); ok {
		return evalWindow(ctx, f, rows, emit)
	}
	for i, row := range rows {
		v, err := e.Eval(ctx, row)
		if err != nil {
			return err
		}
		emit(i, v)
	}
	return nil
}

// member is a row with its place in the input, and its keys: first those of PARTITION BY.
type member struct {
	row, keys sql.Row
	place     int
}

// partition is the rows that one function sees together, in their order.
type partition struct {
	*ordering
	members []member
	over    *sql.WindowDefinition
}

func evalWindow(ctx *sql.Context, f sql.WindowAdaptableExpression, rows []sql.Row, emit func(row int, v any)) (err error) {
	over := cmp.Or(f.Window(), &sql.WindowDefinition{})
	var conditions sql.SortConditions
	for _, e := range over.PartitionBy {
		conditions = append(conditions, sql.SortCondition{Expr: e, Order: sql.Ascending})
	}
	order, members := newOrdering(ctx, append(conditions, over.OrderBy...)), make([]member, len(rows))
	for i, row := range rows {
		members[i] = member{row: row, place: i}
		if members[i].keys, err = sortKeys(ctx, order.conditions, row); err != nil {
			return err
		}
	}
	slices.SortStableFunc(members, func(a, b member) int { return order.compare(a.keys, b.keys) })
	for len(members) > 0 && err == nil {
		size := 1
		for size < len(members) && order.compare(members[0].keys[:len(over.PartitionBy)], members[size].keys) == 0 {
			size++
		}
		p := partition{order, members[:size], over}
		err, members = p.eval(f, emit), members[size:]
	}
	return cmp.Or(order.err, err)
}

func (p *partition) eval(f sql.WindowAdaptableExpression, emit func(row int, v any)) error {
	compute, err := p.computer(f)
	for i := 0; i < len(p.members) && err == nil; i++ {
		var v any
		v, err = compute(i)
		emit(p.members[i].place, v)
		err = cmp.Or(err, p.ctx.Err())
	}
	return err
}

// computer returns what gives f's value for each member in turn.
func (p *partition) computer(f sql.WindowAdaptableExpression) (func(int) (any, error), error) {
	switch f := f.(type) {
	case sql.Aggregation:
		return p.aggregator(f), nil
	case *window.FirstValue:
		return p.picker(f.Child, func(start, _ int) int { return start }), nil
	case *window.LastValue:
		return p.picker(f.Child, func(_, end int) int { return end - 1 }), nil
	}
	return p.ranker(f)
}

// aggregator adds only the new rows to a frame that has grown at its end.
func (p *partition) aggregator(f sql.Aggregation) func(int) (any, error) {
	var buffer sql.AggregationBuffer
	var first, next int
	return func(i int) (_ any, err error) {
		start, end := p.frameOf(i)
		if buffer == nil || start != first || end < next {
			buffer, err = f.NewBuffer(p.ctx)
			first, next = start, start
		}
		for ; next < end && err == nil; next++ {
			err = buffer.Update(p.ctx, p.members[next].row)
		}
		if err != nil {
			return nil, err
		}
		return buffer.Eval(p.ctx)
	}
}

func (p *partition) picker(e sql.Expression, pick func(start, end int) int) func(int) (any, error) {
	return func(i int) (any, error) {
		if start, end := p.frameOf(i); start < end {
			return e.Eval(p.ctx, p.members[pick(start, end)].row)
		}
		return nil, nil
	}
}

// ranker leaves the functions that have no frame, such as RANK and LAG, to go-mysql-server.
func (p *partition) ranker(f sql.WindowAdaptableExpression) (func(int) (any, error), error) {
	over := *p.over
	over.OrderBy = padConditions(p.ctx, comparableOrder(p.ctx, over.OrderBy))
	function, err := f.WithWindow(p.ctx, &over).NewWindowFunction(p.ctx)
	if err != nil {
		return nil, err
	}
	rows, whole := make(sql.WindowBuffer, len(p.members)), sql.WindowInterval{End: len(p.members)}
	for i, m := range p.members {
		rows[i] = m.row
	}
	framer, err := function.DefaultFramer().NewFramer(whole)
	return func(int) (any, error) {
		interval, err := framer.Next(p.ctx, rows)
		if err != nil {
			return nil, err
		}
		return function.Compute(p.ctx, interval, rows)
	}, cmp.Or(err, function.StartPartition(p.ctx, whole, rows))
}
