package db_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// A restore to T has exactly the transactions committed at or before T. Here the store's
// clock is right, and the node's has been 900 ms ahead since before it started.
func TestKnownBugARestoreIsExactThoughTheClockWasNeverRight(t *testing.T) {
	// Shows as: after a commit was acknowledged lacks it
	synctest.Test(t, func(t *testing.T) {
		bucket, machine := simstore.NewMemory(), clock.NewFaulty(clock.Runtime())
		machine.Set(900*time.Millisecond, 0)
		client := objstore.NewClient(simstore.Dated{Bucket: bucket, Now: time.Now}, objstore.Config{Clock: machine})
		env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, bucket).Cache})
		s := &source{t: t, bucket: bucket, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}
		for range 100 { // so that the dates show the store's time closely
			s.set(s.DB, "busy", kv.NewValue(nil))
			time.Sleep(70 * time.Millisecond)
		}

		s.set(s.DB, "k", kv.NewValue([]byte("acknowledged")))
		time.Sleep(250 * time.Millisecond)
		at := base.TimestampOf(time.Now())
		time.Sleep(time.Minute)
		id, err := s.restore(at)
		s.ok(err)
		if got := s.value(dbtest.OpenIn(t, env, id, db.Options{}).Snapshot, "k"); string(got.Data()) != "acknowledged" {
			t.Error("a restore to 250 ms after a commit was acknowledged lacks it")
		}
	})
}
