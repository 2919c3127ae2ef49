package memtable

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

const (
	maxHeight = 14
	// One node in 1<<levelBits reaches the next level.
	levelBits = 2
)

// node is a key, with a chain of its versions from newest to oldest:
//
//	| newest version | key length u16 | height u16 | next node, for each level | key |
//
// A nil node is the head of the list where a search starts, and the end of the
// list where a search finishes.
type node []byte

const nodeHeaderBytes = 8

func (n node) newest() *atomic.Uint32 { return link(n) }

func (n node) height() int { return int(binary.LittleEndian.Uint16(n[6:])) }

func (n node) key() []byte {
	start := nodeHeaderBytes + wordBytes*n.height()
	end := start + int(binary.LittleEndian.Uint16(n[4:]))
	return n[start:end:end]
}

// version is what one commit wrote to a key:
//
//	| older version | value length u32 | seq u64 | value |
type version []byte

const versionHeaderBytes = 16

func (v version) older() address { return address(binary.LittleEndian.Uint32(v)) }
func (v version) seq() base.Seq  { return base.Seq(binary.LittleEndian.Uint64(v[8:])) }

func (v version) value() kv.Value {
	end := versionHeaderBytes + int(binary.LittleEndian.Uint32(v[4:]))
	return kv.Value(v[versionHeaderBytes:end:end])
}

// skiplist has one writer. Readers take no lock: a node or version is complete
// before the atomic store that links it in, and nothing is ever unlinked.
type skiplist struct {
	arena arena
	head  [maxHeight]atomic.Uint32
	index index
}

func (s *skiplist) nextLink(n node, level int) *atomic.Uint32 {
	if n == nil {
		return &s.head[level]
	}
	return link(n[nodeHeaderBytes+wordBytes*level:])
}

func (s *skiplist) next(n node, level int) node {
	if at := address(s.nextLink(n, level).Load()); at != 0 {
		return s.arena.at(at)
	}
	return nil
}

// advance moves along one level, to the last node before key and the one after
// it. A nil key is after all others.
func (s *skiplist) advance(n node, level int, key []byte) (before, after node) {
	for {
		next := s.next(n, level)
		if next == nil || key != nil && bytes.Compare(next.key(), key) >= 0 {
			return n, next
		}
		n = next
	}
}

// seek returns the last node before key, and the first at or after it.
func (s *skiplist) seek(key []byte) (before, after node) {
	for level := maxHeight - 1; level >= 0; level-- {
		before, after = s.advance(before, level, key)
	}
	return before, after
}

// finger is, at each level, the last node before the key most recently put. It
// makes a run of rising keys cost little more than one search.
type finger [maxHeight]node

// put adds a version of key, which must be above the finger's last key.
func (s *skiplist) put(f *finger, key []byte, value kv.Value, seq base.Seq) {
	if n := s.indexed(key); n != nil {
		s.addVersion(n, value, seq)
		return
	}
	// Climb until a level's next node is not before key. From there up, the
	// finger is still right.
	top := 0
	for ; top < maxHeight-1; top++ {
		if next := s.next(f[top], top); next == nil || bytes.Compare(next.key(), key) >= 0 {
			break
		}
	}
	before, after := f[top], node(nil)
	for level := top; level >= 0; level-- {
		before, after = s.advance(before, level, key)
		f[level] = before
	}
	if after != nil && bytes.Equal(after.key(), key) {
		s.addVersion(after, value, seq)
		return
	}

	height := min(1+bits.TrailingZeros32(rand.Uint32())/levelBits, maxHeight)
	at, n := s.arena.allocate(nodeHeaderBytes + wordBytes*height + len(key))
	binary.LittleEndian.PutUint16(n[4:], uint16(len(key)))
	binary.LittleEndian.PutUint16(n[6:], uint16(height))
	copy(node(n).key(), key)
	s.addVersion(n, value, seq)
	for level := range height {
		previous := s.nextLink(f[level], level)
		s.nextLink(n, level).Store(previous.Load())
		previous.Store(uint32(at))
		f[level] = n
	}
	s.addToIndex(key, at)
}

func (s *skiplist) addVersion(n node, value kv.Value, seq base.Seq) {
	at, v := s.arena.allocate(versionHeaderBytes + len(value))
	binary.LittleEndian.PutUint32(v, n.newest().Load())
	binary.LittleEndian.PutUint32(v[4:], uint32(len(value)))
	binary.LittleEndian.PutUint64(v[8:], uint64(seq))
	copy(v[versionHeaderBytes:], value)
	n.newest().Store(uint32(at))
}

// versionAt returns n's newest version that is no later than seq, or nil.
func (s *skiplist) versionAt(n node, seq base.Seq) version {
	for at := address(n.newest().Load()); at != 0; {
		v := version(s.arena.at(at))
		if v.seq() <= seq {
			return v
		}
		at = v.older()
	}
	return nil
}
