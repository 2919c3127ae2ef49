package inbound

import (
	"encoding/binary"
	"fmt"
	"math"
	"reflect"

	"github.com/varvedb/varve/internal/base/codec"
)

// Value is what a binary log has for one column. Only the column's type, which the server knows, gives it a meaning.
type Value struct {
	Kind Kind
	// Bits are those of a float64, or of an integer, an ENUM, a SET or a BIT. An unsigned integer may have been extended as if it had a sign.
	Bits uint64
	// Bytes are a string in its column's character set, a geometry, a document as package row stores it, or the text of a DECIMAL or of a time in UTC.
	Bytes []byte
}

// Kind says which part of a Value counts.
type Kind byte

// The kinds.
const (
	Null Kind = iota
	Integer
	Float
	Bytes
)

// AppendValue takes nil, an integer, a float, a string or bytes.
func AppendValue(dst []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(dst, byte(Null))
	case []byte:
		return codec.AppendBytes(append(dst, byte(Bytes)), v)
	case string:
		return append(binary.AppendUvarint(append(dst, byte(Bytes)), uint64(len(v))), v...)
	}
	switch n := reflect.ValueOf(v); {
	case n.CanInt():
		return binary.AppendUvarint(append(dst, byte(Integer)), uint64(n.Int()))
	case n.CanUint():
		return binary.AppendUvarint(append(dst, byte(Integer)), n.Uint())
	default:
		return binary.LittleEndian.AppendUint64(append(dst, byte(Float)), math.Float64bits(n.Float()))
	}
}

// ReadValue is the inverse of AppendValue.
func ReadValue(r *codec.Reader) Value {
	v := Value{Kind: Kind(r.Byte())}
	switch v.Kind {
	case Null:
	case Integer:
		v.Bits = r.Uvarint()
	case Float:
		v.Bits = r.Uint64()
	case Bytes:
		v.Bytes = r.Bytes()
	default:
		r.Fail(fmt.Errorf("a value is of the unknown kind %d", v.Kind))
	}
	return v
}
