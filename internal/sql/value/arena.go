package value

import "github.com/varvedb/varve/internal/base/invariants"

// An Arena's chunks double in size between these bounds. What is larger than a chunk gets memory of its own.
const minChunkBytes, maxChunkBytes = 256, 1 << 20

// Arena holds the bytes of many values that die together. The zero Arena is ready. It is for one goroutine.
type Arena struct {
	chunk []byte // the latest; earlier ones last as long as values point into them
	used  int64
}

// Reserve returns an empty slice with room for so many bytes, to append to and then give to Bytes.
// To append more than that is safe, and only allocates.
func (a *Arena) Reserve(bytes int) []byte {
	a.used += int64(bytes)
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

// Keep returns v, having copied any bytes that it borrows. The result is valid until the arena is reset.
func (a *Arena) Keep(v Value) Value {
	if v.Form() != FormBytes {
		return v
	}
	b := v.Bytes()
	return Bytes(append(a.Reserve(len(b)), b...))
}

// UsedBytes returns how much has been reserved since the last Reset, for a budget of memory.
func (a *Arena) UsedBytes() int64 { return a.used }

// Reset ends the life of all the values in the arena, and keeps its latest chunk for the next ones.
func (a *Arena) Reset() {
	if invariants.Enabled {
		for i := range a.chunk {
			a.chunk[i] = 0xdb
		}
	}
	a.chunk, a.used = a.chunk[:0], 0
}
