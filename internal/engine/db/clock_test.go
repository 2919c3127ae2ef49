package db_test

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// timed is a database on a store that tells its time. Either clock can be made wrong.
type timed struct {
	*source
	machine, store *clock.Faulty
	way            objstore.Bucket // to the bucket, if it is not direct
}

func withClocks(t *testing.T, test func(timed)) {
	synctest.Test(t, func(t *testing.T) {
		s := timed{source: &source{t: t}, store: clock.NewFaulty(clock.Runtime())}
		s.bucket = simstore.NewMemory()
		test(s.takeOver(base.NewDatabaseID()))
	})
}

// takeOver opens a database on a new machine, whose clock is right.
func (s timed) takeOver(id base.DatabaseID) timed {
	s.machine = clock.NewFaulty(clock.Runtime())
	client := objstore.NewClient(simstore.Dated{Bucket: cmp.Or[objstore.Bucket](s.way, s.bucket), Now: s.store.Wall}, objstore.Config{Clock: s.machine})
	env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(s.t, s.bucket).Cache})
	s.source = &source{t: s.t, bucket: s.bucket, env: env, DB: dbtest.OpenIn(s.t, env, id, db.Options{})}
	s.ok(client.SyncClock(s.t.Context(), 0)) // as a node does when it starts
	return s
}

// commitWithin commits, and wants the commit's time to be this close to the true one.
func (s timed) commitWithin(limit time.Duration) base.Commit {
	s.t.Helper()
	began := time.Now()
	commit := s.set(s.DB, "k", kv.NewValue(nil))
	if at := commit.Time.Time(); at.Before(began.Add(-limit).Truncate(time.Microsecond)) || at.After(time.Now().Add(limit)) {
		s.t.Fatalf("a commit at %v has the time %v", began.UTC(), commit.Time)
	}
	time.Sleep(time.Millisecond)
	return commit
}

func TestAWrongClockShiftsNoCommitByMoreThanTwoSeconds(t *testing.T) {
	for _, offset := range []time.Duration{3 * time.Second, -3 * time.Second, 50 * time.Second, -40 * time.Second, 5 * time.Hour, -5 * time.Hour} {
		withClocks(t, func(s timed) {
			s.commitWithin(0)
			s.machine.Set(offset, 0)
			for range 30 {
				s.commitWithin(clock.MaxError)
				time.Sleep(333 * time.Millisecond)
			}
			s.machine.Set(0, 0)
			time.Sleep(clock.MaxError)
			s.commitWithin(0)

			s.machine.Set(offset, 0)
			s.commitWithin(clock.MaxError)
			s = s.takeOver(s.ID())
			s.commitWithin(clock.MaxError)
		})
	}
}

func TestAnIdleNodeAsksTheTimeBeforeItCommits(t *testing.T) {
	for _, drift := range []float64{0.04, -0.04, 0.0001} {
		withClocks(t, func(s timed) {
			s.machine.Set(0, drift)
			s.commitWithin(clock.MaxError)
			time.Sleep(24 * time.Hour)
			s.commitWithin(clock.MaxError)
		})
	}
}

func TestABatchThatWasPreparedLongAgoIsNotStamped(t *testing.T) {
	withClocks(t, func(s timed) {
		s.machine.Set(0, 0.04)
		prepared, err := s.Prepare(s.t.Context(), kv.Batch{})
		s.ok(err)
		time.Sleep(time.Hour)
		if _, err := s.Append(prepared); !errors.Is(err, base.ErrNotCommitted) {
			t.Errorf("after a pause, Append gave %v", err)
		}
		s.commitWithin(clock.MaxError)
	})
}

// The asker's clock, or that of the node which gave it NOW(), may be a little ahead of the owner's.
func TestARestoreWaitsForATimeThatMayHaveCome(t *testing.T) {
	withClocks(t, func(s timed) {
		if _, err := s.restore(base.TimestampOf(time.Now().Add(clock.MaxError)) + 1); !errors.As(err, new(*history.RangeError)) {
			t.Errorf("a restore to the future gave %v", err)
		}
		at, restored := base.TimestampOf(time.Now().Add(time.Second)), make(chan base.DatabaseID)
		go func() {
			id, err := s.restore(at)
			if err != nil {
				t.Error(err)
			}
			restored <- id
		}()
		time.Sleep(time.Second / 2)
		s.set(s.DB, "k", kv.NewValue([]byte("meanwhile")))
		if got := s.value(dbtest.OpenIn(s.t, s.env, <-restored, db.Options{}).Snapshot, "k"); string(got.Data()) != "meanwhile" {
			t.Errorf("the copy has %q", got)
		}
	})
}

