package db_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// sampleEvery is how often NTP compares the machine's clock with the true time.
const sampleEvery = 64 * time.Second

// kernel claims that the machine's clock is synchronised, until a test has a sample show otherwise.
type kernel struct {
	clock.Sampled
	lost atomic.Bool
}

func (k *kernel) ErrorBound() (time.Duration, bool) {
	bound, _ := k.Sampled.ErrorBound()
	return bound, !k.lost.Load()
}

// withNTP starts a node whose clock NTP keeps, on a store whose dates are that far ahead of it.
func withNTP(t *testing.T, ahead time.Duration, test func(timed, *kernel)) {
	synctest.Test(t, func(t *testing.T) {
		s, bucket := timed{machine: clock.NewFaulty(clock.Runtime()), store: clock.NewFaulty(clock.Runtime())}, simstore.NewMemory()
		s.store.Set(ahead, 0)
		k := &kernel{Sampled: clock.Sampled{Clock: s.machine, Every: sampleEvery}}
		client := objstore.NewClient(simstore.Dated{Bucket: bucket, Now: s.store.Wall}, objstore.Config{Clock: k})
		env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, bucket).Cache})
		s.source = &source{t: t, bucket: bucket, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}
		test(s, k)
	})
}

// commitExactlyFor wants every commit of a period to have the true time. Only those of its first part may be refused.
func (s timed) commitExactlyFor(period, refusable time.Duration) {
	s.t.Helper()
	for began := time.Now(); time.Since(began) < period; time.Sleep(370 * time.Millisecond) {
		s.commitExactlyOrRefuse(began, began.Add(refusable))
	}
}

// wantExactRestore wants a moment just after a commit to have it, and one just before to lack it.
func (s timed) wantExactRestore() {
	s.t.Helper()
	s.write("earlier")
	time.Sleep(10 * time.Millisecond)
	before := base.TimestampOf(time.Now())
	time.Sleep(10 * time.Millisecond)
	s.write("acknowledged")
	time.Sleep(10 * time.Millisecond)
	after := base.TimestampOf(time.Now())
	time.Sleep(time.Minute)
	s.wantAsOf(before, "earlier")
	s.wantAsOf(after, "acknowledged")
}

func TestWithNTPWrongDatesShiftNoCommit(t *testing.T) {
	for _, ahead := range []time.Duration{30 * time.Second, 3 * time.Second, 700 * time.Millisecond, -3 * time.Second, -30 * time.Second} {
		t.Run(fmt.Sprint(ahead, " from the start"), func(t *testing.T) {
			withNTP(t, ahead, func(s timed, _ *kernel) {
				early := s.write("early")
				s.commitExactlyFor(3*sampleEvery, 0)
				s.wantExactRestore()
				s.wantAsOf(early+1, "early")
			})
		})
		for _, idle := range []time.Duration{0, 15 * time.Minute} {
			t.Run(fmt.Sprint(ahead, " after ", idle), func(t *testing.T) {
				withNTP(t, 0, func(s timed, _ *kernel) {
					s.commitWithin(0)
					time.Sleep(idle)
					s.store.Set(ahead, 0)
					s.commitExactlyFor(4*sampleEvery, 0)
					s.wantExactRestore()
					if status := s.env.Store.Clock().Status(); ahead.Abs() > clock.MaxError && (status.State != clock.Upheld || (status.Skew+ahead).Abs() > time.Second) {
						t.Errorf("the wrong dates are reported as %+v", status)
					}
					s.store.Set(0, 0)
					s.commitExactlyFor(time.Minute, 0)
					if status := s.env.Store.Clock().Status(); status.State != clock.Agreed {
						t.Errorf("right dates are reported as %+v", status)
					}
				})
			})
		}
	}
}

// The dates admit a clock that is a little ahead of them only while they are fresh.
func TestWithNTPDatesThatAreSlightlyBehindAreNotFollowedAsTheyAge(t *testing.T) {
	withNTP(t, -900*time.Millisecond, func(s timed, _ *kernel) {
		s.commitExactlyFor(time.Minute, 0)
		for range 60 {
			time.Sleep(time.Second)
			if wrongBy := time.Until(s.env.Clock.Wall()); wrongBy != 0 {
				t.Fatalf("the node's time is wrong by %v", wrongBy)
			}
		}
	})
}

