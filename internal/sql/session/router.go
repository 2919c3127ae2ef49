package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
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
	if r.remote.link != nil && (r.remote.flags.Has(forward.Bound|forward.Locking) || r.suitsLink(req)) {
		first = r.remote.link.Peer()
	}
	err = peers.Chase(ctx, first, func(at rpc.ID) (err error) {
		if at != peers.Self() && !r.mayLeaveLocks(req) {
			return errHoldsLocks
		}
		if err = r.connect(ctx, at); err != nil {
			return err
		}
		if at == peers.Self() {
			result, err = s.runHere(ctx, req, stream)
		} else {
			result, err = r.runRemotely(ctx, req, stream)
		}
		return r.follow(ctx, req, err)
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

var errHoldsLocks = sqlerr.Unsupported.New("Release this session's named locks and table locks before it uses another database")

// mayLeaveLocks reports whether the locks that this node keeps for the session let a request run on another.
// The holder of a database's named lock may take no lock there, since each node looks for deadlocks only
// among its own. It may write, as that node pins the locks that it is lent: see lockpins.go.
func (r *router) mayLeaveLocks(req *request) bool {
	s := r.local
	if s.locks.tables != nil || !s.locks.keepsOthers() {
		return s.locks.tables == nil
	}
	st := s.prepared.named(req.statement)
	_, locksTables := st.AST.(*sqlparser.LockTables)
	drop, _ := st.AST.(*parse.Drop)
	switch {
	case req.describe:
		return true
	case drop != nil && drop.Object == parse.DatabaseObject && s.locks.endsWith(drop.Names[0].Database): // only this node knows to refuse it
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

var errTwoDatabases = sqlerr.TwoDatabases.New("A transaction cannot span databases")

// runsLocally reports whether a request needs no other node. BEGIN is the one that
// matters: it saves a transaction one of its round trips.
func (r *router) runsLocally(req *request) bool {
	bound := r.remote.flags.Has(forward.Bound)
	switch ast := req.statement.AST.(type) {
	case *sqlparser.Kill, *parse.SetReadOnly:
		return true
	case *parse.Begin:
		return !bound && !ast.Snapshot && !r.remote.flags.Has(forward.Locking) // it ends LOCK TABLES
	case *parse.End:
		return !bound && !(ast.Chain && r.remote.flags.Has(forward.Locking)) // likewise
	case *sqlparser.Use:
		return !bound
	}
	if showsClientsNode(req.statement) {
		return !bound
	}
	return (!bound || r.remote.missedStatement) && req.statement.KeepsWarnings() // only this node knows of a statement that did not parse
}

func (r *router) connect(ctx context.Context, node rpc.ID) error {
	s := r.local
	peers := s.engine.cluster.Peers
	if r.remote.link != nil && r.remote.link.Peer() == node && !r.remote.shouldRedial() {
		return nil
	}
	if r.remote.flags.Has(forward.Locking) {
		return errHoldsLocks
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

func (r *router) runRemotely(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	s := r.local
	if err := checkHonours(r.remote.link.Peer(), s.prepared.named(req.statement)); err != nil {
		return nil, err
	}
	if err := r.alignRowCount(ctx, req); err != nil {
		return nil, err
	}
	mayCommit := r.mayCommit(req)
	// A session that has state on the other node tries a doubtful link, since that may recover.
	if (mayCommit || !r.remote.flags.Has(forward.Bound) && !r.remote.holdsLocks()) && r.remote.link.Broken() {
		return nil, r.loseLink(errors.New("its connection has closed"), rerun.Facts{})
	}
	s.process.SetRemoteInterrupt(r.remote.link.NextInterrupt())
	defer s.process.SetRemoteInterrupt(nil)
	if ctx.Err() != nil && req.statement.Kind != parse.Control { // KILL found nothing to tell the other node of
		return nil, ctx.Err()
	}
	message := forward.Request{Statement: req.statement, Args: req.args, Describe: req.describe, Counts: req.counts, Progress: req.Progress}
	lends := s.locks.keepsOthers()
	if lends {
		defer s.lendLocks()()
	}
	if r.remote.stale {
		message.State = new(s.export())
		message.State.Flags &^= forward.Locking | forward.KeepsGlobalLocks // they speak of the sender, and a full node echoes the state
		message.State.Flags = message.State.Flags.With(forward.LendsLocks, lends)
	}
	var rows [][]sqltypes.Value // for a caller that takes no batches
	involved := false           // the client has seen or sent some of it
	reply, err := r.remote.link.Run(ctx, &message, forward.Client{
		Stream: func(batch *sqltypes.Result) error {
			defer s.dropReply()
			involved = true
			if stream == nil {
				rows = append(rows, batch.Rows...)
				return nil
			}
			return stream(&Result{Wire: *batch})
		},
		ReadFile: func(name string) (io.ReadCloser, error) {
			involved = true
			return s.conn.ReadFile(name)
		},
		Admit: s.admitReply,
	})
	if refusal, ok := errors.AsType[*forward.Refusal](err); ok {
		if r.remote.stale {
			s.vars.ExportAllNext() // the other node has not read those that it was sent
		}
		return nil, refusal.Why
	} else if err == nil {
		err = s.adopt(&reply.State)
		if errors.Is(err, workmem.ErrExhausted) { // it has only a part of its variables, so it cannot go on
			s.process.Evict(s.engine.log, true)
		}
	}
	if err != nil {
		lost := rerun.Facts{MayHaveStarted: involved || !errors.Is(err, rpc.ErrNotSent), MayCommit: mayCommit}
		if lost.MayHaveStarted && mayCommit && !r.remote.holdsLocks() && (lends || len(s.locks.global) > 0) {
			r.abandonWrite()
		}
		return nil, r.loseLink(err, lost)
	}
	r.remote.takeFlags(reply.State.Flags, s)
	r.remote.stale, req.answered, req.Progress = false, true, reply.Progress
	r.remote.rowCount = reply.State.RowCount
	for _, warning := range slices.Backward(reply.Warnings) {
		s.Warn(warning)
	}
	switch {
	case reply.Elsewhere != nil:
		reply.Elsewhere.JustLeft = reply.State.Flags.Has(forward.JustLeft)
		return nil, reply.Elsewhere
	case reply.Err != nil:
		return nil, reply.Err
	case rows != nil:
		reply.Result.Rows = append(rows, reply.Result.Rows...)
	}
	return &Result{Wire: reply.Result, EarlierWire: reply.Earlier}, nil
}

// These stand for a statement that the node with the transaction has not seen. The first always fails in a
// transaction, and the second is empty. Neither changes anything but ROW_COUNT() and the warnings.
const failingStandIn, succeedingStandIn = "set transaction isolation level serializable", "/* */"

// alignRowCount comes before a request is sent. If this node has answered the last statement by itself, the other must learn its
// ROW_COUNT(), which is -1 or 0. The session's state would replace a transaction there, so then a statement is sent to set it.
func (r *router) alignRowCount(ctx context.Context, req *request) error {
	s := r.local
	count := s.GetLastQueryInfo().RowCount.Load()
	if count == r.remote.rowCount || req.statement.Kind == parse.Control || req.statement.KeepsWarnings() { // those set it, and cannot read it
		return nil
	} else if !r.inRemoteTransaction() {
		r.remote.stale = true
		return nil
	}
	text := succeedingStandIn
	if count < 0 {
		text = failingStandIn
	}
	standIn, _, err := parse.Parse(text, sqlparser.ParserOptions{})
	if err != nil {
		return err
	}
	if _, err = r.runRemotely(ctx, &request{statement: standIn}, nil); sqlerr.InTransaction.Is(err) {
		s.ClearWarnings()
		return nil
	}
	return err
}

// abandonWrite sees to it that a write which will never be answered does not commit after the session has released a lock.
// A pin names only the connection, so the write could pin whatever that holds later. Unless the write's remote
// session is known to have ended, this one therefore ends, and its connection never holds a lock again.
func (r *router) abandonWrite() {
	if !r.remote.link.Abandon(r.local.process.Context()) {
		r.local.Kill()
	}
}

// mayCommit reports whether running a request could make anything durable.
func (r *router) mayCommit(req *request) bool {
	s, traits := r.local, parse.CommitsItself
	if r.remote.flags.Has(forward.Wrote) {
		traits |= parse.MayCommit
	}
	if !s.tx.mode.Open() && s.vars.Autocommit {
		traits |= parse.Writes
	}
	return !req.describe && s.prepared.named(req.statement).Is(traits)
}

// loseLink returns what to do about a request that will never be answered. The caller
// says what it knows of the request, and loseLink adds what it knows of the session.
func (r *router) loseLink(cause error, lost rerun.Facts) error {
	s := r.local
	flags, node := r.remote.flags, r.remote.link.Peer().Address()
	if r.remote.holdsLocks() {
		s.Kill() // which is the only way in which MySQL takes a named lock away
	}
	r.remote.close()
	lost.Failure, lost.InTransaction, lost.SessionEnded = rerun.LinkLost, flags.Has(forward.Bound), s.process.Context().Err() != nil
	outcome := base.ErrNotCommitted
	switch rerun.Decide(lost) {
	case rerun.StartOver:
		return fmt.Errorf("%w: %v", rpc.ErrNotSent, cause)
	case rerun.FailInDoubt:
		outcome = base.ErrUnknownOutcome
	}
	s.tx.abort()
	return fmt.Errorf("%w: lost node %s, which served the database: %v", outcome, node, cause)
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
