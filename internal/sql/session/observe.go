package session

import (
	"context"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// A statement is measured on the node that runs it, and is counted against the database that it used.
// That database's tenant can read its shape, so it is never counted against the session's current
// database as such: an administrator's statement about another tenant may have been sent from there.

// callMeter measures the running statement.
type callMeter struct {
	request   *request
	trips     int64 // the session's, when it began
	lockWaits txn.LockWaits
	work      activity.Work

	database    *storage.Database // the first that it used
	usedSeveral bool              // it has used another too
}

func (s *Session) beginCall(req *request) {
	s.meter = callMeter{request: req, trips: s.Trips()}
	switch req.statement.AST.(type) {
	case *parse.Begin, *parse.End: // either ends the open transaction
		if s.tx.main != nil {
			s.noteUse(s.tx.main.database)
		}
	}
}

// noteUse hears each time that the running statement reads or writes a database.
func (s *Session) noteUse(d *storage.Database) {
	switch m := &s.meter; {
	case m.database == d:
	case m.database == nil:
		m.database = d
		if m.request != nil && d.Elsewhere() == nil {
			s.process.NoteDatabase(d.Manager().DB().ID(), m.request.statement.Shape())
		}
	case !system.SameName(m.database.Name(), d.Name()): // AS OF gives another Database of the same name
		m.usedSeveral = true
		s.process.NoteDatabase(activity.NoDatabase, "")
	}
}

func (m *callMeter) databaseID(st *parse.Statement) base.DatabaseID {
	if m.database == nil || m.usedSeveral || m.database.Elsewhere() != nil || st.Kind == parse.Account {
		return activity.NoDatabase
	}
	return m.database.Manager().DB().ID()
}

func (s *Session) endCall(req *request, result *Result, err error) {
	defer func() { s.meter, s.run.activity = callMeter{}, nil }() // an idle session must not keep those alive
	if _, goesOn := err.(*base.Elsewhere); goesOn || req.describe || req.statement.AST == nil {
		return
	}
	m := &s.meter
	if _, begins := req.statement.AST.(*parse.Begin); begins && m.database == nil && err == nil {
		return // it did nothing, and every client of the node would be counting in one entry
	}
	call := activity.Call{DB: m.databaseID(req.statement), Shape: req.statement.Shape(), Ended: time.Now(), Session: s.process.Identity(), Work: m.work}
	call.Time, call.StoreTrips = call.Ended.Sub(s.process.StatementBegan()), s.Trips()-m.trips
	call.LockWaits, call.LockTime = m.lockWaits.Count, m.lockWaits.Time
	call.Slow = call.Time > s.vars.SlowAfter
	if err != nil {
		call.Error = sqlerr.Translate(err).Num
	} else if result != nil {
		call.RowsReturned += int64(len(result.Wire.Rows))
		for _, earlier := range result.EarlierWire {
			call.RowsReturned += int64(len(earlier.Rows))
		}
		call.RowsAffected = int64(result.Wire.RowsAffected)
	}
	if call.Error == sqlerr.DatabaseDenied.Number || call.Error == sqlerr.UnknownDatabase.Number {
		call.DB = activity.NoDatabase // it names another database
		s.process.NoteDatabase(activity.NoDatabase, "")
	}
	s.process.Counters.CountWork(&call)
	s.engine.recorder.Record(&call)
	s.audit(req.statement, err)
}

// Recorder returns the statistics of the statements that this node has run.
func (e *Engine) Recorder() *activity.Recorder { return e.recorder }

// An ActivitySource reports on the whole cluster.
type ActivitySource func(context.Context, activity.Request) activity.Report

// maxActivityReads bounds the reports that are being put together at once, which no session has yet paid for.
const maxActivityReads = 4

// Activity implements describe.Host. A statement that reads a table twice, as a join does, asks the cluster once.
func (h descriptionHost) Activity(ctx *sql.Context, request activity.Request) (activity.Report, error) {
	s := h.s
	if report, ok := s.run.activity[request.Topics]; ok {
		return report, nil
	}
	report, err := s.askForActivity(ctx, request)
	if err != nil {
		return report, err
	}
	if len(report.Missing) > 0 {
		ctx.Warn(sqlerr.Failed.Number, "These nodes did not answer, so their figures are left out: %s", strings.Join(report.Missing, ", "))
	}
	if s.run.activity == nil {
		s.run.activity = map[activity.Topic]activity.Report{}
	}
	s.run.activity[request.Topics] = report
	return report, s.memory.Hold(ctx, report.Bytes())
}

func (s *Session) askForActivity(ctx context.Context, request activity.Request) (report activity.Report, _ error) {
	e, waits := s.engine, (*storeWaits)(s)
	waits.StallBegan()
	defer waits.StallEnded()
	if err := e.activityReads.Acquire(ctx, 1); err != nil {
		return report, err
	}
	defer e.activityReads.Release(1)
	if e.activity != nil {
		return e.activity(ctx, request), ctx.Err()
	}
	report = e.recorder.Report(request, time.Now())
	report.Trim(request.Limit)
	return report, nil
}

// Databases implements describe.Host.
func (h descriptionHost) Databases() map[string]system.Database {
	return h.s.engine.system.Last().Databases
}
