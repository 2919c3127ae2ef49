package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// writer changes a table's rows and index entries together, in one transaction.
// It checks every key before it writes any, so a duplicate leaves nothing behind.
type writer struct {
	db *Database
	tx *txn.Txn
	*layout
	counter *sequence.Counter // nil if there is no need to tell it of values
	hinted  []byte            // the subject of its last note
	hints   subject.Hints
}

// forWrite is how a key is read when it is about to be written.
var forWrite = txn.Access{Mode: txn.Update}

// toClaim is how a key is read when all that matters is whether it is taken.
var toClaim = txn.Access{Mode: txn.Update, Unused: txn.AllParts}

// storedRow is a row as the transaction has it. The zero storedRow is no row.
type storedRow struct {
	key   []byte
	value kv.Value
}

// prepare completes a row that conforms.
func (l *layout) prepare(ctx *sql.Context, r value.Row) (value.Row, error) {
	if l.indexVirtual {
		r = slices.Clone(r)
		if err := l.generateVirtual(ctx, r); err != nil {
			return nil, err
		}
	}
	return r, l.checkNulls(r, false)
}

// put writes a row in place of old, if that exists. Its large values may stay in the blobs held.
// The columns in kept are the same in both rows.
func (w *writer) put(ctx *sql.Context, old storedRow, given value.Row, held []base.BlobRef, kept txn.Parts) error {
	r, err := w.conform(ctx, given)
	if err == nil {
		r, err = w.prepare(ctx, r)
	}
	if err == nil {
		err = w.db.RequireWholeDates(r)
	}
	if err != nil {
		return err
	}
	var buf [8]kv.Write
	key, writes := old.key, buf[:0]
	asGiven := &r[0] == &given[0] // or else what is kept may not be what is stored
	if !asGiven || !old.value.Exists() || w.keyColumns&^kept != 0 {
		if key, err = w.claimRowKey(ctx, old, r); err != nil {
			return err
		} else if writes, err = w.indexWrites(ctx, writes, old, key, r); err != nil {
			return err
		}
	}
	stored, err := w.format.Encode(ctx, r, held, w.tx)
	if err != nil {
		return err
	}
	if old.value.Exists() && !bytes.Equal(key, old.key) {
		writes, kept = append(writes, kv.Write{Key: old.key}), 0
		if err := w.vouchFor(ctx, old.key); err != nil {
			return err
		}
	}
	if err := w.apply(ctx, writes); err != nil {
		return err
	}
	err = w.tx.Change(ctx, key, stored, kept, len(writes) == 0 && w.amends(old, stored))
	if err == nil {
		err = w.noteRow(ctx, key, old.value, stored)
	}
	if err != nil || w.counter == nil {
		return err
	}
	return w.counter.Use(ctx, w.tx, counterValue(r[w.auto]), counterLimit(w.schema[w.auto].Type))
}

// amends reports whether a row whose key and index entries stay as they are may be handed on with this value.
func (w *writer) amends(old storedRow, value kv.Value) bool {
	return w.tx.Pipelined() && old.value.Exists() && sameBlobs(old.value, value)
}

// sameBlobs compares the references with which two values begin.
func sameBlobs(a, b kv.Value) bool {
	return bytes.Equal(a[:len(a)-len(a.Data())], b[:len(b)-len(b.Data())])
}

func (w *writer) delete(ctx *sql.Context, old storedRow) error {
	var buf [8]kv.Write
	writes, err := w.indexWrites(ctx, buf[:0], old, nil, nil)
	if err != nil {
		return err
	}
	if err := w.apply(ctx, append(writes, kv.Write{Key: old.key})); err != nil {
		return err
	}
	return w.noteRow(ctx, old.key, old.value, nil)
}

