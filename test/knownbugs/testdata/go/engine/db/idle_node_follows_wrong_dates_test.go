package db_test

import (
	"context"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// The node's clock is right throughout. The store's dates are ahead for a minute, from the end of an idle spell.
func TestKnownBugARestoreIsExactThoughTheDatesAreWrongAfterAnIdleSpell(t *testing.T) {
	// Shows as: the value is "before", and not "acknowledged"
	withClocks(t, func(s timed) {
		s.write("before")
		time.Sleep(15 * time.Minute)
		s.store.Set(30*time.Second, 0)
		wrong, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		for wrong.Err() == nil {
			s.Commit(wrong, kv.Batch{}) // which it may refuse
			time.Sleep(70 * time.Millisecond)
		}
		s.store.Set(0, 0)

		s.write("acknowledged")
		time.Sleep(250 * time.Millisecond)
		at := base.TimestampOf(time.Now())
		time.Sleep(time.Minute)
		s.wantAsOf(at, "acknowledged")
	})
}
