package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// A node looks over the directory when it changes, but no more and no less often than this.
	reconcileAtMost  = 25 * time.Millisecond
	reconcileAtLeast = 500 * time.Millisecond
)

// The keys of jobs.
type (
	inheriting    base.DatabaseID
	auditing      base.DatabaseID
	withdrawing   base.DatabaseID
	timingSilence rpc.ID
	alerting      struct{ successor, owner rpc.ID }
)

// reconcileLoop acts on what others' entries and heartbeats say, so that a failover need
// not wait for a client to ask, and all of a node's databases go at once.
func (c *Cluster) reconcileLoop() {
	for clock.Sleep(c.running, reconcileAtMost) == nil {
		c.reconcile()
		select {
		case <-c.Directory.Changed():
		case <-c.Peers.Changed():
		case <-time.After(reconcileAtLeast):
		case <-c.running.Done():
		}
	}
}

func (c *Cluster) reconcile() {
	followed, replicas := map[base.DatabaseID]bool{}, map[base.DatabaseID][]rpc.ID{}
	c.Directory.ReadShared(func(v *placement.View) {
		troubled := map[rpc.ID]bool{}
		for id, a := range v.Databases {
			if len(v.Replicas[id]) > 0 {
				replicas[id] = v.UsableReplicas(id, c.judge(""))
			}
			if a.Standby == c.self || slices.Contains(v.Replicas[id], c.self) {
				followed[id] = true
				c.Peers.Watch(a.Owner)
			}
			trouble, judged := troubled[a.Owner]
			if !judged {
				owner, member := v.Nodes[a.Owner]
				trouble = !member || owner.CutOff || c.Peers.Health(a.Owner) >= rpc.CutOff
				troubled[a.Owner] = trouble
			}
			if a.Owner == c.self {
				c.reconcileOwn(id, a)
			} else if trouble {
				c.reconcileOrphan(v, id, a)
			}
		}
	})
	c.Standbys.Keep(followed, replicas)
}

// reconcileOwn withdraws the assignment of a database that has been closed.
func (c *Cluster) reconcileOwn(id base.DatabaseID, a placement.Assignment) {
	if _, leaving := c.hint(id); !leaving && !c.Holds(id) {
		c.job(withdrawing(id), reconcileAtLeast, func(ctx context.Context) {
			if c.Directory.Swap(ctx, id, a, placement.Assignment{}) == nil && len(c.listedReplicas(id)) > 0 {
				c.Directory.SetReplicas(ctx, id, nil)
			}
		})
	}
}

// withdraw leaves no assignment behind for others to take over.
func (c *Cluster) withdraw() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	own := map[base.DatabaseID]placement.Assignment{}
	c.Directory.Read(func(v *placement.View) {
		for id, a := range v.Databases {
			if a.Owner == c.self {
				own[id] = a
			}
		}
	})
	for id, a := range own {
		c.Directory.Swap(ctx, id, a, placement.Assignment{})
	}
}

func (c *Cluster) reconcileOrphan(v *placement.View, id base.DatabaseID, a placement.Assignment) {
	owner, member := v.Nodes[a.Owner]
	switch successor, _ := v.Place(id, c.judge(a.Owner)); {
	case c.Holds(id):
	case successor == c.self:
		c.job(inheriting(id), reconcileAtMost, func(ctx context.Context) { c.inherit(ctx, id, a, owner) })
	case successor != "" && member && c.Peers.Health(a.Owner).Down():
		c.job(alerting{successor, a.Owner}, c.cfg.FailureTimeout, func(ctx context.Context) { askWitness.Call(ctx, c.Peers, successor, a.Owner) })
	}
}

// inherit does what failover.Orphan says for a database whose owner is in trouble. If that is not a member, owner is the zero Node.
func (c *Cluster) inherit(ctx context.Context, id base.DatabaseID, a placement.Assignment, owner placement.Node) {
	health, _ := c.Peers.Check(ctx, a.Owner)
	// A node also counts as draining while it stops or cannot commit, and is then no better than the owner.
	self, _ := c.Directory.Member(c.self)
	fit := !self.CutOff && !self.Stranded && (!self.Draining || self.Starting || c.drained.Load())
	orphan := failover.Orphan{Health: health, CutOff: owner.CutOff, Member: owner.ID != "", SuccessorFit: fit}
	switch orphan.Care() {
	case failover.Open:
		c.Open(ctx, id)
	case failover.Rescue:
		c.rescue(ctx, id, a.Owner)
	case failover.Audit:
		c.job(auditing(id), hintLife, func(ctx context.Context) {
			if holds, err := askHolds.Call(ctx, c.Peers, a.Owner, id); err == nil && !holds {
				c.Directory.Swap(ctx, id, a, placement.Assignment{})
			}
		})
	}
}
