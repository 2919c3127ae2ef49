package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/engine/db"
)

const (
	// askHolds asks whether a node has a database open, or is opening it.
	askHolds rpc.Method[base.DatabaseID, bool] = "holds/1"

	// swapLimit is how long a takeover waits for etcd before it goes on without.
	swapLimit = 300 * time.Millisecond
)

func (c *Cluster) serveTakeovers() {
	askHolds.Serve(c.Peers, func(_ context.Context, _ rpc.ID, id base.DatabaseID) (bool, error) {
		return c.Holds(id) && c.ousted.Err() == nil, nil
	})
	askWitness.Serve(c.Peers, c.witnessPeer)
	askTimeOfDay.Serve(c.Peers, c.tellTimeOfDay)
}

// take opens a database on this node, or says where it should be.
func (c *Cluster) take(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
	if at := c.route(id); at != c.self {
		return nil, elsewhere(id, at)
	}
	if c.fitness.standsAside.Load() && id != base.SystemDatabase { // which it may have to take from a silent owner
		return nil, elsewhere(id, c.Directory.Assignment(base.SystemDatabase).Owner)
	}
	ctx, drop := context.WithCancelCause(ctx)
	defer drop(nil)
	t := &opening{Inquiry: c.arbiter.Inquire(id), c: c, id: id, old: c.Directory.Assignment(id), drop: drop}
	t.InCluster, t.AskPeers = true, t.askPeers
	defer t.End()
	opened, err := t.open(ctx)
	if dropped, ok := errors.AsType[*base.Elsewhere](context.Cause(ctx)); ok && err != nil {
		return nil, dropped
	}
	return opened, err
}

func (t *opening) open(ctx context.Context) (*db.DB, error) {
	c, id := t.c, t.id
	last, err := t.begin(ctx)
	if err != nil {
		return nil, err
	}
	if following := c.Standbys.Claim(id); following != nil {
		return following.Promote(ctx, last, t.guard)
	}
	return db.OpenGuarded(db.WithIdleAt(ctx, c.System.Last().Rest(id).Manifest), c.env, id, c.cfg.Node.Options, t.guard)
}

// opening is one call of take. Package failover makes its decisions.
type opening struct {
	*takeover.Inquiry
	c  *Cluster
	id base.DatabaseID

	old      placement.Assignment // what the directory is expected to say
	invited  bool                 // by a move or a rescue
	assigned bool                 // the directory has been told, or could not be

	drop      context.CancelCauseFunc // ends the attempt
	droppable sync.Once
}

// begin settles what it can with the cluster alone, before the store is asked or a standby is given up.
func (t *opening) begin(ctx context.Context) (last db.HandoverState, _ error) {
	c := t.c
	invitation, invited := c.hint(t.id)
	t.invited = invited
	yielded := false
	if invited {
		last, yielded = c.askToLeave(ctx, t.id, invitation.from)
	}
	switch owner := t.old.Owner; {
	case yielded:
		if from := cmp.Or(invitation.from, owner); from != "" {
			t.SeePeer(from)
			t.Incumbent.Yielded, t.Incumbent.At = true, c.env.Clock.Now()
		}
	case !invited && owner != "" && owner != c.self && c.Directory.Current():
		t.SeePeer(owner)
		if err := t.Judge(ctx); err != nil {
			return last, err
		}
	default:
		// The directory may not know the owner, if that is cut off from etcd or etcd was wiped. The claim will tell.
		return last, t.judgeBeforePromoting(ctx)
	}
	return last, t.assign(ctx)
}

// judgeBeforePromoting asks the claimant first if there is a standby, since a promotion ends that even if it is refused.
func (t *opening) judgeBeforePromoting(ctx context.Context) error {
	if !t.c.Standbys.Has(t.id) {
		return nil
	}
	claim, err := db.LastOwner(ctx, t.c.env, t.id)
	if err != nil {
		return err
	}
	t.SeeNewestClaim(failover.Claim(claim))
	return t.guard(ctx, claim)
}

// guard is the takeover's db.Guard.
func (t *opening) guard(ctx context.Context, claim db.Claim) error {
	err := t.Guard(ctx, claim)
	if err == nil {
		if in := t.Incumbent; in != nil && in.Revocable() {
			t.droppable.Do(func() { go t.dropIfCutOff(ctx, in.Peer) })
		}
		return t.assign(ctx)
	}
	if in := t.Incumbent; in != nil && in.Holds == failover.Yes {
		t.c.setHint(t.id, hint{node: in.Peer}, hintLife)
		t.c.assign(ctx, t.id, t.old, in.Peer)
	}
	return err
}

