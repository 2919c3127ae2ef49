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
// Reads there join the read set as ever, but need no validation until a commit touches the span.
func (m *Manager) CacheSchema(span kv.Span) {
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
	if old := m.schema.Swap(&schemaCache{span: span, since: m.recent.load().last}); old != nil {
		old.withdrawn.Store(true)
	}
}

// schemaCache holds values from a stretch of the log in which no commit touched
// the span. It is withdrawn before such a commit is appended, so if it is still
// in place after a snapshot was taken, and began no later, it is true there.
type schemaCache struct {
	span   kv.Span
	since  base.Seq
	values sync.Map // string to *schemaEntry
	bytes  atomic.Int64

	withdrawn atomic.Bool
}

// schemaEntry is immutable, so read sets share it.
type schemaEntry struct {
	span  kv.Span
	value kv.Value // nil for an absent key
}

// schemaReads is the part of a read set that was read from one schemaCache. Most of a short transaction's reads are such.
type schemaReads struct {
	from    *schemaCache
	entries []*schemaEntry
}

const maxSchemaReads = 32

// changed returns a read that a commit in (after, upTo] has changed. That commit must have been recorded.
func (r *schemaReads) changed(recent *recentCommits, after, upTo base.Seq) (kv.Span, bool) {
	if r.from == nil || !r.from.withdrawn.Load() {
		return kv.Span{}, false
	}
	for _, e := range r.entries {
		if recent.lastChange(shownRead{span: e.span, anyWrite: true}, after, upTo) != 0 {
			return e.span, true
		}
	}
	return kv.Span{}, false
}

// getOfSchema is getAnew for a plain read of a key that is in the cache, and that the scheduler has no interest in. Otherwise it returns nil.
func (t *Txn) getOfSchema(key []byte) *schemaEntry {
	cache, r := t.schemaCacheOf(key), &t.reads
	if cache == nil || t.restarts > 0 || r.schema.from != nil && r.schema.from != cache {
		return nil
	}
	for _, e := range r.schema.entries {
		if bytes.Equal(e.span.Start, key) {
			return e
		}
	}
	e := cache.get(key)
	if e == nil || len(r.schema.entries) == cap(r.schema.entries) || !t.scheduler.Uncontested(e.span) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checked > r.at { // see readSet.add
		return nil
	}
	r.schema = schemaReads{cache, append(r.schema.entries, e)}
	return e
}

// schemaCacheOf returns the cache that covers key in t's snapshot, or nil.
func (t *Txn) schemaCacheOf(key []byte) *schemaCache {
	if s := t.m.schema.Load(); s != nil && s.span.Contains(key) && t.snap.Seq() >= s.since {
		return s
	}
	return nil
}

func (s *schemaCache) get(key []byte) *schemaEntry {
	if s != nil {
		if e, ok := s.values.Load(string(key)); ok {
			return e.(*schemaEntry)
		}
	}
	return nil
}

func (s *schemaCache) put(key []byte, value kv.Value) {
	const entryBytes = 256
	if size := int64(entryBytes + len(key) + len(value)); s != nil && s.bytes.Load()+size <= maxCachedBytes {
		s.bytes.Add(size)
		s.values.Store(string(key), &schemaEntry{kv.Point(key), bytes.Clone(value)}) // or it would pin a page
	}
}

// invalidateSchemaCacheLocked withdraws the cache if changes touch it, and returns it.
func (m *Manager) invalidateSchemaCacheLocked(changes *footprint) *schemaCache {
	s := m.schema.Load()
	if s == nil || !changes.touches(s.span) {
		return nil
	}
	m.schema.Store(nil)
	s.withdrawn.Store(true)
	return s
}

func (m *Manager) renewSchemaCacheLocked(withdrawn *schemaCache) {
	if withdrawn != nil {
		m.schema.Store(&schemaCache{span: withdrawn.span, since: m.recent.load().last})
	}
}
