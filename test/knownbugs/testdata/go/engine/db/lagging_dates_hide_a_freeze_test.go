package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// The dates stay behind the machine's time throughout, so the freeze looks like a store whose clock has been partly mended.
func TestKnownBugDatesThatLagHideNoFreezeFromARestore(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	const frozen = 10 * time.Second
	withNTP(t, -30*time.Second, func(s timed, _ *kernel) {
		s.write("before")
		time.Sleep(time.Second)
		during := base.TimestampOf(time.Now().Add(frozen / 2))
		s.freeze(frozen)
		s.write("thawed")
		time.Sleep(20 * time.Second)
		s.machine.Set(frozen, 0) // at NTP's next sample
		time.Sleep(3 * time.Second)
		s.write("after")
		time.Sleep(time.Minute)
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}
