// Package activity says what a node's databases are being asked to do: statistics for each shape of
// statement, the latest slow statements, who waits for whom, the most contended rows, and long jobs.
//
// A node counts only what it runs itself, and keeps that in memory. Whoever wants to see the cluster
// asks every node for a Report and merges them. Everything is keyed by a database's ID, never by its
// name, so a tenant that is given a dropped database's name inherits nothing.
package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/histogram"
)

// NoDatabase stands for the statements that used no database, or several. No SQL runs in the system database.
var NoDatabase = base.SystemDatabase

// Topic is a set of the parts of a Report.
type Topic uint

// The topics are named for the fields of a Report.
const (
	Statements Topic = 1 << iota
	RecentStatements
	RunningStatements
	SlowStatements
	LockWaits
	HotRows
	Jobs
	Databases // which no node reports alone
)

// Request says what a Report is to hold.
type Request struct {
	Topics Topic
	// Databases are the only ones to report on. If it is nil, all are.
	Databases map[base.DatabaseID]bool
	// Limit, unless it is zero, keeps only so many of the most important in each list.
	Limit int
}

// Wants reports whether any of some topics is asked for.
func (r Request) Wants(topics Topic) bool { return r.Topics&topics != 0 }

// Covers reports whether a database is asked about.
func (r Request) Covers(id base.DatabaseID) bool { return r.Databases == nil || r.Databases[id] }

// Report is the activity of one node, or of several. Each list has the most important first.
type Report struct {
	Statements        []Statement        `json:",omitempty"` // since each node started
	RecentStatements  []Statement        `json:",omitempty"` // in the last 10 to 20 seconds
	RunningStatements []RunningStatement `json:",omitempty"`
	SlowStatements    []SlowStatement    `json:",omitempty"`
	LockWaits         []LockWait         `json:",omitempty"`
	HotRows           []HotRow           `json:",omitempty"`
	Jobs              []Job              `json:",omitempty"`
	Databases         []Database         `json:",omitempty"`
	// Missing names the nodes that did not answer, and whose activity is therefore left out.
	Missing []string `json:",omitempty"`
}

// Work is what statements cost.
type Work struct {
	Time         time.Duration
	RowsExamined int64         `json:",omitempty"`
	RowsReturned int64         `json:",omitempty"`
	RowsAffected int64         `json:",omitempty"`
	StoreTrips   int64         `json:",omitempty"` // waits for pages or large values, not for the log
	LockWaits    int64         `json:",omitempty"`
	LockTime     time.Duration `json:",omitempty"`
	Retries      int64         `json:",omitempty"` // times that the server ran the transaction again
}

func (w *Work) add(other *Work) {
	w.Time += other.Time
	w.RowsExamined += other.RowsExamined
	w.RowsReturned += other.RowsReturned
	w.RowsAffected += other.RowsAffected
	w.StoreTrips += other.StoreTrips
	w.LockWaits += other.LockWaits
	w.LockTime += other.LockTime
	w.Retries += other.Retries
}

// Totals sums up the calls of one shape.
type Totals struct {
	Calls, Errors int64
	Work
	Longest   time.Duration
	Latencies histogram.Latencies
}

func (t *Totals) add(other Totals) {
	t.Calls += other.Calls
	t.Errors += other.Errors
	t.Work.add(&other.Work)
	t.Longest = max(t.Longest, other.Longest)
	t.Latencies.Add(other.Latencies)
}

// Quantile estimates the time that the given share of calls did not exceed.
func (t *Totals) Quantile(share float64) time.Duration {
	return min(t.Latencies.Quantile(share), t.Longest)
}

// OtherShapes is the shape under which a database's rarest are summed up, once it has too many.
const OtherShapes = "(other statements)"

// Statement is the statistics of one shape in one database.
type Statement struct {
	DB    base.DatabaseID
	Shape string
	Totals
	LastSeen time.Time
	// These are set only for RecentStatements. Load is the mean number of calls that were running.
	CallsPerSecond, Load float64 `json:",omitempty"`
}

// Session identifies a client.
type Session struct {
	Connection uint32
	User       string
}

// RunningFor is how long a statement must have run to be reported before it ends.
const RunningFor = time.Second

// RunningStatement is one that has used a database, and has not ended after RunningFor.
type RunningStatement struct {
	DB   base.DatabaseID
	Node string
	Party
}

// SlowStatement is one call that took longer than its session's long_query_time.
type SlowStatement struct {
	DB    base.DatabaseID
	Node  string
	Ended time.Time
	Session
	Shape string
	Work
	Error int `json:",omitempty"` // MySQL's code
}

// Party is a session, and what it is doing in one database. It is zero for the server's own transactions.
type Party struct {
	Session
	Shape string // of its latest statement in the database
	// Idle means that it is between statements: its client has the transaction open, and is doing something else.
	Idle bool
	Age  time.Duration // since its latest statement began
}

