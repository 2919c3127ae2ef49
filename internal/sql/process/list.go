package process

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// List is a node's processes. Statements never touch it.
type List struct {
	started time.Time
	byID    sync.Map // of *Process

	mu                                 sync.Mutex // is held while a process's counters move into closed, so that no sum ever falls
	closed                             [counterCount]int64
	connections, connected, mostAtOnce int64
}

// NewList returns an empty list, whose uptime starts now.
func NewList() *List { return &List{started: time.Now()} }

// Uptime returns the age of the list.
func (l *List) Uptime() time.Duration { return time.Since(l.started) }

// Add lists a new process.
func (l *List) Add(p *Process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byID.Store(p.ID, p)
	if !p.Forwarded {
		l.connections++
		l.connected++
		l.mostAtOnce = max(l.mostAtOnce, l.connected)
	}
}

// Remove keeps a process's counts in the node's totals. It is harmless to call it again.
func (l *List) Remove(p *Process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byID.CompareAndDelete(p.ID, p)
	if p.removed {
		return
	}
	p.removed = true
	p.addTo(&l.closed)
	if !p.Forwarded {
		l.connected--
	}
}

// Find returns the process of a connection, or nil.
func (l *List) Find(id uint32) *Process {
	found, _ := l.byID.Load(id)
	p, _ := found.(*Process)
	return p
}

// All yields every process, in no order.
func (l *List) All(yield func(*Process) bool) {
	l.byID.Range(func(_, p any) bool { return yield(p.(*Process)) })
}

// Describe returns the rows of SHOW PROCESSLIST: those of the viewer's account, or of everyone.
func (l *List) Describe(viewer *Process, everyone bool) (rows []sql.Process) {
	for p := range l.All {
		if everyone || viewer.SameAccount(p) {
			rows = append(rows, p.describe())
		}
	}
	slices.SortFunc(rows, func(a, b sql.Process) int { return cmp.Compare(a.Connection, b.Connection) })
	return rows
}

// AnyRunningSince reports whether a client is still waiting for a statement that began before t.
func (l *List) AnyRunningSince(t time.Time) bool {
	for p := range l.All {
		if since, running := p.RunningSince(); running && p.Connected() && since.Before(t) {
			return true
		}
	}
	return false
}

// InterruptOlder fails the clients' statements that have run for longer than age.
func (l *List) InterruptOlder(age time.Duration, cause error) {
	for p := range l.All {
		p.mu.Lock()
		if p.statement != nil && p.Connected() && time.Since(p.since) > age {
			p.cancel(cause)
		}
		p.mu.Unlock()
	}
}

// LongestSilent returns the process whose statement has gone longest without sending a row, if that is longer than least.
func (l *List) LongestSilent(least time.Duration) (longest *Process) {
	oldest := time.Now().Add(-least)
	for p := range l.All {
		if since, running := p.silentSince(); running && since.Before(oldest) {
			longest, oldest = p, since
		}
	}
	return longest
}

// Party describes a session that has a transaction on a database here, or nobody if it has gone.
func (l *List) Party(connection uint32, in base.DatabaseID) activity.Party {
	p := l.Find(connection)
	if p == nil {
		return activity.Party{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	party := activity.Party{Session: p.Identity(), Idle: p.statement == nil, Age: time.Since(p.since)}
	if p.latestIn == in {
		party.Shape = p.latestShape
	}
	return party
}

// Running lists the long statements that are running here, in the databases that a request covers.
func (l *List) Running(request activity.Request) (all []activity.RunningStatement) {
	for p := range l.All {
		if running, ok := p.longStatement(); ok && request.Covers(running.DB) {
			all = append(all, running)
		}
	}
	return all
}

// Status returns the node's status variables, by their names in MySQL.
func (l *List) Status() map[string]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sums, running := l.closed, int64(0)
	for p := range l.All {
		p.addTo(&sums)
		if _, isRunning := p.RunningSince(); isRunning && !p.Forwarded {
			running++
		}
	}
	// Tools divide by these, so the first second counts as one.
	uptime := int64(l.Uptime().Seconds()) + 1
	all := map[string]int64{
		"Uptime": uptime, "Uptime_since_flush_status": uptime,
		"Connections": l.connections, "Max_used_connections": l.mostAtOnce,
		"Threads_connected": l.connected, "Threads_running": running,
		"Queries": sums[questions], "Innodb_rows_read": sums[rowsRead], "Innodb_row_lock_time_avg": sums[lockMicros] / max(sums[lockWaits], 1) / 1000,
	}
	for which, n := range sums {
		all[counterNames[which]] = n
	}
	all[counterNames[lockMicros]] /= 1000
	return all
}
