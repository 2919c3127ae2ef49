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

// translator binds the scalar forms whose meaning does not depend on a scope. It only reads the syntax tree.
type translator struct {
	*contexts
	// operand binds a part of an expression. It panics with a failure.
	operand func(sqlparser.Expr) expr.Expr
}

func unknownSyntax(e sqlparser.SQLNode) error {
	return sqlerr.Unsupported.New("%.200s is not supported here", sqlparser.String(e))
}

func (t translator) translate(e sqlparser.Expr) (expr.Expr, error) {
	switch e := e.(type) {
	case *sqlparser.SQLVal:
		return t.literal(e)
	case *sqlparser.NullVal:
		return expr.Null, nil
	case sqlparser.BoolVal:
		if e {
			return expr.True, nil
		}
		return expr.False, nil
	case *sqlparser.AndExpr:
		return expr.AllOf(t.junction(e, true)...), nil
	case *sqlparser.OrExpr:
		return expr.AnyOf(t.junction(e, false)...), nil
	case *sqlparser.XorExpr:
		return expr.Xor(t.condition(e.Left), t.condition(e.Right)), nil
	case *sqlparser.NotExpr:
		return expr.Negate(t.condition(e.Expr)), nil
	case *sqlparser.ComparisonExpr:
		return negatedIf(strings.HasPrefix(e.Operator, "not "))(t.comparison(e))
	case *sqlparser.RangeCond:
		all := t.compared(e.Left, e.From, e.To)
		return negatedIf(e.Operator == sqlparser.NotBetweenStr)(t.build.Between(all[0], all[1], all[2]))
	case *sqlparser.IsExpr:
		return negatedIf(strings.HasPrefix(e.Operator, "is not "))(t.is(e), nil)
	case *sqlparser.BinaryExpr:
		return t.binary(e)
	case *sqlparser.UnaryExpr:
		return t.unary(e)
	case *sqlparser.CollateExpr:
		return t.collate(t.operand(e.Expr), e.Collation)
	case *sqlparser.CaseExpr:
		return t.cases(e)
	case *sqlparser.ConvertExpr:
		if e.Name == parse.CastArray {
			return nil, sqlerr.Unsupported.New("CAST(... AS ... ARRAY) is supported only as a whole part of an index")
		}
		return t.cast(e.Expr, e.Type)
	case *sqlparser.ConvertUsingExpr:
		return t.using(t.operand(e.Expr), e.Type)
	case *sqlparser.IntervalExpr:
		return nil, sqlerr.Syntax.New("An interval can only be added to a date, or subtracted from one")
	}
	return t.function(e)
}

func (t translator) condition(e sqlparser.Expr) expr.Expr {
	return must(expr.Condition(t.operandAs(e, types.Int64, expr.InCall)))
}

// junction returns the conditions of a chain of ANDs, or of ORs. To join them in pairs would take quadratic time.
func (t translator) junction(e sqlparser.Expr, isAnd bool) (conditions []expr.Expr) {
	var chain []sqlparser.Expr
	for {
		if and, ok := e.(*sqlparser.AndExpr); ok && isAnd {
			chain, e = append(chain, and.Right), and.Left
		} else if or, ok := e.(*sqlparser.OrExpr); ok && !isAnd {
			chain, e = append(chain, or.Right), or.Left
		} else {
			break
		}
	}
	for _, e := range slices.Backward(append(chain, e)) {
		conditions = append(conditions, t.condition(e))
	}
	return conditions
}

func (t translator) operands(list ...sqlparser.Expr) []expr.Expr {
	all := make([]expr.Expr, 0, len(list))
	for _, e := range list {
		if e != nil {
			all = append(all, t.operand(e))
		}
	}
	return all
}

func negatedIf(negated bool) func(expr.Expr, error) (expr.Expr, error) {
	return func(e expr.Expr, err error) (expr.Expr, error) {
		if err != nil || !negated {
			return e, err
		}
		return expr.Negate(e), nil
	}
}

