package row

import (
	"math"
	"math/bits"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Rebase returns after, with each column in a set of ordinals changed by as much as current differs from before. Those are
// integers or decimals. It returns nil if a value is NULL or beyond its type's room, or if the sum has not the sign that it has in after.
// Within those bounds no sum overflows, is clamped or is rounded the other way.
func (f Format) Rebase(ordinals uint64, before, after, current kv.Value, room func(ordinal int) float64) kv.Value {
	data := after.Data()
	for ; ordinals != 0; ordinals &= ordinals - 1 {
		ordinal := bits.TrailingZeros64(ordinals)
		c := (*column)(&f[ordinal])
		was, became, is := c.counterIn(before.Data()), c.counterIn(data), c.counterIn(current.Data())
		sum := became
		sum.units += is.units - was.units
		limit := min(room(ordinal)*math.Pow10(-int(sum.exponent)), 1<<60)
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

type column value.StoredColumn

// counter is a number of units of a power of ten, and where its field is in a row. The zero counter is none.
type counter struct {
	units      int64
	exponent   int32
	start, end int
}

func (c *column) counterIn(data []byte) counter {
	for start := 0; ; {
		f, size := field.Read(data[start:])
		n := counter{units: f.Number, start: start, end: start + size}
		switch {
		case size == 0:
			return counter{}
		case f.ID() != uint64(c.ID):
		case f.Wire() == field.Number && (c.Type.Form() != value.FormUint || f.Number >= 0):
			return n
		case f.Wire() == field.Bytes && c.Type.Kind == value.KindDecimal:
			return n.ofDecimal(f.Bytes(data[:n.end]))
		}
		start = n.end
	}
}

func (n counter) ofDecimal(stored []byte) counter {
	var ok bool
	if n.units, n.exponent, ok = field.ParseUnits(stored); !ok {
		return counter{}
	}
	return n
}

func (c *column) appendCounter(dst []byte, n counter) []byte {
	if c.Type.Kind != value.KindDecimal {
		return field.AppendNumber(dst, c.ID, n.units)
	}
	return field.AppendUnits(dst, c.ID, n.units, n.exponent)
}
