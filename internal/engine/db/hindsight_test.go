package db_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

func (s timed) writeFor(period time.Duration) {
	for began := time.Now(); time.Since(began) < period; time.Sleep(730 * time.Millisecond) {
		s.write("meanwhile")
	}
}

// hearDates has the node get enough replies to settle its clock, though it has no database open.
func (s timed) hearDates() {
	for range 6 {
		time.Sleep(430 * time.Millisecond)
		_, err := s.env.Store.List(s.t.Context(), "other/", "", 1)
		s.ok(err)
	}
}

func (s timed) openAgain() { s.DB = dbtest.OpenIn(s.t, s.env, s.ID(), db.Options{}) }

// followWrongDates returns the true times just before and after the first commit by them.
func (s timed) followWrongDates(ahead time.Duration) (before, after base.Timestamp) {
	s.write("before")
	time.Sleep(15 * time.Minute)
	s.store.Set(ahead, 0)
	before = base.TimestampOf(time.Now())
	s.write("first")
	after = base.TimestampOf(time.Now())
	s.writeFor(time.Minute)
	s.store.Set(0, 0)
	return before, after
}

func TestDatesThatWereFollowedAndProveWrongLeaveADoubt(t *testing.T) {
	for _, ahead := range []time.Duration{30 * time.Second, -30 * time.Second} {
		for _, closed := range []bool{false, true} {
			t.Run(fmt.Sprint(ahead, " closed ", closed), func(t *testing.T) {
				withClocks(t, func(s timed) {
					idle := base.TimestampOf(time.Now().Add(10 * time.Minute))
					before, after := s.followWrongDates(ahead)
					if closed {
						s.ok(s.Close(s.t.Context()))
						s.hearDates()
						time.Sleep(time.Minute)
						s.openAgain()
					}
					s.writeFor(time.Second)
					mended := base.TimestampOf(time.Now())
					s.writeFor(time.Minute)
					s.Abort()
					s = s.successor(s.ID())

					s.wantDoubt(before)
					s.wantDoubt(after)
					if ahead > 0 && !closed { // commits were dated late until the clock had caught up
						s.wantDoubt(mended)
					}
					s.wantAsOf(idle, "before")
					s.wantExactRestore()
				})
			})
		}
	}
}

func TestAQuietNodeLearnsThatTheDatesWhichItFollowedWereWrong(t *testing.T) {
	t.Run("from one commit", func(t *testing.T) {
		withClocks(t, func(s timed) {
			s.followWrongDates(30 * time.Second)
			s.write("acknowledged")
			at := base.TimestampOf(time.Now().Add(250 * time.Millisecond))
			time.Sleep(time.Minute)
			s.Abort()
			s.successor(s.ID()).wantDoubt(at)
		})
	})
	t.Run("from a restore", func(t *testing.T) {
		withClocks(t, func(s timed) {
			_, at := s.followWrongDates(30 * time.Second)
			time.Sleep(time.Minute)
			s.wantDoubt(at)
		})
	})
}

func TestALateDoubtIsStoredAsAnOrdinaryOneBeforeTheUpgrade(t *testing.T) {
	withClocks(t, func(s timed) {
		s.ok(s.Close(s.t.Context()))
		gate := new(version.Gate)
		gate.Raise(version.Release020)
		s.env = db.NewEnv(db.EnvConfig{Store: s.env.Store, Cache: s.env.Cache, Version: gate})
		s.openAgain()
		s.followWrongDates(30 * time.Second)
		mended := base.TimestampOf(time.Now())
		s.writeFor(time.Minute)
		s.wantDoubt(mended)
		if doubts := s.Manifest().Doubts; len(doubts) != 1 || doubts[0].Late {
			t.Errorf("the manifest has %v", doubts)
		}
	})
}

func TestAShortFreezeIsInDoubtOnceNTPHasFoundIt(t *testing.T) {
	for name, sample := range map[string]func(timed, *kernel){
		"steps the clock": func(s timed, _ *kernel) { s.setClock() },
		"steps the clock of an idle node": func(s timed, _ *kernel) {
			s.setClock()
			time.Sleep(3 * sampleEvery)
		},
		"slews the clock": func(s timed, k *kernel) {
			k.lost.Store(true)
			s.machine.Set(0, 0.04)
			for s.machine.Wall().Before(s.store.Wall()) {
				s.writeFor(time.Millisecond)
			}
			s.setClock()
			k.lost.Store(false)
		},
	} {
		for _, frozen := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", frozen), func(t *testing.T) {
				withNTP(t, 0, func(s timed, k *kernel) {
					s.writeFor(sampleEvery)
					old := s.write("old")
					time.Sleep(time.Second)
					s.writeFor(3 * sampleEvery)
					during := s.freezeUnderNTP(frozen)
					s.writeFor(sampleEvery / 2)
					sample(s, k)
					s.writeFor(10 * time.Second)
					after := s.write("after")
					time.Sleep(time.Second)
					s.Abort()
					s = s.successor(s.ID())

					s.wantDoubt(during)
					s.wantAsOf(old+1, "old")
					s.wantAsOf(after+1, "after")
				})
			})
		}
	}
}