// comparison leaves out the NOT of an operator such as NOT IN.
func (t translator) comparison(e *sqlparser.ComparisonExpr) (expr.Expr, error) {
	switch operator := strings.TrimPrefix(e.Operator, "not "); operator {
	case sqlparser.InStr:
		if list, ok := e.Right.(sqlparser.ValTuple); ok {
			all := t.compared(append([]sqlparser.Expr{e.Left}, list...)...)
			return t.build.In(all[0], all[1:])
		}
	case sqlparser.LikeStr:
		all := append(t.operands(e.Left, e.Right, e.Escape), nil)
		return t.build.Like(all[0], all[1], all[2])
	case sqlparser.RegexpStr:
		return t.builtIn("regexp_like", e.Left, e.Right)
	default:
		if op, ok := comparisons[operator]; ok {
			pair := t.compared(e.Left, e.Right)
			return t.build.Compare(op, pair[0], pair[1])
		}
	}
	return nil, unknownSyntax(e)
}

func (t translator) is(e *sqlparser.IsExpr) expr.Expr {
	if strings.HasSuffix(e.Operator, "null") {
		return &expr.IsNull{Operand: t.operand(e.Expr)}
	}
	return expr.Is(t.condition(e.Expr), strings.HasSuffix(e.Operator, "true"))
}

func (t translator) binary(e *sqlparser.BinaryExpr) (expr.Expr, error) {
	op := expr.Operator(strings.ToLower(e.Operator))
	if interval, ok := e.Right.(*sqlparser.IntervalExpr); ok && (op == expr.Plus || op == expr.Minus) {
		return t.shift(e.Left, interval.Expr, interval.Unit, op == expr.Minus)
	} else if interval, ok := e.Left.(*sqlparser.IntervalExpr); ok && op == expr.Plus {
		return t.shift(e.Right, interval.Expr, interval.Unit, false)
	}
	switch op {
	case expr.Plus, expr.Minus, expr.Times, expr.Divide, expr.Remainder:
		pair := t.peers(expr.InArithmetic, types.Float64, e.Left, e.Right)
		return t.build.Arithmetic(op, pair[0], pair[1]), nil
	case expr.DivideInt:
		pair := t.peers(expr.InArithmetic, types.Int64, e.Left, e.Right)
		return t.build.Arithmetic(op, pair[0], pair[1]), nil
	case "&", "|", "^":
		return t.build.Bits(e.Operator, t.peers(expr.InArithmetic, types.LongBlob, e.Left, e.Right)...), nil
	case "<<", ">>":
		return t.build.Bits(e.Operator, t.operandAs(e.Left, types.LongBlob, expr.InArithmetic), t.operandAs(e.Right, types.Int64, expr.InArithmetic)), nil
	case sqlparser.JSONExtractOp:
		return t.builtIn("json_extract", e.Left, e.Right)
	case sqlparser.JSONUnquoteExtractOp:
		return t.build.Call("json_unquote", must(t.builtIn("json_extract", e.Left, e.Right)))
	}
	return nil, unknownSyntax(e)
}

func (t translator) unary(e *sqlparser.UnaryExpr) (expr.Expr, error) {
	switch operator := strings.ToLower(strings.TrimSpace(e.Operator)); operator {
	case "+":
		return t.operand(e.Expr), nil
	case "-":
		if number, ok := e.Expr.(*sqlparser.SQLVal); ok && number.Type == sqlparser.FloatVal {
			return expr.Number("-" + string(number.Val))
		} else if number, ok := unwrap(e.Expr).(*sqlparser.SQLVal); ok && number.Type == sqlparser.IntVal && number.Val[0] == '-' {
			return expr.Number(string(number.Val[1:])) // which may be too large for a signed integer
		}
		return t.build.Opposite(t.operandAs(e.Expr, types.Float64, expr.InArithmetic)), nil
	case "~":
		return t.build.Bits("~", t.operandAs(e.Expr, types.LongBlob, expr.InArithmetic)), nil
	case "!":
		return expr.Negate(t.condition(e.Expr)), nil
	case parse.National:
		if text := t.operand(e.Expr); !types.IsBinaryType(text.Type()) {
			return text, nil
		}
		return t.introduced("utf8mb4", e.Expr)
	case "binary":
		return t.build.ConvertString(t.operandAs(e.Expr, types.LongBlob, expr.AsSent), sql.Collation_binary, -1)
	default:
		return t.introduced(strings.TrimPrefix(operator, "_"), e.Expr)
	}
}