func TestAStrayClockDoesNotSayThatHistoryHasExpired(t *testing.T) {
	withClocks(t, func(s timed) {
		at := s.commitWithin(0).Time
		s.machine.Set(2*fortnight, 0)
		_, err := s.restore(at)
		s.ok(err)

		s.machine.Set(0, 0)
		s.store.Set(2*fortnight, 0)
		for err == nil { // until the node has heard enough to be in doubt
			time.Sleep(time.Second)
			s.commitOrRefuse()
			_, err = s.env.CheckClock()
		}
		s.machine.Set(4*fortnight, 0)
		if _, err := s.restore(at); !errors.Is(err, db.ErrClockSkew) || !errors.Is(err, base.ErrNotCommitted) {
			t.Errorf("with the time in dispute, a restore gave %v", err)
		}
		if _, err := s.Commit(s.t.Context(), kv.Batch{}); !errors.Is(err, db.ErrClockSkew) {
			t.Errorf("with the time in dispute, a commit gave %v", err)
		}
		s.machine.Set(2*fortnight, 0)
		if _, err := s.restore(at); !errors.As(err, new(*history.RangeError)) {
			t.Errorf("once both clocks agreed that the time had passed, it gave %v", err)
		}
	})
}

func (s timed) commitOrRefuse() {
	commit, err := s.Commit(s.t.Context(), kv.Batch{})
	if err == nil && time.Since(commit.Time.Time()).Abs() > clock.MaxError || err != nil && !errors.Is(err, db.ErrClockSkew) {
		s.t.Fatalf("a commit has the time %v, and error %v", commit.Time, err)
	}
}

func TestWrongDatesDoNotOutvoteAClockThatHasKeptStep(t *testing.T) {
	for _, c := range []struct{ idle, wrongFor time.Duration }{
		{0, 2 * time.Second}, {0, 15 * time.Minute}, {15 * time.Minute, 2 * time.Second}, {15 * time.Minute, 18 * time.Second},
	} {
		for _, offset := range []time.Duration{30 * time.Second, -30 * time.Second} {
			withClocks(t, func(s timed) {
				s.commitWithin(0)
				time.Sleep(c.idle)
				s.store.Set(offset, 0)
				time.AfterFunc(c.wrongFor, func() { s.store.Set(0, 0) })
				for range 40 {
					s.commitWithin(0)
					time.Sleep(c.wrongFor / 20)
				}
			})
		}
	}
}

// commitExactlyOrRefuse wants a commit to have the true time. It may be refused only between two moments.
func (s timed) commitExactlyOrRefuse(from, until time.Time) {
	s.t.Helper()
	began := time.Now().Truncate(time.Microsecond)
	commit, err := s.Commit(s.t.Context(), kv.Batch{})
	if errors.Is(err, db.ErrClockSkew) && errors.Is(err, base.ErrNotCommitted) && time.Now().After(from) && began.Before(until) {
		return
	}
	if at := commit.Time.Time(); err != nil || at.Before(began) || at.After(time.Now()) {
		s.t.Fatalf("a commit at %v has the time %v, and error %v", began.UTC(), commit.Time, err)
	}
}

// A frozen virtual machine may stop both of its clocks. To it the store's time has then jumped ahead.
func TestAMachineThatWasFrozenGoesOnByItsLateClockOnlyUnderADoubt(t *testing.T) {
	for _, frozenFor := range []time.Duration{2500 * time.Millisecond, 10 * time.Second, 50 * time.Second} {
		withClocks(t, func(s timed) {
			s.commitWithin(0)
			s.machine.Set(0, -1)
			time.Sleep(frozenFor)
			s.machine.Set(-frozenFor, 0)
			for thawed := time.Now(); time.Since(thawed) < time.Minute; time.Sleep(200 * time.Millisecond) {
				s.commitTrulyOrInDoubt(time.Now())
			}
			s.machine.Set(0, 0)
			s.commitWithin(0)
			s.wantExactRestore()
		})
	}
}

