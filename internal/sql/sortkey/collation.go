package sortkey

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"vitess.io/vitess/go/mysql/collations"
	"vitess.io/vitess/go/mysql/collations/colldata"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// Collation is a collation that weighs whole strings, as the Unicode Collation Algorithm does. A character
// may have several weights ('ß' has those of 'ss') or none (a combining accent), and several characters may
// have one (a contraction, such as the Czech 'ch'). Accents and case, if they count, come in later levels:
//
//	| primary weights | 0 | accents | 0 | case |
//
// In any other collation each character has exactly one weight, which go-mysql-server supplies.
type Collation struct {
	id        sql.CollationID
	unicode   colldata.Collation // nil for latin1_german2_ci
	pads      bool               // and then it has one level
	space     uint16
	contracts bool
	spellings func() []spelling
	ascii     *asciiUnits // may be nil
}

// weights holds one in each two bytes, big-endian, so they sort as strings do.
type weights string

func (w weights) at(i int) uint16 { return uint16(w[i])<<8 | uint16(w[i+1]) }

// cutLevel splits w at its first separator.
func (w weights) cutLevel() (level, rest weights) {
	for i := 0; i < len(w); i += 2 {
		if w.at(i) == 0 {
			return w[:i], w[i+2:]
		}
	}
	return w, ""
}

// contractingLanguages are the parts of collations' names that say that they have contractions.
var contractingLanguages = strings.Fields("croatian czech danish lithuanian slovak spanish2 cs da es_trad hr hu ja lt sk zh")

var wholeStringCollations = sync.OnceValue(func() map[sql.CollationID]*Collation {
	byID := make(map[sql.CollationID]*Collation)
	all := sql.NewCollationsIterator()
	for known, ok := all.Next(); ok; known, ok = all.Next() {
		if c := newCollation(known); c != nil {
			byID[known.ID] = c
		}
	}
	return byID
})

func newCollation(known sql.Collation) *Collation {
	if known.Sorter == nil || known.ID == sql.Collation_Unspecified {
		return nil
	}
	c := &Collation{id: known.ID, pads: known.PadAttribute == "PAD SPACE"}
	_, name, _ := strings.Cut(known.Name, "_")
	if isUnicode(colldata.Lookup(collations.ID(known.ID))) {
		// Text is held in UTF-8 whatever its character set, so the collation of the same name for utf8mb4 weighs it.
		c.unicode = colldata.Lookup(collations.MySQL8().LookupByName("utf8mb4_" + name))
		c.contracts = slices.ContainsFunc(contractingLanguages, func(language string) bool { return strings.HasPrefix(name, language+"_") })
	}
	if c.unicode == nil && known.ID != sql.Collation_latin1_german2_ci {
		return nil
	}
	c.space, c.spellings = c.weigh(" ").at(0), sync.OnceValue(c.listSpellings)
	if known.ID == sql.Collation_utf8mb4_0900_ai_ci {
		c.ascii = c.tabulateASCII()
	}
	return c
}

func isUnicode(c colldata.Collation) bool {
	switch c.(type) {
	case *colldata.Collation_utf8mb4_uca_0900, *colldata.Collation_uca_legacy:
		return true
	}
	return false
}

// WholeStrings returns the Collation of a type, or nil unless the type is text in a collation that weighs whole strings.
func WholeStrings(t sql.Type) *Collation {
	if text, ok := t.(sql.TypeWithCollation); ok && (types.IsTextOnly(t) || types.IsEnum(t) || types.IsSet(t)) {
		return wholeStringCollations()[text.Collation()]
	}
	return nil
}

// Contracts reports whether a character's weights may depend on its neighbours.
func (c *Collation) Contracts() bool { return c.contracts }

// valid replaces each byte that is not UTF-8, where the library would ignore the rest of the string.
func valid(s string) []byte {
	if !utf8.ValidString(s) {
		s = string([]rune(s))
	}
	return encodings.StringToBytes(s)
}

var phoneBook = strings.NewReplacer("Ä", "AE", "ä", "ae", "Ö", "OE", "ö", "oe", "Ü", "UE", "ü", "ue", "ß", "ss")

func (c *Collation) weigh(s string) weights {
	w := make([]byte, 0, 2*len(s)+16)
	if c.unicode != nil {
		return weights(encodings.BytesToString(c.unicode.WeightString(w, valid(s), 0)))
	}
	sorter := c.id.Sorter()
	for _, r := range phoneBook.Replace(s) {
		w = binary.BigEndian.AppendUint16(w, uint16(min(sorter(r), math.MaxUint16-1)+1))
	}
	return weights(encodings.BytesToString(w))
}

func (c *Collation) primary(s string) weights {
	level, _ := c.weigh(s).cutLevel()
	return level
}

// trim removes the weights of trailing spaces, if those do not count.
func (c *Collation) trim(w weights) weights {
	for c.pads && w != "" && w.at(len(w)-2) == c.space {
		w = w[:len(w)-2]
	}
	return w
}