// LockWait is a transaction that is now waiting for another.
type LockWait struct {
	DB              base.DatabaseID
	Node            string
	Waited          time.Duration
	Table, Row      string // Row is a tenant's data
	Waiter, Blocker Party
}

// HotRow is a row that transactions have lately had to wait for.
type HotRow struct {
	DB             base.DatabaseID
	Table, Row     string // Row is a tenant's data
	WaitsPerSecond float64
	MeanWait       time.Duration
	Waiters        int // now
}

// Load returns the mean number of transactions that were waiting for the row.
func (r HotRow) Load() float64 { return r.WaitsPerSecond * r.MeanWait.Seconds() }

// Job is long work that is under way, such as a restore or the building of an index.
type Job struct {
	DB           base.DatabaseID
	Node         string
	ID           uint64 // within its database; zero for a restore
	Kind, Object string
	Phase        string
	Done, Total  int64 // Total is an estimate, or zero if there is none
	Unit         string
	Started      time.Time
}

// Size is how much of the store a database takes.
type Size struct {
	DataBytes    int64 `json:"data_bytes"`    // that its present state needs, after compression
	HistoryBytes int64 `json:"history_bytes"` // that only restores need, or that wait to be collected
	// SharedBytes is the part of DataBytes which a branch or a restore shares with its source, and which the source pays for.
	SharedBytes int64     `json:"shared_bytes"`
	Measured    time.Time `json:"size_measured,omitzero"` // zero if the size is not known
}

// Database is one database's load, size and cost.
type Database struct {
	DB               base.DatabaseID
	State, Node      string
	CommitsPerSecond float64
	P50, P99         time.Duration
	Size
	RequestDollars, StorageDollars float64 // a month
}

// Add merges another node's report into r. Call Trim after the last.
func (r *Report) Add(node string, other Report) {
	r.Statements = mergeStatements(r.Statements, other.Statements)
	r.RecentStatements = mergeStatements(r.RecentStatements, other.RecentStatements)
	for _, running := range other.RunningStatements {
		running.Node = node
		r.RunningStatements = append(r.RunningStatements, running)
	}
	for _, slow := range other.SlowStatements {
		slow.Node = node
		r.SlowStatements = append(r.SlowStatements, slow)
	}
	for _, wait := range other.LockWaits {
		wait.Node = node
		r.LockWaits = append(r.LockWaits, wait)
	}
	for _, job := range other.Jobs {
		job.Node = node
		r.Jobs = append(r.Jobs, job)
	}
	r.HotRows = append(r.HotRows, other.HotRows...)
}

// mergeStatements adds up the shapes that both lists have, as they do once a database has moved.
func mergeStatements(all, more []Statement) []Statement {
	type key struct {
		db    base.DatabaseID
		shape string
	}
	places := make(map[key]int, len(all))
	for i, s := range all {
		places[key{s.DB, s.Shape}] = i
	}
	for _, s := range more {
		i, found := places[key{s.DB, s.Shape}]
		if !found {
			all = append(all, s)
			continue
		}
		sum := &all[i]
		sum.add(s.Totals)
		sum.CallsPerSecond += s.CallsPerSecond
		sum.Load += s.Load
		if s.LastSeen.After(sum.LastSeen) {
			sum.LastSeen = s.LastSeen
		}
	}
	return all
}

// Trim sorts each list, and cuts it to limit unless that is zero.
func (r *Report) Trim(limit int) {
	r.Statements = top(r.Statements, limit, func(s Statement) float64 { return s.Time.Seconds() })
	r.RecentStatements = top(r.RecentStatements, limit, func(s Statement) float64 { return s.Load })
	r.RunningStatements = top(r.RunningStatements, limit, func(s RunningStatement) float64 { return s.Age.Seconds() })
	r.SlowStatements = top(r.SlowStatements, limit, func(s SlowStatement) float64 { return float64(s.Ended.UnixMicro()) })
	r.LockWaits = top(r.LockWaits, limit, func(w LockWait) float64 { return w.Waited.Seconds() })
	r.HotRows = top(r.HotRows, limit, HotRow.Load)
	r.Jobs = top(r.Jobs, limit, func(j Job) float64 { return -float64(j.Started.UnixMicro()) })
}

func top[T any](list []T, limit int, importance func(T) float64) []T {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(importance(b), importance(a)) })
	if limit > 0 && len(list) > limit {
		return list[:limit]
	}
	return list
}

// Bytes estimates the memory that the report takes.
func (r *Report) Bytes() int64 {
	const perRow = 1 << 10 // for what has few enough rows not to be worth adding up
	bytes := perRow * (len(r.RunningStatements) + len(r.SlowStatements) + len(r.LockWaits) + len(r.HotRows) + len(r.Jobs) + len(r.Databases))
	for _, list := range [][]Statement{r.Statements, r.RecentStatements} {
		for _, s := range list {
			bytes += perRow + len(s.Shape) + 8*len(s.Latencies.Counts)
		}
	}
	return int64(bytes)
}
