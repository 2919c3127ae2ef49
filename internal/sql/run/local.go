package run

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Local is a session's Runner on this node. Its parts do the work. Each part uses only those listed
// before it, except that a replay and a procedure call back to run a statement.
//
// The Local on the client's own node also keeps the session's state while its requests run on other nodes: see state.go.
type Local struct {
	Session

	// Its transaction.
	meter      *statementMeter
	hotRows    *hotRowPolicy
	retrier    *retrier
	databases  *locator
	locks      *lockHost
	boundaries *boundaries

	// Its statements, by kind.
	planner      *planner.Planner
	queries      *queryRunner
	setter       *setter
	routines     *routineHost
	definitions  *definitionHost
	descriptions *descriptionHost
	admin        *administrator

	request  Request // see NewRequest
	requests uint64  // counts them
	timed    timedContext
	out      output.Buffer    // of the client's running statement
	guestOf  *forward.Inbound // nil unless its client is connected to another node: see guest.go
	courier  *clock.Courier   // the clock of that node, if it may stand in for a witness
	migrates bool             // it has changed a schema, as a session that migrates or loads a dump does
}

var _ Runner = (*Local)(nil)

// entry is what admit has set up for a request, and leave takes down.
type entry struct {
	// enlisted says that the request has its transaction, and is to be attempted with ctx.
	enlisted bool
	ctx      context.Context

	sent       *parse.Statement // which admit replaces if it is an EXECUTE
	endOffer   func()           // nil unless the session's locks are on offer to a commit
	visits     bool             // the statement was prepared in another database than the current one,
	ownCurrent string           // which is this
}

// Run implements Runner. Its loop is the only one from which a client's statement runs again. After a conflict the statement
// is attempted again, in a transaction that has been replayed. If its database has closed, it is first admitted again.
func (s *Local) Run(ctx context.Context, req *Request, stream Stream) (result *Result, err error) {
	s.meter.begin(req, s.tx.main)
	undo, from, e := &s.tx.undo, &s.retrier.atRequest, entry{sent: req.Statement}
	*from = s.retrier.pointAt(undo.mark(&undo.ofRequest), ofRequest)
	defer func() {
		s.leave(&e) // in case of a panic
		undo.unmark(from.undoPoint)
		*from = retryPoint{}
		s.locks.EndRequest()
		s.meter.end(req, result, err)
	}()
	for again := true; again; again, err = s.runsAgain(ctx, req, &e, err) {
		if !e.enlisted {
			s.startOver(req)
			result, err = s.admit(ctx, req, &e)
		}
		if e.enlisted {
			result, err = s.attempt(e.ctx, req, stream)
		}
	}
	if err == ErrMustWrite {
		s.retrier.rewind(from)
	}
	s.boundaries.check()
	if req.BoundElsewhere && !sqlerr.EndsTransaction(err) && !s.tx.mode().Open() { // with autocommit off, it seemed from here not to have begun
		s.tx.resume(from.tx)
	}
	if err != nil {
		return nil, err
	} else if req.Wanted != nil {
		return withPlaceholders(s.template, result, req.Wanted), nil
	}
	return result, nil
}

// startOver comes before each admission of a request.
func (s *Local) startOver(req *Request) {
	req.rehearsed.closed = req.rehearsed.closed || s.retrier.atRequest.bound // which would be lost with its database
	s.beginExecution(req, enlisting, 0)
	s.tx.lastOpened, s.tx.handover.refused, s.tx.callRestarts, s.tx.committedTemporary = nil, nil, 0, false
}

// mereOK is every session's reply to BEGIN, COMMIT and their like. It must not be changed.
var mereOK Result

// admit checks that a request may run now, and enlists it in a transaction. One that needs
// none, as it acts on the session or the cluster, is run at once. It must be followed by leave.
func (s *Local) admit(ctx context.Context, req *Request, e *entry) (_ *Result, err error) {
	ctx = s.timed.of(ctx, s.vars.StoreTimeout, s.template)
	if req.Statement.Is(parse.Executes) && !req.Describe {
		if err := s.prepared.resolveExecute(req); err != nil {
			return nil, err
		}
	}
	st := req.Statement
	s.run.statement = st
	if current := s.state.GetCurrentDatabase(); st.Database(current) != current { // a replay restores that for itself
		e.visits, e.ownCurrent = true, current
		s.state.SetCurrentDatabase(st.Database(current))
	}
	if err := s.check(ctx, req); err != nil {
		return nil, err
	}
	if st.Is(parse.CommitsItself) { // perhaps to the system database
		ctx, e.endOffer = s.locks.Offer(ctx)
	}
	if command, ok := s.admin.command(req); ok {
		return s.admin.runCommand(s.newContext(ctx, req), req, command)
	} else if st.Kind == parse.Control {
		guard := s.access.Guard()
		return &mereOK, countingNoRows(s.template, guard.End(st, s.control(s.newContext(ctx, req), st)))
	}
	if ctx, err = s.modes.GuardSystem(ctx, st); err != nil {
		return nil, err
	}
	if req.Describe {
		st = idle.statement
	}
	if err = s.boundaries.enlist(ctx, st); err != nil {
		return nil, err
	}
	req.capture(s.state)
	s.retrier.atStatement = s.retrier.pointAt(s.tx.undo.innermost, ofStatement)
	e.enlisted, e.ctx = true, ctx
	return nil, nil
}

