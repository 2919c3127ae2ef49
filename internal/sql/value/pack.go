package value

import (
	"encoding/binary"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// AppendPacked appends bytes from which ReadPacked makes an Identical value. They are for a spill, and are no stored format.
// The value is neither a blob nor a document.
//
//	| tag uvarint | the word, as a uvarint, or else a length and some bytes |
func AppendPacked(dst []byte, v Value) []byte {
	dst = binary.AppendUvarint(dst, uint64(v.tag()))
	switch {
	case v.IsNull():
		return dst
	case v.tag() == wideTag:
		return codec.AppendBytes(dst, field.OfDecimal(v.Wide()))
	case v.Form() >= FormBytes:
		return codec.AppendBytes(dst, v.Bytes())
	}
	return binary.AppendUvarint(dst, v.word)
}

// ReadPacked reads a value, which borrows the reader's bytes. Those must have been checked.
func ReadPacked(in *codec.Reader) Value {
	switch t := tag(in.Uvarint()); t {
	case 0:
		return Null
	case bytesTag:
		return Bytes(in.Bytes())
	case wideTag:
		d, err := field.ParseDecimal(in.Bytes())
		if err != nil {
			in.Fail(err)
			return Null
		}
		return object(wideTag, d)
	default:
		return number(t, in.Uvarint())
	}
}