func (t translator) cases(e *sqlparser.CaseExpr) (expr.Expr, error) {
	if e.Expr == nil {
		var tests []expr.Expr
		for _, when := range e.Whens {
			tests = append(tests, t.operandAs(when.Cond, types.Int64, expr.InCall))
		}
		return t.build.Case(nil, tests, t.peers(expr.InBranch, nil, resultsOfCase(e)...))
	}
	compared := []sqlparser.Expr{e.Expr}
	for _, when := range e.Whens {
		compared = append(compared, when.Cond)
	}
	all := t.compared(compared...)
	return t.build.Case(all[0], all[1:], t.peers(expr.InBranch, nil, resultsOfCase(e)...))
}

func resultsOfCase(e *sqlparser.CaseExpr) (results []sqlparser.Expr) {
	for _, when := range e.Whens {
		results = append(results, when.Val)
	}
	if e.Else != nil {
		results = append(results, e.Else)
	}
	return results
}

// builtIn binds the call of a function in package expr's table. It leaves out the arguments that are nil.
func (t translator) builtIn(name string, args ...sqlparser.Expr) (expr.Expr, error) {
	args = slices.DeleteFunc(args, func(e sqlparser.Expr) bool { return e == nil })
	return t.build.Call(name, t.arguments(name, args...)...)
}

// function binds a call, whether or not it has a syntax of its own.
func (t translator) function(e sqlparser.Expr) (expr.Expr, error) {
	switch e := e.(type) {
	case *sqlparser.FuncExpr:
		return t.call(e)
	case *sqlparser.SubstrExpr:
		if e.Name == nil {
			return t.builtIn("substring", e.StrVal, e.From, e.To)
		}
		return t.builtIn("substring", e.Name, e.From, e.To)
	case *sqlparser.TrimExpr:
		return t.build.Trim(t.operand(e.Str), t.operand(e.Pattern), e.Dir != sqlparser.Trailing, e.Dir != sqlparser.Leading)
	case *sqlparser.CharExpr:
		raw, err := t.builtIn("char", argumentsOf(e.Exprs)...)
		if err != nil || e.Type == "" {
			return raw, err
		}
		text, err := t.using(raw, e.Type)
		return t.build.Yielding(text), err
	case *sqlparser.ExtractFuncExpr:
		if strings.HasPrefix(strings.ToLower(e.Unit), "day_") {
			t.expect(e.Expr, types.Datetime, expr.InCast)
		}
		return t.build.Extract(e.Unit, t.operandAs(e.Expr, types.Datetime, expr.AsSent))
	case *sqlparser.TimestampFuncExpr:
		if e.Name == "timestampadd" {
			return t.shift(e.Expr2, e.Expr1, e.Unit, false)
		}
		return t.build.TimestampDiff(e.Unit, t.operandAs(e.Expr1, types.Datetime, expr.InCast), t.operandAs(e.Expr2, types.Datetime, expr.InCast))
	}
	return nil, unknownSyntax(e)
}

func argumentsOf(list sqlparser.SelectExprs) []sqlparser.Expr {
	args := make([]sqlparser.Expr, len(list))
	for i, arg := range list {
		aliased, ok := arg.(*sqlparser.AliasedExpr)
		if !ok {
			fail(sqlerr.Syntax.New("%s is not allowed as an argument", sqlparser.String(arg)))
		}
		args[i] = aliased.Expr
	}
	return args
}

func (t translator) call(e *sqlparser.FuncExpr) (expr.Expr, error) {
	name, args := e.Name.Lowered(), argumentsOf(e.Exprs)
	if e.Distinct {
		return nil, sqlerr.Syntax.New("DISTINCT is allowed only in an aggregate function")
	}
	if name == parse.MemberOf && len(args) == 2 {
		return t.build.MemberOf(t.operand(args[0]), t.operand(args[1]))
	}
	if name == parse.JSONValue {
		return t.jsonValue(args)
	}
	if back, shifts := map[string]bool{"date_add": false, "adddate": false, "date_sub": true, "subdate": true}[name]; shifts && len(args) == 2 {
		if interval, ok := args[1].(*sqlparser.IntervalExpr); ok {
			return t.shift(args[0], interval.Expr, interval.Unit, back)
		}
		t.expectShift(args[0], args[1], "day")
	}
	if name == "date_add" || name == "date_sub" {
		return nil, sqlerr.Syntax.New("%s takes a date and an INTERVAL", strings.ToUpper(name))
	}
	return t.builtIn(name, args...)
}
