package value

import (
	"github.com/varvedb/varve/internal/sql/value/field"
)

// An Arena's chunks double in size between these bounds. What is larger than a chunk gets memory of its own.
const minChunkBytes, maxChunkBytes = 256, 1 << 20

// Arena holds the bytes of many values that die together. It never uses its memory again, but leaves that to the collector.
// The zero Arena is ready. It is for one goroutine.
type Arena struct {
	chunk []byte // the latest; earlier ones last as long as values point into them
}

// ArenaIn returns an Arena whose first chunk is room.
func ArenaIn(room []byte) Arena { return Arena{chunk: room[:0]} }

// Reserve returns an empty slice with room for so many bytes, to append to and then give to Bytes.
// To append more than that is safe, and only allocates.
func (a *Arena) Reserve(bytes int) []byte {
	if bytes > maxChunkBytes {
		return make([]byte, 0, bytes)
	}
	if bytes > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, min(max(2*cap(a.chunk), bytes, minChunkBytes), maxChunkBytes))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+bytes]
	return a.chunk[start:start:len(a.chunk)]
}

// Keep returns v, having copied any bytes that it borrows.
func (a *Arena) Keep(v Value) Value {
	if v.Form() != FormBytes {
		return v
	}
	b := v.Bytes()
	return Bytes(append(a.Reserve(len(b)), b...))
}

// MayPin reports whether v is a string that may lie in a page of the tree, and keep all of that in memory. A longer string has memory of its own.
func (v Value) MayPin() bool { return v.Form() == FormBytes && len(v.Bytes()) <= field.MaxInlineBytes }

// Unpin returns a value that keeps no page in memory. So whoever holds many values holds only their own bytes.
func (a *Arena) Unpin(v Value) Value {
	if v.Form() == FormDocument {
		if d, ok := v.Document().(BorrowingDocument); ok {
			v = Bytes(d.Borrowed())
		}
	}
	if v.MayPin() {
		return a.Keep(v)
	}
	return v
}

// AppendUnpinned appends Unpin of each value to dst.
func (a *Arena) AppendUnpinned(dst []Value, values ...Value) []Value {
	for _, v := range values {
		if v.Form() >= FormBytes {
			v = a.Unpin(v)
		}
		dst = append(dst, v)
	}
	return dst
}
