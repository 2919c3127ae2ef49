package mend

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// mendCopies mends the rule that plans CREATE TABLE ... SELECT.
func mendCopies(resolve analyzer.RuleFunc) analyzer.RuleFunc {
	return func(ctx *sql.Context, a *analyzer.Analyzer, n sql.Node, scope *plan.Scope, sel analyzer.RuleSelector, flags *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
		resolved, same, err := resolve(ctx, a, n, scope, sel, flags)
		written, isCreate := n.(*plan.CreateTable)
		if copier, ok := resolved.(*plan.TableCopier); ok && isCreate && err == nil {
			table := copier.Destination.(*plan.CreateTable).PkSchema()
			widenColumns(ctx, written, table.Schema)
			copier.Source, err = alignColumns(ctx, copier.Source, table)
		}
		return resolved, same, err
	}
}

// widenColumns makes room in the columns that were not declared. go-mysql-server gives n + 0.5 the type of 0.5.
func widenColumns(ctx *sql.Context, written *plan.CreateTable, columns sql.Schema) {
	selected := written.Select().Schema(ctx)
	for _, column := range columns {
		if i := selected.IndexOfColName(column.Name); i >= 0 && types.IsDecimal(column.Type) && !isDeclared(written, selected[i]) {
			d := columnDigits(ctx, written.Select(), i)
			d.places = min(d.places, types.DecimalTypeMaxScale)
			column.Type = types.MustCreateColumnDecimalType(uint8(min(d.whole+d.places, types.DecimalTypeMaxPrecision)), uint8(d.places))
		}
	}
}

// isDeclared has to compare, as a statement that declares no columns is given copies of its query's.
func isDeclared(written *plan.CreateTable, selected *sql.Column) bool {
	return slices.ContainsFunc(written.PkSchema().Schema, func(c *sql.Column) bool {
		isCopy := c.DatabaseSource == selected.DatabaseSource && reflect.DeepEqual(c.Type, selected.Type)
		return strings.EqualFold(c.Name, selected.Name) && !isCopy
	})
}

// alignColumns puts the table's columns in MySQL's order, and returns rows to fit them.
// go-mysql-server puts the declared ones first, and then fills them by position.
func alignColumns(ctx *sql.Context, rows sql.Node, table sql.PrimaryKeySchema) (sql.Node, error) {
	selected, before := rows.Schema(ctx), slices.Clone(table.Schema)
	slices.SortStableFunc(table.Schema, func(a, b *sql.Column) int { return selected.IndexOfColName(a.Name) - selected.IndexOfColName(b.Name) })
	for i, ordinal := range table.PkOrdinals {
		table.PkOrdinals[i] = slices.Index(table.Schema, before[ordinal])
	}
	if len(table.Schema) == len(selected) {
		return rows, nil
	}
	values := make([]sql.Expression, len(table.Schema))
	for i, column := range table.Schema {
		switch at := selected.IndexOfColName(column.Name); {
		case at >= 0:
			values[i] = expression.NewGetField(at, selected[at].Type, column.Name, true)
		case column.AutoIncrement, column.Generated != nil, column.Default != nil && !column.Default.IsLiteral():
			return nil, sqlerr.Unsupported.New("CREATE TABLE ... SELECT cannot compute column '%s': use INSERT ... SELECT", column.Name)
		case column.Default != nil:
			values[i] = column.Default
		default:
			values[i] = expression.NewLiteral(nil, types.Null)
		}
	}
	return plan.NewProject(ctx, values, rows), nil
}

// digits are at least as many as a number can have before and after its point.
type digits struct{ whole, places int }

func (d digits) or(other digits) digits {
	return digits{max(d.whole, other.whole), max(d.places, other.places)}
}

func columnDigits(ctx *sql.Context, n sql.Node, i int) digits {
	switch n := n.(type) {
	case *plan.Project:
		return expressionDigits(ctx, n.Projections[i], n.Child)
	case *plan.SetOp:
		return columnDigits(ctx, n.Left(), i).or(columnDigits(ctx, n.Right(), i))
	case *plan.SubqueryAlias, *plan.Limit, *plan.Offset, *plan.Sort, *plan.Distinct:
		return columnDigits(ctx, n.Children()[0], i)
	}
	return digits{types.DecimalTypeMaxPrecision, scaleOf(n.Schema(ctx)[i].Type)}
}

func expressionDigits(ctx *sql.Context, e sql.Expression, from sql.Node) digits {
	d := digits{types.DecimalTypeMaxPrecision, placesOf(ctx, e)}
	switch e := e.(type) {
	case *expression.Alias, *expression.UnaryMinus:
		return expressionDigits(ctx, e.Children()[0], from)
	case *expression.Arithmetic:
		l, r := expressionDigits(ctx, e.LeftChild, from), expressionDigits(ctx, e.RightChild, from)
		if d.whole = max(l.whole, r.whole) + 1; e.Op == "*" {
			d.whole = l.whole + r.whole
		}
	case *expression.Div:
		d.whole = expressionDigits(ctx, e.LeftChild, from).whole + placesOf(ctx, e.RightChild)
	case *expression.Case:
		if t := blend(ctx, carriers(ctx, e)); t != nil {
			d.places = scaleOf(t)
		}
	case *expression.Literal:
		if number := exactNumber(e.Val); number != nil {
			d.whole = max(1, int(number.NumDigits())+int(number.Exponent))
		}
	case *expression.Convert:
		if t := e.Type(ctx); !types.IsDecimal(t) || castLength.MatchString(e.String()) {
			d.whole = declaredDigits(ctx, t)
		} else {
			d = expressionDigits(ctx, e.Child, from)
		}
	case *expression.GetField:
		if derived, i := derivedColumn(ctx, from, e); derived != nil {
			return columnDigits(ctx, derived, i)
		} else if e.Database() != "" {
			d.whole = declaredDigits(ctx, e.Type(ctx))
		}
	}
	return d
}

// derivedColumn returns the view or derived table that a column is of, if it is of one.
func derivedColumn(ctx *sql.Context, from sql.Node, column *expression.GetField) (derived sql.Node, i int) {
	transform.Inspect(from, func(n sql.Node) bool {
		alias, ok := n.(*plan.SubqueryAlias)
		if ok && strings.EqualFold(alias.Name(), column.Table()) {
			if at := alias.Schema(ctx).IndexOfColName(column.Name()); at >= 0 {
				derived, i = alias, at
			}
		}
		return !ok
	})
	return derived, i
}

func declaredDigits(ctx *sql.Context, t sql.Type) int {
	if decimal, ok := t.(sql.DecimalType); ok {
		return int(decimal.Precision() - decimal.Scale())
	} else if types.IsSigned(t) {
		return int(t.MaxTextResponseByteLength(ctx)) - len("-")
	} else if types.IsUnsigned(t) {
		return int(t.MaxTextResponseByteLength(ctx))
	}
	return types.DecimalTypeMaxPrecision
}
