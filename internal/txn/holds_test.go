package txn

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// useRows is a statement that locks each key in a transaction of its own, as a procedure does under autocommit.
func (w *world) useRows(hold *Hold, each time.Duration, keys ...string) {
	for _, key := range keys {
		tx := w.Begin(Options{})
		tx.Advise(Statement{Holding: hold.Urgency()})
		w.get(tx, key, Access{Mode: Update, Explicit: true})
		time.Sleep(each)
		tx.Abort()
	}
}

func TestAMoveDoesNotWaitForTheBacklogBeforeAHold(t *testing.T) {
	inWorld(t, func(w *world) {
		const each = 100 * time.Millisecond
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 100 {
			clients.Go(func() { w.useRows(nil, each, "a") })
			clients.Go(func() { w.useRows(nil, each, "b") })
		}
		synctest.Wait()
		hold := w.Hold()
		clients.Go(func() {
			defer hold.Release()
			w.useRows(hold, each, "a", "b")
		})
		time.Sleep(10 * each)
		if !w.Held() {
			w.Errorf("it passed the others, though no move was waiting")
		}
		began := time.Now()
		if err := w.AwaitHolds(w.Context()); err != nil || time.Since(began) > 4*each {
			w.Errorf("the move waited for %v: %v", time.Since(began), err)
		}
	})
}

func TestHoldsThatLoopDoNotKeepARowToThemselves(t *testing.T) {
	inWorld(t, func(w *world) {
		const each = 100 * time.Millisecond
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 3 {
			hold := w.Hold()
			clients.Go(func() {
				defer hold.Release()
				for range hurryLimit / each {
					w.useRows(hold, each, "a")
				}
			})
		}
		clients.Go(func() { w.AwaitHolds(w.Context()) })
		synctest.Wait()
		began := time.Now()
		w.useRows(nil, 0, "a")
		if time.Since(began) > hurryLimit+4*each {
			w.Errorf("another client waited for %v", time.Since(began))
		}
	})
}

func TestAMoveDoesNotWaitForTheBacklogBeforeTheHolderOfAHoldsRow(t *testing.T) {
	inWorld(t, func(w *world) {
		const each = 100 * time.Millisecond
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 100 {
			clients.Go(func() { w.useRows(nil, each, "b") })
			clients.Go(func() { w.useRows(nil, each, "c") })
		}
		synctest.Wait()
		clients.Go(func() {
			tx := w.Begin(Options{})
			defer tx.Abort()
			for _, key := range []string{"a", "b", "c"} {
				w.get(tx, key, explicit)
			}
		})
		synctest.Wait()
		hold := w.Hold()
		clients.Go(func() {
			defer hold.Release()
			w.useRows(hold, 0, "a")
		})
		synctest.Wait()
		began := time.Now()
		if err := w.AwaitHolds(w.Context()); err != nil || time.Since(began) > 4*each {
			w.Errorf("the move waited for %v: %v", time.Since(began), err)
		}
	})
}

func TestAMoveWaitsOutABacklogOfHoldsButNotALongOne(t *testing.T) {
	for holds, each := range map[int]time.Duration{500: 100 * ms, 3: time.Minute} {
		inWorld(t, func(w *world) {
			var clients sync.WaitGroup
			defer clients.Wait()
			for range holds {
				hold := w.Hold()
				clients.Go(func() {
					defer hold.Release()
					w.useRows(hold, each, "a")
				})
			}
			defer w.RefuseHolds()()
			if err := w.DrainHolds(w.Context(), 10*time.Second); (err == nil) != (each < time.Second) {
				w.Errorf("with %d holds of %v: %v", holds, each, err)
			}
		})
	}
}
