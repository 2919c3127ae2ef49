package txn

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Put sets key to value. The transaction keeps both.
func (t *Txn) Put(ctx context.Context, key []byte, value kv.Value) error {
	w := kv.Write{Key: key, Value: value}
	if err := w.Check(); err != nil {
		return err
	}
	span := kv.Point(key)
	if err := t.lockToWrite(ctx, span); err != nil {
		return err
	}
	t.forgetPartial(span)
	if err := t.writes.put(w); err != nil {
		return err
	}
	return t.afford(ctx)
}

// Amend is Put for a new value of a key that exists, where the caller changes no other key to match,
// and no blob. A follower that sees this write alone therefore finds nothing amiss, such as a row
// that its index does not lead to. Only such writes are handed on.
func (t *Txn) Amend(ctx context.Context, key []byte, value kv.Value) error {
	if !t.Pipelined() {
		return t.Put(ctx, key, value)
	}
	earlier, written := t.writes.get(key)
	if err := t.Put(ctx, key, value); err != nil {
		return err
	}
	t.scheduler.NoteAmendment(key, value, earlier, written)
	return nil
}

// Delete removes key. The transaction keeps it.
func (t *Txn) Delete(ctx context.Context, key []byte) error { return t.Put(ctx, key, nil) }

// Clear removes every key in span, at a cost that does not depend on how many there are.
func (t *Txn) Clear(ctx context.Context, span kv.Span) error {
	span = span.Clone()
	if err := t.lockToWrite(ctx, span); err != nil || span.Empty() {
		return err
	}
	t.forgetPartial(span)
	return t.writes.clear(span)
}

// Savepoint is a transaction's writes at one moment. It may be returned to any
// number of times, until Restart, and even after a return to an earlier one.
type Savepoint struct {
	writes  writeSet
	attempt int
}

// Savepoint marks the writes made so far. It costs nothing to drop.
func (t *Txn) Savepoint() Savepoint { return Savepoint{t.writes.freeze(), t.restarts} }

// RollbackTo undoes the writes since sp. Locks stay, as in MySQL, and so does
// the read set, since the client may act on what it saw.
func (t *Txn) RollbackTo(sp Savepoint) {
	if t.ended {
		return
	}
	if sp.attempt != t.restarts && !sp.writes.empty() {
		panic("txn: savepoint is from before a restart") // its writes rest on reads that are forgotten
	}
	t.writes = sp.writes
	t.scheduler.ReclaimChanged()
}

// writeSet is a batch in the making: the clears happen first, then the writes.
type writeSet struct {
	writes *btree.BTreeG[kv.Write] // nil if there are none
	clears []kv.Span
	notes  *notes         // nil if there are none
	bytes  int            // at least the batch's encoded size
	frozen bool           // writes is shared, and must be copied before it changes
	near   btree.PathHint // the key last used, which the next is often beside

	// These only grow, and tell how far the set has moved from a copy that was frozen earlier.
	changes       int
	neighbourly   int // those changes that were to the key after one of latest
	replacedBytes int

	latest [runsOfWrites]*byte // identifies the keys last written
}

// pairBytes allows for the encoded lengths of a and b.
func pairBytes(a, b []byte) int { return len(a) + len(b) + 8 }

func (s *writeSet) empty() bool { return s.bytes == 0 }

// freeze returns a copy that later changes to s do not affect.
func (s *writeSet) freeze() writeSet {
	s.frozen = true
	return *s
}

func (s *writeSet) thaw() {
	switch {
	case s.writes == nil:
		less := func(a, b kv.Write) bool { return bytes.Compare(a.Key, b.Key) < 0 }
		s.writes = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true, Degree: 8})
	case s.frozen:
		s.writes = s.writes.Copy() // shares nodes until they change
	}
	s.frozen = false
}

// get returns the value of key, if the set decides it.
func (s *writeSet) get(key []byte) (kv.Value, bool) {
	if s.writes != nil {
		if w, ok := s.writes.GetHint(kv.Write{Key: key}, &s.near); ok {
			return w.Value, true
		}
	}
	return nil, slices.ContainsFunc(s.clears, func(span kv.Span) bool { return span.Contains(key) })
}

func (s *writeSet) put(w kv.Write) error {
	s.thaw()
	replaced := 0
	if old, ok := s.writes.GetHint(w, &s.near); ok {
		replaced = pairBytes(old.Key, old.Value)
	}
	if err := s.grow(pairBytes(w.Key, w.Value) - replaced); err != nil {
		return err
	}
	s.writes.SetHint(w, &s.near)
	s.noteNeighbour(w)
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
	for it := before.scan(span, kv.Ascending); it.Next(); {
		s.writes.Delete(kv.Write{Key: it.Key()})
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
		return fmt.Errorf("transaction is %w: it may write at most %d MiB, not counting large values", base.ErrTooLarge, kv.MaxBatchBytes>>20)
	}
	s.bytes += by
	return nil
}

func (s *writeSet) batch() kv.Batch {
	return kv.Batch{Clears: s.clears, Writes: s.writes.Items()}
}

// scan returns the writes in span, deletions included. The set must be frozen.
func (s *writeSet) scan(span kv.Span, dir kv.Direction) kv.Iterator {
	it := &writeIterator{span: span, dir: dir}
	if s.writes != nil {
		it.cursor = s.writes.Iter()
	}
	return it
}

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
