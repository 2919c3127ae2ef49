package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/objstore"
)

// A node that finds an owner silent asks other nodes whether they do too. If it hears neither them nor etcd, it is
// either the last one left, and must take over, or cut off, and must not. The store is the witness of last resort:
// while a working cluster misses a node, it leaves a beacon there every few seconds. A healthy cluster leaves none.
//
// A beacon is only a hint. To miss one costs a needless takeover.

// askWitness asks whether a node finds another down. The witness starts to watch the other if it was not doing so.
const askWitness rpc.Method[rpc.ID, bool] = "witness/1"

// All nodes must agree on beaconEvery, since it names the objects. beaconLife leaves room for a slow write and a second of skew.
const (
	beaconEvery = 2 * time.Second
	beaconLife  = 5 * time.Second
)

// witnessPeer reports whether this node finds the suspect down. If it cannot hear the caller either,
// which is plainly alive, then its own network is at fault, and the suspect's silence proves nothing.
func (c *Cluster) witnessPeer(ctx context.Context, caller, suspect rpc.ID) (bool, error) {
	c.Peers.Watch(caller) // so that the two checks overlap
	if health, _ := c.Peers.Check(ctx, suspect); !health.Down() {
		c.Peers.Doubt(suspect) // the caller will ask again
		return false, nil
	}
	health, _ := c.Peers.Check(ctx, caller)
	return !health.Down(), nil
}

// pollWitnesses is failover.PollWitnesses. It returns as soon as enough of a few members have found a node down.
func (c *Cluster) pollWitnesses(ctx context.Context, suspect rpc.ID) failover.Answer {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.FailureTimeout)
	defer cancel()
	witnesses := c.sample(failover.MaxWitnesses, suspect)
	answers := make(chan failover.Answer, len(witnesses))
	for _, witness := range witnesses {
		go func() { answers <- failover.AnswerOf(askWitness.Call(ctx, c.Peers, witness, suspect)) }()
	}
	poll := failover.Poll{Asked: len(witnesses)}
	for range witnesses {
		poll.Add(<-answers)
		if poll.Result() == failover.Yes {
			break
		}
	}
	return poll.Result()
}

// beaconLoop writes the beacons, on the node that has the system database or would take it.
func (c *Cluster) beaconLoop() {
	var last string
	for clock.Sleep(c.running, beaconEvery/4) == nil {
		name := objstore.BeaconName(c.env.Store.Clock().Wall().Truncate(beaconEvery))
		if name != last && c.Locate(base.SystemDatabase) == c.self && c.worksWithoutSomeNode(c.running) {
			last = name
			c.job(deletingProbe(name), 0, func(ctx context.Context) { c.showBeacon(ctx, name) })
		}
	}
}

// worksWithoutSomeNode reports whether etcd or the witnesses confirm that a node, which may still be running, is out of touch.
func (c *Cluster) worksWithoutSomeNode(ctx context.Context) bool {
	mayRun := func(id rpc.ID) bool {
		c.Peers.Watch(id)
		return c.Peers.Health(id) != rpc.Gone
	}
	if c.Directory.Current() {
		return slices.ContainsFunc(c.Directory.Absent(), func(n placement.Node) bool { return mayRun(n.ID) })
	}
	for _, id := range c.sample(directory.MaxNodes, "") {
		if mayRun(id) && c.Peers.Health(id).Down() {
			return c.pollWitnesses(ctx, id) == failover.Yes
		}
	}
	return false
}

func (c *Cluster) showBeacon(ctx context.Context, name string) {
	showing, cancel := context.WithTimeout(ctx, 2*beaconLife)
	defer cancel()
	if c.env.Store.LightBeacon(showing, name, []byte(c.self)) {
		<-showing.Done()
		c.deleteProbe(ctx, name)
	}
}

// noBeacon is failover.AskStore. The beacon of a node that this one hears says nothing of those that it does not.
func (c *Cluster) noBeacon(ctx context.Context) (bool, error) {
	now := c.env.Store.Clock().Wall()
	for at := now.Truncate(beaconEvery); now.Sub(at) < beaconLife; at = at.Add(-beaconEvery) {
		writer, err := c.env.Store.Peek(ctx, objstore.BeaconName(at), objstore.Range{}, nil)
		if errors.Is(err, objstore.ErrNotFound) || rpc.ID(writer) == c.self {
			continue
		} else if err != nil {
			return false, err
		}
		if health, _ := c.Peers.Check(ctx, rpc.ID(writer)); health.Down() {
			return false, nil
		}
	}
	return true, nil
}
