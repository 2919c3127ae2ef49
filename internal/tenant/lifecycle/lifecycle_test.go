package lifecycle_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

const retention = 4 * time.Hour

func run(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(func() { store.Close() })
		store.SetFaults(simstore.Typical())
		env := dbtest.NewEnv(t, store.Bucket("node"))
		env.Clock = &skewed{Clock: env.Clock}
		test(newRig(t, env, db.Options{}, retention))
	})
}

func (r *rig) say(name, word string) base.Timestamp {
	r.t.Helper()
	commit, err := r.open(name).Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue([]byte(word))}}})
	r.must(err)
	return commit.Time
}

func (r *rig) says(name, want string) {
	r.t.Helper()
	s, err := r.open(name).Snapshot()
	r.must(err)
	defer s.Close()
	if got, err := s.Get(r.ctx, []byte("k")); err != nil || string(got.Data()) != want {
		r.t.Errorf("%s says %q, not %q: %v", name, got, want, err)
	}
}

func (r *rig) drop(name string) {
	d, _ := r.state().Lookup(name)
	r.must(r.System.Update(r.ctx, func(*system.State) (system.Change, error) {
		return system.Change{Unlink: []system.Database{d}, Bury: []system.Tombstone{system.Dropping(d, time.Now())}}, nil
	}))
}

func (r *rig) refused(err, want error) {
	r.t.Helper()
	if !errors.Is(err, want) {
		r.t.Errorf("got %v, want %v", err, want)
	}
}

func second[T any](_ T, err error) error { return err }

func TestANameMeansWhatItMeantAtTheTime(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		good := r.say("shop", "good")
		bad := r.say("shop", "bad")
		r.must(second(r.Restore(r.ctx, "shop", good, "fixed")))
		r.refused(r.Rename(r.ctx, "fixed", "", "shop", false), lifecycle.ErrExists)
		r.must(r.Rename(r.ctx, "fixed", "", "shop", true))
		r.says("shop", "good")
		later := r.say("shop", "better")

		r.must(second(r.Restore(r.ctx, "shop", later, "of the copy")))
		r.says("of the copy", "better")
		r.must(second(r.Restore(r.ctx, "shop", bad, "of the original")))
		r.says("of the original", "bad")

		r.refused(second(r.Undrop(r.ctx, "shop", "")), lifecycle.ErrExists)
		r.must(second(r.Undrop(r.ctx, "shop", "original")))
		r.says("original", "bad")
		r.refused(second(r.Undrop(r.ctx, "shop", "again")), lifecycle.ErrNotFound)
	})
}

func TestEachDatabaseHasItsOwnRetention(t *testing.T) {
	run(t, func(r *rig) {
		r.create("long")
		r.create("usual")
		r.refused(r.SetRetention(r.ctx, "long", time.Second), lifecycle.ErrInvalid)
		r.must(r.SetRetention(r.ctx, "long", 3*retention))
		r.say("long", "old")
		then := r.say("usual", "old")
		r.say("long", "new")
		r.drop("usual")

		time.Sleep(2 * retention)
		r.refused(second(r.Undrop(r.ctx, "usual", "")), lifecycle.ErrNotFound)
		r.must(second(r.Restore(r.ctx, "long", then, "copy")))
		r.says("copy", "old")
		windows, err := r.Windows(r.ctx, "")
		r.must(err)
		if len(windows) != 2 || windows[0].Retention != 3*retention {
			r.t.Errorf("windows: %+v", windows)
		}

		r.must(r.SetRetention(r.ctx, "long", 0))
		if _, err := r.Restore(r.ctx, "long", then, "too late"); !errors.As(err, new(*history.RangeError)) {
			r.t.Errorf("got %v", err)
		}
	})
}

