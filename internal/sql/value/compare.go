package value

import (
	"cmp"
	"math/bits"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/sql/value/field"
	"github.com/varvedb/varve/internal/sql/value/wide"
)

// Compare orders two values as ORDER BY does, with NULL first. It agrees with Hasher and with AppendSortKey.
//
// The type is the one that the binder has settled for the comparison, and both values have its form, but
// integers of either sign and decimals may be mixed. A blob must have been fetched. JSON has no order
// here: an expression turns a document into the bytes of its key, with package document.
func Compare(t *Type, a, b Value) int {
	if x, y, ok := Words(a, b); ok {
		return cmp.Compare(x, y)
	} else if a.IsNull() || b.IsNull() {
		return int(Bool(b.IsNull()).Int() - Bool(a.IsNull()).Int())
	}
	switch form := a.Form(); {
	case form == FormUint && b.Form() == FormUint:
		return cmp.Compare(a.word, b.word)
	case form <= FormDecimal:
		return CompareExact(a, b)
	case form != b.Form():
		panic(wrongForm{b.tag(), a.tag()})
	case form == FormFloat:
		return cmp.Compare(a.Float(), b.Float())
	case form == FormDatetime:
		return cmp.Compare(a.Ticks(), b.Ticks())
	}
	if weights := t.weights(); weights != nil {
		return weights.Compare(a.Text(), b.Text())
	}
	return strings.Compare(a.Text(), b.Text())
}

// weights returns nil if the type's strings are in the order of their bytes.
func (t *Type) weights() Weights {
	if t.Kind == KindJSON {
		panic("value: a document has no order until it is made into its key")
	}
	if t.Collation == nil {
		return nil
	}
	return t.Collation.Weights
}

// Identical reports whether two values of one column are stored alike. That is stricter than comparing equal: 'a' is not 'A',
// and 1.0 is not 1.00. It fetches nothing, so it may deny that a blob or a document is the same as a copy of it.
func Identical(a, b Value) bool {
	switch {
	case a.tag() != b.tag():
		return false
	case a.tag() == wideTag:
		return a.Wide().Exponent == b.Wide().Exponent && a.Wide().Cmp(b.Wide()) == 0
	case a.Form() == FormBytes:
		return a.Text() == b.Text()
	case a.Form() == FormBlob:
		return field.SameBlob(a.Blob().Ref, b.Blob().Ref)
	}
	return a.pointer == b.pointer && a.word == b.word
}

// Hasher hashes values, for joins, groups and DISTINCT. The zero Hasher is ready. It is for one goroutine.
type Hasher struct{ scratch []byte }

// Hash is the same for values that Compare finds equal, and takes what Compare takes. To hash several values, give
// the hash of one as the seed of the next. Start from a random seed, so that no set of rows always collides. No hash is stored.
func (h *Hasher) Hash(seed uint64, t *Type, v Value) uint64 {
	switch v.Form() {
	case FormNull:
		return mix(seed, 0, -1)
	case FormInt, FormUint, FormDecimal:
		return h.exact(seed, v)
	case FormFloat:
		return mix(seed, Float(v.Float()+0).word, 0) // adding 0 makes -0 positive
	case FormDatetime, FormDuration:
		return mix(seed, v.word, v.rank())
	}
	if weights := t.weights(); weights != nil {
		h.scratch = weights.AppendKey(h.scratch[:0], v.Text(), 0)
		return xxh3.HashSeed(h.scratch, seed)
	}
	return xxh3.HashSeed(v.Bytes(), seed)
}

// exact hashes a number in its one shortest spelling: with no zero at the end of its places, and as a scaled integer if it can be.
func (h *Hasher) exact(seed uint64, v Value) uint64 {
	if v.tag() == wideTag {
		reduced, _ := new(apd.Decimal).Reduce(v.Wide())
		v = Wide(wide.Rescale(reduced, max(int(-reduced.Exponent), 0), TowardZero))
	}
	units, scale, ok := v.Scaled()
	if !ok {
		h.scratch = appendDecimalKey(h.scratch[:0], v)
		return xxh3.HashSeed(h.scratch, seed)
	}
	for scale > 0 && units%10 == 0 {
		units, scale = units/10, scale-1
	}
	return mix(seed, uint64(units), scale)
}

// mix is two rounds of a folded multiplication, with arbitrary odd constants.
func mix(seed, word uint64, detail int) uint64 {
	high, low := bits.Mul64(word^seed, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low+seed+uint64(detail)+1, 0xd6e8feb86659fd93)
	return high ^ low
}
