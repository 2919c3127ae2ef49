package mend

import (
	"cmp"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// castLength matches the length of a cast to DECIMAL, which only its text tells. The planner's own have none.
var castLength = regexp.MustCompile(`\((\d+)(?:,\s*(\d+))?\)\)$`)

func mendCast(ctx *sql.Context, c *expression.Convert) (sql.Expression, error) {
	switch from, to := c.Child.Type(ctx), c.Type(ctx); {
	case types.IsJSON(to):
		return keepIntegers(ctx, c)
	case timespan.Is(to):
		return mendSpanCast(c), nil
	case types.IsTime(to):
		return &call{c, castMomentType(c, to), toMoment}, nil
	case types.IsText(to) && types.IsBinaryType(to) && needsPrinting(from):
		return &call{c, to, func(a *arguments) any { return a.text(0) }}, nil
	case types.IsTextOnly(to):
		return mapChildren(ctx, c, 0, asText)
	case types.IsDecimal(to) && castLength.MatchString(c.String()):
		length := castLength.FindStringSubmatch(c.String())
		precision, _ := strconv.Atoi(length[1])
		scale, _ := strconv.Atoi(length[2])
		return &call{c, to, castToDecimal(precision, scale)}, nil
	case to == types.Int64 && from == types.Uint64:
		return &call{c, to, func(a *arguments) any { return int64(a.exact(0).Num().Uint64()) }}, nil
	case to == types.Uint64 && types.IsDecimal(from):
		return &call{c, to, func(a *arguments) any {
			if n := a.whole(0); n.Sign() > 0 {
				a.values[0], a.types[0] = decimalOf(new(big.Rat).SetInt(n), 0), types.InternalDecimalType
				return a.unmended()
			}
			return a.bits(0)
		}}, nil
	case types.IsInteger(to) && types.IsFloat(from):
		return &call{c, to, func(a *arguments) any {
			a.values[0], a.types[0] = math.RoundToEven(a.float(0)), types.Float64
			return a.unmended()
		}}, nil
	case types.IsFloat(to) && types.IsText(from):
		return mapChildren(ctx, c, 0, asNumeric)
	case types.IsNumber(to):
		mended, err := mendOperands(ctx, c)
		if mended == nil || err != nil {
			return nil, err
		}
		again, err := mendCast(ctx, mended.(*expression.Convert))
		return cmp.Or(again, mended), err
	}
	return nil, nil
}

// castMomentType returns the type of a cast to a date. One to DATETIME that the planner has made keeps every digit.
func castMomentType(c *expression.Convert, to sql.Type) sql.Type {
	if m := castDigits.FindStringSubmatch(c.String()); m != nil && !types.IsDateType(to) {
		return types.MustCreateDatetimeType(sqltypes.Datetime, atoi(m[1]))
	}
	return to
}

// mendUsing is CONVERT ... USING. All text is held as UTF-8, but go-mysql-server's would give it the character set's own bytes.
func mendUsing(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	using := e.(*expression.ConvertUsing)
	encoder := using.TargetCharSet.Encoder()
	if using.TargetCharSet == sql.CharacterSet_binary {
		return &call{e, types.LongBlob, func(a *arguments) any { return a.text(0) }}, nil
	} else if encoder == nil {
		return nil, nil
	}
	const ofCast = 2
	t, fromBytes := types.CreateLongText(using.TargetCharSet.DefaultCollation()), stringType(ctx, using.Child) == types.LongBlob
	return collated{&call{e, t, func(a *arguments) any {
		raw := []byte(a.text(0))
		if !fromBytes {
			raw = encoder.EncodeReplaceUnknown(raw)
		}
		if text, ok := encoder.Decode(raw); ok && utf8.Valid(text) {
			return string(text)
		}
		return nil
	}}, t, ofCast}, nil
}