func TestWithNTPAStoreThatDriftsAheadHoldsNoCommitUp(t *testing.T) {
	withNTP(t, 0, func(s timed, _ *kernel) {
		s.store.Set(0, 0.002)
		for range 1000 {
			began := time.Now()
			s.commitWithin(0)
			if waited := time.Since(began); waited > 3*time.Second {
				t.Fatalf("a commit waited for %v", waited)
			}
			time.Sleep(5300 * time.Millisecond)
		}
	})
}

func TestNTPDoesNotOverruleAStoreThatIsHoursAway(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		withNTP(t, 0, func(s timed, _ *kernel) {
			s.commitWithin(0)
			s.store.Set(ahead, 0)
			s.commitExactlyFor(4*sampleEvery, time.Hour)
			if _, err := s.env.CheckClock(); !errors.Is(err, db.ErrClockSkew) {
				t.Errorf("with the store %v ahead, the node has not stood down: %v", ahead, err)
			}
		})
	}
}

// The kernel of a frozen machine claims to be synchronised until the next sample.
func TestNTPDoesNotVouchForAMachineThatWasFrozenSince(t *testing.T) {
	const frozen = 10 * time.Second
	for _, lead := range []time.Duration{0, 30 * time.Second} {
		for _, idle := range []time.Duration{0, 15 * time.Minute} {
			withNTP(t, lead, func(s timed, _ *kernel) {
				s.commitExactlyFor(3*sampleEvery, 0)
				time.Sleep(idle)
				s.write("before")
				time.Sleep(time.Second)
				during := base.TimestampOf(time.Now().Add(frozen / 2))
				s.freeze(frozen)
				s.write("thawed")
				for range 3 {
					s.commitTrulyOrInDoubt(time.Now().Add(frozen))
					time.Sleep(sampleEvery / 4)
				}
				s.machine.Set(frozen, 0)
				time.Sleep(3 * time.Second)
				if late := time.Now().Add(frozen).Sub(s.write("after").Time()); late.Abs() > time.Second {
					t.Errorf("once the clock was set, a commit was dated %v early", late)
				}
				s.wantDoubt(during)
			})
		}
	}
}

// The node starts just after a thaw, so the store is right, and the kernel has yet to find out.
func TestANodeThatStartsOnAThawedMachineLetsNoRestoreBeWrong(t *testing.T) {
	for name, sample := range map[string]func(timed, *kernel){
		"steps the clock": func(s timed, _ *kernel) { s.setClock() },
		"slews the clock": func(_ timed, k *kernel) { k.lost.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			withNTP(t, 30*time.Second, func(s timed, k *kernel) {
				time.Sleep(time.Second)
				at := s.write("thawed") + 1_000_000
				time.Sleep(5 * time.Second)
				s.wantDoubt(at)
				sample(s, k)
				s.write("meanwhile")
				after := s.write("after")
				if late := s.store.Wall().Sub(after.Time()); late.Abs() > clock.MaxError {
					t.Errorf("after the sample, a commit was dated %v early", late)
				}
				s.wantDoubt(at)
			})
		})
	}
}

// freezeUnderNTP is freeze for a store whose dates are wrong.
func (s timed) freezeUnderNTP(d time.Duration) (during base.Timestamp) {
	s.freeze(d)
	return base.TimestampOf(time.Now().Add(d / 2))
}

