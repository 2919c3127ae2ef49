package txn

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/txn/contention"
)

// buy has n transactions lock a row and change it, and returns how long the last waited for the lock.
func (w *world) buy(n int, key string) (wait func() time.Duration) {
	var buyers sync.WaitGroup
	start, waits := time.Now(), make(chan time.Duration, n)
	for i := range n {
		buyers.Go(func() {
			t := w.Begin(Options{})
			w.get(t, key, explicit)
			waits <- time.Since(start)
			w.put(t, key, fmt.Sprint("buyer", i))
			w.commit(t)
		})
	}
	return func() (longest time.Duration) {
		buyers.Wait()
		for range n {
			longest = max(longest, <-waits)
		}
		return longest
	}
}

func TestCommitLetsGoOfALockedRowRatherThanUploadWithIt(t *testing.T) {
	for _, c := range []struct {
		name          string
		opts          Options
		imageKey      string
		buyers        int
		upload, waits time.Duration // the buyers wait for about this long
		want          error
	}{
		{"a crowd", Options{GivesWay: true}, "image", contention.MinCrowd, 300 * ms, 0, ErrConflict},
		{"one waiter", Options{GivesWay: true}, "image", 1, 300 * ms, 300 * ms, nil},
		{"one waiter, and a slow upload", Options{GivesWay: true}, "image", 1, 3000 * ms, contention.GiveWayTimeout, ErrConflict},
		{"a retry", Options{GivesWay: true, Wary: true}, "image", contention.MinCrowd, 300 * ms, 300 * ms, nil},
		{"the row is the image's", Options{GivesWay: true}, "row", contention.MinCrowd, 300 * ms, 300 * ms, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.set("row", "0")
				w.setLatency(c.upload)
				txn, image := w.Begin(c.opts), noise(1000)
				w.get(txn, "row", explicit)
				w.must(putImage(w.Context(), txn, c.imageKey, image))
				wait := w.buy(c.buyers, "row")
				_, err := txn.Commit(w.Context())
				if waited := wait(); !errors.Is(err, c.want) || waited < c.waits || waited > c.waits+2*contention.CrowdPoll {
					w.Fatalf("got %v, and others waited %v", err, waited)
				}
				if err == nil {
					return
				}
				w.setLatency(0)
				ref := txn.uploads[0].Ref
				txn.Restart()
				w.get(txn, "row", explicit)
				w.must(putImage(w.Context(), txn, c.imageKey, image))
				if len(txn.uploads) != 1 || txn.uploads[0].Ref.ID != ref.ID {
					w.Error("the replay sent the image again")
				}
				w.commit(txn)
				w.wantImage(w.Begin(Options{}), c.imageKey, image)
			})
		})
	}
}

// An upload this slow is hedged, and may then take a second trip to read back the copy that won.
// So the buyers' wait is compared with the upload's own end.
func TestByDefaultLocksLastUntilTheUploadEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("row", "0")
		w.setLatency(1900 * ms)
		txn, start := w.Begin(Options{}), time.Now()
		w.get(txn, "row", explicit)
		w.must(putImage(w.Context(), txn, "image", noise(1000)))
		upload, uploaded := txn.uploads[0], make(chan time.Duration, 1)
		go func() {
			_ = upload.Wait(w.Context()) // Commit reports any failure
			uploaded <- time.Since(start)
		}()
		wait := w.buy(contention.MinCrowd, "row")
		w.commit(txn)
		if waited, took := wait(), <-uploaded; took <= contention.GiveWayTimeout || waited < took || waited > took+2*contention.CrowdPoll {
			w.Errorf("others waited %v for an upload of %v", waited, took)
		}
	})
}

func TestAWaitForMemoryHoldsUpNobody(t *testing.T) {
	noMemory := func(ctx context.Context) error {
		defer base.Stall(ctx)()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Minute):
			return nil
		}
	}
	inWorld(t, func(w *world) {
		w.set("row", "0")
		locker := w.Begin(Options{})
		w.get(locker, "row", explicit)
		w.must(locker.AwaitMemory(w.Context(), noMemory)) // nobody else wants the row yet
		wait := w.buy(contention.MinCrowd, "row")
		if err := locker.AwaitMemory(w.Context(), noMemory); err != ErrHoldingUp {
			w.Errorf("got %v", err)
		}
		if w.Stats().Locks.Waiting != contention.MinCrowd {
			w.Error("the lock was taken from a client that is still using it")
		}
		locker.Abort()
		if waited := wait(); waited > 2*contention.CrowdPoll {
			w.Errorf("others waited %v for an explicit lock", waited)
		}

		writer := w.Begin(Options{})
		defer writer.Abort()
		w.put(writer, "row", "1")
		wait = w.buy(1, "row")
		w.must(writer.AwaitMemory(w.Context(), noMemory))
		if waited := wait(); waited > 0 {
			w.Errorf("another waited %v for an implicit lock", waited)
		}
	})
}

func TestUploadsAreRefusedWhileManyAreOverdue(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("row", "0")
		w.setLatency(contention.OverdueAfter + 500*ms)
		var uploaders sync.WaitGroup
		for i := range contention.MaxOverdue {
			uploaders.Go(func() {
				txn := w.Begin(Options{})
				w.must(putImage(w.Context(), txn, fmt.Sprint("image", i), noise(1000)))
				w.commit(txn)
			})
		}
		begun, late := w.Begin(Options{}), w.Begin(Options{})
		w.upload(begun, noise(1000))
		time.Sleep(contention.OverdueAfter + ms)
		w.upload(begun, noise(1000)) // or its first would be wasted
		if _, err := late.Upload(w.Context(), noise(1000)); err != ErrUploadBacklog {
			w.Errorf("got %v", err)
		}
		uploaders.Wait()
		w.upload(late, noise(1000))
		begun.Abort()
		late.Abort()
	})
}

func TestAnUploadWithNoMemoryLetsGoOfALockedRow(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("row", "0")
		cfg := w.env().EnvConfig
		cfg.UploadBytes = 1000
		w.reopen(db.NewEnv(cfg), dbtest.Unpaced())
		txn := w.Begin(Options{GivesWay: true})
		defer txn.Abort()
		w.get(txn, "row", explicit)
		w.setLatency(300 * ms)
		w.upload(txn, noise(1000))
		wait := w.buy(contention.MinCrowd, "row")
		_, err := txn.Upload(w.Context(), noise(1000))
		if waited := wait(); err != ErrGaveWay || waited > 2*contention.CrowdPoll || len(txn.uploads) != 2 {
			w.Errorf("got %v with %d uploads, and others waited %v", err, len(txn.uploads), waited)
		}
	})
}
