package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
)

// The target drives a move. It warms its cache while the owner goes on serving,
// and starts to open the database, so that statements can queue for it. Only then
// does it ask the owner to close it, which spares the wait for a lease.
const (
	adopt   rpc.Method[adoption, struct{}]        = "adopt/1"
	prepare rpc.Method[base.DatabaseID, struct{}] = "prepare/1"
	release rpc.Method[base.DatabaseID, released] = "release/2"
	// drain empties a node or, with false, has it take databases again.
	drain rpc.Method[bool, struct{}] = "drain/1"

	// A move goes ahead after warmLimit even if the target is not warm. A node that
	// has been told to stop cannot wait as long.
	warmLimit        = 30 * time.Minute
	leavingWarmLimit = 10 * time.Second
	leavingLimit     = 20*time.Second + finishLimit
	parallelMoves    = 32
	// finishLimit is how long the owner waits for statements that could not start over on the target.
	// Statements may be queueing for the target meanwhile, so it is well under rpc.ChaseLimit.
	finishLimit = 10 * time.Second
	// closingLimit is more than a clean close can take.
	closingLimit = time.Minute
)

type adoption struct {
	DB        base.DatabaseID
	Pinned    bool
	WarmLimit time.Duration
	// Relieves is the owner, if the move is only to even the load.
	Relieves rpc.ID `json:",omitempty"`
}

// released is the reply to release. Held is false if the node did not have the database.
type released struct {
	Held bool
	db.HandoverState
}

func (c *Cluster) serveMoves() {
	adopt.Serve(c.Peers, func(ctx context.Context, _ rpc.ID, a adoption) (struct{}, error) {
		return struct{}{}, c.adopt(ctx, a)
	})
	prepare.Serve(c.Peers, func(ctx context.Context, _ rpc.ID, id base.DatabaseID) (_ struct{}, err error) {
		if manager := c.Opened(id); manager != nil {
			err = manager.DB().PrepareHandover(ctx)
		}
		return struct{}{}, err
	})
	release.Serve(c.Peers, c.leaveTo)
	drain.Serve(c.Peers, func(ctx context.Context, _ rpc.ID, draining bool) (struct{}, error) {
		c.drained.Store(draining)
		if !draining {
			c.setDraining(false)
			return struct{}{}, nil
		}
		return struct{}{}, c.drain(ctx, warmLimit)
	})
}

func (c *Cluster) leaveTo(ctx context.Context, successor rpc.ID, id base.DatabaseID) (f released, err error) {
	if f.Held = c.Holds(id); !f.Held {
		return f, nil
	}
	manager := c.Opened(id)
	if manager != nil && !c.standingDown.Load() {
		finishing, cancel := context.WithTimeout(c.running, finishLimit)
		manager.Drain(finishing)
		cancel()
	}
	c.setHint(id, hint{node: successor}, closingLimit)
	defer c.setHint(id, hint{node: successor}, hintLife)
	c.Release(id)
	err = c.Released(ctx, id)
	if manager != nil {
		f.HandoverState = manager.DB().HandoverState()
	}
	return f, err
}

// Move returns when a database is open on target. It then stays there until it
// is moved again, closed as idle, or that node fails or drains.
func (c *Cluster) Move(ctx context.Context, id base.DatabaseID, target rpc.ID) error {
	_, err := adopt.Call(ctx, c.Peers, target, adoption{DB: id, Pinned: true, WarmLimit: warmLimit})
	if err == nil {
		c.awaitListing(ctx, id, target)
	}
	return err
}

