package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// askTrip has a node time a request to the store.
const askTrip rpc.Method[struct{}, time.Duration] = "store.trip/1"

// comparingTrips is the key of a job.
type comparingTrips struct{}

// pulseLoop keeps this node's entry saying what its placement.Pulse makes of it.
func (c *Cluster) pulseLoop() {
	var pulse placement.Pulse
	var far atomic.Bool
	for c.running.Err() == nil {
		began, used, before := time.Now(), base.ProcessorTime(), pulse
		lag := measureLag(c.running)
		millicores := 1000 * float64(base.ProcessorTime()-used) / float64(time.Since(began))
		if c.env.Store.TakeCreateTime() >= placement.HarmfulTrip || far.Load() {
			c.job(comparingTrips{}, 0, func(ctx context.Context) { far.Store(c.farFromStore(ctx)) })
		}
		c.Directory.ReadShared(func(v *placement.View) {
			pulse.Beat(v, c.self, placement.Signs{Lag: lag, CPUShare: millicores / float64(c.cfg.Self.Capacity[placement.CPU]), FarFromStore: far.Load()})
		})
		if pulse.Slow && !before.Slow {
			c.log.Warn("this node is far slower than the others, which will take its databases", "lag", lag, "far_from_store", far.Load())
		} else if before.Slow && !pulse.Slow {
			c.log.Info("this node is no longer slow, and takes databases again")
		}
		if pulse.Slow != before.Slow {
			c.Directory.Announce(func(n *placement.Node) { n.Slow = pulse.Slow })
		}
		if pulse.Lag != before.Lag {
			c.Directory.Announce(func(n *placement.Node) { n.Lag = pulse.Lag })
		}
	}
}

// tripLimit is as long as a timed request is given.
const tripLimit = 3 * time.Second

// farFromStore times one request here, and one on each of a few peers. A node that gets no answer is not slow but cut off.
func (c *Cluster) farFromStore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, tripLimit)
	defer cancel()
	peers := c.sample(storeWitnesses, "")
	trips := make([]time.Duration, len(peers))
	var asks sync.WaitGroup
	for i, peer := range peers {
		asks.Go(func() {
			var err error
			if trips[i], err = askTrip.Call(ctx, c.Peers, peer, struct{}{}); err != nil {
				trips[i] = tripLimit
			}
		})
	}
	own, err := c.timeTrip(ctx, c.self, struct{}{})
	asks.Wait()
	return err == nil && placement.FarFromStore(own, trips)
}

func (c *Cluster) timeTrip(ctx context.Context, _ rpc.ID, _ struct{}) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityLog), tripLimit)
	defer cancel()
	began := time.Now()
	_, err := c.env.Store.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
	return time.Since(began), err
}

// measureLag spends a second in short naps. From how late it wakes, it returns
// how long a request that arrived at a random moment would have waited for the process to run.
func measureLag(ctx context.Context) time.Duration {
	const nap = 20 * time.Millisecond
	began, waited := time.Now(), 0.0
	for last := began; last.Sub(began) < time.Second && clock.Sleep(ctx, nap) == nil; {
		now := time.Now()
		late := float64(now.Sub(last) - nap)
		waited, last = waited+late*late/2, now
	}
	return time.Duration(waited / float64(max(time.Since(began), nap)))
}
