package codec

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
)

// ErrChecksum means that bytes do not match the checksum recorded for them.
var ErrChecksum = errors.New("checksum mismatch")

// Sum is the checksum used by every format: XXH3, 64 bits.
func Sum(data []byte) uint64 { return xxh3.Hash(data) }

// Format is a kind of object, at the version that this build writes. An object
// that is read whole is wrapped in an envelope:
//
//	| magic, 4 bytes | version u8 | body | checksum u64 of all before it |
type Format struct {
	Magic   string
	Version byte
	// Oldest, if it is set, is the first of the earlier versions that are still
	// read. They must decode just as this one does.
	Oldest byte
}

const (
	magicBytes  = 4
	headerBytes = magicBytes + 1
	sumBytes    = 8

	// EnvelopeBytes is what an envelope adds to its body.
	EnvelopeBytes = headerBytes + sumBytes
)

// Begin starts an envelope with room for a body of bodyBytes. Append the body,
// then call End.
func (f Format) Begin(bodyBytes int) []byte {
	return append(append(make([]byte, 0, headerBytes+bodyBytes+sumBytes), f.Magic...), f.Version)
}

// End finishes an envelope.
func End(object []byte) []byte { return binary.LittleEndian.AppendUint64(object, Sum(object)) }

// SumOf returns the checksum that an envelope around body would record, without
// building it.
func (f Format) SumOf(body []byte) uint64 {
	h := xxh3.New()
	h.Write(f.Begin(0))
	h.Write(body)
	return h.Sum64()
}

// RecordedSum returns the checksum that ends an envelope. Open is what checks it.
func RecordedSum(object []byte) uint64 {
	return binary.LittleEndian.Uint64(object[len(object)-sumBytes:])
}

// CheckSum checks an envelope of any kind against its own checksum.
func CheckSum(object []byte) error {
	switch end := len(object) - sumBytes; {
	case end < headerBytes:
		return errTruncated
	case Sum(object[:end]) != binary.LittleEndian.Uint64(object[end:]):
		return ErrChecksum
	}
	return nil
}

// Open checks an envelope and returns its body, which aliases object.
func (f Format) Open(object []byte) ([]byte, error) {
	end := len(object) - sumBytes
	switch err := CheckSum(object); {
	case err != nil:
		return nil, err
	case string(object[:magicBytes]) != f.Magic:
		return nil, fmt.Errorf("is of kind %q, not %q", object[:magicBytes], f.Magic)
	case object[magicBytes] > f.Version:
		return nil, fmt.Errorf("%w: it has format %s version %d, and this build reads up to version %d",
			base.ErrNewerFormat, f.Magic, object[magicBytes], f.Version)
	case object[magicBytes] < cmp.Or(f.Oldest, f.Version):
		return nil, fmt.Errorf("has format %s version %d, and this build reads version %d",
			f.Magic, object[magicBytes], f.Version)
	}
	return object[headerBytes:end], nil
}
