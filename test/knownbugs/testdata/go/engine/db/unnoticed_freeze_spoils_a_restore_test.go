package db_test

import "testing"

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
