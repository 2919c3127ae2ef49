package mend

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// floatFunctions are go-mysql-server's, given doubles. It would return infinity where MySQL fails.
var floatFunctions = []string{"acos", "asin", "atan", "cos", "cot", "sin", "tan", "degrees", "radians", "exp", "ln", "log", "log2", "log10", "power", "sqrt"}

func inDoubles(name string) func(*arguments) any {
	return func(a *arguments) any {
		for i := range a.values {
			a.values[i], a.types[i] = a.double(i), types.Float64
		}
		var v any
		switch name {
		case "power":
			v = math.Pow(a.float(0), a.float(1))
		case "exp":
			v = math.Exp(a.float(0))
		default:
			v = a.unmended()
		}
		if f, ok := v.(float64); ok && (math.IsInf(f, 0) || math.IsNaN(f)) {
			a.check(errOverflow(types.Float64, a.library))
		}
		return v
	}
}

func countBits(a *arguments) any {
	raw, isBytes := a.values[0].([]byte)
	if !isBytes {
		return a.convert(bits.OnesCount64(a.bits(0)))
	}
	n := 0
	for _, b := range raw {
		n += bits.OnesCount8(b)
	}
	return a.convert(n)
}

// mendBitOp does without go-mysql-server's detour through floating point.
func mendBitOp(ctx *sql.Context, e *expression.BitOp) (sql.Expression, error) {
	isBytes := func(e sql.Expression) bool { return types.IsText(e.Type(ctx)) && types.IsBinaryType(e.Type(ctx)) }
	shifts := e.Op == "<<" || e.Op == ">>"
	if l, r := e.LeftChild, e.RightChild; isBytes(l) && (shifts && !IsHexadecimal(l) || !shifts && isBytes(r) && !(IsHexadecimal(l) && IsHexadecimal(r))) {
		return nil, sqlerr.Unsupported.New("The operator %s is not supported on binary strings", e.Op)
	}
	return &call{e, types.Uint64, func(a *arguments) any {
		switch l, r := a.bits(0), a.bits(1); e.Op {
		case "&":
			return l & r
		case "|":
			return l | r
		case "^":
			return l ^ r
		case "<<":
			return l << r
		default:
			return l >> r
		}
	}}, nil
}

// remainder is %. go-mysql-server's may be a negative zero, and makes decimals of doubles.
type remainder struct{ *expression.Mod }

func (r remainder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return remainder{expression.NewMod(children[0], children[1])}, nil
}

func (r remainder) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := r.Mod.Eval(ctx, row)
	if d, ok := v.(*apd.Decimal); ok && d.IsZero() {
		v = new(apd.Decimal).Abs(d)
	}
	return v, err
}

func mendRemainder(ctx *sql.Context, e *expression.Mod) sql.Expression {
	inexact := func(e sql.Expression) bool { return types.IsFloat(e.Type(ctx)) || types.IsText(e.Type(ctx)) }
	if !inexact(e.LeftChild) && !inexact(e.RightChild) {
		if hasQuotient(ctx, e) { // the operators around it count its places
			return nil
		}
		if types.IsDecimal(e.LeftChild.Type(ctx)) || types.IsDecimal(e.RightChild.Type(ctx)) { // it would run out of digits
			return &call{e, decimalType(placesOf(ctx, e)), exactRemainder}
		}
		return remainder{e}
	}
	return &call{e, types.Float64, func(a *arguments) any {
		dividend, divisor := a.double(0), a.double(1)
		if divisor == 0 {
			a.ctx.Warn(sqlerr.DivisionByZero.Number, "Division by 0")
			return nil
		}
		return math.Mod(dividend, divisor)
	}}
}

func exactRemainder(a *arguments) any {
	dividend, divisor := a.exact(0), a.exact(1)
	if divisor.Sign() == 0 {
		return a.unmended()
	}
	times := new(big.Rat).Quo(dividend, divisor)
	times.SetInt(new(big.Int).Quo(times.Num(), times.Denom()))
	return decimalOf(dividend.Sub(dividend, times.Mul(times, divisor)), scaleOf(a.result))
}
