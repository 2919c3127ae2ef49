package sortkey

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// Locate finds where v falls among the column's values. It may be of any type,
// as the other side of a comparison may. The parts of smaller values sort
// before below, and those of larger values at or after above. If some value of
// the column equals v then below is its part; if none can, as when v is NULL,
// the two are the same.
func (c Codec) Locate(ctx context.Context, v any, prefix int) (below, above []byte, err error) {
	if v, err = sql.UnwrapAny(ctx, v); err != nil {
		return nil, nil, err
	}
	if v != nil && (c.family == integers || c.family == coded && c.typ != types.Time && isExactNumber(v)) {
		if part, ok := appendAnyInt(make([]byte, 0, 9), v); ok {
			return part, kv.PrefixEnd(part), nil
		}
		return locateAmongIntegers(toDecimal(ctx, v))
	}
	if c.family == texts && !c.Pinpoints(prefix) {
		return c.surround(ctx, v, prefix)
	}
	if v = c.coerce(ctx, v); v == nil {
		return []byte(AboveNull), []byte(AboveNull), nil
	}
	if t, ok := v.(time.Time); ok {
		if gap := c.gapAt(t); gap != nil {
			return gap, gap, nil
		}
	}
	part, err := c.Append(ctx, nil, v, prefix)
	return part, kv.PrefixEnd(part), err
}

// gapAt returns where a time falls if its own part is another value's in this column, and otherwise nil.
// A month's last microseconds have the same parts as the partial dates that follow them, and a column has only one or the other.
func (c Codec) gapAt(t time.Time) []byte {
	column, ok := c.typ.(sql.DatetimeType)
	hasPartial := ok && (c.typ.Type() == sqltypes.Date || column.Precision() <= partial.MaxDigits)
	switch {
	case partial.Rank(t) > 0 && !hasPartial:
		return keypart.AppendInt(nil, t.UnixMicro()+1)
	case partial.Rank(t) == 0 && hasPartial && t.Add(partial.MaxRank*time.Microsecond).Month() != t.Month():
		return keypart.AppendInt(nil, t.Truncate(time.Second).Add(time.Second).UnixMicro()-partial.MaxRank)
	}
	return nil
}

// Pinpoints reports whether equal values have one part, which Locate returns. If not, Locate only surrounds their parts.
func (c Codec) Pinpoints(prefix int) bool { return !c.Loose() && (c.whole == nil || prefix == 0) }

func (c Codec) surround(ctx context.Context, v any, prefix int) (below, above []byte, _ error) {
	switch s, ok, err := c.text(ctx, v); {
	case !ok:
		return []byte(AboveNull), []byte(AboveNull), err
	case c.outdated:
		below, above = []byte(AboveNull), []byte(AboveAll)
	case c.loose:
		below, above = c.locateLoosely(s, prefix)
	default:
		below, above = c.whole.locatePrefix(s, prefix)
	}
	return below, above, nil
}

// text returns v as a string, or false if it equals none.
func (c Codec) text(ctx context.Context, v any) (_ string, ok bool, err error) {
	if v, err = sql.UnwrapAny(ctx, v); err != nil {
		return "", false, err
	}
	switch v := c.coerce(ctx, v).(type) {
	case string:
		return v, true, nil
	case []byte:
		return string(v), true, nil
	}
	return "", false, nil
}

// AppendEqual appends the part of the value that equals v, or returns false if the column
// can have none. It is a short way to what Locate gives, for a codec that is not Loose.
func (c Codec) AppendEqual(ctx context.Context, dst []byte, v any) (_ []byte, ok bool, err error) {
	if c.family == integers {
		if key, ok := appendAnyInt(dst, v); ok {
			return key, true, nil
		}
	} else if s, ok := v.(string); ok && c.family == texts {
		return c.appendString(dst, s, 0), true, nil
	}
	below, above, err := c.Locate(ctx, v, 0)
	return append(dst, below...), err == nil && !bytes.Equal(below, above), err
}

// coerce converts v to the codec's family without narrowing it to the column's
// type. Like a comparison, it makes do with what a sloppy string begins with.
// It returns nil if v is no value of the family at all.
func (c Codec) coerce(ctx context.Context, v any) any {
	if v == nil {
		return nil
	}
	wide := c.typ
	switch c.family {
	case decimals:
		return toDecimal(ctx, v)
	case floats:
		wide = types.Float64
	case times:
		if _, ok := v.(time.Time); ok { // which may lie just outside the range of dates
			return v
		}
		wide = types.DatetimeMaxPrecision
	case texts:
		if s, ok := v.(string); ok {
			return s
		}
		wide = types.LongBlob
	}
	converted, _, err := wide.Convert(ctx, v)
	if err != nil && !sql.ErrTruncatedIncorrect.Is(err) {
		return nil
	}
	return converted
}

func isExactNumber(v any) bool {
	var scratch [9]byte
	_, isInteger := appendAnyInt(scratch[:0], v)
	_, isDecimal := v.(*apd.Decimal)
	return isInteger || isDecimal
}

func toDecimal(ctx context.Context, v any) *apd.Decimal {
	switch v := v.(type) {
	case *apd.Decimal:
		return v
	case []byte:
		return toDecimal(ctx, string(v))
	}
	if d, _ := types.InternalDecimalType.ConvertToDecimal(v); d != nil && d.Form == apd.Finite {
		return d
	}
	d := new(apd.Decimal)
	if f, _, _ := types.Float64.Convert(ctx, v); f != nil {
		d.SetFloat64(f.(float64))
	}
	return d
}

func locateAmongIntegers(d *apd.Decimal) (below, above []byte, err error) {
	var floor, fraction apd.Decimal
	d.Modf(&floor, &fraction)
	whole := &floor.Coeff
	const tooManyDigits = 21
	for range min(floor.Exponent, tooManyDigits) {
		whole.Mul(whole, apd.NewBigInt(10))
	}
	if d.Negative {
		whole.Neg(whole)
		if !fraction.IsZero() {
			whole.Sub(whole, apd.NewBigInt(1))
		}
	}
	switch {
	case whole.IsInt64():
		below = keypart.AppendInt(nil, whole.Int64())
	case whole.IsUint64():
		below = AppendUint(nil, whole.Uint64())
	case d.Negative:
		return []byte(AboveNull), []byte(AboveNull), nil
	default:
		return []byte(AboveAll), []byte(AboveAll), nil
	}
	above = kv.PrefixEnd(below)
	if !fraction.IsZero() {
		below = above
	}
	return below, above, nil
}
