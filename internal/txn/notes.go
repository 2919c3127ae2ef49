package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A Note tells readers of the log what a transaction's final writes cannot: one step of it, in order, with the value
// that the step replaced. Notes belong to the write set, so a rollback or a restart discards its own.
//
// Invariant: the last note of a key has the value that the transaction writes there. Validation covers
// the read that gave the first its Before. So both are the values at the commit's place in the log.
type Note struct {
	// Subject is the caller's. Equal ones are stored once. A note with none is not stored, and only accounts for its Key: see RequireNotes.
	Subject []byte
	// Key is where After was written. It is not stored, and is nil if After is not exactly what was written.
	Key           []byte
	Before, After kv.Value
}

// notes is a list, latest first, whose tails savepoints share.
type notes struct {
	Note
	earlier *notes
}

// Note adds a note to the commit's record. The transaction keeps all that it points to.
func (t *Txn) Note(ctx context.Context, n Note) error {
	const noteBytes = 112 // After is counted as a write, or as the Before of the note that replaces it
	if err := t.writes.grow(noteBytes + len(n.Before)); err != nil {
		return err
	}
	n.Before = bytes.Clone(n.Before) // or it would pin a page
	t.writes.notes = &notes{n, t.writes.notes}
	return t.afford(ctx)
}

// rebase corrects the note of an increment, which is the only write of its key. Only a commit may change the list in place.
func (list *notes) rebase(key []byte, before, after kv.Value) {
	for n := list; n != nil; n = n.earlier {
		if bytes.Equal(n.Key, key) {
			n.Before, n.After = before, after
		}
	}
}

// Noted reports whether the transaction has any note.
func (t *Txn) Noted() bool { return t.writes.notes != nil }

// RequireNotes has the commit fail unless each write in a span, and its start if it is cleared, is the Key of some note.
func (t *Txn) RequireNotes(span kv.Span) {
	if !slices.ContainsFunc(t.writes.needNotes, span.Overlaps) {
		t.writes.needNotes = append(slices.Clip(t.writes.needNotes), span)
	}
}

var errUnnoted = errors.New("txn: a row has changed without a note, so the feed would lack it")

// checkCover enforces RequireNotes.
func (list *notes) checkCover(batch kv.Batch, required []kv.Span) error {
	if len(required) == 0 {
		return nil
	}
	noted := make([]bool, len(batch.Writes))
	cleared := slices.DeleteFunc(slices.Clone(required), func(s kv.Span) bool { return !slices.ContainsFunc(batch.Clears, s.Overlaps) })
	for n := list; n != nil; n = n.earlier {
		if i, found := kv.Search(batch.Writes, n.Key); found {
			noted[i] = true
		}
		cleared = slices.DeleteFunc(cleared, func(s kv.Span) bool { return bytes.Equal(s.Start, n.Key) })
	}
	for i, w := range batch.Writes {
		if !noted[i] && slices.ContainsFunc(required, func(s kv.Span) bool { return s.Contains(w.Key) }) {
			return errUnnoted
		}
	}
	if len(cleared) > 0 {
		return errUnnoted
	}
	return nil
}

var errStaleNote = fmt.Errorf("%w: a write has changed since it was noted", ErrConflict)

// addTo makes the notes a batch's log data:
//
//	| note count uvarint | subject, before, after ... |
//
// A subject is its number among the distinct ones, and the first time also its bytes. A value after is one more
// than the index of the write that has it, or else zero and its bytes. Bytes follow their length.
func (list *notes) addTo(batch *kv.Batch) error {
	if list == nil {
		return nil
	}
	type placed struct {
		*Note
		write int // counted from one
	}
	all, noted, size := make([]placed, 0, 16), make([]bool, len(batch.Writes)), 0
	for n := list; n != nil; n = n.earlier {
		if n.Subject == nil {
			continue
		}
		p := placed{Note: &n.Note}
		if i, found := kv.Search(batch.Writes, n.Key); found && !noted[i] && batch.Writes[i].Value.Exists() {
			noted[i], p.write = true, i+1
			if !bytes.Equal(n.After, batch.Writes[i].Value) {
				return errStaleNote
			}
		}
		all, size = append(all, p), size+len(n.Before)+8
	}
	const subjectsBytes = 1 << 10 // enough for most
	data, subjects := binary.AppendUvarint(make([]byte, 0, size+subjectsBytes), uint64(len(all))), make([][]byte, 0, 8)
	var blobs []base.BlobRef // one that only a Before has is in the tree until this commit, which keeps it long enough
	for _, p := range slices.Backward(all) {
		if i := slices.IndexFunc(subjects, func(s []byte) bool { return bytes.Equal(s, p.Subject) }); i >= 0 {
			data = binary.AppendUvarint(data, uint64(i))
		} else {
			data, subjects = codec.AppendBytes(binary.AppendUvarint(data, uint64(len(subjects))), p.Subject), append(subjects, p.Subject)
		}
		data = binary.AppendUvarint(codec.AppendBytes(data, p.Before), uint64(p.write))
		if p.write == 0 {
			data, blobs = codec.AppendBytes(data, p.After), append(blobs, p.After.Blobs()...)
		}
	}
	batch.LogData = kv.NewValue(data, blobs...)
	return nil
}

// AppendNotes appends those of a committed batch. They alias it.
func AppendNotes(dst []Note, batch kv.Batch) ([]Note, error) {
	if !batch.LogData.Exists() {
		return dst, nil
	}
	r, subjects := codec.NewReader(batch.LogData.Data()), make([][]byte, 0, 8)
	for range r.Count() {
		subject := int(r.UvarintUpTo(uint64(len(subjects))))
		if subject == len(subjects) {
			subjects = append(subjects, r.Bytes())
		}
		n := Note{Subject: subjects[subject], Before: r.Bytes()}
		if write := r.UvarintUpTo(uint64(len(batch.Writes))); write > 0 {
			n.After = batch.Writes[write-1].Value
		} else {
			n.After = r.Bytes()
		}
		if err := errors.Join(r.Err(), n.Before.Check(), n.After.Check()); err != nil {
			return nil, err
		}
		dst = append(dst, n)
	}
	return dst, r.Finish()
}

// Whether a database wants notes is stored under some key, which a writer has to read so that it is validated. These
// states spare it that read in a database that wants none. A Manager only moves down the list.
const (
	notesUnknown = iota
	notesRuledOut
	notesExpected
)

// MayNote reports whether the transaction has to find out if notes are wanted.
func (t *Txn) MayNote() bool { return t.private == nil && t.m.noting.Load() != notesRuledOut }

// RuleOutNotes is for a transaction that has read that none are wanted. It does nothing after ExpectNotes.
func (t *Txn) RuleOutNotes() { t.m.noting.CompareAndSwap(notesUnknown, notesRuledOut) }

// ExpectNotes must precede a commit that asks for notes. The open transactions that may have been spared the read will conflict.
func (m *Manager) ExpectNotes() {
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
	if m.noting.Swap(notesExpected) == notesRuledOut {
		m.barriers.Add(1)
	}
}

// Seen returns the last commit that any of the transaction's snapshots has had.
func (t *Txn) Seen() base.Seq {
	if t.snap != nil {
		return t.snap.Seq()
	}
	return t.seen
}
