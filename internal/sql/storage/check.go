package storage

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// buildShowCreate adds those checks, and the bounds of numbers, to a table's description, and so to its dumps.
func (x executor) buildShowCreate(ctx *sql.Context, n *plan.ShowCreateTable, r sql.Row) (sql.RowIter, error) {
	resolved, ok := n.Child.(*plan.ResolvedTable)
	if !ok || ctx.Value(describing{}) != nil {
		return nil, nil
	}
	t, ok := sql.GetUnderlyingTable(resolved.Table).(*table)
	if !ok {
		return nil, nil
	}
	checks := n.Checks()
	if len(checks) == 0 {
		for _, c := range t.Table.Checks { // an unresolved column prints as its name
			checks = append(checks, &sql.CheckConstraint{Name: c.Name, Expr: expression.NewUnresolvedColumn(c.Expression), Enforced: c.Enforced})
		}
	}
	rows, err := x.base.Build(ctx.WithContext(context.WithValue(ctx.Context, describing{}, true)), n.WithChecks(checks), r)
	return boundedIter{rows, t.layout}, err
}

type describing struct{}

// GetChecks implements sql.CheckTable, for SHOW.
func (t *table) GetChecks(*sql.Context) (checks []sql.CheckDefinition, err error) {
	for _, c := range t.Table.Checks {
		checks = append(checks, sql.CheckDefinition{Name: c.Name, CheckExpression: c.Expression, Enforced: c.Enforced})
	}
	return checks, nil
}
