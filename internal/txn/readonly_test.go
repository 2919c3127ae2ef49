package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A restore to any time after a commit's own includes it, however long it then took to reach the store.
func TestNoReaderSeesTheStateBeforeACommitThatHasItsTime(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", "1", "b", "1", "c", "1")
		w.setLatency(time.Second)
		writer := w.Begin(Options{Asynchronous: true})
		w.must(writer.Change(w.Context(), []byte("b"), value("2"), Part(0), false))
		w.commit(writer)

		reader := w.Begin(Options{ReadOnly: true, StoreTimeout: 100 * ms})
		defer reader.Abort()
		scan := func(dir kv.Direction, limit int) string {
			it := reader.Scan(w.Context(), kv.Span{}, dir, Access{})
			defer it.Close()
			return drain(it, limit)
		}
		began := time.Now()
		w.get(reader, "b", Access{Unused: AllParts &^ Part(0)})
		got := w.get(reader, "a", Access{}) + " " + scan(kv.Ascending, 1) + " " + scan(kv.Descending, 1)
		w.must(reader.Confirm(w.Context()))
		if got != "1 a=1 c=1" || time.Since(began) != 0 {
			t.Errorf("reading what the commit left alone gave %s, after %v", got, time.Since(began))
		}

		if v, err := reader.Get(w.Context(), []byte("b"), Access{}); !errors.Is(err, base.ErrNoLease) {
			t.Errorf("while the commit was on its way, its key had %q, with error %v", v.Data(), err)
		}
		it := reader.Scan(w.Context(), parseSpan("b-c"), kv.Ascending, Access{})
		if it.Next() || it.Err() == nil {
			t.Error("while the commit was on its way, a scan passed its key")
		}
		it.Close()
		time.Sleep(time.Second)
		if got := scan(kv.Ascending, -1); got != "a=1 b=2 c=1" {
			t.Errorf("once it was durable, a scan gave %s", got)
		}
	})
}

func TestAReaderWaitsForADeletionThatHasItsTime(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", "1")
		w.setLatency(time.Second)
		writer := w.Begin(Options{Asynchronous: true})
		w.must(writer.Delete(w.Context(), []byte("a")))
		commit, err := writer.Commit(w.Context())
		w.must(err)
		reader := w.Begin(Options{ReadOnly: true})
		defer reader.Abort()
		if got := drain(reader.Scan(w.Context(), kv.Span{}, kv.Ascending, Access{}), -1); got != "none" || w.db.Visible() < commit.Seq {
			t.Errorf("a scan gave %s, with commit %d durable of %d", got, w.db.Visible(), commit.Seq)
		}
	})
}

func TestAScanWaitsForJustTheCommitsThatItPasses(t *testing.T) {
	key := func(i int) []byte { return []byte{'k', byte(i)} }
	changes := map[string]func(*Txn) error{
		"put":        func(tx *Txn) error { return tx.Put(noWait, key(20), value("new")) },
		"clear":      func(tx *Txn) error { return tx.Clear(noWait, kv.Span{Start: key(10), End: key(40)}) },
		"one delete": func(tx *Txn) error { return tx.Delete(noWait, key(20)) },
		"many deletes": func(tx *Txn) (err error) {
			for i := 10; i < 40 && err == nil; i++ {
				err = tx.Delete(noWait, key(i))
			}
			return err
		},
	}
	for name, change := range changes {
		for variant := range 4 {
			inWorld(t, func(w *world) {
				for i := range 50 {
					w.set(string(key(i)), "old")
				}
				w.setLatency(100 * time.Millisecond)
				_, err := w.Manager.Run(w.Context(), Options{Asynchronous: true}, change)
				w.must(err)
				tx := w.Begin(Options{ReadOnly: variant < 2})
				defer tx.Abort()
				it := tx.Scan(w.Context(), kv.Span{}, []kv.Direction{kv.Ascending, kv.Descending}[variant%2], Access{})
				for _, steps := range []int{5, 50} {
					for i := 0; i < steps && it.Next(); i++ {
					}
					w.must(tx.ConfirmShown(w.Context()))
					if waited := w.db.Visible() == w.db.Last().Seq; waited != (steps == 50) {
						w.Errorf("%s, variant %d: after %d steps, waited = %v", name, variant, steps, waited)
					}
				}
			})
		}
	}
}
