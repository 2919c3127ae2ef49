package mend

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Syntax rewrites the parts of a statement that the planner would spoil before
// any rule has run. It may be given one statement many times.
func Syntax(ast sqlparser.Statement) {
	switch ast := ast.(type) {
	case *sqlparser.Select:
		showBits(ast)
		sqlparser.Walk(mendSyntax, ast)
	case *sqlparser.Show:
		foldFields(ast)
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
		sqlparser.Walk(mendSyntax, ast)
	case *sqlparser.DDL, *sqlparser.AlterTable:
		walkFields(reflect.ValueOf(ast), mendNode)
	}
}

func mendSyntax(node sqlparser.SQLNode) (descend bool, _ error) {
	switch node := node.(type) {
	case *sqlparser.Insert:
		if listed, ok := node.Rows.(*sqlparser.AliasedValues); ok {
			for _, row := range listed.Values {
				for i, e := range row {
					row[i] = bitsAsBytes(e)
				}
			}
		}
	case *sqlparser.Update:
		sqlparser.Walk(hideExtreme, node)
	case sqlparser.Values:
		return false, nil // there may be very many
	case *sqlparser.AssignmentExpr:
		node.Expr = bitsAsBytes(node.Expr)
	case *sqlparser.Select:
		separateAggregates(node)
	case *sqlparser.BinaryExpr:
		node.Left, node.Right = spellMean(node.Left), spellMean(node.Right)
		if node.Operator == sqlparser.IntDivStr {
			node.Left, node.Right = signed(node.Left), signed(node.Right)
		}
	case *sqlparser.FuncExpr:
		if len(node.Exprs) > 0 && slices.Contains([]string{"round", "truncate", "floor", "ceil", "ceiling", "format", "abs", "ifnull", "coalesce"}, node.Name.Lowered()) {
			if argument, ok := node.Exprs[0].(*sqlparser.AliasedExpr); ok {
				argument.Expr = spellMean(argument.Expr)
			}
		}
	case *sqlparser.SetOp:
		walkFields(reflect.ValueOf(node.With), mendNode)
	}
	mendNode(node)
	return true, nil
}

func mendNode(node sqlparser.SQLNode) {
	switch node := node.(type) {
	case *sqlparser.ComparisonExpr:
		node.Left, node.Right = shield(bitsAsBytes(node.Left)), shield(bitsAsBytes(node.Right))
	case *sqlparser.ConvertExpr:
		if to := strings.ToLower(node.Type.Type); to == "char" || to == "binary" {
			node.Expr = bitsAsBytes(node.Expr)
		}
		mendCastSyntax(node)
	case *sqlparser.TrimExpr:
		node.Str = bitsAsBytes(node.Str)
	case *sqlparser.Select:
		hasten(node.SelectExprs)
	case *sqlparser.FuncExpr:
		if !isEarly(node) {
			hasten(node.Exprs)
		}
		if !node.IsAggregate() && node.Over == nil && !slices.Contains([]string{"if", "ifnull", "nullif", "coalesce", "greatest", "least"}, node.Name.Lowered()) {
			for _, argument := range node.Exprs {
				if argument, ok := argument.(*sqlparser.AliasedExpr); ok {
					argument.Expr = bitsAsBytes(argument.Expr)
				}
			}
		}
	case *sqlparser.AliasedTableExpr:
		if derived, ok := node.Expr.(*sqlparser.Subquery); ok {
			nameColumns(derived.Select)
		}
		if node.AsOf != nil {
			if f, ok := node.AsOf.Time.(*sqlparser.FuncExpr); ok {
				node.AsOf.Time = early(f)
			}
		}
	case *sqlparser.DDL:
		mendColumns(node)
	}
}

// hideExtreme is for the subqueries of an UPDATE. The planner would take the MIN or
// MAX of a primary key from the end of its index, and then look for it in the wrong field.
func hideExtreme(node sqlparser.SQLNode) (bool, error) {
	query, ok := node.(*sqlparser.Select)
	if !ok || query.Where != nil || len(query.SelectExprs) != 1 {
		return true, nil
	}
	return true, sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if f, ok := node.(*sqlparser.FuncExpr); ok && len(f.Exprs) == 1 && (f.Name.EqualString("min") || f.Name.EqualString("max")) {
			if argument, ok := f.Exprs[0].(*sqlparser.AliasedExpr); ok {
				if column, ok := argument.Expr.(*sqlparser.ColName); ok {
					argument.Expr = callSyntax("coalesce", column)
				}
			}
		}
		return true, nil
	}, query.SelectExprs)
}

