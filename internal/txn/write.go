package txn

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Put sets key to value. The transaction keeps both.
func (t *Txn) Put(ctx context.Context, key []byte, value kv.Value) error {
	return t.put(ctx, write{Write: kv.Write{Key: key, Value: value}})
}

func (t *Txn) put(ctx context.Context, w write) error {
	if t.private != nil {
		return t.putPrivate(ctx, w.Write)
	}
	if err := w.Check(); err != nil {
		return err
	}
	if err := t.lockToWrite(ctx, t.spanOf(w.Key)); err != nil {
		return err
	}
	if err := t.fixIncrement(t.reads.point(w.Key)); err != nil {
		return err
	}
	if err := t.writes.put(w); err != nil {
		return err
	}
	return t.afford(ctx)
}

// Amend is Put for a new value of a key that exists, where the caller changes no other key to match,
// and no blob. A follower that sees this write alone therefore finds nothing amiss, such as a row
// that its index does not lead to. Only such writes are handed on.
func (t *Txn) Amend(ctx context.Context, key []byte, value kv.Value) error {
	return t.Change(ctx, key, value, 0, true)
}

// Change is Put for a key that exists and has been read whole, where the new value has some parts as they were.
// If alone is true it is also an Amend.
func (t *Txn) Change(ctx context.Context, key []byte, value kv.Value, kept Parts, alone bool) error {
	w := write{kv.Write{Key: key, Value: value}, kept & AllParts}
	if !alone || !t.Pipelined() {
		return t.put(ctx, w)
	}
	earlier, written := t.writes.get(key)
	if err := t.put(ctx, w); err != nil {
		return err
	}
	t.scheduler.NoteAmendment(key, value, earlier, written)
	return nil
}

// Delete removes key. The transaction keeps it.
func (t *Txn) Delete(ctx context.Context, key []byte) error { return t.Put(ctx, key, nil) }

// Clear removes every key in span, at a cost that does not depend on how many there are.
func (t *Txn) Clear(ctx context.Context, span kv.Span) error {
	if t.shadow != nil {
		return t.writes.clear(span.Clone())
	} else if t.private != nil {
		t.clearPrivate(span)
		return nil
	}
	span = span.Clone()
	if err := t.lockToWrite(ctx, span); err != nil || span.Empty() {
		return err
	}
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

// WroteSince reports whether anything has been written since sp was made, or last returned to.
func (t *Txn) WroteSince(sp Savepoint) bool {
	return t.writes.changes != sp.writes.changes || t.writes.bytes != sp.writes.bytes
}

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
