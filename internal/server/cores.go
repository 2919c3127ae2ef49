package server

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// A node's work comes in bursts of some tens of microseconds, one for each
// statement. Given many more processors than it needs, the Go scheduler spends
// as long waking them and searching them for work as on the work itself, and
// each starts on cold caches. So the node uses only as many as its load calls for.

const (
	// minCores leaves room for a checkpoint and a collection to start at once.
	minCores = 8
	// coreCheck is how long a surge can be short of cores.
	coreCheck = 50 * time.Millisecond
	// calmChecks must pass before any are given up. Each change stops the world.
	calmChecks = 40

	busyShare, calmShare = 0.75, 0.6

	// A wait for a processor is long from longWait up. Bursts make a few so.
	longWait, delayedShare = 2 * time.Millisecond, 0.1
)

// givenCores is how many processors the process may use, before GovernCores has changed that.
var givenCores = runtime.GOMAXPROCS(0)

// governor chooses how many processors to run on.
type governor struct {
	cores, most int
	checks      int     // since cores last changed
	peak        float64 // the most that were busy in that time
}

// observe returns how many cores to use, given how many have just been busy and
// what share of goroutines waited long for one. Processor time alone would do,
// except that it leaves out what an overloaded host has kept from us.
func (g *governor) observe(busy, delayed float64) int {
	g.checks, g.peak = g.checks+1, max(g.peak, busy)
	switch {
	case busy > busyShare*float64(g.cores), delayed > delayedShare:
		g.cores = min(g.cores+g.cores/2, g.most)
	case g.checks >= calmChecks:
		g.cores = min(g.cores, max(int(g.peak/calmShare)+1, minCores))
	default:
		return g.cores
	}
	g.checks, g.peak = 0, 0
	return g.cores
}

// GovernCores fits GOMAXPROCS to the load until ctx ends, unless the environment has set it.
func GovernCores(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	if most <= minCores || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	g := governor{cores: most, most: most}
	var waits waitCounts
	ticks := time.Tick(coreCheck)
	for at, used := time.Now(), base.ProcessorTime(); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		now, total := time.Now(), base.ProcessorTime()
		runtime.GOMAXPROCS(g.observe(float64(total-used)/float64(now.Sub(at)), waits.longShare()))
		at, used = now, total
	}
}

// waitCounts is the runtime's sample of waits for a processor, as last read.
type waitCounts struct{ all, long uint64 }

// longShare returns what share of the waits since it was last called were long.
func (c *waitCounts) longShare() float64 {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	histogram, before := sample[0].Value.Float64Histogram(), *c
	*c = waitCounts{}
	for i, n := range histogram.Counts {
		c.all += n
		if histogram.Buckets[i] >= longWait.Seconds() {
			c.long += n
		}
	}
	return float64(c.long-before.long) / float64(max(c.all-before.all, 1))
}
