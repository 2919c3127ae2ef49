package run

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/variable"
)

// Work that runs again must start from the same session. All that a statement can change there is
// either put back through this file, or forbids the run through txnManager.forbidReplay.
//
// The few things that every statement changes are copied at each undoPoint. The rest are variables, among which are temporary
// tables and the statements from PREPARE. Each change to one of those is noted in the undoLog, which keeps its first value for
// every point that is marked. So the log does not grow with the number of changes, and a request that changes none pays nothing.

// undoLog has the points to which the session can be put back.
type undoLog struct {
	tx        *txnManager
	innermost *undoPoint // each has the one around it
	ofRequest undoPoint  // here, so that a request allocates none
}

// undoPoint is a session at one moment, outside its transaction.
type undoPoint struct {
	surroundings
	warnings  output.SavedWarnings
	released  bool
	grants    lockset.Mark // of named locks
	variables firstValues  // filled in as they change

	outer *undoPoint
}

// save returns the session as it is now. The point hears of no change unless it is marked.
func (u *undoLog) save() (p undoPoint) {
	p.warnings, p.released, p.grants = u.tx.warnings.Save(), u.tx.released, u.tx.grants()
	p.capture(u.tx.state)
	return p
}

// mark makes p the session as it is now, and returns it. It must be followed by unmark.
func (u *undoLog) mark(p *undoPoint) *undoPoint {
	*p = u.save()
	p.outer, u.innermost = u.innermost, p
	return p
}

func (u *undoLog) unmark(p *undoPoint) { u.innermost, *p = p.outer, undoPoint{} }

// note follows each change of a variable, in case the request, a part of its procedure or the whole transaction is run again.
func (u *undoLog) note(x variable.Name, old variable.Value) {
	for p := u.innermost; p != nil; p = p.outer {
		p.variables.keep(x, old)
	}
	for _, retry := range u.tx.run.retries { // which overlap the others, and so are not among them
		retry.variables.keep(x, old)
	}
	u.tx.log.keep(x, old)
}

// keep notes the value with which a replay is to begin. No PREPARE is replayed, so a replay must leave its statement as it is.
func (log *replayLog) keep(x variable.Name, old variable.Value) {
	if !x.IsPrepared() && log.variables.keep(x, old) {
		log.variableBytes += old.Bytes()
	}
}

// restore puts the session back, but for its named locks.
func (u *undoLog) restore(p *undoPoint) {
	u.tx.vars.Swap(p.variables)
	p.variables = nil
	p.surroundings.restore(u.tx.state)
	u.tx.warnings.Restore(p.warnings)
	u.tx.released = p.released
}

// firstValues has the values that variables had before they were first set.
type firstValues map[variable.Name]variable.Value

// keep reports whether old is the first value.
func (first *firstValues) keep(x variable.Name, old variable.Value) bool {
	if *first == nil {
		*first = firstValues{}
	}
	_, kept := (*first)[x]
	if !kept {
		(*first)[x] = old
	}
	return !kept
}

// surroundings are the state, other than variables, that a statement finds in its session.
type surroundings struct {
	database string
	previous previous
}

// previous is what a statement can learn about those before it.
type previous struct{ rowCount, foundRows, insertID int64 }

func (r *surroundings) capture(s *sql.BaseSession) {
	info := s.GetLastQueryInfo()
	r.database = s.GetCurrentDatabase()
	r.previous = previous{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load()}
}

func (r *surroundings) restore(s *sql.BaseSession) {
	makeCurrent(s, r.database)
	info := s.GetLastQueryInfo()
	info.RowCount.Store(r.previous.rowCount)
	info.FoundRows.Store(r.previous.foundRows)
	info.LastInsertId.Store(r.previous.insertID)
}

// makeCurrent is SetCurrentDatabase, which builds a logger even if nothing changes.
func makeCurrent(s *sql.BaseSession, database string) {
	if s.GetCurrentDatabase() != database {
		s.SetCurrentDatabase(database)
	}
}
