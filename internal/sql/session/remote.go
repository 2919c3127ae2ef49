package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// remote is the session's run.Runner on another node, at the other end of a link. It keeps
// the local session and that one alike, by sending the state with a request and adopting it from the reply.
type remote struct {
	local        *run.Local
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

var _ run.Runner = (*remote)(nil)

func (r *remote) dial(ctx context.Context, node rpc.ID) (err error) {
	if r.link, err = forward.Dial(ctx, r.local.Engine().Peers(), node, r.local.Identity()); err == nil {
		r.stopWatching = context.AfterFunc(r.local.Process().Context(), r.link.Close)
	}
	return err
}

// shouldRedial reports whether a partition has healed since the link was made, and nothing would be lost with it.
func (r *remote) shouldRedial() bool { return !r.Bound() && !r.holdsLocks() && r.link.Detoured() }

// Bound implements run.Runner.
func (r *remote) Bound() bool { return r.flags.Has(forward.Bound) }

// Withholds implements run.Runner.
func (r *remote) Withholds() bool { return r.flags.Has(forward.Withheld) }

// Confirm implements run.Runner.
func (r *remote) Confirm() error {
	reply, err := r.link.Run(r.local.Process().Context(), &forward.Request{Op: forward.Confirm}, forward.Client{})
	if err != nil {
		return r.lose(err, rerun.Facts{})
	}
	r.takeFlags(reply.State.Flags)
	if reply.Err != nil {
		return reply.Err
	}
	return nil
}

// AwaitMemory implements run.Runner.
func (r *remote) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	return r.link.AwaitMemory(ctx, wait)
}

// Run implements run.Runner. It also fails with rpc.ErrNotSent, after which the request may be sent to another node.
func (r *remote) Run(ctx context.Context, req *run.Request, stream run.Stream) (*Result, error) {
	s := r.local
	if what := req.Statement.NewSyntax; what != "" { // at which an older owner would hang up
		if err := s.Engine().System().Last().ClusterVersion().Require(version.Latest, what+", through a node that is not the owner,"); err != nil {
			return nil, err
		}
	}
	mayCommit := !req.Describe && r.mayCommit(s.Named(req.Statement), !s.Mode().Open() && s.Autocommit())
	// A session that has state on the other node tries a doubtful link, since that may recover.
	if (mayCommit || !r.Bound() && !r.holdsLocks()) && r.link.Broken() {
		return nil, r.lose(errors.New("its connection has closed"), rerun.Facts{})
	}
	if err := r.pingBeforeAge(ctx); err != nil {
		return nil, r.lose(err, rerun.Facts{})
	}
	defer s.Process().SetRemote(nil)
	if !s.Process().SetRemote(r.link.NextCancel(mayCommit)) {
		return nil, context.Canceled
	} else if ctx.Err() != nil && req.Statement.Kind != parse.Control { // KILL found nothing to tell the other node of
		return nil, ctx.Err()
	}
	lends := s.Locks().KeepsOthers()
	if lends {
		defer s.Locks().Lend()()
	}
	message, sent := r.messageFor(req, lends), time.Now()
	reply, involved, err := r.exchange(ctx, &message, stream)
	if refusal, ok := errors.AsType[*forward.Refusal](err); ok {
		if r.stale {
			s.Variables().ExportAllNext() // the other node has not read those that it was sent
		}
		return nil, refusal.Why
	} else if err != nil {
		lost := rerun.Facts{MayHaveStarted: involved || !errors.Is(err, rpc.ErrNotSent), MayCommit: mayCommit}
		s.Bearer().Spend(time.Since(sent)) // for all we know, it was in a queue
		if lost.MayHaveStarted && mayCommit {
			r.loseCommit(req, lends)
		}
		return nil, r.lose(err, lost)
	}
	s.Bearer().Spend(max(reply.Waited-message.Waited, 0))
	return r.takeReply(req, &reply)
}

// pingBeforeAge comes before a request is sent: see run.SnapshotSlack.
func (r *remote) pingBeforeAge(ctx context.Context) error {
	if !r.stale || r.local.SnapshotAsked().IsZero() {
		return nil
	}
	_, err := r.link.Run(ctx, &forward.Request{Op: forward.Ping}, forward.Client{})
	return err
}

// messageFor adds to a request whatever the other node has missed of the session.
func (r *remote) messageFor(req *run.Request, lends bool) forward.Request {
	s := r.local
	message := forward.Request{Statement: req.Statement, Args: req.Args, Describe: req.Describe, Spared: req.Spared, Held: req.MayHold, Suspect: req.Suspect, OnReplica: req.OnReplica, Counts: req.Counts, Progress: req.Progress}
	message.Age, message.Waited = s.Bearer().Ticket().Age(), s.Bearer().Waited()
	if r.flags.Has(forward.WantsTime) {
		message.Sent = s.Engine().System().Clock().Now()
	}
	if r.stale {
		message.State = new(s.Export())
		message.State.Flags &^= forward.Locking | forward.KeepsGlobalLocks // they speak of the sender, and a full node echoes the state
		message.State.Flags = message.State.Flags.With(forward.LendsLocks, lends)
	} else if count := s.Library().GetLastQueryInfo().RowCount.Load(); count != r.rowCount {
		message.RowCount = new(count) // the whole state would replace a transaction there
	}
	return message
}

