package objstore_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// perWorker is the calls a second of one worker that never waits its turn, at
// the typical store's mean latency.
const perWorker = 8

var adaptive = []objstore.Priority{objstore.PriorityQuery, objstore.PriorityCheckpoint, objstore.PriorityBackground}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("sends tens of thousands of requests")
	}
}

func at(t *testing.T, p objstore.Priority) context.Context {
	return objstore.WithPriority(t.Context(), p)
}

func TestHedgesCutTheTailAndLittleElse(t *testing.T) {
	for _, c := range []struct {
		slow, hedges float64 // shares of reads
		p99          time.Duration
	}{
		{slow: 0, hedges: 0, p99: 200 * time.Millisecond},
		{slow: 0.02, hedges: 0.03, p99: 450 * time.Millisecond},
		{slow: 0.05, hedges: 0.07, p99: 500 * time.Millisecond},
		{slow: 0.5, hedges: 0.12, p99: 4 * time.Second},
	} {
		faults := simstore.Typical()
		faults.Slow = c.slow
		simulate(t, 1, faults, func(t *testing.T, r rig) {
			const reads = 3000
			read := r.reader(r.Client, "pack")
			w := arrivals(t, reads, 5*time.Millisecond, func(int) error { return read(t.Context()) })
			hedges := float64(r.Stats().Hedges) / reads
			t.Logf("%.0f%% stuck: p99 %v, %.1f%% hedged", 100*c.slow, w.percentile(99), 100*hedges)
			if w.percentile(99) > c.p99 || hedges > c.hedges {
				t.Errorf("want p99 within %v and hedges within %v", c.p99, c.hedges)
			}
		})
	}
}

// The log must know that a slot had only one try, or it could not refuse the commits in it.
func TestCreatesAreHedgedUnlessTheyAreSingleTries(t *testing.T) {
	faults := simstore.Typical()
	faults.Slow = 0.03
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		for tenant, check := range map[string]func([]byte) error{"pack": nil, "manifest": oneOf(), "log": oneOf()} {
			create, want := r.For(tenant).Create, true
			if tenant == "log" {
				create, want = r.For(tenant).TryCreate, false
			}
			w := arrivals(t, 1000, 10*time.Millisecond, func(i int) error {
				return create(t.Context(), fmt.Sprint(tenant, i), []byte("data"), check)
			})
			if hedged := r.For(tenant).Stats().Hedges > 0; hedged != want || hedged != (w.percentile(98.5) < time.Second) {
				t.Errorf("%s: hedged is %v, and p98.5 %v", tenant, hedged, w.percentile(98.5))
			}
		}
	})
}

func TestLargeReadsAreNotJudgedBySmallOnes(t *testing.T) {
	faults := simstore.Typical()
	faults.ConnectionBandwidth = 4e6
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		r.plant("pack", make([]byte, 1<<20))
		arrivals(t, 1000, 10*time.Millisecond, func(i int) error {
			part := objstore.Range{Length: 4096}
			if i%20 == 19 {
				part.Length = 1 << 20
			}
			_, err := r.Read(t.Context(), "pack", part, nil)
			return err
		})
		if hedges := r.Stats().Hedges; hedges > 0 {
			t.Errorf("%d hedges, though nothing was stuck", hedges)
		}
	})
}

