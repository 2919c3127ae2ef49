package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Each worker claims the first free job and works on it for 100 ms, and another begins every 30 ms. So
// somebody always has the front of the queue locked, which is where an urgent job is being inserted.
func TestOverlappingWorkersPostponeAnInsertOnlyForAWhile(t *testing.T) {
	inWorld(t, func(w *world) {
		const jobs = 80
		for i := range jobs {
			w.set(loadKey(i), "job")
		}
		producer, began := w.Begin(Options{}), time.Now()

		conflicts := make(chan bool, jobs)
		for i := range jobs {
			time.AfterFunc(time.Duration(i)*30*ms, func() { conflicts <- w.workOnAJob() != nil })
		}
		time.Sleep(ms)
		w.put(producer, "a", "urgent")
		w.commit(producer)
		if waited := time.Since(began); waited < time.Second || waited > 1500*ms {
			w.Errorf("the insert took %v", waited)
		}
		failed := 0
		for range jobs {
			if <-conflicts {
				failed++
			}
		}
		if failed > 4 { // those who were at work when the insert could be postponed no longer
			w.Errorf("%d workers lost their jobs", failed)
		}
	})
}

func (w *world) workOnAJob() error {
	t := w.Begin(Options{})
	defer t.Abort()
	it := t.Scan(w.Context(), kv.Span{}, kv.Ascending, claiming)
	defer it.Close()
	if !it.Next() {
		return it.Err()
	}
	time.Sleep(100 * ms)
	if err := t.Delete(w.Context(), it.Key()); err != nil {
		return err
	}
	_, err := t.Commit(w.Context())
	return err
}

func TestAProducerAndAWorkerWithALongJobBothCommitAtOnce(t *testing.T) {
	for _, jobs := range []int{1, 1000} {
		inWorld(t, func(w *world) {
			w.set("d", "job")
			producer, worker := w.Begin(Options{}), w.Begin(Options{})
			defer worker.Abort()
			for i := range jobs {
				w.put(producer, fmt.Sprint("a", i), "new")
				w.put(producer, fmt.Sprint("e", i), "new")
			}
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
}

func TestSkipLockedShowsAnOwnInsertWhoseLockWasTakenInAStall(t *testing.T) {
	inWorld(t, func(w *world) {
		producer, other := w.Begin(Options{}), w.Begin(Options{})
		defer producer.Abort()
		defer other.Abort()
		w.put(producer, "a", "new")
		time.AfterFunc(ms, func() { other.Lock(w.Context(), kv.Span{}, Access{Mode: Share, Explicit: true}) })
		stallFor(w.Context(), producer, time.Second)

		if got, err := producer.Get(w.Context(), []byte("a"), claiming); got == nil || w.claimAll(producer) != 1 {
			w.Errorf("it skipped its own row: %v", err)
		}
	})
}

var claiming = Access{Mode: Update, Explicit: true, Wait: SkipLocked}

func (w *world) claimAll(t *Txn) (claimed int) {
	for it := t.Scan(w.Context(), kv.Span{}, kv.Ascending, claiming); it.Next(); {
		claimed++
	}
	return claimed
}
