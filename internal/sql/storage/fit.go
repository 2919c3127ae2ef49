package storage

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

// fit returns e as a column of type t will store it, or nil if that can be left to go-mysql-server.
// With ignore, a value that does not fit becomes the nearest that does.
func fit(e sql.Expression, t sql.Type, ignore bool) sql.Expression {
	switch {
	case types.IsJSON(t):
		return exactDocument{e}
	case types.IsInteger(t), types.IsFloat(t), types.IsDecimal(t), types.IsTime(t), timespan.Is(t):
		return rounded{e, t, ignore}
	case ignore && types.IsTextOnly(t):
		return shortened{e, t.(sql.StringType)}
	}
	return nil
}

// exactDocument parses text on its way to a JSON column. Left to
// go-mysql-server, every number would become a float, and a 64-bit id another id.
type exactDocument struct{ sql.Expression }

func (e exactDocument) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := e.Expression.Eval(ctx, r)
	if err != nil {
		return nil, err
	}
	return row.KeepIntegers(v), nil
}

// rounded is a number or a time with the digits that its column keeps.
type rounded struct {
	sql.Expression
	to     sql.Type
	ignore bool
}

func (e rounded) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := e.Expression.Eval(ctx, r)
	if err != nil || v == nil {
		return nil, err
	}
	if _, isText := v.(string); isText && types.IsTime(e.to) {
		if clock, ok := zone.Of(ctx).WithOffset(v); ok {
			v = clock
		}
	}
	if e.to == types.Time && !e.ignore { // which would take the nearest in silence
		if _, _, err := timespan.Of(timespan.MaxDigits).Convert(ctx, v); err != nil {
			return nil, err
		}
	}
	switch converted, inRange, err := convertRounding(ctx, v, e.to); {
	case e.ignore && types.ErrConvertToDecimalLimit.Is(err), e.ignore && err == nil && inRange != sql.InRange:
		ctx.Warn(mysql.ERWarnDataOutOfRange, "%v", sql.ErrValueOutOfRange.New(v, e.to))
		return nearest(ctx, v, converted, e.to), nil
	case e.ignore && err != nil && timespan.Is(e.to):
		span, _ := timespan.Parse(ctx, v)
		ctx.Warn(mysql.ERWarnDataOutOfRange, "%v", err)
		converted, _, err = e.to.Convert(ctx, types.Timespan(max(min(span, timespan.Max), -timespan.Max).Microseconds()))
		return converted, err
	case err != nil:
		return v, nil // for the statement to report
	case inRange != sql.InRange:
		return nil, sql.ErrValueOutOfRange.New(v, e.to)
	default:
		return converted, nil
	}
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

// shortened is text that is cut to fit its column. go-mysql-server would cut too much, and split a character.
type shortened struct {
	sql.Expression
	to sql.StringType
}

func (e shortened) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := e.Expression.Eval(ctx, r)
	text, ok := v.(string)
	if !ok || int64(len(text)) <= e.to.MaxCharacterLength() || !utf8.ValidString(text) {
		return v, err
	}
	cut := strings.ToValidUTF8(text[:min(int64(len(text)), e.to.MaxByteLength())], "")
	if !types.IsTextBlob(e.to) { // whose limit is in bytes alone
		cut = fmt.Sprintf("%.*s", int(e.to.MaxCharacterLength()), text)
	}
	if cut != text {
		const truncated = 1265
		ctx.Warn(truncated, "Data truncated to fit %s", e.to)
	}
	return cut, err
}
