package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/kin"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/objstore"
)

// Two nodes work together only once package kin has proved that they have one store.
//
// A node with a copy should not serve by itself either. So a joining node waits until a serving node is its kin, or until
// every other node is either its kin or excused by placement.Witness. Meanwhile it serves no client and takes no database.
// If no serving node is its kin, etcd decides: the store must have an address that has served, and show the landmark.
// Since etcd may be new or empty, the store's own record of its addresses must then agree: see package address.

// These are in failure timeouts.
const (
	comparisonLimit = 128
	// proofPatience is how long one caller waits for a comparison.
	proofPatience = 8
	// silencePatience is how long a node that no serving node vouches for waits for those that are silent. They may only be paused.
	silencePatience = 6
	// landmarkLife is how long a landmark stands before any node replaces it, so that more nodes make no more writes to etcd.
	landmarkLife = 4
)

const cureForCopy = `if the cluster's nodes are gone for good and this store is to replace theirs, run "varve adopt" and use a new --etcd-prefix`

// needsNoProof lists the proof itself, and what it takes to relieve a node that has lost the store, and so can prove
// nothing. These carry no data: at worst, a false answer closes a database or causes a takeover. Any node can tell the time.
var needsNoProof = []string{clockService, string(kin.Contest), string(kin.Exchange), string(askStoreWorks), string(askHolds), string(evict)}

// Ousted ends if this node proves to have a copy of the cluster's store. It must then be closed, and its cause says why.
func (c *Cluster) Ousted() context.Context { return c.ousted }

func (c *Cluster) startProver() {
	ousted, oust := context.WithCancelCause(context.Background())
	c.ousted = ousted
	c.kin = kin.Start(c.running, kin.Config{
		Peers: c.Peers, Store: c.env.Store, Limit: comparisonLimit * c.cfg.FailureTimeout,
		Stalled: c.probeObjects, Patience: c.cfg.FailureTimeout, Oust: oust,
	})
}

// admit is rpc.Config.Admit.
func (c *Cluster) admit(ctx context.Context, peer rpc.ID, service string) error {
	if slices.Contains(needsNoProof, service) {
		return nil
	}
	return c.awaitProof(ctx, peer)
}

// awaitProof returns nil if a peer is kin. It gives up early if either node has lost the store.
func (c *Cluster) awaitProof(ctx context.Context, peer rpc.ID) (err error) {
	for range proofPatience {
		err = c.proveBriefly(ctx, peer)
		if !errors.Is(err, kin.ErrPending) || max(c.Peers.Health(peer), c.Peers.Health(c.self)) >= rpc.CutOff {
			break
		}
	}
	return err
}

func (c *Cluster) proveBriefly(ctx context.Context, peer rpc.ID) error {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.FailureTimeout)
	defer cancel()
	return c.kin.Prove(ctx, peer)
}

// compareLoop finds a copy even if no client makes the two sides talk. It takes one stranger at a time, at random.
// A node that is ousted leaves the directory at once, so that the others take back the databases that are listed as its own.
func (c *Cluster) compareLoop() {
	c.workers.Go(c.landmarkLoop)
	defer context.AfterFunc(c.ousted, c.Directory.Close)()
	for clock.Sleep(c.running, c.cfg.FailureTimeout) == nil {
		for _, id := range c.sample(directory.MaxNodes, "") {
			if n, _ := c.Directory.Member(id); !n.Starting && !c.kin.Proved(id) {
				c.proveBriefly(c.running, id)
				break
			}
		}
	}
}

// landmarkLoop replaces the landmark in etcd, if this node has since made a newer one.
func (c *Cluster) landmarkLoop() {
	var listed, older string
	life := landmarkLife * c.cfg.FailureTimeout
	for clock.Sleep(c.running, life+rand.N(life)) == nil {
		own, now := c.env.Landmark(), c.Directory.Landmark()
		if now == "" {
			older = ""
		} else if now != listed && listed != "" { // another node has seen to it
			older = own
		}
		listed = now
		if own != older && c.Directory.SetLandmark(c.running, own) == nil {
			listed, older = own, own
		}
	}
}

// checkNotCopy returns when this node may join, or is refused for its store.
func (c *Cluster) checkNotCopy(ctx context.Context) error {
	complain := time.Now().Add(proofPatience * c.cfg.FailureTimeout)
	excuseSilent := time.Now().Add(silencePatience * c.cfg.FailureTimeout)
	for {
		awaited, err := c.compareStores(ctx, excuseSilent)
		if err != nil || awaited == "" {
			return err
		}
		if time.Now().After(complain) {
			complain = time.Now().Add(time.Minute)
			c.log.Error("not serving, since --store may be a copy of the cluster's; "+cureForCopy, "waiting_for", awaited)
		}
		if err := clock.Sleep(ctx, c.cfg.FailureTimeout/2); err != nil {
			return err
		}
	}
}

// compareStores asks the other nodes in turn, and then etcd. It says what is still awaited, if anything.
// No node is excused for its silence before excuseSilent.
func (c *Cluster) compareStores(ctx context.Context, excuseSilent time.Time) (awaited string, _ error) {
	var silent string
	address, landmark := c.Directory.StoreAddress(c.cfg.Self.StoreAddress), c.Directory.Landmark()
	hasServed := address != placement.NewAddress
	older := landmark != "" && !c.env.FindsLandmark(ctx, landmark)
	if older {
		address = placement.NewAddress
	}
	for _, w := range c.Directory.Witnesses() {
		health, _ := c.Peers.Check(ctx, w.ID)
		if health == rpc.Alive {
			if err := c.proveBriefly(ctx, w.ID); errors.Is(err, ErrWrongStore) && awaited == "" && !w.Excused(address, health) {
				return "", err // or two nodes that are starting would wait for each other
			}
		}
		switch same := c.kin.Proved(w.ID); {
		case c.ousted.Err() != nil:
			return "", context.Cause(c.ousted)
		case same && !w.Starting: // one that is starting may yet be refused itself, so its word is not enough
			return "", nil
		case same:
			hasServed = hasServed || c.Directory.StoreAddress(w.StoreAddress) == placement.KnownAddress
		case !w.Excused(address, health):
			awaited = "the node at " + w.ID.Address()
		case health == rpc.Silent:
			silent = "the node at " + w.ID.Address()
		}
	}
	switch {
	case awaited != "":
	case !hasServed:
		return "", fmt.Errorf("%w: etcd shows that the cluster has never used this --store and endpoint, and no node is left to compare it with; %s", ErrWrongStore, cureForCopy)
	case older: // a 404 may be stale, so it is never a reason to give up
		awaited = "the store to show " + landmark
	case time.Now().Before(excuseSilent):
		awaited = silent
	}
	return awaited, ctx.Err()
}

// vouched reports whether some node is kin, and either serves or reaches the store by one of the addresses.
func (c *Cluster) vouched(ctx context.Context, addresses []string) bool {
	if c.kin.HasServed() {
		return true
	}
	return slices.ContainsFunc(c.Directory.Witnesses(), func(w placement.Witness) bool {
		recorded := slices.ContainsFunc(addresses, func(address string) bool { return objstore.HashOf(address) == w.StoreAddress })
		return !w.Absent && (recorded || !w.Starting) && c.proveBriefly(ctx, w.ID) == nil
	})
}
