package objstore_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// sink is a Bucket that keeps nothing, so that a test can move many gigabytes.
type sink struct{ *simstore.Memory }

func (sink) Create(context.Context, string, []byte) error { return nil }

// linkTraffic is what a link carried once it had had time to settle.
type linkTraffic struct {
	logP99                   time.Duration // of single PUTs
	images, packs, neighbour float64       // MB/s
}

// fillLink sends a busy log, and beside it all the images and packs that the Client will take.
// Halfway through the time to settle, the store's faults change from before to after.
func fillLink(t *testing.T, before, after simstore.Faults) (got linkTraffic) {
	const settle, measured = 20 * time.Second, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(sink{simstore.NewMemory()}, 1)
		defer store.Close()
		store.SetFaults(before)
		time.AfterFunc(settle/2, func() { store.SetFaults(after) })
		client := objstore.NewClient(store.Bucket("node"), objstore.Config{Seed: 1})
		ctx, cancel := context.WithTimeout(t.Context(), settle+measured)
		defer cancel()
		from, data := time.Now().Add(settle), make([]byte, 4<<20)

		var (
			all       sync.WaitGroup
			mu        sync.Mutex
			names     atomic.Int64
			latencies []time.Duration
		)
		create := func(tenant string, p objstore.Priority, bytes int, record func(took time.Duration)) {
			start := time.Now()
			err := client.For(tenant).Create(objstore.WithPriority(ctx, p), fmt.Sprint(names.Add(1), "/x"), data[:bytes], nil)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && time.Now().After(from) {
				record(time.Since(start))
			}
		}
		bulk := func(tenant string, p objstore.Priority, workers, bytes int, rate *float64) {
			for range workers {
				all.Go(func() {
					for time.Sleep(time.Second); ctx.Err() == nil; {
						create(tenant, p, bytes, func(time.Duration) { *rate += float64(bytes) / 1e6 / measured.Seconds() })
					}
				})
			}
		}
		bulk("a", objstore.PriorityQuery, 48, 1<<20, &got.images)
		bulk("a", objstore.PriorityCheckpoint, 8, 4<<20, &got.packs)
		bulk("b", objstore.PriorityQuery, 2, 1<<20, &got.neighbour)
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			all.Go(func() {
				create("a", objstore.PriorityLog, 60<<10, func(took time.Duration) { latencies = append(latencies, took) })
			})
		}
		all.Wait()
		slices.Sort(latencies)
		got.logP99 = latencies[len(latencies)*99/100]
	})
	t.Logf("log p99 %v; images %.1f, packs %.1f, a neighbour's images %.1f MB/s", got.logP99.Round(time.Millisecond), got.images, got.packs, got.neighbour)
	return got
}

func withLink(f simstore.Faults, bytesPerSecond simstore.Bandwidth) simstore.Faults {
	f.TotalBandwidth = bytesPerSecond
	return f
}

func TestANarrowLinkIsSharedAndTheLogGoesFirst(t *testing.T) {
	narrow := withLink(simstore.Typical(), 37_500_000)
	for name, before := range map[string]simstore.Faults{"always": narrow, "suddenly": simstore.Typical()} {
		t.Run(name, func(t *testing.T) {
			// The neighbour makes only about 37 uploads in a run, so chance moves its rate by 0.2 MB/s.
			// So one run of several may fall a little short. Two would show an unfairness that comes only now and then.
			const runs = 8
			var neighbour float64
			short := 0
			for range runs {
				got := fillLink(t, before, narrow)
				if got.logP99 > 300*time.Millisecond {
					t.Error("the log waits behind bulk transfers")
				}
				if got.images+got.packs+got.neighbour < 25 { // the log takes 6
					t.Error("the link is underused")
				}
				if got.packs < 10 || got.images < 4 || got.neighbour < 2.5 {
					t.Error("the link is not shared fairly")
				}
				neighbour += got.neighbour / runs
				if got.neighbour < 3 {
					short++
				}
			}
			if neighbour < 3.1 || short > 1 {
				t.Errorf("the neighbour gets %.1f MB/s, and under 3 in %d runs", neighbour, short)
			}
		})
	}
}

func TestAWideLinkIsNotHeldBack(t *testing.T) {
	typical, slower, rough := simstore.Typical(), simstore.Typical(), simstore.Typical()
	slower.Latency = simstore.Between(200*time.Millisecond, 400*time.Millisecond)
	rough.Slow = 0.01
	for _, c := range []struct {
		name          string
		before, after simstore.Faults
		least         float64 // MB/s: with no limit at all there are about 580, or 265 from the slower store
	}{
		{"typical", typical, typical, 550},
		{"rough", rough, rough, 520},
		{"correlated", simstore.Correlated(), simstore.Correlated(), 450},
		{"once narrow", withLink(typical, 37_500_000), typical, 520},
		{"now slower", typical, slower, 200},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := fillLink(t, c.before, c.after); got.images+got.packs+got.neighbour < c.least {
				t.Errorf("want %v MB/s", c.least)
			}
		})
	}
}

