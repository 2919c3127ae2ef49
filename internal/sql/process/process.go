// Package process is MySQL's process list: the part of each session that other goroutines may look at and
// interrupt, and the counters behind SHOW STATUS. It replaces go-mysql-server's list, whose one mutex
// every statement took.
//
// Invariants:
//   - A statement locks and counts only in its own Process. Whoever wants a total adds the processes up.
//   - No total of a counter ever falls, even while a session is closing.
package process

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Connection says whose a process is.
type Connection struct {
	ID        uint32
	Address   string
	Client    sql.Client
	Principal *account.Principal
	Forwarded bool // its client is connected to another node
}

// Process is one session, as others see it. Any goroutine may call its methods.
type Process struct {
	Connection
	Label    lock.Label // stands for the session in every search for a deadlock
	Counters Counters

	hangUp  func() // nil for a session that has no connection
	life    context.Context
	end     context.CancelFunc
	removed bool // guarded by List.mu

	mu        sync.Mutex
	running   context.Context // shared by statements until one is interrupted
	cancel    context.CancelCauseFunc
	statement *parse.Statement // nil when idle
	database  string
	since     time.Time
	lastSent  time.Time // when it last sent rows ahead of a reply
	timeouts  Timeouts
	remote    Remote // nil unless the running statement has been forwarded
	killed    bool   // by KILL, which has dealt with remote

	// These are of its latest statement that used a database.
	latestIn    base.DatabaseID
	latestShape string
	latestBegan time.Time
}

// New returns an idle process. hangUp closes its client's connection, and may be nil.
func New(conn Connection, hangUp func()) *Process {
	p := &Process{Connection: conn, Label: lock.NewLabel(conn.ID), hangUp: hangUp, since: time.Now()}
	p.life, p.end = context.WithCancel(context.Background())
	p.running, p.cancel = base.Interruptible(p.life)
	return p
}

// Context ends when the session is killed or closed. KILL QUERY does not end it.
func (p *Process) Context() context.Context { return p.life }

// Close ends the Context, without hanging up.
func (p *Process) Close() { p.end() }

// Connected reports whether the session has a client outside this program.
func (p *Process) Connected() bool { return p.hangUp != nil }

// SameAccount reports whether two sessions logged in as the same user from the same host.
func (p *Process) SameAccount(other *Process) bool {
	return p.Client.User == other.Client.User && p.Client.Address == other.Client.Address
}

// StatementBegan returns the time of the last BeginStatement. It takes no lock, so only the session's own goroutine may call it.
func (p *Process) StatementBegan() time.Time { return p.since }

// Timeouts are how long a client and its statements may take.
type Timeouts struct {
	Idle  time.Duration // @@wait_timeout, to send a command
	Write time.Duration // @@net_write_timeout, to take the next piece of a reply
	Query time.Duration // @@max_execution_time, or zero
}

// SetTimeouts changes what CheckTimeouts enforces and returns.
func (p *Process) SetTimeouts(t Timeouts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timeouts = t
}

// CheckTimeouts interrupts a SELECT that is past its hint or @@max_execution_time, and returns the
// timeouts that are the caller's to enforce.
func (p *Process) CheckTimeouts() Timeouts {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.statement == nil {
		return p.timeouts
	}
	if limit := cmp.Or(p.statement.Hints.TimeLimit, p.timeouts.Query); limit > 0 && time.Since(p.since) > limit {
		if _, selects := p.statement.AST.(sqlparser.SelectStatement); selects {
			p.cancel(sqlerr.TimedOut.New("Query execution was interrupted, maximum statement execution time exceeded"))
		}
	}
	return p.timeouts
}

// BeginStatement returns the context that Interrupt and Kill cancel.
func (p *Process) BeginStatement(st *parse.Statement, database string) context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running.Err() != nil {
		p.running, p.cancel = base.Interruptible(p.life)
	}
	p.statement, p.database, p.since = st, database, time.Now()
	return p.running
}

