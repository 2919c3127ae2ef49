package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/txn/contention"
)

func loadKey(i int) string { return fmt.Sprintf("k%04d", i) }

func (w *world) load(t *Txn, rows int) {
	for i := range rows {
		w.get(t, loadKey(i), forUpdate)
		w.put(t, loadKey(i), "loaded")
	}
}

func TestBulkInsertHoldsAllItsRowsOnceItsStatementEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		const rows = 2*contention.LocksPerBatch + 50
		loader, other := w.Begin(Options{}), w.Begin(Options{})
		defer other.Abort()
		w.load(loader, rows)
		w.must(loader.EndStatement(w.Context()))
		for i := range rows {
			if _, err := other.Get(w.Context(), []byte(loadKey(i)), Access{Mode: Share, Wait: NoWait}); !errors.Is(err, ErrLocked) {
				w.Fatalf("row %d: got %v, want it locked", i, err)
			}
		}
		w.commit(loader)
	})
}

func TestBulkInsertWaitsForAnotherWhoInsertsTheSameKey(t *testing.T) {
	inWorld(t, func(w *world) {
		const rows = 2 * contention.BulkInsertThreshold
		loader, other := w.Begin(Options{LockTimeout: time.Second}), w.Begin(Options{})
		defer loader.Abort()
		w.put(other, loadKey(rows-1), "other")

		start := loader.Savepoint()
		w.load(loader, rows)
		if err := loader.EndStatement(w.Context()); !errors.Is(err, ErrLockTimeout) {
			w.Fatalf("got %v, want a timeout", err)
		}
		loader.RollbackTo(start)
		loader.Refresh()
		w.must(loader.EndStatement(w.Context())) // the next statement does not inherit the wait

		w.load(loader, rows)
		time.AfterFunc(time.Second/2, func() { w.commit(other) })
		if err := loader.EndStatement(w.Context()); !errors.Is(err, ErrConflict) {
			w.Fatalf("got %v, want a conflict", err)
		}
		time.Sleep(time.Second)
	})
}

func TestBulkInsertThatCommitsAtOnceLocksOnlyIfItMust(t *testing.T) {
	inWorld(t, func(w *world) {
		const rows = 2*contention.LocksPerBatch + 50
		loader, other := w.Begin(Options{OneShot: true}), w.Begin(Options{})
		defer loader.Abort()
		w.load(loader, rows)
		w.must(loader.EndStatement(w.Context()))
		if n := w.Stats().Locks.Spans; n > contention.BulkInsertThreshold {
			w.Errorf("it holds %d locks", n)
		}

		// Another was told that it has the key, so the bulk insert must not commit over it.
		w.get(other, loadKey(rows-1), forUpdate)
		w.put(other, loadKey(rows-1), "other")
		time.AfterFunc(time.Second, func() { w.commit(other) })
		if _, err := loader.Commit(w.Context()); !errors.Is(err, ErrConflict) {
			w.Errorf("got %v, want a conflict", err)
		}
		time.Sleep(2 * time.Second)
	})
}

// Large commits and large read sets each take their own path through validation.
func TestConflictIsFoundWhateverTheSizes(t *testing.T) {
	for _, reads := range []int{1, 300} {
		for _, writes := range []int{1, 300} {
			for _, meet := range []bool{false, true} {
				inWorld(t, func(w *world) {
					reader := w.Begin(Options{})
					defer reader.Abort()
					for i := range reads {
						w.get(reader, loadKey(2*i), Access{})
					}
					var pairs []string
					for i := range writes {
						pairs = append(pairs, loadKey(2*i+1), "between")
					}
					if meet {
						pairs = append(pairs, loadKey(reads/2*2), "read")
					}
					w.set(pairs...)
					if reader.valid() == meet {
						w.Errorf("%d reads, %d writes, meeting=%v: valid=%v", reads, writes, meet, meet)
					}
				})
			}
		}
	}
}
