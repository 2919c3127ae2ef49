package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// Value is what a key maps to: the caller's data, and the blobs that the data
// refers to. They are listed apart so that the engine can tell which blobs are
// live without understanding the data. A Value stays in its stored form,
//
//	| blob count uvarint | blob refs | data |
//
// from the log to the tree and back. It is never modified. An empty Value
// means that the key is absent or deleted.
type Value []byte

// NewValue returns a Value that holds a copy of data.
func NewValue(data []byte, blobs ...base.BlobRef) Value {
	v := binary.AppendUvarint(make([]byte, 0, 1+len(data)), uint64(len(blobs)))
	for _, ref := range blobs {
		v = codec.AppendBlobRef(v, ref)
	}
	return append(v, data...)
}

// Exists reports whether v is a value, not the lack of one.
func (v Value) Exists() bool { return len(v) > 0 }

// HasBlobs reports whether v refers to any blob.
func (v Value) HasBlobs() bool { return len(v) > 0 && v[0] != 0 }

// Split returns the arguments of NewValue. Decoders call Check on every Value
// that they read, so a malformed one here is a bug.
func (v Value) Split() (data []byte, blobs []base.BlobRef) {
	if len(v) > 0 && v[0] == 0 {
		return v[1:], nil
	}
	data, blobs, err := v.split()
	if err != nil {
		panic(fmt.Sprintf("kv: unchecked value: %v", err))
	}
	return data, blobs
}

// Data returns the caller's data.
func (v Value) Data() []byte {
	data, _ := v.Split()
	return data
}

// Blobs returns the blobs that v refers to.
func (v Value) Blobs() []base.BlobRef {
	_, blobs := v.Split()
	return blobs
}

// Check reports whether v is well formed.
func (v Value) Check() error {
	_, _, err := v.split()
	return err
}

func (v Value) split() ([]byte, []base.BlobRef, error) {
	if !v.Exists() {
		return nil, nil, nil
	}
	if !v.HasBlobs() {
		return v[1:], nil, nil
	}
	r := codec.NewReader(v)
	blobs := make([]base.BlobRef, r.Count())
	for i := range blobs {
		blobs[i] = r.BlobRef()
	}
	return r.Take(r.Len()), blobs, r.Err()
}
