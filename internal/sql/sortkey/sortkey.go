// Package sortkey turns SQL values into bytes that sort as the values compare.
// Values that compare equal, such as 'a' and 'A' in a case-insensitive
// collation, give the same bytes, so only integers can be read back from a key.
package sortkey

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// Positions between parts, for the ends of ranges.
const BelowNull, AboveNull, AboveAll = keypart.BelowNull, keypart.AboveNull, keypart.AboveAll

// AppendUint appends the part for an unsigned integer.
func AppendUint(dst []byte, v uint64) []byte { return keypart.AppendUint(dst, v) }

// Cut is keypart.Cut.
func Cut(key []byte) (part, rest []byte) { return keypart.Cut(key) }

// Integer is keypart.Integer.
func Integer(part []byte) (v uint64, ok bool) { return keypart.Integer(part) }

// family is a group of types whose values share one encoding. An encoding
// covers the whole family, so a bound need not fit the column it is compared with.
type family int

const (
	integers family = iota
	coded           // ENUM, SET, BIT, YEAR and TIME: integers with spellings of their own
	floats
	decimals
	times
	texts
)

// Codec encodes the values of one column type.
type Codec struct {
	typ    sql.Type
	family family
	runes  encodings.Encoder   // of texts; nil for binary strings
	weigh  sql.CollationSorter // of texts
	ascii  *asciiWeights       // of texts
	pads   bool                // trailing spaces do not count
	loose  bool                // they should not, but do

	whole    *Collation // nil unless the collation weighs whole strings
	outdated bool       // it does, but these keys have a weight for each character
}

// For returns the Codec of a type, or false if the type cannot be part of a key.
func For(t sql.Type) (Codec, bool) {
	c := Codec{typ: t}
	switch t.Type() {
	case sqltypes.Enum, sqltypes.Set, sqltypes.Bit, sqltypes.Year:
		c.family = coded
	case sqltypes.Time:
		c.family, c.typ = coded, types.Time // which does not round a bound
	case sqltypes.Float32, sqltypes.Float64:
		c.family = floats
	case sqltypes.Decimal:
		c.family = decimals
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		c.family = times
	case sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob:
		c.family = texts
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text:
		collation := t.(sql.StringType).Collation()
		c.family, c.runes, c.weigh = texts, collation.CharacterSet().Encoder(), collation.Sorter()
		c.pads, c.whole = Pads(t), WholeStrings(t)
		c.ascii = asciiWeightsOf(collation)
	default:
		return c, sqltypes.IsIntegral(t.Type())
	}
	return c, true
}

// WeighedBy returns c with other weights for single characters beyond ASCII. Its keys are not for storing.
func (c Codec) WeighedBy(sorter sql.CollationSorter) Codec {
	c.weigh = sorter
	return c
}

// Reversible reports whether Integer recovers a value from its part.
func (c Codec) Reversible() bool { return c.family == integers || c.family == coded }

// Append appends the part for v, which has the Go type that the column's values
// have. If prefix is not 0, only that many characters of a string count.
func (c Codec) Append(ctx context.Context, dst []byte, v any, prefix int) ([]byte, error) {
	switch v := v.(type) {
	case nil:
		return append(dst, keypart.Null), nil
	case string:
		return c.appendString(dst, v, prefix), nil
	case []byte:
		return c.appendString(dst, encodings.BytesToString(v), prefix), nil
	case float32:
		return keypart.AppendFloat(dst, float64(v)), nil
	case float64:
		return keypart.AppendFloat(dst, v), nil
	case *apd.Decimal:
		return keypart.AppendDecimal(dst, v), nil
	case time.Time:
		return keypart.AppendDatetime(dst, v.UnixMicro(), partial.Rank(v)), nil
	case types.Timespan:
		return keypart.AppendInt(dst, int64(v)), nil
	case sql.AnyWrapper:
		unwrapped, err := v.UnwrapAny(ctx)
		if err != nil {
			return nil, err
		}
		return c.Append(ctx, dst, unwrapped, prefix)
	}
	if key, ok := appendAnyInt(dst, v); ok {
		return key, nil
	}
	return nil, fmt.Errorf("a value of type %T cannot be a key of type %s", v, c.typ)
}

func appendAnyInt(dst []byte, v any) ([]byte, bool) {
	switch v := v.(type) {
	case int8:
		return keypart.AppendInt(dst, int64(v)), true
	case int16:
		return keypart.AppendInt(dst, int64(v)), true
	case int32:
		return keypart.AppendInt(dst, int64(v)), true
	case int64:
		return keypart.AppendInt(dst, v), true
	case uint8:
		return AppendUint(dst, uint64(v)), true
	case uint16:
		return AppendUint(dst, uint64(v)), true
	case uint32:
		return AppendUint(dst, uint64(v)), true
	case uint64:
		return AppendUint(dst, v), true
	}
	return nil, false
}

func (c Codec) appendString(dst []byte, s string, prefix int) []byte {
	if c.whole != nil && !c.outdated {
		return c.whole.appendKeyOf(dst, c.whole.cut(s, prefix))
	} else if c.pads {
		return c.appendPadded(dst, s, prefix)
	} else if c.runes == nil {
		return keypart.AppendBytes(dst, s, prefix)
	}
	if prefix == 0 {
		prefix = len(s)
	}
	dst = append(dst, keypart.List)
	for ; len(s) > 0 && prefix > 0; prefix-- {
		var weight uint32
		weight, s = c.next(s)
		dst = keypart.AppendUnit(dst, weight)
	}
	return append(dst, keypart.EndOfList)
}
