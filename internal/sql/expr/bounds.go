package expr

import (
	"math"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
)

// Bounds are what DOUBLE(5,2) and DECIMAL UNSIGNED say, and go-mysql-server's types cannot.
type Bounds struct {
	Digits, Places int
	Unsigned       bool
}

// Store is the function Store, for a type that has these bounds.
func (b Bounds) Store(env *Env, v any, from, to sql.Type) (any, error) {
	v, err := Store(env, v, from, to)
	v, fits := b.Apply(v)
	if err == nil && !fits {
		err = outOfRange
	}
	return v, err
}

// Apply returns the nearest value that is within the bounds, and whether that took no more than rounding.
func (b Bounds) Apply(v any) (_ any, fits bool) {
	switch n := v.(type) {
	case *apd.Decimal:
		if b.Unsigned && n.Sign() < 0 {
			return apd.New(0, n.Exponent), false
		}
	case float32:
		f, fits := b.applyToFloat(float64(n))
		return float32(f), fits
	case float64:
		return b.applyToFloat(n)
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
