package mend

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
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
	case name == "round" && types.IsFloat(t):
		return &call{e, types.Float64, func(a *arguments) any { return roundFloat(a.float(0), a.count(1, 0), math.RoundToEven) }}
	case name == "truncate" && types.IsFloat(t):
		return &call{e, types.Float64, func(a *arguments) any { return roundFloat(a.float(0), a.count(1, 0), math.Trunc) }}
	case (name == "round" || name == "truncate") && isExact(t):
		return mendRounding(ctx, e, name == "round")
	case name == "rand":
		return mendRand(ctx, e)
	case name == "format":
		return &call{e, e.Type(ctx), format}
	case slices.Contains(floatFunctions, name):
		return &call{e, types.Float64, inDoubles(name)}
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

func roundFloat(f float64, digits int, whole func(float64) float64) float64 {
	switch unit := math.Pow10(max(digits, -digits)); {
	case digits < 0 && math.IsInf(unit, 0):
		return 0.0
	case digits < 0:
		return whole(f/unit) * unit
	case math.IsInf(unit, 0) || math.IsInf(f*unit, 0):
		return f
	default:
		return whole(f*unit) / unit
	}
}

// mendRounding drops from the type the digits that ROUND or TRUNCATE drops from the value.
func mendRounding(ctx *sql.Context, e sql.Expression, rounds bool) sql.Expression {
	t, digits := e.Children()[0].Type(ctx), 0
	scale := placesOf(ctx, e.Children()[0])
	if operands := e.Children(); len(operands) > 1 {
		if digits = scale; isFixed(operands[1]) {
			v, _ := operands[1].Eval(ctx, nil) // any error will recur
			digits = (&arguments{ctx: ctx, operands: operands[1:], values: []any{v}, types: []sql.Type{operands[1].Type(ctx)}}).count(0, 0)
		}
	}
	result := decimalType(min(scale, digits))
	if types.IsInteger(t) && t != types.Uint64 {
		result = types.Int64
	}
	return &call{e, result, func(a *arguments) any {
		const most = 2 * types.DecimalTypeMaxPrecision
		unit, _ := new(big.Rat).SetString("1e" + strconv.Itoa(-max(min(a.count(1, 0), most), -most)))
		r := a.exact(0)
		if r.Quo(r, unit); rounds {
			r.SetString(r.FloatString(0))
		} else {
			r.SetInt(new(big.Int).Quo(r.Num(), r.Denom()))
		}
		if r.Mul(r, unit); result == types.Int64 {
			return a.integer(r.Num())
		}
		return decimalOf(r, scaleOf(result))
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

// asFloat has an aggregate read as much of a string as is a number, and not count it as 0.
func asFloat(ctx *sql.Context, e sql.Expression) sql.Expression {
	if distinct, ok := e.(*expression.DistinctExpression); ok {
		return expression.NewDistinctExpression(asFloat(ctx, distinct.Child))
	} else if t := e.Type(ctx); !types.IsText(t) && !types.IsJSON(t) && !types.IsTime(t) && !timespan.Is(t) {
		return e
	}
	return reading(e, types.Float64, func(a *arguments) any { return a.float(0) })
}

// format is FORMAT. go-mysql-server's gives 0 for what has over 18 digits, so it is asked only for the locale's marks.
func format(a *arguments) any {
	digits, number := min(max(a.count(1, 0), 0), types.DecimalTypeMaxScale), a.exact(0)
	if t := a.types[0]; types.IsFloat(t) || types.IsText(t) {
		a.values[0], a.types[0] = roundFloat(a.float(0), digits, math.RoundToEven), types.Float64
		number = a.exact(0)
	}
	text, separator, point := decimalOf(number, digits).Text('f'), ",", "."
	if len(a.values) > 2 {
		a.values[0], a.types[0], a.values[1], a.types[1] = 1234567.5, types.Float64, int64(1), types.Int64
		marks := inThousands.FindStringSubmatch(fmt.Sprint(a.unmended()))
		if marks == nil {
			a.check(sqlerr.Unsupported.New("FORMAT does not support the locale %.20s", a.text(2)))
			return nil
		}
		separator, point = marks[1], marks[2]
	}
	whole, fraction, _ := strings.Cut(text, ".")
	for i := len(whole) - 3; i > strings.Count(text, "-"); i -= 3 {
		whole = whole[:i] + separator + whole[i:]
	}
	if digits == 0 {
		return whole
	}
	return whole + point + fraction
}

var inThousands = regexp.MustCompile(`^1(\D*)234\D*567(\D)5$`)
