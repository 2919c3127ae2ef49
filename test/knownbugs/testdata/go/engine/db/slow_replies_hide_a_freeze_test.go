package db_test

import (
	"testing"
	"time"
)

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
