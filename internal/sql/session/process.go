package session

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// process is the part of a session that others may look at and interrupt. It
// replaces go-mysql-server's process list, whose one mutex every statement took.
type process struct {
	client sql.Client
	life   context.Context // ends when the session is killed or closed
	end    context.CancelFunc

	mu        sync.Mutex
	running   context.Context // shared by statements until one is interrupted
	interrupt context.CancelCauseFunc
	statement *parse.Statement // nil when idle
	database  string
	since     time.Time
	lastSent  time.Time // when it last sent rows ahead of a reply
	timeouts  Timeouts

	// These are of its latest statement that used a database.
	latestIn    base.DatabaseID
	latestShape string
	latestBegan time.Time
}

// Timeouts are how long a client and its statements may take.
type Timeouts struct {
	Idle  time.Duration // @@wait_timeout, to send a command
	Write time.Duration // @@net_write_timeout, to take the next piece of a reply
	query time.Duration // @@max_execution_time, or zero
}

func (p *process) setTimeouts(t Timeouts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timeouts = t
}

// CheckTimeouts interrupts a SELECT that is past @@max_execution_time, and returns the
// timeouts that are the caller's to enforce. Any goroutine may call it.
func (s *Session) CheckTimeouts() Timeouts {
	p := &s.process
	p.mu.Lock()
	defer p.mu.Unlock()
	if limit := p.timeouts.query; limit > 0 && p.statement != nil && time.Since(p.since) > limit {
		if _, selects := p.statement.AST.(sqlparser.SelectStatement); selects {
			p.interrupt(sqlerr.TimedOut.New("Query execution was interrupted, maximum statement execution time exceeded"))
		}
	}
	return p.timeouts
}

func (p *process) noteRowsSent() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastSent = time.Now()
}

// silentSince returns since when a statement, not yet interrupted, has sent nothing.
func (p *process) silentSince() (since time.Time, running bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if since = p.since; p.lastSent.After(since) {
		since = p.lastSent
	}
	return since, p.statement != nil && p.running.Err() == nil
}

func (p *process) start(client sql.Client) {
	p.client, p.since = client, time.Now()
	p.life, p.end = context.WithCancel(context.Background())
	p.running, p.interrupt = context.WithCancelCause(p.life)
}

func (p *process) enter(req *request, database string) context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running.Err() != nil {
		p.running, p.interrupt = context.WithCancelCause(p.life)
	}
	p.statement, p.database, p.since = req.statement, database, time.Now()
	return p.running
}

func (p *process) leave(database string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.statement, p.database = nil, database
}

// Interrupt fails the running statement, if there is one.
func (s *Session) Interrupt() { s.interrupt(nil) }

// interrupt fails it with cause, unless that is nil.
func (s *Session) interrupt(cause error) {
	s.process.mu.Lock()
	defer s.process.mu.Unlock()
	s.process.interrupt(cause)
}

// Kill fails the running statement and all later ones, and hangs up.
func (s *Session) Kill() {
	// In this order, or the statement might be in time to answer "interrupted",
	// which tells a client that its transaction is still open.
	if s.conn.Close != nil {
		s.conn.Close()
	}
	s.process.end()
}

// Ended implements storage.Session.
func (s *Session) Ended() bool { return s.process.life.Err() != nil }

// RunningSince returns when the running statement began, if there is one.
func (s *Session) RunningSince() (since time.Time, running bool) {
	s.process.mu.Lock()
	defer s.process.mu.Unlock()
	return s.process.since, s.process.statement != nil
}

func (s *Session) kill(ctx *sql.Context, id uint32, connection bool) error {
	found, ok := s.engine.sessions.Load(id)
	if !ok {
		return sqlerr.NoSuchConnection.New("Unknown thread id: %d", id)
	}
	switch victim := found.(*Session); {
	case !s.sameAccount(victim) && !s.holds(ctx, sql.PrivilegeType_Super):
		return sqlerr.NotOwner.New("You are not owner of thread %d", id)
	case connection:
		victim.Kill()
	default:
		victim.Interrupt()
	}
	return nil
}

func (s *Session) sameAccount(other *Session) bool {
	a, b := s.process.client, other.process.client
	return a.User == b.User && a.Address == b.Address
}

// processList is SHOW PROCESSLIST as one session sees it.
type processList struct {
	sql.EmptyProcessList
	viewer *Session
}

func (l processList) Processes() (list []sql.Process) {
	all := l.viewer.holds(l.viewer.template, sql.PrivilegeType_Process)
	for _, s := range l.viewer.engine.sessions.Range {
		if s := s.(*Session); all || l.viewer.sameAccount(s) {
			list = append(list, s.describeProcess())
		}
	}
	slices.SortFunc(list, func(a, b sql.Process) int { return cmp.Compare(a.Connection, b.Connection) })
	return list
}

func (s *Session) describeProcess() sql.Process {
	const maxTextBytes = 1024
	p := &s.process
	p.mu.Lock()
	defer p.mu.Unlock()
	entry := sql.Process{
		Connection: s.conn.ID, Host: s.conn.Address, User: p.client.User,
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
