package db_test

import (
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
)

var measureTenants = flag.Bool("tenants", false, "measure 400 tenants on three nodes, with and without shared logs")

const fleetTenants, fleetNodes, fleetRate = 400, 3, 5000

// fleet is many tenants on a few nodes. Tenant i has rank i+1, and starts on node i%fleetNodes.
type fleet struct {
	*world
	nodes        []*db.Env
	dbs          []*db.DB
	failArchives *atomic.Bool // of the tenant troubled
	commits      atomic.Int64
	onlyFirst    bool // all the load goes to tenant 0
}

// troubled is the tenant that misbehaves in some cases. Its own waits are never counted.
const troubled = 30

func (w *world) newFleet(shared bool) *fleet {
	f := &fleet{world: w, dbs: make([]*db.DB, fleetTenants), failArchives: new(atomic.Bool)}
	for n := range fleetNodes {
		bucket := noArchives{w.store.Bucket(fmt.Sprint(n)), tenantID(troubled), f.failArchives}
		if shared {
			f.nodes = append(f.nodes, dbtest.NewSharingEnv(w, bucket))
		} else {
			f.nodes = append(f.nodes, dbtest.NewEnv(w, bucket))
		}
	}
	var opening sync.WaitGroup
	for i := range f.dbs {
		opening.Go(func() { f.dbs[i] = dbtest.OpenIn(w, f.nodes[i%fleetNodes], tenantID(i), db.Options{}) })
	}
	opening.Wait()
	f.drive(15 * time.Second)
	return f
}

// write commits a new row of some bytes, which compress to half.
func (f *fleet) write(d *db.DB, bytes int) error {
	noise := make([]byte, bytes/2)
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	key := fmt.Appendf(nil, "%012d", f.commits.Add(1))
	_, err := d.Commit(f.Context(), kv.Batch{Writes: []kv.Write{{Key: key, Value: kv.NewValue(hex.AppendEncode(nil, noise))}}})
	return err
}

// drive sends commits at Zipf rates to all tenants but the last, and describes their waits and the cost.
func (f *fleet) drive(duration time.Duration) string {
	zipf, tenantOf := load.NewZipf(fleetTenants-1, 0.99), make(map[uint64]int)
	for i := range fleetTenants - 1 {
		tenantOf[zipf.OfRank(uint64(i+1))] = i
	}
	var all, quiet load.Waits
	var commits sync.WaitGroup
	random, before := rand.New(rand.NewPCG(rand.Uint64(), 0)), f.creates()
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Duration(random.ExpFloat64() / fleetRate * float64(time.Second)))
		i := tenantOf[zipf.Draw(random)]
		if f.onlyFirst {
			i = 0
		}
		commits.Go(func() {
			start := time.Now()
			if f.write(f.dbs[i], 400) != nil || i == troubled {
				return
			}
			all.Record(time.Since(start))
			if i >= fleetTenants/2 {
				quiet.Record(time.Since(start))
			}
		})
	}
	perSecond := float64(f.creates()-before) / duration.Seconds()
	commits.Wait()
	a, q := all.Take(), quiet.Take()
	return fmt.Sprintf("p50 %d, p99 %d, most %d ms; quieter half p99 %d ms; %.0f PUT/s",
		a.P50.Milliseconds(), a.P99.Milliseconds(), a.Most.Milliseconds(), q.P99.Milliseconds(), perSecond)
}

func (f *fleet) creates() (n int64) {
	for _, node := range f.nodes {
		n += node.Store.Stats().Creates
	}
	return n
}

// driveBeside is drive while some clients each do something again and again.
func (f *fleet) driveBeside(duration time.Duration, clients int, do func()) string {
	var others sync.WaitGroup
	var done atomic.Bool
	for range clients {
		others.Go(func() {
			for !done.Load() {
				do()
			}
		})
	}
	defer others.Wait()
	defer done.Store(true)
	return f.drive(duration)
}

func (f *fleet) readAfterSilence() string {
	var waits load.Waits
	var traffic sync.WaitGroup
	defer traffic.Wait()
	traffic.Go(func() { f.drive(time.Minute) })
	for range 11 {
		time.Sleep(5 * time.Second)
		start := time.Now()
		f.must(f.dbs[fleetTenants-1].Confirm(f.Context(), 0))
		waits.Record(time.Since(start))
	}
	w := waits.Take()
	return fmt.Sprintf("p50 %d, most %d ms", w.P50.Milliseconds(), w.Most.Milliseconds())
}

