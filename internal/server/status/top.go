package status

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// Top is the most important of a cluster's activity, for varve top and the status page.
// A Database is empty for what belongs to none.
type Top struct {
	Recent     []Statement        `json:"recent_statements"`
	Statements []Statement        `json:"statements"`
	Running    []RunningStatement `json:"running_statements"`
	Slow       []SlowStatement    `json:"slow_statements"`
	LockWaits  []LockWait         `json:"lock_waits"`
	HotRows    []HotRow           `json:"hot_rows"`
	Jobs       []Job              `json:"jobs"`
	Missing    []string           `json:"missing_nodes"`
}

// Work is what one call cost, or a mean call.
type Work struct {
	RowsExamined float64 `json:"rows_examined"`
	RowsReturned float64 `json:"rows_returned"`
	RowsAffected float64 `json:"rows_affected"`
	StoreTrips   float64 `json:"store_trips"`
	LockMillis   float64 `json:"lock_ms"`
	Retries      float64 `json:"retries"`
}

// Statement is the statistics of one shape.
type Statement struct {
	Database       string  `json:"database"`
	Shape          string  `json:"statement"`
	Calls          int64   `json:"calls"`
	CallsPerSecond float64 `json:"calls_per_second,omitzero"`
	// Running is the mean number of its calls that were under way, which is also its share of the load.
	Running      float64 `json:"mean_running,omitzero"`
	TotalSeconds float64 `json:"total_seconds"`
	Errors       int64   `json:"errors"`
	P50Millis    float64 `json:"p50_ms"`
	P99Millis    float64 `json:"p99_ms"`
	PerCall      Work    `json:"per_call"`
}

// RunningStatement is a long one that has not ended.
type RunningStatement struct {
	Database string `json:"database"`
	Node     string `json:"node"`
	Party
}

// SlowStatement is one call that outlasted its long_query_time.
type SlowStatement struct {
	Database   string    `json:"database"`
	Shape      string    `json:"statement"`
	Ended      time.Time `json:"ended"`
	Millis     float64   `json:"took_ms"`
	Connection uint32    `json:"connection"`
	User       string    `json:"user"`
	Error      int       `json:"error"`
	Work
}

// Party is a session, and what it is doing. Its Connection is zero if it is the server's own work.
type Party struct {
	Connection uint32  `json:"connection"`
	User       string  `json:"user"`
	Shape      string  `json:"statement"`
	Idle       bool    `json:"idle"`
	AgeMillis  float64 `json:"age_ms"`
}

// LockWait is a transaction that is waiting for another.
type LockWait struct {
	Database string  `json:"database"`
	Table    string  `json:"table"`
	Row      string  `json:"row"`
	Millis   float64 `json:"waited_ms"`
	Waiter   Party   `json:"waiter"`
	Blocker  Party   `json:"blocker"`
}

// HotRow is a row that has lately been waited for.
type HotRow struct {
	Database       string  `json:"database"`
	Table          string  `json:"table"`
	Row            string  `json:"row"`
	WaitsPerSecond float64 `json:"waits_per_second"`
	MeanMillis     float64 `json:"mean_wait_ms"`
	Waiters        int     `json:"waiting_now"`
}

// Job is long work that is under way.
type Job struct {
	Database string  `json:"database"`
	ID       uint64  `json:"id"`
	Kind     string  `json:"kind"`
	Object   string  `json:"object"`
	Phase    string  `json:"phase"`
	Done     int64   `json:"done"`
	Total    int64   `json:"total"`
	Unit     string  `json:"unit"`
	Seconds  float64 `json:"running_seconds"`
	Node     string  `json:"node"`
}

// Top returns up to limit rows of each list, for one database or, if that is empty, for all.
func (g *Gatherer) Top(ctx context.Context, database string, limit int) Top {
	top, _, _ := g.shared.Do(fmt.Sprint("top ", limit, " ", database), func() (any, error) {
		request := activity.Request{Topics: ^activity.Databases, Databases: map[base.DatabaseID]bool{activity.NoDatabase: database == ""}, Limit: limit}
		names := map[base.DatabaseID]string{}
		for _, d := range g.System.Last().Databases() {
			if database == "" || d.Is(database) {
				names[d.ID], request.Databases[d.ID] = d.Name, true
			}
		}
		return topOf(g.Activity(context.WithoutCancel(ctx), request), names), nil
	})
	return top.(Top)
}

func topOf(r activity.Report, names map[base.DatabaseID]string) Top {
	statement := func(s activity.Statement) Statement {
		return Statement{
			Database: names[s.DB], Shape: s.Shape, Calls: s.Calls, CallsPerSecond: s.CallsPerSecond, Running: s.Load, TotalSeconds: s.Time.Seconds(),
			Errors: s.Errors, P50Millis: millis(s.Quantile(0.5)), P99Millis: millis(s.Quantile(0.99)), PerCall: workOf(s.Work, s.Calls),
		}
	}
	return Top{
		Recent: each(r.RecentStatements, statement), Statements: each(r.Statements, statement),
		Running: each(r.RunningStatements, func(s activity.RunningStatement) RunningStatement {
			return RunningStatement{names[s.DB], s.Node, partyOf(s.Party)}
		}),
		Slow: each(r.SlowStatements, func(s activity.SlowStatement) SlowStatement {
			return SlowStatement{names[s.DB], s.Shape, s.Ended.UTC(), millis(s.Time), s.Connection, s.User, s.Error, workOf(s.Work, 1)}
		}),
		LockWaits: each(r.LockWaits, func(w activity.LockWait) LockWait {
			return LockWait{names[w.DB], w.Table, w.Row, millis(w.Waited), partyOf(w.Waiter), partyOf(w.Blocker)}
		}),
		HotRows: each(r.HotRows, func(h activity.HotRow) HotRow {
			return HotRow{names[h.DB], h.Table, h.Row, round(h.WaitsPerSecond), millis(h.MeanWait), h.Waiters}
		}),
		Jobs: each(r.Jobs, func(j activity.Job) Job {
			return Job{names[j.DB], j.ID, j.Kind, j.Object, j.Phase, j.Done, j.Total, j.Unit, round(time.Since(j.Started).Seconds()), j.Node}
		}),
		Missing: append([]string{}, r.Missing...),
	}
}

// each never returns nil, which JSON would show as null.
func each[From, To any](list []From, convert func(From) To) []To {
	converted := make([]To, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}

func workOf(w activity.Work, calls int64) Work {
	mean := func(n int64) float64 { return float64(n) / float64(max(calls, 1)) }
	return Work{mean(w.RowsExamined), mean(w.RowsReturned), mean(w.RowsAffected), mean(w.StoreTrips), mean(w.LockTime.Microseconds()) / 1000, mean(w.Retries)}
}

func partyOf(p activity.Party) Party {
	return Party{p.Connection, p.User, p.Shape, p.Idle, millis(p.Age)}
}