func TestInterruptedCopyIsNeverSeenAndLeavesNothing(t *testing.T) {
	run(t, func(r *rig) {
		source := r.create("shop")
		failed := 0
		for patience := 50 * time.Millisecond; patience < 2*time.Second; patience += 100 * time.Millisecond {
			at := r.say("shop", patience.String())
			ctx, cancel := context.WithTimeout(r.ctx, patience)
			_, err := r.Restore(ctx, "shop", at, "copy")
			cancel()
			if _, named := r.state().Lookup("copy"); named {
				r.says("copy", patience.String())
				r.drop("copy")
			} else {
				failed++
				if err == nil {
					r.t.Fatal("the copy has no name")
				}
			}
		}
		time.Sleep(3 * retention)
		if state := r.state(); failed < 5 || len(state.Tombstones()) > 0 || len(source.Manifest().Pins) > 0 {
			r.t.Errorf("after %d failures, there are %+v and %+v", failed, state.Tombstones(), source.Manifest().Pins)
		}
	})
}

func TestBranchOfABranchOutlivesBothSources(t *testing.T) {
	run(t, func(r *rig) {
		r.create("a")
		r.say("a", "from a")
		r.must(r.open("a").Checkpoint(r.ctx))
		r.must(second(r.Branch(r.ctx, "a", "b")))
		r.must(second(r.Branch(r.ctx, "b", "c")))
		r.drop("a")
		r.drop("b")
		time.Sleep(4 * retention)

		r.stop()
		cold := dbtest.NewEnv(r.t, nil)
		cold.Store = r.Env.Store
		newRig(r.t, cold, db.Options{}, retention).says("c", "from a")
	})
}

func TestNamedDatabaseSurvivesAStrayTombstone(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		r.say("shop", "here")
		d, _ := r.state().Lookup("shop")
		r.must(r.System.Apply(r.ctx, system.Change{Bury: []system.Tombstone{{Database: d, Stage: system.Unfinished}}}))
		time.Sleep(2 * retention)
		r.says("shop", "here")
		if r.state().Tombstones()[0].Stage != system.Unfinished {
			r.t.Errorf("it is now %+v", r.state().Tombstones())
		}
	})
}

func TestBranchOfASourceThatExpiresMeanwhileIsNotEmpty(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		r.say("shop", "here")
		r.must(second(r.Branch(r.ctx, "shop", "pinning"))) // so that it is emptied, and not purged
		r.drop("shop")
		r.interloper.Store(&interloper{system.Unfinished, func() { time.Sleep(2 * retention) }})
		if _, err := r.Branch(r.ctx, "shop", "late"); err == nil {
			r.says("late", "here")
		}
	})
}

func TestCopyOfASourceThatIsEmptiedMeanwhileFails(t *testing.T) {
	for name, makeCopy := range map[string]func(*rig) error{
		"branch": func(r *rig) error { return second(r.Branch(r.ctx, "shop", "late")) },
		"restore": func(r *rig) error {
			return second(r.Restore(r.ctx, "shop", base.TimestampOf(time.Now().Add(2*retention)), "late"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.dropPinned("shop")
				r.beforeOpen.Store(new(func() { time.Sleep(2 * retention) }))
				r.refused(makeCopy(r), lifecycle.ErrNotFound)
			})
		})
	}
}

func TestRestoreOfThePastOutlastsItsSourcesExpiry(t *testing.T) {
	run(t, func(r *rig) {
		at := r.dropPinned("shop")
		r.interloper.Store(&interloper{system.Unfinished, func() {
			dropped := r.state().DroppedAs("shop")[0]
			expired := dropped
			expired.Stage = system.Expired
			r.must(r.System.Apply(r.ctx, system.Change{Exhume: []system.Tombstone{dropped}, Bury: []system.Tombstone{expired}}))
		}})
		r.said("shop", at, "here")
	})
}

// dropPinned makes and drops a database that says "here" from the time returned. A branch
// shares a large value with it for good, so when it expires it is emptied, and not purged.
func (r *rig) dropPinned(name string) base.Timestamp {
	d := r.create(name)
	upload, err := d.Upload(r.ctx, []byte("shared"))
	r.must(err)
	defer upload.Release()
	r.must(upload.Wait(r.ctx))
	r.must(second(d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("large"), Value: kv.NewValue(nil, upload.Ref)}}})))
	at := r.say(name, "here")
	r.must(second(r.Branch(r.ctx, name, "pinning")))
	r.drop(name)
	return at
}