// nameColumns lets the columns of a derived table be selected by the names that it shows.
func nameColumns(query sqlparser.SelectStatement) {
	switch query := query.(type) {
	case *sqlparser.SetOp:
		nameColumns(query.Left)
	case *sqlparser.Select:
		for _, item := range query.SelectExprs {
			if item, ok := item.(*sqlparser.AliasedExpr); ok && item.As.IsEmpty() && item.InputExpression != "" {
				switch item.Expr.(type) {
				case *sqlparser.ColName, *sqlparser.SQLVal:
				default:
					item.As = sqlparser.NewColIdent(item.InputExpression)
				}
			}
		}
	}
}

func mendCastSyntax(cast *sqlparser.ConvertExpr) {
	switch to := cast.Type; {
	case strings.EqualFold(to.Type, "decimal") && to.Length == nil: // unlike the planner's own casts, which keep every digit
		to.Length = sqlparser.NewIntVal([]byte("10"))
	case strings.EqualFold(to.Type, "char") && to.Length != nil: // the length would be in bytes, or ignored
		cast.Expr, to.Length = callSyntax("left", cast.Expr, to.Length), nil
	case strings.EqualFold(to.Type, "binary") && to.Length != nil: // the planner would drop a cast of what is binary already
		bytes := &sqlparser.ConvertExpr{Name: "cast", Expr: cast.Expr, Type: &sqlparser.ConvertType{Type: to.Type}}
		cast.Expr, to.Length = callSyntax("rpad", bytes, to.Length, sqlparser.NewHexNum([]byte("0x00"))), nil
	}
}

// bitsAsBytes spells b'1000001' as 0x41, which is a string or a number as need be. The planner takes the first for a number.
func bitsAsBytes(e sqlparser.Expr) sqlparser.Expr {
	if literal, ok := e.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.BitVal && len(literal.Val) <= 64 {
		if n, err := strconv.ParseUint(string(literal.Val), 2, 64); err == nil {
			return sqlparser.NewHexNum(fmt.Appendf(nil, "0x%0*X", (len(literal.Val)+7)/8*2, n))
		}
	}
	return e
}

// spellDefault keeps the planner from reading DECIMAL DEFAULT 0x31 as the text '1'.
func spellDefault(column *sqlparser.ColumnType) {
	literal, ok := column.Default.(*sqlparser.SQLVal)
	if ok && literal.Type == sqlparser.HexNum && slices.Contains([]string{"decimal", "numeric", "dec", "fixed"}, strings.ToLower(column.Type)) {
		if n, err := strconv.ParseUint(string(literal.Val), 0, 64); err == nil {
			column.Default = sqlparser.NewIntVal(strconv.AppendUint(nil, n, 10))
		}
	}
}

// showBits is for the outermost query, whose columns nothing reads as numbers.
func showBits(query *sqlparser.Select) {
	for _, item := range query.SelectExprs {
		if item, ok := item.(*sqlparser.AliasedExpr); ok {
			item.Expr = bitsAsBytes(item.Expr)
		}
	}
}

// foldFields has the condition of SHOW COLUMNS ignore the case of a column's name.
func foldFields(show *sqlparser.Show) {
	if !strings.EqualFold(show.Type, "columns") && !strings.EqualFold(show.Type, "fields") || show.ShowTablesOpt == nil || show.ShowTablesOpt.Filter == nil {
		return
	}
	fold := func(e sqlparser.Expr) sqlparser.Expr {
		if column, ok := e.(*sqlparser.ColName); ok && column.Name.EqualString("field") {
			return &sqlparser.CollateExpr{Expr: e, Collation: "utf8mb4_0900_as_ci"}
		}
		return e
	}
	walkFields(reflect.ValueOf(show.ShowTablesOpt.Filter), func(node sqlparser.SQLNode) {
		if c, ok := node.(*sqlparser.ComparisonExpr); ok {
			c.Left, c.Right = fold(c.Left), fold(c.Right)
		}
	})
}

// signed keeps the planner from calling 200 unsigned, and so what is divided by it.
func signed(e sqlparser.Expr) sqlparser.Expr {
	if literal, ok := e.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.IntVal {
		if n, err := strconv.ParseInt(string(literal.Val), 10, 64); err == nil && n > math.MaxInt8 {
			return &sqlparser.ConvertExpr{Name: "cast", Expr: e, Type: &sqlparser.ConvertType{Type: expression.ConvertToSigned}}
		}
	}
	return e
}

