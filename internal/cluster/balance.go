package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
)

// balanceLoop makes the moves that this node's placement.Balancer plans.
func (c *Cluster) balanceLoop() {
	var mu sync.Mutex
	balancer := placement.NewBalancer(c.self, c.cfg.ReportEvery)
	for clock.Sleep(c.running, c.cfg.ReportEvery) == nil {
		var moves []placement.Move
		mu.Lock()
		c.Directory.ReadShared(func(v *placement.View) { moves = balancer.Plan(time.Now(), v, c.judge("")) })
		mu.Unlock()
		for _, m := range moves {
			c.workers.Go(func() {
				c.carryOut(c.running, m)
				mu.Lock()
				defer mu.Unlock()
				balancer.Ended(time.Now(), m)
			})
		}
	}
}

// carryOut moves a database as an operator would, except that it gives up sooner if statements are in the way.
func (c *Cluster) carryOut(ctx context.Context, m placement.Move) {
	a := adoption{DB: m.DB, WarmLimit: warmLimit, Relieves: m.From}
	switch m.Reason {
	case placement.Reserve:
		if old := c.Directory.Assignment(m.DB); old.Standby == m.From && old.Owner != m.To {
			next := old
			next.Standby = m.To
			c.Directory.Swap(ctx, m.DB, old, next)
		}
		return
	case placement.Flee:
		a.WarmLimit = leavingWarmLimit
	}
	_, err := adopt.Call(ctx, c.Peers, m.To, a)
	c.log.Info("moved a database "+m.Reason.String(), "db", m.DB, "from", m.From, "to", m.To, "err", err)
	if err == nil {
		c.awaitListing(ctx, m.DB, m.To) // or the next plan would count it in neither place
	}
}
