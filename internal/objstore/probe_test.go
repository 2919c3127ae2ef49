package objstore_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func TestProbeRefusesBrokenStores(t *testing.T) {
	for _, faults := range []simstore.Faults{simstore.Typical(), simstore.Hostile()} {
		for seed := range uint64(100) {
			faults.IgnoreConditions, faults.RacyCreates = seed%2 == 0, seed%2 == 1
			simulate(t, seed, faults, func(t *testing.T, r rig) {
				if err := r.Probe(t.Context()); !errors.Is(err, objstore.ErrNotAtomic) {
					t.Errorf("seed %d: %v", seed, err)
				}
			})
		}
	}
}

func TestProbeOfStoresThatTakeNothing(t *testing.T) {
	for answer, want := range map[error]error{objstore.ErrExists: objstore.ErrNotAtomic, objstore.ErrRejected: objstore.ErrRejected} {
		simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
			b := &tampered{Bucket: r.memory, create: func(int64, func() error) error { return answer }}
			if err := objstore.NewClient(b, objstore.Config{}).Probe(t.Context()); !errors.Is(err, want) {
				t.Errorf("every create gets %q: %v", answer, err)
			}
		})
	}
}

func TestProbeIsQuickAndClean(t *testing.T) {
	simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
		start := time.Now()
		err := r.Probe(t.Context())
		left, _ := r.memory.List(t.Context(), "", "", 10)
		if err != nil || len(left) > 0 || time.Since(start) > 401*time.Millisecond {
			t.Errorf("error %v after %v, leaving %v", err, time.Since(start), left)
		}
	})
}

func TestProbeRidesOutFaults(t *testing.T) {
	var took waits
	for seed := range uint64(200) {
		simulate(t, seed, simstore.Hostile(), func(t *testing.T, r rig) {
			start := time.Now()
			if err := r.Probe(t.Context()); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			took.since(start)
			time.Sleep(2 * time.Hour)
			r.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(time.Millisecond)})
			err := r.Probe(t.Context())
			left, _ := r.memory.List(t.Context(), "", "", 10)
			if twice := r.store.Stats().WrittenTwice; err != nil || len(left) > 0 || len(twice) > 0 {
				t.Errorf("seed %d: the next probe: error %v, left %v, written twice %v", seed, err, left, twice)
			}
		})
	}
	t.Logf("p50 %v, p90 %v, slowest %v", took.percentile(50), took.percentile(90), took.percentile(100))
}

func TestProbeDoesNotPassInAnOutage(t *testing.T) {
	for _, outage := range []simstore.Outage{simstore.Refuse, simstore.BlackHole, simstore.OneWay} {
		simulate(t, 1, simstore.Faults{Outage: outage}, func(t *testing.T, r rig) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := r.Probe(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s: %v", outage, err)
			}
			time.AfterFunc(20*time.Second, func() { r.store.SetFaults(simstore.Typical()) })
			if err := r.Probe(t.Context()); err != nil {
				t.Errorf("%s that ends: %v", outage, err)
			}
		})
	}
}
