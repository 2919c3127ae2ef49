package row

import (
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value"
)

// Gauge reads an integer or a decimal column of stored rows, as a count of the units of its last digit.
type Gauge struct{ column *column }

// Gauge returns that of a column.
func (f Format) Gauge(ordinal int) Gauge { return Gauge{(*column)(&f[ordinal])} }

// Exponent returns the power of ten that a unit is.
func (g Gauge) Exponent() int32 {
	if g.column.Type.Kind == value.KindDecimal {
		return -int32(g.column.Type.Scale)
	}
	return 0
}

// Measure returns false for NULL, and for a number so large that a difference might overflow.
func (g Gauge) Measure(stored kv.Value) (int64, bool) {
	const limit = 1 << 60
	n := g.column.counterIn(stored.Data())
	return n.units, n.end != 0 && n.exponent == g.Exponent() && -limit < n.units && n.units < limit
}
