package cluster

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A load balancer should avoid a node whose fault is its own. If all nodes share a fault,
// taking them all out would only turn their errors, which say what is wrong, into refused connections.
// So each verdict here rests on evidence that some other node is better off, and lapses without it.

const (
	// storeVerdictLife, in failure timeouts, outlasts the slowest round of tests that would renew the verdict.
	storeVerdictLife = 12
	// strandedAfter, in failure timeouts, leaves time for a relay, for a takeover, and for a dead node's registration to expire.
	strandedAfter = 12
	// storeWitnesses is how many nodes are asked in one round, until one says yes.
	storeWitnesses = 3
)

// askStoreWorks has a node test the store.
const askStoreWorks rpc.Method[struct{}, bool] = "store.works/1"

// witnessing is the key of a job.
type witnessing struct{}

// fitness is the evidence that this node cannot do its work. Each time is nil if there is none.
type fitness struct {
	lostStoreAt   atomic.Pointer[time.Time] // when the store last worked for another node and not for this one
	strandedSince atomic.Pointer[time.Time] // it has been unable to reach the system database's owner
	lackedEtcdAt  atomic.Pointer[time.Time] // when it was last out of touch with etcd
	sawBeaconAt   atomic.Pointer[time.Time] // when it last found the beacon of a node that it did not hear
	standsAside   atomic.Bool               // that has lasted for strandedAfter
}

func (f *fitness) loseStore() { f.lostStoreAt.Store(new(time.Now())) }

// Unfit reports whether this node has lost the store or its peers, while other nodes can serve.
func (c *Cluster) Unfit() bool {
	lost := c.fitness.lostStoreAt.Load()
	return lost != nil && time.Since(*lost) < storeVerdictLife*c.cfg.FailureTimeout || c.fitness.standsAside.Load()
}

// judgeSelf gathers the evidence for Unfit.
func (c *Cluster) judgeSelf(cutOff bool) {
	if cutOff {
		c.job(witnessing{}, c.cfg.FailureTimeout/2, c.compareAccess)
	} else {
		c.fitness.lostStoreAt.Store(nil)
	}
	if !c.Directory.Current() {
		c.fitness.lackedEtcdAt.Store(new(time.Now()))
	}
	if c.stranded() {
		c.fitness.strandedSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		c.fitness.strandedSince.Store(nil)
	}
	since := c.fitness.strandedSince.Load()
	c.standAside(since != nil && time.Since(*since) > strandedAfter*c.cfg.FailureTimeout)
}

// standAside has a stranded node close its databases and be given no more, or ends that. It will soon refuse every
// statement, yet the others may hear it well and so would take nothing from it. Nor can it call them to hand anything over.
func (c *Cluster) standAside(aside bool) {
	if c.fitness.standsAside.Swap(aside) != aside {
		if aside {
			c.log.Warn("the owner of the system database cannot be reached; leaving this node's databases to the others")
		} else {
			c.log.Info("this node takes databases again")
		}
		c.Directory.Announce(func(n *placement.Node) { n.Stranded = aside })
	}
	if !aside {
		return
	}
	for _, id := range c.Held() {
		if id != base.SystemDatabase {
			c.Release(id)
		}
	}
}

// compareAccess finds out whether the store works for others. Their own word would not do: an idle node does not notice an outage.
func (c *Cluster) compareAccess(ctx context.Context) {
	if !c.stalled() && c.env.Store.Silence() < c.cfg.FailureTimeout {
		return // it is only waiting to be trusted again
	}
	for _, other := range c.sample(storeWitnesses, "") {
		if c.Peers.Health(other).Down() {
			continue
		}
		if works, _ := askStoreWorks.Call(ctx, c.Peers, other, struct{}{}); works {
			if c.aloneCutOff(ctx, witnessing{}) {
				c.fitness.loseStore()
				c.abandonUnlisted()
			}
			return
		}
	}
}

// abandonUnlisted gives up the databases that came here after this node lost etcd. Nobody would rescue them, since
// the directory does not show them here. The next node to be asked for one finds that this node no longer holds it.
func (c *Cluster) abandonUnlisted() {
	for _, id := range c.Held() {
		if !c.Directory.Current() && c.Directory.Assignment(id).Owner != c.self {
			c.log.Warn("leaving a database to the nodes that can reach the store", "db", id)
			c.Abort(id)
		}
	}
}

func (c *Cluster) witnessStore(ctx context.Context, _ rpc.ID, _ struct{}) (bool, error) {
	return c.Peers.Health(c.self) != rpc.CutOff && c.passesStoreTest(ctx), nil
}

// stranded reports whether the system database is on a live node that this one cannot reach, even through a relay.
// It can then admit nobody for long. That owner is never stranded, and does not count
// if it has lost the store, so some node stays fit.
func (c *Cluster) stranded() bool {
	var owner rpc.ID
	var serving bool
	c.Directory.ReadShared(func(v *placement.View) {
		owner = v.Databases[base.SystemDatabase].Owner
		node, member := v.Nodes[owner]
		serving = member && !node.CutOff
	})
	if !serving || !c.Directory.Current() || !c.Peers.Health(owner).Down() {
		return false
	}
	c.Peers.Watch(owner) // or the verdict would be forgotten, since nothing is sent to a node that is down
	return true
}
