package db_test

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// A row of saleBytes makes a log record as large as a sale's, and a tenant at its peak makes peakRate of them a second.
const saleBytes, peakRate = 260, 5000

// crowd is some busy tenants on one node, beside two quiet ones.
type crowd struct {
	fleet
	node        *sharingNode
	bucket      *slowPrefix // of the shared logs
	busy        []*db.DB
	rate, bytes int // of each busy one's commits
}

func (w *world) newCrowd(busy, rate, bytes int) *crowd {
	c := &crowd{bucket: &slowPrefix{Bucket: w.store.Bucket("a"), prefix: layout.SharedLogs}, rate: rate, bytes: bytes}
	c.world, c.node = w, w.sharing(c.bucket, busy+2)
	c.busy = c.node.dbs[:busy]
	c.run(5 * time.Second)
	return c
}

// write commits a new row of some bytes, which compress as little as a sale does.
func (c *crowd) write(d *db.DB, bytes int) error {
	value := make([]byte, bytes)
	cryptorand.Read(value[:bytes*3/4])
	_, err := d.Commit(c.Context(), set(fmt.Sprintf("%012d", c.commits.Add(1)), string(value)))
	return err
}

// crowdCost is what a crowd's load came to.
type crowdCost struct {
	p50, p99, most, quietP99 time.Duration
	puts, megabytes          float64 // a second, with the background's
	sharing                  int     // of the busy ones, at the end
}

func (c crowdCost) String() string {
	return fmt.Sprintf("p50 %d, p99 %d, most %d ms; quiet p99 %d ms; %.0f PUT/s, %.0f MB/s; %d share",
		c.p50.Milliseconds(), c.p99.Milliseconds(), c.most.Milliseconds(), c.quietP99.Milliseconds(), c.puts, c.megabytes, c.sharing)
}

func (c *crowd) run(duration time.Duration) crowdCost {
	var busy, quiet load.Waits
	var commits sync.WaitGroup
	before, end := c.store.Stats().Usage, time.Now().Add(duration)
	for i, d := range c.node.dbs[:len(c.busy)+1] {
		waits, rate, bytes := &busy, float64(c.rate), c.bytes
		if i == len(c.busy) {
			waits, rate, bytes = &quiet, 50, saleBytes
		}
		commits.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(i), 0)); time.Now().Before(end); {
				time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
				commits.Go(func() {
					start := time.Now()
					if err := c.write(d, bytes); err != nil {
						c.Error(err)
					}
					waits.Record(time.Since(start))
				})
			}
		})
	}
	commits.Wait()
	after, b := c.store.Stats().Usage, busy.Take()
	return crowdCost{
		p50: b.P50, p99: b.P99, most: b.Most, quietP99: quiet.Take().P99,
		puts: float64(after.Puts-before.Puts) / duration.Seconds(), megabytes: float64(after.BytesIn-before.BytesIn) / 1e6 / duration.Seconds(),
		sharing: len(slices.DeleteFunc(slices.Clone(c.busy), func(d *db.DB) bool { return !d.Stats().SharedLog })),
	}
}

// runBeside is run while something else happens.
func (c *crowd) runBeside(duration time.Duration, happen func()) string {
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(happen)
	return c.run(duration).String()
}

// failOver kills the node, and has a node with no standby open each busy tenant.
func (c *crowd) failOver() string {
	c.run(10*time.Second + rand.N(10*time.Second))
	c.node.crash()
	took, start, before := make([]time.Duration, len(c.busy)), time.Now(), c.store.Stats().Usage
	var opening sync.WaitGroup
	for i, d := range c.busy {
		opening.Go(func() {
			c.must(c.write(dbtest.OpenIn(c, c.env(fmt.Sprint(i)), d.ID(), db.Options{}), saleBytes))
			took[i] = time.Since(start)
		})
	}
	opening.Wait()
	after := c.store.Stats().Usage
	return fmt.Sprintf("all commit again in %.2f s; %d GETs, %d MB", slices.Max(took).Seconds(), after.Gets-before.Gets, (after.BytesOut-before.BytesOut)/1e6)
}

func (c *crowd) steady() string { return c.run(20 * time.Second).String() }

// settled first lets those who were turned away come back.
func (c *crowd) settled() string {
	c.run(12 * time.Second)
	return c.run(8 * time.Second).String()
}

func (c *crowd) overLink(bytesPerSecond simstore.Bandwidth) string {
	faults := simstore.Typical()
	faults.TotalBandwidth = bytesPerSecond
	c.store.SetFaults(faults)
	return c.run(30 * time.Second).String()
}

