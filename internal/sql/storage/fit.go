package storage

import (
	"context"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

// fit returns v, which is the value of origin unless that is nil, as a column will store it.
// With IGNORE, a value that does not fit becomes the nearest that does.
func (e *edit) fit(ctx *sql.Context, column int, v any, origin sql.Expression) (any, error) {
	if v == nil {
		return nil, nil
	}
	c := e.schema()[column]
	v, err := recast(ctx, v, origin, c.Type)
	if err != nil {
		return nil, err
	}
	converted, err := convertExactly(ctx, v, c.Type)
	if err == nil {
		return e.bound(ctx, column, converted)
	} else if !e.run.ignore || types.IsJSON(c.Type) || ctx.Err() != nil {
		return nil, misfit(ctx, c, e.run.number, v, err)
	}
	if v, err = sql.UnwrapAny(ctx, v); err != nil {
		return nil, err
	}
	return e.bound(ctx, column, approximate(ctx, c, v))
}

func (e *edit) bound(ctx *sql.Context, column int, v any) (any, error) {
	b, ok := e.table.layout.bounds[column]
	if !ok {
		return v, nil
	}
	bounded, err := b.enforce(v, e.schema()[column].Type)
	if err != nil && e.run.ignore {
		ctx.Warn(mysql.ERWarnDataOutOfRange, "%v", err)
		bounded, _ = b.apply(v)
		return bounded, nil
	}
	return bounded, err
}

// recast does what takes more than the value and the column's type.
func recast(ctx *sql.Context, v any, origin sql.Expression, to sql.Type) (any, error) {
	switch value := v.(type) {
	case string:
		if types.IsTime(to) {
			if clock, ok := zone.Of(ctx).WithOffset(v); ok {
				return clock, nil
			}
		} else if to.Type() == sqltypes.Char {
			return strings.TrimRight(value, " "), nil
		}
		if !types.IsJSON(to) {
			return v, nil
		}
	case []byte:
		if origin != nil && (types.IsInteger(to) || types.IsFloat(to) || types.IsDecimal(to)) && !mend.IsHexadecimal(origin) {
			return string(value), nil
		} else if types.IsDecimal(to) && len(value) <= 8 {
			return new(big.Int).SetBytes(value).Uint64(), nil
		}
	case int8, int16, int32, int64, uint8, uint32:
		if types.IsNumber(to) {
			return v, nil
		}
	}
	if types.IsJSON(to) {
		return row.KeepIntegers(v), nil // or a 64-bit id would become a float, and so another id
	} else if origin == nil {
		return mend.Recast(ctx, v, literalType(v), to)
	}
	return mend.Recast(ctx, v, origin.Type(ctx), to)
}

// literalType returns nil unless v is a number, which is all that a literal can be but for a string.
func literalType(v any) sql.Type {
	switch v.(type) {
	case float64:
		return types.Float64
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64:
		return types.Int64
	case *apd.Decimal:
		return types.InternalDecimalType
	}
	return nil
}

func convertExactly(ctx *sql.Context, v any, to sql.Type) (any, error) {
	if text, ok := v.(string); ok && types.IsNumber(to) && !types.IsBit(to) && strings.TrimSpace(text) == "" && sql.LoadSqlMode(ctx).Strict() {
		return nil, sql.ErrInvalidValue.New(v, to)
	}
	if to == types.Time { // which would take the nearest in silence
		if _, _, err := timespan.Of(timespan.MaxDigits).Convert(ctx, v); err != nil {
			return nil, err
		}
	}
	converted, inRange, err := convertRounding(ctx, v, to)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(v, to)
	}
	return converted, err
}

// misfit words the error of a conversion as MySQL does.
func misfit(ctx *sql.Context, c *sql.Column, number int, v any, err error) error {
	switch {
	case sql.ErrTruncatedIncorrect.Is(err):
		return sql.ErrInvalidValue.New(v, c.Type)
	case types.ErrLengthBeyondLimit.Is(err):
		return types.ErrLengthBeyondLimit.New(v, c.Name)
	case sql.ErrNotMatchingSRID.Is(err):
		return sql.ErrNotMatchingSRIDWithColName.New(c.Name, err)
	case types.ErrConvertingToEnum.Is(err), sql.ErrInvalidSetValue.Is(err), sql.ErrConvertingToSet.Is(err):
		return types.ErrDataTruncatedForColumnAtRow.New(c.Name, number)
	case types.ErrBadCharsetString.Is(err):
		named := context.WithValue(context.WithValue(ctx.Context, types.ColumnNameKey, c.Name), types.RowNumberKey, int64(number))
		_, _, err = c.Type.Convert(ctx.WithContext(named), v)
	}
	return err
}

