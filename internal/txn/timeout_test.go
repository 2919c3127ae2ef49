package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/txn/contention"
)

func TestWaitsThatAClientCannotSeeCountAgainstItsLockTimeout(t *testing.T) {
	const timeout = 80 * ms
	for name, hiddenWait := range map[string]func(*world, *Txn){
		"admission": func(w *world, _ *Txn) {
			contention.StartAdmissionControl(&w.contention)
			for range contention.FirstTickets {
				contention.TakeTicket(w.Context(), &w.contention)
			}
		},
		"an attempt that restarts": func(w *world, tx *Txn) {
			brief := w.Begin(Options{})
			w.get(brief, "b", Access{Mode: Update, Explicit: true})
			time.AfterFunc(timeout*3/4, brief.Abort)
			w.get(tx, "b", Access{Mode: Update, Explicit: true})
			tx.Restart()
		},
	} {
		inWorld(t, func(w *world) {
			holder, tx := w.Begin(Options{}), w.Begin(Options{LockTimeout: timeout})
			defer holder.Abort()
			defer tx.Abort()
			w.get(holder, "a", Access{Mode: Update, Explicit: true})
			began := time.Now()
			hiddenWait(w, tx)
			for statement := range 2 {
				_, err := tx.Get(w.Context(), []byte("a"), Access{Mode: Update, Explicit: true})
				if waited := time.Since(began); !errors.Is(err, ErrLockTimeout) || waited < timeout || waited > timeout*11/10 {
					w.Errorf("%s: statement %d got %v after %v", name, statement, err, waited)
				}
				tx.Idle()
				began = time.Now()
			}
		})
	}
}
