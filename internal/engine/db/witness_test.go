package db_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Both of the owner's clocks stop, while a successor takes over and commits. The owner then answers a read.
func TestAMachineThatWasFrozenConfirmsNoStaleRead(t *testing.T) {
	withClocks(t, func(s timed) {
		defer s.env.Store.Clock().Convene(s.env.Store.Witness())()
		s.set(s.DB, "k", kv.NewValue([]byte("old")))
		s.ok(s.Confirm(s.t.Context(), 0))
		synctest.Wait() // so that the owner has no work left to do while it is frozen
		frozen := time.Now()
		s.machine.Set(0, -1)
		successor := s.takeOver(s.ID())
		successor.set(successor.DB, "k", kv.NewValue([]byte("new")))
		s.ok(s.Err())
		s.machine.Set(-time.Since(frozen), 0)

		if err := s.Confirm(s.t.Context(), 0); !errors.Is(err, base.ErrFenced) {
			s.t.Errorf("a read that lacks the successor's commit got %v", err)
		}
	})
}

func TestAReplicaThatWasFrozenAsksForTheLeaseAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		cfg := w.env("replica").EnvConfig
		cfg.Clock = cfg.Store.Clock()
		env := db.NewEnv(cfg)
		var missed time.Duration
		defer env.Store.Clock().Convene(&clock.Witness{Read: func(ctx context.Context) (clock.Told, error) {
			return clock.Told{At: env.Clock.Now().Add(missed)}, clock.Sleep(ctx, time.Millisecond)
		}})()
		d, s := w.open("a", db.Options{}), w.follow(env, db.Options{})
		w.connect(d, s, nil)
		w.must(clock.PanelOf(env.Clock).Check(w.Context()))
		time.Sleep(time.Millisecond)
		defer w.snapshotOf(s.Replica()).Close()
		w.must(s.Replica().Confirm(w.Context(), 0))
		missed = time.Minute
		if err := s.Replica().Confirm(w.Context(), 0); !errors.Is(err, base.ErrNoLease) {
			w.Errorf("got %v", err)
		}
	})
}
