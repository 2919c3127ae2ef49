package txn

import (
	"testing"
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