var leadingNumber = regexp.MustCompile(`^\s*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?`)

// approximate returns what IGNORE stores for a value that does not fit.
func approximate(ctx *sql.Context, c *sql.Column, v any) any {
	const truncated = 1265
	code := truncated
	if raw, ok := v.([]byte); ok {
		v = string(raw)
	}
	text, isText := v.(string)
	switch t := c.Type.(type) {
	case types.BitType:
		v, code = ^uint64(0)>>(64-t.NumberOfBits()), mysql.ERWarnDataOutOfRange
	case sql.StringType:
		if !isText {
			text = fmt.Sprint(v)
		}
		if v = shorten(text, t); len(types.TruncateInvalidUTF8([]byte(text))) < len(text) && types.IsTextOnly(t) {
			code = mysql.ERTruncatedWrongValueForField
		}
	case sql.SetType:
		v = strings.Join(slices.DeleteFunc(strings.Split(text, ","), func(member string) bool {
			_, _, err := t.Convert(ctx, member)
			return err != nil
		}), ",")
	default:
		if timespan.Is(t) {
			span, _ := timespan.Parse(ctx, v)
			v, code = types.Timespan(max(min(span, timespan.Max), -timespan.Max).Microseconds()), mysql.ERWarnDataOutOfRange
		} else if types.IsInteger(t) || types.IsFloat(t) || types.IsDecimal(t) {
			v, code = nearestNumber(ctx, v, t)
		}
	}
	ctx.Warn(code, "Data truncated for column '%s'", c.Name)
	if converted, err := convertExactly(ctx, v, c.Type); err == nil {
		return converted
	}
	return zeroOf(ctx, c.Type)
}

func nearestNumber(ctx *sql.Context, v any, t sql.Type) (_ any, warning int) {
	if text, ok := v.(string); ok {
		if v = leadingNumber.FindString(text); v == "" {
			return t.Zero(), mysql.ERTruncatedWrongValueForField
		}
	}
	converted, inRange, err := convertRounding(ctx, v, t)
	if err != nil || inRange != sql.InRange {
		return nearest(ctx, v, converted, t), mysql.ERWarnDataOutOfRange
	}
	return converted, mysql.ERTruncatedWrongValueForField
}

func convertRounding(ctx *sql.Context, v any, to sql.Type) (any, sql.ConvertInRange, error) {
	if rounding, ok := to.(sql.RoundingNumberType); ok {
		return rounding.ConvertRound(ctx, v)
	}
	return to.Convert(ctx, v)
}

// nearest returns the end of t's range that v is beyond. That is what go-mysql-server
// has converted v to, but for an unsigned number, which it wraps around, and a decimal.
func nearest(ctx *sql.Context, v, converted any, t sql.Type) any {
	number, _, _ := types.Float64.Convert(ctx, v)
	f, _ := number.(float64)
	if decimal, ok := t.(sql.DecimalType); ok {
		nines := "0" + strings.Repeat("9", int(decimal.Precision()-decimal.Scale())) + "." + strings.Repeat("9", int(decimal.Scale()))
		if f < 0 {
			nines = "-" + nines
		}
		converted, _, _ = t.Convert(ctx, nines)
	} else if f < 0 && types.IsUnsigned(t) {
		return t.Zero()
	}
	return converted
}

// shorten cuts text to fit its column, without splitting a character.
func shorten(text string, t sql.StringType) string {
	if !types.IsTextOnly(t) {
		return text[:min(int64(len(text)), t.MaxByteLength())]
	} else if types.IsTextBlob(t) { // whose limit is in bytes alone
		return string(types.TruncateInvalidUTF8([]byte(text[:min(int64(len(text)), t.MaxByteLength())])))
	}
	return fmt.Sprintf("%.*s", int(t.MaxCharacterLength()), types.TruncateInvalidUTF8([]byte(text)))
}
