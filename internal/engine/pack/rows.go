package pack

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// A working set that is scattered one row to a page is tens of times the size in pages that it is
// in rows. So the cache also keeps single rows. See journal/scattered-rows.md.
//
// A row is filed under its key alone, so that a new version takes the place of the old. But it
// says which pages it is true of, and a lookup uses it only in place of reading one of those.
// Pages never change, so a cached row is never stale: at worst it is of no use.

// cachedRow says that the pages with these checksums have this value for this key:
//
//	| rowVersion u8 | checksum u64 | checksum u64 | length uvarint, key | value |
//
// A checkpoint that copies a row keeps the earlier checksum, since queries read the old tree until the new one is published.
type cachedRow struct {
	newer, older uint64
	kv.Write
}

const (
	rowVersion = 1
	// A larger row is much of its page, and is better cached with the page, where it is compressed.
	maxRowBytes = 4 << 10
)

func (r cachedRow) encode() []byte {
	data := append(make([]byte, 0, 1+2*8+2+len(r.Key)+len(r.Value)), rowVersion)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, r.newer), r.older)
	return append(codec.AppendBytes(data, r.Key), r.Value...)
}

func decodeRow(data []byte) (row cachedRow, ok bool) {
	if len(data) == 0 || data[0] != rowVersion {
		return row, false
	}
	r := codec.NewReader(data[1:])
	row = cachedRow{r.Uint64(), r.Uint64(), kv.Write{Key: r.Bytes(), Value: r.Take(r.Len())}}
	return row, r.Err() == nil && row.Value.Exists() && row.Check() == nil
}

// rowKey is of epoch zero, which has no objects.
func (s *Store) rowKey(key []byte) cache.Key {
	return cache.Key{DB: s.lineage.DB, Object: base.ObjectID{Number: codec.Sum(key)}}
}

func (s *Store) cachedRow(key []byte, class cache.Class) (_ cachedRow, ok bool) {
	row, ok := decodeRow(s.cache.GetDerived(s.rowKey(key), class))
	return row, ok && bytes.Equal(row.Key, key)
}

// Row returns the value that a page has for a key, if the cache has that row, and otherwise nil.
func (s *Store) Row(in Pointer, key []byte) kv.Value { return s.row(in, key, cache.Dense) }

func (s *Store) row(in Pointer, key []byte, class cache.Class) kv.Value {
	row, ok := s.cachedRow(key, class)
	if !ok || in.Sum != row.newer && in.Sum != row.older {
		return nil
	}
	s.noteRows()
	return row.Value
}

// PutRow caches an entry of a leaf or a delta page, unless it is a deletion, or large.
func (s *Store) PutRow(in Pointer, e kv.Write, heat cache.Heat) {
	if e.Value.Exists() && len(e.Value) <= maxRowBytes {
		s.noteRows()
		s.cache.PutDerived(s.rowKey(e.Key), heat, cachedRow{in.Sum, in.Sum, e}.encode())
	}
}

func (s *Store) noteRows() {
	if !s.cachesRows.Load() { // so that cores only ever read it
		s.cachesRows.Store(true)
	}
}

// carryRows brings up to date those rows of a new page that are cached, and reports whether there were any.
func (s *Store) carryRows(ptr Pointer, p page.Page) (carried bool) {
	if p.Kind() == page.Interior || !s.cachesRows.Load() {
		return false
	}
	for i := range p.Len() {
		e := p.Entry(i)
		old, ok := s.cachedRow(e.Key, cache.Scan)
		if !ok {
			continue
		}
		if !e.Value.Exists() || len(e.Value) > maxRowBytes {
			s.cache.Evict(s.rowKey(e.Key))
			continue
		}
		row := cachedRow{ptr.Sum, ptr.Sum, e}
		if bytes.Equal(old.Value, e.Value) {
			row.older = old.newer
		}
		s.cache.PutDerived(s.rowKey(e.Key), cache.Warm, row.encode())
		carried = true
	}
	return carried
}

// EachRow visits the keys of the cached rows, those in memory first, until visit returns false. It must not keep a key.
// Each comes with the low halves of the checksums of the pages that are known to have the row.
func (s *Store) EachRow(ctx context.Context, visit func(key []byte, in [2]uint32, heat cache.Heat) bool) {
	if !s.cachesRows.Load() {
		return
	}
	isRow := func(key cache.Key) bool { return key.Object.Epoch == 0 }
	s.cache.EachDerived(ctx, s.lineage.DB, isRow, func(heat cache.Heat, data []byte) bool {
		row, ok := decodeRow(data)
		return !ok || visit(row.Key, [2]uint32{uint32(row.newer), uint32(row.older)}, heat)
	})
}
