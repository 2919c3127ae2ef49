package mend

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The assignments of INSERT ... SELECT ... ON DUPLICATE KEY UPDATE are evaluated on three rows
// of the table, end to end: the one that is there, the one that was refused, and the values
// that the query gave for it. The planner has no VALUES() there, and muddles the query's columns.

// proposed is a value in the second or third of those rows.
type proposed struct {
	*expression.GetField // which the planner must not see as one
	part                 int
}

func (p proposed) Eval(_ *sql.Context, row sql.Row) (any, error) {
	return row[p.part*len(row)/3+p.Index()], nil
}

func (p proposed) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return p, nil
}

// WithResolvedChildren implements sqlparser.Injectable. Upsert gives the field its place.
func (proposed) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	field, ok := children[0].(*expression.GetField)
	if !ok {
		return nil, sqlerr.Syntax.New("VALUES() must name a column")
	}
	return proposed{field, 1}, nil
}

func markProposals(insert *sqlparser.Insert) {
	if _, selects := insert.Rows.(sqlparser.SelectStatement); !selects {
		return
	}
	for _, assignment := range insert.OnDup {
		var calls []*sqlparser.ValuesFuncExpr
		sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if call, ok := node.(*sqlparser.ValuesFuncExpr); ok {
				calls = append(calls, call)
			}
			return true, nil
		}, assignment.Expr)
		for _, call := range calls {
			column := &sqlparser.ColName{Name: call.Name.Name, Qualifier: sqlparser.TableName{Name: insert.Table.Name}}
			assignment.Expr = sqlparser.ReplaceExpr(assignment.Expr, call, sqlparser.InjectedExpr{
				Expression: proposed{}, Children: sqlparser.Exprs{column}, Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
			})
		}
	}
}

// Upsert places the values that such a statement proposes. Its plan has yet to be analysed.
func Upsert(ctx *sql.Context, n sql.Node) (err error) {
	insert, ok := n.(*plan.InsertInto)
	if !ok || !insert.OnDupExprs.HasUpdates() {
		return nil
	} else if _, ok := insert.Source.(*plan.Values); ok {
		return nil
	}
	table, query := insert.Destination.Schema(ctx), insert.Source.Schema(ctx)
	all := slices.Clone(insert.OnDupExprs.AllExpressions())
	for i := 0; i < len(insert.OnDupExprs.ExplicitUpdateExprs()) && err == nil; i++ {
		all[i], _, err = transform.Expr(ctx, all[i], func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			switch e := e.(type) {
			case proposed:
				return proposed{e.WithIndex(table.IndexOfColName(e.Name())).(*expression.GetField), 1}, transform.NewTree, nil
			case *expression.GetField:
				if strings.EqualFold(e.Table(), table[0].Source) {
					break
				}
				at := slices.IndexFunc(query, func(c *sql.Column) bool {
					return strings.EqualFold(c.Name, e.Name()) && strings.EqualFold(c.Source, e.Table())
				})
				if at < 0 || at >= len(insert.ColumnNames) {
					return nil, transform.SameTree, sqlerr.Unsupported.New("ON DUPLICATE KEY UPDATE cannot read %s here: use VALUES(), or select from a derived table", e)
				}
				return proposed{e.WithIndex(table.IndexOfColName(insert.ColumnNames[at])).(*expression.GetField), 2}, transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	}
	insert.OnDupExprs = plan.NewUpdateExprs(all, len(insert.OnDupExprs.ExplicitUpdateExprs()))
	return err
}
