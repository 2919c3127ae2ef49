package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/readonly"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Conn is what a session needs of its client's connection. The zero Conn suits
// a session inside this process.
type Conn struct {
	ID      uint32
	Address string
	// Account is the one whose password the client gave. If it is zero, the client's name and address choose one.
	Account account.Identity
	// Close hangs up. It may be called from any goroutine.
	Close func()
	// AwaitHangUp is for a client of another node. It returns once that node must know that the session has ended.
	AwaitHangUp func()
	// Overtaken is for such a client too. It reports whether an interruption arrived ahead of the running statement.
	Overtaken func() bool
	// Arrival, if it is not nil, returns that of the running statement. Statements that were sent together then share a trip to the store.
	Arrival func() *clock.Question
	// Pipelines reports whether the client may have sent another command, without waiting for the running one's reply.
	Pipelines func() bool
	// ReadFile asks the client for a file, for LOAD DATA LOCAL.
	ReadFile func(name string) (io.ReadCloser, error)
	// Collation is the one that the client named as it logged in, if any: see variable.LoginCollation.
	Collation sql.CollationID
	// Program and Library are what the client called itself and its connector as it logged in, if anything.
	Program, Library string
	// TLS is nil unless the connection is encrypted.
	TLS *tls.ConnectionState
}

// ClientInteractive is the capability of a client that a person types into. The library has no name for it.
const ClientInteractive = 1 << 10

// Result is what a statement returns, or one batch of that.
type Result = output.Result

// Session is one client's state. It takes each statement from its text to its reply, and answers the
// interfaces through which other packages reach it. The work is done by its parts. Each part uses only
// those listed before it, except that a replay and a procedure call back to run a statement.
//
// Only Interrupt, Kill, CheckTimeouts and RunningSince may be called while another goroutine is using it.
type Session struct {
	*sql.BaseSession
	core
	conn     Conn
	template *sql.Context // is copied, as sql.NewContext takes a global lock
	timed    timedContext
	out      output.Buffer // of the client's running statement

	// Its transaction.
	meter      *statementMeter
	hotRows    *hotRowPolicy
	tx         *txnManager
	retrier    *retrier
	parser     *planner.Parser
	databases  *locator
	locks      *lockHost
	boundaries *boundaries

	// Its statements, by kind.
	prepared     *preparedStatements
	planner      *planner.Planner
	queries      *queryRunner
	setter       *setter
	routines     *routineHost
	definitions  *definitionHost
	descriptions *descriptionHost
	admin        *administrator

	pin      feed.Pin
	router   router
	guards   conn.State
	underway workUnderway
	held     heldReplies

	ranAsWrite bool
	courier    *clock.Courier // the clock of its client's node, if that may stand in for a witness
	pingedAt   time.Time      // by its client's node: see backdated.go
}

// core is what all of a session's parts share: who the client is, what it uses, and the request that is running.
type core struct {
	engine    *Engine
	origin    rpc.ID // the node that its client is connected to, if that is another
	state     *sql.BaseSession
	process   *process.Process
	access    *privilege.Checker
	modes     *readonly.Guard
	memory    *memoryAccount
	vars      *variable.Set
	admission *quota.Seat
	tracker   *workTracker
	waits     *storeWaits
	reads     *readObserver
	run       *execution
	warnings  output.Warnings
	released  bool              // see Session.Released
	dumpTool  describe.DumpTool // see dump.go
	arrival   *clock.Question   // of the running request: see witness.go
	lastThaw  clock.Instant     // that its locks have been checked against

	// callOpensNothing says that the last statement was a CALL that failed, and would have left no transaction open anyway.
	callOpensNothing bool
}

var _ storage.Session = (*Session)(nil)

func sessionOf(ctx *sql.Context) *Session { return ctx.Session.(*Session) }

// NewSession starts a session for a client that has proved who it is.
func (e *Engine) NewSession(client sql.Client, conn Conn) *Session {
	return e.newSession(client, conn, "")
}

