package row

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/value"
)

// Packer writes values of any type as bytes, and reads them back exactly as they were, for a
// statement that spills. It is no stored format: only the same Packer can read what it wrote.
// A large value is written as its reference, and is not fetched.
//
// A value is a tag, which is its kind or one of those below, and then what that calls for.
type Packer struct {
	kept []any // what the bytes name by position
}

const (
	packedNull = kindUnparsed + 1 + iota
	packedFalse
	packedTrue
	packedInt
	packedLarge
	packedArray
	packedObject
	packedTyped
	packedKept // of a type that has no other form
)

// share returns the position of one of the few things that many values refer to.
func (p *Packer) share(v any) uint64 {
	i := slices.Index(p.kept, v)
	if i < 0 {
		i, p.kept = len(p.kept), append(p.kept, v)
	}
	return uint64(i)
}

// Append appends a value.
func (p *Packer) Append(dst []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(dst, byte(packedNull))
	case bool:
		if v {
			return append(dst, byte(packedTrue))
		}
		return append(dst, byte(packedFalse))
	case int:
		return appendSigned(append(dst, byte(packedInt)), int64(v))
	case string:
		return codec.AppendBytes(append(dst, byte(kindString)), encodings.StringToBytes(v))
	case time.Time: // whose location may say which of two equal readings it is
		dst = appendSigned(append(dst, byte(kindTime)), v.Unix())
		return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(v.Nanosecond())), p.share(v.Location()))
	case interface{ blob() *large }:
		k, _ := toNumber(v)
		dst = codec.AppendBlobRef(append(dst, byte(packedLarge), byte(k)), v.blob().ref)
		return binary.AppendUvarint(dst, p.share(v.blob().blobs))
	case types.JSONDocument:
		return p.Append(append(dst, byte(kindJSON)), v.Val)
	case document.Typed:
		return p.Append(append(dst, byte(packedTyped), byte(v.Type)), v.Value)
	case []any:
		dst = binary.AppendUvarint(append(dst, byte(packedArray)), uint64(len(v)))
		for _, element := range v {
			dst = p.Append(dst, element)
		}
		return dst
	case map[string]any:
		dst = binary.AppendUvarint(append(dst, byte(packedObject)), uint64(len(v)))
		for name, member := range v {
			dst = p.Append(codec.AppendBytes(dst, encodings.StringToBytes(name)), member)
		}
		return dst
	}
	return p.appendStored(dst, v)
}

// appendStored appends a value in the form that it has in a row, if it has one.
func (p *Packer) appendStored(dst []byte, v any) []byte {
	k, n := toNumber(v)
	if _, ok := v.(types.GeometryValue); ok {
		k = kindGeometry
	}
	switch k {
	case unknown, kindJSON:
		p.kept = append(p.kept, v)
		return binary.AppendUvarint(append(dst, byte(packedKept)), uint64(len(p.kept)-1))
	case kindDecimal, kindBytes, kindGeometry, kindUnparsed:
		data, _ := toBytes(context.Background(), v) // these read nothing, and cannot fail
		return codec.AppendBytes(append(dst, byte(k)), data)
	}
	return appendSigned(append(dst, byte(k)), n)
}

func appendSigned(dst []byte, n int64) []byte { return binary.AppendVarint(dst, n) }

func readSigned(in *codec.Reader) int64 {
	n := in.Uvarint()
	return int64(n>>1) ^ -int64(n&1)
}

// Read reads a value. It copies what it keeps of the bytes, which must have been checked.
func (p *Packer) Read(in *codec.Reader) any {
	switch k := kind(in.Byte()); k {
	case packedNull:
		return nil
	case packedFalse, packedTrue:
		return k == packedTrue
	case packedInt:
		return int(readSigned(in))
	case kindTime:
		return time.Unix(readSigned(in), int64(in.Uvarint())).In(p.kept[in.Uvarint()].(*time.Location))
	case packedLarge:
		return kind(in.Byte()).fromBlob(in.BlobRef(), p.kept[in.Uvarint()].(Blobs))
	case kindJSON:
		return types.JSONDocument{Val: p.Read(in)}
	case packedTyped:
		return document.Typed{Type: document.Type(in.Byte()), Value: p.Read(in)}
	case packedArray:
		array := make([]any, in.Count())
		for i := range array {
			array[i] = p.Read(in)
		}
		return array
	case packedObject:
		object := map[string]any{}
		for range in.Count() {
			name := string(in.Bytes())
			object[name] = p.Read(in)
		}
		return object
	case packedKept:
		return p.kept[in.Uvarint()]
	case kindString, kindDecimal, kindBytes, kindGeometry, kindUnparsed:
		v, err := k.fromBytes(context.Background(), in.Bytes())
		if err != nil {
			in.Fail(err)
		}
		return v
	default:
		return k.fromNumber(readSigned(in))
	}
}

// AppendValue is Append for an unboxed value.
func (p *Packer) AppendValue(dst []byte, v value.Value) []byte {
	if u := UnparsedOf(v); u != nil {
		v = value.Bytes(u.stored)
	}
	boxed, _ := Box(context.Background(), types.Null, v) // which has nothing to parse, without a type
	return p.Append(dst, boxed)
}
