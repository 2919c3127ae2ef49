package mend

import (
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// This file reads a value of any type as a number. go-mysql-server takes a date for its
// seconds since 1970, a TIME for 0, and every binary string for a hexadecimal literal.

var (
	leadingNumber  = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?`)
	leadingInteger = regexp.MustCompile(`^[-+]?\d+`)
	significant    = regexp.MustCompile(`^([-+]?)0*(\d{1,30})`) // more digits are out of every range
	punctuation    = strings.NewReplacer("-", "", ":", "", " ", "")
)

// number returns an argument as a number of some type, or as text that may begin with one.
func (a *arguments) number(i int) any {
	v, err := asDocument(a.ctx, a.values[i])
	a.check(err)
	switch v := v.(type) {
	case time.Time, types.Timespan:
		text := a.text(i)
		d, _, err := apd.NewFromString(punctuation.Replace(text))
		if a.check(err); err != nil {
			return 0
		}
		d.Negative = strings.HasPrefix(text, "-")
		return d
	case []byte:
		if i >= len(a.operands) || !IsHexadecimal(a.operands[i]) {
			return strings.TrimSpace(string(v))
		}
		return new(big.Int).SetBytes(v[max(len(v)-8, 0):]).Uint64()
	case string:
		return strings.TrimSpace(v)
	case bool:
		n, _, _ := types.Int64.Convert(a.ctx, v)
		return n
	}
	return v
}

// IsHexadecimal reports whether e is a binary string whose bytes are a number. It also goes by the text, as the literal may be wrapped.
func IsHexadecimal(e sql.Expression) bool {
	if wrapper, ok := e.(*expression.Wrapper); ok && wrapper.Unwrap() != nil {
		e = wrapper.Unwrap()
	}
	if l, ok := e.(*expression.Literal); ok {
		_, isBytes := l.Val.([]byte)
		return isBytes
	}
	_, isSubquery := e.(*plan.Subquery)
	return !isSubquery && len(e.Children()) == 0 && strings.HasPrefix(e.String(), "0x")
}

// float reads as much of a string as is a number.
func (a *arguments) float(i int) float64 {
	v := a.number(i)
	if text, ok := v.(string); ok {
		f, _ := strconv.ParseFloat(leadingNumber.FindString(text), 64)
		return max(min(f, math.MaxFloat64), -math.MaxFloat64)
	}
	v, _, _ = types.Float64.Convert(a.ctx, v)
	f, _ := v.(float64)
	return f
}

// double is float, with a warning if there is more to the string.
func (a *arguments) double(i int) float64 {
	a.warnOfRest(i, leadingNumber)
	return a.float(i)
}

func (a *arguments) warnOfRest(i int, leading *regexp.Regexp) {
	if text, ok := a.number(i).(string); ok && leading.FindString(text) != text {
		a.ctx.Warn(sqlerr.WrongValue.Number, "Truncated incorrect double value: '%.100s'", text)
	}
}

// whole rounds a number, but cuts a string short.
func (a *arguments) whole(i int) *big.Int {
	n := new(big.Int)
	switch v := a.number(i).(type) {
	case string:
		if m := significant.FindStringSubmatch(v); m != nil {
			n.SetString(m[1]+m[2], 10)
		}
	case uint64:
		n.SetUint64(v)
	case *apd.Decimal:
		n.SetString(ratOf(v).FloatString(0), 10)
	case float32, float64:
		big.NewFloat(max(min(math.RoundToEven(a.float(i)), 1e30), -1e30)).Int(n)
	default:
		v, _, _ = types.Int64.Convert(a.ctx, v)
		signed, _ := v.(int64)
		n.SetInt64(signed)
	}
	return n
}

// count returns a length or a position, or otherwise if the call has no such argument.
func (a *arguments) count(i, otherwise int) int {
	if i >= len(a.values) {
		return otherwise
	}
	n, _ := a.whole(i).Float64()
	return int(max(min(n, math.MaxInt32), -math.MaxInt32))
}

// bits returns an integer's 64 bits, or those of the nearest that has no more.
func (a *arguments) bits(i int) uint64 {
	a.warnOfRest(i, leadingInteger)
	_, isText := a.number(i).(string)
	switch n := a.whole(i); {
	case n.IsInt64():
		return uint64(n.Int64())
	case n.Sign() < 0:
		return 1 << 63
	case !isText && !types.IsUnsigned(a.types[i]) && !types.IsBinaryType(a.types[i]) && !types.IsBit(a.types[i]):
		return math.MaxInt64
	case n.IsUint64():
		return n.Uint64()
	}
	return math.MaxUint64
}

// asNumber returns e as a number, if it is of a type that go-mysql-server would read wrongly.
func asNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	var result sql.Type
	switch t := e.Type(ctx); {
	case types.IsTime(t), timespan.Is(t):
		if result = types.Int64; !types.IsDateType(t) {
			if digits, _ := digitsOf(ctx, e); digits > 0 {
				result = decimalType(digits)
			}
		}
	case types.IsText(t) && types.IsBinaryType(t) && !IsHexadecimal(e):
		return asDouble(e)
	default:
		return e
	}
	return reading(e, result, func(a *arguments) any { return a.convert(a.number(0)) })
}

// asNumeric returns e as an integer, a decimal or a float, whatever it is.
func asNumeric(ctx *sql.Context, e sql.Expression) sql.Expression {
	switch t := e.Type(ctx); {
	case types.IsBit(t), types.IsYear(t), types.IsBinaryType(t) && IsHexadecimal(e):
		return reading(e, types.Uint64, func(a *arguments) any { return a.bits(0) })
	case types.IsText(t), types.IsJSON(t), hasMembers(t):
		return asDouble(e)
	}
	return asNumber(ctx, e)
}

func asDouble(e sql.Expression) sql.Expression {
	return reading(e, types.Float64, func(a *arguments) any { return a.double(0) })
}

// reading is e read as another type. It prints as e does.
func reading(e sql.Expression, as sql.Type, read func(*arguments) any) sql.Expression {
	return &call{itself{e}, as, read}
}

// itself is an expression as its own operand.
type itself struct{ sql.Expression }

func (i itself) Children() []sql.Expression { return []sql.Expression{i.Expression} }

func (itself) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return itself{children[0]}, nil
}

// mendOperands has an operator that wants numbers read its operands rightly. It returns nil if it does already.
func mendOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	return mapChildren(ctx, e, 0, func(ctx *sql.Context, operand sql.Expression) sql.Expression {
		switch e.(type) {
		case *expression.UnaryMinus:
			return asNumeric(ctx, operand)
		case *expression.Arithmetic, *expression.Convert, *expression.IntDiv:
			if _, isInterval := operand.(*expression.Interval); isInterval {
				return operand
			}
			return asNumber(ctx, operand)
		}
		return asCondition(ctx, operand)
	})
}

// asCondition also has a string read here, as go-mysql-server would take '1e400' for 0.
func asCondition(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsTextOnly(e.Type(ctx)) {
		return asDouble(e)
	}
	return asNumber(ctx, e)
}
