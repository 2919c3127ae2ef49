package expr

import (
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/wide"
)

// Decimals are immutable, and none has an exponent beyond a few hundred either way, so that
// aligning two of them is always cheap. Whatever makes one from text goes through parseDecimal.

const (
	// quotientDigits is div_precision_increment: how many more places a quotient shows than its dividend.
	quotientDigits = 4
	// workingDigits is how many digits MySQL computes with, on either side of the point.
	workingDigits = 81
)

// rounding says which way to go when digits are dropped.
type rounding = wide.Rounding

const halfAway, towardZero, down, up = wide.HalfAway, wide.TowardZero, wide.Down, wide.Up

func rescale(d *apd.Decimal, scale int, mode rounding) *apd.Decimal {
	return wide.Rescale(d, scale, mode)
}

// magnitude returns how many digits d has before its point.
func magnitude(d *apd.Decimal) int {
	if d.IsZero() {
		return 0
	}
	return int(d.NumDigits()) + int(d.Exponent)
}

// fitDecimal rounds d for a type, and returns the nearest value of it if d is out of its range.
func fitDecimal(v value.Value, t sql.DecimalType) (_ value.Value, fits bool) {
	if v = value.Rescale(v, int(t.Scale()), halfAway); value.FitsPrecision(v, int(t.Precision())) {
		return v, true
	}
	nines := &apd.Decimal{Negative: signOf(v) < 0, Exponent: -int32(t.Scale())}
	nines.Coeff.Sub(wide.PowerOfTen(int(t.Precision())), apd.NewBigInt(1))
	return value.Wide(nines), false
}

// These take integers and decimals.

func signOf(v value.Value) int          { return value.CompareExact(v, value.Int(0)) }
func negated(v value.Value) value.Value { return value.SubtractDecimal(value.Int(0), v) }

// placesIn returns the digits after the point that a value itself has.
func placesIn(v value.Value) int {
	if _, scale, ok := v.Scaled(); ok {
		return scale
	}
	return max(int(-v.Wide().Exponent), 0)
}

// asDecimal returns a value that has the form of a decimal.
func asDecimal(v value.Value) value.Value {
	if v.Form() == value.FormDecimal {
		return v
	}
	return value.Rescale(v, 0, halfAway)
}

func floatOfDecimal(v value.Value) float64 {
	const exactInDouble, largestExactPower = 1 << 53, 22
	if units, scale, ok := v.Scaled(); ok && max(units, -units) <= exactInDouble && scale <= largestExactPower {
		return float64(units) / math.Pow10(scale) // both are exact, so the quotient is the nearest double
	}
	f, _ := v.Wide().Float64()
	return max(min(f, math.MaxFloat64), -math.MaxFloat64)
}

// decimalOfText is parseDecimal, but allocates nothing for the usual number, which is short and has no exponent.
func decimalOfText(text string) value.Value {
	const digitsOfInt64 = 18
	whole, fraction, _ := strings.Cut(text[countSign(text):], ".")
	if digits := len(whole) + len(fraction); digits > digitsOfInt64 || countDigits(whole)+countDigits(fraction) < digits {
		return value.Wide(parseDecimal(text))
	}
	var units int64
	for _, part := range [...]string{whole, fraction} {
		for i := range len(part) {
			units = 10*units + int64(part[i]-'0')
		}
	}
	if strings.HasPrefix(text, "-") {
		units = -units
	}
	return value.Decimal(units, len(fraction))
}

// appendDecimal spells an integer or a decimal with the places that it has.
func appendDecimal(dst []byte, v value.Value) []byte {
	units, scale, ok := v.Scaled()
	if !ok {
		return v.Wide().Append(dst, 'f')
	} else if units < 0 {
		dst, units = append(dst, '-'), -units
	}
	var room [20]byte
	digits := strconv.AppendInt(room[:0], units, 10)
	if whole := len(digits) - scale; whole > 0 {
		dst, digits = append(dst, digits[:whole]...), digits[whole:]
	} else {
		dst = append(dst, '0')
	}
	if scale > 0 {
		dst = append(dst, '.')
	}
	for range scale - len(digits) {
		dst = append(dst, '0')
	}
	return append(dst, digits...)
}

// quotientPlaces returns how many places MySQL computes, which it does nine at a time.
func quotientPlaces(dividendScale, divisorScale int) int {
	inNines := func(n int) int { return (n + 8) / 9 * 9 }
	return min(max(inNines(dividendScale)+inNines(divisorScale), inNines(dividendScale+divisorScale+quotientDigits)), workingDigits)
}

// wholeOf rounds an exact number to an integer. If that has over 64 bits, it returns the nearest, and false.
func wholeOf(v value.Value) (_ integer, fits bool) {
	v = value.Rescale(v, 0, halfAway)
	if units, _, ok := v.Scaled(); ok {
		return signed(units), true
	}
	d := v.Wide()
	if !d.Coeff.IsUint64() {
		return integer{d.Negative, math.MaxUint64}, false
	}
	return integer{d.Negative, d.Coeff.Uint64()}, true
}

// These bound what parseDecimal keeps.
const mostDigits, mostExponent = 2 * workingDigits, 330

// parseDecimal reads what cutNumber has found. It goes no further than a double does, either way.
func parseDecimal(text string) *apd.Decimal {
	mantissa, exponent := text, 0
	if i := strings.IndexAny(text, "eE"); i >= 0 {
		written, _ := strconv.ParseInt(text[i+1:], 10, 32) // the nearest, if it is out of range
		mantissa, exponent = text[:i], int(written)
	}
	whole, fraction, _ := strings.Cut(strings.TrimLeft(mantissa, "+-"), ".")
	if whole = strings.TrimLeft(whole, "0"); whole == "" {
		significant := strings.TrimLeft(fraction, "0")
		exponent, fraction = exponent-(len(fraction)-len(significant)), significant
	}
	point := len(whole) + exponent
	whole = whole[:min(len(whole), mostDigits)]
	digits := whole + fraction[:min(len(fraction), mostDigits-len(whole))]
	d := new(apd.Decimal)
	if digits == "" || point < -mostExponent {
		d.Exponent = int32(min(max(point, -workingDigits), 0))
		return d
	}
	d.Coeff.SetString(digits, 10)
	d.Negative, d.Exponent = text[0] == '-', int32(min(point, mostExponent)-len(digits))
	return d
}

func decimalOfFloat(f float64) *apd.Decimal {
	if f == math.Trunc(f) && math.Abs(f) < 1<<64 { // every digit counts, as it may be an id
		return integer{f < 0, uint64(math.Abs(f))}.decimal()
	}
	return parseDecimal(strconv.FormatFloat(f, 'e', -1, 64))
}
