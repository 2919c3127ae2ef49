package lifecycle_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// abandonSharedLog leaves a commit of each database in the shared log of a node that has died.
func abandonSharedLog(t *testing.T, bucket objstore.Bucket, dbs ...system.Database) {
	env := dbtest.NewSharingEnv(t, bucket)
	var open []*db.DB
	for _, d := range dbs {
		open = append(open, dbtest.OpenIn(t, env, d.ID, db.Options{Log: db.LogShared}))
	}
	time.Sleep(time.Minute)
	for i, d := range open {
		if _, err := d.Commit(t.Context(), kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue([]byte(dbs[i].Name))}}}); err != nil {
			t.Fatal(err)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	env.Close(ended)
	for _, d := range open {
		d.Abort()
	}
}

func TestErasureWaitsForTheSharedLogThatHeldTheDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := simstore.NewMemory()
		secret, neighbour := system.Database{Name: "secret", ID: base.DatabaseID{1}}, system.Database{Name: "neighbour", ID: base.DatabaseID{2}}
		abandonSharedLog(t, objects, secret, neighbour)
		r := newRig(t, dbtest.NewEnv(t, objects), db.Options{}, retention)
		hasSegments := func() bool {
			entries, err := objects.List(r.ctx, layout.SharedLogs, "", objstore.MaxBatch)
			r.must(err)
			return slices.ContainsFunc(entries, func(e objstore.Entry) bool { return !strings.Contains(e.Name, "/manifest/") && !wal.LooksSealed(e) })
		}

		// While the neighbour has no name, no GC scheduler opens it, and so its commit stays in the log.
		r.must(r.System.Apply(r.ctx, system.Change{Link: []system.Database{secret}}))
		r.drop("secret")
		time.Sleep(3 * retention)
		if tombstones := r.state().Tombstones(); len(tombstones) != 1 || tombstones[0].Stage != system.Expired || !hasSegments() {
			t.Fatalf("with its commit still in a log, the database is %+v", tombstones)
		}

		r.must(r.System.Apply(r.ctx, system.Change{Link: []system.Database{neighbour}}))
		time.Sleep(2 * retention)
		if tombstones := r.state().Tombstones(); len(tombstones) > 0 || hasSegments() || r.Failures() > 0 {
			t.Errorf("after %d failures the tombstones are %+v; the log has segments or is indexed: %v", r.Failures(), tombstones, hasSegments())
		}
		r.says("neighbour", "neighbour")
	})
}

// jumpingClock's time of day can be set forward.
type jumpingClock struct {
	clock.Clock
	ahead atomic.Int64
}

func (c *jumpingClock) Wall() time.Time { return c.Clock.Wall().Add(time.Duration(c.ahead.Load())) }

// A writer that was frozen may still send a segment, which only the index leads a collector to.
func TestAClockThatJumpsTakesNoLogOutOfTheIndexEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, member := simstore.NewMemory(), system.Database{Name: "member", ID: base.DatabaseID{1}}
		abandonSharedLog(t, objects, member)
		env := dbtest.NewEnv(t, objects)
		jumping := &jumpingClock{Clock: env.Clock}
		env.Clock = jumping
		r := newRig(t, env, db.Options{}, retention)
		list := func(prefix string) []objstore.Entry {
			entries, err := objects.List(r.ctx, prefix, "", objstore.MaxBatch)
			r.must(err)
			return entries
		}
		r.must(r.System.Apply(r.ctx, system.Change{Link: []system.Database{member}}))
		for slices.ContainsFunc(list(layout.SharedLogs), func(e objstore.Entry) bool { return strings.Contains(e.Name, "/slot/") && !wal.LooksSealed(e) }) {
			time.Sleep(time.Minute)
		}

		jumping.ahead.Store(int64(10 * retention))
		time.Sleep(retention / 3)
		if len(list(layout.LogIndex)) == 0 {
			t.Error("the log has left the index within a third of the retention period")
		}
		time.Sleep(retention)
		if left := list(layout.LogIndex); len(left) > 0 {
			t.Errorf("the index still has %v", left)
		}
	})
}
