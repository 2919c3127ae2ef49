package mend

import (
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func isExact(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }

func isNumeric(t sql.Type) bool { return isExact(t) || types.IsFloat(t) }

func scaleOf(t sql.Type) int {
	if decimal, ok := t.(sql.DecimalType); ok {
		return int(decimal.Scale())
	}
	return 0
}

// placesOf returns how many fractional digits e shows. The type of a remainder may tell too few.
func placesOf(ctx *sql.Context, e sql.Expression) int {
	switch e := e.(type) {
	case *expression.Div:
		return placesOf(ctx, e.LeftChild) + quotientDigits
	case *expression.IntDiv:
	case expression.ArithmeticOp:
		l, r := placesOf(ctx, e.Left()), placesOf(ctx, e.Right())
		if e.Operator() == "*" {
			return l + r
		}
		return max(l, r)
	}
	return scaleOf(e.Type(ctx))
}

// decimalType returns the widest with that many fractional digits.
func decimalType(scale int) sql.Type {
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(max(scale, 0), types.DecimalTypeMaxScale)))
}

func ratOf(d *apd.Decimal) *big.Rat {
	r, _ := new(big.Rat).SetString(d.Text('f'))
	return r
}

// decimalOf rounds halves away from zero.
func decimalOf(r *big.Rat, scale int) *apd.Decimal {
	d, _, _ := apd.NewFromString(r.FloatString(scale))
	d.Negative = d.Negative && !d.IsZero()
	return d
}

func mendNumberFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	if len(e.Children()) == 0 {
		return nil
	}
	switch t := e.Children()[0].Type(ctx); {
	case name == "sign" && types.IsNumber(t): // it would round first
		return &call{e, e.Type(ctx), func(a *arguments) any { return a.convert(big.NewFloat(a.float(0)).Sign()) }}
	case name == "floor" && types.IsDecimal(t):
		return &call{e, e.Type(ctx), toInteger(-1)}
	case name == "ceil" && types.IsDecimal(t):
		return &call{e, e.Type(ctx), toInteger(1)}
	case (name == "floor" || name == "ceil") && !isExact(t):
		return &call{e, e.Type(ctx), within64Bits}
	case name == "abs" && types.IsSigned(t):
		return &call{e, types.Int64, absolute}
	case name == "power":
		return &call{e, e.Type(ctx), finite(func(a *arguments) float64 { return math.Pow(a.float(0), a.float(1)) })}
	case name == "exp":
		return &call{e, e.Type(ctx), finite(func(a *arguments) float64 { return math.Exp(a.float(0)) })}
	case name == "format" && (types.IsFloat(t) || types.IsTextOnly(t)):
		return &call{e, e.Type(ctx), formatFloat}
	case name == "round" && (types.IsFloat(t) || types.IsTextOnly(t)):
		return &call{e, types.Float64, roundFloat}
	case (name == "round" || name == "truncate") && (types.IsDecimal(t) || t == types.Uint64):
		return mendRounding(ctx, e, scaleOf(t))
	case name == "format" && isExact(t) && len(e.Children()) == 2:
		return &call{e, e.Type(ctx), format}
	}
	return nil
}

// toInteger is FLOOR or CEIL. go-mysql-server's work in place, so that
// SET f = FLOOR(d) would change d too, and find the ceiling of 0.05 to be 0.
func toInteger(direction int) func(*arguments) any {
	return func(a *arguments) any {
		var whole, fraction apd.Decimal
		if a.decimal(0).Modf(&whole, &fraction); fraction.Sign() == direction {
			_, err := apd.BaseContext.Add(&whole, &whole, apd.New(int64(direction), 0))
			a.check(err)
		}
		v, inRange, err := a.result.Convert(a.ctx, &whole)
		if a.check(err); inRange != sql.InRange {
			a.check(errOverflow(a.result, a.library))
		}
		return v
	}
}

func roundFloat(a *arguments) any {
	f, digits := a.float(0), a.count(1, 0)
	switch unit := math.Pow10(max(digits, -digits)); {
	case digits < 0 && math.IsInf(unit, 0):
		return 0.0
	case digits < 0:
		return math.RoundToEven(f/unit) * unit
	case math.IsInf(unit, 0) || math.IsInf(f*unit, 0):
		return f
	default:
		return math.RoundToEven(f*unit) / unit
	}
}

// mendRounding drops from the type the digits that ROUND or TRUNCATE drops from the value.
func mendRounding(ctx *sql.Context, e sql.Expression, scale int) sql.Expression {
	digits := 0
	if operands := e.Children(); len(operands) > 1 {
		if digits = scale; isFixed(operands[1]) {
			v, _ := operands[1].Eval(ctx, nil) // any error will recur
			digits = (&arguments{ctx: ctx, values: []any{v}, types: []sql.Type{operands[1].Type(ctx)}}).count(0, 0)
		}
	}
	return &call{e, decimalType(min(scale, digits)), func(a *arguments) any {
		a.values[0], a.types[0] = a.decimal(0), types.InternalDecimalType
		a.values[0] = a.unmended()
		return decimalOf(ratOf(a.decimal(0)), scaleOf(a.result))
	}}
}

// isFixed reports whether e is made of literals and arithmetic alone.
func isFixed(e sql.Expression) bool {
	switch e.(type) {
	case *expression.Literal, *expression.UnaryMinus, expression.ArithmeticOp, *expression.Convert:
		return !slices.ContainsFunc(e.Children(), func(e sql.Expression) bool { return !isFixed(e) })
	}
	return false
}

// formatFloat rounds as ROUND does, and reads as much of a string as is a number.
func formatFloat(a *arguments) any {
	if a.count(1, 0) < 0 {
		a.values[1], a.types[1] = int64(0), types.Int64
	}
	a.values[0], a.types[0] = roundFloat(a), types.Float64
	return a.unmended()
}

// asFloat has an aggregate read as much of a string as is a number, and not count it as 0.
func asFloat(ctx *sql.Context, e sql.Expression) sql.Expression {
	if distinct, ok := e.(*expression.DistinctExpression); ok {
		return expression.NewDistinctExpression(asFloat(ctx, distinct.Child))
	} else if t := e.Type(ctx); !types.IsTextOnly(t) && !types.IsJSON(t) {
		return e
	}
	return &call{&converted{e, e.Type(ctx)}, types.Float64, func(a *arguments) any { return a.float(0) }}
}

// format is FORMAT without a detour through floating point.
func format(a *arguments) any {
	text := decimalOf(ratOf(a.decimal(0)), min(max(a.count(1, 0), 0), types.DecimalTypeMaxScale)).Text('f')
	whole, _, _ := strings.Cut(text, ".")
	for i := len(whole) - 3; i > strings.Count(whole, "-"); i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
