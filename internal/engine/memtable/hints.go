package memtable

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// hintedBytes is the size from which a search of the list leaves the processor's caches.
const hintedBytes = 2 << 20

// hints are where keys were last found, by their hash. Hot keys are read often, and
// most are written just after they are read. A hint is checked, so updates may race.
type hints [1 << 16]atomic.Uint32

func (h *hints) slot(key []byte) *atomic.Uint32 { return &h[xxh3.Hash(key)%uint64(len(h))] }

// growHints is for the writer.
func (s *skiplist) growHints() {
	if s.hints.Load() == nil && s.arena.bytes.Load() >= hintedBytes {
		s.hints.Store(new(hints))
		s.arena.bytes.Add(wordBytes * int64(len(hints{})))
	}
}

// hinted returns key's node if a hint leads to it, or else nil.
func (s *skiplist) hinted(key []byte) node {
	if h := s.hints.Load(); h != nil {
		if at := address(h.slot(key).Load()); at != 0 {
			if n := node(s.arena.at(at)); bytes.Equal(n.key(), key) {
				return n
			}
		}
	}
	return nil
}

// find returns key's node, or nil.
func (s *skiplist) find(key []byte) node {
	if n := s.hinted(key); n != nil {
		return n
	}
	before, n := s.seek(key)
	if n == nil || !bytes.Equal(n.key(), key) {
		return nil
	}
	if h := s.hints.Load(); h != nil {
		h.slot(key).Store(s.nextLink(before, 0).Load())
	}
	return n
}
