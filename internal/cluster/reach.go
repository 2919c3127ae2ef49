package cluster

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// A node that was cut off is given nothing until the store has answered it for this many failure timeouts.
const failureTimeoutsToRecover = 5

// A store may answer a node and yet take none of its writes. Writes are slower than listings and a test
// of them costs more, so these times, in failure timeouts, are longer than those for silence.
const (
	writeStallToProbe  = 3
	writeProbeLimit    = 2
	writeStallToCutOff = 8
	// writeProbeBytes needs several packets, since a path may lose only the large ones.
	writeProbeBytes = 4 << 10
)

// The keys of jobs.
type (
	probing       struct{}
	probingWrites struct{}
	deletingProbe string
)

// reachLoop tells the others when the store stops answering this node, or taking its writes. A few
// requests may always be stuck, so it tries more of its own before it says so.
// While nothing is asked of the store it sends nothing.
func (c *Cluster) reachLoop() {
	failureTimeout := c.cfg.FailureTimeout
	var cutOff bool
	var lastSilent time.Time
	for last := time.Now(); clock.Sleep(c.running, failureTimeout/8) == nil; last = time.Now() {
		silence := c.env.Store.Silence()
		if silence > failureTimeout/4 {
			c.job(probing{}, failureTimeout/8, func(ctx context.Context) { c.storeAnswers(ctx) })
		}
		if silence < failureTimeout && c.env.Store.WriteStall() > writeStallToProbe*failureTimeout {
			c.job(probingWrites{}, failureTimeout/2, func(ctx context.Context) { c.storeTakesWrites(ctx) })
		}
		if paused := time.Since(last) > failureTimeout/2; paused {
			clock.Sleep(c.running, failureTimeout/2) // the silence was this process's own
			continue
		}
		if silence > failureTimeout*3/4 || c.writesStalled() {
			lastSilent = time.Now()
		}
		if now := time.Since(lastSilent) < failureTimeoutsToRecover*failureTimeout; now != cutOff {
			cutOff = now
			if cutOff {
				c.log.Warn("the store does not answer; other nodes that can reach it will take this one's databases", "only_writes", silence <= failureTimeout*3/4)
			} else {
				c.log.Info("the store answers again")
			}
			c.Peers.SetCutOff(cutOff)
			c.Directory.Announce(func(n *placement.Node) { n.CutOff = cutOff })
		}
	}
}

func (c *Cluster) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityLog), c.cfg.FailureTimeout/2)
	defer cancel()
	_, err := c.env.Store.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
	return err == nil
}

func (c *Cluster) writesStalled() bool {
	return c.env.Store.WriteStall() > writeStallToCutOff*c.cfg.FailureTimeout
}

func (c *Cluster) storeTakesWrites(ctx context.Context) bool {
	limit, name := writeProbeLimit*c.cfg.FailureTimeout, objstore.ProbeName()
	ctx, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityLog), limit)
	defer cancel()
	if c.env.Store.TryCreate(ctx, name, make([]byte, writeProbeBytes), nil) != nil {
		return false
	}
	c.job(deletingProbe(name), 0, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		_ = c.env.Store.Delete(ctx, []string{name}) // the next node to start deletes what is left
	})
	return true
}

// stillCutOff tests the store again. A late answer to any other request counts too.
func (c *Cluster) stillCutOff(ctx context.Context) bool {
	if !c.storeAnswers(ctx) && c.env.Store.Silence() >= c.cfg.FailureTimeout {
		return true
	}
	return c.writesStalled() && !c.storeTakesWrites(ctx) && c.writesStalled()
}

// evict asks a node to abandon a database if it is still cut off from the store.
const evict rpc.Method[base.DatabaseID, bool] = "evict/1"

// rescue takes a database from a node that is cut off. The store must take a write from this
// node and, after that, still fail the owner. So in an outage of the whole store
// nothing moves, not even as it ends.
func (c *Cluster) rescue(ctx context.Context, id base.DatabaseID, owner rpc.ID) {
	evicted := false
	if c.storeAnswers(ctx) && c.storeTakesWrites(ctx) {
		evicted, _ = evict.Call(ctx, c.Peers, owner, id)
	}
	if !evicted {
		clock.Sleep(ctx, c.cfg.FailureTimeout/2)
		return
	}
	c.log.Warn("taking a database over", "db", id, "from", owner, "state", rpc.CutOff)
	c.setHint(id, hint{node: c.self}, hintLife)
	c.Open(ctx, id)
}

// evict runs on the owner, and fails its waiting clients at once. Being cut off, it could not learn from the store that it was replaced.
func (c *Cluster) evict(ctx context.Context, successor rpc.ID, id base.DatabaseID) (bool, error) {
	if !c.stillCutOff(ctx) {
		return false, nil
	}
	if h, given := c.hint(id); given && h.node != successor && h.node != c.self {
		return false, nil
	}
	c.setHint(id, hint{node: successor}, hintLife)
	c.Abort(id)
	return true, nil
}
