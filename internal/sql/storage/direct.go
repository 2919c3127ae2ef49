package storage

import (
	"cmp"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
)

// Direct runs a plan that reads at most one row, and returns that row or nil.
//
// For such a plan go-mysql-server spends more on building, walking and closing
// iterators than on the row. A Direct has the same expressions and cursor,
// and calls them in the order that the iterators would.
type Direct func(*sql.Context) (sql.Row, error)

// Compile returns nil unless n is a SELECT that finds its row by the whole of a unique key.
// The plan must have no subquery, nor any expression that keeps state.
func Compile(_ *sql.Context, n sql.Node) Direct {
	find := compileFind(n)
	if find == nil {
		return nil
	}
	return func(ctx *sql.Context) (sql.Row, error) {
		r, err := find(ctx)
		info := ctx.GetLastQueryInfo()
		info.RowCount.Store(-1)
		info.FoundRows.Store(int64(count(r != nil)))
		return r, err
	}
}

// compileFind is for the nodes that yield a statement's row.
func compileFind(n sql.Node) Direct {
	switch n := n.(type) {
	case *plan.IndexedTableAccess:
		return compileSearch(n)
	case *plan.Filter:
		return compileFind(n.Child).then(func(ctx *sql.Context, r sql.Row) (sql.Row, error) {
			if holds, err := sql.EvaluateCondition(ctx, n.Expression, r); err != nil || !sql.IsTrue(holds) {
				return nil, err
			}
			return r, nil
		})
	case *plan.Project:
		return compileFind(n.Child).then(func(ctx *sql.Context, r sql.Row) (sql.Row, error) {
			return rowexec.ProjectRow(ctx, n.Projections, r)
		})
	}
	return nil
}

// then passes the row, if there is one, through step. It returns nil if find is nil.
func (find Direct) then(step func(*sql.Context, sql.Row) (sql.Row, error)) Direct {
	if find == nil {
		return nil
	}
	return func(ctx *sql.Context) (sql.Row, error) {
		r, err := find(ctx)
		if r == nil {
			return nil, err
		}
		return step(ctx, r)
	}
}

func compileSearch(n *plan.IndexedTableAccess) Direct {
	t, plain := n.Table.(*table) // one with virtual columns is wrapped
	search, ok := n.Index().(*equalitySearch)
	if !plain || !ok || !n.IsStatic() || search.source != n.Id() || !search.isPoint() {
		return nil
	}
	return func(ctx *sql.Context) (sql.Row, error) {
		part, err := search.point(ctx)
		if err != nil {
			return nil, err
		}
		rows, err := t.PartitionRows(ctx, part)
		if err != nil {
			return nil, err
		}
		return onlyRow(ctx, rows)
	}
}

func onlyRow(ctx *sql.Context, rows sql.RowIter) (sql.Row, error) {
	r, err := rows.Next(ctx)
	if err == io.EOF {
		r, err = nil, nil
	}
	if err = cmp.Or(err, rows.Close(ctx)); err != nil {
		return nil, err
	}
	return r, nil
}

func count(one bool) int {
	if one {
		return 1
	}
	return 0
}