func (w *writer) apply(ctx *sql.Context, writes []kv.Write) (err error) {
	for _, write := range writes {
		if write.Value.Exists() {
			err = w.tx.Put(ctx, write.Key, write.Value)
		} else {
			err = w.tx.Delete(ctx, write.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// claimRowKey returns the key that r is to have, if no other row has it.
func (w *writer) claimRowKey(ctx *sql.Context, old storedRow, r value.Row) ([]byte, error) {
	if w.keyless() {
		if old.value.Exists() {
			return old.key, nil
		}
		return w.newRowKey(ctx)
	}
	key, _, err := w.primary.key(ctx, r, 0)
	if err != nil {
		return nil, err
	} else if bytes.Equal(key, old.key) {
		return key, w.claimIfRespelled(ctx, w.primary, old, r)
	}
	taken, err := w.tx.Get(ctx, key, toClaim)
	if err == nil && taken.Exists() {
		err = w.keyTaken(ctx, w.primary, r, key)
	} else if err == nil {
		err = w.claimLoosely(ctx, w.primary, r, old.key)
	}
	return key, err
}

// newRowKey returns a key for a row of a table that has no primary key. Keys
// follow the clock, so rows keep the order that they came in. Nothing else rests
// on the clock: a key is checked like any other, and passed over if it is taken.
func (w *writer) newRowKey(ctx *sql.Context) ([]byte, error) {
	for {
		last := w.db.lastRowID.Load()
		id := max(last+1, uint64(time.Now().UnixMicro()))
		if !w.db.lastRowID.CompareAndSwap(last, id) {
			continue
		}
		key := sortkey.AppendUint(w.primary.prefix, id)
		if taken, err := w.tx.Get(ctx, key, toClaim); err != nil || !taken.Exists() {
			return key, err
		}
	}
}

// indexWrites appends the changes to secondary indexes that replace old with r, which may be nil.
func (w *writer) indexWrites(ctx *sql.Context, writes []kv.Write, old storedRow, key []byte, r value.Row) (_ []kv.Write, err error) {
	var before value.Row
	if old.value.Exists() && len(w.secondaries) > 0 {
		if before, err = w.decodeIndexed(ctx, old.value, w.tx); err != nil {
			return nil, err
		}
	}
	all := before == nil || r == nil || w.primary.differs(ctx, before, r)
	for _, ix := range w.byRank {
		if !all && !ix.differs(ctx, before, r) {
			continue
		}
		var gone, added entrySet
		if before != nil {
			gone, err = w.storedEntries(ctx, ix, before, old)
		}
		if r != nil && err == nil {
			added, err = ix.newEntries(ctx, r, key)
		}
		if err == nil {
			writes, err = w.replaceEntries(ctx, writes, gone.list(), added.list(), old, r)
		}
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// replaceEntries appends the difference between the entries of old and those of r, in one index.
func (w *writer) replaceEntries(ctx *sql.Context, writes []kv.Write, gone, added []indexEntry, old storedRow, r value.Row) (_ []kv.Write, err error) {
	for _, e := range added {
		for len(gone) > 0 && bytes.Compare(gone[0].Key, e.Key) < 0 {
			writes, gone = append(writes, kv.Write{Key: gone[0].Key}), gone[1:]
		}
		var had kv.Value
		if len(gone) > 0 && bytes.Equal(gone[0].Key, e.Key) {
			had, gone = gone[0].Value, gone[1:]
		}
		switch {
		case e.exclusive && had.Exists(): // it is written even if it is the same, as its lock covers the values: see holder
			err = w.claimIfRespelled(ctx, e.index, old, r)
		case e.exclusive:
			err = w.claim(ctx, e, r, old.key)
		case bytes.Equal(had, e.Value):
			continue
		}
		if err != nil {
			return nil, err
		}
		writes = append(writes, e.Write)
	}
	for _, e := range gone {
		writes = append(writes, kv.Write{Key: e.Key})
	}
	return writes, nil
}

// claim fails if another row has the key of r's entry.
func (w *writer) claim(ctx *sql.Context, e indexEntry, r value.Row, ownKey []byte) error {
	taken, err := w.tx.Get(ctx, e.Key, forWrite)
	if err != nil {
		return err
	} else if !taken.Exists() {
		return w.claimLoosely(ctx, e.index, r, ownKey)
	}
	key, err := e.index.rowKey(e.Key, taken)
	if err != nil {
		return err
	}
	return w.keyTaken(ctx, e.index, r, key)
}

// duplicate returns the error for a row, as it is stored, that has a unique key of the one at existing.
func (w *writer) duplicate(ctx *sql.Context, ix *index, r value.Row, existing []byte) error {
	return &plan.Duplicate{Existing: existing, Describe: func() error { return ix.duplicate(ctx, r) }}
}
