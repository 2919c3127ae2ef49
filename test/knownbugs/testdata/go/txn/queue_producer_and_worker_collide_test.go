package txn

import (
	"testing"
	"time"
)

// In InnoDB the worker passes over the uncommitted job, and neither transaction waits or fails.
func TestKnownBugAProducerAndAWorkerWithALongJobBothCommitAtOnce(t *testing.T) {
	// Shows as: the worker got conflict
	inWorld(t, func(w *world) {
		w.set("d", "job")
		producer, worker := w.Begin(Options{}), w.Begin(Options{})
		defer worker.Abort()
		w.put(producer, "a", "new")
		w.claimAll(worker)

		began := time.Now()
		if _, err := producer.Commit(w.Context()); err != nil || time.Since(began) > time.Second {
			w.Errorf("the producer's commit took %v: %v", time.Since(began), err)
		}
		err := worker.Delete(w.Context(), []byte("d"))
		if err == nil {
			_, err = worker.Commit(w.Context())
		}
		if err != nil {
			w.Errorf("the worker got %v", err)
		}
	})
}
