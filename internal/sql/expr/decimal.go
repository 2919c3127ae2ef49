package expr

import (
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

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
func add(sum, x, y *apd.Decimal, subtract bool) *apd.Decimal { return wide.Add(sum, x, y, subtract) }
func multiply(x, y *apd.Decimal) *apd.Decimal                { return wide.Multiply(x, y) }

// magnitude returns how many digits d has before its point.
func magnitude(d *apd.Decimal) int {
	if d.IsZero() {
		return 0
	}
	return int(d.NumDigits()) + int(d.Exponent)
}

// fitDecimal rounds d for a type, and returns the nearest value of it if d is out of its range.
func fitDecimal(d *apd.Decimal, t sql.DecimalType) (_ *apd.Decimal, fits bool) {
	d = rescale(d, int(t.Scale()), halfAway)
	if magnitude(d) <= int(t.Precision()-t.Scale()) {
		return d, true
	}
	nines := &apd.Decimal{Negative: d.Negative, Exponent: d.Exponent}
	nines.Coeff.Sub(wide.PowerOfTen(int(t.Precision())), apd.NewBigInt(1))
	return nines, false
}

// divide returns the quotient cut short after so many places. The divisor is not 0.
func divide(dividend, divisor *apd.Decimal, scale int) *apd.Decimal {
	quotient := &apd.Decimal{Exponent: int32(-scale)}
	var above, below apd.BigInt
	shift := int(dividend.Exponent-divisor.Exponent) + scale
	above.Mul(&dividend.Coeff, wide.PowerOfTen(max(shift, 0)))
	below.Mul(&divisor.Coeff, wide.PowerOfTen(max(-shift, 0)))
	quotient.Coeff.Quo(&above, &below)
	quotient.Negative = dividend.Negative != divisor.Negative && !quotient.IsZero()
	return quotient
}

// quotientPlaces returns how many places MySQL computes, which it does nine at a time.
func quotientPlaces(dividendScale, divisorScale int) int {
	inNines := func(n int) int { return (n + 8) / 9 * 9 }
	return min(max(inNines(dividendScale)+inNines(divisorScale), inNines(dividendScale+divisorScale+quotientDigits)), workingDigits)
}

// wholeOf rounds d to an integer. If that has over 64 bits, it returns the nearest, and false.
func wholeOf(d *apd.Decimal) (_ integer, fits bool) {
	d = rescale(d, 0, halfAway)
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