func TestLongerRetentionStopsAGcSchedulerThatHasAlreadyDecided(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		r.say("shop", "here")
		r.drop("shop")
		r.interloper.Store(&interloper{system.Expired, func() { r.refused(r.SetRetention(r.ctx, "shop", 10*retention), nil) }})
		time.Sleep(2 * retention)
		r.must(second(r.Undrop(r.ctx, "shop", "")))
		r.says("shop", "here")
	})
}

func TestLongerRetentionHoldsAgainstARoundThatWasPaused(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID()
		r.say("shop", "first")
		r.node.Release(id)
		paused, resumed := make(chan struct{}), make(chan struct{})
		r.beforeOpen.Store(new(func() {
			close(paused)
			<-resumed
		}))
		<-paused

		r.refused(r.SetRetention(r.ctx, "shop", 10*retention), nil)
		then := r.say("shop", "second")
		r.say("shop", "third")
		time.Sleep(2 * retention)
		close(resumed)
		time.Sleep(retention)
		r.said("shop", then, "second")
	})
}

// Another node decides on the longer default before the drop, so its change does not touch the tombstone.
func TestLongerDefaultRetentionHoldsAgainstAGcSchedulerThatWasPaused(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID()
		r.say("shop", "here")
		time.Sleep(retention / 4) // so that its collector has seen time go by
		raise := system.Change{Cluster: &system.ClusterChange{Old: r.state().Cluster, New: system.ClusterSettings{Retention: 10 * retention}}}
		r.drop("shop")
		paused, resumed := make(chan struct{}), make(chan struct{})
		r.afterRead.Store(new(func() {
			close(paused)
			<-resumed
		}))
		<-paused

		r.refused(system.Local{Opener: r.node}.Apply(r.ctx, raise), nil)
		time.Sleep(2 * retention)
		close(resumed)
		time.Sleep(retention)
		if !r.state().Had(id, "shop") {
			t.Error("who had the name is forgotten")
		}
		r.must(second(r.Undrop(r.ctx, "shop", "")))
		r.says("shop", "here")
	})
}

func TestRetentionAndPaceSetTogetherBothStand(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID()
		for _, want := range []system.Settings{{Retention: time.Hour, Pace: 10}, {Retention: 2 * time.Hour, Pace: 20}, {}} {
			var both sync.WaitGroup
			both.Go(func() { r.refused(r.SetRetention(r.ctx, "shop", want.Retention), nil) })
			both.Go(func() { r.refused(r.SetPace(r.ctx, "shop", want.Pace), nil) })
			both.Wait()
			if r.state().Settings(id) != want {
				r.t.Errorf("got %+v, want %+v", r.state().Settings(id), want)
			}
		}
	})
}

// An error that says "not committed" would have the client retry what it had asked to be stopped.
func TestAnInterruptedRestoreSaysThatItWasInterrupted(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		for patience := 10 * time.Millisecond; patience < 2500*time.Millisecond; patience += 40 * time.Millisecond {
			r.say("shop", patience.String())
			time.Sleep(time.Second)
			at := base.TimestampOf(time.Now().Add(-time.Millisecond)) // the log has yet to be closed up to that
			ctx, interrupt := base.Interruptible(r.ctx)
			time.AfterFunc(patience, func() { interrupt(nil) })
			_, err := r.Restore(ctx, "shop", at, "copy")
			if _, named := r.state().Lookup("copy"); named {
				r.must(err)
				r.drop("copy")
			} else if told := sqlerr.Translate(err); told.Num != sqlerr.Interrupted.Number {
				r.t.Errorf("after %v: %v", patience, told)
			}
		}
	})
}

// The database comes to fall to this node between the scheduler's look at its name and that at its tombstone.
func TestNamedDatabaseSurvivesAStrayTombstoneWhileItIsMoved(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		r.say("shop", "here")
		d, _ := r.state().Lookup("shop")
		r.must(r.System.Apply(r.ctx, system.Change{Bury: []system.Tombstone{{Database: d, Stage: system.Unfinished}}}))
		r.Close()
		cfg, placed := r.Config, true
		cfg.Placed = func(id base.DatabaseID) bool {
			if id != d.ID {
				return true
			}
			placed = !placed
			return placed
		}
		r.Manager = lifecycle.Start(cfg)
		time.Sleep(2 * retention)
		r.says("shop", "here")
	})
}
