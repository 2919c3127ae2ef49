package cluster

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
)

// pulseLoop keeps this node's entry saying what its placement.Pulse makes of it.
func (c *Cluster) pulseLoop() {
	var pulse placement.Pulse
	for c.running.Err() == nil {
		began, used, before := time.Now(), base.ProcessorTime(), pulse
		lag := measureLag(c.running)
		millicores := 1000 * float64(base.ProcessorTime()-used) / float64(time.Since(began))
		c.Directory.ReadShared(func(v *placement.View) {
			pulse.Beat(v, c.self, lag, millicores/float64(c.cfg.Self.Capacity[placement.CPU]))
		})
		if pulse.Slow && !before.Slow {
			c.log.Warn("this node is far slower than the others, which will take its databases", "lag", lag)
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
