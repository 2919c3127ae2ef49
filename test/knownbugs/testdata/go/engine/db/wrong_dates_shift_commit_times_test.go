package db_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// docs/history.md: "If the nodes' clocks are right, a restore is exact." Here the node's clock is right throughout.
// The store's dates are ahead for a minute, from the node's start.
func TestKnownBugARestoreIsExactThoughTheStoresDatesStayWrong(t *testing.T) {
	// Shows as: after a commit was acknowledged lacks it
	for _, c := range []struct {
		name  string
		ahead time.Duration
	}{
		{"from the start", 30 * time.Second},
		{"slightly, from the start", 700 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := timed{source: &source{t: t}, store: clock.NewFaulty(clock.Runtime())}
				s.bucket = simstore.NewMemory()
				s.store.Set(c.ahead, 0)
				s = s.takeOver(base.NewDatabaseID())
				wrong, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				for wrong.Err() == nil {
					s.Commit(wrong, kv.Batch{}) // which it may refuse
					time.Sleep(70 * time.Millisecond)
				}
				s.store.Set(0, 0)

				s.set(s.DB, "k", kv.NewValue([]byte("acknowledged")))
				time.Sleep(250 * time.Millisecond)
				at := base.TimestampOf(time.Now())
				time.Sleep(time.Minute)
				id, err := s.restore(at)
				s.ok(err)
				if got := s.value(dbtest.OpenIn(t, s.env, id, db.Options{}).Snapshot, "k"); string(got.Data()) != "acknowledged" {
					t.Error("a restore to 250 ms after a commit was acknowledged lacks it")
				}
			})
		})
	}
}
