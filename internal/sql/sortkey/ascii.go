package sortkey

import (
	"cmp"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// asciiWeights has a collation's weight for each ASCII character, which its sorter would look up in a map.
type asciiWeights [utf8.RuneSelf]uint32

var asciiWeightsByCollation sync.Map

// asciiWeightsOf returns nil for a collation that has no weights.
func asciiWeightsOf(collation sql.CollationID) *asciiWeights {
	if known, ok := asciiWeightsByCollation.Load(collation); ok {
		return known.(*asciiWeights)
	} else if collation.Sorter() == nil {
		return nil
	}
	table := new(asciiWeights)
	for c := range table {
		table[c] = uint32(collation.Sorter()(rune(c)))
	}
	asciiWeightsByCollation.Store(collation, table)
	return table
}

// asciiUnits has what each ASCII character adds to a key. That is well defined only in a collation
// of one level that neither pads nor contracts such characters, as the default one is.
type asciiUnits [utf8.RuneSelf]struct {
	bytes  [maxASCIIUnitBytes]byte
	size   uint8
	weight uint16 // 0 for a character that the collation ignores
}

const maxASCIIUnitBytes = 2

func (c *Collation) tabulateASCII() *asciiUnits {
	var table asciiUnits
	for i := range table {
		w := c.weigh(string(rune(i)))
		if w != "" {
			table[i].weight = w.at(0)
		}
		unit := c.appendUnits(nil, w)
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

// compare orders two strings, unless it comes to a character that is ignored or is not ASCII before it can tell.
func (t *asciiUnits) compare(a, b string) (order int, ok bool) {
	for i := range min(len(a), len(b)) {
		x, y := a[i], b[i]
		if x|y >= utf8.RuneSelf {
			return 0, false
		} else if x != y && t[x].weight != t[y].weight {
			return cmp.Compare(t[x].weight, t[y].weight), t[x].weight != 0 && t[y].weight != 0
		}
	}
	if rest := a[min(len(a), len(b)):] + b[min(len(a), len(b)):]; rest != "" { // one of the two is empty, so nothing is copied
		return cmp.Compare(len(a), len(b)), rest[0] < utf8.RuneSelf && t[rest[0]].weight != 0
	}
	return 0, true
}
