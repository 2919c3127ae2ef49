package value_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/value"
)

var decimalType = value.Type{Kind: value.KindDecimal}

// exact draws an integer or a decimal, and gives the same number for the library, which is the oracle.
func (d *dice) exact() (value.Value, *apd.Decimal) {
	n, unsigned := d.integer(), new(apd.Decimal)
	unsigned.Coeff.SetUint64(uint64(n))
	switch d.below(6) {
	case 0:
		return value.Int(n), apd.New(n, 0)
	case 1:
		return value.Uint(uint64(n)), unsigned
	case 2:
		return value.Decimal(n, 2), apd.New(n, -2)
	}
	decimal := d.decimal()
	return value.Wide(decimal), decimal
}

func checkDecimal(t *testing.T, what string, got value.Value, want *apd.Decimal) {
	t.Helper()
	_, _, isScaled := got.Scaled()
	fits := want.Coeff.IsInt64() && want.Exponent <= 0 && want.Exponent >= -62
	sameScale := got.Wide().Exponent == want.Exponent
	if got.Form() != value.FormDecimal || got.Wide().Cmp(want) != 0 || (!sameScale || isScaled != fits) && (!want.IsZero() || want.Exponent <= 0) {
		t.Fatalf("%s gave %v (scaled: %t), want %v", what, got.Wide(), isScaled, want)
	}
}

func FuzzDecimalArithmetic(f *testing.F) {
	modes := map[value.Rounding]apd.Rounder{value.HalfAway: apd.RoundHalfUp, value.TowardZero: apd.RoundDown, value.Down: apd.RoundFloor, value.Up: apd.RoundCeiling}
	fuzzSeeds(f, 100, func(t *testing.T, d *dice) {
		var sum value.Sum
		var total, want apd.Decimal
		library := apd.BaseContext.WithPrecision(500)
		for range 100 {
			a, x := d.exact()
			b, y := d.exact()
			operands := " of " + x.String() + " and " + y.String()
			must(library.Add(&want, x, y))
			checkDecimal(t, "the sum"+operands, value.AddDecimal(a, b), &want)
			must(library.Sub(&want, x, y))
			checkDecimal(t, "the difference"+operands, value.SubtractDecimal(a, b), &want)
			must(library.Mul(&want, x, y))
			checkDecimal(t, "the product"+operands, value.MultiplyDecimal(a, b), &want)
			if got := value.Compare(&decimalType, a, b); got != x.Cmp(y) {
				t.Fatalf("the order%s is %d", operands, got)
			}
			checkAgreement(t, &decimalType, a, b, x.Cmp(y))
			checkAgreement(t, &decimalType, a, value.Rescale(a, int(-x.Exponent)+d.below(25), value.Up), 0)

			scale, mode := int(-x.Exponent)+3-d.below(25), value.Rounding(d.below(len(modes)))
			library.Rounding = modes[mode]
			checkDecimal(t, "rounding "+x.String()+" by "+string(modes[mode]), value.Rescale(a, scale, mode), quantized(library, x, scale))
			library.Rounding = apd.RoundHalfUp

			digits := int(x.NumDigits()) + max(int(x.Exponent), 0)
			if !value.FitsPrecision(a, digits) || value.FitsPrecision(a, digits-1) != x.IsZero() {
				t.Fatalf("%v does not have %d digits", x, digits)
			}
			sum.Add(a)
			must(library.Add(&total, &total, x))
			checkDecimal(t, "the running sum", sum.Total(), &total)
		}
	})
}

// quantized works on a number that is far from 0, since the library takes a small one for 0 in every mode.
func quantized(library *apd.Context, x *apd.Decimal, scale int) *apd.Decimal {
	result, offset := new(apd.Decimal), apd.New(int64(x.Sign()), 100)
	must(library.Add(result, x, offset))
	must(library.Quantize(result, result, int32(-scale)))
	must(library.Sub(result, result, offset))
	return result
}

func TestASumStaysCheapAfterItOverflows(t *testing.T) {
	var sum value.Sum
	sum.Add(value.Decimal(math.MaxInt64, 2))
	sum.Add(value.Decimal(1, 2))
	allocations := testing.AllocsPerRun(99, func() { sum.Add(value.Decimal(1, 2)) })
	if total := sum.Total().Wide().Text('f'); allocations != 0 || total != "92233720368547759.08" {
		t.Errorf("the total is %s, with %v allocations for each term", total, allocations)
	}
}

func TestAHalfIsRoundedAwayFromZero(t *testing.T) {
	for units, want := range map[int64]string{124: "1.2", 125: "1.3", -124: "-1.2", -125: "-1.3", -4: "0.0"} {
		if got := value.Rescale(value.Decimal(units, 2), 1, value.HalfAway).String(); got != want {
			t.Errorf("%d hundredths were rounded to %s, want %s", units, got, want)
		}
	}
}
