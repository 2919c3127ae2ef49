package statement

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// PointTable returns the one table of a point statement: an INSERT of plain
// values, or a SELECT, UPDATE or DELETE of plain columns where some columns equal
// constants. The best plan for such a statement does not depend on the constants.
func (s *Statement) PointTable() (table sqlparser.TableName, ok bool) {
	switch ast := s.AST.(type) {
	case *sqlparser.Select:
		ok = ast.With == nil && ast.Into == nil && ast.Limit == nil && ast.Having == nil && !ast.QueryOpts.Distinct &&
			len(ast.GroupBy)+len(ast.Window)+len(ast.OrderBy) == 0 && all(ast.SelectExprs, isSelectedColumn)
		return pointSearch(ok, ast.From, ast.Where)
	case *sqlparser.Update:
		ok = ast.With == nil && ast.Limit == nil && ast.Ignore == "" && len(ast.OrderBy)+len(ast.Returning) == 0 &&
			all(ast.Exprs, func(set *sqlparser.AssignmentExpr) bool { return isPlain(set.Expr) })
		return pointSearch(ok, ast.TableExprs, ast.Where)
	case *sqlparser.Delete:
		ok = ast.With == nil && ast.Limit == nil && len(ast.Targets)+len(ast.OrderBy)+len(ast.Returning) == 0
		return pointSearch(ok, ast.TableExprs, ast.Where)
	case *sqlparser.Insert:
		rows, ok := ast.Rows.(*sqlparser.AliasedValues)
		return ast.Table, ok && ast.With == nil && ast.Action == sqlparser.InsertStr && ast.Ignore == "" &&
			len(ast.OnDup)+len(ast.Returning) == 0 && len(rows.Values) == 1 && all(rows.Values[0], isPlain)
	}
	return table, false
}

func pointSearch(ok bool, from sqlparser.TableExprs, where *sqlparser.Where) (table sqlparser.TableName, _ bool) {
	if !ok || len(from) != 1 || where == nil || !isEqualities(where.Expr) {
		return table, false
	}
	aliased, ok := from[0].(*sqlparser.AliasedTableExpr)
	if !ok || aliased.AsOf != nil || aliased.Hints != nil {
		return table, false
	}
	table, ok = aliased.Expr.(sqlparser.TableName)
	return table, ok
}

func all[S ~[]E, E any](list S, is func(E) bool) bool {
	for _, e := range list {
		if !is(e) {
			return false
		}
	}
	return true
}

func isSelectedColumn(e sqlparser.SelectExpr) bool {
	if aliased, ok := e.(*sqlparser.AliasedExpr); ok {
		return isColumn(aliased.Expr)
	}
	_, star := e.(*sqlparser.StarExpr)
	return star
}

// isColumn is false for variables, which the parser also takes for columns.
func isColumn(e sqlparser.Expr) bool {
	column, ok := e.(*sqlparser.ColName)
	return ok && !strings.HasPrefix(column.Name.String(), "@") && !strings.HasPrefix(column.Qualifier.Name.String(), "@")
}

func isEqualities(e sqlparser.Expr) bool {
	switch e := e.(type) {
	case *sqlparser.AndExpr:
		return isEqualities(e.Left) && isEqualities(e.Right)
	case *sqlparser.ComparisonExpr:
		_, constant := e.Right.(*sqlparser.SQLVal)
		return e.Operator == sqlparser.EqualStr && isColumn(e.Left) && constant
	}
	return false
}

func isPlain(e sqlparser.Expr) bool {
	switch e := e.(type) {
	case *sqlparser.SQLVal, *sqlparser.NullVal, sqlparser.BoolVal:
		return true
	case *sqlparser.BinaryExpr:
		return (e.Operator == sqlparser.PlusStr || e.Operator == sqlparser.MinusStr) && isPlain(e.Left) && isPlain(e.Right)
	case *sqlparser.FuncExpr:
		return e.Name.EqualString("now") && all(e.Exprs, isPrecision) || e.Name.EqualString("concat") && all(e.Exprs, isPlainArgument)
	}
	return isColumn(e)
}

func isPlainArgument(e sqlparser.SelectExpr) bool {
	aliased, ok := e.(*sqlparser.AliasedExpr)
	return ok && isPlain(aliased.Expr)
}

// isPrecision is false for a placeholder, as the planner needs the value.
func isPrecision(e sqlparser.SelectExpr) bool {
	if aliased, ok := e.(*sqlparser.AliasedExpr); ok {
		number, ok := aliased.Expr.(*sqlparser.SQLVal)
		return ok && number.Type == sqlparser.IntVal
	}
	return false
}