// exchange sends a message, and adopts the state in its reply. It reports whether the client has seen or sent some of the statement.
func (r *remote) exchange(ctx context.Context, message *forward.Request, stream run.Stream) (reply forward.Reply, involved bool, err error) {
	s := r.local
	var rows [][]sqltypes.Value // for a caller that takes no batches
	var unkept error            // why this node has no room for a cursor's rows
	reply, err = r.link.Run(ctx, message, forward.Client{
		Stream: func(batch *sqltypes.Result) error {
			defer s.DropReply()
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
			s.Process().Interrupt(err)
			return nil
		},
		ReadFile: func(name string) (io.ReadCloser, error) {
			involved = true
			return s.Conn().ReadFile(name)
		},
		Admit: s.AdmitReply,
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
	if err = s.Adopt(&reply.State); errors.Is(err, workmem.ErrExhausted) { // it has only a part of its variables, so it cannot go on
		s.Evict()
	}
	return reply, involved, err
}

func (r *remote) takeReply(req *run.Request, reply *forward.Reply) (*Result, error) {
	s := r.local
	r.takeFlags(reply.State.Flags)
	r.stale, r.rowCount = false, reply.State.RowCount
	r.missedStatement, req.Progress, req.OpensNothing = false, reply.Progress, reply.State.Flags.Has(forward.OpensNothing)
	for _, warning := range slices.Backward(reply.Warnings) {
		s.Library().Warn(warning)
	}
	switch {
	case reply.Elsewhere != nil:
		reply.Elsewhere.JustLeft = reply.State.Flags.Has(forward.JustLeft)
		return nil, reply.Elsewhere
	case reply.State.Flags.Has(forward.MustWrite):
		return nil, run.ErrMustWrite
	case reply.Err != nil:
		return nil, reply.Err
	}
	return &Result{Wire: reply.Result, EarlierWire: reply.Earlier}, nil
}

// loseCommit is for a request that may have committed, and will never be answered.
func (r *remote) loseCommit(req *run.Request, lends bool) {
	s := r.local
	if !r.holdsLocks() && (lends || len(s.Locks().Global()) > 0) {
		r.abandonWrite()
	}
	wrote := r.Bound() && !r.flags.Has(forward.SparedTemporary)
	if st := s.Named(req.Statement); wrote || st.Is(parse.Writes|parse.Calls) && !st.Is(parse.ChangesSystem) { // if only through a trigger
		s.DoubtTemporary()
	}
}

// abandonWrite sees to it that a write which will never be answered does not commit after the session has released a lock.
// A pin names only the connection, so the write could pin whatever that holds later. Unless the write's remote
// session is known to have ended, this one therefore ends, and its connection never holds a lock again.
func (r *remote) abandonWrite() {
	if !r.link.Abandon(r.local.Process().Context()) {
		r.local.Kill()
	}
}

// mayCommit reports whether running a statement could make anything durable. It takes whether that would be a transaction by itself.
func (r *remote) mayCommit(st *parse.Statement, alone bool) bool {
	traits := parse.CommitsItself
	if r.flags.Has(forward.Wrote) {
		traits |= parse.MayCommit
	}
	if alone {
		traits |= parse.Writes
	}
	return st.Is(traits)
}

// lose returns what to do about a request that will never be answered. The caller
// says what it knows of the request, and lose adds what it knows of the session.
func (r *remote) lose(cause error, lost rerun.Facts) error {
	s := r.local
	flags, node := r.flags, r.link.Peer().Address()
	r.drop()
	lost.Failure, lost.InTransaction, lost.SessionEnded = rerun.LinkLost, flags.Has(forward.Bound), s.Process().Context().Err() != nil
	outcome := base.ErrNotCommitted
	switch rerun.Decide(lost) {
	case rerun.StartOver:
		return fmt.Errorf("%w: %w", rpc.ErrNotSent, cause)
	case rerun.FailInDoubt:
		outcome = base.ErrUnknownOutcome
	}
	s.RollBack()
	return fmt.Errorf("%w: lost node %s, which served the database: %v", outcome, node, cause)
}

// drop closes the link, which rolls back the transaction there.
func (r *remote) drop() {
	if r.holdsLocks() {
		r.local.Kill() // which is the only way in which MySQL takes a named lock away
	}
	r.close()
}
