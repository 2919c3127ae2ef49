package wal_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// paced returns what a steady load comes to in a log that has no savings, on a store of the given latency.
func paced(t *testing.T, latency string, pace wal.Pace, commitsPerSecond float64) (got cost) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(typicalBut(func(f *simstore.Faults) { w.must(f.Latency.UnmarshalText([]byte(latency))) }))
		log := &writer{world: w, Writer: w.log("writer", 1).NewWriter(wal.WriterConfig{
			Epoch: wal.Epoch{Number: 1, Window: pace.Window(), Lease: 2 * time.Second}, Last: base.Commit{Seq: 1e9, Time: base.TimestampOf(time.Now())},
			Pace: pace, Clock: clock.Runtime(), NewID: w.newID, Logger: discard,
		})}
		defer log.Abort(base.ErrClosed)
		load := traffic{perSecond: commitsPerSecond, bytes: 20}
		w.drive(load, 8*time.Second, log) // while it learns the store's time
		got = w.drive(load, 8*time.Second, log)
	})
	t.Logf("store of %s, pace %v, %v commits/s: %v", latency, pace.Max, commitsPerSecond, got)
	return got
}

func TestABudgetAboveTheDefaultShortensWaitsAtAnyLoad(t *testing.T) {
	thrifty, generous := paced(t, "5ms", wal.DefaultPace, 200), paced(t, "5ms", wal.DefaultPace.WithLimit(400), 200)
	if thrifty.puts > 18 {
		t.Error("the default no longer follows the load")
	}
	if generous.p50 > 6*time.Millisecond || generous.puts > 210 {
		t.Error("with a budget to spare, each commit should go at once, in one request")
	}
}

func TestAPaceIsKeptAndNotExceeded(t *testing.T) {
	for _, limit := range []float64{25, 600} {
		if got := paced(t, "50ms-200ms", wal.DefaultPace.WithLimit(limit), 2000); got.puts > 1.02*limit || got.puts < 0.9*limit {
			t.Errorf("a pace of %v sent %.0f requests a second", limit, got.puts)
		}
	}
}

func TestALimitReplacesTheOneBefore(t *testing.T) {
	for _, limit := range []float64{25, 100, 300} {
		if got, want := wal.DefaultPace.WithLimit(400).WithLimit(limit), wal.DefaultPace.WithLimit(limit); got != want {
			t.Errorf("after 400, a limit of %v gives %+v, not %+v", limit, got, want)
		}
	}
}

func TestASlowStoreSpreadsTheWindowOverItsTime(t *testing.T) {
	if got := paced(t, "1s", wal.DefaultPace, 2500); got.p99 > 1200*time.Millisecond {
		t.Error("commits waited for the window, behind a burst of segments")
	}
}
