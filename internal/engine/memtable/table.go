// Package memtable holds the commits since the last checkpoint, in key order
// and with every version, so that a reader can see them as of any commit (MVCC).
//
// It is a skip list in an arena, with one writer and any number of readers, who take no
// lock. Each key has a chain of versions. The deletion of a span is kept once, as a range
// tombstone, which the code calls a clear.
//
// Invariants:
//   - Commits are applied in the order of their sequence numbers, so each key's versions
//     run from the newest to the oldest.
//   - Nothing is overwritten or removed, so what a reader sees as of an applied commit never changes.
package memtable

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Table is a run of commits. One goroutine at a time may call Apply, while any
// number read. The zero Table is empty and takes no further memory.
type Table struct {
	list   skiplist
	clears atomic.Pointer[[]clearing] // in commit order; only appended to
	blobs  []base.BlobRef
	last   base.Seq // the last commit that was applied
}

// clearing is the deletion of a span. They come from schema changes, so they
// are few, and a list will do.
type clearing struct {
	span kv.Span
	seq  base.Seq
}

// Apply adds a commit, which must be later than all before it. Readers must not
// ask for seq until Apply has returned.
func (t *Table) Apply(seq base.Seq, b kv.Batch) {
	if invariants.Enabled && seq <= t.last {
		invariants.Must("memtable", fmt.Errorf("commit %d is applied after commit %d", seq, t.last))
	}
	t.ApplyPiece(seq, b)
}

// ApplyPiece is Apply for a part of a commit. The clears must come first, and no key twice.
func (t *Table) ApplyPiece(seq base.Seq, b kv.Batch) {
	for _, span := range b.Clears {
		clears := append(t.clearings(), clearing{span.Clone(), seq})
		t.clears.Store(&clears)
	}
	var f finger
	for _, w := range b.Writes {
		t.list.put(&f, w.Key, w.Value, seq)
	}
	for ref := range b.Blobs {
		t.blobs = append(t.blobs, ref)
	}
	if invariants.Enabled {
		invariants.Must("memtable", t.checkApplied(seq, b))
	}
	t.last = seq
}

// Rehearse searches for the places of a small commit's new keys. Everyone waits for an Apply, and
// most of its time would go on bringing those nodes to the processor's cache.
func (t *Table) Rehearse(b kv.Batch) {
	const maxWrites = 16
	if len(b.Writes) > maxWrites {
		return
	}
	for _, w := range b.Writes {
		if t.list.indexed(w.Key) == nil {
			t.list.seek(w.Key)
		}
	}
}

// ApplyIn is Apply for a commit that may have brought Space.
func (t *Table) ApplyIn(space Space, seq base.Seq, b kv.Batch) {
	t.list.arena.lent = loan{pieces: space}
	t.Apply(seq, b)
	t.list.arena.lent = loan{}
}

// Cost estimates how much applying b adds to Bytes.
func Cost(b kv.Batch) int64 {
	const perWrite = nodeHeaderBytes + versionHeaderBytes + 3*wordBytes + indexBytes
	// Every read looks at every clear, so they count for far more than their
	// size, and a run of them brings on a checkpoint.
	const perClear = 64 << 10
	n := len(b.Writes)*perWrite + len(b.Clears)*perClear
	for _, w := range b.Writes {
		n += len(w.Key) + len(w.Value)
	}
	return int64(n)
}

// Bytes returns the memory that the table holds.
func (t *Table) Bytes() int64 { return t.list.arena.bytes.Load() }

func (t *Table) clearings() []clearing {
	if p := t.clears.Load(); p != nil {
		return *p
	}
	return nil
}

// clearedAt returns the last commit up to seq that cleared key, or zero.
func (t *Table) clearedAt(key []byte, seq base.Seq) base.Seq {
	for _, c := range slices.Backward(t.clearings()) {
		if c.seq <= seq && c.span.Contains(key) {
			return c.seq
		}
	}
	return 0
}

// written returns what was last written to n's key up to seq, unless a clear came after it.
func (t *Table) written(n node, seq base.Seq) (_ kv.Value, ok bool) {
	v := t.list.versionAt(n, seq)
	if v == nil || v.seq() < t.clearedAt(n.key(), seq) {
		return nil, false
	}
	if value := v.value(); value.Exists() {
		return value, true
	}
	return nil, true
}

// Get returns key's value as of seq. If decided is false, no commit in the table
// up to then touched the key, and older data has the answer.
func (t *Table) Get(key []byte, seq base.Seq) (_ kv.Value, decided bool) {
	if n := t.list.find(key); n != nil {
		if value, ok := t.written(n, seq); ok {
			return value, true
		}
	}
	return nil, t.clearedAt(key, seq) != 0
}

// A Witness hears what a scan passes of the commits after some point.
type Witness struct {
	After base.Seq
	// UpTo, if it is later than the scan's own commit, has it hear also of commits that the scan leaves out.
	UpTo base.Seq
	// Changed has each key that they wrote or deleted, and each span that they cleared, appended no later than when the scan gets there.
	// If too many gather, the span of all keys takes their place.
	Changed []kv.Span
}

func (w *Witness) hear(changed kv.Span) {
	const maxChanged = 16
	if len(w.Changed) == maxChanged {
		w.After, w.Changed, changed = math.MaxUint64, w.Changed[:0], kv.Span{}
	}
	w.Changed = append(w.Changed, changed)
}

