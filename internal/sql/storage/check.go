package storage

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/varvedb/varve/internal/sql/expr"
)

// hidesChecks reports whether go-mysql-server wraps the table, for a virtual
// column or an index on an expression, and so cannot see its CHECK constraints.
func (l *layout) hidesChecks() bool { return len(l.def.Checks) > 0 && l.schema.HasVirtualColumns() }

// evalChecks fails if a row that has its generated columns violates a check.
func (l *layout) evalChecks(ctx *sql.Context, r sql.Row) error {
	return l.evalChecksIn(&expr.Env{Ctx: ctx}, r)
}

// keepChecked refuses to drop or rename a column that a check reads.
func (l *layout) keepChecked(column string) error {
	if check := l.checkOf(column); check != "" {
		return errUnsupported("dropping or renaming column %s before check %s is dropped", column, check)
	}
	return nil
}

// checkOf returns the name of a check that reads a column, or "".
func (l *layout) checkOf(column string) string {
	quoted := strings.ToLower(sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(column))
	for _, check := range l.def.Checks {
		if strings.Contains(strings.ToLower(check.Expression), quoted) {
			return check.Name
		}
	}
	return ""
}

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
