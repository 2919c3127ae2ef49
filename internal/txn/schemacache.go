package txn

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// maxCachedBytes bounds memory against a large schema, and a client that asks for names that do not exist.
const maxCachedBytes = 4 << 20

// CacheSchema has m keep in memory what is read from the span that holds the schema, which every
// transaction reads and hardly any writes. It replaces any earlier span.
// Reads there join the read set as ever; only the walk down the tree is saved.
func (m *Manager) CacheSchema(span kv.Span) {
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
	m.schema.Store(&schemaCache{span: span, since: m.recent.load().last})
}

// schemaCache holds values from a stretch of the log in which no commit touched
// the span. It is withdrawn before such a commit is appended, so if it is still
// in place after a snapshot was taken, and began no later, it is true there.
type schemaCache struct {
	span   kv.Span
	since  base.Seq
	values sync.Map // string to kv.Value, which is nil for an absent key
	bytes  atomic.Int64
}

// schemaCacheOf returns the cache that covers key in t's snapshot, or nil.
func (t *Txn) schemaCacheOf(key []byte) *schemaCache {
	if s := t.m.schema.Load(); s != nil && s.span.Contains(key) && t.snap.Seq() >= s.since {
		return s
	}
	return nil
}

func (s *schemaCache) get(key []byte) (kv.Value, bool) {
	if s != nil {
		if value, ok := s.values.Load(string(key)); ok {
			return value.(kv.Value), true
		}
	}
	return nil, false
}

func (s *schemaCache) put(key []byte, value kv.Value) {
	const entryBytes = 256
	if size := int64(entryBytes + len(key) + len(value)); s != nil && s.bytes.Load()+size <= maxCachedBytes {
		s.bytes.Add(size)
		s.values.Store(string(key), kv.Value(bytes.Clone(value))) // or it would pin a page
	}
}

// invalidateSchemaCacheLocked withdraws the cache if changes touch it, and returns it.
func (m *Manager) invalidateSchemaCacheLocked(changes *footprint) *schemaCache {
	s := m.schema.Load()
	if s == nil || !changes.touches(s.span) {
		return nil
	}
	m.schema.Store(nil)
	return s
}

func (m *Manager) renewSchemaCacheLocked(withdrawn *schemaCache) {
	if withdrawn != nil {
		m.schema.Store(&schemaCache{span: withdrawn.span, since: m.recent.load().last})
	}
}
