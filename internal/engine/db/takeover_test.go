package db_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func TestCrashLosesNothingAcknowledged(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Hostile())
		opts := db.Options{CheckpointBytes: 32 << 10, MergeEvery: time.Second}
		for round, node := range []string{"a", "b", "c", "d"} {
			d := w.open(node, opts)
			if got := len(w.contents(d)); got != round*1500 {
				w.Fatalf("%s recovered %d keys, want %d", node, got, round*1500)
			}
			w.load(d, node, 1500, 2*time.Millisecond, "value")
			d.Abort()
		}
	})
}

// The hazard: a paused writer wins a name that has been collected.
func TestZombieIsRefusedAfterItsLogIsDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		zombie := w.open("a", db.Options{MergeEvery: 24 * time.Hour, CheckpointEvery: 24 * time.Hour})
		w.commit(zombie, set("before", ""))
		time.Sleep(time.Minute) // or its closing segment would meet a seal
		successor := w.open("b", db.Options{})
		w.commit(successor, set("after", ""))
		time.Sleep(time.Hour)
		w.must(zombie.Err())
		for _, entry := range w.stored("log/00000001") {
			if entry.Bytes > 20 {
				w.Errorf("segment %s was not deleted", entry.Name)
			}
		}

		_, err := zombie.Commit(w.Context(), set("zombie", ""))
		if !errors.Is(err, base.ErrNotCommitted) || !errors.Is(err, base.ErrFenced) {
			w.Errorf("the zombie's commit gave %v", err)
		}
		<-zombie.Done()
		w.wantKeys(w.open("c", db.Options{}), "after", "before")
	})
}

func TestLeaseEndsBeforeSuccessorServes(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.open("a", db.Options{Lease: time.Minute})
		w.commit(old, set("k", ""))
		w.store.SetOutage("a", simstore.BlackHole)
		w.must(old.Confirm(w.Context(), 1))

		// One successor dies after sealing. The next inherits its wait.
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		if _, err := db.Open(ctx, w.env("b"), w.id, db.Options{}); err == nil {
			w.Fatal("opened within the old lease")
		}
		w.open("c", db.Options{})

		ctx, cancel = context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		if err := old.Confirm(ctx, 1); !errors.Is(err, base.ErrNoLease) {
			w.Errorf("the old writer's read gave %v", err)
		}
	})
}

func TestSuccessorCatchesARunningWriterBehindBlindListings(t *testing.T) {
	inWorld(t, func(w *world) {
		faults := simstore.Typical()
		faults.StaleListings = simstore.Fixed(time.Hour)
		w.store.SetFaults(faults)
		old := w.open("a", db.Options{MergeEvery: time.Hour, CheckpointEvery: time.Hour})
		go func() {
			for ; old.Err() == nil; time.Sleep(400 * time.Microsecond) {
				go old.Commit(w.Context(), set("k", ""))
			}
		}()
		time.Sleep(10 * time.Second)

		start := time.Now()
		successor := w.open("b", db.Options{})
		if took := time.Since(start); took > 6*time.Second {
			w.Errorf("takeover took %v", took)
		}
		<-old.Done()
		if acknowledged, got := old.Stats().Durable, successor.Stats().Durable; got < acknowledged {
			w.Errorf("recovered %d commits of %d", got, acknowledged)
		}
	})
}

func TestHandoverNeitherSealsNorWaits(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.open("a", db.Options{Lease: time.Minute})
		w.commit(old, set("k", ""))
		w.must(old.Close(w.Context()))
		if err := old.Confirm(w.Context(), 0); !errors.Is(err, base.ErrClosed) {
			w.Errorf("a read after Close gave %v", err)
		}

		start := time.Now()
		successor := w.open("b", db.Options{})
		if took, slots := time.Since(start), len(w.stored("log")); took > time.Second || slots != 1 {
			w.Errorf("open took %v and left %d slots", took, slots)
		}
		w.wantKeys(successor, "k")
	})
}

type slowClock struct{ clock.Clock }

func (c slowClock) Wall() time.Time { return c.Clock.Wall().Add(-time.Hour) }

// The hazard: the clock goes backwards across a failover.
func TestCommitTimesRiseAcrossTakeovers(t *testing.T) {
	inWorld(t, func(w *world) {
		last := w.commit(w.open("a", db.Options{}), set("k", ""))
		for _, checkpoint := range []bool{false, true, false} {
			env := w.env("b")
			env.Clock = slowClock{env.Clock}
			d := w.openIn(env, db.Options{})
			next := w.commit(d, set("k", ""))
			if next.Seq != last.Seq+1 || next.Time <= last.Time {
				w.Errorf("%v follows %v", next, last)
			}
			last = next
			if checkpoint {
				w.must(d.Checkpoint(w.Context()))
			}
		}
	})
}

// The hazard: recovery meets a gap, or a truncated object, and carries on.
func TestCorruptedLogIsAnErrorThatNamesIt(t *testing.T) {
	for _, kind := range []string{"log/00000001", "archive", "manifest"} {
		for _, how := range []string{"missing", "truncated"} {
			if kind == "manifest" && how == "missing" {
				continue // cannot be told from one that was never created
			}
			t.Run(kind+" "+how, func(t *testing.T) {
				inWorld(t, func(w *world) {
					d := w.open("a", db.Options{})
					for _, key := range []string{"a", "b", "c"} {
						w.commit(d, set(key, ""))
					}
					if kind == "archive" {
						time.Sleep(15 * time.Second)
					}
					d.Abort()

					name := w.stored(kind)[0].Name
					data, err := w.objects.Get(w.Context(), name, objstore.Range{})
					w.must(err)
					w.must(w.objects.Put(w.Context(), name, data[:len(data)-1]))
					if how == "missing" {
						w.must(w.objects.Delete(w.Context(), []string{name}))
					}
					_, err = db.Open(w.Context(), w.env("b"), w.id, db.Options{})
					if corruption := new(*base.CorruptionError); !errors.As(err, corruption) || !strings.Contains(err.Error(), name) {
						w.Errorf("open gave %v, want damage to %s", err, name)
					}
				})
			})
		}
	}
}

// The hazard: a node decides to take over, and another does so first.
func TestAGuardSeesEveryClaimThatWouldBeReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		openAs := func(node string, guard db.Guard) (*db.DB, error) {
			env := w.env(node)
			env.Owner = node
			return db.OpenGuarded(w.Context(), env, w.id, db.Options{}, guard)
		}
		dead, err := openAs("a", nil)
		w.must(err)
		dead.Abort()

		var successor *db.DB
		errServed := errors.New("b serves it")
		_, err = openAs("c", func(_ context.Context, claim db.Claim) (err error) {
			if claim.Owner == "b" {
				return errServed
			}
			if successor == nil {
				successor, err = openAs("b", nil)
			}
			return err
		})
		if !errors.Is(err, errServed) {
			w.Errorf("the slower successor got %v", err)
		}
		defer successor.Abort()
		w.commit(successor, set("k", ""))
	})
}
