package session

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// In a cluster, a session lives on the node that its client is connected to. When
// a statement turns out to need a database that is elsewhere, it is sent there,
// and so are those after it, until one needs something else again. Every reply
// brings back what the statement did to the session, so losing the other node
// loses at most the open transaction.

// router chooses the Runner for each request.
type router struct {
	local  *run.Local
	remote remote
	parked remote // one that only keeps global locks: see remotelocks.go
	pin    *feed.Pin
}

// trail is where a request has been sent so far.
type trail struct {
	triedReplicaOf base.DatabaseID
	followed       int  // how often Request.Follows has changed
	allHeard       bool // see router.mayBeMistaken
}

// owner returns the Runner that has the open transaction.
func (r *router) owner() run.Runner {
	if r.remote.Bound() {
		return &r.remote
	}
	return r.local
}

// route runs a request wherever its database is.
func (r *router) route(ctx context.Context, req *run.Request, t *trail, stream run.Stream) (result *Result, err error) {
	if err := r.local.Enter(); err != nil && !r.owner().Bound() {
		return nil, err
	}
	peers := r.local.Engine().Peers()
	if peers == nil {
		return r.local.Run(ctx, req, stream)
	}
	defer r.outlastSlack(r.local.SnapshotAsked())
	if r.remote.link != nil && r.needsNoOwner(req.Statement) {
		req.BoundElsewhere = r.remote.Bound()
		r.noteLocalChange()
		if result, err = r.local.Run(ctx, req, stream); req.BoundElsewhere && sqlerr.EndsTransaction(err) {
			err = r.remote.lose(err, rerun.Facts{}) // the client takes its transaction for ended
		}
		req.BoundElsewhere = false
		return result, err
	}
	r.remote.missedStatement = true // until it answers
	for pursuit, again := peers.Pursue(r.firstNode(req, t)), true; again; again, err = pursuit.Next(ctx, err) {
		var runner run.Runner
		if runner, err = r.connect(ctx, pursuit.At, req); err != nil {
			continue
		} else if result, err = runner.Run(ctx, req, stream); err != nil {
			err = r.follow(ctx, req, t, r.redirect(req, t, err))
		}
	}
	if sqlerr.EndsTransaction(err) && r.local.Mode().Open() { // no node would have it
		r.local.RollBack()
		r.leaveLink()
	}
	r.releaseParkedLocks()
	return result, err
}

// needsNoOwner reports whether a statement can run here, though the last one went to another node. BEGIN
// is the one that matters: it saves a transaction one of its round trips.
func (r *router) needsNoOwner(st *parse.Statement) bool {
	bound, locking := r.remote.Bound(), r.remote.flags.Has(forward.Locking)
	switch {
	case st.Is(parse.NeedsNoOwner):
		return true
	case st.Is(parse.Begins | parse.Chains): // either ends LOCK TABLES
		return !bound && !locking && !st.Is(parse.TakesSnapshot)
	case st.Is(parse.Ends | parse.ChoosesDatabase | parse.ShowsClientsNode | parse.SetsConstants):
		return !bound
	}
	return (!bound || r.remote.missedStatement) && st.KeepsWarnings() // only this node knows of a statement that did not parse
}

// firstNode returns where to try a request first: at a replica, on the node that ran the last one, or here.
func (r *router) firstNode(req *run.Request, t *trail) rpc.ID {
	if replica := r.aim(req, t); replica != "" {
		return replica
	} else if r.remote.link != nil && (r.remote.flags.Has(forward.Bound|forward.Locking) || !r.local.CallsCommand(req) && r.mayLeaveLocks(req)) {
		return r.remote.link.Peer()
	}
	return r.local.Engine().Peers().Self()
}