// Compare orders two strings as their keys would.
func (c *Collation) Compare(a, b string) int {
	if c.ascii != nil {
		if order, ok := c.ascii.compare(a, b); ok {
			return order
		}
	}
	if c.unicode != nil {
		// Padding matters only if the weights of one string begin with all those of the other.
		x, y := valid(a), valid(b)
		if order := c.unicode.Collate(x, y, c.pads); !c.pads || order != 0 && c.unicode.Collate(y, x, true) != 0 {
			return cmp.Compare(order, 0)
		}
	}
	return bytes.Compare(c.appendKey(nil, c.weigh(a)), c.appendKey(nil, c.weigh(b)))
}

// Alike reports whether two strings have the same weights, counting trailing spaces.
func (c *Collation) Alike(a, b string) bool { return a == b || c.weigh(a) == c.weigh(b) }

// Diverge orders two characters by the first primary weight in which they differ, and so orders
// any two strings that begin with them. It returns 0 if there is no such weight, as for 's' and 'ß'.
func (c *Collation) Diverge(a, b rune) int {
	x, y := c.primary(string(a)), c.primary(string(b))
	n := min(len(x), len(y))
	return cmp.Compare(x[:n], y[:n])
}

// Extreme returns a character whose primary weights sort first, or last if direction is 1, of those that have any.
func (c *Collation) Extreme(direction int) rune {
	best := '\t'
	for _, r := range []rune{0, 0x653, 0xfffd, 0xffff, utf8.MaxRune} { // the second is first in Persian
		if c.Diverge(r, best) == direction {
			best = r
		}
	}
	return best
}

// KeyBytes estimates the memory that making the key of s takes, without taking it.
func (c *Collation) KeyBytes(s string) (total int64) {
	const chunk, perWeightByte = 4096, 3
	if len(s) <= chunk {
		return 2 * perWeightByte * int64(len(s))
	}
	for ; s != ""; s = s[min(chunk, len(s)):] {
		total += perWeightByte * int64(len(c.weigh(s[:min(chunk, len(s))])))
	}
	return total
}

// appendUnits appends weights, of which the last is no space if the collation pads. See pad.go.
func (c *Collation) appendUnits(dst []byte, w weights) []byte {
	padder := padder{space: uint32(c.space)}
	for i := 0; i < len(w); i += 2 {
		if c.pads {
			dst = padder.append(dst, uint32(w.at(i)))
		} else {
			dst = keypart.AppendUnit(dst, uint32(w.at(i)))
		}
	}
	return dst
}

func (c *Collation) appendKey(dst []byte, w weights) []byte {
	dst = c.appendUnits(append(dst, keypart.List), w)
	if c.pads {
		dst = keypart.AppendUnit(dst, uint32(c.space)+1)
	}
	return append(dst, keypart.EndOfList)
}

// Equal strings need not have equal prefixes: the first five characters of 'Straße' and 'Strasse' differ.
// So an index on a prefix of n characters is searched by the first n primary weights, which equal strings do share.

// cut returns what an index on a prefix holds of s: that many characters, or as many more as have that many primary weights.
func (c *Collation) cut(s string, prefix int) string {
	if prefix == 0 {
		return s
	}
	end := len(left(s, prefix))
	if end == len(s) {
		return s
	}
	first := c.firstWeights(s, prefix)
	upTo := func(more int) string {
		for end+more < len(s) && !utf8.RuneStart(s[end+more]) {
			more++
		}
		return s[:end+more]
	}
	suffices := func(more int) bool { return strings.HasPrefix(string(c.primary(upTo(more))), string(first)) }
	if suffices(0) {
		return upTo(0)
	}
	return upTo(sort.Search(len(s)-end, suffices))
}

// left returns the first n characters of s.
func left(s string, n int) string {
	end := 0
	for ; n > 0 && end < len(s); n-- {
		_, size := utf8.DecodeRuneInString(s[end:])
		end += size
	}
	return s[:end]
}

// Left returns the first n characters of a text, or NULL of NULL. Its key in an index on that prefix holds no more than those.
func Left(ctx context.Context, v any, n int) (any, error) {
	v, err := sql.UnwrapAny(ctx, v)
	switch v := v.(type) {
	case string:
		return left(v, n), err
	case []byte:
		return left(encodings.BytesToString(v), n), err
	}
	return v, err
}

func (c *Collation) firstWeights(s string, n int) weights {
	all := c.primary(s)
	return all[:min(len(all), 2*n)]
}

// locatePrefix surrounds the keys, in an index on a prefix, of the strings that have the same first primary weights as s.
func (c *Collation) locatePrefix(s string, prefix int) (below, above []byte) {
	first := c.trim(c.firstWeights(s, prefix))
	start := slices.Clip(c.appendUnits([]byte{keypart.List}, first))
	switch {
	case len(first) == 2*prefix:
		return start, keypart.AppendUnit(start, math.MaxUint32)
	case c.pads:
		return keypart.AppendUnit(start, uint32(c.space)), keypart.AppendUnit(start, uint32(c.space)+3)
	}
	return start, keypart.AppendUnit(start, 1) // only the end of the list, or another level, follows
}

// HasWholeStringKeys reports whether the keys of a type are made by a Collation. Those of an ENUM or a SET are numbers.
func HasWholeStringKeys(t sql.Type) bool {
	c, _ := For(t)
	return c.WeighsWholeStrings()
}

// WeighsWholeStrings reports whether values are compared by a Collation.
func (c Codec) WeighsWholeStrings() bool { return c.whole != nil }