// spellMean writes AVG as the quotient that it is, for an operator to see its hidden places.
func spellMean(e sqlparser.Expr) sqlparser.Expr {
	if parentheses, ok := e.(*sqlparser.ParenExpr); ok {
		parentheses.Expr = spellMean(parentheses.Expr)
	}
	mean, ok := e.(*sqlparser.FuncExpr)
	if !ok || mean.Name.Lowered() != "avg" || mean.Over != nil || holdsAggregate(mean.Exprs) {
		return e
	}
	sum, count := *mean, *mean
	sum.Name, count.Name = sqlparser.NewColIdent("sum"), sqlparser.NewColIdent("count")
	return &sqlparser.ParenExpr{Expr: &sqlparser.BinaryExpr{Left: &sum, Operator: sqlparser.DivStr, Right: &count}}
}

// holdsAggregate keeps spellMean from doubling a statement's size at each level of nesting.
func holdsAggregate(node sqlparser.SQLNode) (found bool) {
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		f, ok := node.(*sqlparser.FuncExpr)
		found = found || ok && f.IsAggregate()
		return !found, nil
	}, node)
	return found
}

// separateAggregates adds a needless COALESCE to an aggregate that differs from another
// only in the case of a string. The planner would take them for one.
func separateAggregates(query *sqlparser.Select) {
	var spellings []string
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		f, ok := node.(*sqlparser.FuncExpr)
		if !ok || !f.IsAggregate() || len(f.Exprs) == 0 {
			return true, nil
		}
		text := sqlparser.String(f)
		if argument, ok := f.Exprs[0].(*sqlparser.AliasedExpr); ok && strings.Contains(text, "'") {
			if !slices.Contains(spellings, text) {
				spellings = append(spellings, text)
			}
			for _, earlier := range spellings[:slices.Index(spellings, text)] {
				if strings.EqualFold(earlier, text) {
					argument.Expr = callSyntax("coalesce", argument.Expr)
				}
			}
		}
		return false, nil
	}, query.SelectExprs, query.Having, query.OrderBy)
}

// walkFields reaches what sqlparser.Walk does not, such as checks and the body of a trigger.
func walkFields(v reflect.Value, visit func(sqlparser.SQLNode)) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.IsNil() || !v.CanInterface() {
			return
		}
		if node, ok := v.Interface().(sqlparser.SQLNode); ok && v.Kind() == reflect.Pointer {
			visit(node)
		}
		walkFields(v.Elem(), visit)
	case reflect.Struct:
		for i := range v.NumField() {
			walkFields(v.Field(i), visit)
		}
	case reflect.Slice:
		for i := range v.Len() {
			walkFields(v.Index(i), visit)
		}
	}
}

// parser reads what is stored as text: views, triggers, checks and generated columns.
type parser struct{ sql.Parser }

func (p parser) ParseSimple(query string) (sqlparser.Statement, error) {
	ast, err := p.Parser.ParseSimple(query)
	Syntax(ast)
	return ast, err
}

func (p parser) ParseWithOptions(ctx context.Context, query string, delimiter rune, multi bool, options sqlparser.ParserOptions) (sqlparser.Statement, string, string, error) {
	ast, parsed, rest, err := p.Parser.ParseWithOptions(ctx, query, delimiter, multi, options)
	Syntax(ast)
	seal(ctx, ast)
	return ast, parsed, rest, err
}

// shield hides a fraction from the planner, which would round it to the scale of
// the DECIMAL column beside it, so that price = 1.499 found 1.50.
func shield(e sqlparser.Expr) sqlparser.Expr {
	number := e
	if sign, ok := e.(*sqlparser.UnaryExpr); ok {
		number = sign.Expr
	} else if parentheses, ok := e.(*sqlparser.ParenExpr); ok {
		parentheses.Expr = shield(parentheses.Expr)
	}
	if literal, ok := number.(*sqlparser.SQLVal); !ok || literal.Type != sqlparser.FloatVal {
		return e
	}
	return callSyntax("coalesce", e)
}

func callSyntax(name string, arguments ...sqlparser.Expr) sqlparser.Expr {
	f := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, e := range arguments {
		f.Exprs = append(f.Exprs, &sqlparser.AliasedExpr{Expr: e})
	}
	return f
}

// shielded is a literal until the first rule runs. It prints as one, so it may be stored.
type shielded struct{ sql.Expression }

func (s shielded) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return s, nil
}

// shieldOf returns nil unless e is what shield wrote.
func shieldOf(e sql.Expression) sql.Expression {
	if c, ok := e.(*function.Coalesce); ok && len(c.Children()) == 1 {
		if literal, ok := c.Children()[0].(*expression.Literal); ok {
			return shielded{literal}
		}
	}
	return nil
}

// Argument does for the value of a placeholder what Syntax does for a literal.
func Argument(e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && types.IsDecimal(literal.Typ) {
		return shielded{literal}
	}
	return e
}
