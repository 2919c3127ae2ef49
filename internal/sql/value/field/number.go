package field

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/partial"
)

// OfFloat32 returns the number that stands for a FLOAT. Its bytes are reversed, because round floats end in zeros.
func OfFloat32(f float32) int64 { return int64(bits.ReverseBytes32(math.Float32bits(f))) }

// Float32 is the inverse of OfFloat32.
func Float32(n int64) float32 { return math.Float32frombits(bits.ReverseBytes32(uint32(n))) }

// OfFloat64 is OfFloat32 for a DOUBLE.
func OfFloat64(f float64) int64 { return int64(bits.ReverseBytes64(math.Float64bits(f))) }

// Float64 is the inverse of OfFloat64.
func Float64(n int64) float64 { return math.Float64frombits(bits.ReverseBytes64(uint64(n))) }

// PartialDates is above the microseconds of any time. A date with a zero month or day is stored as this plus its digits, as in 19610000.
const PartialDates = 1 << 60

// OfTime returns the number that stands for a date, which is its microseconds since 1970 unless it is partial.
func OfTime(t time.Time) int64 {
	if partial.Rank(t) == 0 {
		return t.UnixMicro()
	}
	year, month, day := partial.Parts(t)
	return PartialDates + int64(year*10000+month*100+day)
}

// Time is the inverse of OfTime.
func Time(n int64) time.Time {
	if n < PartialDates {
		return time.UnixMicro(n).UTC()
	}
	digits := int(n - PartialDates)
	return partial.Date(digits/10000, digits/100%100, digits%100)
}

// The bytes of a decimal are
//
//	| exponent*2, plus 1 if negative: varint | coefficient, big-endian, with no zero in front |

func appendHead(dst []byte, exponent int32, negative bool) []byte {
	head := int64(exponent) << 1
	if negative {
		head |= 1
	}
	return binary.AppendVarint(dst, head)
}

// readHead returns a size of 0 if the head is malformed.
func readHead(b []byte) (exponent int32, negative bool, size int) {
	n, size := uvarint(b, 0)
	head := zigzag(n)
	if head>>1 < apd.MinExponent || head>>1 > apd.MaxExponent {
		size = 0
	}
	return int32(head >> 1), head&1 == 1, size
}

// OfDecimal returns the bytes that stand for a decimal.
func OfDecimal(d *apd.Decimal) []byte {
	return append(appendHead(make([]byte, 0, 16), d.Exponent, d.Sign() < 0), d.Coeff.Bytes()...)
}

// ParseDecimal is the inverse of OfDecimal. It keeps nothing of b.
func ParseDecimal(b []byte) (*apd.Decimal, error) {
	exponent, negative, size := readHead(b)
	if size == 0 {
		return nil, errors.New("malformed decimal")
	}
	d := &apd.Decimal{Negative: negative, Exponent: exponent}
	d.Coeff.SetBytes(b[size:])
	return d, nil
}

// AppendUnits appends the field of the decimal units * 10^exponent.
func AppendUnits(dst []byte, id ID, units int64, exponent int32) []byte {
	var buf [16]byte
	b, coefficient := appendHead(buf[:0], exponent, units < 0), uint64(max(units, -units))
	for n := (bits.Len64(coefficient) + 7) / 8; n > 0; n-- {
		b = append(b, byte(coefficient>>(8*(n-1))))
	}
	return AppendBytes(dst, id, b)
}

// ParseUnits is ParseDecimal for a coefficient of at most 63 bits. It returns false for any other bytes.
func ParseUnits(b []byte) (units int64, exponent int32, ok bool) {
	exponent, negative, size := readHead(b)
	for _, digit := range b[size:] {
		units = units<<8 | int64(digit)
	}
	ok = size > 0 && len(b)-size <= 8 && units >= 0
	if negative {
		units = -units
	}
	return units, exponent, ok
}

// IsShortDecimal reports whether the bytes of a decimal have a head of one byte, from 1 to 32 places, and fewer than eight bytes of coefficient.
func IsShortDecimal(b []byte) bool { return len(b) > 0 && len(b) <= 8 && b[0]&0x81 == 1 }

// ShortDecimal is ParseUnits for such bytes. It is small enough to be inlined.
func ShortDecimal(b []byte) (units int64, places int) {
	for _, digit := range b[1:] {
		units = units<<8 | int64(digit)
	}
	if b[0]&2 == 0 { // the head is negative, so its zigzag form has the opposite of each bit
		units = -units
	}
	return units, int(b[0]>>2) + 1
}
