package txn

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// maxLoggedWrites is how many writes are kept in a plain list. Most transactions make no more, and never build a tree.
const maxLoggedWrites = 16

// Beyond maxPartialWrites, changes count as being of whole values, which can only cost others a wait or a conflict.
const maxPartialWrites = 64

// ErrFull refuses a write for which a transaction has no room.
var ErrFull = fmt.Errorf("transaction is %w: it may write at most %d MiB, not counting large values", base.ErrTooLarge, kv.MaxBatchBytes>>20)

// write is a kv.Write, with the parts of the committed value that it leaves as they were.
type write struct {
	kv.Write
	kept Parts
}

// writeSet is a batch in the making: the clears happen first, then the writes.
type writeSet struct {
	// The writes are in log until there is a tree. The log is only appended to, so a savepoint is a prefix of it.
	// A tree's entries are kept small, so the log then has the keys that have kept some parts, once each, with no values.
	log       []write
	tree      *btree.BTreeG[kv.Write]
	clears    []kv.Span
	notes     *notes         // nil if there are none
	needNotes []kv.Span      // see RequireNotes
	bytes     int            // at least the batch's encoded size
	frozen    bool           // tree is shared, and must be copied before it changes
	near      btree.PathHint // the key last used, which the next is often beside

	// These only grow, and tell how far the set has moved from a copy that was frozen earlier.
	changes       int
	neighbourly   int // those changes that were to the key after one of latest
	replacedBytes int

	latest [runsOfWrites]*byte // identifies the keys last written
}

// pairBytes allows for the encoded lengths of a and b.
func pairBytes(a, b []byte) int { return len(a) + len(b) + 8 }

func (s *writeSet) empty() bool { return s.bytes == 0 }

// freeze returns a copy, after which changes to either do not affect the other.
func (s *writeSet) freeze() writeSet {
	s.frozen = true
	frozen := *s
	frozen.log = slices.Clip(s.log)
	return frozen
}

// thaw makes sure of a tree that may be changed.
func (s *writeSet) thaw() {
	switch {
	case s.tree == nil:
		less := func(a, b kv.Write) bool { return bytes.Compare(a.Key, b.Key) < 0 }
		s.tree = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true, Degree: 8})
		log := s.log
		s.log = nil
		for _, w := range log {
			s.setInTree(w)
		}
	case s.frozen:
		s.tree = s.tree.Copy() // shares nodes until they change
	}
	s.frozen = false
}

func (s *writeSet) setInTree(w write) {
	sameKey := func(other write) bool { return bytes.Equal(other.Key, w.Key) }
	if _, replaced := s.tree.SetHint(w.Write, &s.near); replaced && slices.ContainsFunc(s.log, sameKey) {
		s.log = slices.DeleteFunc(slices.Clone(s.log), sameKey)
	}
	if w.kept != 0 && len(s.log) < maxPartialWrites {
		s.log = append(s.log, write{kv.Write{Key: w.Key}, w.kept})
	}
}

// find returns the last write to key since any clear of it.
func (s *writeSet) find(key []byte) (write, bool) {
	if s.tree == nil {
		return s.findInLog(key)
	}
	w, ok := s.tree.GetHint(kv.Write{Key: key}, &s.near)
	if !ok {
		return write{}, false
	}
	partial, _ := s.findInLog(key)
	return write{w, partial.kept}, true
}

func (s *writeSet) findInLog(key []byte) (write, bool) {
	for i := len(s.log) - 1; i >= 0; i-- {
		if bytes.Equal(s.log[i].Key, key) {
			return s.log[i], true
		}
	}
	return write{}, false
}

// get returns the value of key, if the set decides it.
func (s *writeSet) get(key []byte) (kv.Value, bool) {
	w, ok := s.find(key)
	return w.Value, ok || s.cleared(key)
}

func (s *writeSet) cleared(key []byte) bool {
	return slices.ContainsFunc(s.clears, func(span kv.Span) bool { return span.Contains(key) })
}

// put is given the parts that a write keeps of the value before it, which may be the set's own.
func (s *writeSet) put(w write) error {
	replaced := 0
	if old, ok := s.find(w.Key); ok {
		replaced, w.kept = pairBytes(old.Key, old.Value), w.kept&old.kept
	} else if w.kept != 0 && s.cleared(w.Key) {
		w.kept = 0
	}
	if err := s.grow(pairBytes(w.Key, w.Value) - replaced); err != nil {
		return err
	}
	const maxStrandedBytes = 1 << 10 // the log keeps what has been replaced, and no budget counts that
	if s.tree != nil || len(s.log) == maxLoggedWrites || replaced > maxStrandedBytes {
		s.thaw()
		s.setInTree(w)
	} else if len(s.log) == 0 {
		s.log = append(make([]write, 0, 4), w)
	} else {
		s.log = append(s.log, w)
	}
	s.noteNeighbour(w.Write)
	s.changes++
	s.replacedBytes += replaced
	return nil
}

