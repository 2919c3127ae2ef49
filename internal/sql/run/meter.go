package run

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// callMeter measures the running statement.
type callMeter struct {
	request   *Request
	trips     int64 // the session's, when it began
	lockWaits txn.LockWaits
	work      activity.Work

	database    *storage.Database // the first that it used
	usedSeveral bool              // it has used another too
}

func (m *callMeter) databaseID(st *parse.Statement) base.DatabaseID {
	if m.database == nil || m.usedSeveral || m.database.Elsewhere() != nil || st.Kind == parse.Account {
		return activity.NoDatabase
	}
	return m.database.ID()
}

// statementMeter measures each statement on the node that runs it, and counts it against the database that
// it used. That database's tenant can read its shape, so it is never counted against the session's current
// database as such: an administrator's statement about another tenant may have been sent from there.
type statementMeter struct {
	*core
	callMeter
}

// begin starts to measure a statement. open is the session's main transaction, or nil.
func (m *statementMeter) begin(req *Request, open *dbTxn) {
	m.callMeter = callMeter{request: req, trips: m.waits.trips.Load()}
	if open != nil && req.Statement.Is(parse.Begins|parse.Ends) { // either ends the open transaction
		m.noteUse(open.database)
	}
}

// noteUse is called each time that the running statement reads or writes a database.
func (m *statementMeter) noteUse(d *storage.Database) {
	switch {
	case m.database == d:
	case m.database == nil:
		m.database = d
		if m.request != nil && d.Elsewhere() == nil {
			m.process.NoteDatabase(d.ID(), m.request.Statement.Shape())
		}
	case !system.SameName(m.database.Name(), d.Name()): // AS OF gives another Database of the same name
		m.usedSeveral = true
		m.process.NoteDatabase(activity.NoDatabase, "")
	}
}

func (m *statementMeter) end(req *Request, result *Result, err error) {
	defer func() { m.callMeter, m.run.activity = callMeter{}, nil }() // an idle session must not keep those alive
	if goesOn(err) || req.Describe || req.Statement.AST == nil {
		return
	}
	if req.Statement.Is(parse.Begins) && m.database == nil && err == nil {
		return // it did nothing, and every client of the node would be counting in one entry
	}
	call := activity.Call{DB: m.databaseID(req.Statement), Shape: req.Statement.Shape(), Ended: time.Now(), Session: m.process.Identity(), Work: m.work}
	call.Time, call.StoreTrips = call.Ended.Sub(m.process.StatementBegan()), m.waits.trips.Load()-m.trips
	call.LockWaits, call.LockTime = m.lockWaits.Count, m.lockWaits.Time
	call.Slow = call.Time > m.vars.SlowAfter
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
		m.process.NoteDatabase(activity.NoDatabase, "")
	}
	m.process.Counters.CountWork(&call)
	m.engine.recorder.Record(&call)
	m.audit(req.Statement, err)
}
