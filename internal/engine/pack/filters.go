package pack

import (
	"encoding/binary"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/page"
)

// The cache keeps a leaf's filter beside the leaf's own name, and with its checksum:
//
//	| filterVersion u8 | checksum of the leaf u64 | page.Filter |
//
// So a filter is only ever used for the very bytes that it was made from. None is in the store.

const filterVersion, filterHeaderBytes = 1, 9

// filterKey is at an offset where no page begins, as none is one byte long.
func (s *Store) filterKey(leaf Pointer) cache.Key {
	key := s.key(leaf)
	key.Offset++
	return key
}

// Filter returns a leaf's filter if the cache has it, and otherwise nil.
func (s *Store) Filter(leaf Pointer) page.Filter { return s.filter(leaf, cache.Dense) }

func (s *Store) filter(leaf Pointer, class cache.Class) page.Filter {
	data := s.cache.GetDerived(s.filterKey(leaf), class)
	if len(data) <= filterHeaderBytes || data[0] != filterVersion || binary.LittleEndian.Uint64(data[1:]) != leaf.Sum {
		return nil
	}
	return data[filterHeaderBytes:]
}

// FilterHeat returns how much use the cache has seen of a leaf's filter. It does no I/O.
func (s *Store) FilterHeat(leaf Pointer) cache.Heat { return s.cache.Heat(s.filterKey(leaf)) }

// HasFilter reports whether a leaf's filter is cached. It does no I/O.
func (s *Store) HasFilter(leaf Pointer) bool { return s.cache.Contains(s.filterKey(leaf)) }

// PutFilter caches a leaf's filter.
func (s *Store) PutFilter(leaf Pointer, heat cache.Heat, filter page.Filter) {
	data := append(make([]byte, 0, filterHeaderBytes+len(filter)), filterVersion)
	data = binary.LittleEndian.AppendUint64(data, leaf.Sum)
	s.cache.PutDerived(s.filterKey(leaf), heat, append(data, filter...))
}
