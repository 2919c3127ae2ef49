package kv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// DecodeInPieces is DecodeBatch for a payload that is too large to hold. It visits batches of about
// pieceBytes, of which the first has the clears and the last the log data. Each is good only during its visit.
// After an error, some may have been visited.
func DecodeInPieces(payload io.Reader, pieceBytes int, visit func(Batch)) error {
	r := streamReader{in: bufio.NewReader(payload)}
	var piece Batch
	for n := r.number(); n > 0 && r.err == nil; n-- {
		piece.Clears = append(piece.Clears, Span{Start: r.field(), End: r.field()})
	}
	var previous []byte // the last key of the piece before
	flush := func() {
		if r.err = cmp.Or(r.err, piece.Check()); r.err == nil && len(piece.Writes) > 0 && bytes.Compare(previous, piece.Writes[0].Key) >= 0 {
			r.err = fmt.Errorf("key %q is out of order", piece.Writes[0].Key)
		}
		if r.err == nil {
			visit(piece)
		}
	}
	for n := r.number(); n > 0 && r.err == nil; n-- {
		w := Write{Key: r.field(), Value: r.field()}
		piece.Writes = append(piece.Writes, w)
		if len(r.fields) >= pieceBytes {
			flush()
			piece, previous = Batch{Writes: piece.Writes[:0]}, bytes.Clone(w.Key)
			r.fields = r.fields[:0]
		}
	}
	if r.hasMore() {
		piece.LogData = r.field()
		if r.hasMore() || r.err == nil && !piece.LogData.Exists() {
			r.err = errors.New("bytes follow the end of the batch")
		}
	}
	flush()
	return r.err
}

// streamReader keeps its first error, and then reads only zeros.
type streamReader struct {
	in     *bufio.Reader
	fields []byte // of the present piece
	err    error
}

func (r *streamReader) number() (n uint64) {
	if r.err == nil {
		n, r.err = binary.ReadUvarint(r.in)
	}
	if r.err == nil && n > MaxBatchBytes {
		r.err = fmt.Errorf("a length of %d is more than a batch can hold", n)
	}
	if r.err != nil {
		return 0
	}
	return n
}

func (r *streamReader) field() []byte {
	start := len(r.fields)
	r.fields = append(r.fields, make([]byte, r.number())...)
	data := slices.Clip(r.fields[start:])
	if r.err == nil {
		_, r.err = io.ReadFull(r.in, data)
	}
	return data
}

func (r *streamReader) hasMore() bool {
	if r.err != nil {
		return false
	}
	_, err := r.in.Peek(1)
	if err != io.EOF {
		r.err = err
	}
	return err == nil
}
