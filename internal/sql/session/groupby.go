package session

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/varvedb/varve/internal/sql/mend"
)

// groupIter is GROUP BY on one goroutine. go-mysql-server's reads rows on one and
// evaluates them on another, so both may use the transaction at once, and it
// hangs for good if an evaluation fails.
type groupIter struct {
	node   *plan.GroupBy
	child  sql.RowIter
	groups [][]sql.AggregationBuffer // in order of first appearance
	filled bool
	next   int
	tab    tab
}

func (g *groupIter) Next(ctx *sql.Context) (sql.Row, error) {
	if !g.filled {
		g.filled = true
		if err := g.fill(ctx); err != io.EOF {
			return nil, err
		}
		if len(g.groups)+len(g.node.GroupByExprs) == 0 { // no rows are still one group
			if _, err := g.addGroup(ctx, nil); err != nil {
				return nil, err
			}
		}
	}
	if g.next == len(g.groups) {
		return nil, io.EOF
	}
	row := make(sql.Row, len(g.node.SelectDeps))
	for i, buffer := range g.groups[g.next] {
		var err error
		if row[i], err = buffer.Eval(ctx); err != nil {
			return nil, err
		}
	}
	g.next++
	return row, nil
}

func (g *groupIter) fill(ctx *sql.Context) error {
	key, keySchema := make(sql.Row, len(g.node.GroupByExprs)), sql.Schema{}
	by := make([]sql.Expression, len(key))
	for i, e := range g.node.GroupByExprs {
		by[i] = mend.Comparable(ctx, e)
		keySchema = append(keySchema, &sql.Column{Type: by[i].Type(ctx)})
	}
	hasher, byKey := mend.NewHasher(keySchema), map[uint64][]sql.AggregationBuffer{}
	for ctx.Err() == nil {
		row, err := g.child.Next(ctx)
		for i := 0; err == nil && i < len(key); i++ {
			key[i], err = by[i].Eval(ctx, row)
		}
		if err != nil {
			return err
		}
		sum, err := hasher.HashOf(ctx, key)
		group, seen := byKey[sum]
		if err == nil && !seen {
			group, err = g.addGroup(ctx, row)
			byKey[sum] = group
		}
		for i := 0; err == nil && i < len(group); i++ {
			err = group[i].Update(ctx, row)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (g *groupIter) addGroup(ctx *sql.Context, first sql.Row) (group []sql.AggregationBuffer, err error) {
	const bufferBytes = 96
	if err := g.tab.add(ctx, rowBytes(first)+bufferBytes*int64(len(g.node.SelectDeps))); err != nil {
		return nil, err
	}
	for _, e := range g.node.SelectDeps {
		if collects(e) {
			if e, err = g.charging(ctx, e); err != nil {
				return nil, err
			}
		}
		aggregate, ok := e.(sql.Aggregation)
		if !ok {
			aggregate = aggregation.NewFirst(e)
		}
		buffer, err := aggregate.NewBuffer(ctx)
		if err != nil {
			return nil, err
		}
		group = append(group, buffer)
	}
	g.groups = append(g.groups, group)
	return group, nil
}

func (g *groupIter) Close(ctx *sql.Context) error {
	for _, group := range g.groups {
		for _, buffer := range group {
			buffer.Dispose(ctx)
		}
	}
	g.groups, g.next = nil, 0
	g.tab.settle(ctx)
	return g.child.Close(ctx)
}

// collects reports whether e is an aggregate that keeps all of its values.
func collects(e sql.Expression) bool {
	switch mend.Unmended(e).(type) {
	case *aggregation.GroupConcat, *aggregation.JsonArray, *aggregation.JSONObjectAgg:
		return true
	}
	return false
}

func (g *groupIter) charging(ctx *sql.Context, aggregate sql.Expression) (sql.Expression, error) {
	var arguments []sql.Expression
	for _, argument := range aggregate.Children() {
		arguments = append(arguments, collected{argument, &g.tab})
	}
	return aggregate.WithChildren(ctx, arguments...)
}
