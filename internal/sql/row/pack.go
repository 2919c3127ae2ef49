package row

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/value"
)

// Packer writes values as bytes, and reads them back as they were, for a statement that spills.
// It is no stored format: only the same Packer can read what it wrote.
// A large value is written as its reference, and is not fetched.
//
// A value, or a member of a document, is one of the tags below and then what that calls for.
type Packer struct {
	sources []Blobs // that the bytes name by position
	kept    []any   // likewise, the members and values that have no other form
	arena   value.Arena
}

const (
	packedPlain = iota // see value.AppendPacked
	packedLarge
	packedDocument
	packedKept

	packedInteger
	packedFalse
	packedTrue
	packedArray
	packedObject
	packedTyped
)

// Append appends a value.
func (p *Packer) Append(dst []byte, v value.Value) []byte {
	switch v.Form() {
	case value.FormBlob:
		l := largeOf(v)
		source := slices.Index(p.sources, l.blobs)
		if source < 0 {
			source, p.sources = len(p.sources), append(p.sources, l.blobs)
		}
		return binary.AppendUvarint(codec.AppendBlobRef(append(dst, packedLarge), l.ref), uint64(source))
	case value.FormDocument:
		if root, ok := DocumentOf(v); ok {
			return p.appendMember(append(dst, packedDocument), root)
		} else if u := UnparsedOf(v); u != nil {
			return p.Append(dst, value.Bytes(u.stored))
		}
		return p.keep(dst, v.Document())
	}
	return value.AppendPacked(append(dst, packedPlain), v)
}

func (p *Packer) keep(dst []byte, v any) []byte {
	p.kept = append(p.kept, v)
	return binary.AppendUvarint(append(dst, packedKept), uint64(len(p.kept)-1))
}

func (p *Packer) appendMember(dst []byte, member any) []byte {
	switch v := member.(type) {
	case nil, string, float64, *apd.Decimal:
		return p.Append(dst, Unbox(v))
	case bool:
		if v {
			return append(dst, packedTrue)
		}
		return append(dst, packedFalse)
	case document.Typed:
		return p.appendMember(append(dst, packedTyped, byte(v.Type)), v.Value)
	case []any:
		dst = binary.AppendUvarint(append(dst, packedArray), uint64(len(v)))
		for _, element := range v {
			dst = p.appendMember(dst, element)
		}
		return dst
	case map[string]any:
		dst = binary.AppendUvarint(append(dst, packedObject), uint64(len(v)))
		for name, inner := range v {
			dst = p.appendMember(codec.AppendBytes(dst, value.Text(name).Bytes()), inner)
		}
		return dst
	}
	if k, n := toNumber(member); k != unknown {
		return binary.AppendUvarint(append(dst, packedInteger, byte(k)), uint64(n))
	}
	return p.keep(dst, member)
}

// Read reads a value. It copies what it keeps of the bytes, which must have been checked.
func (p *Packer) Read(in *codec.Reader) value.Value {
	switch in.Byte() {
	case packedLarge:
		return value.InBlob(in.BlobRef(), p.sources[in.Uvarint()])
	case packedDocument:
		return Document(p.readMember(in))
	case packedKept:
		return value.Parsed(p.kept[in.Uvarint()].(value.Document))
	}
	return p.arena.Keep(value.ReadPacked(in))
}

func (p *Packer) readMember(in *codec.Reader) any {
	switch tag := in.Byte(); tag {
	case packedKept:
		return p.kept[in.Uvarint()]
	case packedInteger:
		return kind(in.Byte()).fromNumber(int64(in.Uvarint()))
	case packedFalse, packedTrue:
		return tag == packedTrue
	case packedTyped:
		return document.Typed{Type: document.Type(in.Byte()), Value: p.readMember(in)}
	case packedArray:
		array := make([]any, in.Count())
		for i := range array {
			array[i] = p.readMember(in)
		}
		return array
	case packedObject:
		object := map[string]any{}
		for range in.Count() {
			name := string(in.Bytes())
			object[name] = p.readMember(in)
		}
		return object
	}
	switch v := value.ReadPacked(in); v.Form() {
	case value.FormBytes:
		return v.Clone().Text()
	case value.FormFloat:
		return v.Float()
	case value.FormDecimal:
		return v.Wide()
	}
	return nil
}