// carryingLog sends a segment every 10 ms, which holds all that has been committed since the
// newest one to have landed was sent. So, like the real log, it takes more of a link that delays it.
type carryingLog struct {
	client *objstore.Client
	from   time.Time // commits before this are not measured

	flying atomic.Int64 // bytes; the real log has the same limits on these

	mu      sync.Mutex
	durable time.Time
	waits   []time.Duration // of one commit in each millisecond
}

func (l *carryingLog) send(ctx context.Context, slot int, data []byte) {
	const bytesPerSecond = 1_200_000
	l.mu.Lock()
	sent := time.Now()
	bytes := min(int(sent.Sub(l.durable).Seconds()*bytesPerSecond), 1<<20)
	l.mu.Unlock()
	defer l.flying.Add(int64(-bytes))
	if l.flying.Add(int64(bytes)) > 6<<20 {
		return
	}
	if l.client.TryCreate(objstore.WithPriority(ctx, objstore.PriorityLog), fmt.Sprint("log/", slot), data[:bytes], nil) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; l.durable.Before(sent); l.durable = l.durable.Add(time.Millisecond) {
		if l.durable.After(l.from) {
			l.waits = append(l.waits, time.Since(l.durable))
		}
	}
}

// At 5,000 commits a second the log alone takes a third of this link. Runs differ by chance, so the median counts.
func TestALogThatGrowsWithItsDelayKeepsItsShareOfANarrowLink(t *testing.T) {
	var p99s []time.Duration
	for range 5 {
		p99, bulkRate := crowdCarryingLog(t)
		if bulkRate < 14 {
			t.Error("the link is underused")
		}
		p99s = append(p99s, p99)
	}
	slices.Sort(p99s)
	if p99s[len(p99s)/2] > 220*time.Millisecond {
		t.Error("commits wait behind bulk transfers")
	}
}

// crowdCarryingLog returns the p99 of commits, and the MB/s of the bulk transfers that share their link.
func crowdCarryingLog(t *testing.T) (p99 time.Duration, rate float64) {
	const settle, measured = 10 * time.Second, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(sink{simstore.NewMemory()}, 1)
		defer store.Close()
		store.SetFaults(withLink(simstore.Typical(), 37_500_000))
		client := objstore.NewClient(store.Bucket("node"), objstore.Config{Seed: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+settle+measured)
		defer cancel()
		log := &carryingLog{client: client, durable: time.Now(), from: time.Now().Add(time.Second + settle)}
		data := make([]byte, 12<<20)

		var all sync.WaitGroup
		var names, bulkBytes atomic.Int64
		bulk := func(p objstore.Priority, bytes int, pause time.Duration) {
			for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(pause) {
				err := client.Create(objstore.WithPriority(ctx, p), fmt.Sprint(names.Add(1), "/x"), data[:bytes], nil)
				if err == nil && time.Now().After(log.from) {
					bulkBytes.Add(int64(bytes))
				}
			}
		}
		for i := range 32 {
			all.Go(func() { bulk(objstore.PriorityQuery, (2<<20)>>(i%4), 0) })
		}
		all.Go(func() { bulk(objstore.PriorityCheckpoint, 12<<20, 9*time.Second) }) // archives
		for slot := 0; ctx.Err() == nil; slot++ {
			all.Go(func() { log.send(ctx, slot, data) })
			time.Sleep(10 * time.Millisecond)
		}
		all.Wait()
		slices.Sort(log.waits)
		p99, rate = log.waits[len(log.waits)*99/100], float64(bulkBytes.Load())/1e6/measured.Seconds()
		t.Logf("commit p50 %v, p99 %v; bulk %.1f MB/s", log.waits[len(log.waits)/2].Round(time.Millisecond), p99.Round(time.Millisecond), rate)
	})
	return p99, rate
}

// Images arrive at 90 MB/s whether or not the link takes them, on a link that has never been full.
func TestTheFirstFloodOfANarrowLinkDelaysTheLogOnlyBriefly(t *testing.T) {
	const calm, flood = 3 * time.Second, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(sink{simstore.NewMemory()}, 1)
		defer store.Close()
		store.SetFaults(withLink(simstore.Typical(), 37_500_000))
		client := objstore.NewClient(store.Bucket("node"), objstore.Config{Seed: 1})
		ctx, cancel := context.WithTimeout(t.Context(), calm+flood)
		defer cancel()
		log := &carryingLog{client: client, durable: time.Now(), from: time.Now().Add(calm)}
		data := make([]byte, 2<<20)

		var all sync.WaitGroup
		for slot := 0; ctx.Err() == nil; slot++ {
			all.Go(func() { log.send(ctx, slot, data) })
			if time.Now().After(log.from) {
				all.Go(func() { _ = client.Create(ctx, fmt.Sprint(slot, "/x"), data[:(2<<20)>>(slot%4)], nil) }) // most are cut off at the end
			}
			time.Sleep(10 * time.Millisecond)
		}
		all.Wait()
		slices.Sort(log.waits)
		median, longest := log.waits[len(log.waits)/2], slices.Max(log.waits)
		t.Logf("commit p50 %v, longest %v", median.Round(time.Millisecond), longest.Round(time.Millisecond))
		if longest > time.Second {
			t.Error("commits wait behind the flood")
		}
	})
}
