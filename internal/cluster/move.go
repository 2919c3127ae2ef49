package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// The target drives a move. It warms its cache while the owner goes on serving, and has the owner
// finish the statements that could not start over. It then starts to open the database, so that statements
// can queue for it. Only then does it ask the owner to close it, which spares the wait for a lease.
const (
	adopt   rpc.Method[adoption, struct{}]        = "adopt/1"
	quiesce rpc.Method[base.DatabaseID, struct{}] = "quiesce/1"
	release rpc.Method[base.DatabaseID, released] = "release/2"
	// drain empties a node or, with false, has it take databases again.
	drain rpc.Method[bool, struct{}] = "drain/1"

	// A move goes ahead after warmLimit even if the target is not warm. A node that
	// has been told to stop cannot wait as long.
	warmLimit        = 30 * time.Minute
	leavingWarmLimit = 10 * time.Second
	leavingLimit     = 20*time.Second + finishLimit
	lastMovesLimit   = 5*time.Second + finishLimit // follows the wait for statements, if there was one
	parallelMoves    = 32
	// finishLimit is how long the owner keeps statements that could not start over on the target from
	// beginning, so that the others can finish. It may do so twice in a row, within rpc.ChaseLimit.
	finishLimit = 10 * time.Second
	// A move fails if such statements have kept it waiting for quiesceLimit.
	quiesceLimit = 30 * time.Minute
	// closingLimit is more than a clean close can take.
	closingLimit = time.Minute
)

type adoption struct {
	DB        base.DatabaseID
	Pinned    bool
	WarmLimit time.Duration
	// StoreTimeout, unless it is zero, is how long the target's reads may stall before it gives the move up.
	StoreTimeout time.Duration `json:",omitempty"`
	// Relieves is the owner, if the move is the balancer's and no operator's.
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
	quiesce.Serve(c.Peers, func(ctx context.Context, _ rpc.ID, id base.DatabaseID) (struct{}, error) {
		return struct{}{}, c.quiesce(ctx, id)
	})
	askAnchored.Serve(c.Peers, c.tellAnchored)
	askTrip.Serve(c.Peers, c.timeTrip)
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

// quiesce returns when no statement holds a database, and none can for the time that the target needs to ask for it.
// New holds would never let that moment come, but to refuse them stalls their statements. So they are refused
// only once the earlier holds have ended, and are let in again if one that began meanwhile turns out to be long.
// A backlog of short ones is waited out, since a flood would build it up again.
func (c *Cluster) quiesce(ctx context.Context, id base.DatabaseID) error {
	ctx, cancel := context.WithTimeout(ctx, quiesceLimit)
	defer cancel()
	defer context.AfterFunc(c.patient, cancel)()
	for c.Holds(id) && c.Opened(id) == nil && ctx.Err() == nil { // two moves would keep cancelling each other's openings
		clock.Sleep(ctx, 10*time.Millisecond)
	}
	manager := c.Opened(id)
	if manager == nil {
		return nil
	}
	for manager.AwaitHolds(ctx) == nil && ctx.Err() == nil {
		resume := manager.RefuseHolds()
		if manager.DrainHolds(ctx, finishLimit) == nil {
			time.AfterFunc(finishLimit, resume) // in case the target gives the move up
			return nil
		}
		resume()
	}
	if c.patient.Err() != nil {
		return nil
	}
	return fmt.Errorf("long statements have kept database %s from moving for %v; KILL them, or try again later", id, quiesceLimit)
}

// longestHold returns for how long a statement that could not start over has been running in a database, or zero.
func (c *Cluster) longestHold(id base.DatabaseID) time.Duration {
	if manager := c.Opened(id); manager != nil {
		return manager.LongestHold()
	}
	return 0
}

func awaitHoldsBriefly(ctx context.Context, manager *txn.Manager) error {
	ctx, cancel := context.WithTimeout(ctx, finishLimit)
	defer cancel()
	return manager.AwaitHolds(ctx)
}

// askToQuiesce fails only if the owner says so, or ctx ends. An owner that does not answer has no statements to save.
func (c *Cluster) askToQuiesce(ctx context.Context, a adoption, owner rpc.ID) error {
	if a.WarmLimit < leavingWarmLimit { // the owner has stood down, so its statements cannot commit
		return nil
	} else if a.Relieves != "" {
		limited, cancel := context.WithTimeout(ctx, c.reports(reliefPatience))
		defer cancel()
		ctx = limited
	}
	if owner == c.self {
		return nil
	}
	_, err := quiesce.Call(ctx, c.Peers, owner, a.DB)
	if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrNoAnswer) {
		return ctx.Err()
	} else if now := c.Locate(a.DB); err == nil && now != owner { // another move was waiting too
		return c.askToQuiesce(ctx, a, now)
	}
	return err
}

