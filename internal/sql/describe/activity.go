package describe

import (
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// This file has the tables that say what the whole cluster is doing: see docs/slow-queries.md.
//
// An account is shown the databases on all of which it has SELECT. With PROCESS it is shown every database,
// and the statements that belong to none, but a row's key still takes SELECT. Stored code is shown nothing.
// These tables are most wanted when a node is in trouble, so one that does not answer is only a warning.

const (
	workColumns  = " ROWS_EXAMINED:int ROWS_RETURNED:int ROWS_AFFECTED:int STORE_TRIPS:int LOCK_WAITS:int LOCK_MS:real RETRIES:int"
	shapeColumns = " CALLS:int ERRORS:int TOTAL_MS:real P50_MS:real P99_MS:real MAX_MS:real" + workColumns + " LAST_SEEN:time"
)

var activityTables = map[string]*listing{
	"VARVE_STATEMENTS": ofActivity(activity.Statements, "DB STATEMENT:text"+shapeColumns, func(v *viewer, report activity.Report) {
		for _, s := range report.Statements {
			v.add(s.DB, row{s.Shape}, v.totals(s))
		}
	}),
	"VARVE_RECENT_STATEMENTS": ofActivity(activity.RecentStatements, "DB STATEMENT:text CALLS_PER_SECOND:real MEAN_RUNNING:real"+shapeColumns,
		func(v *viewer, report activity.Report) {
			for _, s := range report.RecentStatements {
				v.add(s.DB, row{s.Shape, rounded(s.CallsPerSecond), rounded(s.Load)}, v.totals(s))
			}
		}),
	"VARVE_RUNNING_STATEMENTS": ofActivity(activity.RunningStatements, "DB CONNECTION_ID:int USER STATEMENT:text RUNNING_MS:real NODE",
		func(v *viewer, report activity.Report) {
			for _, s := range report.RunningStatements {
				v.add(s.DB, party(s.Party), row{millis(s.Age), s.Node})
			}
		}),
	"VARVE_SLOW_STATEMENTS": ofActivity(activity.SlowStatements, "DB STATEMENT:text ENDED:time.2 NODE CONNECTION_ID:int USER ERROR:int TOOK_MS:real"+workColumns,
		func(v *viewer, report activity.Report) {
			for _, s := range report.SlowStatements {
				v.add(s.DB, row{s.Shape, v.shownTime(s.Ended, 10*time.Millisecond), s.Node, int(s.Connection), s.User, orNull(s.Error), millis(s.Time)}, work(s.Work))
			}
		}),
	"VARVE_LOCK_WAITS": ofActivity(activity.LockWaits, `DB TABLE_NAME ROW_KEY:text WAITED_MS:real NODE WAITING_ID:int WAITING_USER WAITING_STATEMENT:text
		BLOCKING_ID:int BLOCKING_USER BLOCKING_STATEMENT:text BLOCKING_STATE BLOCKING_MS:real`, func(v *viewer, report activity.Report) {
		for _, w := range report.LockWaits {
			state := when(w.Blocker.Connection != 0, choose(w.Blocker.Idle, "idle in transaction", "running"))
			v.add(w.DB, row{orNull(w.Table), v.rowKey(w.DB, w.Row), millis(w.Waited), w.Node}, party(w.Waiter), party(w.Blocker),
				row{state, when(state != nil, millis(w.Blocker.Age))})
		}
	}),
	"VARVE_HOT_ROWS": ofActivity(activity.HotRows, "DB TABLE_NAME ROW_KEY:text WAITS_PER_SECOND:real MEAN_WAIT_MS:real WAITING_NOW:int",
		func(v *viewer, report activity.Report) {
			for _, r := range report.HotRows {
				v.add(r.DB, row{orNull(r.Table), v.rowKey(r.DB, r.Row), rounded(r.WaitsPerSecond), millis(r.MeanWait), r.Waiters})
			}
		}),
	"VARVE_JOBS": ofActivity(activity.Jobs, "DB ID:uint KIND OBJECT PHASE DONE:int TOTAL:int UNIT STARTED:time NODE", func(v *viewer, report activity.Report) {
		for _, j := range report.Jobs {
			v.add(j.DB, row{orNull(j.ID), j.Kind, orNull(j.Object), j.Phase, j.Done, orNull(j.Total), orNull(j.Unit), v.shownTime(j.Started, time.Second), j.Node})
		}
	}),
	"VARVE_DATABASES": ofActivity(activity.Databases, `DB STATE NODE COMMITS_PER_SECOND:real COMMIT_P50_MS:real COMMIT_P99_MS:real REQUEST_DOLLARS_PER_MONTH:real
		STORAGE_DOLLARS_PER_MONTH:real DATA_BYTES:int HISTORY_BYTES:int SHARED_BYTES:int SIZE_MEASURED:time`, func(v *viewer, report activity.Report) {
		for _, d := range report.Databases {
			size := make(row, 5)
			if !d.Measured.IsZero() {
				size = row{rounded(d.StorageDollars), d.DataBytes, d.HistoryBytes, d.SharedBytes, v.shownTime(d.Measured, time.Second)}
			}
			if d.DB != activity.NoDatabase {
				v.add(d.DB, row{d.State, orNull(d.Node), d.CommitsPerSecond, millis(d.P50), millis(d.P99), d.RequestDollars}, size)
			}
		}
	}),
}

// viewer turns a report into the rows that an account may see.
type viewer struct {
	*reader
	names map[base.DatabaseID]any // of the databases that it may see
	rows  []row
}

func ofActivity(topic activity.Topic, list string, fill func(*viewer, activity.Report)) *listing {
	return &listing{columns: columns(list), ofServer: func(r *reader) ([]row, error) {
		v := newViewer(r)
		if len(v.names) == 0 {
			return nil, nil
		}
		request := activity.Request{Topics: topic, Databases: map[base.DatabaseID]bool{}}
		for id := range v.names {
			request.Databases[id] = true
		}
		report, err := r.session.Activity(r.ctx, request)
		fill(v, report)
		return v.rows, err
	}}
}

func newViewer(r *reader) *viewer {
	v := &viewer{reader: r, names: map[base.DatabaseID]any{}}
	if r.within != "" {
		return v
	}
	seesAll := r.privileges.Has(sql.PrivilegeType_Process) || r.privileges.Has(sql.PrivilegeType_Super)
	if seesAll {
		v.names[activity.NoDatabase] = nil
	}
	for _, d := range r.session.Databases() {
		if seesAll || r.has(d.Name, "", sql.PrivilegeType_Select) {
			v.names[d.ID] = d.Name
		}
	}
	return v
}

// add checks the database again, so what an account sees does not depend on other nodes' heeding its request.
func (v *viewer) add(id base.DatabaseID, parts ...row) {
	name, visible := v.names[id]
	if !visible {
		return
	}
	all := row{name}
	for _, part := range parts {
		all = append(all, part...)
	}
	v.rows = append(v.rows, all)
}

func (v *viewer) rowKey(id base.DatabaseID, key string) any {
	name, _ := v.names[id].(string)
	return when(name != "" && v.has(name, "", sql.PrivilegeType_Select), orNull(key))
}

func (v *viewer) totals(s activity.Statement) row {
	all := row{s.Calls, s.Errors, millis(s.Time), millis(s.Quantile(0.5)), millis(s.Quantile(0.99)), millis(s.Longest)}
	return append(append(all, work(s.Work)...), v.shownTime(s.LastSeen, time.Second))
}

func work(w activity.Work) row {
	return row{w.RowsExamined, w.RowsReturned, w.RowsAffected, w.StoreTrips, w.LockWaits, millis(w.LockTime), w.Retries}
}

func party(p activity.Party) row {
	return row{orNull(int(p.Connection)), orNull(p.User), orNull(p.Shape)}
}

func millis(d time.Duration) float64 { return rounded(d.Seconds() * 1000) }
func rounded(x float64) float64      { return math.Round(x*1000) / 1000 }
