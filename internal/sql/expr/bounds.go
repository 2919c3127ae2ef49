package expr

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/value"
)

// Bounds are what DOUBLE(5,2) and DECIMAL UNSIGNED say, and go-mysql-server's types cannot.
type Bounds struct {
	Digits, Places int
	Unsigned       bool
}

// Store is the function Store, for a type that has these bounds.
func (b Bounds) Store(env *Env, v value.Value, from, to sql.Type) (value.Value, error) {
	v, err := Store(env, v, from, to)
	v, fits := b.Apply(v, to)
	if err == nil && !fits {
		err = outOfRange
	}
	return v, err
}

// Apply returns the nearest value that is within the bounds, and whether that took no more than rounding.
func (b Bounds) Apply(v value.Value, t sql.Type) (_ value.Value, fits bool) {
	switch v.Form() {
	case value.FormDecimal:
		if b.Unsigned && signOf(v) < 0 {
			return value.Decimal(0, placesIn(v)), false
		}
	case value.FormFloat:
		f, fits := b.applyToFloat(v.Float())
		if t.Type() == sqltypes.Float32 {
			f = float64(float32(f))
		}
		return value.Float(f), fits
	}
	return v, true
}

func (b Bounds) applyToFloat(f float64) (_ float64, fits bool) {
	if b.Unsigned && f < 0 {
		return 0, false
	} else if b.Digits == 0 {
		return f, true
	}
	scale, whole := math.Pow10(b.Places), math.Floor(f)
	f = whole + math.RoundToEven((f-whole)*scale)/scale
	most := math.Pow10(b.Digits-b.Places) - 1/scale
	return max(min(f, most), -most), math.Abs(f) <= most
}
