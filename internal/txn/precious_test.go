package txn

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/engine/kv"
)

func TestAFinishedJobDoesNotLoseADeadlockToAWriterAtItsGuard(t *testing.T) {
	inWorld(t, func(w *world) {
		statement, writer := w.Begin(Options{}), w.Begin(Options{})
		defer statement.Abort()
		statement.Precious()
		w.get(statement, "guard", Access{Mode: Update, Explicit: true})
		w.get(writer, "entry", Access{Mode: Share})
		waited := make(chan error, 1)
		go func() {
			defer writer.Abort()
			waited <- writer.AwaitUnlocked(w.Context(), kv.Point([]byte("guard")))
		}()
		synctest.Wait()
		if err := statement.Lock(w.Context(), kv.Point([]byte("entry")), Access{Mode: Update}); err != nil {
			w.Errorf("the job's statement got %v", err)
		} else if err := <-waited; !errors.Is(err, ErrDeadlock) {
			w.Errorf("the writer got %v", err)
		}
	})
}
