package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// This file finds the context of each ? of a prepared statement, by MySQL 8.4's rules. Package expr says what that does to its value.
//
// An expression is open if its type depends on placeholders alone, as that of ? or ? * -? does. It takes the type of
// the first operand beside it that is not open. So those are bound first, and their type is passed down to the placeholders.

// contexts gives one statement's placeholders their contexts.
type contexts struct {
	build  *expr.Builder
	params []*expr.Param           // none, unless the statement was prepared
	closed map[sqlparser.Expr]bool // so that a long sum is not searched again for each of its terms
}

func newContexts(build *expr.Builder, params []*expr.Param) *contexts {
	if len(params) == 0 || params[0].Placeholder == nil {
		return &contexts{build: build}
	}
	return &contexts{build, params, map[sqlparser.Expr]bool{}}
}

func (b *binder) placeholder(s *scope, ast *sqlparser.SQLVal) expr.Expr {
	n := parse.Placeholder(ast)
	if n < 1 || n > len(b.options.Params) || len(s.views) > 0 {
		fail(sqlerr.Syntax.New("A placeholder is allowed only in a prepared statement"))
	}
	return b.build.Mention(b.options.Params[n-1])
}

// paramOf returns the placeholder that an expression is, or nil.
func (c *contexts) paramOf(ast sqlparser.Expr) *expr.Param {
	if n := parse.Placeholder(unwrap(ast)); 0 < n && n <= len(c.params) {
		return c.params[n-1]
	}
	return nil
}

func (c *contexts) isOpen(ast sqlparser.Expr) bool {
	if len(c.params) == 0 || ast == nil {
		return false
	} else if p := c.paramOf(ast); p != nil {
		return p.IsOpen()
	}
	ast = unwrap(ast)
	deciding, _ := decidingOperands(ast)
	if len(deciding) == 0 || c.closed[ast] {
		return false
	}
	for _, operand := range slices.Backward(deciding) {
		if !c.isOpen(operand) {
			c.closed[ast] = true
			return false
		}
	}
	return true
}

// expect gives an expression a context if it is open, and returns it.
func (c *contexts) expect(ast sqlparser.Expr, t sql.Type, role expr.Role) sqlparser.Expr {
	if t != nil && c.isOpen(ast) {
		c.passDown(ast, expr.ContextOf(t, role))
	}
	return ast
}

// expectAny is for an argument that may have any type. Open arithmetic there keeps the types that were sent, and is not made a double.
func (c *contexts) expectAny(ast sqlparser.Expr) {
	if _, role := decidingOperands(unwrap(ast)); role == expr.InArithmetic {
		c.expect(ast, c.build.TextType(), role)
	}
}

// expectItems is for a query whose rows are assigned. It gives each open item the type of its target.
func (c *contexts) expectItems(query sqlparser.SelectStatement, targets []sql.Type) {
	switch query := query.(type) {
	case *sqlparser.ParenSelect:
		c.expectItems(query.Select, targets)
	case *sqlparser.SetOp:
		c.expectItems(query.Left, targets)
		c.expectItems(query.Right, targets)
	case *sqlparser.Select:
		shift := 0
		for i, selected := range query.SelectExprs {
			if item, ok := selected.(*sqlparser.AliasedExpr); !ok { // the items after a * are counted from the end
				shift = len(targets) - len(query.SelectExprs)
			} else if 0 <= shift && i+shift < len(targets) && (shift == 0 || !slices.ContainsFunc(query.SelectExprs[i:], isStar)) {
				c.expect(item.Expr, targets[i+shift], expr.AsSent)
			}
		}
	}
}

func isStar(selected sqlparser.SelectExpr) bool {
	_, ok := selected.(*sqlparser.StarExpr)
	return ok
}

// show tells the placeholders that are results of an IF or a CASE what becomes of its value.
func (c *contexts) show(ast sqlparser.Expr, how expr.Showing) {
	if len(c.params) == 0 {
		return
	} else if p := c.paramOf(ast); p != nil && p.IsOpen() {
		p.Placeholder.Shown = how
	} else if results, role := decidingOperands(unwrap(ast)); role.IsBranch() {
		for _, result := range results {
			c.show(result, how)
		}
	}
}

func (c *contexts) passDown(ast sqlparser.Expr, context expr.Context) {
	if p := c.paramOf(ast); p != nil {
		c.build.Settle(p, context)
	}
	deciding, role := decidingOperands(unwrap(ast))
	for _, operand := range deciding {
		c.passDown(operand, expr.Context{T: context.T, Role: role})
	}
}

// decidingOperands returns the operands whose common type is an expression's own, if it has such.
func decidingOperands(ast sqlparser.Expr) ([]sqlparser.Expr, expr.Role) {
	switch ast := ast.(type) {
	case *sqlparser.UnaryExpr:
		if ast.Operator == sqlparser.UPlusStr || ast.Operator == sqlparser.UMinusStr {
			return []sqlparser.Expr{ast.Expr}, expr.InArithmetic
		}
	case *sqlparser.BinaryExpr:
		switch expr.Operator(ast.Operator) {
		case expr.Plus, expr.Minus, expr.Times, expr.Divide, expr.Remainder:
			return []sqlparser.Expr{ast.Left, ast.Right}, expr.InArithmetic
		}
	case *sqlparser.CaseExpr:
		return resultsOfCase(ast), expr.InBranch
	case *sqlparser.FuncExpr:
		if f, ok := functionsOfPeers[ast.Name.Lowered()]; ok && f.role != expr.InComparison && ast.Qualifier.IsEmpty() && len(ast.Exprs) > f.first {
			return argumentsOf(ast.Exprs[f.first:]), f.role
		}
	}
	return nil, expr.InCall
}

