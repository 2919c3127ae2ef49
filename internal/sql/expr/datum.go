package expr

import (
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// datum is a value that is not NULL and has been fetched, with its type. Its methods read it as
// a value of another kind. They cannot fail: they warn, and go on with the nearest that is good.
type datum struct {
	v value.Value
	t sql.Type
}

// bare returns a number or a string whose type does not matter.
func bare(v value.Value) datum { return datum{v, types.Null} }

// scalarOf returns a member of a document that is a number, a string or a truth value.
func scalarOf(member any) datum { return bare(row.Unbox(member)) }

// fetch reads a large value from the store. Every JSON value comes back parsed, as row.Document makes it.
func fetch(env *Env, v value.Value, t sql.Type) (value.Value, error) {
	if v.Form() < value.FormBytes {
		return v, nil
	} else if v.Form() == value.FormDocument || t.Type() == sqltypes.TypeJSON {
		return fetchDocument(env, v)
	} else if isUnread(v) {
		data, err := row.Fetch(env.Ctx, v)
		return value.Bytes(data), err
	}
	return v, nil
}

func fetchDocument(env *Env, v value.Value) (value.Value, error) {
	if _, parsed := row.DocumentOf(v); parsed || v.IsNull() {
		return v, nil
	} else if isUnread(v) {
		stored, err := row.Fetch(env.Ctx, v)
		if err == nil {
			err = env.afford(parsedBytes(encodings.BytesToString(row.TextOf(stored))))
		}
		if err != nil {
			return value.Null, err
		}
		v = value.Bytes(stored)
	}
	doc, err := row.Parse(env.Ctx, v)
	return row.Document(doc), err
}

// isUnread reports whether a value is still in the store.
func isUnread(v value.Value) bool { return v.Form() == value.FormBlob }

// evalWhole is Eval, and then fetch.
func evalWhole(env *Env, e Expr) (value.Value, error) {
	v, err := e.Eval(env)
	if err != nil || v.Form() < value.FormBytes {
		return v, err
	}
	return fetch(env, v, e.Type())
}

// Identical reports whether two values are held alike, or are equal documents.
func Identical(a, b value.Value) bool {
	x, isDocument := row.DocumentOf(a)
	y, other := row.DocumentOf(b)
	return value.Identical(a, b) || isDocument && other && reflect.DeepEqual(x, y)
}

// asString returns the bytes of a string of either kind, without copying them.
func asString(v value.Value) (string, bool) {
	if v.Form() != value.FormBytes {
		return "", false
	}
	return v.Text(), true
}

// asString does not take a geometry for a string.
func (x datum) asString() (string, bool) {
	text, ok := asString(x.v)
	return text, ok && x.t.Type() != sqltypes.Geometry
}

// asTime returns false unless a value is a date, with or without a time.
func asTime(v value.Value) (time.Time, bool) {
	if v.Form() != value.FormDatetime {
		return time.Time{}, false
	}
	return v.Time(), true
}

// isPartial reports whether a value is a date with a zero month or day, other than the zero date.
func isPartial(v value.Value) bool {
	return v.Form() == value.FormDatetime && v.IsPartialDate() && partial.Rank(v.Time()) > 0
}

// spanIn reads a value of FormDuration.
func spanIn(v value.Value) time.Duration { return time.Duration(v.Micros()) * time.Microsecond }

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

// number returns an integer, a decimal, a double, or text that may begin with a number.
func (x datum) number() value.Value {
	switch x.v.Form() {
	case value.FormBytes:
		if isHexadecimal(x.t) {
			return value.Uint(bigEndian(x.v.Text()))
		} else if x.t.Type() == sqltypes.Geometry {
			return value.Text("a geometry")
		}
		return value.Text(strings.Trim(x.v.Text(), blanks))
	case value.FormDatetime, value.FormDuration:
		text := x.text()
		d := parseDecimal(punctuation.Replace(text))
		d.Negative = text[0] == '-'
		return value.Wide(d)
	case value.FormDocument:
		doc, _ := row.DocumentOf(x.v)
		switch member := doc.(type) {
		case nil, []any, map[string]any:
			return value.Text("a document") // which begins with no number
		case *apd.Decimal: // which stands for a whole double, and so may be a zero that has a sign
			if member.IsZero() && member.Negative {
				return value.Float(math.Copysign(0, -1))
			}
		case document.Typed:
			if _, printsAsText := member.Value.(string); printsAsText {
				return value.Text("a " + member.Type.String())
			}
		}
		return scalarOf(document.Scalar(doc)).number()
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

func (x datum) float(env *Env) float64 {
	switch v := x.number(); v.Form() {
	case value.FormFloat:
		return v.Float()
	case value.FormDecimal:
		return floatOfDecimal(v)
	case value.FormBytes:
		number, rest := cutNumber(v.Text())
		f, _ := strconv.ParseFloat(number, 64)
		if math.IsInf(f, 0) {
			f, rest = math.Copysign(math.MaxFloat64, f), v.Text()
		}
		env.warnOfRest("DOUBLE", v.Text(), rest)
		return f
	default:
		n, _ := toInteger(v)
		return n.float()
	}
}

// exact returns an integer or a decimal.
func (x datum) exact(env *Env) value.Value {
	switch v := x.number(); v.Form() {
	case value.FormNull:
		return value.Int(0)
	case value.FormFloat:
		return value.Wide(decimalOfFloat(v.Float()))
	case value.FormBytes:
		number, rest := cutNumber(v.Text())
		env.warnOfRest("DECIMAL", v.Text(), rest)
		return decimalOfText(number)
	default:
		return v
	}
}

// decimal is exact, for what has no quick way with scaled integers.
func (x datum) decimal(env *Env) *apd.Decimal { return x.exact(env).Wide() }

// inWholeSeconds rounds a time, and returns any other value as it is. To round its digits would give a second 60.
func (x datum) inWholeSeconds() datum {
	if !hasFractionOfSecond(x.t) {
		return x
	}
	if t, isDate := asTime(x.v); isDate {
		if rounded := t.Round(time.Second); !x.v.IsPartialDate() && inRange(rounded) {
			x.v = value.Time(rounded)
		}
	} else if x.v.Form() == value.FormDuration {
		x.v = spanValue(spanIn(x.v).Round(time.Second))
	}
	return x
}

func hasFractionOfSecond(t sql.Type) bool { return kindOf(t).isTemporal() && scaleOf(t) > 0 }

// whole rounds a number, but cuts a string short. If the result has over 64 bits, it is the nearest.
func (x datum) whole(env *Env) (_ integer, fits bool) {
	if n, ok := toInteger(x.v); ok {
		return n, true
	}
	x = x.inWholeSeconds()
	switch v := x.number(); v.Form() {
	case value.FormFloat:
		return wholeOf(value.Wide(decimalOfFloat(math.RoundToEven(v.Float()))))
	case value.FormBytes:
		number, rest := cutInteger(v.Text())
		env.warnOfRest("INTEGER", v.Text(), rest)
		return wholeOf(decimalOfText(number))
	}
	return wholeOf(x.exact(env))
}

// bits returns the 64 bits of an integer, or those of the nearest that has no more.
func (x datum) bits(env *Env) uint64 {
	n, _ := x.whole(env)
	k := kindOf(x.t)
	if doc, ok := row.DocumentOf(x.v); ok && isDouble(doc) {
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

// unpinned returns a string that keeps no page in memory, for what may be kept long and is charged only for its own bytes.
// A long string is not copied, as it is a large part of its page, or has memory of its own.
func unpinned(text string) string {
	if len(text) < smallBytes {
		return strings.Clone(text)
	}
	return text
}

// detached is unpinned for any value.
func detached(v value.Value) value.Value {
	if text, ok := asString(v); ok {
		return value.Text(unpinned(text))
	}
	return v
}

// Lasting returns a value that needs neither its transaction nor the page that it came from.
func Lasting(env *Env, v value.Value, t sql.Type) (value.Value, error) {
	v, err := fetch(env, v, t)
	return detached(v), err
}