// check refuses what the session may not run, and makes sure that its account, names and locks have not lapsed.
func (s *Local) check(ctx context.Context, req *Request) error {
	st := req.Statement
	if err := cmp.Or(st.Misleading, refuseIgnoredClauses(st), s.parser.RefuseOtherEncodings(&req.Input), s.refuseOutsideStaging(req)); err != nil {
		return err
	}
	// A transaction's statements were each checked. If it wrote, tryCommit checks its database's name and its account.
	if st.Is(parse.Ends) {
		return nil
	} else if !st.Is(parse.SetsConstants) {
		if err := s.allowForFreezes(ctx, req); err != nil {
			return err
		} else if err := s.syncAccount(ctx); err != nil {
			return err
		}
	}
	req.time = s.engine.now() // last, since a witness may have put it forward over a freeze
	return nil
}

// attempt runs an enlisted statement once, and does what must precede its reply.
func (s *Local) attempt(ctx context.Context, req *Request, stream Stream) (*Result, error) {
	s.beginExecution(req, planning, s.run.Effects&rerun.CommittedFirst)
	out := &s.out
	*out = output.NewBuffer(s.memory.Account, output.Options{Stream: stream, Sender: s.tx.replies, WireOnly: stream != nil, Hashed: (s.tx.mode().Open() || req.Statement.Is(parse.Calls)) && !s.tx.log.lost})
	if err := s.awaitTurn(ctx, req); err != nil {
		return nil, err
	}
	s.tx.refetch()
	start, err := s.beginStep()
	if err == nil {
		err = s.endStep(ctx, start, s.step(ctx, out))
	}
	if refusal := s.admission.End(); refusal != nil {
		err = refusal
	}
	defer s.tx.endAuxiliary()
	if unconfirmed := s.tx.awaitPending(); unconfirmed != nil && !sqlerr.UnknownOutcome.Is(err) {
		err = unconfirmed
	}
	err = s.tx.rehearse(&req.rehearsed, err)
	if err != nil {
		out.Release()
	}
	if sqlerr.EndsTransaction(err) {
		return nil, err
	}
	if unnoted := s.tx.noteSchemas(err); unnoted != nil {
		if err == nil {
			out.Release()
		}
		return nil, s.tx.unanswerable(unnoted)
	}
	return out.Batch, s.prepareReply(req, out, err)
}

// prepareReply returns a statement's outcome once that may be told: it has been logged for a replay and confirmed, or committed.
// The statement has had its effect, so it is too late for KILL QUERY.
func (s *Local) prepareReply(req *Request, out *output.Buffer, outcome error) error {
	tx, ctx := s.tx, s.process.Context()
	if tx.unwitnessed.question != nil && s.needsWitness(req, outcome) {
		if err := tx.catchUp(ctx); err != nil {
			return err
		}
	}
	if tx.mode().Open() {
		s.retrier.record(req, out, outcome)
		if tx.main != nil {
			tx.main.Idle()
		}
	} else if outcome == nil {
		if unconfirmed := tx.replies.confirmAuxiliary(ctx); unconfirmed != nil {
			return unconfirmed
		}
		return tx.tryCommit() // which confirms the main database
	}
	if outcome != nil && s.saysNothing(outcome) && !s.leftTraces(req) {
		return outcome // it says nothing about the data
	}
	if outcome != nil && tx.showedProvisional && !s.saysNothing(outcome) {
		s.run.Add(rerun.Touched) // it may rest on a variable that holds a provisional read
	}
	if unconfirmed := tx.replies.confirm(ctx, outcome != nil); unconfirmed != nil {
		return tx.unanswerable(unconfirmed)
	}
	return outcome
}

