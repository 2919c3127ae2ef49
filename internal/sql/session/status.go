package session

import (
	"crypto/tls"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// Each session counts for itself, so that statements share no counter. SHOW GLOBAL STATUS adds up the
// sessions that are open and what the closed ones left behind.

// lazyStatus gives a new session none of the library's status variables. There are hundreds, which were most of its memory.
type lazyStatus struct{ sql.StatusVariableRegistry }

func (lazyStatus) NewSessionMap() map[string]sql.StatusVarValue { return nil }

type counter int

// A node counts what its own clients send, wherever that runs. It counts work, from rowsRead on, if it does that work.
const (
	questions counter = iota
	comSelect
	comInsert
	comReplace
	comUpdate
	comDelete
	comLoad
	comCall
	comBegin
	comCommit
	comRollback
	comSet
	bytesReceived
	bytesSent

	rowsRead // rows and index entries that scans have yielded; the name is MariaDB's
	rowsSent
	slowQueries
	lockWaits
	lockMicros

	counterCount
)

var counterNames = [counterCount]string{
	"Questions", "Com_select", "Com_insert", "Com_replace", "Com_update", "Com_delete", "Com_load", "Com_call_procedure",
	"Com_begin", "Com_commit", "Com_rollback", "Com_set_option", "Bytes_received", "Bytes_sent",
	"Rows_read", "Rows_sent", "Slow_queries", "Innodb_row_lock_waits", "Innodb_row_lock_time",
}

// counters are written by one session, and read by any.
type counters [counterCount]atomic.Int64

func (c *counters) add(which counter, n int64) {
	if n != 0 {
		c[which].Add(n)
	}
}

func (c *counters) countStatement(ast sqlparser.Statement) {
	c.add(questions, 1)
	switch ast := ast.(type) {
	case sqlparser.SelectStatement:
		c.add(comSelect, 1)
	case *sqlparser.Insert:
		if ast.Action == sqlparser.ReplaceStr {
			c.add(comReplace, 1)
		} else {
			c.add(comInsert, 1)
		}
	case *sqlparser.Update:
		c.add(comUpdate, 1)
	case *sqlparser.Delete:
		c.add(comDelete, 1)
	case *sqlparser.Load:
		c.add(comLoad, 1)
	case *sqlparser.Call:
		c.add(comCall, 1)
	case *sqlparser.Set:
		c.add(comSet, 1)
	case *parse.Begin:
		c.add(comBegin, 1)
	case *parse.End:
		if ast.Keep {
			c.add(comCommit, 1)
		} else {
			c.add(comRollback, 1)
		}
	}
}

func (c *counters) countWork(call *activity.Call) {
	c.add(rowsRead, call.RowsExamined)
	c.add(rowsSent, call.RowsReturned)
	c.add(lockWaits, call.LockWaits)
	c.add(lockMicros, call.LockTime.Microseconds())
	if call.Slow {
		c.add(slowQueries, 1)
	}
}

// CountTraffic counts bytes on the client's connection.
func (s *Session) CountTraffic(received, sent int) {
	s.counters.add(bytesReceived, int64(received))
	s.counters.add(bytesSent, int64(sent))
}

// nodeStatus is the part of SHOW GLOBAL STATUS that outlasts sessions.
type nodeStatus struct {
	started time.Time

	mu                                 sync.Mutex // is held while a session is moved into closed, so that no sum ever falls
	closed                             [counterCount]int64
	connections, connected, mostAtOnce int64
}

func (e *Engine) register(s *Session) {
	e.status.mu.Lock()
	defer e.status.mu.Unlock()
	e.sessions.Store(s.conn.ID, s)
	if !s.forwarded {
		e.status.connections++
		e.status.connected++
		e.status.mostAtOnce = max(e.status.mostAtOnce, e.status.connected)
	}
}

func (e *Engine) unregister(s *Session) {
	e.status.mu.Lock()
	defer e.status.mu.Unlock()
	e.sessions.CompareAndDelete(s.conn.ID, s)
	if s.unregistered {
		return
	}
	s.unregistered = true
	s.addToNode(&e.status.closed)
	if !s.forwarded {
		e.status.connected--
	}
}

func (s *Session) addToNode(sums *[counterCount]int64) {
	for which := range counterCount {
		if !s.forwarded || which >= rowsRead {
			sums[which] += s.counters[which].Load()
		}
	}
}

// Status returns the node's status variables, by their names in MySQL.
func (e *Engine) Status() map[string]int64 {
	e.status.mu.Lock()
	defer e.status.mu.Unlock()
	sums, running := e.status.closed, int64(0)
	for _, s := range e.sessions.Range {
		s := s.(*Session)
		s.addToNode(&sums)
		if _, isRunning := s.RunningSince(); isRunning && !s.forwarded {
			running++
		}
	}
	// Tools divide by these, so the first second counts as one.
	uptime := int64(time.Since(e.status.started).Seconds()) + 1
	all := map[string]int64{
		"Uptime": uptime, "Uptime_since_flush_status": uptime,
		"Connections": e.status.connections, "Max_used_connections": e.status.mostAtOnce,
		"Threads_connected": e.status.connected, "Threads_running": running,
		"Queries": sums[questions], "Innodb_rows_read": sums[rowsRead], "Innodb_row_lock_time_avg": sums[lockMicros] / max(sums[lockWaits], 1) / 1000,
		"Varve_commits": int64(e.commits.Load()), "Varve_restarts": int64(e.restarts.Load()), "Varve_conflicts": int64(e.conflicts.Load()),
	}
	for which, n := range sums {
		all[counterNames[which]] = n
	}
	all[counterNames[lockMicros]] /= 1000
	return all
}

// Status implements describe.Host. As in MySQL, a session's own includes the variables that only the node has.
func (h descriptionHost) Status(global bool) map[string]string {
	all := map[string]string{}
	for name, n := range h.s.engine.Status() {
		all[name] = fmt.Sprint(n)
	}
	if global {
		return all
	}
	for which := range lockWaits {
		all[counterNames[which]] = fmt.Sprint(h.s.counters[which].Load())
	}
	if state := h.s.conn.TLS; state != nil {
		all["Ssl_cipher"] = tls.CipherSuiteName(state.CipherSuite)
		all["Ssl_version"] = strings.Replace(tls.VersionName(state.Version), "TLS ", "TLSv", 1)
	}
	return all
}

// showsClientsNode reports whether a statement is a SHOW STATUS that is about the client's connection or its
// node. One that asks for the session's Rows_read is not: it goes to the node that has read the rows.
func showsClientsNode(st *parse.Statement) bool {
	show, ok := st.AST.(*parse.Show)
	return ok && show.Subject == "status" && (show.Global || !strings.HasPrefix(strings.ToLower(show.Pattern), "rows"))
}
