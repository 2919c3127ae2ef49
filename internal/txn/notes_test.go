package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
)

func (w *world) change(t *Txn, key string, after kv.Value) {
	w.Helper()
	before, err := t.Get(w.Context(), []byte(key), forUpdate)
	w.must(errors.Join(err, t.Put(w.Context(), []byte(key), after)))
	w.must(t.Note(w.Context(), Note{Subject: []byte(key), Key: []byte(key), Before: before, After: after}))
}

// logged returns all the notes in the log, and the blobs that its records keep.
func (w *world) logged() (all []string, blobs []base.BlobRef) {
	for after := base.Seq(0); after < w.db.Last().Seq; {
		w.must(w.db.ReadLog(w.Context(), after, func(context.Context, int64) error { return nil }, func(records []wal.Record) error {
			for _, r := range records {
				batch, err := kv.DecodeBatch(r.Payload)
				notes, malformed := AppendNotes(nil, batch)
				if err != nil || malformed != nil || r.Seq != after+1 {
					return fmt.Errorf("record %d after %d: %v, %v", r.Seq, after, err, malformed)
				}
				for _, n := range notes {
					all = append(all, fmt.Sprintf("%s:%s>%s", n.Subject, n.Before.Data(), n.After.Data()))
				}
				after, blobs = r.Seq, slices.AppendSeq(blobs, batch.Blobs)
			}
			return nil
		}))
	}
	return all, blobs
}

func TestTheLogHasTheNotesOfWhatWasCommitted(t *testing.T) {
	inWorld(t, func(w *world) {
		tx := w.Begin(Options{})
		w.change(tx, "a", value("restarted"))
		tx.Restart()
		w.change(tx, "b", value("1"))
		w.change(tx, "a", value("2"))
		kept := tx.Savepoint()
		w.change(tx, "a", value("undone"))
		tx.RollbackTo(kept)
		w.change(tx, "b", value("3"))
		w.commit(tx)
		w.reopen(w.env(), dbtest.Unpaced()) // so that one commit is archived, and one is not
		tx = w.Begin(Options{})
		w.change(tx, "a", nil)
		w.commit(tx)
		if got, _ := w.logged(); !slices.Equal(got, []string{"b:>1", "a:>2", "b:1>3", "a:2>"}) {
			w.Errorf("the log has %q", got)
		}
	})
}

func TestANoteKeepsABlobThatItsTransactionReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		tx := w.Begin(Options{})
		ref, err := tx.Upload(w.Context(), []byte("large"))
		w.must(err)
		w.change(tx, "a", kv.NewValue(nil, ref))
		w.change(tx, "a", value("small"))
		w.commit(tx)
		if _, blobs := w.logged(); len(blobs) != 1 || blobs[0].ID != ref.ID {
			w.Errorf("the log keeps %v", blobs)
		}
		if data, err := w.db.ReadBlob(w.Context(), ref); string(data) != "large" {
			w.Errorf("read %q, %v", data, err)
		}
	})
}

func TestAWriteThatDiffersFromItsNoteDoesNotCommit(t *testing.T) {
	inWorld(t, func(w *world) {
		tx := w.Begin(Options{})
		defer tx.Abort()
		w.change(tx, "a", value("6"))
		w.put(tx, "a", "7")
		if _, err := tx.Commit(w.Context()); !errors.Is(err, ErrConflict) {
			w.Errorf("the commit gave %v", err)
		}
	})
}

func TestAChangeThatLacksItsNoteDoesNotCommit(t *testing.T) {
	inWorld(t, func(w *world) {
		rows := kv.Prefix([]byte("r"))
		for _, unnoted := range []func(*Txn) error{
			func(tx *Txn) error { return tx.Put(w.Context(), []byte("r2"), value("2")) },
			func(tx *Txn) error { return tx.Delete(w.Context(), []byte("r2")) },
			func(tx *Txn) error { return tx.Clear(w.Context(), rows) },
		} {
			tx := w.Begin(Options{})
			tx.RequireNotes(rows)
			w.change(tx, "r1", value("1"))
			w.must(unnoted(tx))
			if _, err := tx.Commit(w.Context()); !errors.Is(err, errUnnoted) {
				w.Errorf("the commit gave %v", err)
			}
			tx.Abort()
		}
	})
}

func TestAWriterThatMadeNoNotesConflictsOnceTheyAreExpected(t *testing.T) {
	inWorld(t, func(w *world) {
		tx := w.Begin(Options{})
		defer tx.Abort()
		tx.RuleOutNotes()
		w.put(tx, "a", "1")
		w.ExpectNotes()
		tx.RuleOutNotes()
		if _, err := tx.Commit(w.Context()); !errors.Is(err, ErrConflict) || !tx.MayNote() {
			w.Errorf("the commit gave %v, and MayNote %t", err, tx.MayNote())
		}
	})
}
