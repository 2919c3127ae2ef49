package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// runRemotely runs a request on the node at the other end of the link.
func (r *router) runRemotely(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	s, remote := r.local, &r.remote
	if what := req.Statement.NewSyntax; what != "" { // at which an older owner would hang up
		if err := s.engine.system.Last().ClusterVersion().Require(version.Latest, what+", through a node that is not the owner,"); err != nil {
			return nil, err
		}
	}
	mayCommit := r.mayCommit(req)
	// A session that has state on the other node tries a doubtful link, since that may recover.
	if (mayCommit || !r.inRemoteTransaction() && !remote.holdsLocks()) && remote.link.Broken() {
		return nil, r.loseLink(errors.New("its connection has closed"), rerun.Facts{})
	}
	if err := r.pingBeforeAge(ctx); err != nil {
		return nil, r.loseLink(err, rerun.Facts{})
	}
	defer s.process.SetRemote(nil)
	if !s.process.SetRemote(remote.link.NextCancel(mayCommit)) {
		return nil, context.Canceled
	} else if ctx.Err() != nil && req.Statement.Kind != parse.Control { // KILL found nothing to tell the other node of
		return nil, ctx.Err()
	}
	lends := s.locks.KeepsOthers()
	if lends {
		defer s.locks.Lend()()
	}
	message := r.messageFor(req, lends)
	reply, involved, err := r.exchange(ctx, &message, stream)
	if refusal, ok := errors.AsType[*forward.Refusal](err); ok {
		if remote.stale {
			s.vars.ExportAllNext() // the other node has not read those that it was sent
		}
		return nil, refusal.Why
	} else if err != nil {
		lost := rerun.Facts{MayHaveStarted: involved || !errors.Is(err, rpc.ErrNotSent), MayCommit: mayCommit}
		if lost.MayHaveStarted && mayCommit {
			r.loseCommit(req, lends)
		}
		return nil, r.loseLink(err, lost)
	}
	return r.takeReply(req, &reply)
}

// messageFor adds to a request whatever the other node has missed of the session.
func (r *router) messageFor(req *request, lends bool) forward.Request {
	s := r.local
	message := forward.Request{Statement: req.Statement, Args: req.Args, Describe: req.Describe, Spared: req.spared, Held: req.held, Suspect: req.suspect, OnReplica: req.onReplica, Counts: req.counts, Progress: req.Progress}
	if r.remote.flags.Has(forward.WantsTime) {
		message.Sent = s.engine.system.Clock().Now()
	}
	if r.remote.stale {
		message.State = new(s.export())
		message.State.Flags &^= forward.Locking | forward.KeepsGlobalLocks // they speak of the sender, and a full node echoes the state
		message.State.Flags = message.State.Flags.With(forward.LendsLocks, lends)
	} else if count := s.GetLastQueryInfo().RowCount.Load(); count != r.remote.rowCount {
		message.RowCount = new(count) // the whole state would replace a transaction there
	}
	return message
}

// exchange sends a message, and adopts the state in its reply. It reports whether the client has seen or sent some of the statement.
func (r *router) exchange(ctx context.Context, message *forward.Request, stream func(*Result) error) (reply forward.Reply, involved bool, err error) {
	s := r.local
	var rows [][]sqltypes.Value // for a caller that takes no batches
	var unkept error            // why this node has no room for a cursor's rows
	reply, err = r.remote.link.Run(ctx, message, forward.Client{
		Stream: func(batch *sqltypes.Result) error {
			defer s.dropReply()
			involved = true
			if stream == nil {
				rows = append(rows, batch.Rows...)
				return nil
			} else if unkept != nil {
				return nil
			}
			err := stream(&Result{Wire: *batch})
			if !sqlerr.OutOfResources.Is(err) && !sqlerr.OutOfMemory.Is(err) {
				return err
			}
			unkept = err // which fails only the statement, and the link has the whole transaction
			s.process.Interrupt(err)
			return nil
		},
		ReadFile: func(name string) (io.ReadCloser, error) {
			involved = true
			return s.conn.ReadFile(name)
		},
		Admit: s.admitReply,
	})
	if err != nil {
		return reply, involved, err
	}
	if unkept != nil && (reply.Err == nil || !sqlerr.EndsTransaction(reply.Err)) {
		reply.Err = sqlerr.Translate(unkept)
	}
	if rows != nil {
		reply.Result.Rows = append(rows, reply.Result.Rows...)
	}
	if err = s.adopt(&reply.State); errors.Is(err, workmem.ErrExhausted) { // it has only a part of its variables, so it cannot go on
		s.process.Evict(s.engine.log, true)
	}
	return reply, involved, err
}

func (r *router) takeReply(req *request, reply *forward.Reply) (*Result, error) {
	s := r.local
	r.remote.takeFlags(reply.State.Flags, s)
	r.remote.stale, r.remote.rowCount = false, reply.State.RowCount
	req.answered, req.Progress, s.callOpensNothing = true, reply.Progress, reply.State.Flags.Has(forward.OpensNothing)
	for _, warning := range slices.Backward(reply.Warnings) {
		s.Warn(warning)
	}
	switch {
	case reply.Elsewhere != nil:
		reply.Elsewhere.JustLeft = reply.State.Flags.Has(forward.JustLeft)
		return nil, reply.Elsewhere
	case reply.State.Flags.Has(forward.MustWrite):
		return nil, errMustWrite
	case reply.Err != nil:
		return nil, reply.Err
	}
	return &Result{Wire: reply.Result, EarlierWire: reply.Earlier}, nil
}

// loseCommit is for a request that may have committed, and will never be answered.
func (r *router) loseCommit(req *request, lends bool) {
	s := r.local
	if !r.remote.holdsLocks() && (lends || len(s.locks.Global()) > 0) {
		r.abandonWrite()
	}
	wrote := r.inRemoteTransaction() && !r.remote.flags.Has(forward.SparedTemporary)
	if st := s.prepared.named(req.Statement); wrote || st.Is(parse.Writes|parse.Calls) && !st.Is(parse.ChangesSystem) { // if only through a trigger
		s.tx.doubtTemporary()
	}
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
	return !req.Describe && s.prepared.named(req.Statement).Is(traits)
}

// abort ends the transaction, wherever it is.
func (r *router) abort(cause error) {
	if r.inRemoteTransaction() {
		r.loseLink(cause, rerun.Facts{})
	}
	r.local.tx.abort()
	r.noteLocalChange()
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
		return fmt.Errorf("%w: %w", rpc.ErrNotSent, cause)
	case rerun.FailInDoubt:
		outcome = base.ErrUnknownOutcome
	}
	s.tx.abort()
	return fmt.Errorf("%w: lost node %s, which served the database: %v", outcome, node, cause)
}
