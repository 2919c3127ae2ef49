package run

import (
	"crypto/tls"
	"io"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/prefetch"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/readonly"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
)

// ClientInteractive is the capability of a client that a person types into. The library has no name for it.
const ClientInteractive = 1 << 10

// Conn is what a session needs of its client's connection. The zero Conn suits
// a session inside this process.
type Conn struct {
	ID      uint32
	Address string
	// Account is the one whose password the client gave. If it is zero, the client's name and address choose one.
	Account account.Identity
	// Close hangs up. It may be called from any goroutine.
	Close func()
	// Overtaken, if it is not nil, reports whether an interruption arrived ahead of the running statement.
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
	// Busy, unless it is nil, lists the memory that each command uses. The session adds its own.
	Busy *prefetch.List
	// TLS is nil unless the connection is encrypted.
	TLS *tls.ConnectionState
}

// Session is one client's state on one node: its account, its settings and its memory. It has the methods
// that any user of a session may call, none of which runs a statement.
//
// Only Interrupt, Kill, CheckTimeouts and RunningSince may be called while another goroutine is using it.
type Session struct {
	core
	conn     Conn
	template *sql.Context // is copied, as sql.NewContext takes a global lock
	tx       *txnManager
	parser   *planner.Parser
	prepared *preparedStatements

	counted        bool // against a database's limits
	countedAgainst string
}

// host is the session as the packages below see it, through sql.Context. It answers the interfaces by which they call back.
type host struct {
	*sql.BaseSession
	*Local
}

// core is what all of a session's parts share: who the client is, what it uses, and the request that is running.
type core struct {
	engine    *Engine
	busy      *prefetch.List // Conn.Busy, and never nil
	origin    rpc.ID         // the node that its client is connected to, if that is another
	state     *sql.BaseSession
	process   *process.Process
	access    *privilege.Checker
	modes     *readonly.Guard
	memory    *memoryAccount
	vars      *variable.Set
	admission *quota.Seat
	bearer    ticket.Bearer
	ticket    ticket.Ticket // of the open transaction, between its requests
	tracker   *workTracker
	waits     *storeWaits
	reads     *readObserver
	run       *execution
	warnings  output.Warnings
	released  bool              // see Session.Released
	dumpTool  describe.DumpTool // see dump.go
	arrival   *clock.Question   // of the running request: see witness.go
	lastThaw  clock.Instant     // that its locks have been checked against
}

var _ storage.Session = (*host)(nil)

func sessionOf(ctx *sql.Context) *host { return ctx.Session.(*host) }

// Principal returns the account that the session has logged in as.
func (s *Session) Principal() *account.Principal { return s.process.Principal }

// Autocommit reports the value of @@autocommit.
func (s *Session) Autocommit() bool { return s.vars.Autocommit }

// InTransaction reports whether a transaction is open, and if it is read-only. One that has only
// read a schema counts, since a driver sends no COMMIT otherwise, and the next transaction would inherit the read.
func (s *Session) InTransaction() (open, readOnly bool) {
	return s.tx.mode().Open() || len(s.tx.schemas) > 0, s.tx.mode().Open() && s.tx.mode().ReadOnly()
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
	return s.parser.Cache.Statements.Placed(st, s.state.GetCurrentDatabase(), s.vars.Collation()), nil
}

// Warn implements sql.Session.
func (s *host) Warn(w *sql.Warning) {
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
	return uint16(min(expr.WarningsGiven(s.state), math.MaxUint16))
}

// noteUnparsed does for a statement that did not parse what the end of a request does for any other that fails.
func (s *Session) noteUnparsed(err error) {
	s.state.ClearWarnings()
	s.NoteError(err)
}

// NoteError leaves what ROW_COUNT() and SHOW WARNINGS tell of a statement that has failed.
func (s *Session) NoteError(err error) {
	if err != nil && !goesOn(err) {
		s.state.GetLastQueryInfo().RowCount.Store(-1)
		s.warnings.AddError(err)
	}
}

// countAgainst counts the session against a database's limits.
func (s *Session) countAgainst(database string) error {
	if s.counted && s.countedAgainst == database {
		return nil
	}
	s.counted = false
	folded := system.Fold(database)
	s.memory.workFor(s.process.Client, folded)
	err := s.admission.Move(folded)
	if err != nil && s.access.HasGlobal(s.template, sql.PrivilegeType_Super) {
		err = s.admission.MoveToReserve(folded)
	}
	if err != nil {
		return sqlerr.DatabaseBusy.New("Database '%s' has %v; close some, or try again later", database, err)
	}
	s.counted, s.countedAgainst = true, database
	return nil
}

// Engine returns the session's.
func (s *Session) Engine() *Engine { return s.engine }

// ID returns that of the client's connection.
func (s *Session) ID() uint32 { return s.conn.ID }

// Conn returns the client's connection.
func (s *Session) Conn() *Conn { return &s.conn }

// Process returns the session's entry in the process list.
func (s *Session) Process() *process.Process { return s.process }

// Variables returns the session's variables, settings and statements from PREPARE.
func (s *Session) Variables() *variable.Set { return s.vars }

// Library returns the session as go-mysql-server knows it, with the warnings and ROW_COUNT().
func (s *Session) Library() sql.Session { return s.template.Session }

// CurrentDatabase returns the name of the current database, or "".
func (s *Session) CurrentDatabase() string { return s.state.GetCurrentDatabase() }

// Named returns the statement that an EXECUTE names, if there is one, and otherwise st.
func (s *Session) Named(st *parse.Statement) *parse.Statement { return s.prepared.named(st) }

// IsBuiltIn reports whether a function is not a stored one.
func (s *Session) IsBuiltIn(name string) bool { return bind.IsBuiltIn(s.template, name) }

// Release has the client disconnected after the reply.
func (s *Session) Release() { s.released = true }

// Identity says who the client is, to another node.
func (s *Session) Identity() forward.Identity {
	return forward.Identity{Client: s.process.Client, Account: s.Principal().Identity(), Connection: s.process.ID, Address: s.process.Address}
}
