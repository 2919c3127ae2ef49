package row

import (
	"context"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Rebase returns after, with each column in a set of ordinals changed by as much as current differs from before. Those are
// integers or decimals. It returns nil if a value is NULL or beyond its type's room, or if the sum has not the sign that it has in after.
// Within those bounds no sum overflows, is clamped or is rounded the other way.
func (f *Format) Rebase(ordinals uint64, before, after, current kv.Value, room func(sql.Type) float64) kv.Value {
	data := after.Data()
	for ; ordinals != 0; ordinals &= ordinals - 1 {
		c := &f.columns[bits.TrailingZeros64(ordinals)]
		was, became, is := c.counterIn(before.Data()), c.counterIn(data), c.counterIn(current.Data())
		sum := became
		sum.units += is.units - was.units
		limit := min(room(c.Type)*math.Pow10(-int(sum.exponent)), 1<<60)
		for _, n := range []counter{was, became, is, sum} {
			if n.end == 0 || n.exponent != sum.exponent || math.Abs(float64(n.units)) > limit {
				return nil
			}
		}
		if sum.units == 0 || became.units == 0 || sum.units < 0 != (became.units < 0) {
			return nil
		}
		data = append(c.appendCounter(append(make([]byte, 0, len(data)+8), data[:sum.start]...), sum), data[sum.end:]...)
	}
	return kv.NewValue(data, after.Blobs()...)
}

// counter is a number of units of a power of ten, and where its field is in a row. The zero counter is none.
type counter struct {
	units      int64
	exponent   int32
	start, end int
}

func (c *Column) counterIn(data []byte) counter {
	for in := codec.NewReader(data); in.Len() > 0 && in.Err() == nil; {
		start := len(data) - in.Len()
		f := readField(in)
		n := counter{units: f.number, start: start, end: len(data) - in.Len()}
		switch {
		case ColumnID(f.tag>>wireBits) != c.ID:
		case f.wire() == wireNumber && (c.kind != kindUint64 || f.number >= 0):
			return n
		case f.wire() == wireBytes && c.kind == kindDecimal:
			return n.ofDecimal(f.bytes)
		}
	}
	return counter{}
}

func (n counter) ofDecimal(stored []byte) counter {
	v, _ := kindDecimal.fromBytes(context.Background(), stored)
	d, ok := v.(*apd.Decimal)
	if !ok || !d.Coeff.IsInt64() {
		return counter{}
	}
	n.units, n.exponent = int64(d.Sign())*d.Coeff.Int64(), d.Exponent
	return n
}

func (c *Column) appendCounter(dst []byte, n counter) []byte {
	if c.kind != kindDecimal {
		return binary.AppendVarint(c.appendTag(dst, wireNumber), n.units)
	}
	return codec.AppendBytes(c.appendTag(dst, wireBytes), decimalBytes(apd.New(n.units, n.exponent)))
}
