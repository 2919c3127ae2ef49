package expr

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// value is a value that is not NULL and has been fetched, with its type. Its methods read it as
// a value of another kind. They cannot fail: they warn, and go on with the nearest that is good.
type value struct {
	v any
	t sql.Type
}

// fetch reads a large value from the store. Every JSON value comes back as a types.JSONDocument.
func fetch(env *Env, v any) (_ any, err error) {
	switch v.(type) {
	case nil, int64, int32, string, []byte, *apd.Decimal, time.Time, types.JSONDocument:
		return v, nil
	}
	if stored, ok := v.(types.JSONBytes); ok {
		text, err := stored.GetBytes(env.Ctx)
		if err == nil {
			err = env.afford(parsedBytes(encodings.BytesToString(text)))
		}
		if err != nil {
			return nil, err
		}
	}
	switch lazy := v.(type) {
	case sql.JSONWrapper:
		v, err = lazy.ToInterface(env.Ctx)
		v = types.JSONDocument{Val: v}
	case sql.AnyWrapper:
		v, err = lazy.UnwrapAny(env.Ctx)
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// asString returns the bytes of a string of either kind, without copying them.
func asString(v any) (string, bool) {
	switch v := v.(type) {
	case string:
		return v, true
	case []byte:
		return encodings.BytesToString(v), true
	}
	return "", false
}

// asBytes shares the memory of a string. That is safe, since nobody modifies a value.
func asBytes(s string) []byte {
	if s == "" {
		return []byte{}
	}
	return encodings.StringToBytes(s)
}

const blanks = " \t\n\r\v\f"

func countDigits(text string) (n int) {
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return n
}

func countSign(text string) int {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return 1
	}
	return 0
}

// cutInteger splits off the integer that text begins with, if any.
func cutInteger(text string) (number, rest string) {
	end := countSign(text)
	if digits := countDigits(text[end:]); digits > 0 {
		return text[:end+digits], text[end+digits:]
	}
	return "", text
}

// cutNumber splits off the number that text begins with, if any.
func cutNumber(text string) (number, rest string) {
	end := countSign(text)
	digits := countDigits(text[end:])
	end += digits
	if end < len(text) && text[end] == '.' {
		fraction := countDigits(text[end+1:])
		digits, end = digits+fraction, end+1+fraction
	}
	if digits == 0 {
		return "", text
	}
	if end < len(text) && text[end]|0x20 == 'e' {
		if exponent, _ := cutInteger(text[end+1:]); exponent != "" {
			end += 1 + len(exponent)
		}
	}
	return text[:end], text[end:]
}

// number returns an integer of some width, a decimal, a float64, or text that may begin with a number.
func (x value) number() any {
	switch v := x.v.(type) {
	case float32:
		return float64(v)
	case string:
		return strings.Trim(v, blanks)
	case []byte:
		if !isHexadecimal(x.t) {
			return strings.Trim(encodings.BytesToString(v), blanks)
		}
		return bigEndian(encodings.BytesToString(v))
	case time.Time, types.Timespan:
		text := x.text()
		d := parseDecimal(punctuation.Replace(text))
		d.Negative = text[0] == '-'
		return d
	case types.JSONDocument:
		switch member := v.Val.(type) {
		case nil, []any, map[string]any:
			return "a document" // which begins with no number
		case document.Typed:
			if _, printsAsText := member.Value.(string); printsAsText {
				return "a " + member.Type.String()
			}
		}
		return value{document.Scalar(v.Val), types.Null}.number()
	case types.GeometryValue:
		return "a geometry"
	}
	return x.v
}

var punctuation = strings.NewReplacer("-", "", ":", "", " ", "")

// bigEndian reads the last eight bytes as a number.
func bigEndian(raw string) (n uint64) {
	for i := max(len(raw)-8, 0); i < len(raw); i++ {
		n = n<<8 | uint64(raw[i])
	}
	return n
}

func (env *Env) warnOfRest(wanted, text, rest string) {
	if rest != "" {
		env.warn(sqlerr.WrongValue.Number, "Truncated incorrect %s value: '%.128s'", wanted, text)
	}
}

func (x value) float(env *Env) float64 {
	switch v := x.number().(type) {
	case float64:
		return v
	case *apd.Decimal:
		f, _ := v.Float64()
		return max(min(f, math.MaxFloat64), -math.MaxFloat64)
	case string:
		number, rest := cutNumber(v)
		f, _ := strconv.ParseFloat(number, 64)
		if math.IsInf(f, 0) {
			f, rest = math.Copysign(math.MaxFloat64, f), v
		}
		env.warnOfRest("DOUBLE", v, rest)
		return f
	default:
		n, _ := toInteger(v)
		return n.float()
	}
}

func (x value) decimal(env *Env) *apd.Decimal {
	if d, ok := x.v.(*apd.Decimal); ok {
		return d
	}
	switch v := x.number().(type) {
	case *apd.Decimal:
		return v
	case float64:
		return decimalOfFloat(v)
	case string:
		number, rest := cutNumber(v)
		env.warnOfRest("DECIMAL", v, rest)
		return parseDecimal(number)
	default:
		n, _ := toInteger(v)
		return n.decimal()
	}
}

// inWholeSeconds rounds a time, and returns any other value as it is. To round its digits would give a second 60.
func (x value) inWholeSeconds() value {
	if !hasFractionOfSecond(x.t) {
		return x
	}
	switch v := x.v.(type) {
	case time.Time:
		if rounded := v.Round(time.Second); !isZeroDate(v) && partial.Rank(v) == 0 && inRange(rounded) {
			x.v = rounded
		}
	case types.Timespan:
		x.v = spanValue(v.AsTimeDuration().Round(time.Second))
	}
	return x
}

func hasFractionOfSecond(t sql.Type) bool { return kindOf(t).isTemporal() && scaleOf(t) > 0 }

// whole rounds a number, but cuts a string short. If the result has over 64 bits, it is the nearest.
func (x value) whole(env *Env) (_ integer, fits bool) {
	if n, ok := toInteger(x.v); ok {
		return n, true
	}
	x = x.inWholeSeconds()
	switch v := x.number().(type) {
	case float64:
		return wholeOf(decimalOfFloat(math.RoundToEven(v)))
	case string:
		number, rest := cutInteger(v)
		env.warnOfRest("INTEGER", v, rest)
		return wholeOf(parseDecimal(number))
	}
	return wholeOf(x.decimal(env))
}

// bits returns the 64 bits of an integer, or those of the nearest that has no more.
func (x value) bits(env *Env) uint64 {
	n, _ := x.whole(env)
	k := kindOf(x.t)
	if doc, ok := x.v.(types.JSONDocument); ok && isDouble(doc.Val) {
		k = kindFloat
	}
	n, fits := n.clamp(64, !n.negative && k != kindDecimal && k != kindFloat)
	const message = "Truncated incorrect INTEGER value: '%.128s'"
	switch {
	case fits || k != kindFloat || env == nil || env.Rules == OldTableRules:
	case kindOf(x.t) != kindJSON:
		env.warn(sqlerr.WrongValue.Number, message, x.text())
	case env.Rules == QueryRules: // in MySQL an index on such a cast refuses no document
		env.warn(errDocumentOutOfRange.Number, message, x.text())
	}
	return n.bits()
}

func isDouble(v any) bool {
	_, ok := v.(float64)
	return ok
}
