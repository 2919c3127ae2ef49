package run

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// CheckTimeouts interrupts a SELECT that is past @@max_execution_time, and returns the timeouts that the caller must enforce.
func (s *Session) CheckTimeouts() process.Timeouts { return s.process.CheckTimeouts() }

// Interrupt fails the running statement, if there is one.
func (s *Session) Interrupt() { s.process.Interrupt(nil) }

// Kill fails the running statement and all later ones, and hangs up.
func (s *Session) Kill() { s.process.Kill() }

// Ended implements storage.Session.
func (s *Session) Ended() bool { return s.process.Context().Err() != nil }

// RunningSince returns when the running statement began, if there is one.
func (s *Session) RunningSince() (since time.Time, running bool) { return s.process.RunningSince() }

// CountTraffic counts bytes on the client's connection.
func (s *Session) CountTraffic(received, sent int) { s.process.Counters.CountTraffic(received, sent) }

// processList is SHOW PROCESSLIST as one session sees it.
type processList struct {
	sql.EmptyProcessList
	viewer *Session
}

func (l processList) Processes() []sql.Process {
	s := l.viewer
	return s.engine.processes.Describe(s.process, s.access.HasGlobal(s.template, sql.PrivilegeType_Process))
}

// Party describes a session that has a transaction on a database here, or nobody if it has gone.
func (e *Engine) Party(connection uint32, in base.DatabaseID) activity.Party {
	return e.processes.Party(connection, in)
}

// Running lists the long statements that are running here, in the databases that a request covers.
func (e *Engine) Running(request activity.Request) []activity.RunningStatement {
	return e.processes.Running(request)
}

// Thin is for a node whose memory is getting tight. It ends sessions only if, little by little, they have as much again as all working memory.
func (e *Engine) Thin(excessBytes int64) { e.workMemory.Thin(excessBytes, e.workMemory.Bytes()) }

// ShedHolders evicts the largest session by the estimates, or some of a crowd. It reports false if they blame nobody.
func (e *Engine) ShedHolders() bool {
	work := e.workMemory
	return work.Shed() || e.replyMemory.Shed() || work.Thin(work.Bytes()/8, work.Bytes())
}

// DropCaches frees the schemas that databases and plans keep. It reports false if it has lately done so, and that has not helped.
func (e *Engine) DropCaches() bool {
	if time.Since(e.cachesDropped) < 10*time.Second {
		return false
	}
	e.cachesDropped = time.Now()
	e.catalog.DropCaches()
	e.plans.DropPlans()
	return true
}

// Shed is the last resort when the node is running out of memory. If ShedHolders finds nobody,
// it fails the statement that has run longest without sending a row.
func (e *Engine) Shed() {
	if e.ShedHolders() {
		return
	}
	if suspect := e.processes.LongestSilent(time.Second / 2); suspect != nil {
		e.log.Warn("out of memory, and no session is known to have much", "connection", suspect.ID, "user", suspect.Client.User)
		suspect.Interrupt(sqlerr.OutOfMemory.New("The node is running out of memory, and stopped this statement " +
			"because it had gone longest without sending a row; it may not be the cause"))
	}
}

// Evict ends a session that has run out of memory, and cannot go on.
func (s *Session) Evict() { s.process.Evict(s.engine.log, true) }