func TestSlowLinkGetsThere(t *testing.T) {
	simulate(t, 1, simstore.Faults{ConnectionBandwidth: 200e3}, func(t *testing.T, r rig) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		r.plant("archive", make([]byte, 4<<20))
		for _, part := range []objstore.Range{whole, {Length: 4 << 20}} {
			if _, err := r.Read(ctx, "archive", part, nil); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestRandomThrottlingDoesNotCollapseThroughput(t *testing.T) {
	skipIfShort(t)
	faults := simstore.Typical()
	faults.Throttled = 0.02
	for _, p := range adaptive {
		simulate(t, 1, faults, func(t *testing.T, r rig) {
			const workers = 200
			c := startCrowd(at(t, p), workers, r.reader(r.Client, "pack"))
			defer c.stop()
			share := rates(20*time.Second, c)[0] / (workers * perWorker)
			t.Logf("priority %d: %.0f%% of full speed", p, 100*share)
			if share < 0.9 {
				t.Fail()
			}
		})
	}
}

func TestThrottledPrefixIsSharedByPriority(t *testing.T) {
	skipIfShort(t)
	faults := simstore.Typical()
	faults.PrefixReads = 500
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		var crowds []*crowd
		for _, p := range adaptive {
			crowds = append(crowds, startCrowd(at(t, p), 500, r.reader(r.For("hot"), "hot/pack")))
		}
		crowds = append(crowds, startCrowd(t.Context(), 40, r.reader(r.For("calm"), "calm/pack")))
		time.Sleep(10 * time.Second)
		before := r.For("hot").Stats()
		got := rates(20*time.Second, crowds...)
		after := r.For("hot").Stats()
		for _, c := range crowds {
			c.stop()
		}
		refused := float64(after.Throttles-before.Throttles) / float64(after.Gets-before.Gets)
		t.Logf("reads a second: %.0f by priority, %.0f for the neighbour; %.0f%% refused", got[:3], got[3], 100*refused)
		switch query, checkpoint, background, neighbour := got[0], got[1], got[2], got[3]; {
		case query+checkpoint+background < 450, refused > 0.2:
			t.Error("the load did not settle near the store's limit")
		case query < checkpoint, checkpoint < background, background < 10:
			t.Error("want a share for each, in order of priority")
		case neighbour < 0.95*40*perWorker:
			t.Error("another tenant was slowed")
		}
	})
}

func TestServiceReturnsSoonAfterAnOutage(t *testing.T) {
	skipIfShort(t)
	for name, outage := range map[string]func(*simstore.Faults){
		"refused":    func(f *simstore.Faults) { f.Outage = simstore.Refuse },
		"black hole": func(f *simstore.Faults) { f.Outage = simstore.BlackHole },
		"all 503s":   func(f *simstore.Faults) { f.Throttled = 1 },
	} {
		simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
			const workers = 100
			var crowds []*crowd
			for _, p := range append(adaptive, objstore.PriorityLog) {
				c := startCrowd(at(t, p), workers, r.reader(r.Client, fmt.Sprint(p, "/pack")))
				defer c.stop()
				crowds = append(crowds, c)
			}
			time.Sleep(time.Second)
			faults := simstore.Typical()
			outage(&faults)
			r.store.SetFaults(faults)
			time.Sleep(30 * time.Second)
			r.store.SetFaults(simstore.Typical())
			for second := 1; second <= 7; second++ {
				got := rates(time.Second, crowds...)
				t.Logf("%s, second %d: %.0f", name, second, got)
				for _, rate := range got {
					if second > 5 && rate < 0.9*workers*perWorker {
						t.Errorf("%s: still slow", name)
					}
				}
			}
		})
	}
}

func TestLogNeverQueuesBehindOtherWork(t *testing.T) {
	faults := simstore.Faults{Latency: simstore.Fixed(200 * time.Millisecond)}
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		for p, workers := range map[objstore.Priority]int{objstore.PriorityQuery: 4200, objstore.PriorityCheckpoint: 1100, objstore.PriorityBackground: 600} {
			defer startCrowd(at(t, p), workers, r.reader(r.Client, "pack")).stop()
		}
		w := arrivals(t, 50, 10*time.Millisecond, func(i int) error {
			return r.TryCreate(at(t, objstore.PriorityLog), fmt.Sprint("log/", i), make([]byte, 100_000), oneOf())
		})
		if slowest := w.percentile(100); slowest != 200*time.Millisecond {
			t.Errorf("a segment took %v", slowest)
		}
	})
}

func TestTenantsShareAFullLaneEqually(t *testing.T) {
	simulate(t, 1, simstore.Faults{Latency: simstore.Typical().Latency}, func(t *testing.T, r rig) {
		ctx := at(t, objstore.PriorityBackground)
		greedy := startCrowd(ctx, 3000, r.reader(r.For("greedy"), "greedy"))
		defer greedy.stop()
		modest := startCrowd(ctx, 300, r.reader(r.For("modest"), "modest"))
		defer modest.stop()
		time.Sleep(time.Second)
		if got := rates(2*time.Second, greedy, modest); got[1] < 0.9*got[0] {
			t.Errorf("reads a second: %.0f", got)
		}
	})
}

func TestBulkBytesInFlightAreBounded(t *testing.T) {
	simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
		var inFlight atomic.Int64
		b := &tampered{create: func(int64, func() error) error {
			if n := inFlight.Add(1); n > 32 {
				t.Errorf("%d packs in flight", n)
			}
			defer inFlight.Add(-1)
			time.Sleep(100 * time.Millisecond)
			return nil
		}}
		c, pack := objstore.NewClient(b, objstore.Config{}), make([]byte, 8<<20)
		arrivals(t, 200, 0, func(int) error { return c.Create(at(t, objstore.PriorityCheckpoint), "pack", pack, nil) })
	})
}

func TestInstantRefusalsDoNotStartAStorm(t *testing.T) {
	skipIfShort(t)
	simulate(t, 1, simstore.Faults{Throttled: 1}, func(t *testing.T, r rig) {
		defer startCrowd(t.Context(), 2000, r.reader(r.Client, "pack")).stop()
		time.Sleep(20 * time.Second)
		before := r.Stats().Gets
		time.Sleep(5 * time.Second)
		perSecond := (r.Stats().Gets - before) / 5
		t.Logf("2000 callers send %d requests a second", perSecond)
		if perSecond > 300 {
			t.Fail()
		}
	})
}
