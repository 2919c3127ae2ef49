package value

import (
	"cmp"
	"strings"

	"github.com/varvedb/varve/internal/sql/value/field"
)

// Compare orders two values as ORDER BY does, with NULL first. It agrees with AppendSortKey.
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
