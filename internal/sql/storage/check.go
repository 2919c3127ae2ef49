package storage

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// hidesChecks reports whether go-mysql-server wraps the table, for a virtual
// column or an index on an expression, and so cannot see its CHECK constraints.
func (l *layout) hidesChecks() bool { return len(l.def.Checks) > 0 && l.schema.HasVirtualColumns() }

// evalChecks fails if r violates a check.
func (l *layout) evalChecks(ctx *sql.Context, r sql.Row) error {
	checks, err := l.takeChecks(ctx)
	if err != nil {
		return err
	}
	defer l.compiledChecks.Put(checks)
	r = r.Copy()
	if err := l.generate(ctx, r, onlyVirtual); err != nil {
		return err
	}
	for _, check := range *checks {
		if err := evalCheck(ctx, check.Name, check.Generated.Expr, r); err != nil {
			return err
		}
	}
	return nil
}

func evalCheck(ctx *sql.Context, name string, condition sql.Expression, r sql.Row) error {
	holds, err := sql.EvaluateCondition(ctx, condition, r)
	if err == nil && sql.IsFalse(holds) {
		return sql.ErrCheckConstraintViolated.New(name)
	}
	return err
}

// cascadesToChecks reports whether a foreign key's action may change a column that a check reads.
func (l *layout) cascadesToChecks() bool {
	return len(l.def.Checks) > 0 && slices.ContainsFunc(l.def.ForeignKeys, func(fk catalog.ForeignKey) bool {
		return slices.ContainsFunc(fk.Columns, func(column string) bool { return l.checkOf(column) != "" })
	})
}

// takeChecks returns the enforced checks, each compiled as if it were a generated column.
func (l *layout) takeChecks(ctx *sql.Context) (*sql.Schema, error) {
	if checks, ok := l.compiledChecks.Get().(*sql.Schema); ok {
		return checks, nil
	}
	var columns sql.Schema
	var names []string
	for _, check := range l.def.Checks {
		if check.Enforced {
			column := &sql.Column{Source: l.def.Name, DatabaseSource: l.database, Type: types.Float64, Nullable: true}
			column.Generated = sql.NewUnresolvedColumnDefaultValue("(" + check.Expression + ")")
			columns, names = append(columns, column), append(names, check.Name)
		}
	}
	schema, err := l.compile(ctx, columns...)
	if err != nil {
		return nil, err
	}
	checks := slices.Clone(schema[len(l.schema):])
	for i := range checks {
		checks[i].Name = names[i] // only now, lest it hide a column
	}
	return &checks, nil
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
