package bind

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

func (b *binder) jsonTable(s *scope, ast *sqlparser.JSONTableExpr) *source {
	table := &source{alias: ast.Alias.String()}
	table.node = &plan.JSONTable{Document: b.scalar(s, ast.Data), Alias: table.alias, Rows: b.jsonRows(s, table, ast.Spec)}
	return table
}

// jsonRows adds the columns to table in the order in which they are written.
func (b *binder) jsonRows(s *scope, table *source, spec *sqlparser.JSONTableSpec) plan.JSONRows {
	rows := plan.JSONRows{Path: spec.Path}
	for _, def := range spec.Columns {
		if def.Spec != nil {
			rows.Nested = append(rows.Nested, b.jsonRows(s, table, def.Spec))
			continue
		}
		name := def.Name.String()
		for _, earlier := range table.columns {
			if strings.EqualFold(earlier.name, name) {
				fail(errDuplicateColumn.New("Duplicate column name '%s'", name))
			}
		}
		c := b.newColumn(table.alias+"."+name, must(DeclaredType(def.Type, b.build.TextCollation())), true)
		table.columns = append(table.columns, &column{Column: c, name: name, source: table})
		described := plan.JSONColumn{
			ID: c.ID, Name: name, Type: c.T, Path: def.Opts.Path,
			Ordinality: bool(def.Type.Autoincrement), Exists: def.Opts.Exists,
			FailOnEmpty: def.Opts.ErrorOnEmpty, FailOnError: def.Opts.ErrorOnError,
		}
		described.Bounds.Unsigned = bool(def.Type.Unsigned)
		if types.IsFloat(c.T) && def.Type.Scale != nil {
			described.Bounds.Digits, described.Bounds.Places = lengthOf(def.Type.Length, 0), lengthOf(def.Type.Scale, 0)
			c.Padding = expr.Padding{Fixed: true, Places: min(described.Bounds.Places, types.DecimalTypeMaxScale)}
		}
		if def.Opts.ValOnEmpty != nil {
			described.OnEmpty = b.constant(s, def.Opts.ValOnEmpty)
		}
		if def.Opts.ValOnError != nil {
			described.OnError = b.constant(s, def.Opts.ValOnError)
		}
		rows.Columns = append(rows.Columns, described)
	}
	return rows
}
