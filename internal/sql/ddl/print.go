package ddl

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// print returns the text to store for an expression. It is close to what MySQL shows: every
// operation is in parentheses, every column in backquotes, and every string in single quotes.
// So no sql_mode changes its meaning, and release 0.1.0 can parse it. spell names each column.
func print(e sqlparser.Expr, spell func(column string) string) string { return printer(spell).expr(e) }

// Reprint returns the text that a table would store for an expression.
func Reprint(expression string) (text string, err error) {
	defer sqlerr.Catch(&err)
	return print(must(bind.ParseExpression(expression)), strings.Clone), nil
}

// withPlainStrings undoes parse.WithIntroducers in a printed expression, whose strings are utf8mb4 anyway. So a table that is shown and made again is the same.
func withPlainStrings(expression string) string {
	return parse.RespellIntroduced(expression, quote)
}

type printer func(column string) string

// format is Sprintf, with each expression among the arguments printed.
func (p printer) format(format string, args ...any) string {
	for i, arg := range args {
		if e, ok := arg.(sqlparser.Expr); ok {
			args[i] = p.expr(e)
		}
	}
	return fmt.Sprintf(format, args...)
}

// optional prints a part that may be missing.
func (p printer) optional(before string, e sqlparser.Expr) string {
	if e == nil {
		return ""
	}
	return before + p.expr(e)
}

func (p printer) expr(e sqlparser.Expr) string {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		return p.expr(e.Expr)
	case *sqlparser.ColName:
		return quoteName(p(e.Name.String()))
	case *sqlparser.SQLVal:
		return literal(e)
	case *sqlparser.NullVal:
		return "NULL"
	case sqlparser.BoolVal:
		return fmt.Sprint(bool(e))
	case sqlparser.ValTuple:
		return "(" + p.list(e...) + ")"
	case *sqlparser.AndExpr:
		return p.format("(%s and %s)", e.Left, e.Right)
	case *sqlparser.OrExpr:
		return p.format("(%s or %s)", e.Left, e.Right)
	case *sqlparser.XorExpr:
		return p.format("(%s xor %s)", e.Left, e.Right)
	case *sqlparser.NotExpr:
		return p.format("(not %s)", e.Expr)
	case *sqlparser.ComparisonExpr:
		return p.format("(%s %s %s%s)", e.Left, strings.Replace(e.Operator, "!=", "<>", 1), e.Right, p.optional(" escape ", e.Escape))
	case *sqlparser.RangeCond:
		return p.format("(%s %s %s and %s)", e.Left, e.Operator, e.From, e.To)
	case *sqlparser.IsExpr:
		return p.format("(%s %s)", e.Expr, e.Operator)
	case *sqlparser.BinaryExpr:
		return p.binary(e)
	case *sqlparser.UnaryExpr:
		return p.unary(e)
	case *sqlparser.CollateExpr:
		return p.format("(%s collate %s)", e.Expr, e.Collation)
	case *sqlparser.IntervalExpr:
		return p.format("interval %s %s", e.Expr, strings.ToLower(e.Unit))
	case *sqlparser.CaseExpr:
		whens := ""
		for _, when := range e.Whens {
			whens += p.format(" when %s then %s", when.Cond, when.Val)
		}
		return "(case" + p.optional(" ", e.Expr) + whens + p.optional(" else ", e.Else) + " end)"
	}
	return p.function(e)
}

func (p printer) binary(e *sqlparser.BinaryExpr) string {
	switch e.Operator {
	case sqlparser.JSONExtractOp:
		return p.format("json_extract(%s,%s)", e.Left, e.Right)
	case sqlparser.JSONUnquoteExtractOp:
		return p.format("json_unquote(json_extract(%s,%s))", e.Left, e.Right)
	}
	return p.format("(%s %s %s)", e.Left, e.Operator, e.Right)
}

func (p printer) unary(e *sqlparser.UnaryExpr) string {
	switch operator := strings.ToLower(strings.TrimSpace(e.Operator)); {
	case operator == "binary":
		return p.format("cast(%s as binary)", e.Expr)
	case operator == "!":
		return p.format("(not %s)", e.Expr)
	case operator == "+", operator == parse.National:
		return p.expr(e.Expr)
	case operator[0] != '_':
		return p.format("%s(%s)", operator, e.Expr)
	default: // it introduces a string, and the parser puts a COLLATE that follows inside it
		if collated, ok := e.Expr.(*sqlparser.CollateExpr); ok {
			return p.format("(%s %s collate %s)", operator, collated.Expr, collated.Collation)
		}
		return strings.Replace(p.format("%s %s", operator, e.Expr), " '", "'", 1)
	}
}

