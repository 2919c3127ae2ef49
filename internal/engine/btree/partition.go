package btree

import (
	"bytes"
	"sort"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Partition returns the prefix of key that all keys in its page should share, at one level of the
// tree. Pages are cut where that changes, so a corrupt leaf belongs to one table or index, and
// dropping that is the whole cure. It is only a preference: the root is never cut for it, and a
// reader relies on nothing. key may be a separator, and so be cut short.
type Partition func(level int, key []byte) []byte

// same reports whether two keys may share a page.
func (p Partition) same(level int, a, b []byte) bool {
	return p == nil || bytes.Equal(p(level, a), p(level, b))
}

// continues reports whether the page on the other side of a separator seems to be in key's partition.
func (p Partition) continues(level int, key, separator []byte) bool {
	if p == nil {
		return true
	}
	prefix := p(level, key)
	return len(separator) > len(prefix) && bytes.HasPrefix(separator, prefix)
}

// pagesOf divides a slot's entries into pages.
func (s Shape) pagesOf(level int, entries []kv.Write, isRoot bool) (parts [][]kv.Write) {
	pageBytes, minEntries := s.pageBytes(level), min(level+1, 2)
	bySize := cut(entries, pageBytes, minEntries)
	if isRoot && len(bySize) == 1 || s.Partition.same(level, entries[0].Key, entries[len(entries)-1].Key) {
		return bySize
	}
	for rest := entries; len(rest) > 0; {
		n := 1 + sort.Search(len(rest)-1, func(i int) bool { return !s.Partition.same(level, rest[0].Key, rest[1+i].Key) })
		parts, rest = append(parts, cut(rest[:n], pageBytes, minEntries)...), rest[n:]
	}
	if isRoot && level > 0 && len(parts) == len(entries) {
		return bySize // or the tree would never stop growing levels
	}
	return parts
}
