package cluster

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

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
