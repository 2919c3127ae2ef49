package value

import (
	"cmp"
	"strconv"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

// AppendKey appends the part that an index on a column of type t has for v, which is one of the column's values and has been
// fetched. If prefix is not 0, the index is on that many characters. A bound of a search is first located among the column's values.
func AppendKey(dst []byte, t *Type, v Value, prefix int) []byte {
	switch form := v.Form(); {
	case form == FormNull:
		return append(dst, keypart.Null)
	case t.Kind == KindDecimal:
		return appendDecimalKey(dst, v)
	case form == FormInt, form == FormDuration:
		return keypart.AppendInt(dst, int64(v.word))
	case form == FormUint:
		return keypart.AppendUint(dst, v.word)
	case form == FormFloat:
		return keypart.AppendFloat(dst, v.Float())
	case form == FormDatetime:
		return keypart.AppendDatetime(dst, int64(v.word), v.rank())
	}
	if weights := t.weights(); weights != nil {
		return weights.AppendKey(dst, v.Text(), prefix)
	}
	return keypart.AppendBytes(dst, v.Text(), prefix)
}

// AppendSortKey appends bytes that sort just as Compare orders the values of a type. No key is a prefix of
// another, so keys can be joined, and inverted for a descending order. They are not for storing: unlike
// AppendKey, this keeps a partial date apart from the last microseconds of the month before it.
func AppendSortKey(dst []byte, t *Type, v Value) []byte {
	if v.Form() == FormDatetime {
		return keypart.AppendInt(dst, v.Ticks())
	}
	return AppendKey(dst, t, v, 0)
}

func appendDecimalKey(dst []byte, v Value) []byte {
	units, scale, ok := v.Scaled()
	if !ok {
		return keypart.AppendDecimal(dst, v.Wide())
	}
	var buf [24]byte
	return keypart.AppendDigits(dst, cmp.Compare(units, 0), strconv.AppendUint(buf[:0], magnitude(units), 10), -scale)
}

func fromKey(form Form, part []byte) Value {
	if n, isNumber := keypart.Integer(part); isNumber {
		return number(tagOf(form, 0), n)
	}
	return Null
}
