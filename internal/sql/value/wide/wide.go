// Package wide is exact arithmetic on decimals of any size. It never gives a negative zero.
// Its operands must have no exponent beyond a few hundred either way, so that aligning two of them is cheap.
package wide

import (
	"math"

	"github.com/cockroachdb/apd/v3"
)

// Rounding says which way to go when digits are dropped.
type Rounding uint8

const (
	HalfAway Rounding = iota
	TowardZero
	Down
	Up
)

var smallPowers = func() (powers [20]apd.BigInt) {
	for n := range powers {
		powers[n].SetUint64(uint64(math.Pow10(n))) // exact, as a double holds those up to 1e22
	}
	return powers
}()

// PowerOfTen returns a number that must not be modified.
func PowerOfTen(n int) *apd.BigInt {
	if n < len(smallPowers) {
		return &smallPowers[n]
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(n)), nil)
}

// Rescale returns d with exactly so many places. If that is negative, whole digits are dropped.
func Rescale(d *apd.Decimal, scale int, mode Rounding) *apd.Decimal {
	dropped := -scale - int(d.Exponent)
	if dropped == 0 && (!d.Negative || !d.IsZero()) {
		return d
	}
	result := &apd.Decimal{Exponent: int32(-scale)}
	if dropped <= 0 {
		result.Coeff.Mul(&d.Coeff, PowerOfTen(-dropped))
	} else {
		var rest apd.BigInt
		unit := PowerOfTen(dropped)
		result.Coeff.QuoRem(&d.Coeff, unit, &rest)
		outward := mode == Down && d.Negative || mode == Up && !d.Negative
		if outward && rest.Sign() != 0 || mode == HalfAway && rest.Lsh(&rest, 1).Cmp(unit) >= 0 {
			result.Coeff.Add(&result.Coeff, apd.NewBigInt(1))
		}
	}
	result.Negative = d.Negative && !result.IsZero()
	return result
}

// Add sets sum to x + y, or x - y, exactly. It may be x itself.
func Add(sum, x, y *apd.Decimal, subtract bool) *apd.Decimal {
	var first, second apd.BigInt
	exponent := min(x.Exponent, y.Exponent)
	first.Mul(&x.Coeff, PowerOfTen(int(x.Exponent-exponent)))
	second.Mul(&y.Coeff, PowerOfTen(int(y.Exponent-exponent)))
	negative := x.Negative
	switch {
	case x.Negative == (y.Negative != subtract):
		sum.Coeff.Add(&first, &second)
	case first.Cmp(&second) >= 0:
		sum.Coeff.Sub(&first, &second)
	default:
		sum.Coeff.Sub(&second, &first)
		negative = !negative
	}
	sum.Exponent, sum.Negative = exponent, negative && !sum.IsZero()
	return sum
}

// Multiply returns the exact product.
func Multiply(x, y *apd.Decimal) *apd.Decimal {
	product := &apd.Decimal{Exponent: x.Exponent + y.Exponent}
	product.Coeff.Mul(&x.Coeff, &y.Coeff)
	product.Negative = x.Negative != y.Negative && !product.IsZero()
	if product.IsZero() { // or a run of products could make its exponent as large as it liked
		product.Exponent = min(product.Exponent, 0)
	}
	return product
}

// Divide returns the quotient cut short after so many places. The divisor is not 0.
func Divide(dividend, divisor *apd.Decimal, scale int) *apd.Decimal {
	quotient := &apd.Decimal{Exponent: int32(-scale)}
	var above, below apd.BigInt
	shift := int(dividend.Exponent-divisor.Exponent) + scale
	above.Mul(&dividend.Coeff, PowerOfTen(max(shift, 0)))
	below.Mul(&divisor.Coeff, PowerOfTen(max(-shift, 0)))
	quotient.Coeff.Quo(&above, &below)
	quotient.Negative = dividend.Negative != divisor.Negative && !quotient.IsZero()
	return quotient
}
