package nemesis

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/simstore"
	store "github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/lab/verify/netcut"
)

// A quick log is promised to outlive the loss of any one log store. So a round has at most one of these faults,
// and does not end until the cluster says that it has three sound stores again, and needs no other.

// stores returns the controls of the main store and of any log stores.
func (r *round) stores() []store.Control {
	if r.Cluster == nil {
		return []store.Control{r.Store}
	}
	return append(r.Cluster.LogStoreControls(), r.Store)
}

// hitLogStore picks the place of one in the cluster's list, and names it.
func (b *blow) hitLogStore() int {
	at := b.random.IntN(len(b.Cluster.logStores))
	b.say("%s", b.Cluster.logStores[at].Name)
	return at
}

// cutOff keeps a log store from some nodes.
func (b *blow) cutOff(s *localcluster.LogStore, way simstore.Outage, nodes []*Node) (restore func()) {
	set := func(way simstore.Outage) {
		for _, n := range nodes {
			b.err = cmp.Or(b.err, s.SetOutage(context.WithoutCancel(b.ctx), n.name, way))
		}
	}
	b.say("%s", way)
	b.lasts = pick(b.random, []time.Duration{1, 4, 10}) * time.Second
	set(way)
	return func() { set(simstore.NoOutage) }
}

func (b *blow) anyWay() simstore.Outage {
	return pick(b.random, slices.Concat(outages, []simstore.Outage{simstore.NoReads, simstore.NoWrites}))
}

// cutLogStore keeps one from the victim, or from everybody.
func (b *blow) cutLogStore() {
	nodes := b.Cluster.Nodes
	if b.random.IntN(3) == 0 {
		nodes = []*Node{b.hit()}
	}
	b.undo(b.cutOff(b.Cluster.logStores[b.hitLogStore()], b.anyWay(), nodes))
}

// cutTwoLogStores has the owners change to the main store.
func (b *blow) cutTwoLogStores() {
	first := b.hitLogStore()
	second := b.Cluster.logStores[(first+1)%len(b.Cluster.logStores)]
	b.undo(b.cutOff(b.Cluster.logStores[first], b.anyWay(), b.Cluster.Nodes))
	b.say("%s", second.Name)
	b.undo(b.cutOff(second, b.anyWay(), b.Cluster.Nodes))
}

func (b *blow) emptyLogStore() { b.empty(b.Cluster.logStores[b.hitLogStore()]) }

func (b *blow) empty(s *localcluster.LogStore) {
	b.say("emptied")
	b.err = cmp.Or(b.err, s.Empty(b.ctx))
	b.settle = func() bool { return s.HasMarker() && b.Cluster.hasSoundLogStores(b.ctx) } // the nodes may have yet to notice
}

// forgetSeals is what the markers are for. A successor seals a paused owner's log in just two stores, and one of those is emptied.
// The owner then wakes. Two stores take its segments, and for a moment it can reach neither the one that still has seals, nor its peers.
func (b *blow) forgetSeals() {
	n, stores := b.hit(), b.Cluster.logStores
	n.signal((*localcluster.Process).Pause)
	at := b.hitLogStore()
	unsealed, emptied, sealed := stores[at], stores[(at+1)%len(stores)], stores[(at+2)%len(stores)]
	restoreUnsealed := b.cutOff(unsealed, simstore.Refuse, slices.DeleteFunc(slices.Clone(b.Cluster.Nodes), func(other *Node) bool { return other == n }))
	restoreSealed := b.cutOff(sealed, simstore.BlackHole, []*Node{n})
	b.cut(netcut.HoldAll, &n.peers, &n.etcd)
	b.undo(func() {
		b.empty(emptied)
		n.signal((*localcluster.Process).Resume)
		clock.Sleep(b.ctx, time.Second)
		restoreUnsealed()
		restoreSealed()
	})
}

// loseLogStore destroys one for good. An operator then replaces it.
func (b *blow) loseLogStore() {
	c, at := b.Cluster, b.hitLogStore()
	lost := c.logStores[at]
	b.err = cmp.Or(b.err, lost.SetFaults(b.ctx, simstore.Faults{Outage: pick(b.random, []simstore.Outage{simstore.Refuse, simstore.BlackHole})}), lost.Empty(b.ctx))
	c.logStoresStarted++
	fresh, err := c.StartLogStore(b.ctx, c.logStoresStarted)
	if err != nil {
		b.err = cmp.Or(b.err, err)
		return
	}
	c.logStores[at] = fresh // from now on nothing touches the controls of the lost one
	b.say("replaced by %s", fresh.Name)
	b.settle = func() bool { return c.chooseLogStores(b.ctx, c.logStores.String()) && c.hasSoundLogStores(b.ctx) }
}

// loseZone takes a node and a log store at the same moment.
func (b *blow) loseZone() {
	b.hit()
	b.loseLogStore()
	b.cutPower()
}

// giveUpLogStores has the cluster go to the main store while the round's other faults strike, and come back afterwards.
func (b *blow) giveUpLogStores() {
	c, done := b.Cluster, make(chan struct{})
	go func() {
		defer close(done)
		c.chooseLogStores(b.ctx, "none")
	}()
	b.undo(func() { <-done })
	b.settle = func() bool { return c.chooseLogStores(b.ctx, c.logStores.String()) && c.hasSoundLogStores(b.ctx) }
}

// chooseLimit allows for a change that waits until a dead node's copy of the settings has lapsed.
const chooseLimit = 45 * time.Second

func (c *Cluster) chooseLogStores(ctx context.Context, list string) bool {
	output, err := c.admin(ctx, chooseLimit, "log-stores", list)
	return err == nil && output != nil
}

func (c *Cluster) hasSoundLogStores(ctx context.Context) bool {
	var said struct {
		Stores      []struct{ Failure string }
		StillNeeded []string `json:"still_needed"`
	}
	output, _ := c.admin(ctx, 10*time.Second, "log-stores")
	return json.Unmarshal(output, &said) == nil && len(said.Stores) == len(c.logStores) && len(said.StillNeeded) == 0 &&
		!slices.ContainsFunc(said.Stores, func(s struct{ Failure string }) bool { return s.Failure != "" })
}

// cutMainStore leaves the log stores working, so commits may go on for a while.
func (b *blow) cutMainStore() {
	way := pick(b.random, outages)
	b.lasts = pick(b.random, []time.Duration{4, 8, 35}) * time.Second
	b.say("%s", way)
	for _, n := range b.Cluster.Nodes {
		b.err = cmp.Or(b.err, b.Store.SetOutage(b.ctx, n.name, way))
		b.undo(func() {
			b.err = cmp.Or(b.err, b.Store.SetOutage(context.WithoutCancel(b.ctx), n.name, simstore.NoOutage))
		})
	}
}

// LogStoreControls returns those of the log stores that are in use.
func (c *Cluster) LogStoreControls() (all []store.Control) {
	for _, s := range c.logStores {
		all = append(all, s.Control)
	}
	return all
}