func (c *Cluster) leaveTo(ctx context.Context, successor rpc.ID, id base.DatabaseID) (f released, err error) {
	if f.Held = c.Holds(id); !f.Held {
		return f, nil
	}
	manager := c.Opened(id)
	if manager != nil && !c.standingDown.Load() {
		manager.RefuseHolds()
		awaitHoldsBriefly(c.running, manager) // there are none, unless the target has not waited for quiesce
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
	_, err := adopt.CallWhenHeard(ctx, c.Peers, target, adoption{DB: id, Pinned: true, WarmLimit: warmLimit, StoreTimeout: system.GivenStoreTimeout(ctx)})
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
		done, err := c.warm(ctx, a)
		defer done()
		if err == nil {
			err = c.askToQuiesce(ctx, a, c.Locate(a.DB))
		}
		if err := errors.Join(err, c.checkFit()); err != nil {
			return err
		}
	}
	if a.Relieves != "" && c.overruled(ctx, a) {
		return errOverruled
	}
	// This node may be wrong about the owner, or be overtaken by another move, in which case it is redirected.
	redirected := false
	err := c.Peers.Chase(ctx, c.Locate(a.DB), func(owner rpc.ID) error {
		if a.Relieves != "" && owner != a.Relieves && owner != c.self {
			return errOverruled
		} else if redirected {
			if err := c.askToQuiesce(ctx, a, owner); err != nil {
				return err
			}
		}
		redirected = true
		if c.Opened(a.DB) == nil {
			c.setHint(a.DB, hint{node: c.self, from: owner}, hintLife)
		}
		_, err := c.Open(ctx, a.DB)
		if errors.Is(err, base.ErrClosed) && c.running.Err() == nil {
			return cmp.Or(c.checkFit(), elsewhere(a.DB, c.Locate(a.DB)))
		}
		return err
	})
	if a.Pinned {
		c.pin(ctx, a.DB)
	}
	return err
}

// warm is Standbys.Warm within a.StoreTimeout.
func (c *Cluster) warm(ctx context.Context, a adoption) (done func(), err error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for a.StoreTimeout > 0 && clock.Sleep(ctx, a.StoreTimeout) == nil {
			if max(c.env.Store.Silence(), c.env.Store.ReadStall()) > a.StoreTimeout/2 {
				giveUp(txn.ErrStoreTimeout)
			}
		}
	}()
	if done, err = c.Standbys.Warm(ctx, a.DB, a.WarmLimit); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return done, err
}

var errOverruled = errors.New("it is no longer to be moved")

// overruled reports whether the balancer's move should be given up. Warming can take half an hour,
// in which an operator may have placed the database or dropped it, or a client may have anchored it.
func (c *Cluster) overruled(ctx context.Context, a adoption) bool {
	if now := c.Directory.Assignment(a.DB); now.Owner != a.Relieves || !now.Movable {
		return true
	}
	stays, _ := askAnchored.Call(ctx, c.Peers, a.Relieves, a.DB) // an owner that does not answer has no clients to save
	return stays
}

// pin keeps the balancer from moving a database that is here. It tells the directory at once, since such a move may be warming already.
func (c *Cluster) pin(ctx context.Context, id base.DatabaseID) {
	c.mu.Lock()
	if t := c.tenures[id]; t != nil {
		t.pinned = true
	}
	c.mu.Unlock()
	if old := c.Directory.Assignment(id); old.Owner == c.self && old.Movable {
		next := old
		next.Movable = false
		c.Directory.Swap(ctx, id, old, next)
	}
}

func (c *Cluster) checkFit() error {
	switch self, _ := c.Directory.Member(c.self); {
	case self.Draining:
		return fmt.Errorf("node %s is draining", self.Name)
	case self.CutOff:
		return fmt.Errorf("node %s is cut off from the store", self.Name)
	case self.Stranded:
		return fmt.Errorf("node %s cannot reach the owner of the system database", self.Name)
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
	_, err := drain.CallWhenHeard(ctx, c.Peers, node, draining)
	return err
}

// Leave hands this node's databases to others, as far as that can be done soon.
// Statements that could not start over keep their databases here until patience ends.
func (c *Cluster) Leave(patience context.Context) {
	context.AfterFunc(patience, c.losePatience)
	c.patientUntil, _ = patience.Deadline()
	ctx, cancel := context.WithCancel(c.running)
	defer cancel()
	defer time.AfterFunc(leavingLimit, func() {
		if slices.ContainsFunc(c.Held(), func(id base.DatabaseID) bool { return c.longestHold(id) > 0 }) {
			<-c.patient.Done()
			clock.Sleep(ctx, lastMovesLimit)
		}
		cancel()
	}).Stop()
	c.leave(ctx, leavingWarmLimit)
}

func (c *Cluster) leave(ctx context.Context, warmLimit time.Duration) {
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
	ctx, cancel := context.WithTimeout(c.running, leavingLimit)
	defer cancel()
	c.leave(ctx, time.Millisecond)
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
		for _, id := range c.quickestFirst() {
			group.Go(func() error { return c.giveAway(ctx, id, warmLimit) })
		}
		err = group.Wait()
	}
	return nil
}

// quickestFirst lists this node's databases so that moves which wait for statements do not take every turn.
func (c *Cluster) quickestFirst() []base.DatabaseID {
	ids, waits := c.Held(), map[base.DatabaseID]time.Duration{}
	for _, id := range ids {
		waits[id] = c.longestHold(id)
	}
	slices.SortStableFunc(ids, func(a, b base.DatabaseID) int { return cmp.Compare(waits[a], waits[b]) })
	return ids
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
