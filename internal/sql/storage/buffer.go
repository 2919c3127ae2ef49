package storage

import (
	"fmt"
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/varvedb/varve/internal/base"
)

// A scan does not see what is written after it begins, but a statement that
// begins several would meet its own changes, and update a row twice. Such a
// statement reads all of its rows before it writes any.

const maxBufferBytes = 256 << 20

// eachNode visits n, the nodes below it and those of its subqueries.
func eachNode(ctx *sql.Context, n sql.Node, visit func(sql.Node)) {
	visit(n)
	if holder, ok := n.(sql.Expressioner); ok {
		for _, e := range holder.Expressions() {
			transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
				if subquery, ok := e.(*plan.Subquery); ok {
					eachNode(ctx, subquery.Query, visit)
				}
				return false
			})
		}
	}
	for _, child := range n.Children() {
		eachNode(ctx, child, visit)
	}
}

// readsOnce reports whether n comes down to one scan, begun once.
func readsOnce(ctx *sql.Context, n sql.Node) bool {
	scans := 0
	eachNode(ctx, n, func(n sql.Node) {
		switch n := n.(type) {
		case *plan.ResolvedTable, *plan.JoinNode:
			scans++
		case *plan.IndexedTableAccess:
			if scans++; !n.IsStatic() || plan.GetIndexLookup(n).Ranges.Len() > 1 {
				scans++
			}
		}
	})
	return scans <= 1
}

func reads(ctx *sql.Context, n sql.Node, table string) (found bool) {
	eachNode(ctx, n, func(n sql.Node) {
		if t, ok := n.(sql.TableNode); ok && strings.EqualFold(t.UnderlyingTable().Name(), table) {
			found = true
		}
	})
	return found
}

// buffered yields its node's rows once it has them all.
type buffered struct{ sql.Node }

func (b buffered) Children() []sql.Node { return []sql.Node{b.Node} }

func (b buffered) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, r sql.Row) (sql.RowIter, error) {
	source, err := builder.Build(ctx, b.Node, r)
	if err != nil {
		return nil, err
	}
	return &bufferIter{RowIter: source}, nil
}

type bufferIter struct {
	sql.RowIter
	filled bool
	rows   []sql.Row
}

func (it *bufferIter) Next(ctx *sql.Context) (sql.Row, error) {
	for size := 0; !it.filled; {
		r, err := it.RowIter.Next(ctx)
		if it.filled = err == io.EOF; it.filled {
			break
		} else if err != nil {
			return nil, err
		}
		if size += rowBytes(r); size > maxBufferBytes {
			return nil, fmt.Errorf("statement is %w: it reads the table that it writes, and may hold at most %d MiB of rows", base.ErrTooLarge, maxBufferBytes>>20)
		}
		it.rows = append(it.rows, r.Copy())
	}
	if len(it.rows) == 0 {
		return nil, io.EOF
	}
	next := it.rows[0]
	it.rows[0], it.rows = nil, it.rows[1:]
	return next, nil
}

func rowBytes(r sql.Row) int {
	size := 24 * (1 + len(r))
	for _, v := range r {
		switch v := v.(type) {
		case string:
			size += len(v)
		case []byte:
			size += len(v)
		}
	}
	return size
}
