package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
)

// A node that cannot reach etcd goes by the last claim on the system database. Whichever process now runs at the claimant's
// address speaks for the cluster. If none does, this node must reach the store by the address by which the claim was written.

const askStanding rpc.Method[struct{}, standing] = "standing/1"

type standing struct{ Serves, HasEtcd bool }

// obstacle is why a node may not start without etcd for now.
type obstacle string

const (
	noObstacle     obstacle = ""
	stillComparing obstacle = "a node has yet to confirm that --store is the cluster's"
	othersHaveEtcd obstacle = "the cluster reaches etcd, and this node does not: check --etcd"
	mayBeCopy      obstacle = "the cluster did not last use the store by this address, so it may be a copy: check --store, or start etcd"
)

func (c *Cluster) tellStanding(context.Context, rpc.ID, struct{}) (standing, error) {
	select {
	case <-c.joined:
		self, member := c.Directory.Member(c.self)
		return standing{Serves: member && !self.Starting, HasEtcd: c.Directory.Current()}, nil
	default:
		return standing{}, nil
	}
}

// admitWithoutEtcd returns true when this node may start without etcd, or false if etcd answers first.
func (c *Cluster) admitWithoutEtcd(ctx context.Context) (bool, error) {
	for logged := noObstacle; !c.Directory.Loaded(); {
		why, err := c.findObstacle(ctx)
		if err != nil {
			return false, err
		} else if why == noObstacle {
			c.log.Warn("starting without etcd; until it answers, owners are found from the store")
			return true, nil
		} else if why != logged {
			logged = why
			c.log.Warn("waiting for etcd, since " + string(why))
		}
		if err := clock.Sleep(ctx, c.cfg.FailureTimeout); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (c *Cluster) findObstacle(ctx context.Context) (obstacle, error) {
	claim, err := db.LastOwner(ctx, c.env, base.SystemDatabase)
	if err != nil {
		return noObstacle, err
	}
	speaker, err := c.processAt(ctx, failover.Claimant(claim.Owner))
	if err != nil {
		return noObstacle, err
	}
	var theirs standing
	if speaker != "" {
		if c.awaitProof(ctx, speaker) != nil {
			return stillComparing, context.Cause(c.ousted)
		}
		theirs, _ = askStanding.Call(ctx, c.Peers, speaker, struct{}{}) // one that does not say vouches for nothing
	}
	switch {
	case theirs.HasEtcd:
		return othersHaveEtcd, nil
	case !theirs.Serves && failover.StoreAddressOf(claim.Owner) != c.cfg.Self.StoreAddress: // one that is starting may have the same copy
		return mayBeCopy, nil
	}
	return noObstacle, cmp.Or(context.Cause(c.ousted), ctx.Err())
}

// processAt returns the other process, if any, that is up at a node's address. It fails if this one could not work with that.
func (c *Cluster) processAt(ctx context.Context, id rpc.ID) (rpc.ID, error) {
	if id == "" || id == c.self {
		return "", nil
	}
	health, why := c.Peers.Check(ctx, id)
	if replaced, ok := errors.AsType[*rpc.Replaced](why); ok {
		return c.processAt(ctx, replaced.By)
	}
	if !errors.Is(why, rpc.ErrWrongSecret) {
		if health != rpc.Alive {
			return "", nil
		}
		why = c.self.Versions().CheckPeer(id.Versions())
	}
	if why != nil {
		return "", fmt.Errorf("cannot join node %s: %w", id.Address(), why)
	}
	return id, nil
}
