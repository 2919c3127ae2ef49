package sortkey

import (
	"slices"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// asciiUnits has what each ASCII character adds to a key. That is well defined only in a collation
// of one level that neither pads nor contracts such characters, as the default one is.
type asciiUnits [utf8.RuneSelf]struct {
	bytes [maxASCIIUnitBytes]byte
	size  uint8
}

const maxASCIIUnitBytes = 2

func (c *Collation) tabulateASCII() *asciiUnits {
	var table asciiUnits
	for i := range table {
		unit := c.appendUnits(nil, c.weigh(string(rune(i))))
		table[i].size = uint8(copy(table[i].bytes[:len(unit)], unit))
	}
	return &table
}

// appendKeyOf is appendKey of the weights of s.
func (c *Collation) appendKeyOf(dst []byte, s string) []byte {
	if c.ascii != nil {
		if key, ok := c.ascii.appendKey(dst, s); ok {
			return key
		}
	}
	return c.appendKey(dst, c.weigh(s))
}

func (t *asciiUnits) appendKey(dst []byte, s string) (_ []byte, isASCII bool) {
	for i := range len(s) {
		if s[i] >= utf8.RuneSelf {
			return nil, false
		}
	}
	dst = append(slices.Grow(dst, maxASCIIUnitBytes*len(s)+2), keypart.List)
	room, end := dst[:cap(dst)], len(dst)
	for i := range len(s) {
		unit := &t[s[i]]
		*(*[maxASCIIUnitBytes]byte)(room[end:]) = unit.bytes
		end += int(unit.size)
	}
	return append(room[:end], keypart.EndOfList), true
}
