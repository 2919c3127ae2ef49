package expr

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// coerce returns e in a type that is wide enough for it.
func coerce(e Expr, to sql.Type) *call {
	f := coercion
	if kindOf(to).isTemporal() && !kindOf(e.Type()).isTemporal() {
		f, e = castToTime, forTime(e)
	} else if kindOf(to).isNumber() {
		e = asNumber(e, to)
	}
	c := apply(f, to, e).printedAs("cast(%s as " + castName(to) + ")")
	c.level = min(levelOf(e), coercible)
	return c
}

func castName(t sql.Type) string {
	switch kindOf(t) {
	case kindSigned:
		return "signed"
	case kindUnsigned:
		return "unsigned"
	case kindText:
		return "char collate " + collationOf(t).Name()
	case kindBytes:
		return "binary"
	case kindEnum, kindSet:
		return strings.ReplaceAll(t.String(), "%", "%%")
	}
	return t.String()
}

var (
	coercion = &Function{Name: "cast", Traits: lazy, Eval: func(a *Arguments) value.Value {
		from, to := a.at(0).t, a.call.t
		if isUnread(a.values[0]) && kindOf(from) == kindOf(to) {
			return a.values[0]
		} else if !a.fetch(0) {
			return value.Null
		}
		switch kindOf(to) {
		case kindText:
			if kindOf(from) == kindBytes {
				return value.Text(a.bytesAsText())
			}
			return value.Text(a.Text(0))
		case kindBytes:
			return value.Text(a.raw(0))
		case kindSigned:
			return value.Int(int64(a.bits(0)))
		}
		return a.at(0).convert(a.Env, to)
	}}
	castToTime = &Function{Name: "cast", Traits: MayBeNull, Eval: toResultType}
)

func toResultType(a *Arguments) value.Value { return a.at(0).convert(a.Env, a.call.t) }

// convert reads x as a value of another type, as CAST does. It is NULL only for a date or a TIME that is none.
func (x datum) convert(env *Env, to sql.Type) value.Value {
	switch k := kindOf(to); k {
	case kindSigned:
		return value.Int(int64(x.bits(env)))
	case kindUnsigned, kindBit:
		return value.Uint(x.bits(env))
	case kindDecimal:
		if hasHiddenPlaces(to) {
			return asDecimal(x.exact(env))
		}
		return value.Rescale(x.exact(env), scaleOf(to), halfAway)
	case kindFloat:
		if to.Type() == sqltypes.Float32 {
			return value.Float(float64(float32(x.float(env))))
		}
		return value.Float(x.float(env))
	case kindText:
		return value.Text(x.text())
	case kindBytes:
		return value.Text(x.raw(env))
	case kindDate, kindMoment:
		if t, ok := x.asPartialDate(env); ok {
			return value.Time(t)
		} else if t, ok := x.permittedDate(env); ok && roundMoment(t, to).Year() <= 9999 {
			return value.Time(roundMoment(t, to))
		}
		return value.Null
	case kindSpan:
		if span, ok := x.span(env); ok {
			return spanValue(clampSpan(span.Round(timespan.Of(scaleOf(to)).Unit())))
		}
		return value.Null
	}
	return x.v
}

func roundMoment(t time.Time, to sql.Type) time.Time {
	if partial.Rank(t) > 0 {
		return t
	} else if kindOf(to) == kindDate {
		return t.Truncate(day).UTC()
	}
	return t.Round(timespan.Of(scaleOf(to)).Unit())
}

// Convert returns CAST(e AS to), for a type that is not a string.
func (b *Builder) Convert(e Expr, to sql.Type) Expr {
	if kindOf(to) == kindJSON {
		e = Unpadded(ConditionAsBoolean(e))
	}
	c := coerce(e, to)
	c.written = true
	// Unlike any other number, these read a choice's text or its date, or an average's decimal: see asNumber.
	if from := kindOf(e.Type()); kindOf(to).isInteger() && from.isString() || kindOf(to) == kindYear && from.isTemporal() ||
		kindOf(to) == kindUnsigned && from == kindDecimal {
		c.args[0] = e
	} else if kindOf(to) == kindYear {
		c.args[0] = asNumber(e, types.Int64)
	} else if kindOf(to).isInteger() {
		c.args[0] = b.withinBigint(c.args[0])
	}
	switch k := kindOf(to); {
	case k == kindJSON:
		c.f, c.level = toDocument, implicit
	case k == kindDecimal:
		c.f = castToDecimal
	case k == kindYear:
		c.f = castToYear
	case k == kindUnsigned:
		c.f = castToUnsigned
	case k.isTemporal():
		c.f = castToTime
	case to.Type() == sqltypes.Float32:
		c.f = castToFloat32
	}
	return c.WithChildren(c.args)
}

