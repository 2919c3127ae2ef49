package txn

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/contention"
)

// digits is the format of values whose one part is a digit.
type digits struct{}

func (digits) Rebase(_ Parts, before, after, current kv.Value) kv.Value {
	return kv.NewValue([]byte{current.Data()[0] + after.Data()[0] - before.Data()[0]})
}

func (w *world) addOne(t *Txn, key []byte) {
	before, err := t.Get(w.Context(), key, Access{Mode: Update})
	w.must(err)
	after := kv.NewValue([]byte{before.Data()[0] + 1})
	w.must(t.Change(w.Context(), key, after, AllParts&^Part(0), false))
	w.must(t.Note(w.Context(), Note{Subject: key, Key: key, Before: before, After: after}))
	t.Incremented(key, Part(0), digits{})
}

// overtaken returns a transaction that has added one to a counter of 5, as another has since.
func (w *world) overtaken() *Txn {
	w.set("n", "5")
	slow, quick := w.Begin(Options{}), w.Begin(Options{})
	contention.ForceOptimism(&slow.scheduler)
	w.addOne(slow, []byte("n"))
	w.addOne(quick, []byte("n"))
	w.commit(quick)
	slow.BeginStatement()
	return slow
}

func TestTheNoteOfAnIncrementHasTheValuesAtItsCommit(t *testing.T) {
	inWorld(t, func(w *world) {
		w.commit(w.overtaken())
		if got, _ := w.logged(); !slices.Equal(got, []string{"n:5>6", "n:6>7"}) {
			w.Errorf("the log has %q", got)
		}
	})
}

func TestAnOutdatedSumIsNeverRead(t *testing.T) {
	for name, read := range map[string]func(*Txn) (kv.Value, error){
		"Get":  func(tx *Txn) (kv.Value, error) { return tx.Get(noWait, []byte("n"), Access{}) },
		"Peek": func(tx *Txn) (kv.Value, error) { return tx.Peek(noWait, []byte("n")) },
		"Scan": func(tx *Txn) (kv.Value, error) {
			it := tx.Scan(noWait, kv.Span{}, kv.Ascending, Access{})
			it.Next()
			return it.Value(), it.Err()
		},
	} {
		inWorld(t, func(w *world) {
			tx := w.overtaken()
			defer tx.Abort()
			if got, err := read(tx); !errors.Is(err, ErrConflict) {
				w.Errorf("%s gives %q, %v", name, got, err)
			}
		})
	}
}

func TestAChangeIsAConflictUnlessEveryReadIgnoredItsParts(t *testing.T) {
	for _, second := range []Parts{Part(0) | Part(1), Part(1)} {
		inWorld(t, func(w *world) {
			w.set("n", "5")
			reader, writer := w.Begin(Options{}), w.Begin(Options{})
			defer reader.Abort()
			for _, ignored := range []Parts{AllParts, second} {
				_, err := reader.Get(w.Context(), []byte("n"), Access{Ignored: ignored})
				w.must(err)
			}
			w.put(reader, "other", "")
			w.addOne(writer, []byte("n"))
			w.commit(writer)
			if _, err := reader.Commit(w.Context()); (err == nil) != (second&Part(0) != 0) {
				w.Errorf("having ignored %b, the commit gives %v", second, err)
			}
		})
	}
}

func TestTheStatementsOfASaleAllocateLittle(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("photo", "1", "account", "1")
		ctx, sum := w.Context(), value("2")
		keys := [][]byte{[]byte("photo"), []byte("account"), []byte("licence")}
		allocations := testing.AllocsPerRun(1000, func() {
			tx := w.Begin(Options{LockTimeout: time.Minute, StoreTimeout: time.Minute})
			defer tx.Abort()
			for _, key := range keys {
				tx.BeginStatement()
				tx.Savepoint()
				_, err := tx.Get(ctx, key, Access{Mode: Update})
				if err := errors.Join(err, tx.Put(ctx, key, sum), tx.EndStatement(ctx), tx.ConfirmShown(ctx)); err != nil {
					w.Fatal(err)
				}
			}
		})
		if allocations > 9 { // 7, but under the race detector a sync.Pool drops a quarter of what it is given
			w.Errorf("they make %v allocations", allocations)
		}
	})
}