// Close rolls back the open transaction and frees the session's locks.
func (s *Session) Close() {
	s.tx.abort()
	s.tx.releaseDatabase()
	s.router.remote.close()
	s.router.parked.close()
	s.admission.Close()
	s.tracker.Close()
	if s.conn.AwaitHangUp != nil && (s.locks.KeepsGlobal() || s.locks.KeepsOthers()) {
		s.conn.AwaitHangUp()
	}
	s.locks.ReleaseNamed()
	s.locks.ReleaseTables()
	s.memory.Close()
	s.memory.reply.Close()
	s.engine.processes.Remove(s.process)
	s.process.Close()
}

// Reset is Close for a client that stays connected, and so may count on its locks being free on other nodes too.
func (s *Session) Reset() {
	s.router.release(&s.router.remote)
	s.router.release(&s.router.parked)
	s.Close()
}

// Principal returns the account that the session has logged in as.
func (s *Session) Principal() *account.Principal { return s.process.Principal }

// Autocommit reports the value of @@autocommit.
func (s *Session) Autocommit() bool { return s.vars.Autocommit }

// InTransaction reports whether a transaction is open, and if it is read-only. One that has only
// read a schema counts, since a driver sends no COMMIT otherwise, and the next transaction would inherit the read.
func (s *Session) InTransaction() (open, readOnly bool) {
	return s.tx.mode.Open() || len(s.tx.schemas) > 0 || s.tx.mode == txnmode.Lost, s.tx.mode.Open() && s.tx.mode.ReadOnly()
}

// Released reports whether the client is to be disconnected after the reply. It has
// asked for that with COMMIT RELEASE, or has lost the locks of LOCK TABLES ... READ LOCAL, or is a dump tool that would ignore the error.
func (s *Session) Released() bool { return s.released }

// ParserOptions returns the part of @@sql_mode that affects parsing.
func (s *Session) ParserOptions() sqlparser.ParserOptions { return s.vars.Parser }

// Encoding returns how the client's text is read. Parse and Prepare see to that themselves.
func (s *Session) Encoding() variable.Encoding { return s.vars.Encoding }

// Parse returns the first statement of text, ready for Execute. If several are
// allowed, it also returns the rest.
func (s *Session) Parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	err = s.tracker.parsing(text, func() (err error) {
		st, args, rest, err = s.parser.Parse(text, several)
		return err
	})
	if err != nil {
		s.noteUnparsed(err)
	}
	return st, args, rest, err
}

// noteUnparsed does for a statement that did not parse what serve does for any other that fails.
func (s *Session) noteUnparsed(err error) {
	s.ClearWarnings()
	s.noteError(err)
	s.router.noteLocalChange()
}

// Prepare parses a statement that may have placeholders. It will run in the database that is current now.
func (s *Session) Prepare(text string) (st *parse.Statement, err error) {
	err = s.tracker.parsing(text, func() (err error) {
		st, err = s.parser.Prepare(text)
		return err
	})
	if err != nil {
		s.noteUnparsed(err)
		return nil, err
	}
	return s.parser.Cache.Statements.Placed(st, s.GetCurrentDatabase(), s.vars.Collation()), nil
}

// Query runs one statement and returns all its rows.
func (s *Session) Query(text string) (*Result, error) {
	defer s.FinishStatement()
	st, args, _, err := s.Parse(text, false)
	if err != nil {
		return nil, err
	}
	return s.Execute(st, args, nil)
}

// Execute runs a statement. Whatever it returns, errors included, may be told to
// the client: an autocommit statement has committed, and the lease has been checked.
//
// If stream is not nil, a long result goes to it in batches, each as safe to
// tell, and only the last is returned.
func (s *Session) Execute(st *parse.Statement, args []sqltypes.Value, stream func(*Result) error) (*Result, error) {
	return s.serve(&request{Input: planner.Input{Statement: st, Args: args}}, stream)
}

// Use makes a database the current one.
func (s *Session) Use(name string) error {
	_, err := s.Execute(parse.Use(name), nil, nil)
	return err
}

