package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

// The freeze is shorter than a real store's round trip, and nothing ever sets the clock.
func TestKnownBugARestoreIsExactThoughNoWitnessSeesTheClocksError(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(50 * time.Millisecond)
		s.write("thawed")
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}

func TestKnownBugAClockThatIsSetLeavesADoubtThoughTheStoreTellsNoTime(t *testing.T) {
	// Shows as: the value is "after", and not "before"
	withoutDates(t, func(s timed) {
		at := s.write("before") + 10_000_000
		time.Sleep(20 * time.Second)
		s.machine.Set(-15*time.Second, 0)
		s.write("after")
		s.machine.Set(0, 0)
		if _, err := s.restore(at); err == nil {
			s.wantAsOf(at, "before")
		}
	})
}

func TestKnownBugABackupDisbelievesAClockThatStartsAhead(t *testing.T) {
	// Shows as: the cut claims the future
	withoutDates(t, func(s timed) {
		s.write("before")
		s.ok(s.Close(s.t.Context()))
		s.machine.Set(2*fortnight, 0)
		s.env = db.NewEnv(db.EnvConfig{Store: objstore.NewClient(s.bucket, objstore.Config{Clock: s.machine}), Cache: s.env.Cache})
		s.openAgain()
		cut, err := s.Cut(s.t.Context())
		s.ok(err)
		cut.Release()
		if cut.Until.Time().After(time.Now()) {
			s.t.Error("the cut claims the future")
		}
	})
}

// Nothing of a frozen node runs, so here the store's clock keeps the true time, and moves on in an instant.
func TestKnownBugACommitAfterAFreezeHasTheTrueTime(t *testing.T) {
	// Shows as: it is dated 30s early
	withClocks(t, func(s timed) {
		s.commitWithin(0)
		s.store.Set(30*time.Second, 0)
		began := s.store.Wall()
		commit, err := s.Commit(s.t.Context(), kv.Batch{})
		if early := began.Sub(commit.Time.Time()); err == nil && early > clock.MaxError {
			s.t.Errorf("it is dated %v early", early)
		}
	})
}
