package mend

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// Encode returns a value as MySQL would send it: a million is not 1e+06, nor noon 12:00:00.000000.
func Encode(ctx *sql.Context, t sql.Type, v any) (sqltypes.Value, error) {
	if clock, ok := v.(time.Time); ok && types.IsTimestampType(t) && (clock.Year() <= 1970 || clock.Year() >= 2038) {
		t = types.MustCreateDatetimeType(sqltypes.Datetime, precisionOf(t)) // a time zone may take it out of range
	}
	value, err := t.SQL(ctx, nil, v)
	switch text := value.Raw(); {
	case t == types.Time: // its digits are not known
		value = sqltypes.MakeTrusted(value.Type(), bytes.TrimSuffix(text, []byte(".000000")))
	case (value.Type() == sqltypes.Date || value.Type() == sqltypes.Datetime) && bytes.IndexByte(text, '-') < len("0999"):
		value = sqltypes.MakeTrusted(value.Type(), append([]byte("0000")[max(bytes.IndexByte(text, '-'), 0):], text...))
	case value.Type() == sqltypes.Year && string(text) == "0":
		value = sqltypes.MakeTrusted(value.Type(), []byte("0000"))
	case value.Type() == sqltypes.Decimal:
		value = sqltypes.MakeTrusted(value.Type(), withoutNegativeZero(text))
	case value.IsFloat() && bytes.ContainsRune(text, 'e'):
		value = sqltypes.MakeTrusted(value.Type(), []byte(plainFloat(string(text))))
	}
	return value, err
}

func withoutNegativeZero(decimal []byte) []byte {
	if digits, negative := bytes.CutPrefix(decimal, []byte("-")); negative && len(bytes.Trim(digits, "0.")) == 0 {
		return digits
	}
	return decimal
}

func plainFloat(text string) string {
	if f, _ := strconv.ParseFloat(text, 64); math.Abs(f) >= 1e-15 && math.Abs(f) < 1e15 {
		return strconv.FormatFloat(f, 'f', -1, 64)
	}
	return strings.Replace(text, "+", "", 1)
}

// textOf returns a value where a string is wanted. go-mysql-server goes by the value alone,
// and so gives a DATE a time of day, and an ENUM its number.
func textOf(ctx *sql.Context, t sql.Type, v any) (string, error) {
	if _, isText := v.(string); !isText && needsPrinting(t) && !hasMembers(t) {
		value, err := Encode(ctx, t, v)
		return value.ToString(), err
	}
	switch v := v.(type) {
	case []byte:
		return string(v), nil
	case time.Time: // whose year may need leading zeros
		if !v.Equal(types.ZeroTime) {
			return momentText(v), nil
		}
	}
	text, _, err := types.ConvertToCollatedString(ctx, v, t)
	return text, err
}

func needsPrinting(t sql.Type) bool {
	_, isVariable := t.(sql.SystemVariableType)
	return !isVariable && (types.IsTime(t) && precisionOf(t) != 0 || timespan.Is(t) || types.IsFloat(t) || types.IsBit(t) || types.IsYear(t) || hasMembers(t))
}

// asTextOrNumber is for a function that tells the two apart.
func asTextOrNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsNumber(t) || types.IsBit(t) {
		return e
	}
	return asText(ctx, e)
}

// asMember is for a value on its way into a document, where a DATETIME always has six digits.
func asMember(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsTime(t) && !types.IsDateType(t) {
		return e
	}
	return asTextOrNumber(ctx, e)
}

// asText returns e as a string, if go-mysql-server would make the wrong one of it.
func asText(ctx *sql.Context, e sql.Expression) sql.Expression {
	t := e.Type(ctx)
	if _, computed := e.(expression.ArithmeticOp); computed && types.IsDecimal(t) {
		return reading(e, types.LongText, func(a *arguments) any { return string(withoutNegativeZero([]byte(a.text(0)))) })
	} else if !needsPrinting(t) {
		return e
	}
	if types.IsBit(t) {
		return reading(e, types.LongBlob, func(a *arguments) any { return a.text(0) })
	} else if members, ok := t.(sql.TypeWithCollation); ok {
		return &converted{e, types.CreateLongText(members.Collation())}
	}
	return &converted{e, types.LongText}
}
