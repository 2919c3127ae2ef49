package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/db"
	"github.com/varvedb/varve/internal/peer"
)

const (
	// askHolds asks whether a node has a database open, or is opening it.
	askHolds peer.Method[base.DatabaseID, bool] = "holds/1"
	// askWitness asks whether a node finds another down. It makes it look, too.
	askWitness peer.Method[peer.ID, bool] = "witness/1"

	maxWitnesses = 5
	// swapLimit is how long a takeover waits for etcd before it goes on without.
	swapLimit = 300 * time.Millisecond
)

func (c *Cluster) serveTakeovers() {
	askHolds.Serve(c.Peers, func(_ context.Context, _ peer.ID, id base.DatabaseID) (bool, error) {
		return c.Holds(id), nil
	})
	askWitness.Serve(c.Peers, func(ctx context.Context, _, suspect peer.ID) (bool, error) {
		health, _ := c.Peers.Check(ctx, suspect)
		return health.Down(), nil
	})
}

// take opens a database on this node, or says where it should be.
func (c *Cluster) take(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
	if at := c.route(id); at != c.self {
		return nil, elsewhere(id, at)
	}
	invitation, invited := c.hint(id)
	old := c.Directory.Assignment(id)
	var last db.Parting
	var err error
	switch {
	case invited:
		last, err = c.askToLeave(ctx, id, invitation.from)
	case old.Owner != "" && old.Owner != c.self && c.Directory.Current():
		err = c.condemn(ctx, id, old.Owner)
	default:
		err = c.askClaimant(ctx, id, old)
	}
	if err != nil {
		return nil, err
	}
	// An invited node goes on regardless, and its reports put the directory right.
	if err := c.assign(ctx, id, old, c.self); errors.Is(err, directory.ErrChanged) && !invited {
		if winner := c.Directory.Assignment(id).Owner; winner != c.self {
			return nil, elsewhere(id, c.route(id))
		}
	}
	c.beginTenure(id, old.Usage)
	if standby := c.claimStandby(id); standby != nil {
		return standby.Promote(ctx, last, nil)
	}
	return db.Open(ctx, c.env, id, c.cfg.Node.Options)
}

// assign names a new owner. The database's load goes with it, so that the next
// to be placed sees it there.
func (c *Cluster) assign(ctx context.Context, id base.DatabaseID, old placement.Assignment, owner peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, swapLimit)
	defer cancel()
	next := placement.Assignment{Owner: owner, Usage: old.Usage}
	if old.Standby != owner {
		next.Standby = old.Standby
	}
	return c.Directory.Swap(ctx, id, old, next)
}

// askClaimant is for when the directory may not know the owner: that is cut off
// from etcd, say, or etcd was wiped. The store knows who claimed the database last.
func (c *Cluster) askClaimant(ctx context.Context, id base.DatabaseID, old placement.Assignment) error {
	claim, err := db.LastOwner(ctx, c.env, id)
	if err != nil || claim.Released || claim.Owner == c.env.Owner {
		return err
	}
	last := claimant(claim.Owner)
	if last == "" {
		return c.solo.Admit(ctx, id)
	}
	switch holds, err := askHolds.Call(ctx, c.Peers, last, id); {
	case err != nil, c.tooOld(last):
		return c.condemn(ctx, id, last)
	case holds:
		c.setHint(id, hint{node: last}, hintLife)
		c.assign(ctx, id, old, last)
		return elsewhere(id, last)
	}
	return nil
}

// condemn returns nil if a database may be taken from its owner without asking.
//
// That this node cannot hear the owner is not enough: the fault may be this
// node's, and the two would then take the database back and forth.
func (c *Cluster) condemn(ctx context.Context, id base.DatabaseID, owner peer.ID) error {
	health, _ := c.Peers.Check(ctx, owner)
	_, member := c.Directory.Member(owner)
	switch {
	case c.tooOld(owner):
	case !health.Down():
		return elsewhere(id, owner)
	case health == peer.Gone, !member && c.Directory.Current():
	case !c.witnessesAgree(ctx, owner):
		return elsewhere(id, owner)
	case len(c.sample(maxWitnesses+1, owner)) > maxWitnesses && health == peer.Silent:
		// The witnesses were only a sample, so the other side of a split may find its own.
		if err := c.solo.BackOff(ctx, id, 0); err != nil {
			return err
		}
	}
	c.log.Warn("taking a database over", "db", id, "from", owner, "state", health)
	return nil
}

// witnessesAgree reports whether most of a few members find a node down. The
// node counts as one of them, so that neither half of an even split prevails.
func (c *Cluster) witnessesAgree(ctx context.Context, suspect peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, c.cfg.Patience)
	defer cancel()
	witnesses := c.sample(maxWitnesses, suspect)
	answers := make(chan bool, len(witnesses))
	for _, witness := range witnesses {
		go func() {
			down, err := askWitness.Call(ctx, c.Peers, witness, suspect)
			answers <- down && err == nil
		}()
	}
	agreed := 1
	for range witnesses {
		if <-answers {
			agreed++
		}
		if 2*agreed > len(witnesses)+2 {
			return true
		}
	}
	return false
}
