package db_test

import (
	"testing"
	"time"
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
