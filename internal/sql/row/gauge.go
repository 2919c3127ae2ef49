package row

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Gauge reads an integer or a decimal column of stored rows, as a count of the units of its last digit.
type Gauge struct{ column *Column }

// Gauge returns that of a column.
func (f *Format) Gauge(ordinal int) Gauge { return Gauge{&f.columns[ordinal]} }

// Exponent returns the power of ten that a unit is.
func (g Gauge) Exponent() int32 {
	if t, ok := g.column.Type.(sql.DecimalType); ok {
		return -int32(t.Scale())
	}
	return 0
}

// Measure returns false for NULL, and for a number so large that a difference might overflow.
func (g Gauge) Measure(stored kv.Value) (int64, bool) {
	const limit = 1 << 60
	n := g.column.counterIn(stored.Data())
	return n.units, n.end != 0 && n.exponent == g.Exponent() && -limit < n.units && n.units < limit
}
