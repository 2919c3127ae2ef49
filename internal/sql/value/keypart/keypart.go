// Package keypart is the stored form of the parts of a key, which sort as bytes just as their values compare.
//
// A key is a run of parts, one for each column. A part's first byte tells how
// long it is, so keys can be cut apart without knowing their types:
//
//	NULL      | 0x00 |
//	list      | 0x01 | unit ... | 0x00 |
//	integer   | 0x80+n | n bytes, big-endian |      0 and above, in as few bytes as will do
//	          | 0x7f-n | the last n bytes |         negative, in two's complement
//
// A unit is a number below 2^32, and larger ones sort later:
//
//	| u+1 |                   u < 0xbf
//	| 0xc0+u>>8 | low byte |  u < 0x3e00
//	| 0xfe | 2 bytes |        u < 2^16
//	| 0xff | 4 bytes |
package keypart

import (
	"math"
	"math/bits"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/partial"
)

// The bytes that begin a part, and the one that ends a list.
const (
	Null        = 0x00
	List        = 0x01
	tagNegative = 0x7f
	tagPositive = 0x80
	EndOfList   = 0x00
)

// Positions between parts, for the ends of ranges.
const (
	BelowNull = "\x00"
	AboveNull = "\x01"
	AboveAll  = "\xff"
)

// AppendUint appends the part for an unsigned integer.
func AppendUint(dst []byte, v uint64) []byte {
	n := (bits.Len64(v) + 7) / 8
	return appendLastBytes(append(dst, byte(tagPositive+n)), v, n)
}

// AppendInt appends the part for a signed integer. It is that of AppendUint unless v is negative.
func AppendInt(dst []byte, v int64) []byte {
	if v >= 0 {
		return AppendUint(dst, uint64(v))
	}
	n := (bits.Len64(uint64(^v)) + 7) / 8
	return appendLastBytes(append(dst, byte(tagNegative-n)), uint64(v), n)
}

// AppendFloat appends the part for a floating-point number. Both zeros have one part.
func AppendFloat(dst []byte, f float64) []byte {
	magnitude := int64(math.Float64bits(math.Abs(f)))
	if f < 0 {
		return AppendInt(dst, -magnitude)
	}
	return AppendInt(dst, magnitude)
}

// AppendDatetime appends the part for so many microseconds since 1970. A partial date, which has a
// rank, takes one of its month's last microseconds, which a column that has such dates cannot have.
func AppendDatetime(dst []byte, micros int64, rank int) []byte {
	if rank > 0 {
		micros -= int64(partial.MaxRank - rank)
	}
	return AppendInt(dst, micros)
}

// AppendBytes appends the part for a binary string. If prefix is not 0, only that many bytes count.
func AppendBytes(dst []byte, s string, prefix int) []byte {
	if prefix > 0 {
		s = s[:min(len(s), prefix)]
	}
	dst = append(dst, List)
	for i := range len(s) {
		dst = AppendUnit(dst, uint32(s[i]))
	}
	return append(dst, EndOfList)
}

func appendLastBytes(dst []byte, v uint64, n int) []byte {
	for n--; n >= 0; n-- {
		dst = append(dst, byte(v>>(8*n)))
	}
	return dst
}

// AppendUnit appends one element of a list.
func AppendUnit(dst []byte, u uint32) []byte {
	switch {
	case u < 0xbf:
		return append(dst, byte(u+1))
	case u < 0x3e00:
		return append(dst, byte(0xc0+u>>8), byte(u))
	case u < 1<<16:
		return append(dst, 0xfe, byte(u>>8), byte(u))
	}
	return appendLastBytes(append(dst, 0xff), uint64(u), 4)
}

// AppendDecimal appends the part for a decimal.
func AppendDecimal(dst []byte, d *apd.Decimal) []byte {
	var buf [80]byte
	return AppendDigits(dst, d.Sign(), d.Coeff.Append(buf[:0], 10), int(d.Exponent))
}

// AppendDigits is AppendDecimal for sign * digits * 10^exponent. It may append to digits.
//
// It writes the number as 0.digits * 10^exponent, so that 1.5 and 1.50 are
// one key. The first unit holds the sign and the exponent, the others two digits
// each. A negative number has them mirrored, and ends with a unit above them all.
func AppendDigits(dst []byte, sign int, digits []byte, exponent int) []byte {
	const zero, maxExponent = 0x1f00, 0xf00
	dst = append(dst, List)
	if sign == 0 {
		return append(AppendUnit(dst, zero), EndOfList)
	}
	exponent = max(-maxExponent, min(len(digits)+exponent, maxExponent))
	for digits[len(digits)-1] == '0' {
		digits = digits[:len(digits)-1]
	}
	if len(digits)%2 == 1 {
		digits = append(digits, '0')
	}
	dst = AppendUnit(dst, uint32(zero+sign*(1+maxExponent+exponent)))
	for ; len(digits) > 0; digits = digits[2:] {
		pair := uint32(digits[0]-'0')*10 + uint32(digits[1]-'0')
		if sign < 0 {
			pair = 99 - pair
		}
		dst = AppendUnit(dst, pair)
	}
	if sign < 0 {
		dst = AppendUnit(dst, 100)
	}
	return append(dst, EndOfList)
}

// Cut splits key after its first part. The part is empty if key does not begin with one.
func Cut(key []byte) (part, rest []byte) {
	n := partLength(key)
	if n > len(key) {
		return nil, nil
	}
	return key[:n], key[n:]
}

func partLength(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	switch tag := int(key[0]); {
	case tag == Null:
		return 1
	case tag == List:
		n := 1
		for n < len(key) && key[n] != EndOfList {
			n += UnitLength(key[n])
		}
		return n + 1
	case tag >= tagPositive && tag <= tagPositive+8:
		return 1 + tag - tagPositive
	case tag <= tagNegative && tag >= tagNegative-8:
		return 1 + tagNegative - tag
	}
	return 0
}

// UnitLength returns the bytes in a unit, given the first of them.
func UnitLength(first byte) int {
	switch {
	case first < 0xc0:
		return 1
	case first < 0xfe:
		return 2
	case first == 0xfe:
		return 3
	}
	return 5
}

// Integer returns the number in a part that Cut returned, in two's complement.
// It returns false if the part is NULL or no integer.
func Integer(part []byte) (v uint64, ok bool) {
	if len(part) == 0 || part[0] <= List {
		return 0, false
	}
	if part[0] <= tagNegative {
		v = ^v
	}
	for _, b := range part[1:] {
		v = v<<8 | uint64(b)
	}
	return v, true
}
