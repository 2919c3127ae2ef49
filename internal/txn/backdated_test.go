package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

type clockAhead struct{ clock.Clock }

func (c clockAhead) Wall() time.Time { return c.Clock.Wall().Add(200 * ms) }

func TestANewOwnersClockDoesNotPutACommitBeforeASnapshot(t *testing.T) {
	inWorld(t, func(w *world) {
		asked := time.Now()
		time.Sleep(ms)
		w.set("a", "later")
		time.Sleep(10 * time.Second)
		afterwards, env := time.Now(), w.env()
		env.Clock = clockAhead{env.Clock}
		w.reopen(env, dbtest.Unpaced())

		for at, want := range map[time.Time]error{asked: errSnapshotGone, afterwards: nil} {
			reader := w.Begin(Options{ReadOnly: true, Backdating: Backdating{At: at}})
			if got, err := reader.Get(w.Context(), []byte("a"), Access{}); !errors.Is(err, want) {
				w.Errorf("got %q and %v, want %v", got, err, want)
			}
			reader.Abort()
		}
	})
}
