package cluster

import (
	"context"
	"maps"
	"math"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
)

// In reports.
const (
	// demandEvery is how often demands are measured, and demandMemory is their time constant.
	demandEvery, demandMemory = 5, 15
	// forgetEvery is how often those of dropped databases are deleted.
	forgetEvery = 10 * 60
)

const (
	effortPerTransaction = 20 * time.Microsecond
	// mostEffortScale bounds how far estimates are scaled up to explain the processor time that was used. The rest
	// went on forwarding and upkeep, which would not leave with a database. The bound is for an idle node: see effortScale.
	mostEffortScale = 4
	leastIdleShare  = 1.0 / 16
)

type forgetting struct{}

// gauge is one open database's running totals when it was last measured, and its demand until then.
type gauge struct {
	effort    time.Duration
	linkBytes int64
	demand    [placement.Cache]float64
}

// demandLoop tells the directory how much CPU, memory and link each of this node's databases uses, when that has changed by a good deal.
func (c *Cluster) demandLoop() {
	gauges := map[base.DatabaseID]gauge{}
	for last, used := time.Now(), base.ProcessorTime(); ; {
		wanted, err := watchProcessors(c.running, c.reports(demandEvery))
		if err != nil {
			return
		}
		now, total := time.Now(), base.ProcessorTime()
		gauges = c.measureDemands(gauges, now.Sub(last), max(wanted, float64(total-used)/float64(now.Sub(last))))
		last, used = now, total
		for id, g := range gauges {
			var demand placement.Amounts
			for r, amount := range g.demand {
				demand[r] = int64(math.Round(amount))
			}
			if stated := c.Directory.Demand(id); stated.Revise(demand) != stated {
				c.Directory.SetDemand(c.running, id, stated.Revise(demand))
			}
		}
		if c.Opened(base.SystemDatabase) != nil {
			c.job(forgetting{}, 0, c.forgetDropped)
		}
	}
}

// watchProcessors sleeps, and returns how many processors had work meanwhile, on average.
// Unlike processor time, that counts what the host or other programs have kept from this one.
func watchProcessors(ctx context.Context, period time.Duration) (float64, error) {
	const nap = 50 * time.Millisecond
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	sum, looks := 0, 0
	for end := time.Now().Add(period); time.Now().Before(end); looks++ {
		if err := clock.Sleep(ctx, min(nap, time.Until(end))); err != nil {
			return 0, err
		}
		metrics.Read(samples)
		others := int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
		sum += min(others, runtime.GOMAXPROCS(0))
	}
	return float64(sum) / float64(max(looks, 1)), nil
}

// effortScale returns what to multiply estimated efforts by. Its arguments are numbers of processors.
//
// A node with no time to spare must look full, whatever its time went on. An overloaded one completes
// few statements, so by those alone it would look the emptiest, and be given more. See journal/losing-a-zone.md.
func effortScale(estimated, busy, capacity float64) float64 {
	if estimated == 0 {
		return 0
	}
	return min(busy/estimated, mostEffortScale/max(1-busy/capacity, leastIdleShare))
}

// measureDemands divides the processors that have been busy among the node's databases, in proportion to their estimated efforts.
func (c *Cluster) measureDemands(before map[base.DatabaseID]gauge, elapsed time.Duration, busy float64) map[base.DatabaseID]gauge {
	var efforts map[base.DatabaseID]time.Duration
	if c.cfg.Effort != nil {
		efforts = c.cfg.Effort()
	}
	gauges, rates := map[base.DatabaseID]gauge{}, map[base.DatabaseID][placement.Cache]float64{}
	var estimated time.Duration
	for id, manager := range c.All() {
		store := c.env.StoreFor(id).Stats()
		g := gauge{effort: efforts[id] + time.Duration(manager.Stats().Begun)*effortPerTransaction, linkBytes: store.BytesRead + store.BytesWritten + manager.DB().Stats().SharedBytes}
		if last, ok := before[id]; ok && g.effort >= last.effort && g.linkBytes >= last.linkBytes {
			g.demand, estimated = last.demand, estimated+g.effort-last.effort
			rates[id] = [...]float64{
				placement.CPU:    1000 * float64(g.effort-last.effort) / float64(elapsed),
				placement.Memory: float64(manager.DB().Stats().MemtableBytes),
				placement.Link:   float64(g.linkBytes-last.linkBytes) / elapsed.Seconds(),
			}
		} else { // it has just been opened, and starts from what it used before
			remembered := c.Directory.Demand(id)
			for r := range g.demand {
				g.demand[r] = float64(remembered[r])
			}
		}
		gauges[id] = g
	}
	weight := c.newestWeight(elapsed, demandMemory)
	for id, rate := range rates {
		if c.cfg.Effort != nil {
			rate[placement.CPU] *= effortScale(float64(estimated)/float64(elapsed), busy, float64(c.cfg.Self.Capacity[placement.CPU])/1000)
		}
		g := gauges[id]
		for r := range rate {
			g.demand[r] += weight * (rate[r] - g.demand[r])
		}
		gauges[id] = g
	}
	return gauges
}

// forgetDropped waits, and then deletes the demands of closed databases that have no name.
func (c *Cluster) forgetDropped(ctx context.Context) {
	if clock.Sleep(ctx, c.reports(forgetEvery)) != nil {
		return
	}
	var dropped map[base.DatabaseID]placement.Amounts
	c.Directory.Read(func(v *placement.View) {
		dropped = maps.Clone(v.Demands)
		maps.DeleteFunc(dropped, func(id base.DatabaseID, _ placement.Amounts) bool { return v.Databases[id].Owner != "" })
	})
	for _, named := range c.System.Last().Databases() {
		delete(dropped, named.ID)
	}
	for id := range dropped {
		c.Directory.SetDemand(ctx, id, placement.Amounts{})
	}
}
