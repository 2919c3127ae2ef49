package session

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/variable"
)

// request is a statement with all that running it depends on, other than the
// database and the session's variables.
type request struct {
	statement *parse.Statement
	args      []sqltypes.Value
	using     []string            // the variables of an EXECUTE, in place of args
	locals    procedure.Variables // of the routine that it is part of, or nil
	describe  bool
	counts    forward.Counts // of the statement before, as the client's node has them

	forward.Progress
	followed int  // how often Follows has changed
	allHeard bool // see router.mayBeMistaken
	answered bool // by another node

	time time.Time // for NOW()
	surroundings
	seed  *[32]byte // for RAND() and UUID(), once either is called
	draws []draw
	times []int64 // for NOW() in each step of a procedure, in Unix nanoseconds

	digest    digest // of its reply
	rehearsed rehearsal
}

// surroundings are the state, other than variables, that a statement finds in its session.
type surroundings struct {
	database string
	previous previous
}

// previous is what a statement can learn about those before it.
type previous struct{ rowCount, foundRows, insertID int64 }

type draw struct{ counter, value uint64 }

// capture notes the session state that a statement starts from, and restore puts that back for another run.
func (r *surroundings) capture(s *sql.BaseSession) {
	info := s.GetLastQueryInfo()
	r.database = s.GetCurrentDatabase()
	r.previous = previous{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load()}
}

func (r *surroundings) restore(s *sql.BaseSession) {
	if s.GetCurrentDatabase() != r.database {
		s.SetCurrentDatabase(r.database)
	}
	info := s.GetLastQueryInfo()
	info.RowCount.Store(r.previous.rowCount)
	info.FoundRows.Store(r.previous.foundRows)
	info.LastInsertId.Store(r.previous.insertID)
}

// warnings is a session's list of them, newest first. SHOW WARNINGS finds one that has been left by the statement before.
type warnings struct {
	list    []*sql.Warning
	counted bool // they are the running statement's own
}

func warningsOf(s *sql.BaseSession) warnings { return warnings{s.Warnings(), s.WarningCount() > 0} }

// hasTellingWarnings reports whether the statement's warnings may reveal more of what it read than its reply does. A note
// about rounding does not: what an assignment reads counts as shown, but for a counter, which has no digits to round off.
func hasTellingWarnings(s *sql.BaseSession) bool {
	return s.WarningCount() > 0 && slices.ContainsFunc(s.Warnings(), func(w *sql.Warning) bool { return !expr.IsRoundingNote(w) })
}

// countConditions must come before the list is cleared for the next statement, which may ask for the counts.
func countConditions(s *sql.BaseSession) (counts forward.Counts) {
	for _, w := range s.Warnings() {
		counts.Conditions += uint64(expr.CountWarnings(w))
		if w.Level == "Error" {
			counts.Errors++
		}
	}
	return counts
}

func (w warnings) restore(s *sql.BaseSession) {
	s.ClearWarnings()
	for _, warning := range slices.Backward(w.list) {
		s.Warn(warning)
	}
	if !w.counted {
		s.ClearWarningCount()
	}
}

// bytes estimates the memory that keeping r takes. A syntax tree is several times its text.
func (r *request) bytes() int64 {
	n := 512 + 4*len(r.statement.Text) + 16*len(r.draws) + 8*len(r.times)
	for _, arg := range r.args {
		n += 32 + arg.Len()
	}
	return int64(n)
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

// replayLog is what it takes to run a transaction again.
type replayLog struct {
	requests  []*request
	variables firstValues // those that it has set
	locked    bool        // the client has been told that it holds a row's lock
	lost      bool        // it cannot be run again
	restarts  int
	tries     int // restarts since the client was last answered
	bytes     int64
	reserved  int64 // from the engine's budget

	variableBytes int64 // of the values in variables, which the session pays for
}

func (log *replayLog) forget(budget *semaphore.Weighted) {
	if log.reserved > 0 {
		budget.Release(log.reserved)
	}
	*log = replayLog{lost: true}
}

// digest is a running hash.
type digest uint64

func (d *digest) addString(s string) { *d = digest(xxh3.HashStringSeed(s, uint64(*d))) }

func (d *digest) addNumber(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	*d = digest(xxh3.HashSeed(b[:], uint64(*d)))
}

func (d *digest) addValue(v sqltypes.Value) {
	if v.IsNull() {
		*d++
	}
	*d = digest(xxh3.HashSeed(v.Raw(), uint64(*d)))
}

// Draw implements storage.Session.
func (s *Session) Draw(counter uint64, next func() (uint64, error)) (uint64, error) {
	req, i := s.run.request, s.run.draws
	if s.run.replaying && i < len(req.draws) && req.draws[i].counter == counter {
		s.run.draws++
		return req.draws[i].value, nil
	}
	value, err := next()
	s.run.drew = true
	if err == nil && !s.run.replaying && s.tx.mode.Open() {
		req.draws = append(req.draws, draw{counter, value})
	}
	return value, err
}
