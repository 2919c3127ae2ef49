package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/txn/contention"
)

func TestAWaitForALockCountsAgainstTheWaitForAdmission(t *testing.T) {
	inWorld(t, func(w *world) {
		const timeout = contention.RoundTime / 2 // so no ticket lapses
		holder, waiter := w.Begin(Options{}), w.Begin(Options{LockTimeout: timeout})
		defer waiter.Abort()
		forUpdate := Access{Mode: Update, Explicit: true}
		w.get(holder, "a", forUpdate)
		time.AfterFunc(timeout*3/4, func() {
			contention.StartAdmissionControl(&w.contention)
			for range contention.FirstTickets {
				contention.TakeTicket(w.Context(), &w.contention)
			}
			holder.Abort()
		})
		began := time.Now()
		w.get(waiter, "a", forUpdate)
		if waited := time.Since(began); waited != timeout {
			w.Errorf("it waited for %v, with a timeout of %v", waited, timeout)
		}
	})
}

func TestWhoDoesNotWaitBehindABacklogForAdmission(t *testing.T) {
	inWorld(t, func(w *world) {
		contention.StartAdmissionControl(&w.contention)
		for range 100 * contention.FirstTickets {
			go contention.TakeTicket(w.Context(), &w.contention)
		}
		synctest.Wait()
		retry, holding := w.Begin(Options{Restarts: 1}), w.Begin(Options{})
		holding.Advise(Statement{Holding: new(Hold).Urgency()})
		for _, tx := range []*Txn{retry, holding} {
			defer tx.Abort()
			began := time.Now()
			w.get(tx, "a", Access{})
			if waited := time.Since(began); waited > 2*contention.RoundTime {
				w.Errorf("one that is a retry (%t) waited for %v", tx == retry, waited)
			}
		}
	})
}

func TestAMoveDoesNotWaitForItsHoldsToBeAdmitted(t *testing.T) {
	inWorld(t, func(w *world) {
		contention.StartAdmissionControl(&w.contention)
		for range 100 * contention.FirstTickets {
			go contention.TakeTicket(w.Context(), &w.contention)
		}
		synctest.Wait()
		for range 100 {
			hold := w.Hold()
			go func() {
				defer hold.Release()
				w.useRows(hold, 0, "a", "b")
			}()
		}
		synctest.Wait()
		began := time.Now()
		if err := w.AwaitHolds(w.Context()); err != nil || time.Since(began) >= contention.RoundTime {
			w.Errorf("the move waited for %v: %v", time.Since(began), err)
		}
	})
}
