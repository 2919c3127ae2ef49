package memtable

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// A search of a large list misses the processor's caches a dozen times. So keys are also in a hash table, with
// linear probing, which takes one miss to find a key or to rule it out. As with the list, readers take no lock.

const (
	minSlots, maxSlots = 1 << 4, 1 << 20
	slotBytes          = 8
	// indexBytes is what a key takes of the table, on average.
	indexBytes = 2 * slotBytes
)

// slots has the upper half of a key's hash over the address of its node, or zero.
type slots []atomic.Uint64

// index finds nodes by key.
type index struct {
	slots   atomic.Pointer[slots]
	used    int
	partial atomic.Bool // some keys are only in the list
}

func tagOf(key []byte) uint64 { return xxh3.Hash(key) >> 32 }

// home keeps tags in order, so growth moves through both tables from start to end.
func (s slots) home(tag uint64) int { return int(tag * uint64(len(s)) >> 32) }

func (s slots) add(word uint64) {
	i := s.home(word >> 32)
	for s[i].Load() != 0 {
		i = (i + 1) & (len(s) - 1)
	}
	s[i].Store(word)
}

func (x *index) load() slots {
	if s := x.slots.Load(); s != nil {
		return *s
	}
	return nil
}

// indexed returns key's node if the index has it, or else nil.
func (s *skiplist) indexed(key []byte) node {
	table, tag := s.index.load(), tagOf(key)
	for i := table.home(tag); table != nil; i = (i + 1) & (len(table) - 1) {
		word := table[i].Load()
		if word == 0 {
			break
		} else if word>>32 != tag {
			continue
		}
		if n := node(s.arena.at(address(word))); bytes.Equal(n.key(), key) {
			return n
		}
	}
	return nil
}

// addToIndex is for the writer, and a key that is not there.
func (s *skiplist) addToIndex(key []byte, at address) {
	x := &s.index
	table := x.load()
	if x.used >= len(table)*3/4 {
		if len(table) == maxSlots {
			x.partial.Store(true)
			return
		}
		larger := make(slots, max(2*len(table), minSlots))
		for i := range table {
			if word := table[i].Load(); word != 0 {
				larger.add(word)
			}
		}
		s.arena.bytes.Add(slotBytes * int64(len(larger)-len(table)))
		x.slots.Store(&larger)
		table = larger
	}
	table.add(tagOf(key)<<32 | uint64(at))
	x.used++
}

// find returns key's node, or nil.
func (s *skiplist) find(key []byte) node {
	if n := s.indexed(key); n != nil || !s.index.partial.Load() {
		return n
	}
	if _, n := s.seek(key); n != nil && bytes.Equal(n.key(), key) {
		return n
	}
	return nil
}
