package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
)

// docs/history.md: "If the nodes' clocks are right, a restore is exact." Here the node's clock is right throughout.
// For two seconds its requests reach a server of the store whose Date is 30 s ahead.
func TestKnownBugARestoreIsExactAfterAFewWrongDates(t *testing.T) {
	for name, idle := range map[string]time.Duration{"busy": 0, "idle": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s timed) {
				s.commitWithin(0)
				time.Sleep(idle)
				s.store.Set(30*time.Second, 0)
				for range 10 {
					s.Commit(s.t.Context(), kv.Batch{}) // which it may refuse
					time.Sleep(200 * time.Millisecond)
				}
				s.store.Set(0, 0)
				for range 25 {
					s.Commit(s.t.Context(), kv.Batch{})
					time.Sleep(200 * time.Millisecond)
				}

				commit := s.set(s.DB, "k", kv.NewValue([]byte("acknowledged")))
				t.Logf("five seconds after the last wrong date, a commit is stamped %v ahead", time.Until(commit.Time.Time()))
				time.Sleep(5 * time.Second)
				at := base.TimestampOf(time.Now())
				time.Sleep(time.Minute)
				id, err := s.restore(at)
				s.ok(err)
				if got := s.value(dbtest.OpenIn(s.t, s.env, id, db.Options{}).Snapshot, "k"); got == nil || string(got.Data()) != "acknowledged" {
					s.t.Errorf("a restore to five seconds after the commit was acknowledged lacks it")
				}
			})
		})
	}
}
