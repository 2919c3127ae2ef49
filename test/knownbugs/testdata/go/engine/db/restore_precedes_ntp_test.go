package db_test

import (
	"testing"
	"time"
)

// The node has had too few replies to see the dates leap, and NTP's next sample is yet to come.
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