// functionsOfPeers are those whose arguments, from some position on, take their types from each other.
var functionsOfPeers = map[string]struct {
	first int
	role  expr.Role
}{
	"coalesce": {0, expr.InChoice}, "ifnull": {0, expr.InChoice}, "greatest": {0, expr.InChoice}, "least": {0, expr.InChoice},
	"any_value": {0, expr.InChoice}, "if": {1, expr.InBranch}, "nullif": {0, expr.InNullIf},
	"abs": {0, expr.InArithmetic}, "floor": {0, expr.InArithmetic}, "ceil": {0, expr.InArithmetic}, "ceiling": {0, expr.InArithmetic}, "mod": {0, expr.InArithmetic},
	"field": {0, expr.InComparison}, "strcmp": {0, expr.InComparison},
}

// peers binds operands that take their types from each other. If all are open they have the type otherwise, or none if that is nil.
func (t translator) peers(role expr.Role, otherwise sql.Type, list ...sqlparser.Expr) []expr.Expr {
	bound := make([]expr.Expr, len(list))
	for i, ast := range list {
		if !t.isOpen(ast) {
			bound[i] = t.operand(ast)
		}
	}
	if !slices.Contains(bound, nil) {
		return bound
	}
	for _, e := range slices.Backward(bound) {
		if e != nil {
			// A choice that may be text shows what it was sent, though the first of its results is a number.
			if _, isText := otherwise.(sql.TypeWithCollation); isText && !types.IsText(e.Type()) && (role == expr.InChoice || role.IsBranch()) {
				role = expr.AsSent
			}
			otherwise = e.Type()
		}
	}
	for i, ast := range list {
		if bound[i] == nil {
			bound[i] = t.operandAs(ast, otherwise, role)
		}
	}
	return bound
}

func (t translator) compared(list ...sqlparser.Expr) []expr.Expr {
	return t.peers(expr.InComparison, nil, list...)
}

func (t translator) operandAs(ast sqlparser.Expr, wanted sql.Type, role expr.Role) expr.Expr {
	return t.operand(t.expect(ast, wanted, role))
}

// arguments binds those of a built-in scalar function.
func (t translator) arguments(name string, list ...sqlparser.Expr) []expr.Expr {
	f, hasPeers := functionsOfPeers[name]
	switch {
	case len(t.params) == 0:
		return t.operands(list...)
	case !hasPeers || f.first > len(list):
		f.first = len(list)
	case f.role == expr.InArithmetic:
		return t.peers(f.role, types.Float64, list...)
	}
	for i, letter := range t.build.OperandsOf(name, len(list)) {
		if letter == 's' || letter == 'S' {
			t.show(list[i], expr.AsText)
		}
		if i < f.first {
			wanted, role := t.argumentContext(name, i, letter)
			t.expect(list[i], wanted, role)
			t.expectAny(list[i])
		}
	}
	return append(t.operands(list[:f.first]...), t.peers(f.role, nil, list[f.first:]...)...)
}

// argumentContext takes an argument's letter among an expr.Function's Operands.
func (c *contexts) argumentContext(name string, position int, letter rune) (sql.Type, expr.Role) {
	is := func(names string) bool { return slices.Contains(strings.Fields(names), name) }
	switch {
	case is("bit_count"):
		return types.LongBlob, expr.InCall
	case is("conv") && position == 0: // its digits may be of any base
		return types.Int64, expr.AsSent
	case is("bin oct"):
		return types.Int64, expr.InCast
	case is("rand"):
		return types.Float64, expr.InCast
	case letter == 'i', is("if interval"):
		return types.Int64, expr.InCall
	case letter == 'n' && is("round truncate format from_unixtime sec_to_time maketime"):
		return types.InternalDecimalType, expr.InCall
	case letter == 'n':
		return types.Float64, expr.InCall
	case is("date"):
		return types.Date, expr.InCast
	case letter == 'd':
		return types.Datetime, expr.InCast
	case is("addtime subtime") && position == 0:
		return types.Time, expr.InCall
	case letter == 't': // MySQL tries it as a date first, and so finds no hours in 10:11:12
		return types.Time, expr.AsSent
	case letter == 'j':
		return types.JSON, expr.InCall
	case letter == 'S', is("char_length character_length"):
		return c.build.TextType(), expr.InCall
	}
	return nil, expr.InCall
}

// shift binds start + INTERVAL amount unit, or start minus that.
func (t translator) shift(start, amount sqlparser.Expr, unit string, back bool) (expr.Expr, error) {
	t.expectShift(start, amount, unit)
	return t.build.AddInterval(t.operand(start), t.operand(amount), unit, back)
}

func (c *contexts) expectShift(start, amount sqlparser.Expr, unit string) {
	unit = strings.TrimPrefix(strings.ToLower(unit), "sql_tsi_")
	if slices.Contains([]string{"year", "quarter", "month", "week", "day", "year_month"}, unit) {
		c.expect(start, types.Date, expr.InCall)
	} else {
		c.expect(start, types.Datetime, expr.InCall)
	}
	if unit == "second" {
		c.expect(amount, types.InternalDecimalType, expr.InCall)
	} else if !strings.Contains(unit, "_") {
		c.expect(amount, types.Int64, expr.InCall)
	}
}

// aggregateContexts are the types that aggregate functions want. The others take any.
var aggregateContexts = map[string]sql.Type{
	"sum": types.Float64, "avg": types.Float64, "std": types.Float64, "stddev": types.Float64, "stddev_pop": types.Float64,
	"stddev_samp": types.Float64, "variance": types.Float64, "var_pop": types.Float64, "var_samp": types.Float64,
}
