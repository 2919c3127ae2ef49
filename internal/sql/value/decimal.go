package value

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/value/wide"
)

// A decimal is a scaled integer if it can be: a count of units of its last place, in 63 bits and a sign, with its
// scale as its detail. Any other is wide, and points to an apd.Decimal. A value has its own scale, which may differ
// from its type's. Arithmetic is exact, and takes integers too. The operator checks the result against its type.
const (
	maxScale  = 1<<detailBits - 2
	scaledTag = tag(FormDecimal) << detailBits
	wideTag   = scaledTag + maxScale + 1
)

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// Decimal returns units / 10^scale.
func Decimal(units int64, scale int) Value {
	if uint(scale) > maxScale || units == math.MinInt64 {
		return object(wideTag, apd.New(units, int32(-scale)))
	}
	return scaled(units, scale)
}

func scaled(units int64, scale int) Value { return number(scaledTag+tag(scale), uint64(units)) }

// Wide returns the value of a finite decimal, which nobody may modify afterwards. It is a scaled integer if it can be.
func Wide(d *apd.Decimal) Value {
	if d.Exponent > 0 || d.Exponent < -maxScale || !d.Coeff.IsInt64() {
		return object(wideTag, d)
	}
	return scaled(int64(d.Sign())*d.Coeff.Int64(), int(-d.Exponent))
}

// Scaled reads an integer or a decimal as units / 10^scale. It returns false if that takes Wide.
func (v Value) Scaled() (units int64, scale int, ok bool) {
	t, units := v.tag(), int64(v.word)
	if t-scaledTag <= maxScale {
		return units, int(t - scaledTag), true
	}
	return units, 0, t == tag(FormInt)<<detailBits && units != math.MinInt64 || t == tag(FormUint)<<detailBits && units >= 0
}

// Wide reads any integer or decimal, and may allocate. The result must not be modified.
func (v Value) Wide() *apd.Decimal {
	if v.Form() == FormUint {
		d := new(apd.Decimal)
		d.Coeff.SetUint64(v.word)
		return d
	}
	if units, scale, ok := v.Scaled(); ok || v.Form() == FormInt {
		return apd.New(units, int32(-scale))
	}
	return objectIn[apd.Decimal](v, wideTag)
}

func magnitude(n int64) uint64 { return uint64(max(n, -n)) }

// product returns false if x * y is beyond 63 bits.
func product(x, y int64) (_ int64, ok bool) {
	high, low := bits.Mul64(magnitude(x), magnitude(y))
	return x * y, high == 0 && low <= math.MaxInt64
}

// shifted returns units * 10^places.
func shifted(units int64, places int) (_ int64, ok bool) {
	if places >= len(powersOfTen) {
		return 0, units == 0
	}
	return product(units, powersOfTen[places])
}

// aligned returns two numbers in units of the finer one's last place.
func aligned(a, b Value) (x, y int64, scale int, ok bool) {
	x, xScale, xFits := a.Scaled()
	y, yScale, yFits := b.Scaled()
	switch ok = xFits && yFits; {
	case ok && xScale < yScale:
		x, ok = shifted(x, yScale-xScale)
	case ok && yScale < xScale:
		y, ok = shifted(y, xScale-yScale)
	}
	return x, y, max(xScale, yScale), ok
}

// sum returns false if x + y is beyond 63 bits.
func sum(x, y int64) (_ int64, ok bool) {
	s := x + y
	return s, (s^x)&(s^y) >= 0 && s != math.MinInt64
}

// AddDecimal returns a + b, with the larger of their scales.
func AddDecimal(a, b Value) Value {
	x, y, scale, ok := aligned(a, b)
	if s, fits := sum(x, y); ok && fits {
		return scaled(s, scale)
	}
	return Wide(wide.Add(new(apd.Decimal), a.Wide(), b.Wide(), false))
}

// SubtractDecimal returns a - b, with the larger of their scales.
func SubtractDecimal(a, b Value) Value {
	x, y, scale, ok := aligned(a, b)
	if s, fits := sum(x, -y); ok && fits {
		return scaled(s, scale)
	}
	return Wide(wide.Add(new(apd.Decimal), a.Wide(), b.Wide(), true))
}

