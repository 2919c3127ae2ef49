package txn

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

// A restore to the moment of the read holds the commit, so the read must too.
func TestNoReaderMissesACommitWhoseDateTheClockHasLeaptPast(t *testing.T) {
	for name, leap := range map[string]func(*clock.Faulty, *clock.Checked){
		"a small step":                      func(machine *clock.Faulty, _ *clock.Checked) { machine.Set(200*ms, 0) },
		"a step that awaits the store":      func(machine *clock.Faulty, _ *clock.Checked) { machine.Set(time.Hour, 0) },
		"a freeze that the store gave away": func(_ *clock.Faulty, c *clock.Checked) { c.Observe(time.Now().Add(time.Hour), c.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				machine, cfg := clock.NewFaulty(clock.Runtime()), w.env().EnvConfig
				checked := clock.NewChecked(machine)
				cfg.Clock = checked
				w.reopen(db.NewEnv(cfg), db.Options{Pace: dbtest.Unpaced().Pace})
				w.setLatency(storeTrip)
				w.set("a", "1")
				checked.Observe(time.Now(), checked.Now())
				_, done := w.commitAhead(w.Context(), Options{})
				leap(machine, checked)
				if got := w.readOnly("a"); got != "2" {
					t.Errorf("after the commit's date, a read gave %s", got)
				}
				w.must(<-done)
			})
		})
	}
}
