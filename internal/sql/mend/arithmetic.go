package mend

import (
	"math"
	"math/big"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// integerArithmetic is +, - or * that fails on overflow. go-mysql-server's wraps
// around, so that adding 1 to the largest BIGINT would store the smallest.
type integerArithmetic struct {
	*expression.Arithmetic
	result sql.Type
}

func mendArithmetic(ctx *sql.Context, a *expression.Arithmetic) (sql.Expression, error) {
	l, r := a.LeftChild.Type(ctx), a.RightChild.Type(ctx)
	switch {
	case types.IsFloat(a.Type(ctx)):
		return floatArithmetic{a}, nil
	case !types.IsInteger(l) || !types.IsInteger(r) || !types.IsInteger(a.Type(ctx)):
	case isUnsigned(ctx, a.LeftChild) || isUnsigned(ctx, a.RightChild):
		return &integerArithmetic{a, types.Uint64}, nil
	default:
		return &integerArithmetic{a, types.Int64}, nil
	}
	return nil, nil
}

// isUnsigned does not believe the planner, which calls 200 unsigned, and whatever holds it.
func isUnsigned(ctx *sql.Context, e sql.Expression) bool {
	column, ok := e.(*expression.GetField)
	return e.Type(ctx) == types.Uint64 || ok && column.Database() != "" && types.IsUnsigned(e.Type(ctx))
}

func errOverflow(t sql.Type, e sql.Expression) error {
	return sqlerr.Overflow.New("%s value is out of range in '%.200s'", t, e)
}

// floatArithmetic fails where go-mysql-server's would give infinity.
type floatArithmetic struct{ *expression.Arithmetic }

func (a floatArithmetic) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return floatArithmetic{expression.NewArithmetic(children[0], children[1], a.Op)}, nil
}

func (a floatArithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := a.Arithmetic.Eval(ctx, row)
	if f, ok := v.(float64); ok && math.IsInf(f, 0) {
		return nil, errOverflow(types.Float64, a)
	}
	return v, err
}

func (a *integerArithmetic) Type(*sql.Context) sql.Type { return a.result }

func (a *integerArithmetic) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &integerArithmetic{expression.NewArithmetic(children[0], children[1], a.Op), a.result}, nil
}

func (a *integerArithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var l, r big.Int
	leftKnown, err := evalInteger(ctx, a.LeftChild, row, &l)
	if err != nil {
		return nil, err
	}
	if rightKnown, err := evalInteger(ctx, a.RightChild, row, &r); err != nil || !leftKnown || !rightKnown {
		return nil, err
	}
	switch a.Op {
	case "+":
		l.Add(&l, &r)
	case "-":
		l.Sub(&l, &r)
	default:
		l.Mul(&l, &r)
	}
	switch {
	case a.result == types.Int64 && l.IsInt64():
		return l.Int64(), nil
	case a.result == types.Uint64 && l.IsUint64():
		return l.Uint64(), nil
	}
	return nil, errOverflow(a.result, a)
}

func evalInteger(ctx *sql.Context, e sql.Expression, row sql.Row, into *big.Int) (known bool, _ error) {
	v, err := e.Eval(ctx, row)
	if err != nil || v == nil {
		return false, err
	}
	if n, ok := v.(uint64); ok {
		into.SetUint64(n)
		return true, nil
	}
	if v, _, err = types.Int64.Convert(ctx, v); err == nil {
		into.SetInt64(v.(int64))
	}
	return true, err
}