// MultiplyDecimal returns a * b, with the sum of their scales.
func MultiplyDecimal(a, b Value) Value {
	x, xScale, xFits := a.Scaled()
	y, yScale, yFits := b.Scaled()
	if p, fits := product(x, y); fits && xFits && yFits {
		return Decimal(p, xScale+yScale)
	}
	return Wide(wide.Multiply(a.Wide(), b.Wide()))
}

// DivideDecimal returns a / b, cut short after so many places. The divisor is not 0.
func DivideDecimal(a, b Value, scale int) Value {
	x, xScale, xFits := a.Scaled()
	y, yScale, yFits := b.Scaled()
	if shift := scale + yScale - xScale; xFits && yFits && uint(shift) < uint(len(powersOfTen)) {
		if high, low := bits.Mul64(magnitude(x), uint64(powersOfTen[shift])); high < magnitude(y) {
			if quotient, _ := bits.Div64(high, low, magnitude(y)); quotient <= math.MaxInt64 {
				return Decimal(int64(quotient)*int64(cmp.Compare(x, 0)*cmp.Compare(y, 0)), scale)
			}
		}
	}
	return Wide(wide.Divide(a.Wide(), b.Wide(), scale))
}

// Rounding says which way to go when digits are dropped.
type Rounding = wide.Rounding

// The ways to round. MySQL stores and shows a decimal by HalfAway.
const HalfAway, TowardZero, Down, Up = wide.HalfAway, wide.TowardZero, wide.Down, wide.Up

// Rescale returns the decimal that has exactly so many places. If that is negative, whole digits are dropped.
func Rescale(v Value, scale int, mode Rounding) Value {
	units, from, ok := v.Scaled()
	switch {
	case !ok || scale < 0 || from-scale >= len(powersOfTen):
	case scale < from:
		return scaled(rounded(units, powersOfTen[from-scale], mode), scale)
	default:
		if units, ok = shifted(units, scale-from); ok {
			return Decimal(units, scale)
		}
	}
	return Wide(wide.Rescale(v.Wide(), scale, mode))
}

// rounded returns units / divisor.
func rounded(units, divisor int64, mode Rounding) int64 {
	quotient, rest := units/divisor, units%divisor
	switch {
	case mode == Up && rest > 0, mode == HalfAway && 2*rest >= divisor:
		return quotient + 1
	case mode == Down && rest < 0, mode == HalfAway && -2*rest >= divisor:
		return quotient - 1
	}
	return quotient
}

// FitsPrecision reports whether a decimal has at most so many digits, counting all its places. After Rescale, it tells whether a column can hold the value.
func FitsPrecision(v Value, precision int) bool {
	if units, _, ok := v.Scaled(); ok {
		return precision >= len(powersOfTen) || magnitude(units) < uint64(powersOfTen[precision])
	}
	d := v.Wide()
	return d.IsZero() || int(d.NumDigits())+max(int(d.Exponent), 0) <= precision
}

// CompareExact orders integers and decimals.
func CompareExact(a, b Value) int {
	if x, y, _, ok := aligned(a, b); ok {
		return cmp.Compare(x, y)
	}
	return a.Wide().Cmp(b.Wide())
}

// Sum adds up integers and decimals exactly. However large the total grows, it allocates only
// at each overflow of 63 bits, and for terms that are wide. The zero Sum is 0.
type Sum struct {
	units   int64
	scale   int
	carried Value // what units could not hold, or NULL
}

// Add adds a term, which is not NULL.
func (s *Sum) Add(v Value) {
	if total, fits := sum(s.units, int64(v.word)); fits && v.tag() == scaledTag+tag(s.scale) {
		s.units = total
		return
	}
	x, y, scale, ok := aligned(scaled(s.units, s.scale), v)
	if total, fits := sum(x, y); ok && fits {
		s.units, s.scale = total, scale
		return
	}
	s.units, s.carried = 0, AddDecimal(s.Total(), v)
}

// Total returns the sum so far, as a decimal.
func (s *Sum) Total() Value {
	if s.carried.IsNull() {
		return scaled(s.units, s.scale)
	}
	return AddDecimal(s.carried, scaled(s.units, s.scale))
}