func (s *Session) serve(req *request, stream func(*Result) error) (*Result, error) {
	s.noteArrival(req)
	req.time = s.engine.now()
	s.held.begin(req)
	s.ranAsWrite, s.callOpensNothing = s.prepared.named(req.Statement).Is(parse.Writes|parse.Calls), false
	ctx := s.process.BeginStatement(s.prepared.named(req.Statement), s.GetCurrentDatabase())
	defer func() { s.process.EndStatement(s.GetCurrentDatabase()) }()
	if s.conn.Overtaken != nil && s.conn.Overtaken() {
		s.Interrupt()
	}

	if !req.Describe {
		s.process.Counters.CountStatement(req.Statement.AST)
	}
	if !s.process.Forwarded { // another node may not have seen the statement before
		req.counts = s.warnings.Count()
	}
	if req.Statement.KeepsWarnings() {
		s.ClearWarningCount()
	} else {
		s.ClearWarnings()
	}
	trails, before := !s.process.Forwarded && s.TrailsCommit(req.Statement), s.tx.lastCommit
	req.spared = s.continuesWork(req) || req.spared
	sent, stream := req.Statement, s.tracker.asWait(stream)
	result, err := s.runGuarded(ctx, req, stream)
	if err == errMustWrite && !s.process.Forwarded {
		result, err = s.runAsWrite(ctx, req, sent, stream)
	}
	s.underway.committed = trails || s.tx.lastCommit != before
	if trails {
		err = behindCommit(err)
	}
	if err != nil && !goesOn(err) {
		s.noteError(err)
	}
	if !s.process.Forwarded && !req.Describe {
		s.noteAnswer(s.prepared.named(sent), err)
	}
	return result, err
}

// goesOn reports whether the client's node answers an error by sending the statement again.
func goesOn(err error) bool {
	_, moved := err.(*base.Elsewhere)
	return moved || err == errMustWrite
}

// runGuarded runs a request as a read lock, a dump, held replies and a lost transaction allow.
func (s *Session) runGuarded(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if (s.pin != feed.Unpinned || feed.AsksForPin(req.Statement)) && !s.process.Forwarded && !req.Describe {
		if err := s.applyPin(req); err != nil {
			return nil, err
		}
	}
	run := (*Session).runIfAllowed
	if s.dumping() && !s.process.Forwarded {
		run = (*Session).runForDump
	}
	if s.held.any || req.followedByAnother && !s.dumping() {
		run = (*Session).runHolding
	}
	return run(s, ctx, req, stream)
}

// runAnywhere runs a request wherever its database is, and sees to it that its error is true of all that it did.
func (s *Session) runAnywhere(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if err := s.admit(s.GetCurrentDatabase()); err != nil && s.tx.main == nil && !s.router.inRemoteTransaction() {
		return nil, err
	}
	before := s.tx.lastCommit
	result, err := s.router.route(ctx, req, stream)
	if req.Created && ctx.Err() != nil && sqlerr.Interrupted.Is(err) { // too late, so the new database still gets its collation
		result, err = s.router.route(s.process.Context(), req, stream)
	}
	if ctx.Err() != nil && sqlerr.Interrupted.Is(err) {
		err = context.Cause(ctx)
	}
	if err != nil && !goesOn(err) && (s.tx.lastCommit != before || req.Created) {
		return nil, s.admitCommit(req, err)
	}
	return result, err
}

// admitCommit returns the error of a request that has committed something. A procedure said COMMIT, DDL committed
// what preceded it, or a database was made but not given its collation. To run that again would do it twice.
func (s *Session) admitCommit(req *request, err error) error {
	switch {
	case sqlerr.UnknownOutcome.Is(err):
	case sqlerr.EndsTransaction(err), req.Created:
		return partlyCommitted("was", err)
	case sqlerr.Interrupted.Is(err):
		return sqlerr.Interrupted.New("%s, but what it had committed stays committed, such as the transaction before it", sqlerr.Translate(err).Message)
	case s.IsCall(req.Statement) && (claimsNoEffect(err) || sqlerr.Suspended.Is(err)):
		s.router.abort(err)
		return partlyCommitted("was", err)
	}
	return err
}

