package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// translator binds the scalar forms whose meaning does not depend on a scope. It only reads the syntax tree.
type translator struct {
	build *expr.Builder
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
		return negatedIf(e.Operator == sqlparser.NotBetweenStr)(t.build.Between(t.operand(e.Left), t.operand(e.From), t.operand(e.To)))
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
		return t.cast(t.operand(e.Expr), e.Type)
	case *sqlparser.ConvertUsingExpr:
		return t.using(t.operand(e.Expr), e.Type)
	case *sqlparser.IntervalExpr:
		return nil, sqlerr.Syntax.New("An interval can only be added to a date, or subtracted from one")
	}
	return t.function(e)
}

func (t translator) condition(e sqlparser.Expr) expr.Expr { return must(expr.Condition(t.operand(e))) }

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
	left := t.operand(e.Left)
	switch operator := strings.TrimPrefix(e.Operator, "not "); operator {
	case sqlparser.InStr:
		if list, ok := e.Right.(sqlparser.ValTuple); ok {
			return t.build.In(left, t.operands(list...))
		}
	case sqlparser.LikeStr:
		rest := append(t.operands(e.Right, e.Escape), nil)
		return t.build.Like(left, rest[0], rest[1])
	case sqlparser.RegexpStr:
		return t.build.Call("regexp_like", left, t.operand(e.Right))
	default:
		if op, ok := comparisons[operator]; ok {
			return t.build.Compare(op, left, t.operand(e.Right))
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
		return t.build.AddInterval(t.operand(e.Left), t.operand(interval.Expr), interval.Unit, op == expr.Minus)
	} else if interval, ok := e.Left.(*sqlparser.IntervalExpr); ok && op == expr.Plus {
		return t.build.AddInterval(t.operand(e.Right), t.operand(interval.Expr), interval.Unit, false)
	}
	left, right := t.operand(e.Left), t.operand(e.Right)
	switch op {
	case expr.Plus, expr.Minus, expr.Times, expr.Divide, expr.DivideInt, expr.Remainder:
		return t.build.Arithmetic(op, left, right), nil
	case "&", "|", "^", "<<", ">>":
		return t.build.Bits(e.Operator, left, right), nil
	case sqlparser.JSONExtractOp:
		return t.build.Call("json_extract", left, right)
	case sqlparser.JSONUnquoteExtractOp:
		return t.build.Call("json_unquote", must(t.build.Call("json_extract", left, right)))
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
		return t.build.Opposite(t.operand(e.Expr)), nil
	case "~":
		return t.build.Bits("~", t.operand(e.Expr)), nil
	case "!":
		return expr.Negate(t.condition(e.Expr)), nil
	case "binary":
		return t.build.ConvertString(t.operand(e.Expr), sql.Collation_binary, -1)
	default:
		return t.introduced(strings.TrimPrefix(operator, "_"), e.Expr)
	}
}

func (t translator) cases(e *sqlparser.CaseExpr) (expr.Expr, error) {
	subject := append(t.operands(e.Expr), nil)[0]
	var tests, results []expr.Expr
	for _, when := range e.Whens {
		tests, results = append(tests, t.operand(when.Cond)), append(results, t.operand(when.Val))
	}
	return t.build.Case(subject, tests, append(results, t.operands(e.Else)...))
}

// function binds a call, whether or not it has a syntax of its own.
func (t translator) function(e sqlparser.Expr) (expr.Expr, error) {
	switch e := e.(type) {
	case *sqlparser.FuncExpr:
		return t.call(e)
	case *sqlparser.SubstrExpr:
		if e.Name == nil {
			return t.build.Call("substring", t.operands(e.StrVal, e.From, e.To)...)
		}
		return t.build.Call("substring", t.operands(e.Name, e.From, e.To)...)
	case *sqlparser.TrimExpr:
		return t.build.Trim(t.operand(e.Str), t.operand(e.Pattern), e.Dir != sqlparser.Trailing, e.Dir != sqlparser.Leading)
	case *sqlparser.CharExpr:
		raw, err := t.build.Call("char", t.operands(argumentsOf(e.Exprs)...)...)
		if err != nil || e.Type == "" {
			return raw, err
		}
		return t.using(raw, e.Type)
	case *sqlparser.ExtractFuncExpr:
		return t.build.Extract(e.Unit, t.operand(e.Expr))
	case *sqlparser.TimestampFuncExpr:
		args := t.operands(e.Expr1, e.Expr2)
		if e.Name == "timestampadd" {
			return t.build.AddInterval(args[1], args[0], e.Unit, false)
		}
		return t.build.TimestampDiff(e.Unit, args[0], args[1])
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
	if back, shifts := map[string]bool{"date_add": false, "adddate": false, "date_sub": true, "subdate": true}[name]; shifts && len(args) == 2 {
		if interval, ok := args[1].(*sqlparser.IntervalExpr); ok {
			return t.build.AddInterval(t.operand(args[0]), t.operand(interval.Expr), interval.Unit, back)
		}
	}
	if name == "date_add" || name == "date_sub" {
		return nil, sqlerr.Syntax.New("%s takes a date and an INTERVAL", strings.ToUpper(name))
	}
	return t.build.Call(name, t.operands(args...)...)
}
