package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/readonly"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Conn is what a session needs of its client's connection. The zero Conn suits
// a session inside this process.
type Conn struct {
	ID      uint32
	Address string
	// Close hangs up. It may be called from any goroutine.
	Close func()
	// ReadFile asks the client for a file, for LOAD DATA LOCAL.
	ReadFile func(name string) (io.ReadCloser, error)
	// Collation is the one that the client named as it logged in, if any.
	Collation sql.CollationID
	// TLS is nil unless the connection is encrypted.
	TLS *tls.ConnectionState
}

// Session is one client's state. Only Interrupt, Kill, CheckTimeouts and RunningSince
// may be called while another goroutine is using it.
type Session struct {
	*sql.BaseSession
	engine   *Engine
	conn     Conn
	template *sql.Context // copied for each statement, as sql.NewContext takes a global lock
	process  *process.Process
	access   *privilege.Checker
	vars     *variable.Set
	readOnly *readonly.Guard
	memory   *workmem.Account
	kept     kept
	reads    readObserver
	// onWrites is affordWrites, bound once and not for each transaction.
	onWrites func(context.Context, int64) error

	tx           transaction
	run          execution
	nextReadOnly *bool // from SET TRANSACTION, for the next transaction alone
	lastCommit   base.Commit
	replayFailed bool // since then
	released     bool
	namedLocks   *namedlock.Holder
	admission    *quota.Seat
	client       txn.Client
	lastOpened   *storage.Database // by the running statement

	meter callMeter

	// These matter only in a cluster.
	origin  rpc.ID // the node that its client is connected to, if that is another
	router  router
	locking locking
	tracker *suspension.Tracker
}

var _ storage.Session = (*Session)(nil)

func sessionOf(ctx *sql.Context) *Session { return ctx.Session.(*Session) }

// NewSession starts a session for a client that has proved who it is.
func (e *Engine) NewSession(client sql.Client, conn Conn) *Session {
	return e.newSession(client, conn, "")
}

// newSession takes the node that the client is connected to, if that is another.
func (e *Engine) newSession(client sql.Client, conn Conn, origin rpc.ID) *Session {
	if conn.ID == 0 {
		conn.ID = e.NewConnectionID()
	}
	s := &Session{
		BaseSession: sql.NewBaseSessionWithClientServer("", client, conn.ID),
		engine:      e,
		conn:        conn,
		origin:      origin,
		admission:   e.shares.NewSeat(),
	}
	s.router.local = s
	s.process = process.New(process.Connection{ID: conn.ID, Address: conn.Address, Client: client, Forwarded: origin != ""}, conn.Close)
	s.access = privilege.NewChecker(e.grants, client)
	s.memory, s.onWrites = e.workMemory.NewAccount(func(again bool) { s.process.Evict(e.log, again) }), s.affordWrites
	s.template = sql.NewContext(s.process.Context(),
		sql.WithSession(s),
		sql.WithMemoryManager(e.memory),
		sql.WithProcessList(processList{viewer: s}),
		sql.WithServices(sql.Services{LoadInfile: conn.ReadFile}))
	s.vars = variable.NewSet(variable.Config{Base: s.BaseSession, Context: s.template, Memory: s.memory, Exported: e.cluster.Peers != nil, OnChange: s.settingsChanged})
	s.vars.Start(conn.Collation)
	s.readOnly = readonly.NewGuard(e.system, e.log, func() bool { return s.access.HasGlobal(s.template, sql.PrivilegeType_Super) })
	s.startTracking()
	s.namedLocks = e.namedLocks.NewHolder(conn.ID, s.memory, s.tracker)
	e.processes.Add(s.process)
	return s
}

// Close rolls back the open transaction and frees the session's locks.
func (s *Session) Close() {
	s.abort()
	s.router.closeLink()
	s.admission.Close()
	s.tracker.Close()
	s.namedLocks.ReleaseAll()
	s.releaseTables()
	s.watchLocks()
	s.memory.Close()
	s.engine.processes.Remove(s.process)
	s.process.Close()
}

// Autocommit reports the value of @@autocommit.
func (s *Session) Autocommit() bool { return s.vars.Autocommit }

// InTransaction reports whether a transaction is open, and if it is read-only.
func (s *Session) InTransaction() (open, readOnly bool) {
	return s.tx.open, s.tx.open && s.tx.readOnly && !s.tx.upgradable
}

// Released reports whether the client has asked, with COMMIT RELEASE, to be
// disconnected after the reply.
func (s *Session) Released() bool { return s.released }

// ParserOptions returns the part of @@sql_mode that affects parsing.
func (s *Session) ParserOptions() sqlparser.ParserOptions { return s.vars.Parser }

// Parse returns the first statement of text, ready for Execute. If several are
// allowed, it also returns the rest.
func (s *Session) Parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	err = s.parsing(text, func() (err error) {
		st, args, rest, err = s.parse(text, several)
		return err
	})
	if err != nil {
		s.ClearWarnings()
		s.noteError(err)
	}
	return st, args, rest, err
}

func (s *Session) parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	if st, rest := parse.Abridge(text, s.ParserOptions()); st != nil && (several || rest == "") {
		return st, nil, rest, nil
	}
	if st, args = s.engine.statements.Match(text, s.ParserOptions()); st != nil {
		return st, args, "", nil
	}
	if err := s.affordParsing(s.process.Context(), text); err != nil {
		return nil, nil, "", err
	}
	if several {
		st, rest, err = parse.Parse(text, s.ParserOptions())
	} else {
		st, err = parse.ParseOne(text, s.ParserOptions())
	}
	return st, nil, rest, err
}

