package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// commitInTurn makes each commit when the last has returned, and reports how many that was a second.
func (w *world) commitInTurn(d *db.DB, n int) float64 {
	start := time.Now()
	for range n {
		w.commit(d, set("key", "value"))
	}
	return float64(n) / time.Since(start).Seconds()
}

func TestOneClientIsAsFastAsAQuickStore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Quick())
		node := w.sharing(w.store.Bucket("shared"), 3)
		w.wantShared(true, node.dbs...)
		for log, d := range map[string]*db.DB{"its own": w.open("own", db.Options{}), "a shared": node.dbs[0]} {
			if rate := w.commitInTurn(d, 500); rate < 180 {
				t.Errorf("in %s log it made %.0f commits a second", log, rate)
			}
		}
	})
}

func TestMovingADatabaseDoesNotRefillItsSavings(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Quick())
		// This pace saves up to 360 requests, which at first can be spent at 12 a second.
		opts := db.Options{Pace: wal.Pace{Base: 0.1, Max: 100, CommitsPerSegment: 1000}}
		first := w.open("first", opts)
		if rate := w.commitInTurn(first, 60); rate < 10 {
			t.Errorf("a new database made %.1f commits a second", rate)
		}
		w.commitInTurn(first, 400)
		w.must(first.Close(w.Context()))

		second := w.open("second", opts)
		if rate := w.commitInTurn(second, 60); rate > 0.2 {
			t.Errorf("after a move it made %.1f commits a second", rate)
		}
		time.Sleep(time.Hour)
		if rate := w.commitInTurn(second, 60); rate < 10 {
			t.Errorf("after an idle hour it made %.1f commits a second", rate)
		}
	})
}
