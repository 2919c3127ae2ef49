package expr

import (
	"cmp"
	"math"
	"math/bits"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/value"
)

// integer holds any signed or unsigned value of 64 bits. Zero is not negative.
type integer struct {
	negative bool
	abs      uint64
}

func signed(n int64) integer {
	if n < 0 {
		return integer{true, -uint64(n)}
	}
	return integer{abs: uint64(n)}
}

// toInteger returns false unless v is an integer.
func toInteger(v value.Value) (integer, bool) {
	switch v.Form() {
	case value.FormInt:
		return signed(v.Int()), true
	case value.FormUint:
		return integer{abs: v.Uint()}, true
	}
	return integer{}, false
}

func (n integer) negated() integer { return integer{!n.negative && n.abs != 0, n.abs} }

func (n integer) withSign(negative bool) integer { return integer{negative && n.abs != 0, n.abs} }

// bits returns n in two's complement.
func (n integer) bits() uint64 {
	if n.negative {
		return -n.abs
	}
	return n.abs
}

// clamp returns the nearest integer of so many bits, and whether that is n.
func (n integer) clamp(width int, unsigned bool) (_ integer, fits bool) {
	limit := uint64(math.MaxUint64) >> (64 - width)
	switch {
	case unsigned && n.negative:
		limit = 0
	case n.negative:
		limit = limit/2 + 1
	case !unsigned:
		limit /= 2
	}
	return integer{abs: min(n.abs, limit)}.withSign(n.negative), n.abs <= limit
}

// as returns n as a BIGINT, signed or not, or false if it is out of that range.
func (n integer) as(unsigned bool) (value.Value, bool) {
	if _, fits := n.clamp(64, unsigned); !fits {
		return value.Null, false
	} else if unsigned {
		return value.Uint(n.abs), true
	}
	return value.Int(int64(n.bits())), true
}

func (n integer) compare(m integer) int {
	switch {
	case n.negative && m.negative:
		return cmp.Compare(m.abs, n.abs)
	case n.negative:
		return -1
	case m.negative:
		return 1
	}
	return cmp.Compare(n.abs, m.abs)
}

func (n integer) plus(m integer) (_ integer, fits bool) {
	if n.negative == m.negative {
		sum, carry := bits.Add64(n.abs, m.abs, 0)
		return integer{n.negative, sum}, carry == 0
	} else if n.abs < m.abs {
		n, m = m, n
	}
	return integer{abs: n.abs - m.abs}.withSign(n.negative), true
}

func (n integer) times(m integer) (_ integer, fits bool) {
	high, low := bits.Mul64(n.abs, m.abs)
	return integer{abs: low}.withSign(n.negative != m.negative), high == 0
}

func (n integer) float() float64 {
	if n.negative {
		return -float64(n.abs)
	}
	return float64(n.abs)
}

func (n integer) decimal() *apd.Decimal {
	d := &apd.Decimal{Negative: n.negative}
	d.Coeff.SetUint64(n.abs)
	return d
}

func (n integer) appendText(dst []byte) []byte {
	if n.negative {
		dst = append(dst, '-')
	}
	return strconv.AppendUint(dst, n.abs, 10)
}
