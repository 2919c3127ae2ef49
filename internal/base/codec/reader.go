// Package codec has the building blocks of every stored format: a reader that
// cannot run off the end of its input, the checksum, compression, and the
// envelope that gives an object its kind and version.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/varvedb/varve/internal/base"
)

var errTruncated = errors.New("truncated")

// Reader decodes fields from a buffer. After the first failure every method
// returns zero, so a decoder reads all its fields and checks once, with Finish.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader whose results alias data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Finish returns the first failure, or an error if bytes are left over.
func (r *Reader) Finish() error {
	if r.err == nil && len(r.rest) > 0 {
		return fmt.Errorf("%d bytes left over", len(r.rest))
	}
	return r.err
}

// Fail stops the reader with err, unless it has already failed.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

// Take reads the next n bytes.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail(errTruncated)
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Uvarint reads a variable-length integer.
func (r *Reader) Uvarint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 { // as most tags and lengths are
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail(errTruncated)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// UvarintUpTo reads a variable-length integer that must not exceed limit.
func (r *Reader) UvarintUpTo(limit uint64) uint64 {
	v := r.Uvarint()
	if v > limit {
		r.Fail(fmt.Errorf("number %d is over its limit, %d", v, limit))
		return 0
	}
	return v
}

// Count reads the length of a list whose items take at least a byte each, so
// the result is safe to allocate.
func (r *Reader) Count() int { return int(r.UvarintUpTo(uint64(len(r.rest)))) }

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// AppendBytes appends b, preceded by its length.
func AppendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// ObjectID reads what AppendObjectID wrote.
func (r *Reader) ObjectID() base.ObjectID {
	return base.ObjectID{Epoch: base.Epoch(r.UvarintUpTo(math.MaxUint32)), Number: r.Uvarint()}
}

// AppendObjectID appends the epoch and the number as uvarints.
func AppendObjectID(dst []byte, id base.ObjectID) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(id.Epoch)), id.Number)
}

// BlobRef reads what AppendBlobRef wrote.
func (r *Reader) BlobRef() base.BlobRef {
	ref := base.BlobRef{ID: r.ObjectID()}
	ref.Bytes = int64(r.UvarintUpTo(uint64(len(r.rest)/8) * base.ChunkBytes))
	ref.Sums = make([]uint64, base.ChunkCount(ref.Bytes))
	for i := range ref.Sums {
		ref.Sums[i] = r.Uint64()
	}
	return ref
}

// AppendBlobRef appends
//
//	| object id | bytes uvarint | checksum u64, for each chunk |
func AppendBlobRef(dst []byte, ref base.BlobRef) []byte {
	dst = binary.AppendUvarint(AppendObjectID(dst, ref.ID), uint64(ref.Bytes))
	for _, sum := range ref.Sums {
		dst = binary.LittleEndian.AppendUint64(dst, sum)
	}
	return dst
}
