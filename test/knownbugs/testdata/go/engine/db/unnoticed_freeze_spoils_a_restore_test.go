package db_test

import (
	"testing"
	"time"
)

// The node dies before it has recorded its doubt about the commit's time, and so before it has acknowledged the commit.
func TestKnownBugARestoreToAFreezeLacksTheLastCommitOfANodeThatThenDied(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
		during, _ := s.thawAndAppend()
		s.Abort()
		s = s.successor(s.ID())
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}

// Each reply takes longer than the freeze did, so its date fits the late clock.
func TestKnownBugASlowStoreHidesNoFreezeFromARestore(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
		s, slow := s.withSlowReplies(4 * time.Second)
		s.write("before")
		during := s.freeze(3 * time.Second)
		slow.Store(true)
		s.write("thawed")
		s.Abort()
		time.Sleep(time.Minute)
		s = s.successor(s.ID())
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}

// Until NTP's next sample, this looks like a small leap of the store's dates.
func TestKnownBugUnderNTPARestoreToAShortFreezeLacksLaterCommits(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withNTP(t, 0, func(s timed, _ *kernel) {
		s.write("before")
		during := s.freezeUnderNTP(1500 * time.Millisecond)
		s.write("thawed")
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}
