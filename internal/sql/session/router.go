package session

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// In a cluster, a session lives on the node that its client is connected to. When
// a statement turns out to need a database that is elsewhere, it is sent there,
// and so are those after it, until one needs something else again. Every reply
// brings back what the statement did to the session, so losing the other node
// loses at most the open transaction.

// router wraps a local session, which knows how to run a statement but not where, and sends each statement to the right node.
type router struct {
	local  *Session
	remote remoteSession
	parked remoteSession // one that only keeps global locks: see remotelocks.go
}

// inRemoteTransaction reports whether the session's open transaction has used a database on another node.
func (r *router) inRemoteTransaction() bool { return r.remote.flags.Has(forward.Bound) }

// noteLocalChange has the session's state sent with the next request, unless that would replace the other node's transaction.
func (r *router) noteLocalChange() {
	r.remote.stale, r.remote.missedStatement = !r.inRemoteTransaction(), true
}

// remoteSession is a session's counterpart on another node.
type remoteSession struct {
	link         *forward.Link // nil while statements run on this node
	stopWatching func() bool
	flags        forward.Flags // as of the last reply
	// stale means that the session has changed here since then.
	stale bool
	// missedStatement means that the last statement did not reach it, so it lacks that one's warnings.
	missedStatement bool
	rowCount        int64 // its ROW_COUNT()

	stopKilling func() bool // nil unless it has locks
	globalLocks int         // how many of those the other node last heard of
}

// shouldRedial reports whether a partition has healed since the link was made, and nothing would be lost with it.
func (r *remoteSession) shouldRedial() bool {
	return !r.flags.Has(forward.Bound) && !r.holdsLocks() && r.link.Detoured()
}

// route runs a request wherever its database is.
func (r *router) route(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	s := r.local
	peers := s.engine.cluster.Peers
	if peers == nil || s.process.Forwarded {
		return s.runHere(ctx, req, stream)
	}
	defer r.outlastSlack(s.tx.asked.At)
	if r.remote.link != nil && r.runsLocally(req) {
		bound, away := r.inRemoteTransaction(), s.tx.bare()
		r.noteLocalChange()
		if result, err = s.runHere(ctx, req, stream); bound && sqlerr.EndsTransaction(err) {
			return nil, r.loseLink(err, rerun.Facts{}) // the client takes its transaction for ended
		} else if bound && !s.tx.mode.Open() { // with autocommit off, it seemed from here not to have begun
			s.tx.resume(away)
		}
		return result, err
	}
	first := peers.Self()
	if replica := r.aim(req); replica != "" {
		first = replica
	} else if r.remote.link != nil && (r.remote.flags.Has(forward.Bound|forward.Locking) || r.suitsLink(req)) {
		first = r.remote.link.Peer()
	}
	err = peers.Chase(ctx, first, func(at rpc.ID) (err error) {
		if at != peers.Self() && !r.mayLeaveLocks(req) {
			return lockset.ErrHeld
		}
		if err = r.connect(ctx, at); err != nil {
			return err
		}
		if at == peers.Self() {
			result, err = s.runHere(ctx, req, stream)
		} else {
			result, err = r.runRemotely(ctx, req, stream)
		}
		return r.follow(ctx, req, r.redirect(req, err))
	})
	r.remote.missedStatement = !req.answered
	if sqlerr.EndsTransaction(err) && s.tx.mode.Open() { // no node would have it
		s.tx.abort()
		r.leaveLink()
	}
	r.releaseParkedLocks()
	return result, err
}

// suitsLink reports whether a request should first be tried on the node that ran the last one.
func (r *router) suitsLink(req *request) bool {
	_, isCommand := r.local.admin.command(req)
	return !isCommand && r.mayLeaveLocks(req)
}

// mayLeaveLocks reports whether the locks that this node keeps for the session let a request run on another.
// The holder of a database's named lock may take no lock there, since each node looks for deadlocks only
// among its own. It may write, as that node pins the locks that it is lent: see package lockset.
func (r *router) mayLeaveLocks(req *request) bool {
	s := r.local
	if s.locks.HoldsTables() || !s.locks.KeepsOthers() {
		return !s.locks.HoldsTables()
	}
	st := s.prepared.named(req.Statement)
	_, locksTables := st.AST.(*sqlparser.LockTables)
	drop, _ := st.AST.(*parse.Drop)
	switch {
	case req.Describe:
		return true
	case drop != nil && drop.Object == parse.DatabaseObject && s.locks.EndsWith(drop.Names[0].Database): // only this node knows to refuse it
		return false
	case locksTables, !st.Is(parse.StandsAlone) && st.Is(parse.UsesNamedLocks): // DDL only stores its calls
		return false
	}
	return true
}