// failOver kills node 0, and has the others open its tenants at once. Noticing the death is not counted.
func (f *fleet) failOver() string {
	f.drive(12*time.Second + rand.N(10*time.Second))
	f.store.SetOutage("0", simstore.BlackHole)
	ended, cancel := context.WithCancel(f.Context())
	cancel()
	f.nodes[0].Close(ended)
	var mu sync.Mutex
	var took []time.Duration
	var opening sync.WaitGroup
	start, before := time.Now(), f.creates()
	for i := 0; i < fleetTenants; i += fleetNodes {
		f.dbs[i].Abort()
		opening.Go(func() {
			d, err := db.Open(f.Context(), f.nodes[1+i%2], tenantID(i), db.Options{})
			f.must(err)
			f.Cleanup(d.Abort)
			f.must(f.write(d, 400))
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(start))
		})
	}
	opening.Wait()
	return fmt.Sprintf("%d commit again: half in %.1f s, all in %.1f s; %d PUTs", len(took), took[len(took)/2].Seconds(), slices.Max(took).Seconds(), f.creates()-before)
}

// oneBusy gives all the load to one tenant, and then has another node take it by force.
func (f *fleet) oneBusy() string {
	f.onlyFirst = true
	f.drive(2 * time.Minute) // until its neighbours have fallen silent
	steady := f.drive(30*time.Second + rand.N(10*time.Second))
	f.store.SetOutage("0", simstore.BlackHole)
	start := time.Now()
	d, err := db.Open(f.Context(), f.nodes[1], tenantID(0), db.Options{})
	f.must(err)
	f.Cleanup(d.Abort)
	f.must(f.write(d, 400))
	return fmt.Sprintf("%s; failover %.1f s", steady, time.Since(start).Seconds())
}

func (f *fleet) beRough() {
	faults := simstore.Typical()
	faults.Throttled, faults.Slow, faults.StaleListings = 0.02, 0.01, simstore.Fixed(10*time.Second)
	f.store.SetFaults(faults)
}

var fleetCases = []struct {
	name string
	run  func(f *fleet) string
}{
	{"steady", func(f *fleet) string { return f.drive(2 * time.Minute) }},
	{"rough", func(f *fleet) string {
		f.beRough()
		return f.drive(time.Minute)
	}},
	{"bulk", func(f *fleet) string {
		return f.driveBeside(20*time.Second, 4, func() { f.must(f.write(f.dbs[troubled], 1<<20)) })
	}},
	{"bulk-small", func(f *fleet) string {
		return f.driveBeside(20*time.Second, 64, func() { f.must(f.write(f.dbs[troubled], 16<<10)) })
	}},
	{"no-archives", func(f *fleet) string {
		f.failArchives.Store(true)
		return f.drive(time.Minute)
	}},
	{"one-taken", func(f *fleet) string {
		return f.driveBeside(20*time.Second, 1, func() {
			time.Sleep(5 * time.Second)
			dbtest.OpenIn(f, f.nodes[1], tenantID(troubled), db.Options{})
			time.Sleep(15 * time.Second)
		})
	}},
	{"read-after-silence", (*fleet).readAfterSilence},
	{"idle", func(f *fleet) string {
		time.Sleep(5 * time.Minute)
		before := f.store.Stats().Usage
		time.Sleep(time.Hour)
		after := f.store.Stats().Usage
		return fmt.Sprintf("%d requests in an hour", after.Puts+after.Gets+after.Lists-before.Puts-before.Gets-before.Lists)
	}},
	{"one-busy", (*fleet).oneBusy},
	{"dead-node", (*fleet).failOver},
	{"dead-node-rough", func(f *fleet) string {
		f.beRough()
		return f.failOver()
	}},
}

// TestManyTenants measures on virtual time, so it shows the store's part of each wait and not the CPU's.
func TestManyTenants(t *testing.T) {
	if !*measureTenants {
		t.Skip("it takes minutes: use -tenants -v")
	}
	t.Run("busy", measureCrowds)
	t.Run("scattered", measureScattering)
	for _, c := range fleetCases {
		for _, logs := range []string{"own", "shared"} {
			t.Run(c.name+"/"+logs, func(t *testing.T) {
				inWorld(t, func(w *world) { fmt.Printf("%-20s %-7s %s\n", c.name, logs, c.run(w.newFleet(logs == "shared"))) })
			})
		}
	}
}