func (c *crowd) besideBulk(clients, bytes int) string {
	return c.runBeside(10*time.Second, func() {
		ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
		defer cancel()
		var loaders sync.WaitGroup
		for range clients {
			loaders.Go(func() {
				for ctx.Err() == nil {
					c.must(c.write(c.node.dbs[len(c.busy)+1], bytes))
				}
			})
		}
		loaders.Wait()
	})
}

func TestFourBusyDatabasesShareALogAtTwiceThePace(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.newCrowd(4, peakRate/5, saleBytes*5)
		if got := c.run(5 * time.Second); got.sharing != 4 || got.puts < 150 || got.puts > 215 {
			w.Error(got)
		}
		sent := c.node.Store.For(sharedlog.Tenant).Stats().BytesWritten
		if share := c.busy[0].Stats().SharedBytes; share < sent/5 || share > sent/3 {
			w.Errorf("one of the four is charged with %d of %d bytes", share, sent)
		}
	})
}

func TestOneBusyDatabaseDoesNotRaiseASharedLogsPace(t *testing.T) {
	inWorld(t, func(w *world) {
		got := w.newCrowd(1, peakRate/2, saleBytes*2).run(5 * time.Second)
		if got.sharing != 1 || got.puts > 110 {
			w.Error(got)
		}
	})
}

func TestDatabasesThatDoNotFitUseTheirOwnLogsUntilOthersLeave(t *testing.T) {
	inWorld(t, func(w *world) {
		// Each weighs about 110 KiB, which is well within the limit for one. Together they are half as much again as the log takes.
		const tenants = 14
		w.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(time.Second / 2)})
		c := w.newCrowd(tenants, 100, 2000)
		if got := c.run(20 * time.Second); got.sharing < 4 || got.sharing > 11 {
			w.Fatal(got)
		}
		var outside []*db.DB
		for _, d := range c.busy {
			if d.Stats().SharedLog {
				w.must(d.Close(w.Context()))
			} else {
				outside = append(outside, d)
			}
		}
		c.busy, c.node.dbs = outside[:1], append(outside[:1], c.node.dbs[tenants:]...)
		if got := c.run(15 * time.Second); got.sharing != 1 {
			w.Errorf("after the members have gone: %v", got)
		}
	})
}

func TestBusyDatabasesLeaveASharedLogWhosePrefixIsSlowAndStayOut(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.newCrowd(2, 500, 2000)
		w.wantShared(true, c.busy...)
		c.bucket.slow.Store(true)
		if got := c.run(20 * time.Second); got.most > 3*time.Second {
			w.Error(got)
		}
	})
}

var crowdCases = []struct {
	name string
	busy int
	run  func(c *crowd) string
}{
	{"one", 1, (*crowd).steady},
	{"two", 2, (*crowd).steady},
	{"four", 4, (*crowd).steady},
	{"seven", 7, (*crowd).settled},
	{"ten", 10, (*crowd).settled},
	{"correlated", 4, func(c *crowd) string {
		c.store.SetFaults(simstore.Correlated())
		return c.steady()
	}},
	{"rough", 4, func(c *crowd) string {
		c.beRough()
		return c.steady()
	}},
	{"slower", 4, func(c *crowd) string {
		faults := simstore.Typical()
		faults.Latency = simstore.Between(300*time.Millisecond, 600*time.Millisecond)
		c.store.SetFaults(faults)
		return c.steady()
	}},
	{"500Mbit", 4, func(c *crowd) string { return c.overLink(62e6) }},
	{"700Mbit", 4, func(c *crowd) string { return c.overLink(88e6) }},
	{"1Gbit", 4, func(c *crowd) string { return c.overLink(125e6) }},
	{"bulk", 4, func(c *crowd) string { return c.besideBulk(4, 1<<20) }},
	{"bulk-small", 4, func(c *crowd) string { return c.besideBulk(64, 16<<10) }},
	{"outage", 4, func(c *crowd) string {
		return c.runBeside(20*time.Second, func() {
			c.store.SetOutage("a", simstore.BlackHole)
			time.Sleep(2 * time.Second)
			c.store.SetOutage("a", "")
		})
	}},
	{"slow-prefix", 4, func(c *crowd) string {
		c.bucket.slow.Store(true)
		return c.steady()
	}},
	{"dead-node", 4, (*crowd).failOver},
}

// measureCrowds is the part of TestManyTenants in which each tenant is at its peak.
func measureCrowds(t *testing.T) {
	for _, c := range crowdCases {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				crowd := w.newCrowd(c.busy, peakRate, saleBytes)
				crowd.run(7 * time.Second) // past the first merge
				fmt.Printf("%-20s %s\n", c.name, c.run(crowd))
			})
		})
	}
}