// follow notes which database a request is being sent after. One that needs the
// rows of two would otherwise go back and forth between their owners.
func (r *router) follow(ctx context.Context, req *request, err error) error {
	const mostDatabases = 3 // the planner's first, the right one, and one more to be sure
	elsewhere, ok := errors.AsType[*base.Elsewhere](err)
	if ok { // it is new to the next node, even if that is this one again, unless a planned move has cut it short
		req.admitted, req.spared = false, req.spared || elsewhere.JustLeft
	}
	if !ok || elsewhere.DB == req.Follows {
		return err
	}
	req.followed++
	if req.followed > mostDatabases {
		if !r.mayBeMistaken(ctx, req, req.Follows, elsewhere.DB) {
			return errTwoDatabases
		}
		req.followed = 0
	}
	req.Follows = elsewhere.DB
	return err
}

// mayBeMistaken reports whether a request may have been sent after two databases only because some node took one for the other.
// If a name has passed between them, its hops prove nothing unless every node was known to have heard of that before they began.
func (r *router) mayBeMistaken(ctx context.Context, req *request, a, b base.DatabaseID) bool {
	cache := r.local.engine.system
	cache.Refresh(ctx) // if this fails, the last names are the best that there are
	names, heardBefore := cache.Last(), req.allHeard
	until, passed := names.PassedBetween(a, b)
	req.allHeard = until < base.TimestampOf(cache.Now())
	return names.IsNameless(a) || names.IsNameless(b) || passed && !(heardBefore && req.allHeard)
}

// runsLocally reports whether a request needs no other node. BEGIN is the one that
// matters: it saves a transaction one of its round trips.
func (r *router) runsLocally(req *request) bool {
	bound := r.remote.flags.Has(forward.Bound)
	switch ast := req.Statement.AST.(type) {
	case *sqlparser.Kill, *parse.SetReadOnly:
		return true
	case *parse.Begin:
		return !bound && !ast.Snapshot && !r.remote.flags.Has(forward.Locking) // it ends LOCK TABLES
	case *parse.End:
		return !bound && !(ast.Chain && r.remote.flags.Has(forward.Locking)) // likewise
	case *sqlparser.Use:
		return !bound
	}
	if showsClientsNode(req.Statement) || setsOnlyConstants(req.Statement) {
		return !bound
	}
	return (!bound || r.remote.missedStatement) && req.Statement.KeepsWarnings() // only this node knows of a statement that did not parse
}

func (r *router) connect(ctx context.Context, node rpc.ID) error {
	s := r.local
	peers := s.engine.cluster.Peers
	if r.remote.link != nil && r.remote.link.Peer() == node && !r.remote.shouldRedial() {
		return nil
	}
	if r.remote.flags.Has(forward.Locking) {
		return lockset.ErrHeld
	}
	r.leaveLink()
	if node == peers.Self() {
		return nil
	}
	if r.parked.link != nil && r.parked.link.Peer() == node {
		r.remote, r.parked = r.parked, remoteSession{}
		r.remote.stale = true
		s.vars.ExportAllNext()
		return nil
	}
	link, err := forward.Dial(ctx, peers, node, r.identity())
	if err == nil {
		r.remote = remoteSession{link: link, stale: true, stopWatching: context.AfterFunc(s.process.Context(), link.Close)}
		s.vars.ExportAllNext()
	}
	return err
}

func (r *router) identity() forward.Identity {
	s := r.local
	return forward.Identity{Client: s.process.Client, Account: s.Principal().Identity(), Connection: s.process.ID, Address: s.process.Address}
}

// killElsewhere sends a KILL to the node that its victim is connected to.
func (r *router) killElsewhere(ctx context.Context, node rpc.ID, st *parse.Statement) error {
	identity := r.identity()
	identity.Connection = r.local.engine.NewConnectionID() // this session may have a link to that node already
	link, err := forward.Dial(ctx, r.local.engine.cluster.Peers, node, identity)
	var reply forward.Reply
	if err == nil {
		defer link.Close()
		reply, err = link.Run(ctx, &forward.Request{Statement: st}, forward.Client{})
	}
	if err != nil {
		return sqlerr.NoSuchConnection.New("That thread is on node %s, which does not answer: %v", node.Address(), err)
	} else if reply.Err != nil {
		return reply.Err
	}
	return nil
}
