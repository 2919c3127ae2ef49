package row

import (
	"bytes"
	"encoding/binary"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Extrapolate returns the row that current becomes if its numbers are changed by as much as
// those of before were to make after. It returns nil if the two differ in anything but numbers,
// or if current has other fields. It is a txn.Extrapolator, so its result is only ever a guess.
func Extrapolate(before, after, current kv.Value) kv.Value {
	was, became, is := codec.NewReader(before.Data()), codec.NewReader(after.Data()), codec.NewReader(current.Data())
	var data []byte
	for is.Len() > 0 {
		from, to, own := readField(was), readField(became), readField(is)
		if was.Err() != nil || became.Err() != nil || is.Err() != nil || from.tag != own.tag || to.tag != own.tag {
			return nil
		}
		if own.wire() == wireNumber {
			own.number += to.number - from.number
		} else if from.number != to.number || !bytes.Equal(from.bytes, to.bytes) {
			return nil
		}
		data = own.append(data)
	}
	if was.Len() > 0 || became.Len() > 0 {
		return nil
	}
	return kv.NewValue(data, current.Blobs()...)
}

// field is a stored field of a column whose type is not known.
type field struct {
	tag    uint64
	number int64 // or the index of a blob
	bytes  []byte
}

func (f field) wire() uint64 { return f.tag & (1<<wireBits - 1) }

func readField(in *codec.Reader) field {
	f := field{tag: in.Uvarint()}
	switch f.wire() {
	case wireNumber:
		n := in.Uvarint()
		f.number = int64(n>>1) ^ -int64(n&1)
	case wireBytes:
		f.bytes = in.Bytes()
	case wireBlob:
		f.number = int64(in.Uvarint())
	}
	return f
}

func (f field) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, f.tag)
	switch f.wire() {
	case wireNumber:
		return binary.AppendVarint(dst, f.number)
	case wireBytes:
		return codec.AppendBytes(dst, f.bytes)
	case wireBlob:
		return binary.AppendUvarint(dst, uint64(f.number))
	}
	return dst
}