var (
	castToDecimal = &Function{Name: "cast_decimal", Eval: func(a *Arguments) value.Value {
		d, fits := fitDecimal(a.exact(0), a.call.t.(sql.DecimalType))
		if !fits {
			a.Env.warn(errOutOfRange.Number, "Out of range value for column '%.200s' at row 1", a.call)
		}
		return d
	}}
	castToUnsigned = &Function{Name: "cast_unsigned", Eval: func(a *Arguments) value.Value {
		if a.at(0).number().Form() == value.FormFloat && a.Env.Rules != OldTableRules { // MySQL makes it a signed integer first
			return value.Uint(a.bits(0))
		}
		n := a.whole(0)
		n, _ = n.clamp(64, !n.negative)
		return value.Uint(n.bits())
	}}
	castToFloat32 = &Function{Name: "cast_float", Eval: func(a *Arguments) value.Value {
		if f := a.Float(0); math.Abs(f) <= math.MaxFloat32 {
			return value.Float(float64(float32(f)))
		}
		return a.Fail(errOverflow(types.Float64, a.call))
	}}
	castToYear = &Function{Name: "cast_year", Traits: MayBeNull, Eval: func(a *Arguments) value.Value {
		year, misfit := a.at(0).storeYear(a.Env)
		if misfit != nil {
			a.Env.warn(sqlerr.WrongValue.Number, "Truncated incorrect YEAR value: '%.128s'", a.Text(0))
			if misfit.code != errTruncated {
				return value.Null
			}
		}
		return year
	}}
)

// ConvertString returns CAST(e AS CHAR(length)) in a collation, which may be the binary
// one. That is also CONVERT(e USING ...). The length is negative if there is none.
func (b *Builder) ConvertString(e Expr, collation sql.CollationID, length int) (Expr, error) {
	e = b.asText(e)
	if collation == sql.Collation_Unspecified {
		collation = b.connection()
	}
	if err := CheckCollation(collation); err != nil {
		return nil, err
	}
	width, fromBytes := length, kindOf(e.Type()) == kindBytes || kindOf(e.Type()) == kindBit
	if length < 0 {
		width = widthIn(collation, e)
	}
	t := stringType(collation, width)
	f := &Function{Name: "cast_string" + strconv.Itoa(length), Eval: func(a *Arguments) value.Value { return castToBytes(a, length) }}
	if collation != sql.Collation_binary {
		f.Eval = func(a *Arguments) value.Value { return castToText(a, fromBytes, length) }
		if fromBytes {
			f.Traits = MayBeNull
		}
	}
	return apply(f, t, e).printedAs("cast(%s as " + castName(t) + ")"), nil
}

func castToBytes(a *Arguments, length int) value.Value {
	switch raw := a.raw(0); {
	case length < 0:
		return value.Text(raw)
	case length < len(raw):
		a.Env.warn(sqlerr.WrongValue.Number, "Truncated incorrect BINARY(%d) value: '%.128s'", length, raw)
		return value.Text(raw[:length])
	case a.reserve(int64(length)):
		padded := make([]byte, length)
		copy(padded, raw)
		return value.Bytes(padded)
	}
	return value.Null
}

func castToText(a *Arguments, fromBytes bool, length int) value.Value {
	text, charset := a.Text(0), collationOf(a.call.t).CharacterSet()
	if charset != sql.CharacterSet_utf8mb4 && !a.reserve(3*int64(len(text))) {
		return value.Null
	}
	if fromBytes {
		decoded, ok := decodeFrom(charset, text)
		if !ok {
			a.Env.warn(mysql.ERInvalidCharacterString, "Invalid %s character string: '%.32X'", charset.Name(), text)
			return value.Null
		}
		text = decoded
	} else {
		text, _ = narrow(charset, text)
	}
	if end := offsetOf(text, length, false); length >= 0 && end < len(text) {
		a.Env.warn(sqlerr.WrongValue.Number, "Truncated incorrect CHAR(%d) value: '%.128s'", length, text)
		return value.Text(text[:end])
	}
	return value.Text(text)
}

// narrow puts ? for the characters that a character set lacks, and returns the first of them, or 0.
func narrow(charset sql.CharacterSetID, text string) (_ string, lacked rune) {
	if charset == sql.CharacterSet_utf8mb4 {
		return text, 0
	}
	text = strings.Map(func(c rune) rune {
		if c < utf8.RuneSelf || holdsCharacter(charset, c) {
			return c
		}
		lacked = cmp.Or(lacked, c)
		return '?'
	}, text)
	return text, lacked
}

func holdsCharacter(charset sql.CharacterSetID, c rune) bool {
	if charset == sql.CharacterSet_utf8mb3 {
		return c <= 0xFFFF
	} else if charset == sql.CharacterSet_latin1 && strings.ContainsRune("\u0081\u008d\u008f\u0090\u009d", c) {
		return true // MySQL fills the gaps of cp1252
	}
	_, ok := charset.Encoder().EncodeRune(utf8.AppendRune(nil, c))
	return ok
}

// Cast returns e converted to a column's type, as Store does. A misfit is an error in strict mode, and otherwise a warning.
func (b *Builder) Cast(e Expr, to sql.Type, name string) Expr {
	return apply(&Function{Name: "store " + to.String(), Traits: lazy, Eval: func(a *Arguments) value.Value {
		v, err := Store(a.Env, a.values[0], a.at(0).t, to)
		if misfit, ok := err.(*Misfit); ok && !sql.LoadSqlMode(a.Env.Ctx).Strict() {
			misfit.Warn(a.Env, name, 1)
		} else if ok {
			a.Fail(misfit.At(name, 1))
		} else {
			a.Fail(err)
		}
		return v
	}}, to, e).printedAs("cast(%s as " + castName(to) + ")")
}
