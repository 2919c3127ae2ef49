package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A copy of a store has the original's identity. But in one store only one create of a name wins, so a node that
// is joining creates a new name, and asks another node to create it too. No listing and no 404 has a say in the verdict.
//
// The joining node waits until a serving node has lost such a contest, or until every other node has either lost
// one or is excused by placement.Witness. Meanwhile it serves no client and takes no database.

// contestName has a node create a probe's name, and answers whether it won.
const contestName rpc.Method[string, bool] = "store.contest/1"

const (
	// contestLimit is how many failure timeouts each step of a contest may take at first.
	contestLimit = 4
	// longestContestLimit is as far as that doubles, for a store that is only slow.
	longestContestLimit = 64
)

func (c *Cluster) contest(ctx context.Context, from rpc.ID, name string) (bool, error) {
	return c.env.Store.Contest(ctx, name, []byte(from))
}

// checkNotCopy returns when this node may join, or has proved to have a different store from another node.
func (c *Cluster) checkNotCopy(ctx context.Context) error {
	same := map[rpc.ID]bool{}
	var complained time.Time
	for limit := time.Duration(contestLimit); ; limit = min(2*limit, longestContestLimit) {
		awaited, err := c.compareStores(ctx, same, limit*c.cfg.FailureTimeout)
		if err != nil || awaited == "" {
			return err
		}
		if time.Since(complained) > time.Minute {
			complained = time.Now()
			c.log.Warn("waiting for a node to confirm that --store is the cluster's, and not a copy; "+
				"if the cluster's nodes are gone for good, use a new --etcd-prefix", "node", awaited.Address())
		}
		if err := clock.Sleep(ctx, c.cfg.FailureTimeout/2); err != nil {
			return err
		}
	}
}

// compareStores asks the other nodes in turn, and notes those that have the same store. It returns one that is still awaited, if any.
func (c *Cluster) compareStores(ctx context.Context, same map[rpc.ID]bool, limit time.Duration) (awaited rpc.ID, _ error) {
	unproved := c.Directory.OtherStoreAddresses() // first, since nodes that start beside this one add theirs meanwhile
	for _, w := range c.Directory.Witnesses() {
		health := rpc.Alive
		if !same[w.ID] {
			health, _ = c.Peers.Check(ctx, w.ID)
		}
		if !same[w.ID] && health == rpc.Alive {
			differs, err := c.storeDiffers(ctx, w.ID, limit)
			if differs {
				return "", fmt.Errorf("cannot join node %s, as one of the two has a copy of the other's store: %w", w.ID.Address(), ErrWrongStore)
			}
			same[w.ID] = err == nil
		}
		if same[w.ID] && !w.Starting { // one that is starting may yet be refused itself, so its word is not enough
			return "", nil
		}
		if same[w.ID] {
			delete(unproved, w.StoreAddress)
		} else if !w.Excused(health) {
			awaited = w.ID
		}
	}
	if awaited == "" && ctx.Err() == nil {
		c.Directory.ForgetStoreAddresses(ctx, unproved) // nothing shows that they lead to this store
	}
	return awaited, ctx.Err()
}

// storeDiffers gives each step the whole limit, so that this node's own create takes no time from the other's.
func (c *Cluster) storeDiffers(ctx context.Context, other rpc.ID, limit time.Duration) (bool, error) {
	mine := []byte(c.self)
	creating, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	name, err := c.env.Store.Challenge(creating, mine)
	if err != nil {
		return false, err
	}
	asking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if won, err := contestName.Call(asking, c.Peers, other, name); !won {
		return false, err
	}
	// A node whose clock is far ahead may have deleted the object as litter, between the two creates.
	return c.env.Store.ChallengeStands(ctx, name, mine)
}
