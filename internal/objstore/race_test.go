package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func racing(t *testing.T, r rig, budget float64) *objstore.Client {
	c := objstore.NewClient(r.store.Bucket("node"), objstore.Config{Seed: 1, RacedReads: budget})
	t.Cleanup(c.Close)
	return c
}

func TestRacing(t *testing.T) {
	limited := simstore.Typical()
	limited.PrefixReads = 300
	for _, c := range []struct {
		name              string
		faults            simstore.Faults
		priority          objstore.Priority
		budget, perSecond float64
		// The bounds are on what was measured:
		median              time.Duration
		leastGets, mostGets float64 // for each read
	}{
		{"off", simstore.Typical(), objstore.PriorityQuery, 0, 200, 135 * time.Millisecond, 1, 1.02},
		{"an ample budget", simstore.Typical(), objstore.PriorityQuery, 500, 200, 88 * time.Millisecond, 2.9, 3.02},
		{"a copy for each read", simstore.Typical(), objstore.PriorityQuery, 200, 200, 100 * time.Millisecond, 2, 2.2},
		{"a spent budget", simstore.Typical(), objstore.PriorityQuery, 20, 200, 135 * time.Millisecond, 1.05, 1.15},
		{"nobody waits", simstore.Typical(), objstore.PriorityCheckpoint, 500, 200, 135 * time.Millisecond, 1, 1.02},
		{"a quick store", simstore.Quick(), objstore.PriorityQuery, 500, 200, 6 * time.Millisecond, 1, 1.25},
		{"correlated latencies", simstore.Correlated(), objstore.PriorityQuery, 500, 200, 160 * time.Millisecond, 1, 1.4},
		{"a store near its limit", limited, objstore.PriorityQuery, 500, 250, 135 * time.Millisecond, 1, 1.6},
		{"every fault", simstore.Hostile(), objstore.PriorityQuery, 500, 200, 110 * time.Millisecond, 1.5, 3.1},
	} {
		simulate(t, 1, c.faults, func(t *testing.T, r rig) {
			const reads = 2500
			client, ctx := racing(t, r, c.budget), objstore.WithPriority(t.Context(), c.priority)
			r.plant("pack/a", []byte("page"))
			w := arrivals(t, reads, time.Duration(float64(time.Second)/c.perSecond), func(int) error {
				data, err := client.Race(ctx, "pack/a", objstore.Range{Length: 4}, oneOf("page"))
				if err == nil && string(data) != "page" {
					return fmt.Errorf("read %q", data)
				}
				return err
			})
			stats := client.Stats()
			gets := float64(stats.Gets) / reads
			t.Logf("%-24s p50 %v, p99 %v, %.2f GETs a read, %d throttled", c.name, w.percentile(50), w.percentile(99), gets, stats.Throttles)
			if w.percentile(50) > c.median || gets < c.leastGets || gets > c.mostGets {
				t.Errorf("%s: want a median within %v, and %v to %v GETs", c.name, c.median, c.leastGets, c.mostGets)
			}
		})
	}
}

func TestARaceEndsAsAReadWould(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
		client := racing(t, r, 500)
		race := func(ctx context.Context, name string) error {
			_, err := client.Race(ctx, name, objstore.Range{Length: 4}, oneOf("page"))
			return err
		}
		r.plant("good", []byte("page"))
		r.plant("bad", []byte("junk"))
		for _, name := range []string{"bad", "missing"} {
			if err := race(t.Context(), name); !base.IsCorruption(err) {
				t.Errorf("%s: %v", name, err)
			}
		}

		r.store.SetOutage("node", simstore.BlackHole)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := race(ctx, "good"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("in an outage: %v", err)
		}
		time.AfterFunc(20*time.Second, func() { r.store.SetOutage("node", simstore.NoOutage) })
		if err := race(t.Context(), "good"); err != nil {
			t.Errorf("across an outage: %v", err)
		}
		client.Close()
		if err := race(t.Context(), "good"); err != nil {
			t.Errorf("after Close: %v", err)
		}
	})
}