// Prepare parses a statement that may have placeholders.
func (s *Session) Prepare(text string) (st *parse.Statement, err error) {
	err = s.parsing(text, func() (err error) {
		if err = s.affordParsing(s.process.Context(), text); err == nil {
			st, err = s.engine.statements.Prepare(text, s.ParserOptions())
		}
		return err
	})
	return st, err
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
	return s.serve(&request{statement: st, args: args}, stream)
}

// Describe returns the columns that a statement would return, without running it.
func (s *Session) Describe(st *parse.Statement) ([]*querypb.Field, error) {
	if st.Kind != parse.Read && st.Kind != parse.Write {
		return nil, nil
	}
	result, err := s.serve(&request{statement: st, describe: true}, nil)
	if err != nil {
		return nil, err
	}
	return result.Wire.Fields, nil
}

// Use makes a database the current one.
func (s *Session) Use(name string) error {
	_, err := s.Execute(parse.Use(name), nil, nil)
	return err
}

func (s *Session) serve(req *request, stream func(*Result) error) (*Result, error) {
	req.time = s.engine.now()
	ctx := s.process.BeginStatement(req.statement, s.GetCurrentDatabase())
	defer func() { s.process.EndStatement(s.GetCurrentDatabase()) }()

	if !req.describe {
		s.process.Counters.CountStatement(req.statement.AST)
	}
	if req.statement.KeepsWarnings() {
		s.ClearWarningCount()
	} else {
		s.ClearWarnings()
	}
	if err := s.admit(s.GetCurrentDatabase()); err != nil && s.tx.main == nil && !s.router.inRemoteTransaction() {
		return nil, err
	}
	before := s.lastCommit
	result, err := s.router.route(ctx, req, s.asWait(stream))
	if ctx.Err() != nil && sqlerr.Interrupted.Is(err) {
		err = context.Cause(ctx)
	}
	_, goesOn := err.(*base.Elsewhere) // the node that forwarded it will send it on
	failed := !goesOn && sqlerr.EndsTransaction(err) && !sqlerr.UnknownOutcome.Is(err)
	if failed && rerun.Decide(rerun.Facts{Committed: s.lastCommit != before || req.Created}) == rerun.FailInDoubt {
		// A procedure said COMMIT, DDL committed what preceded it, or a database was made but not
		// given its collation. To run that again would do it twice.
		err = sqlerr.UnknownOutcome.New("An earlier part of this work was committed; check before running it again (the rest: %s)", sqlerr.Translate(err).Message)
	}
	if err != nil && !goesOn {
		s.noteError(err)
	}
	return result, err
}

// noteError keeps a statement's error for SHOW WARNINGS, unless the node that it was forwarded to has.
func (s *Session) noteError(err error) {
	told := sqlerr.Translate(err)
	if earlier := s.Warnings(); len(earlier) == 0 || earlier[0].Level != "Error" || earlier[0].Code != told.Num {
		s.Warn(&sql.Warning{Level: "Error", Code: told.Num, Message: told.Message})
	}
}

// admit counts the session against a database's limits.
func (s *Session) admit(database string) error {
	if err := s.admission.Move(system.Fold(database)); err != nil {
		return sqlerr.DatabaseBusy.New("Database '%s' has %v; close some, or try again later", database, err)
	}
	return nil
}

// ReserveMemory waits until the current database's share of memory has room for a large statement.
func (s *Session) ReserveMemory(ctx context.Context, bytes int64) (release func(), _ error) {
	if release := s.admission.TryBorrow(bytes); release != nil {
		return release, nil
	}
	defer base.Stall(ctx)()
	return s.admission.Borrow(ctx, bytes)
}

// AwaitMemory calls wait, which gets memory for the next statement. If that
// stalls, the open transaction does not keep others waiting for its rows.
func (s *Session) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	if s.tx.main == nil {
		return wait(ctx)
	}
	return s.tx.main.AwaitMemory(ctx, wait)
}

func (s *Session) dispatch(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if execute, ok := req.statement.AST.(*sqlparser.Execute); ok && !req.describe {
		if err := s.resolveExecute(req, execute); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(refuseIgnoredClauses(req.statement), s.refuseOtherEncodings(req)); err != nil {
		return nil, err
	}
	// A transaction's statements were each checked. If it wrote, tryCommit checks its database's name.
	if _, ends := req.statement.AST.(*parse.End); !ends {
		if err := s.engine.Sync(ctx); err != nil {
			return nil, err
		}
	}
	if command, ok := s.command(req); ok {
		return s.runCommand(s.newContext(ctx, req), req, command)
	}
	if req.statement.Kind == parse.Control {
		s.beginExecution(execution{request: req, statement: req.statement})
		if err := s.control(s.newContext(ctx, req), req.statement); err != nil {
			return nil, err
		}
		s.GetLastQueryInfo().RowCount.Store(0)
		return &Result{}, nil
	}
	ctx, err := s.readOnly.GuardSystem(ctx, req.statement)
	if err != nil {
		return nil, err
	}
	return s.transact(ctx, req, stream)
}

func (s *Session) newContext(ctx context.Context, req *request) *sql.Context {
	c := s.template.WithContext(ctx)
	c.ApplyOpts(sql.WithQuery(req.statement.Text))
	c.SetQueryTime(req.time)
	return c
}
