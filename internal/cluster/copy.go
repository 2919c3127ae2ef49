package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A copy of a store has the original's identity. But in one store only one create of a name wins, so a node that
// is joining creates a new name, and asks a member to create it too. No listing and no 404 has a say in the verdict.

// contestName has a node create a probe's name, and answers whether it won.
const contestName rpc.Method[string, bool] = "store.contest/1"

// These are in failure timeouts.
const (
	contestLimit  = 4  // for one member
	contestsLimit = 10 // for all of them
)

func (c *Cluster) contest(ctx context.Context, from rpc.ID, name string) (bool, error) {
	return c.env.Store.Contest(ctx, name, []byte(from))
}

// checkNotCopy refuses to go on if a member proves to have another store. If no member can tell, it lets
// this node in, since that may be the node which has to take over from them.
func (c *Cluster) checkNotCopy(ctx context.Context) error {
	var serving, starting []rpc.ID
	c.Directory.Read(func(v *placement.View) {
		for id, n := range v.Nodes {
			switch {
			case id == c.self || n.Store != c.cfg.Self.Store:
			case n.Starting:
				starting = append(starting, id)
			default:
				serving = append(serving, id)
			}
		}
	})
	deadline, unanswered := time.Now().Add(contestsLimit*c.cfg.FailureTimeout), error(nil)
	for i, id := range append(serving, starting...) {
		if time.Now().After(deadline) {
			break
		}
		switch differs, err := c.storeDiffers(ctx, id, deadline); {
		case err != nil:
			unanswered = err
		case differs:
			return fmt.Errorf("cannot join node %s, as one of the two has a copy of the other's store: %w", id.Address(), ErrWrongStore)
		case i < len(serving): // one that is starting may yet be refused itself, so its word is not enough
			return nil
		}
	}
	if unanswered != nil {
		c.log.Info("joining without having compared stores with every member", "because", unanswered)
	}
	return ctx.Err()
}

// storeDiffers waits for this node's own create until deadline, so that its time is not taken from the member's.
func (c *Cluster) storeDiffers(ctx context.Context, other rpc.ID, deadline time.Time) (bool, error) {
	limit, mine := contestLimit*c.cfg.FailureTimeout, []byte(c.self)
	checking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if health, _ := c.Peers.Check(checking, other); health != rpc.Alive {
		return false, fmt.Errorf("node %s is %v", other.Address(), health)
	}
	creating, cancel := context.WithDeadline(ctx, deadline)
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
