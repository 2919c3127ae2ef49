package db_test

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

var takeovers = flag.Int("takeovers", 3, "how many takeovers of each kind TestTakeoverTimes makes")

// TestTakeoverTimes crashes an owner at some moment between two merges. The times are
// virtual, so they are the store's share alone, of which 2.2 s is the wait for the lease.
func TestTakeoverTimes(t *testing.T) {
	rough := simstore.Typical()
	rough.Throttled, rough.Slow, rough.StaleListings = 0.02, 0.01, simstore.Fixed(10*time.Second)
	alone := func(segments float64, hasStandby bool) func(*world, time.Duration) (time.Duration, int64) {
		return func(w *world, runFor time.Duration) (time.Duration, int64) {
			return w.timeTakeover(segments, hasStandby, runFor)
		}
	}
	for _, c := range []struct {
		name   string
		faults simstore.Faults
		run    func(*world, time.Duration) (took time.Duration, puts int64)
		median time.Duration
	}{
		{"sound, busy, standby", simstore.Typical(), alone(100, true), 3 * time.Second},
		{"sound, quiet", simstore.Typical(), alone(5, false), 3300 * time.Millisecond},
		{"sound, shared", simstore.Typical(), (*world).timeSharedTakeover, 4 * time.Second},
		{"rough, busy, standby", rough, alone(100, true), 3200 * time.Millisecond},
		{"rough, busy", rough, alone(100, false), 4700 * time.Millisecond},
		{"rough, quiet", rough, alone(5, false), 4500 * time.Millisecond},
		{"rough, shared", rough, (*world).timeSharedTakeover, 5500 * time.Millisecond},
	} {
		var times []time.Duration
		var puts int64
		for seed := range *takeovers {
			synctest.Test(t, func(t *testing.T) {
				w := &world{T: t, id: base.DatabaseID{1}, objects: simstore.NewMemory()}
				w.store = simstore.New(w.objects, uint64(seed))
				t.Cleanup(w.store.Close)
				w.store.SetFaults(c.faults)
				w.must(db.Create(t.Context(), w.env("creator"), w.id))
				runFor := 12*time.Second + 10*time.Second*time.Duration(seed)/time.Duration(*takeovers)
				took, sent := c.run(w, runFor)
				times, puts = append(times, took.Round(time.Millisecond)), puts+sent
			})
		}
		slices.Sort(times)
		n := len(times)
		t.Logf("%-22s median %v, p90 %v, worst %v, %d PUTs each", c.name, times[n/2], times[n*9/10], times[n-1], puts/int64(n))
		if times[n/2] > c.median {
			t.Errorf("%s: the median is %v, want at most %v", c.name, times[n/2], c.median)
		}
	}
}

func (w *world) timeTakeover(segments float64, hasStandby bool, runFor time.Duration) (took time.Duration, puts int64) {
	opts := db.Options{Pace: wal.Pace{Base: segments, Max: segments, CommitsPerSegment: 1}}
	old, env := w.open("a", opts), w.env("b")
	var standby *db.Standby
	var advised time.Time
	if hasStandby {
		standby = w.follow(env, opts)
	}
	for end := time.Now().Add(runFor); time.Now().Before(end); time.Sleep(time.Duration(float64(time.Second) / segments)) {
		go old.Commit(w.Context(), set("k", ""))
		if hasStandby && time.Since(advised) >= 100*time.Millisecond { // as package cluster does
			standby.Advise(old.Position())
			advised = time.Now()
		}
	}
	old.Abort()
	start, before := time.Now(), w.store.Stats().Puts
	var successor *db.DB
	if hasStandby {
		successor = w.promote(standby, db.HandoverState{})
	} else {
		successor = w.openIn(env, opts)
	}
	if acknowledged, got := old.Stats().Durable, successor.Stats().Durable; got < acknowledged {
		w.Errorf("recovered %d commits of %d", got, acknowledged)
	}
	return time.Since(start), w.store.Stats().Puts - before
}

// timeSharedTakeover returns how long it takes until all the members of a shared log are open again.
func (w *world) timeSharedTakeover(runFor time.Duration) (took time.Duration, puts int64) {
	const members = 10
	old := w.openTenants(w.store.Bucket("a"), members)
	for i := range int(runFor * 2 / (10 * time.Millisecond)) { // joining the log takes a merge or two
		go old.dbs[i%members].Commit(w.Context(), set("k", ""))
		time.Sleep(10 * time.Millisecond)
	}
	w.wantShared(true, old.dbs...)
	old.crash()
	start, before := time.Now(), w.store.Stats().Puts
	env := dbtest.NewSharingEnv(w, w.store.Bucket("b"))
	var opening sync.WaitGroup
	for i := range members {
		opening.Go(func() {
			d, err := db.Open(w.Context(), env, tenantID(i), db.Options{})
			if err != nil {
				w.Error(err)
				return
			}
			w.Cleanup(d.Abort)
		})
	}
	opening.Wait()
	return time.Since(start), w.store.Stats().Puts - before
}
