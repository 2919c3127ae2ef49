package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// go-mysql-server wraps a table that has a virtual column, or an index on an
// expression, and then cannot see its CHECK constraints. So they are enforced here.

// enforceChecks fails if r violates a check that go-mysql-server has not seen.
func (l *layout) enforceChecks(ctx *sql.Context, r sql.Row) error {
	if !l.hidesChecks() {
		return nil
	}
	return l.evalChecks(ctx, r)
}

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
		holds, err := sql.EvaluateCondition(ctx, check.Generated.Expr, r)
		if err != nil {
			return err
		} else if sql.IsFalse(holds) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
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
	quoted := strings.ToLower(sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(column))
	for _, check := range l.def.Checks {
		if strings.Contains(strings.ToLower(check.Expression), quoted) {
			return errUnsupported("dropping or renaming column %s before check %s is dropped", column, check.Name)
		}
	}
	return nil
}

// buildShowCreate adds those checks to a table's description, and so to its dumps.
func (x executor) buildShowCreate(ctx *sql.Context, n *plan.ShowCreateTable, r sql.Row) (sql.RowIter, error) {
	resolved, ok := n.Child.(*plan.ResolvedTable)
	if !ok || len(n.Checks()) > 0 {
		return nil, nil
	}
	t, ok := sql.GetUnderlyingTable(resolved.Table).(*table)
	if !ok || len(t.Table.Checks) == 0 {
		return nil, nil
	}
	var checks sql.CheckConstraints
	for _, c := range t.Table.Checks { // an unresolved column prints as its name
		checks = append(checks, &sql.CheckConstraint{Name: c.Name, Expr: expression.NewUnresolvedColumn(c.Expression), Enforced: c.Enforced})
	}
	return x.base.Build(ctx, n.WithChecks(checks), r)
}