func TestARestoreAfterASmallLeapOfTheDatesWaitsForNTP(t *testing.T) {
	for _, leap := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		for _, frozen := range []bool{true, false} {
			t.Run(fmt.Sprint(leap, " frozen ", frozen), func(t *testing.T) {
				withNTP(t, 0, func(s timed, _ *kernel) {
					old := s.write("old")
					time.Sleep(time.Second)
					s.writeFor(3 * sampleEvery)
					during := s.freezeUnderNTP(leap)
					thawed := s.write("thawed")
					time.Sleep(leap)
					s.writeFor(sampleEvery / 2)
					s.wantDoubt(during)
					s.wantAsOf(old+1, "old")
					s.wantAsOf(thawed, "thawed")
					if frozen {
						s.setClock()
						s.writeFor(10 * time.Second)
						s.wantDoubt(during)
					} else {
						s.writeFor(3 * sampleEvery)
						s.wantAsOf(during, "thawed")
						s.wantExactRestore()
					}
				})
			})
		}
	}
}

// All that the view needs in order to choose its route is in memory.
func TestAViewAsksTheTimeIfSlowRepliesMayHaveHiddenAFreeze(t *testing.T) {
	withClocks(t, func(s timed) {
		s, slow := s.withSlowReplies(6 * time.Second)
		s.write("before")
		during := s.freeze(5 * time.Second)
		slow.Store(true)
		s.write("thawed")
		later := s.write("later")
		s.wantAsOf(later, "later")
		time.Sleep(10 * time.Minute)
		s.wantAsOf(later, "later")
		slow.Store(false)
		if view, err := s.ViewAt(s.t.Context(), during, fortnight); err == nil {
			view.Close()
			t.Error("a moment in the freeze can be read")
		}
	})
}

func TestSlowRepliesAloneRefuseNoRestore(t *testing.T) {
	withClocks(t, func(s timed) {
		s, slow := s.withSlowReplies(4 * time.Second)
		slow.Store(true)
		s.wantExactRestore()
		s.Abort()
		time.Sleep(time.Minute) // for the replies that are on their way
	})
}

func TestLosingNTPLeavesNoDoubt(t *testing.T) {
	withNTP(t, 0, func(s timed, k *kernel) {
		for _, lost := range []bool{false, true, false} {
			k.lost.Store(lost)
			s.writeFor(3 * sampleEvery)
		}
		if doubts := s.env.Store.Clock().Doubts(); len(doubts) > 0 {
			t.Errorf("the doubts are %v", doubts)
		}
	})
}

// closeInDoubt returns the time of a commit whose reply was an hour ahead.
func (s timed) closeInDoubt() base.Timestamp {
	s.write("before")
	s.freeze(time.Hour)
	at := s.write("during")
	s.ok(s.Close(s.t.Context()))
	time.Sleep(5 * time.Second)
	return at
}

func TestANodeWithdrawsItsDoubtWhenItOpensTheDatabaseAgain(t *testing.T) {
	withClocks(t, func(s timed) {
		at := s.closeInDoubt()
		s.store.Set(0, 0)
		s.hearDates()
		s.openAgain()
		s.wantAsOf(at+1_000_000, "during")
		synctest.Wait() // for the manifest: no read waits until a withdrawal is stored
		s.Abort()
		s.successor(s.ID()).wantAsOf(at+1_000_000, "during")
	})
}

func TestADoubtThatWasBorneOutWhileTheDatabaseWasClosedStays(t *testing.T) {
	for _, laterFreezes := range []int{0, 300} { // which is more than a clock keeps apart
		withClocks(t, func(s timed) {
			at := s.closeInDoubt()
			for range 1 + laterFreezes {
				s.freeze(10 * time.Second)
				s.setClock()
				s.hearDates()
			}
			s.openAgain()
			s.wantDoubt(at + 1_000_000)
		})
	}
}

func TestANodeDoesNotWithdrawTheDoubtOfAnOwnerInBetween(t *testing.T) {
	withClocks(t, func(s timed) {
		s.closeInDoubt() // so that it has a doubt of its own to withdraw
		s.store.Set(0, 0)
		s.hearDates()
		at := s.successor(s.ID()).closeInDoubt()
		s.store.Set(0, 0)
		s.openAgain()
		s.wantDoubt(at + 1_000_000)
	})
}