// Nothing of the node runs during a freeze, so here the store's clock keeps the true time, and moves on in an instant.
func TestAMachineThatWasFrozenForAnHourStandsDown(t *testing.T) {
	withClocks(t, func(s timed) {
		s.commitWithin(0)
		s.store.Set(time.Hour, 0)
		s.commitTrulyOrInDoubt(s.store.Wall())
		time.Sleep(2 * time.Second) // it takes three replies that span a second
		if _, err := s.Commit(s.t.Context(), kv.Batch{}); !errors.Is(err, db.ErrClockSkew) {
			s.t.Errorf("a commit gave %v", err)
		}
	})
}

func TestASmallStepOfTheClockShiftsNoCommit(t *testing.T) {
	for _, step := range []time.Duration{900 * time.Millisecond, -900 * time.Millisecond, 300 * time.Millisecond, -300 * time.Millisecond} {
		withClocks(t, func(s timed) {
			s.commitWithin(0)
			s.machine.Set(step, 0)
			for range 20 {
				s.commitWithin(0)
				time.Sleep(777 * time.Millisecond)
			}
		})
	}
}

func TestAThawedMachineStillDoubtsItsCommitsAfterAQuietSpell(t *testing.T) {
	withClocks(t, func(s timed) {
		s.commitWithin(0)
		s.store.Set(30*time.Second, 0)
		s.set(s.DB, "before any reply", kv.NewValue(nil))
		time.Sleep(4 * time.Second)
		s.commitTrulyOrInDoubt(s.store.Wall())
	})
}

func TestAThawedOwnerDistrustsItsLeaseFromTheFirstSignOfTheFreeze(t *testing.T) {
	for name, sign := range map[string]func(s timed, frozen time.Duration){
		"its clock is set": func(s timed, _ time.Duration) { s.machine.Set(0, 0) },
		"the store replies": func(s timed, frozen time.Duration) {
			s.machine.Set(-frozen, 0)
			_, err := s.env.Store.List(s.t.Context(), "other/", "", 1)
			s.ok(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s timed) {
				confirm := func() error { return s.Confirm(s.t.Context(), s.Last().Seq) }
				s.commitWithin(0)
				s.ok(confirm())
				synctest.Wait() // so that the owner has no work left to do while it is frozen
				s.machine.Set(0, -1)
				began := time.Now()
				s.takeOver(s.ID()).commitWithin(0)
				time.Sleep(time.Second)

				sign(s, time.Since(began))
				if confirm() == nil {
					s.t.Error("the old owner confirmed a read that lacks its successor's commit")
				}
			})
		})
	}
}

// Every third of the store's replies is dated far ahead, or else every one, and no two alike.
func TestDatesThatFlapStopNeitherCommitsNorReads(t *testing.T) {
	for _, every := range []int64{3, 1} {
		synctest.Test(t, func(t *testing.T) {
			store := simstore.New(simstore.NewMemory(), 1)
			defer store.Close()
			store.SetFaults(simstore.Faults{Latency: simstore.Fixed(50 * time.Millisecond)})
			var flapping atomic.Bool
			var replies atomic.Int64
			dates := func() time.Time {
				if n := replies.Add(1); flapping.Load() && n%every == 0 {
					return time.Now().Add(time.Duration(n) * time.Minute)
				}
				return time.Now()
			}
			client := objstore.NewClient(simstore.Dated{Bucket: store.Bucket("a"), Now: dates, Stamp: time.Now}, objstore.Config{Clock: clock.Runtime()})
			env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, simstore.NewMemory()).Cache})
			s := timed{source: &source{t: t, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}}
			s.commitWithin(0)
			flapping.Store(true)

			const rounds = 50
			began := time.Now()
			var clients sync.WaitGroup
			for range 8 {
				clients.Go(func() {
					for range rounds {
						if err := s.Confirm(t.Context(), s.commitWithin(0).Seq); err != nil {
							t.Error(err)
						}
					}
				})
			}
			clients.Wait()
			each := time.Since(began) / rounds
			t.Log(every, each)
			if each > 500*time.Millisecond {
				t.Errorf("with one date in %d wrong, a commit and a read take %v", every, each)
			}
		})
	}
}
