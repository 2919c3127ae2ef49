package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Nothing of a frozen node runs, so here the store's clock keeps the true time, and moves on in an instant.
func TestKnownBugTheFirstCommitAfterAFreezeHasTheTrueTime(t *testing.T) {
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

// No two replies agree, which is also what a node sees of a store whose dates are wild. So it goes on by its own clock.
func TestKnownBugARestoreToTheLastOfSixFreezesLacksLaterCommits(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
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
		s = s.successor(s.ID())
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}

// The node takes a freeze of under 2 s for a jump of the store's clock.
func TestKnownBugARestoreToAShortFreezeLacksLaterCommits(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(1500 * time.Millisecond)
		s.write("thawed")
		s.setClock()
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}