// runsAgain takes the outcome of one turn of Run's loop. Either it puts the session back for another, or it returns the request's outcome.
func (s *Local) runsAgain(ctx context.Context, req *Request, e *entry, err error) (again bool, _ error) {
	if e.enlisted && sqlerr.EndsTransaction(err) {
		if err = s.retrier.cure(e.ctx, &s.retrier.atStatement, err); err == nil {
			return true, nil
		}
	}
	s.leave(e)
	s.tx.releaseDatabase()
	s.locks.Check()
	if !sqlerr.EndsTransaction(err) {
		return false, err
	}
	if main := s.tx.main; main != nil {
		err = main.database.ExplainRefusal(ctx, err)
	}
	s.tx.abort()
	req.Statement, req.Using = e.sent, nil
	// The watcher would do this once the database has closed. Until then the statement
	// would be sent after the database, to a node that knows nothing of the locks.
	if elsewhere := movedTo(err); elsewhere != nil && s.locks.HeldIn(elsewhere.DB) {
		s.Kill()
	}
	if !sqlerr.EndsTransaction(err) {
		return false, err
	}
	err = s.retrier.cure(ctx, &s.retrier.atRequest, err)
	return err == nil, err
}

// leave undoes admit. It is harmless if that has been done.
func (s *Local) leave(e *entry) {
	if e.enlisted {
		if !s.tx.begun() {
			s.tx.abortUnbegun()
		}
		s.retrier.atStatement = retryPoint{}
	}
	if e.endOffer != nil {
		e.endOffer()
	}
	if e.visits {
		s.state.SetCurrentDatabase(e.ownCurrent)
	}
	*e = entry{sent: e.sent}
}

// Bound implements Runner.
func (s *Local) Bound() bool { return s.tx.main != nil }

// Withholds implements Runner.
func (s *Local) Withholds() bool { return s.tx.withheld }

// Confirm implements Runner.
func (s *Local) Confirm() error {
	if !s.tx.withheld {
		return errors.New("the transaction has ended")
	}
	return s.tx.replies.confirmWithheld()
}

// AwaitMemory implements Runner.
func (s *Local) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	if s.tx.main != nil {
		return s.tx.main.AwaitMemory(ctx, wait)
	}
	return wait(ctx)
}

// Close rolls back the open transaction and frees the session's locks on this node.
func (s *Local) Close() {
	s.tx.abort()
	s.tx.releaseDatabase()
	s.admission.Close()
	s.tracker.Close()
	if s.guestOf != nil && (s.locks.KeepsGlobal() || s.locks.KeepsOthers()) {
		s.guestOf.AwaitHangUp()
	}
	s.locks.ReleaseNamed()
	s.locks.ReleaseTables()
	s.memory.Close()
	s.memory.reply.Close()
	s.engine.processes.Remove(s.process)
	s.process.Close()
}

// syncAccount is Engine.Sync, and ends the session if its account does not exist.
func (s *Local) syncAccount(ctx context.Context) error {
	for _, refresh := range []bool{false, true} {
		if refresh { // the node that the client logged in to may have heard of a new account before this one has
			if _, err := s.engine.system.Refresh(ctx); err != nil {
				return err
			}
		}
		if err := s.engine.Sync(ctx); err != nil {
			return err
		}
		s.Principal().Identify()
		if s.Principal().Account() != nil {
			return nil
		}
	}
	s.Kill()
	return accountDropped(s.state.Client().User)
}

func accountDropped(user string) error {
	return sqlerr.AccessDenied.New("Access denied for user '%s': the account has been dropped", user)
}

// timedContext remembers the last result of system.WithStoreTimeout, whose arguments seldom change.
type timedContext struct {
	parent, ctx context.Context
	limit       time.Duration
	shared      *sql.Context // over ctx: see newContext
}

func (t *timedContext) of(parent context.Context, limit time.Duration, template *sql.Context) context.Context {
	if t.parent != parent || t.limit != limit {
		ctx := system.WithStoreTimeout(parent, limit)
		*t = timedContext{parent, ctx, limit, template.WithContext(ctx)}
	}
	return t.ctx
}

// newContext gives a client's statements the same one in turn, but for those whose work may outlast them.
func (s *Local) newContext(ctx context.Context, req *Request) *sql.Context {
	c := s.timed.shared
	if ctx != s.timed.ctx || req.Statement.Is(parse.CommitsItself) {
		c = s.template.WithContext(ctx)
	}
	c.ApplyOpts(sql.WithQuery(req.Statement.Text))
	c.SetQueryTime(req.time)
	return c
}
