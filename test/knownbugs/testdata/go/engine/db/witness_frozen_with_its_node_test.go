package db_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestKnownBugAnOwnerThatWasFrozenWithItsWitnessConfirmsNoStaleRead(t *testing.T) {
	// Shows as: a read that lacks the successor's commit was confirmed
	withClocks(t, func(s timed) {
		own := s.env.Store.Clock()
		defer own.Convene(&clock.Witness{Read: func(context.Context) (clock.Told, error) { return clock.Told{At: own.Now().Add(time.Hour)}, nil }})()
		s.ok(s.Confirm(s.t.Context(), 0))
		time.Sleep(time.Minute)
		s.ok(clock.PanelOf(own).Check(s.t.Context()))
		time.Sleep(time.Millisecond)
		s.set(s.DB, "k", kv.NewValue([]byte("old")))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		frozen := time.Now()
		s.machine.Set(0, -1)
		successor := s.takeOver(s.ID())
		successor.set(successor.DB, "k", kv.NewValue([]byte("new")))
		s.machine.Set(-time.Since(frozen), 0)

		if s.Confirm(s.t.Context(), 0) == nil {
			s.t.Error("a read that lacks the successor's commit was confirmed")
		}
	})
}
