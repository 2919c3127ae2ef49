package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// The node's clock is right throughout. The store's dates are ahead from the end of an idle spell, and stay so.
func TestKnownBugARestoreIsExactThoughTheDatesAreWrongAfterAnIdleSpell(t *testing.T) {
	// Shows as: the value is "before", and not "acknowledged"
	withClocks(t, func(s timed) {
		s.write("before")
		time.Sleep(7 * 24 * time.Hour)
		s.store.Set(30*time.Second, 0)
		s.write("acknowledged")
		at := base.TimestampOf(time.Now())
		time.Sleep(time.Minute)
		s.wantAsOf(at, "acknowledged")
	})
}