// Over returns a scan of older data as changed by the table's commits up to seq. The witness may be nil.
func (t *Table) Over(older kv.ScanFunc, seq base.Seq, w *Witness) kv.ScanFunc {
	return func(span kv.Span, dir kv.Direction) kv.Iterator {
		for _, c := range t.clearings() {
			if w != nil && w.After < c.seq && c.seq <= seq && c.span.Overlaps(span) {
				w.hear(c.span)
			}
		}
		it, clears := iterator{table: t, seq: seq, span: span, dir: dir, witness: w}, t.clearsUpTo(seq)
		it.first = it.step()
		if (it.first == nil || !span.Contains(it.first.key())) && !slices.ContainsFunc(clears, span.Overlaps) {
			return older(span, dir)
		}
		return kv.Overlay(new(it), clears, older, span, dir)
	}
}

func (t *Table) clearsUpTo(seq base.Seq) (spans []kv.Span) {
	for _, c := range t.clearings() {
		if c.seq <= seq {
			spans = append(spans, c.span)
		}
	}
	return spans
}

// Changes returns the effect of all the table's commits as one batch, and every
// blob that any of them mentioned. Nothing may be applied afterwards.
func (t *Table) Changes() (kv.Batch, []base.BlobRef) {
	if invariants.Enabled {
		invariants.Must("memtable", t.list.check())
	}
	b := kv.Batch{Clears: t.clearsUpTo(math.MaxUint64)}
	b.Writes = slices.Grow(b.Writes, t.list.index.used)
	for it := (&iterator{table: t, seq: math.MaxUint64, dir: kv.Ascending}); it.Next(); {
		b.Writes = append(b.Writes, kv.Write{Key: it.Key(), Value: it.Value()})
	}
	return b, t.blobs
}

// Between returns the effect on span of the commits after one and up to another. The values alias the table.
func (t *Table) Between(span kv.Span, after, through base.Seq) (b kv.Batch) {
	for _, c := range t.clearings() {
		if after < c.seq && c.seq <= through && c.span.Overlaps(span) {
			b.Clears = append(b.Clears, c.span)
		}
	}
	for it := (&iterator{table: t, seq: through, span: span, dir: kv.Ascending}); it.Next(); {
		if t.list.versionAt(it.at, through).seq() > after {
			b.Writes = append(b.Writes, kv.Write{Key: it.Key(), Value: it.Value()})
		}
	}
	return b
}

// Estimate returns roughly how many keys in span hold a value as of seq, and
// their size. It samples the highest level of the list that has enough of them.
func (t *Table) Estimate(span kv.Span, seq base.Seq) (keys, size int64) {
	const enough = 64
	var before node
	for level := maxHeight - 1; level >= 0; level-- {
		var n node
		before, n = t.list.advance(before, level, startOf(span))
		sampled := 0
		for keys, size = 0, 0; n != nil && span.EndsAfter(n.key()); n = t.list.next(n, level) {
			sampled++
			if value, _ := t.written(n, seq); value.Exists() {
				keys, size = keys+1, size+int64(len(n.key())+len(value))
			}
		}
		if sampled >= enough {
			return keys << (level * levelBits), size << (level * levelBits)
		}
	}
	return keys, size
}

// startOf returns span.Start as a key for seek, to which nil means the end.
func startOf(span kv.Span) []byte {
	if span.Start == nil {
		return []byte{}
	}
	return span.Start
}

// iterator yields a table's writes as of one commit, deletions included.
type iterator struct {
	table   *Table
	seq     base.Seq
	span    kv.Span
	dir     kv.Direction
	at      node
	first   node // if it has been sought already
	value   kv.Value
	done    bool
	witness *Witness
}

func (it *iterator) Next() bool {
	for !it.done {
		if it.at = it.step(); it.at == nil || !it.span.Contains(it.at.key()) {
			it.done = true
			break
		}
		if w := it.witness; w != nil && w.After < max(it.seq, w.UpTo) {
			if v := it.table.list.versionAt(it.at, max(it.seq, w.UpTo)); v != nil && v.seq() > w.After {
				w.hear(kv.Point(it.Key()))
			}
		}
		if value, ok := it.table.written(it.at, it.seq); ok {
			it.value = value
			return true
		}
	}
	return false
}

// Following implements kv.Batcher. It stops at any key that Next has more to do for.
func (it *iterator) Following(dst []kv.Write, limit []byte) []kv.Write {
	if w := it.witness; w != nil && w.After < max(it.seq, w.UpTo) {
		return dst
	}
	for len(dst) < cap(dst) {
		n := it.step()
		if n == nil || !it.span.Contains(n.key()) || limit != nil && bytes.Compare(n.key(), limit)*int(it.dir) >= 0 {
			break
		}
		value, _ := it.table.written(n, it.seq)
		if value == nil {
			break
		}
		it.at, it.value, dst = n, value, append(dst, kv.Write{Key: n.key(), Value: value})
	}
	return dst
}

func (it *iterator) step() (n node) {
	list := &it.table.list
	switch {
	case it.at == nil && it.first != nil:
		n = it.first
	case it.dir == kv.Ascending && it.at == nil:
		_, n = list.seek(startOf(it.span))
	case it.dir == kv.Ascending:
		n = list.next(it.at, 0)
	case it.at != nil:
		n, _ = list.seek(it.at.key())
	case len(it.span.End) > 0:
		n, _ = list.seek(it.span.End)
	default:
		n, _ = list.seek(nil)
	}
	return n
}

func (it *iterator) Key() []byte     { return it.at.key() }
func (it *iterator) Value() kv.Value { return it.value }
func (it *iterator) Err() error      { return nil }
func (it *iterator) Close()          {}