// dropIfCutOff watches a takeover until it ends. See failover.Findings.Revocable.
func (t *opening) dropIfCutOff(ctx context.Context, peer rpc.ID) {
	for clock.Sleep(ctx, t.c.cfg.FailureTimeout/4) == nil {
		if t.c.standingOf(ctx, peer).Revokes() {
			t.c.log.Warn("dropping a takeover, since it may be this node that is cut off", "db", t.id, "from", peer)
			t.drop(elsewhere(t.id, peer))
		}
	}
}

// assign enters this node in the directory, once. That settles a tie, if etcd is there.
func (t *opening) assign(ctx context.Context) error {
	if t.assigned {
		return nil
	}
	c := t.c
	err := c.assign(ctx, t.id, t.old, c.self)
	now := c.Directory.Assignment(t.id)
	// An invited node goes on regardless, and its reports put the directory right.
	if errors.Is(err, directory.ErrChanged) && now.Owner != c.self && !t.invited {
		return elsewhere(t.id, c.route(t.id))
	}
	if in := t.Incumbent; in != nil && in.Peer != "" && !in.Answered() {
		c.log.Warn("taking a database over", "db", t.id, "from", in.Peer, "state", in.Standing.Health)
	}
	c.beginTenure(t.id, t.old.Usage)
	t.old, t.assigned = now, true
	return nil
}

func (t *opening) askPeers(ctx context.Context, step failover.Step, in *failover.Incumbent) {
	switch step {
	case failover.CheckHealth:
		in.Standing = t.c.standingOf(ctx, in.Peer)
	case failover.AskHolds:
		in.Holds = failover.AnswerOf(askHolds.Call(ctx, t.c.Peers, in.Peer, t.id))
	case failover.PollWitnesses:
		poll := t.c.pollWitnesses(ctx, in.Peer)
		in.Witnessed, in.Outsider = poll.Result(), poll.Outsider
	case failover.AskStore:
		in.Deserted = failover.AnswerOf(t.c.noBeacon(ctx))
		in.Standing = t.c.standingOf(ctx, in.Peer)
	default:
		panic(fmt.Sprintf("cluster: cannot %v", step))
	}
}

// assign names a new owner. The database's load goes with it, so that the next
// to be placed sees it there.
func (c *Cluster) assign(ctx context.Context, id base.DatabaseID, old placement.Assignment, owner rpc.ID) error {
	ctx, cancel := context.WithTimeout(ctx, swapLimit)
	defer cancel()
	next := placement.Assignment{Owner: owner, Usage: old.Usage}
	if old.Standby != owner {
		next.Standby = old.Standby
	}
	return c.Directory.Swap(ctx, id, old, next)
}

func (c *Cluster) standingOf(ctx context.Context, id rpc.ID) failover.Standing {
	health, _ := c.Peers.Check(ctx, id)
	poll, bystanders := c.newPoll(id)
	if health.Down() && !c.Directory.Current() {
		c.job(timingSilence(id), 0, func(ctx context.Context) { c.timeSilence(ctx, id) })
	}
	_, member := c.Directory.Member(id)
	return failover.Standing{
		Health: health, DownFor: c.Peers.DownFor(id), Expelled: !member && c.Directory.Current(), TooOld: c.tooOld(id),
		Bystanders: bystanders, NoEtcd: !c.Directory.Current(), Returning: c.returning(), OtherZone: poll.OtherZone, ThirdZone: poll.ThirdZone,
	}
}

// timeSilence keeps watching a peer that is down, for as long as etcd cannot confirm that. A takeover may need a longer
// silence than a client waits for, and a watch that lapsed between clients would start the count again for each.
func (c *Cluster) timeSilence(ctx context.Context, id rpc.ID) {
	ctx, cancel := context.WithTimeout(ctx, failover.FlapMemory) // after which no silence is needed
	defer cancel()
	for c.Peers.Health(id).Down() && !c.Directory.Current() && clock.Sleep(ctx, reconcileAtLeast) == nil {
		c.Peers.Watch(id)
	}
}