func (s *writeSet) clear(span kv.Span) error {
	if err := s.grow(pairBytes(span.Start, span.End)); err != nil {
		return err
	}
	s.clears = append(slices.Clip(s.clears), span)
	before := s.freeze()
	s.thaw()
	s.log = slices.DeleteFunc(slices.Clone(s.log), func(w write) bool { return span.Contains(w.Key) })
	for it := before.scan(span, kv.Ascending); it.Next(); {
		s.tree.Delete(kv.Write{Key: it.Key()})
		replaced := pairBytes(it.Key(), it.Value())
		s.bytes -= replaced
		s.changes++
		s.replacedBytes += replaced
	}
	return nil
}

func (s *writeSet) grow(by int) error {
	const countsBytes = 16
	if s.bytes+by > kv.MaxBatchBytes-countsBytes {
		return ErrFull
	}
	s.bytes += by
	return nil
}

// entries counts the writes that the set has in memory.
func (s *writeSet) entries() int {
	if s.tree != nil {
		return s.tree.Len()
	}
	return len(s.log)
}

// sortLog appends to an empty slice the last write of each key in span, in order.
func (s *writeSet) sortLog(sorted []write, span kv.Span) []write {
	for _, w := range s.log {
		if !span.Contains(w.Key) {
			continue
		}
		i, found := slices.BinarySearchFunc(sorted, w.Key, func(w write, key []byte) int { return bytes.Compare(w.Key, key) })
		if !found {
			sorted = append(sorted, w)
			copy(sorted[i+1:], sorted[i:])
		}
		sorted[i] = w
	}
	return sorted
}

// batch also returns what each write has kept, or nil if none has kept anything.
func (s *writeSet) batch() (_ kv.Batch, kept []Parts) {
	var writes []kv.Write
	logged := s.sortLog(make([]write, 0, maxLoggedWrites), kv.Span{})
	if s.tree != nil {
		writes = s.tree.Items()
	} else {
		writes = make([]kv.Write, len(logged))
		for i, w := range logged {
			writes[i] = w.Write
		}
	}
	for _, w := range logged {
		if w.kept == 0 {
			continue
		} else if kept == nil {
			kept = make([]Parts, len(writes))
		}
		if i, found := kv.Search(writes, w.Key); found {
			kept[i] = w.kept
		}
	}
	return kv.Batch{Clears: s.clears, Writes: writes}, kept
}

// scan returns the writes in span, deletions included. The set must be frozen.
func (s *writeSet) scan(span kv.Span, dir kv.Direction) kv.Iterator {
	if s.tree != nil {
		return &writeIterator{cursor: s.tree.Iter(), span: span, dir: dir}
	}
	it := &logIterator{rest: s.sortLog(nil, span)}
	if dir == kv.Descending {
		slices.Reverse(it.rest)
	}
	return it
}

type logIterator struct {
	at   kv.Write
	rest []write
}

func (it *logIterator) Next() bool {
	if len(it.rest) == 0 {
		return false
	}
	it.at, it.rest = it.rest[0].Write, it.rest[1:]
	return true
}

func (it *logIterator) Key() []byte     { return it.at.Key }
func (it *logIterator) Value() kv.Value { return it.at.Value }
func (it *logIterator) Err() error      { return nil }
func (it *logIterator) Close()          {}

type writeIterator struct {
	cursor  btree.IterG[kv.Write]
	span    kv.Span
	dir     kv.Direction
	started bool
}

func (it *writeIterator) Next() bool { return it.move() && it.span.Contains(it.Key()) }

func (it *writeIterator) move() bool {
	started := it.started
	it.started = true
	switch {
	case it.dir == kv.Ascending && started:
		return it.cursor.Next()
	case it.dir == kv.Ascending:
		return it.cursor.Seek(kv.Write{Key: it.span.Start})
	case started || len(it.span.End) > 0 && it.cursor.Seek(kv.Write{Key: it.span.End}):
		return it.cursor.Prev()
	}
	return it.cursor.Last()
}

func (it *writeIterator) Key() []byte     { return it.cursor.Item().Key }
func (it *writeIterator) Value() kv.Value { return it.cursor.Item().Value }
func (it *writeIterator) Err() error      { return nil }
func (it *writeIterator) Close()          {}
