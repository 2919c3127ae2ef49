package db_test

import (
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

// withoutDates is withClocks, on a store that tells no time.
func withoutDates(t *testing.T, test func(timed)) {
	synctest.Test(t, func(t *testing.T) {
		s, bucket := timed{machine: clock.NewFaulty(clock.Runtime())}, simstore.NewMemory()
		env := db.NewEnv(db.EnvConfig{Store: objstore.NewClient(bucket, objstore.Config{Clock: s.machine}), Cache: dbtest.NewEnv(t, bucket).Cache})
		s.source = &source{t: t, bucket: bucket, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}
		test(s)
	})
}

func TestACutClaimsNoTimeThatOnlyAClockWhichWasSetAheadHasReached(t *testing.T) {
	withoutDates(t, func(s timed) {
		cut := func() (until, sure time.Duration) {
			cut, err := s.Cut(s.t.Context())
			s.ok(err)
			cut.Release()
			return time.Until(cut.Until.Time()).Round(time.Second), time.Until(cut.Sure.Time()).Round(time.Second)
		}
		s.write("before")
		s.machine.Set(2*fortnight, 0)
		if until, sure := cut(); until != 0 || sure != 0 {
			s.t.Errorf("the cut ends %v ahead, and counts retention from %v ahead", until, sure)
		}
		s.write("ahead")
		if _, sure := cut(); sure != 0 {
			s.t.Errorf("after a commit, it counts retention from %v ahead", sure)
		}
		time.Sleep(25 * time.Hour)
		if until, sure := cut(); until != 2*fortnight || sure != 0 {
			s.t.Errorf("a day later, the cut ends %v ahead, and counts retention from %v ahead", until, sure)
		}
		believed := time.Now()
		_, _, err := s.Maintain(s.t.Context(), db.Maintenance{Believed: base.TimestampOf(s.machine.Wall())})
		s.ok(err)
		if _, sure := cut(); sure != 2*fortnight-time.Since(believed).Round(time.Second) {
			s.t.Errorf("once the collector believes the clock, it counts retention from %v ahead", sure)
		}
	})
}

func TestRetentionIsNotCountedFromAClockThatStartsAhead(t *testing.T) {
	withoutDates(t, func(s timed) {
		s.write("before")
		s.ok(s.Close(s.t.Context()))
		s.machine.Set(2*fortnight, 0)
		s.env = db.NewEnv(db.EnvConfig{Store: objstore.NewClient(s.bucket, objstore.Config{Clock: s.machine}), Cache: s.env.Cache})
		s.openAgain()
		s.write("ahead")
		time.Sleep(time.Hour)
		cut, err := s.Cut(s.t.Context())
		s.ok(err)
		cut.Release()
		if behind := time.Since(cut.Sure.Time()); behind < 0 || behind > time.Minute {
			s.t.Errorf("it counts retention from %v ago", behind)
		}
	})
}

func TestAClockThatIsSetBackIsBehindTheCommitsOfOtherDatabases(t *testing.T) {
	withoutDates(t, func(s timed) {
		other := dbtest.OpenIn(s.t, s.env, base.NewDatabaseID(), db.Options{})
		want := func(behind bool, when string) {
			if other.ClockIsBehindCommits() != behind {
				s.t.Errorf("%s, that is not %v", when, behind)
			}
		}
		s.write("acknowledged")
		want(false, "at first")
		s.machine.Set(-900*time.Millisecond, 0)
		want(true, "once it is set")
		s.ok(s.Close(s.t.Context()))
		want(true, "once the database is closed")
		time.Sleep(time.Second)
		want(false, "a second later")
	})
}

func TestACutHasTheDoubtAboutAFreezeThatNoReplyHadShown(t *testing.T) {
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(400 * time.Millisecond)
		s.write("thawed")
		cut, err := s.Cut(s.t.Context())
		s.ok(err)
		cut.Release()
		if doubts := cut.Manifest.Doubts; len(doubts) != 1 || !doubts[0].Covers(during) {
			s.t.Errorf("a backup would have %v", doubts)
		}
	})
}

func TestOnlyADoubtThatADumpHasNotOutwaitedStopsIt(t *testing.T) {
	for _, frozen := range []time.Duration{600 * time.Millisecond, 30 * time.Second} {
		withClocks(t, func(s timed) {
			s.write("before")
			s.freeze(frozen)
			at := s.write("thawed") + 1
			s.wantDoubt(at)
			view, err := s.ViewAt(db.ForDump(s.t.Context()), at, fortnight)
			if err == nil {
				view.Close()
			}
			if stops := frozen > db.DumpSkew; stops != (err != nil) || stops != s.ClockIsBehindCommits() {
				s.t.Errorf("after a freeze of %v, the view gave %v, and the clock is behind: %v", frozen, err, s.ClockIsBehindCommits())
			}
		})
	}
}
