package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// Limits on what one commit may hold. Blobs do not count towards them.
const (
	MaxKeyBytes   = 16 << 10
	MaxValueBytes = 4 << 20
	MaxBatchBytes = 128 << 20
)

// Write sets a key to a value, or deletes it if the value does not exist.
type Write struct {
	Key   []byte
	Value Value
}

// Check reports whether w is within the limits and well formed.
func (w Write) Check() error {
	switch {
	case len(w.Key) == 0:
		return errors.New("empty key")
	case len(w.Key) > MaxKeyBytes:
		return fmt.Errorf("key of %d bytes is %w: the limit is %d", len(w.Key), base.ErrTooLarge, MaxKeyBytes)
	case len(w.Value) > MaxValueBytes:
		return fmt.Errorf("value of %d bytes is %w: the limit is %d", len(w.Value), base.ErrTooLarge, MaxValueBytes)
	}
	return w.Value.Check()
}

// ByKey orders writes, for sorting.
func ByKey(a, b Write) int { return bytes.Compare(a.Key, b.Key) }

// Search returns the number of sorted writes whose keys are below key, and whether the next one is of key.
func Search(writes []Write, key []byte) (i int, found bool) {
	return slices.BinarySearchFunc(writes, Write{Key: key}, ByKey)
}

// AppendMerged appends two sorted runs of writes as one. Of two writes to a key it keeps the newer.
func AppendMerged(dst, older, newer []Write) []Write {
	for len(older) > 0 && len(newer) > 0 {
		order := bytes.Compare(older[0].Key, newer[0].Key)
		if order < 0 {
			dst = append(dst, older[0])
		} else {
			dst, newer = append(dst, newer[0]), newer[1:]
		}
		if order <= 0 {
			older = older[1:]
		}
	}
	return append(append(dst, older...), newer...)
}

// Batch is a set of changes that happen at once: first every key in Clears is
// deleted, then Writes are made.
type Batch struct {
	Clears []Span
	Writes []Write // in key order, each key once
	// LogData goes into the log with the changes, and never into a memtable. The engine does not look at its data.
	// Its blobs are stored before the commit, and are kept for as long as its archive.
	LogData Value
}

// Blobs yields every blob that the batch refers to, some perhaps twice.
func (b Batch) Blobs(yield func(base.BlobRef) bool) {
	for i := range len(b.Writes) + 1 {
		v := b.LogData
		if i < len(b.Writes) {
			v = b.Writes[i].Value
		}
		if v.HasBlobs() && slices.ContainsFunc(v.Blobs(), func(ref base.BlobRef) bool { return !yield(ref) }) {
			return
		}
	}
}

// Check reports whether every write is valid and in order.
func (b Batch) Check() error {
	for i, w := range b.Writes {
		if err := w.Check(); err != nil {
			return err
		}
		if i > 0 && bytes.Compare(b.Writes[i-1].Key, w.Key) >= 0 {
			return fmt.Errorf("key %q is out of order", w.Key)
		}
	}
	return b.LogData.Check()
}

// Encode returns the payload of a log record. Each string follows its length:
//
//	| clear count uvarint | start, end ... | write count uvarint | key, value ... | log data, if any |
func (b Batch) Encode() []byte {
	out := binary.AppendUvarint(make([]byte, 0, b.EncodedBytes()), uint64(len(b.Clears)))
	for _, span := range b.Clears {
		out = codec.AppendBytes(codec.AppendBytes(out, span.Start), span.End)
	}
	out = binary.AppendUvarint(out, uint64(len(b.Writes)))
	for _, w := range b.Writes {
		out = codec.AppendBytes(codec.AppendBytes(out, w.Key), w.Value)
	}
	if b.LogData.Exists() {
		out = codec.AppendBytes(out, b.LogData)
	}
	return out
}

// EncodedBytes returns the length of what Encode would return.
func (b Batch) EncodedBytes() int {
	number := func(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }
	field := func(s []byte) int { return number(len(s)) + len(s) }
	total := number(len(b.Clears)) + number(len(b.Writes))
	for _, span := range b.Clears {
		total += field(span.Start) + field(span.End)
	}
	for _, w := range b.Writes {
		total += field(w.Key) + field(w.Value)
	}
	if b.LogData.Exists() {
		total += field(b.LogData)
	}
	return total
}

// DecodeBatch is the inverse of Encode. The result aliases payload.
func DecodeBatch(payload []byte) (Batch, error) {
	var b Batch
	r := codec.NewReader(payload)
	for range r.Count() {
		b.Clears = append(b.Clears, Span{Start: r.Bytes(), End: r.Bytes()})
	}
	b.Writes = make([]Write, r.Count())
	for i := range b.Writes {
		b.Writes[i] = Write{Key: r.Bytes(), Value: r.Bytes()}
	}
	if r.Len() > 1 { // a lone length of zero is a trailing byte
		b.LogData = r.Bytes()
	}
	if err := r.Finish(); err != nil {
		return Batch{}, err
	}
	return b, b.Check()
}
