package storage

import (
	"context"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// lookAhead yields the rows of an INSERT ... VALUES. Each has its unique keys
// checked in turn, so once one has been slow it loads the pages for those to come.
type lookAhead struct {
	sql.Node
	table   *table
	columns []string
	tuples  [][]sql.Expression
}

// lookingAhead returns source with a lookAhead, or nil if that would be of no use.
func lookingAhead(ctx *sql.Context, n *plan.InsertInto, source sql.Node) sql.Node {
	project, ok := source.(*plan.Project)
	if !ok {
		return nil
	}
	values, ok := project.Child.(*plan.Values)
	if !ok || len(values.ExpressionTuples) <= 2 {
		return nil
	}
	ahead := lookAhead{Node: source, table: destinationOf(ctx, n), columns: n.ColumnNames, tuples: values.ExpressionTuples}
	if ahead.table == nil {
		return nil
	}
	return ahead
}

func (l lookAhead) Children() []sql.Node { return []sql.Node{l.Node} }

func (l lookAhead) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, r sql.Row) (sql.RowIter, error) {
	source, err := builder.Build(ctx, l.Node, r)
	if err != nil {
		return nil, err
	}
	return &lookAheadIter{RowIter: source, lookAhead: l}, nil
}

type lookAheadIter struct {
	sql.RowIter
	lookAhead
	next, loaded int // in tuples
	yieldedAt    time.Time
}

func (it *lookAheadIter) Next(ctx *sql.Context) (sql.Row, error) {
	if it.next > it.loaded && it.next < len(it.tuples) && time.Since(it.yieldedAt) > slowRead {
		it.loaded = min(it.next+lastWindow, len(it.tuples))
		if err := it.prefetch(ctx, it.tuples[it.next:it.loaded]); err != nil {
			return nil, err
		}
	}
	it.next, it.yieldedAt = it.next+1, time.Now()
	return it.RowIter.Next(ctx)
}

func (l lookAhead) prefetch(ctx *sql.Context, tuples [][]sql.Expression) error {
	tx, t, err := l.table.open(ctx)
	if err != nil {
		return err
	}
	ordinals := make([]int, len(l.columns))
	for i, name := range l.columns {
		ordinals[i] = t.layout.schema.IndexOfColName(name)
	}
	var keys [][]byte
	for _, tuple := range tuples {
		keys = t.layout.appendUniqueKeys(ctx, keys, t.layout.literalsOf(tuple, ordinals))
	}
	return tx.Prefetch(ctx, keys)
}

// literalsOf returns as much of a row as is known without evaluating anything,
// which might have an effect. The rest is NULL.
func (l *layout) literalsOf(tuple []sql.Expression, ordinals []int) sql.Row {
	r := make(sql.Row, len(l.schema))
	for i, e := range tuple[:min(len(tuple), len(ordinals))] {
		if wrapper, ok := e.(*expression.Wrapper); ok {
			e = wrapper.Unwrap()
		}
		if literal, ok := e.(*expression.Literal); ok && ordinals[i] >= 0 {
			if v, _, err := l.schema[ordinals[i]].Type.Convert(context.Background(), literal.Val); err == nil {
				r[ordinals[i]] = v
			}
		}
	}
	return r
}

// appendUniqueKeys leaves out those with a NULL, and those that the insert itself will refuse.
func (l *layout) appendUniqueKeys(ctx *sql.Context, keys [][]byte, r sql.Row) [][]byte {
	r, err := l.conform(ctx, r)
	if err != nil {
		return keys
	}
	for _, ix := range slices.Concat([]*index{l.primary}, l.secondaries) {
		if len(ix.parts) > 0 && (ix.isPrimary() || ix.def.Unique) {
			if key, hasNull, err := ix.key(ctx, r, 0); err == nil && !hasNull {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
