package session

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// maxWarningBytes is MySQL's limit on a message. A session's warnings outlast the statement.
const maxWarningBytes = 512

// Warn implements sql.Session. A full list still has room for the error that ends the statement.
func (s *Session) Warn(w *sql.Warning) {
	if w.Level == "Note" {
		if wanted, _ := s.vars.GetSystem(s.template, "sql_notes"); wanted == int8(0) {
			return
		}
	}
	kept, isError := int(s.WarningCount()), w.Level == "Error"
	if kept == 0 { // SHOW WARNINGS resets the count, but keeps the list
		kept = len(s.Warnings())
	}
	if kept <= expr.MaxWarnings {
		s.tally = nil // the list that had it has been cleared
	}
	switch {
	case s.tally != nil && (!isError || kept >= math.MaxUint16):
		s.tally.Code += expr.CountWarnings(w)
		return
	case kept >= math.MaxUint16:
		return
	case kept >= expr.MaxWarnings && !isError:
		w = expr.Tally(expr.CountWarnings(w))
		s.tally = w
	case len(w.Message) > maxWarningBytes:
		w = &sql.Warning{Level: w.Level, Code: w.Code, Message: strings.Clone(strings.ToValidUTF8(w.Message[:maxWarningBytes], ""))}
	}
	if isError && s.WarningCount() > 0 && s.tally == nil { // strict mode makes an error of what an expression has warned of
		became := func(earlier *sql.Warning) bool {
			return earlier.Level == "Warning" && earlier.Code == w.Code && earlier.Message == w.Message
		}
		warnings{slices.DeleteFunc(s.Warnings(), became), true}.restore(s.BaseSession)
	}
	s.BaseSession.Warn(w)
}

// ReportedWarnings returns the count of warnings for a reply, which has 16 bits for it.
func (s *Session) ReportedWarnings() uint16 {
	return uint16(min(expr.WarningsGiven(s), math.MaxUint16))
}

// noteError sets ROW_COUNT() for a statement that has failed. It also keeps the error for SHOW WARNINGS,
// unless the node that the statement was forwarded to has.
func (s *Session) noteError(err error) {
	s.GetLastQueryInfo().RowCount.Store(-1)
	told := sqlerr.Translate(err)
	if earlier := s.Warnings(); len(earlier) == 0 || earlier[0].Level != "Error" || earlier[0].Code != told.Num {
		s.Warn(&sql.Warning{Level: "Error", Code: told.Num, Message: told.Message})
	}
}

// warnings is a session's list of them, newest first. SHOW WARNINGS finds one that has been left by the statement before.
type warnings struct {
	list    []*sql.Warning
	counted bool // they are the running statement's own
}

func warningsOf(s *sql.BaseSession) warnings { return warnings{s.Warnings(), s.WarningCount() > 0} }

func (w warnings) restore(s *sql.BaseSession) {
	s.ClearWarnings()
	for _, warning := range slices.Backward(w.list) {
		s.Warn(warning)
	}
	if !w.counted {
		s.ClearWarningCount()
	}
}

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
