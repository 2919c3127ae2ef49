package memtable

import (
	"sync/atomic"
	"unsafe"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A table holds millions of small entries for a minute. As separate objects
// they would dominate every garbage collection, and commit waits with it, so
// they live in a few chunks without pointers and refer to each other by address.

// address is a chunk's index, then an offset in 4-byte words. Zero is nil.
type address uint32

const (
	wordBytes     = 4
	offsetBits    = 18
	maxChunkBytes = wordBytes << offsetBits
	maxChunks     = 1 << (32 - offsetBits)
	minChunkBytes = 1 << 10
	// Anything larger than maxSharedBytes has a chunk to itself.
	maxSharedBytes = maxChunkBytes / 4
)

// arena has one writer and any number of readers. What is allocated never moves.
type arena struct {
	chunks atomic.Pointer[[][]byte] // only appended to; chunk 0 is empty
	bytes  atomic.Int64
	open   int // the chunk being filled
	used   int // bytes of it
	lent   loan
}

// Space is memory for one large commit. New memory is slow to touch, and everyone
// waits for an Apply, so the commit brings its own.
type Space [][]byte

// NewSpace returns Space for a commit, or none for a small one.
func NewSpace(b kv.Batch) (s Space) {
	cost := Cost(kv.Batch{Writes: b.Writes}) - indexBytes*int64(len(b.Writes))
	for _, w := range b.Writes {
		if size := versionHeaderBytes + len(w.Value); size > maxSharedBytes {
			cost -= int64(size)
		}
	}
	// Each piece takes a chunk's number, and 256 MiB of them must leave plenty.
	const minPieceBytes, pageBytes = 64 << 10, 4 << 10
	for ; cost >= minPieceBytes; cost -= maxChunkBytes {
		piece := make([]byte, min(cost, maxChunkBytes))
		for i := 0; i < len(piece); i += pageBytes {
			piece[i] = 0
		}
		s = append(s, piece)
	}
	return s
}

// loan is what is left of the Space of the commit that is being applied.
type loan struct {
	pieces Space
	at     address // of free
	free   []byte  // in a piece that has become a chunk
}

// borrow returns nil if the loan has no room for size bytes.
func (a *arena) borrow(size int) (at address, b []byte) {
	l := &a.lent
	if size > len(l.free) {
		if len(l.pieces) == 0 || size > len(l.pieces[0]) {
			return 0, nil
		}
		*l = loan{l.pieces[1:], address(a.adopt(l.pieces[0]) << offsetBits), l.pieces[0]}
	}
	at, b = l.at, l.free[:size]
	l.at, l.free = l.at+address(size/wordBytes), l.free[size:]
	return at, b
}

// allocate returns size zeroed bytes, aligned to a word.
func (a *arena) allocate(size int) (address, []byte) {
	size = (size + wordBytes - 1) &^ (wordBytes - 1)
	if size > maxSharedBytes {
		at := address(a.grow(size) << offsetBits)
		return at, a.at(at)
	}
	if at, b := a.borrow(size); b != nil {
		return at, b
	}
	if a.open == 0 || a.used+size > len((*a.chunks.Load())[a.open]) {
		// Chunks grow with the table, so that a quiet database stays small.
		a.open, a.used = a.grow(max(size, min(max(int(a.bytes.Load()), minChunkBytes), maxChunkBytes))), 0
	}
	at := address(a.open<<offsetBits | a.used/wordBytes)
	a.used += size
	return at, a.at(at)[:size]
}

func (a *arena) grow(size int) (index int) { return a.adopt(make([]byte, size)) }

func (a *arena) adopt(chunk []byte) (index int) {
	chunks := [][]byte{nil}
	if p := a.chunks.Load(); p != nil {
		chunks = *p
	}
	if len(chunks) == maxChunks {
		panic("memtable: arena is full")
	}
	chunks = append(chunks, chunk)
	a.chunks.Store(&chunks)
	a.bytes.Add(int64(len(chunk)))
	return len(chunks) - 1
}

// at returns the bytes from an address to the end of its chunk.
func (a *arena) at(at address) []byte {
	return (*a.chunks.Load())[at>>offsetBits][int(at&(1<<offsetBits-1))*wordBytes:]
}

// link views the word at the start of b as an address that is shared with readers.
func link(b []byte) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(unsafe.SliceData(b[:wordBytes])))
}
