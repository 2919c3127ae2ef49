package storage

import (
	"cmp"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
)

// Direct runs a plan that reads or writes at most one row. It returns that row, nil,
// or the OkResult of a write.
//
// For such a plan go-mysql-server spends more on building, walking and closing
// iterators than on the row. A Direct has the same expressions, cursor and Write,
// and calls them in the order that the iterators would.
type Direct func(*sql.Context) (sql.Row, error)

// Compile returns nil unless n is an INSERT of one row, or finds its row by the whole of
// a unique key. The plan must have no subquery, nor any expression that keeps state.
func Compile(n sql.Node) Direct {
	if w, ok := n.(*Write); ok {
		return compileWrite(w)
	}
	find := compileFind(n)
	if find == nil {
		return nil
	}
	return func(ctx *sql.Context) (sql.Row, error) {
		r, err := find(ctx)
		info := ctx.GetLastQueryInfo()
		info.RowCount.Store(-1)
		if info.FoundRows.Store(0); r != nil {
			info.FoundRows.Store(1)
		}
		return r, err
	}
}

func compileWrite(w *Write) Direct {
	find := compileFind(w.source)
	if find == nil || len(w.returning) > 0 {
		return nil
	}
	return func(ctx *sql.Context) (sql.Row, error) {
		run, err := w.BuildRowIter(ctx, find, nil)
		if err != nil {
			return nil, err
		}
		return onlyRow(ctx, run)
	}
}

// Build stands in for go-mysql-server's builder, given the node that find was compiled from.
func (find Direct) Build(*sql.Context, sql.Node, sql.Row) (sql.RowIter, error) {
	return &directIter{find}, nil
}

type directIter struct{ find Direct }

func (it *directIter) Next(ctx *sql.Context) (r sql.Row, err error) {
	if it.find != nil {
		r, err = it.find(ctx)
	}
	if it.find = nil; r == nil && err == nil {
		err = io.EOF
	}
	return r, err
}

func (*directIter) Close(*sql.Context) error { return nil }

// compileFind is for the nodes that yield a statement's row.
func compileFind(n sql.Node) Direct {
	switch n := n.(type) {
	case *plan.IndexedTableAccess:
		return compileSearch(n)
	case *plan.Values:
		if len(n.ExpressionTuples) == 1 {
			return func(ctx *sql.Context) (sql.Row, error) {
				tuple := n.ExpressionTuples[0]
				return rowexec.ProjectRow(ctx, tuple, make(sql.Row, len(tuple)))
			}
		}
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
