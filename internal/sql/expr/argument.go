package expr

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/value"

	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// shortParam is the most bytes in a string whose parameter is a VARCHAR. Any other is a LONGTEXT.
const shortParam = 255

// Argument returns the value and the type of a parameter, which came through the protocol or was
// lifted out of the text. Plans are keyed by these types, so there are few: a length is not part of one.
// The value shares v's memory, which must never change, and must not be part of a larger buffer.
func (b *Builder) Argument(v sqltypes.Value) (value.Value, sql.Type, error) {
	text := encodings.BytesToString(v.Raw())
	switch t := v.Type(); {
	case t == sqltypes.Null:
		return value.Null, types.Null, nil
	case sqltypes.IsFloat(t):
		return parseFloat(text)
	case sqltypes.IsIntegral(t), t == sqltypes.Decimal:
		parse := parseNumber
		if t == sqltypes.Decimal {
			parse = parseExact
		}
		n, t, err := parse(text)
		if err != nil {
			return value.Null, nil, err
		}
		return n, widestOfScale(t), nil
	case t == sqltypes.Date, t == sqltypes.Datetime, t == sqltypes.Timestamp, t == sqltypes.Time:
		typed := temporalParam(t, text)
		// One that is no date stays text, for whatever uses it to refuse or to warn of.
		if v, err := Store(&Env{Ctx: b.Ctx, quiet: true}, value.Text(text), types.LongText, typed); err == nil {
			return v, typed, nil
		}
	}
	if collation := b.connection(); !v.IsBinary() && v.Type() != sqltypes.Bit && collation != sql.Collation_binary {
		return value.Text(text), stringParam(collation, len(text)), nil
	}
	return value.Text(text), stringParam(sql.Collation_binary, len(text)), nil
}

func stringParam(collation sql.CollationID, bytes int) sql.Type {
	if bytes > shortParam {
		return stringType(collation, unbounded)
	}
	return stringType(collation, shortParam)
}

// widestOfScale returns the widest decimal that has the scale of t, and any other type as it is.
func widestOfScale(t sql.Type) sql.Type {
	if kindOf(t) != kindDecimal || t == longLiteral() {
		return t
	}
	return decimalType(maxPrecision, scaleOf(t), hasHiddenPlaces(t))
}

// temporalParam returns the type of a date or a time that a client has sent as one. As in MySQL, it has six digits or none.
func temporalParam(sent querypb.Type, text string) sql.Type {
	digits := 0
	if _, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") != "" {
		digits = timespan.MaxDigits
	}
	switch sent {
	case sqltypes.Date:
		return types.Date
	case sqltypes.Time:
		return timespan.Of(digits)
	}
	return momentType(digits)
}

var errIllegalValue = sqlerr.Code{Number: 1367, State: "22007"}

func parseFloat(text string) (value.Value, sql.Type, error) {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsInf(f, 0) || math.IsNaN(f) {
		return value.Null, nil, errIllegalValue.New("Illegal double '%.100s' value found during parsing", text)
	}
	return value.Float(f), types.Float64, nil
}

func parseNumber(text string) (value.Value, sql.Type, error) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return value.Int(n), types.Int64, nil
	} else if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return value.Uint(n), types.Uint64, nil
	} else if strings.ContainsAny(text, "eE") {
		return parseFloat(text)
	}
	return parseExact(text)
}

// parseExact reads a decimal, with or without a point or an exponent. Only one that is too large becomes a double.
func parseExact(text string) (value.Value, sql.Type, error) {
	if number, rest := cutNumber(text); number == "" || rest != "" {
		return parseFloat(text)
	}
	d := parseDecimal(text)
	if magnitude(d) > workingDigits {
		return parseFloat(text)
	} else if d.Exponent > 0 {
		d = rescale(d, 0, halfAway)
	}
	if -d.Exponent > maxScale && magnitude(d) <= maxPrecision-maxScale {
		return value.Wide(d), longLiteral(), nil
	}
	return value.Wide(d), decimalType(max(magnitude(d), 1), int(-d.Exponent), false), nil
}

// Number returns the literal for a number as SQL spells it: an integer, a decimal, or with an exponent a double.
func Number(text string) (*Literal, error) {
	v, t, err := parseNumber(text)
	return &Literal{v, t}, err
}

// String returns a literal in the connection's collation.
func (b *Builder) String(text string) *Literal { return stringLiteral(text, b.connection()) }

func stringLiteral(text string, collation sql.CollationID) *Literal {
	if collation == sql.Collation_binary {
		return &Literal{value.Text(text), stringType(collation, len(text))}
	}
	return &Literal{value.Text(text), stringType(collation, utf8.RuneCountInString(text))}
}

// Hexadecimal returns a literal such as x'41' or b'1000001'.
func Hexadecimal(raw []byte) *Literal {
	return &Literal{value.Text(string(raw)), hexadecimal{stringType(sql.Collation_binary, len(raw))}}
}

// Introduce returns _charset 'string': the bytes of a constant, taken for text in a collation.
func (b *Builder) Introduce(e Expr, collation sql.CollationID) (Expr, error) {
	if err := CheckCollation(collation); err != nil {
		return nil, err
	} else if !isConstant(e) || !isLeaf(e) || !kindOf(e.Type()).isString() {
		return nil, sqlerr.Syntax.New("The name of a character set must be followed by a string")
	}
	charset := collation.CharacterSet()
	decode := func(raw string) (string, error) {
		text, ok := decodeFrom(charset, raw)
		if !ok {
			return "", sqlerr.Code{Number: mysql.ERInvalidCharacterString, State: "HY000"}.New("Invalid %s character string: '%.32X'", charset.Name(), raw)
		}
		return text, nil
	}
	if l, ok := e.(*Literal); ok {
		text, err := decode(datum{l.Value, l.T}.text())
		return stringLiteral(text, collation), err
	}
	c := apply(&Function{Name: "introduce", Eval: func(a *Arguments) value.Value {
		text, err := decode(a.Text(0))
		a.Fail(err)
		return value.Text(text)
	}}, stringType(collation, widthOf(e)), e).printedAs("_" + charset.Name() + " %s")
	c.level = coercible
	return c, nil
}