func TestDatesThatLagHideNoFreeze(t *testing.T) {
	const lag = 30 * time.Second
	for _, frozen := range []time.Duration{2500 * time.Millisecond, 10 * time.Second, lag, lag + 1500*time.Millisecond, 2 * lag} {
		for _, busy := range []time.Duration{0, 3 * sampleEvery} {
			t.Run(fmt.Sprint(frozen, " after ", busy), func(t *testing.T) {
				withNTP(t, -lag, func(s timed, _ *kernel) {
					s.commitExactlyFor(busy, 0)
					before := s.write("before")
					leaps := s.env.Store.Clock().Leaps()
					during := s.freezeUnderNTP(frozen)
					s.write("thawed")
					if s.env.Store.Clock().Leaps() == leaps {
						t.Error("leases from before the freeze are still trusted")
					}
					s.commitTrulyOrInDoubt(time.Now().Add(frozen))
					s.machine.Set(frozen, 0) // at NTP's next sample
					time.Sleep(3 * time.Second)
					after := s.write("after")
					if early := s.machine.Wall().Sub(after.Time()); early.Abs() > time.Second {
						t.Errorf("once the clock was set, a commit was dated %v early", early)
					}
					time.Sleep(3 * sampleEvery)
					s.wantDoubt(during)
					s.wantAsOf(before, "before")
					s.wantAsOf(after+1, "after")
				})
			})
		}
	}
}

func TestAFreezeAsLongAsTheLagStaysInDoubtIfNTPSlewsTheClock(t *testing.T) {
	withNTP(t, -30*time.Second, func(s timed, k *kernel) {
		s.write("before")
		during := s.freezeUnderNTP(30 * time.Second)
		s.write("thawed")
		time.Sleep(5 * time.Second)
		k.lost.Store(true)
		time.Sleep(10 * time.Minute)
		k.lost.Store(false)
		time.Sleep(3 * sampleEvery)
		s.wantDoubt(during)
	})
}

func TestDatesThatLagNowAndThenStopNoCommitAndLeaveNoDoubt(t *testing.T) {
	withNTP(t, 0, func(s timed, _ *kernel) {
		var times []base.Timestamp
		for i := range 30 {
			s.store.Set(-30*time.Second, 0)
			s.commitExactlyFor(10*time.Second, 0)
			s.store.Set(0, 0)
			s.commitExactlyFor(10*time.Second, 0)
			times = append(times, s.write(fmt.Sprint(i)))
			time.Sleep(time.Millisecond)
		}
		for i, at := range times[:10] {
			_, err := s.restore(at + 1)
			if err != nil {
				t.Errorf("long after lag %d, a restore gave %v", i, err)
			}
		}
		s.commitExactlyFor(5*sampleEvery, 0)
		s.wantExactRestore()
		if doubts := s.Manifest().Doubts; len(doubts) > 0 {
			t.Errorf("the manifest has %v", doubts)
		}
	})
}

// No two replies agree, so the node takes the dates for wild, and goes on by its own clock.
func TestWithNTPSixFreezesInARowLeaveADoubt(t *testing.T) {
	withNTP(t, 0, func(s timed, _ *kernel) {
		s.write("before")
		checked := s.env.Store.Clock()
		for range 5 {
			s.freeze(5 * time.Second)
			checked.Observe(s.store.Wall(), checked.Now())
			time.Sleep(time.Second)
		}
		during := s.freeze(5 * time.Second)
		s.write("thawed")
		s.Abort()
		s.successor(s.ID()).wantDoubt(during)
	})
}

func TestWithNTPDatesThatNeverLeapAheadHoldNoCommitUp(t *testing.T) {
	for _, leads := range [][]time.Duration{{1900 * time.Millisecond}, {30 * time.Second, 15 * time.Second, 3 * time.Second}} {
		t.Run(fmt.Sprint(leads), func(t *testing.T) {
			withNTP(t, leads[0], func(s timed, _ *kernel) {
				for _, lead := range leads {
					s.store.Set(lead, 0)
					for range 10 {
						time.Sleep(2730 * time.Millisecond)
						began := time.Now()
						s.commitWithin(0)
						if waited := time.Since(began); waited > time.Second {
							s.t.Errorf("with dates %v ahead, a commit waited for %v", lead, waited)
						}
						if s.env.Store.Clock().OnTrial() {
							s.t.Fatalf("dates that are %v ahead hold commits up", lead)
						}
					}
				}
			})
		})
	}
}
