package pack

import (
	"slices"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Item names an entry of the cache, so that it can be copied to another node's.
type Item struct {
	Kind ItemKind
	In   Pointer // the page, or that which the row or filter is true of. For a row only Sum matters.
	Key  []byte  // of a row
}

// ItemKind is stored in bundles.
type ItemKind byte

// The kinds of Item. A LeafItem may be a delta page.
const (
	InteriorItem ItemKind = iota
	RowItem
	FilterItem
	LeafItem
	ItemKinds
)

// ID is the same for two items if their bytes are the same, and belong in the same place.
func (it Item) ID() uint64 {
	if it.Kind == RowItem {
		return codec.Sum(it.Key) ^ it.In.Sum
	}
	var room [48]byte
	return codec.Sum(append(AppendPointer(room[:0], it.In), byte(it.Kind)))
}

// Has reports whether the cache has an item or, for a row, any version of it. It does no I/O.
func (s *Store) Has(it Item) bool {
	switch it.Kind {
	case RowItem:
		return s.cache.Contains(s.rowKey(it.Key))
	case FilterItem:
		return s.HasFilter(it.In)
	}
	return s.Contains(it.In)
}

// Export returns an item's bytes from the cache, or nil. It does not count as a use. A node that
// has no disk exports no pages, since it has them only decoded, and a pointer cannot vouch for that.
func (s *Store) Export(it Item) []byte {
	switch it.Kind {
	case RowItem:
		return s.row(it.In, it.Key, cache.Scan)
	case FilterItem:
		return s.filter(it.In, cache.Scan)
	}
	return s.cache.Stored(s.key(it.In))
}

// Import caches what Export returned, in memory or else on disk. A page must match its pointer. A row
// or a filter is filed with the checksum that it claims, which each lookup compares with the tree's pointer.
func (s *Store) Import(it Item, data []byte, inMemory bool) error {
	heat := cache.Warm
	if inMemory {
		heat = cache.Hot
	}
	switch it.Kind {
	case RowItem:
		s.PutRow(it.In, kv.Write{Key: it.Key, Value: data}, heat)
	case FilterItem:
		s.PutFilter(it.In, heat, data)
	default:
		return s.importPage(it, data, inMemory)
	}
	return nil
}

func (s *Store) importPage(it Item, block []byte, inMemory bool) error {
	if inMemory {
		p, err := s.decode(it.In, slices.Clone(block)) // or the page might keep all of the caller's buffer
		if err == nil {
			s.put(it.In, cache.Point, block, p, true)
		}
		return err
	}
	class, err := cache.Point, it.In.check(block)
	if it.Kind == InteriorItem {
		class = cache.Dense
	}
	if err == nil {
		s.cache.Put(s.key(it.In), class, block, nil)
	}
	return err
}

// A request to the store, and a read from the disk cache, cost about as much processor time as so many more bytes would.
const RequestBytes, DiskReadBytes = 256 << 10, 8 << 10

// AppendScattered appends those of some pages that a Reader would fetch in requests for less than RequestBytes.
func AppendScattered(dst, pages []Item) []Item {
	wants := make([]want, len(pages))
	for i, it := range pages {
		wants[i].Pointer = it.In
	}
	together := map[Pointer]bool{}
	for _, e := range coalesce(wants) {
		bytes := 0
		for _, w := range e {
			bytes += int(w.Length)
		}
		for i := 0; bytes >= RequestBytes && i < len(e); i++ {
			together[e[i].Pointer] = true
		}
	}
	for _, it := range pages {
		if !together[it.In] {
			dst = append(dst, it)
		}
	}
	return dst
}
