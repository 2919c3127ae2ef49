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
	"math/bits"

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
func Read(data []byte) (f Field, size int) { return Find(data, 0, 0) }

// Find returns the first field, from an offset on, whose ID is not in a set, and the offset at which that field ends. If all of
// them are in the set, it returns the last. The set has a bit for each ID below 64. The end is 0 if a field is not whole.
func Find(data []byte, at int, unwanted uint64) (f Field, end int) {
	for {
		var n uint64
		if at < len(data) && data[at] < 0x80 {
			f.Tag, at = uint64(data[at]), at+1
		} else if f.Tag, at = uvarint(data, at); at == 0 {
			return f, 0
		}
		switch {
		case f.Wire() == Null:
		case at < len(data) && data[at] < 0x80:
			n, at = uint64(data[at]), at+1
		case at+8 <= len(data) && ^binary.LittleEndian.Uint64(data[at:])&moreBits != 0:
			word := binary.LittleEndian.Uint64(data[at:])
			ends := ^word & moreBits
			n, at = packSevens(word&(ends^(ends-1))), at+bits.TrailingZeros64(ends)/8+1
		default:
			if n, at = uvarint(data, at); at == 0 {
				return f, 0
			}
		}
		if f.Wire() == Bytes {
			if n > uint64(len(data)-at) {
				return f, 0
			}
			at += int(n)
		}
		if unwanted>>f.ID()&1 == 0 || at == len(data) {
			f.Number = int64(n)
			if f.Wire() == Number {
				f.Number = zigzag(n)
			}
			return f, at
		}
	}
}

// moreBits are those by which each byte of a varint says that another follows.
const moreBits = 0x8080808080808080

// packSevens decodes a varint of up to eight bytes with no branch. Dates and times take all eight.
func packSevens(w uint64) uint64 {
	w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
	w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
	return w&0x000000000fffffff | w&0x0fffffff00000000>>4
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