// EndStatement takes the current database, which the statement may have changed.
func (p *Process) EndStatement(database string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.statement, p.database = nil, database
}

// NoteRowsSent records that the running statement has sent rows ahead of its reply.
func (p *Process) NoteRowsSent() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastSent = time.Now()
}

// silentSince returns since when a statement, not yet interrupted, has sent nothing.
func (p *Process) silentSince() (since time.Time, running bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if since = p.since; p.lastSent.After(since) {
		since = p.lastSent
	}
	return since, p.statement != nil && p.running.Err() == nil
}

// Interrupt fails the running statement, if there is one, with cause unless that is nil.
func (p *Process) Interrupt(cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cancel(cause)
}

// Remote interrupts a statement on the node that it has been forwarded to, or kills its session there. It returns once
// that node knows, or has failed to answer. Its error says that the statement may still commit.
type Remote func(kill bool) error

// SetRemote comes before a statement is forwarded, and takes nil after the reply. It returns false if the statement must not be sent.
func (p *Process) SetRemote(remote Remote) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remote = remote
	return !p.killed
}

// Cancel is Interrupt, or Kill, for the KILL statement. Its caller may go on to free a lock that the
// running statement waits for, so Cancel also waits until the node that runs that statement knows.
func (p *Process) Cancel(connection bool) error {
	p.mu.Lock()
	remote := p.remote
	p.killed = p.killed || connection
	if !connection {
		p.cancel(nil)
	}
	p.mu.Unlock()
	if connection {
		p.Kill()
	}
	if remote == nil {
		return nil
	}
	return remote(connection)
}

// Kill fails the running statement and all later ones, and hangs up.
func (p *Process) Kill() {
	// In this order, or the statement might be in time to answer "interrupted",
	// which tells a client that its transaction is still open.
	if p.hangUp != nil {
		p.hangUp()
	}
	p.end()
}

// RunningSince returns when the running statement began, if there is one.
func (p *Process) RunningSince() (since time.Time, running bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.since, p.statement != nil
}

// Evict fails the running statement, to free its memory. With none to fail, or if that has not
// helped, only hanging up frees the memory.
func (p *Process) Evict(log *slog.Logger, again bool) {
	_, running := p.RunningSince()
	log.Warn("out of working memory", "connection", p.ID, "user", p.Client.User, "disconnected", again || !running)
	if running && !again {
		p.Interrupt(workmem.ErrExhausted)
	} else {
		p.Kill()
	}
}

func (p *Process) describe() sql.Process {
	const maxTextBytes = 1024
	p.mu.Lock()
	defer p.mu.Unlock()
	entry := sql.Process{
		Connection: p.ID, Host: p.Address, User: p.Client.User,
		Database: p.database, StartedAt: p.since, Command: sql.ProcessCommandSleep,
	}
	if st := p.statement; st != nil {
		entry.Command = sql.ProcessCommandQuery
		if st.Kind != parse.Account { // which may hold a password
			entry.Query = strings.ToValidUTF8(st.Text[:min(len(st.Text), maxTextBytes)], "?")
		}
	}
	return entry
}

// NoteDatabase records which database the running statement uses. Only that database's tenant is shown its shape.
func (p *Process) NoteDatabase(in base.DatabaseID, shape string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latestIn, p.latestShape, p.latestBegan = in, shape, p.since
}

// Identity names the process in statistics.
func (p *Process) Identity() activity.Session {
	return activity.Session{Connection: p.ID, User: p.Client.User}
}

// longStatement returns the running statement if it is a long one. It returns false for a session that is
// only waiting for another node, which reports the statement itself.
func (p *Process) longStatement() (_ activity.RunningStatement, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	party := activity.Party{Session: p.Identity(), Shape: p.latestShape, Age: time.Since(p.since)}
	return activity.RunningStatement{DB: p.latestIn, Party: party},
		p.statement != nil && p.latestBegan.Equal(p.since) && p.latestShape != "" && party.Age >= activity.RunningFor
}
