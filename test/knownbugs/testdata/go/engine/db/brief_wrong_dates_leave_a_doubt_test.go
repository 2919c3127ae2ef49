package db_test

import (
	"testing"
	"time"
)

// No machine is frozen, and every commit time is right. The store's dates are ahead until the database has been given up.
func TestKnownBugEveryMomentCanBeRestoredOnceTheStoresDatesAreRightAgain(t *testing.T) {
	// Shows as: a restore to a second after the commit gave: commit times ... are in doubt
	withClocks(t, func(s timed) {
		s.write("before")
		time.Sleep(time.Millisecond)
		prepared := s.prepare(s.DB, "during")
		s.store.Set(time.Hour, 0)
		commit, err := s.Append(prepared)
		s.ok(err)
		s.ok(s.Close(s.t.Context()))
		time.Sleep(5 * time.Second)
		s.store.Set(0, 0)
		s = s.successor(s.ID())
		time.Sleep(time.Minute)

		s.wantAsOf(commit.Time, "during")
		if _, err := s.restore(commit.Time + 1_000_000); err != nil {
			s.t.Errorf("a restore to a second after the commit gave: %v", err)
		}
	})
}
