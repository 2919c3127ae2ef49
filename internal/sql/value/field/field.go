// Package field is the stored form of a table's rows. A row is a list of fields,
// each tagged with the ID of its column:
//
//	| ID<<2 | 0 uvarint |                             NULL
//	| ID<<2 | 1 uvarint | varint |                    a number
//	| ID<<2 | 2 uvarint | length uvarint | bytes |
//	| ID<<2 | 3 uvarint | index uvarint |             one of the kv.Value's blobs
//
// A reader skips the IDs that it does not know, and gives a column that has no
// field its fill. So columns are added, dropped, renamed and moved without
// touching a row. The fields are in no particular order.
package field

import (
	"encoding/binary"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// ID identifies a column within its table. None is used twice.
type ID uint32

// Wire says what follows a field's tag.
type Wire uint8

const (
	Null Wire = iota
	Number
	Bytes
	Blob

	wireBits = 2
)

// These say how a row is damaged.
var (
	ErrTruncated = errors.New("truncated")
	ErrUnsuited  = errors.New("a field does not suit its column's type")
)

func appendTag(dst []byte, id ID, wire Wire) []byte {
	return binary.AppendUvarint(dst, uint64(id)<<wireBits|uint64(wire))
}

// AppendNull appends the field of a NULL, which only a column that has a fill needs.
func AppendNull(dst []byte, id ID) []byte { return appendTag(dst, id, Null) }

// AppendNumber appends the field of a number. An unsigned one is taken for its bits.
func AppendNumber(dst []byte, id ID, n int64) []byte {
	return binary.AppendVarint(appendTag(dst, id, Number), n)
}

// AppendBytes appends the field of some bytes, however many they are.
func AppendBytes(dst []byte, id ID, b []byte) []byte {
	return codec.AppendBytes(appendTag(dst, id, Bytes), b)
}

// AppendBlob appends the field of a blob, and adds the blob to those of the row.
func AppendBlob(dst []byte, blobs []base.BlobRef, id ID, ref base.BlobRef) ([]byte, []base.BlobRef) {
	return binary.AppendUvarint(appendTag(dst, id, Blob), uint64(len(blobs))), append(blobs, ref)
}

// Field is a field that has been read. It has no pointer, so that it stays in registers.
type Field struct {
	Tag    uint64
	Number int64 // or the length of the bytes, or the index of the blob
}

// ID returns that of the field's column. In a damaged row it may be too large for the type ID.
func (f Field) ID() uint64 { return f.Tag >> wireBits }

// Wire says what the field holds.
func (f Field) Wire() Wire { return Wire(f.Tag & (1<<wireBits - 1)) }

// Bytes returns those that the field holds, given data that ends where the field does.
func (f Field) Bytes(data []byte) []byte {
	return data[len(data)-int(f.Number) : len(data) : len(data)]
}

// Read returns the first field in data, and its size. The size is 0 if data does not begin with a whole field.
func Read(data []byte) (f Field, size int) {
	if f.Tag, size = uvarint(data, 0); size == 0 || f.Wire() == Null {
		return f, size
	}
	n, size := uvarint(data, size)
	f.Number = int64(n)
	switch {
	case size == 0:
	case f.Wire() == Number:
		f.Number = zigzag(n)
	case f.Wire() == Bytes && n > uint64(len(data)-size):
		size = 0
	case f.Wire() == Bytes:
		size += int(n)
	}
	return f, size
}

func zigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// uvarint returns the number at an offset and the offset after it, which is 0 if it is malformed. Unlike binary.Uvarint, it is inlined.
func uvarint(data []byte, at int) (n uint64, end int) {
	for shift := 0; at < len(data); shift += 7 {
		b := data[at]
		at++
		if shift == 63 && b > 1 {
			break
		}
		n |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return n, at
		}
	}
	return 0, 0
}