// connect returns the session's Runner on a node, and leaves any other link.
func (r *router) connect(ctx context.Context, node rpc.ID, req *run.Request) (run.Runner, error) {
	here := node == r.local.Engine().Peers().Self()
	switch {
	case !here && !r.mayLeaveLocks(req):
		return nil, lockset.ErrHeld
	case r.remote.link != nil && r.remote.link.Peer() == node && !r.remote.shouldRedial():
		return &r.remote, nil
	case r.remote.flags.Has(forward.Locking):
		return nil, lockset.ErrHeld
	case r.remote.link != nil:
		r.leaveLink()
	}
	if here {
		return r.local, nil
	} else if r.parked.link != nil && r.parked.link.Peer() == node {
		r.remote, r.parked = r.parked, r.remote
	} else if err := r.remote.dial(ctx, node); err != nil {
		return nil, err
	}
	r.remote.stale, r.remote.missedStatement = true, true
	r.local.Variables().ExportAllNext()
	return &r.remote, nil
}

// mayLeaveLocks reports whether the locks that this node keeps for the session let a request run on another.
// The holder of a database's named lock may take no lock there, since each node looks for deadlocks only
// among its own. It may write, as that node pins the locks that it is lent: see package lockset.
func (r *router) mayLeaveLocks(req *run.Request) bool {
	locks := r.local.Locks()
	if locks.HoldsTables() || !locks.KeepsOthers() {
		return !locks.HoldsTables()
	}
	switch st := r.local.Named(req.Statement); {
	case req.Describe:
		return true
	case st.Is(parse.DropsDatabase) && locks.EndsWith(st.Object): // only this node knows to refuse it
		return false
	case st.Is(parse.LocksTables), !st.Is(parse.StandsAlone) && st.Is(parse.UsesNamedLocks): // DDL only stores its calls
		return false
	}
	return true
}

// follow notes which database a request is being sent after. One that needs the
// rows of two would otherwise go back and forth between their owners.
func (r *router) follow(ctx context.Context, req *run.Request, t *trail, err error) error {
	const mostDatabases = 3 // the planner's first, the right one, and one more to be sure
	elsewhere, ok := errors.AsType[*base.Elsewhere](err)
	if ok {
		req.Moved(elsewhere)
	}
	if !ok || elsewhere.DB == req.Follows {
		return err
	}
	t.followed++
	if t.followed > mostDatabases {
		if !r.mayBeMistaken(ctx, t, req.Follows, elsewhere.DB) {
			return run.ErrTwoDatabases
		}
		t.followed = 0
	}
	req.Follows = elsewhere.DB
	return err
}

// mayBeMistaken reports whether a request may have been sent after two databases only because some node took one for the other.
// If a name has passed between them, its hops prove nothing unless every node was known to have heard of that before they began.
func (r *router) mayBeMistaken(ctx context.Context, t *trail, a, b base.DatabaseID) bool {
	cache := r.local.Engine().System()
	cache.Refresh(ctx) // if this fails, the last names are the best that there are
	names, heardBefore := cache.Last(), t.allHeard
	until, passed := names.PassedBetween(a, b)
	t.allHeard = until < base.TimestampOf(cache.Now())
	return names.IsNameless(a) || names.IsNameless(b) || passed && !(heardBefore && t.allHeard)
}

// outlastSlack ends a statement that has asked for a snapshot of no database: see run.SnapshotSlack. It takes the time of the one before.
func (r *router) outlastSlack(before time.Time) {
	if at := r.local.SnapshotAsked(); !at.IsZero() && !at.Equal(before) {
		time.Sleep(max(time.Until(at.Add(run.SnapshotSlack)), 1))
	}
}

// noteLocalChange has the session's state sent with the next request, unless that would replace the other node's transaction.
func (r *router) noteLocalChange() {
	r.remote.stale, r.remote.missedStatement = !r.remote.Bound(), true
}

// rollBack ends the transaction, wherever it is.
func (r *router) rollBack() {
	if r.remote.Bound() {
		r.remote.drop()
	}
	r.local.RollBack()
	r.noteLocalChange()
}
