package txn

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// maxQuietKeys bounds memory against a client that asks for names that do not exist.
const maxQuietKeys = 1 << 14

// Remember has m keep in memory what is read from a span that every transaction
// reads and hardly any writes, such as a schema. It replaces any earlier span.
// Reads there join the read set as ever; only the walk down the tree is saved.
func (m *Manager) Remember(span kv.Span) {
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
	m.quiet.Store(&quietSpell{span: span, since: m.history.load().last})
}

// quietSpell holds values from a stretch of history in which no commit touched
// the span. It is withdrawn before such a commit is appended, so if it is still
// in place after a snapshot was taken, and began no later, it is true there.
type quietSpell struct {
	span   kv.Span
	since  base.Seq
	values sync.Map // string to kv.Value, which is nil for an absent key
	keys   atomic.Int32
}

// spellOf returns the spell that covers key in t's snapshot, or nil.
func (t *Txn) spellOf(key []byte) *quietSpell {
	if s := t.m.quiet.Load(); s != nil && s.span.Contains(key) && t.snap.Seq() >= s.since {
		return s
	}
	return nil
}

func (s *quietSpell) get(key []byte) (kv.Value, bool) {
	if s != nil {
		if value, ok := s.values.Load(string(key)); ok {
			return value.(kv.Value), true
		}
	}
	return nil, false
}

func (s *quietSpell) put(key []byte, value kv.Value) {
	if s != nil && s.keys.Load() < maxQuietKeys {
		s.keys.Add(1)
		s.values.Store(string(key), kv.Value(bytes.Clone(value))) // or it would pin a page
	}
}

// breakSpellLocked withdraws the spell if changes touch it, and returns it.
func (m *Manager) breakSpellLocked(changes *footprint) *quietSpell {
	s := m.quiet.Load()
	if s == nil || !changes.touches(s.span) {
		return nil
	}
	m.quiet.Store(nil)
	return s
}

func (m *Manager) renewSpellLocked(broken *quietSpell) {
	if broken != nil {
		m.quiet.Store(&quietSpell{span: broken.span, since: m.history.load().last})
	}
}
