package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const leaseLeft rpc.Method[base.DatabaseID, time.Duration] = "lease/1"

// askLease is a db.LeaseAsker.
func (c *Cluster) askLease(ctx context.Context, id base.DatabaseID) (left time.Duration, err error) {
	err = c.Peers.Chase(ctx, c.self, func(at rpc.ID) (err error) {
		if at == c.self {
			left, err = c.leaseLeft(ctx, c.self, id)
		} else {
			left, err = leaseLeft.Call(ctx, c.Peers, at, id)
		}
		return repeatable(err)
	})
	return left, err
}

func (c *Cluster) leaseLeft(ctx context.Context, _ rpc.ID, id base.DatabaseID) (time.Duration, error) {
	defer func() { c.ReleaseNameless(c.System.Last(), id) }()
	manager, err := c.Open(ctx, id)
	if err != nil {
		return 0, err
	}
	err = manager.DB().Confirm(ctx, 0)
	return manager.DB().LeaseLeft(), err
}

type refreshingSettings struct{}

// replicaLoop keeps as many replicas in the directory as each of this node's databases should have.
func (c *Cluster) replicaLoop() {
	for clock.Sleep(c.running, c.cfg.ReportEvery) == nil {
		for id := range c.All() {
			listed, count := c.listedReplicas(id), c.System.Last().Settings(id).Replicas
			if len(listed)+count == 0 || c.Directory.Assignment(id).Owner != c.self {
				continue
			}
			// If the replicas get every statement, nothing else here would hear of a new count.
			c.job(refreshingSettings{}, 0, func(ctx context.Context) { c.System.Get(ctx) })
			var chosen []rpc.ID
			c.Directory.Read(func(v *placement.View) { chosen = v.ChooseReplicas(id, count, c.judge(c.self)) })
			if !slices.Equal(chosen, listed) {
				c.Directory.SetReplicas(c.running, id, chosen)
			}
		}
	}
}

func (c *Cluster) listedReplicas(id base.DatabaseID) (nodes []rpc.ID) {
	c.Directory.Read(func(v *placement.View) { nodes = v.Replicas[id] })
	return nodes
}