func (p printer) function(e sqlparser.Expr) string {
	switch e := e.(type) {
	case *sqlparser.FuncExpr:
		if e.Name.Lowered() == parse.MemberOf {
			return "(" + p.arguments(e.Exprs[:1]) + " member of (" + p.arguments(e.Exprs[1:]) + "))"
		}
		if e.Name.Lowered() == parse.JSONValue {
			return p.jsonValue(e.Exprs)
		}
		return e.Name.Lowered() + "(" + p.arguments(e.Exprs) + ")"
	case parse.TypedLiteral:
		return p.expr(e.ConvertExpr)
	case *sqlparser.ConvertExpr:
		return p.format("cast(%s as %s)", e.Expr, strings.ToLower(sqlparser.String(e.Type)))
	case *sqlparser.ConvertUsingExpr:
		return p.format("convert(%s using %s)", e.Expr, e.Type)
	case *sqlparser.SubstrExpr:
		if e.Name == nil {
			return p.format("substr(%s,%s%s)", e.StrVal, e.From, p.optional(",", e.To))
		}
		return p.format("substr(%s,%s%s)", e.Name, e.From, p.optional(",", e.To))
	case *sqlparser.TrimExpr:
		side := map[string]string{sqlparser.Leading: "leading", sqlparser.Trailing: "trailing", sqlparser.Both: "both"}[e.Dir]
		return p.format("trim(%s %s from %s)", side, e.Pattern, e.Str)
	case *sqlparser.CharExpr:
		return "char(" + strings.TrimSuffix(p.arguments(e.Exprs)+" using "+e.Type, " using ") + ")"
	case *sqlparser.ExtractFuncExpr:
		return p.format("extract(%s from %s)", strings.ToLower(e.Unit), e.Expr)
	case *sqlparser.TimestampFuncExpr:
		return p.format("%s(%s,%s,%s)", e.Name, strings.ToLower(e.Unit), e.Expr1, e.Expr2)
	}
	refuse("%.80s is not supported in a default, a generated column or a check", sqlparser.String(e))
	return ""
}

func (p printer) jsonValue(args sqlparser.SelectExprs) string {
	arg := func(i int) sqlparser.Expr { return args[i].(*sqlparser.AliasedExpr).Expr }
	text := p.format("json_value(%s, %s returning %s", arg(0), arg(1), strings.ToLower(sqlparser.String(arg(2).(*sqlparser.ConvertExpr).Type)))
	for i, event := range []string{"empty", "error"} {
		if arg(4+2*i) == sqlparser.BoolVal(true) {
			text += " error on " + event
		} else if fallback := p.signedLiteral(arg(3 + 2*i)); fallback != "NULL" {
			text += " default " + fallback + " on " + event
		}
	}
	return text + ")"
}

// signedLiteral prints a constant where MySQL's grammar takes no parentheses and no cast.
func (p printer) signedLiteral(e sqlparser.Expr) string {
	if typed, ok := e.(parse.TypedLiteral); ok {
		return p.expr(typed.Expr)
	} else if signed, ok := e.(*sqlparser.UnaryExpr); ok && signed.Operator == sqlparser.UMinusStr {
		return "-" + p.signedLiteral(signed.Expr)
	}
	return p.expr(e)
}

func (p printer) arguments(args sqlparser.SelectExprs) string {
	var all []sqlparser.Expr
	for _, arg := range args {
		all = append(all, arg.(*sqlparser.AliasedExpr).Expr) // the binder has refused any other
	}
	return p.list(all...)
}

func (p printer) list(all ...sqlparser.Expr) string {
	texts := make([]string, len(all))
	for i, e := range all {
		texts[i] = p.expr(e)
	}
	return strings.Join(texts, ",")
}

func literal(v *sqlparser.SQLVal) string {
	switch {
	case v.Type != sqlparser.StrVal:
		return sqlparser.String(v)
	case !utf8.Valid(v.Val):
		return fmt.Sprintf("0x%X", v.Val)
	}
	return quote(string(v.Val))
}

var escaper = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\x00", `\0`, "\n", `\n`, "\r", `\r`, "\x1a", `\Z`)

func quote(text string) string { return "'" + escaper.Replace(checkText(text)) + "'" }
