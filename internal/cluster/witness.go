package cluster

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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

// newPoll chooses witnesses at random. A suspect that is no member is taken to be in this node's zone.
func (c *Cluster) newPoll(suspect rpc.ID) (_ *failover.Poll, bystanders int) {
	var members []failover.Witness
	suspectsZone := c.cfg.Self.Zone
	c.Directory.Read(func(v *placement.View) {
		for id, n := range v.Nodes {
			if id == suspect {
				suspectsZone = n.Zone
			} else if id != c.self {
				members = append(members, failover.Witness{ID: id, Zone: n.Zone})
			}
		}
	})
	return failover.NewPoll(c.cfg.Self.Zone, suspectsZone, members), len(members)
}

// pollWitnesses is failover.PollWitnesses. It returns as soon as enough of a few members have found a node down.
func (c *Cluster) pollWitnesses(ctx context.Context, suspect rpc.ID) *failover.Poll {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.FailureTimeout)
	defer cancel()
	type reply struct {
		from   failover.Witness
		answer failover.Answer
	}
	poll, _ := c.newPoll(suspect)
	replies := make(chan reply, len(poll.Witnesses))
	for _, w := range poll.Witnesses {
		go func() { replies <- reply{w, failover.AnswerOf(askWitness.Call(ctx, c.Peers, w.ID, suspect))} }()
	}
	for !poll.Done() {
		r := <-replies
		poll.Add(r.from, r.answer)
	}
	return poll
}

// returning is failover.Standing.Returning.
func (c *Cluster) returning() bool {
	lately := func(at *time.Time) bool {
		return at != nil && time.Since(*at) < failureTimeoutsToRecover*c.cfg.FailureTimeout
	}
	return c.Peers.Health(c.self) == rpc.CutOff || lately(c.fitness.sawBeaconAt.Load()) || c.Directory.Current() && lately(c.fitness.lackedEtcdAt.Load())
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
			// Nodes that are cut off together must light no beacon, which would take the name of the working cluster's.
			poll := c.pollWitnesses(ctx, id)
			return poll.Result() == failover.Yes && (poll.Outsider || !c.returning() && !(poll.OtherZone && poll.ThirdZone))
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

// noBeacon is failover.AskStore. The beacon of a node that this one hears says nothing of those that it does not,
// unless this one is returning: the writer may then be merely the first node that it hears again.
func (c *Cluster) noBeacon(ctx context.Context) (bool, error) {
	var lit atomic.Bool
	var looks errgroup.Group
	now := c.env.Store.Clock().Wall()
	for at := now.Truncate(beaconEvery); now.Sub(at) < beaconLife; at = at.Add(-beaconEvery) {
		name := objstore.BeaconName(at)
		looks.Go(func() error {
			writer, err := c.env.Store.Peek(ctx, name, objstore.Range{}, nil)
			if errors.Is(err, objstore.ErrNotFound) || rpc.ID(writer) == c.self {
				return nil
			} else if err != nil {
				return err
			}
			if health, _ := c.Peers.Check(ctx, rpc.ID(writer)); health.Down() {
				c.fitness.sawBeaconAt.Store(new(time.Now()))
			}
			lit.CompareAndSwap(false, c.returning())
			return nil
		})
	}
	err := looks.Wait()
	return !lit.Load(), err
}
