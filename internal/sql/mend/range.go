package mend

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// What is here would otherwise wrap around, or stop at a limit, with no word of it.

// integer returns n in the result's type, which has 64 bits.
func (a *arguments) integer(n *big.Int) any {
	switch {
	case a.result == types.Int64 && n.IsInt64():
		return n.Int64()
	case a.result == types.Uint64 && n.IsUint64():
		return n.Uint64()
	}
	a.check(errOverflow(a.result, a.library))
	return nil
}

func (a *arguments) exact(i int) *big.Rat {
	v := a.number(i)
	if _, isText := v.(string); isText || types.IsFloat(a.types[i]) {
		r, _ := new(big.Rat).SetString(strconv.FormatFloat(a.float(i), 'e', -1, 64))
		return cmp.Or(r, new(big.Rat))
	}
	d, err := types.InternalDecimalType.ConvertToDecimal(v)
	a.check(err)
	return ratOf(cmp.Or(d, new(apd.Decimal)))
}

// mendIntegerDivision is DIV. go-mysql-server's takes -1000 DIV 200 for unsigned, and rounds a string down.
func mendIntegerDivision(ctx *sql.Context, e *expression.IntDiv) sql.Expression {
	l, r, result := e.LeftChild.Type(ctx), e.RightChild.Type(ctx), sql.Type(types.Int64)
	if !isNumeric(l) && !types.IsText(l) || !isNumeric(r) && !types.IsText(r) {
		return nil
	} else if isUnsigned(ctx, e.LeftChild) || isUnsigned(ctx, e.RightChild) {
		result = types.Uint64
	}
	return &call{e, result, func(a *arguments) any {
		if (types.IsText(l) || types.IsText(r) || a.float(1) == 0) && a.unmended() == nil { // it gives the warnings
			return nil
		}
		quotient, divisor := a.exact(0), a.exact(1)
		if divisor.Sign() == 0 {
			return nil
		}
		quotient.Quo(quotient, divisor)
		return a.integer(new(big.Int).Quo(quotient.Num(), quotient.Denom()))
	}}
}

func mendNegation(ctx *sql.Context, e *expression.UnaryMinus) sql.Expression {
	if !types.IsUnsigned(e.Child.Type(ctx)) || isConstant(e.Child) {
		return nil
	}
	return &call{e, types.Int64, func(a *arguments) any { return a.integer(new(big.Int).Neg(a.exact(0).Num())) }}
}

func absolute(a *arguments) any { return a.integer(new(big.Int).Abs(a.exact(0).Num())) }

// within64Bits is for FLOOR or CEIL of a float, to which go-mysql-server gives an integer's type.
func within64Bits(a *arguments) any {
	if math.Abs(a.float(0)) >= 1<<63 {
		a.check(errOverflow(types.Int64, a.library))
	}
	return a.unmended()
}

// castToDecimal gives the nearest value to one that is out of range, where go-mysql-server
// gives 0. That also keeps the fraction if the scale is 0.
func castToDecimal(precision, scale int) func(*arguments) any {
	return func(a *arguments) any {
		if math.Abs(a.float(0)) > 1e66 {
			a.values[0], a.types[0] = math.Copysign(1e66, a.float(0)), types.Float64
		} else if a.values[0] = a.number(0); types.IsText(a.types[0]) {
			unbounded := expression.NewConvert(expression.NewLiteral(a.values[0], a.types[0]), expression.ConvertToDecimal)
			if a.values[0], a.err = unbounded.Eval(a.ctx, nil); a.values[0] == nil {
				return nil
			}
		}
		d := decimalOf(a.exact(0), scale)
		if d.NumDigits() > int64(precision) {
			a.ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for '%.200s'", a.library)
			d.Coeff.SetString(strings.Repeat("9", precision), 10)
		}
		return d
	}
}