// Warn implements sql.Session.
func (s *Session) Warn(w *sql.Warning) {
	if w.Level != "Note" || s.wantsNotes() {
		s.warnings.Add(w)
	}
}

func (s *Session) wantsNotes() bool {
	wanted, _ := s.vars.GetSystem(s.template, "sql_notes")
	return wanted != int8(0)
}

// ReportedWarnings returns the count of warnings for a reply, which has 16 bits for it.
func (s *Session) ReportedWarnings() uint16 {
	return uint16(min(expr.WarningsGiven(s), math.MaxUint16))
}

// noteError leaves what ROW_COUNT() and SHOW WARNINGS tell of a statement that has failed.
func (s *Session) noteError(err error) {
	s.GetLastQueryInfo().RowCount.Store(-1)
	s.warnings.AddError(err)
}

// admit counts the session against a database's limits.
func (s *Session) admit(database string) error {
	folded := system.Fold(database)
	s.memory.workFor(s.process.Client, folded)
	if err := s.admission.Move(folded); err != nil {
		return sqlerr.DatabaseBusy.New("Database '%s' has %v; close some, or try again later", database, err)
	}
	return nil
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

// mereOK is every session's reply to BEGIN, COMMIT and their like. It must not be changed.
var mereOK Result

func (s *Session) dispatch(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	ctx = s.timed.of(ctx, s.vars.StoreTimeout, s.template)
	if execute, ok := req.Statement.AST.(*sqlparser.Execute); ok && !req.Describe {
		if err := s.prepared.resolveExecute(req, execute); err != nil {
			return nil, err
		}
	}
	s.run.statement = req.Statement
	defer s.prepared.enter(req.Statement)()
	if err := cmp.Or(req.Statement.Misleading, refuseIgnoredClauses(req.Statement), s.parser.RefuseOtherEncodings(&req.Input), s.refuseOutsideStaging(req)); err != nil {
		return nil, err
	}
	// A transaction's statements were each checked. If it wrote, tryCommit checks its database's name and its account.
	if _, ends := req.Statement.AST.(*parse.End); !ends && !setsOnlyConstants(req.Statement) {
		if err := s.allowForFreezes(ctx, req); err != nil {
			return nil, err
		} else if err := s.syncAccount(ctx); err != nil {
			return nil, err
		}
		req.time = s.engine.now() // which a witness may have put forward over a freeze
	}
	if req.Statement.Is(parse.CommitsItself) { // perhaps to the system database
		var endOffer func()
		ctx, endOffer = s.locks.Offer(ctx)
		defer endOffer()
	}
	if command, ok := s.admin.command(req); ok {
		return s.admin.runCommand(s.newContext(ctx, req), req, command)
	}
	if req.Statement.Kind == parse.Control {
		if err := s.access.Guard(req.Statement, func() error { return s.control(s.newContext(ctx, req), req.Statement) }); err != nil {
			return nil, err
		}
		s.GetLastQueryInfo().RowCount.Store(0)
		return &mereOK, nil
	}
	ctx, err := s.modes.GuardSystem(ctx, req.Statement)
	if err != nil {
		return nil, err
	}
	result, err := s.transact(ctx, req, stream)
	if err == nil && req.Wanted != nil {
		result = withPlaceholders(s.template, result, req.Wanted)
	}
	return result, err
}

// syncAccount is Engine.Sync, and ends the session if its account does not exist.
func (s *Session) syncAccount(ctx context.Context) error {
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
	return accountDropped(s.Client().User)
}

func accountDropped(user string) error {
	return sqlerr.AccessDenied.New("Access denied for user '%s': the account has been dropped", user)
}

// newContext gives a client's statements the same one in turn, but for those whose work may outlast them.
func (s *Session) newContext(ctx context.Context, req *request) *sql.Context {
	c := s.timed.shared
	if ctx != s.timed.ctx || req.Statement.Is(parse.CommitsItself) {
		c = s.template.WithContext(ctx)
	}
	c.ApplyOpts(sql.WithQuery(req.Statement.Text))
	c.SetQueryTime(req.time)
	return c
}