// awaitListing gives etcd a moment to tell this node of a database's new owner, so that an operator who
// looks straight after a move sees it. The move is complete whether or not etcd does so.
func (c *Cluster) awaitListing(ctx context.Context, id base.DatabaseID, owner rpc.ID) {
	const limit, pause = 3 * time.Second, 2 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for c.Directory.Current() && c.Directory.Assignment(id).Owner != owner {
		if clock.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (c *Cluster) adopt(ctx context.Context, a adoption) error {
	if err := c.checkFit(); err != nil {
		return err
	}
	if c.Opened(a.DB) == nil {
		done, err := c.warm(ctx, a.DB, a.WarmLimit)
		defer done()
		if err := errors.Join(err, c.checkFit()); err != nil {
			return err
		}
	}
	// Warming can take half an hour, in which an operator may have placed the database, or dropped it.
	if now := c.Directory.Assignment(a.DB); a.Relieves != "" && (now.Owner != a.Relieves || !now.Movable) {
		return errors.New("it is no longer to be moved")
	}
	// This node may be wrong about the owner, in which case it is redirected.
	err := c.Peers.Chase(ctx, c.Locate(a.DB), func(owner rpc.ID) error {
		if c.Opened(a.DB) == nil {
			c.setHint(a.DB, hint{node: c.self, from: owner}, hintLife)
		}
		_, err := c.Open(ctx, a.DB)
		return err
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.tenures[a.DB]; t != nil && a.Pinned {
		t.pinned = true
	}
	return err
}

func (c *Cluster) checkFit() error {
	switch self, _ := c.Directory.Member(c.self); {
	case self.Draining:
		return fmt.Errorf("node %s is draining", self.Name)
	case self.CutOff:
		return fmt.Errorf("node %s is cut off from the store", self.Name)
	}
	return nil
}

// askToLeave has a database's owner close it, and returns false if that is not the owner
// after all. With no owner named, a rescue has already evicted it.
func (c *Cluster) askToLeave(ctx context.Context, id base.DatabaseID, owner rpc.ID) (none db.HandoverState, yielded bool) {
	if owner == "" {
		return none, true
	}
	if owner != c.self {
		if f, err := release.Call(ctx, c.Peers, owner, id); f.Held || errors.Is(err, rpc.ErrNoAnswer) {
			return f.HandoverState, true
		}
	}
	c.dropHint(id)
	return none, false
}

// Drain returns when a node has no database left, or with draining false, has it take them again.
func (c *Cluster) Drain(ctx context.Context, node rpc.ID, draining bool) error {
	_, err := drain.Call(ctx, c.Peers, node, draining)
	return err
}

// Leave hands this node's databases to others, as far as that can be done soon.
func (c *Cluster) Leave() { c.leave(leavingWarmLimit) }

func (c *Cluster) leave(warmLimit time.Duration) {
	ctx, cancel := context.WithTimeout(c.running, leavingLimit)
	defer cancel()
	if err := c.drain(ctx, warmLimit); err != nil && !errors.Is(err, errNoSuccessor) {
		c.log.Warn("not every database was handed over", "err", err)
	}
}

// StandDown hands this node's databases to others at once, since it cannot commit. The node
// takes none until resume is called, nor afterwards if an operator has drained it.
func (c *Cluster) StandDown() (resume func()) {
	c.LeaveAtOnce()
	return func() { c.Directory.Announce(func(n *placement.Node) { n.Draining = c.drained.Load() }) }
}

// LeaveAtOnce is Leave for a node that has stood down. It waits for neither caches nor statements.
func (c *Cluster) LeaveAtOnce() {
	c.standingDown.Store(true)
	defer c.standingDown.Store(false)
	c.leave(time.Millisecond)
}

func (c *Cluster) setDraining(draining bool) {
	c.Directory.Announce(func(n *placement.Node) { n.Draining = draining })
}

var errNoSuccessor = errors.New("no other node can take its databases")

func (c *Cluster) drain(ctx context.Context, warmLimit time.Duration) (err error) {
	const rounds = 5 // more may arrive from nodes that have not heard, and targets may fail
	c.setDraining(true)
	for round := 0; c.Len() > 0; round++ {
		if round == rounds || errors.Is(err, errNoSuccessor) || clock.Sleep(ctx, time.Duration(round)*c.cfg.FailureTimeout/4) != nil {
			return errors.Join(fmt.Errorf("%d databases are still there", c.Len()), err)
		}
		var group errgroup.Group
		group.SetLimit(parallelMoves)
		for _, id := range c.Held() {
			group.Go(func() error { return c.giveAway(ctx, id, warmLimit) })
		}
		err = group.Wait()
	}
	return nil
}

func (c *Cluster) giveAway(ctx context.Context, id base.DatabaseID, warmLimit time.Duration) error {
	var successor rpc.ID
	var fitness placement.Fitness
	c.Directory.Read(func(v *placement.View) { successor, fitness = v.Place(id, c.judge(c.self)) })
	if fitness != placement.Fit {
		return errNoSuccessor
	}
	_, err := adopt.Call(ctx, c.Peers, successor, adoption{DB: id, WarmLimit: warmLimit})
	return err
}
