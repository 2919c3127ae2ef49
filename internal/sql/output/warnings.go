package output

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

// Warnings keeps a session's list of warnings within its bounds.
type Warnings struct {
	Session *sql.BaseSession
	// LastError is that of the last statement to fail. The list has no SQLSTATE.
	LastError sqlerr.Code
	tally     *sql.Warning // the entry that counts the warnings for which the list has no room
}

// Add adds a note, a warning or an error. A full list still has room for the error that ends the statement.
func (l *Warnings) Add(w *sql.Warning) {
	s := l.Session
	kept, isError := int(s.WarningCount()), w.Level == "Error"
	if kept == 0 { // SHOW WARNINGS resets the count, but keeps the list
		kept = len(s.Warnings())
	}
	if kept <= expr.MaxWarnings {
		l.tally = nil // the list that had it has been cleared
	}
	switch {
	case l.tally != nil && (!isError || kept >= math.MaxUint16):
		l.tally.Code += expr.CountWarnings(w)
		return
	case kept >= math.MaxUint16:
		return
	case kept >= expr.MaxWarnings && !isError:
		w = expr.Tally(expr.CountWarnings(w))
		l.tally = w
	case len(w.Message) > maxWarningBytes:
		w = &sql.Warning{Level: w.Level, Code: w.Code, Message: strings.Clone(strings.ToValidUTF8(w.Message[:maxWarningBytes], ""))}
	}
	if isError && s.WarningCount() > 0 && l.tally == nil { // strict mode makes an error of what an expression has warned of
		became := func(earlier *sql.Warning) bool {
			return earlier.Level == "Warning" && earlier.Code == w.Code && earlier.Message == w.Message
		}
		l.Restore(SavedWarnings{slices.DeleteFunc(s.Warnings(), became), true})
	}
	s.Warn(w)
}

// AddError keeps a statement's error for SHOW WARNINGS, unless the node that the statement was forwarded to has.
func (l *Warnings) AddError(err error) {
	told := sqlerr.Translate(err)
	l.LastError = sqlerr.Code{Number: told.Num, State: told.State}
	if earlier := l.Session.Warnings(); len(earlier) == 0 || earlier[0].Level != "Error" || earlier[0].Code != told.Num {
		l.Add(&sql.Warning{Level: "Error", Code: told.Num, Message: told.Message})
	}
}

// SavedWarnings is a copy of the list, newest first. SHOW WARNINGS finds one that has been left by the statement before.
type SavedWarnings struct {
	list    []*sql.Warning
	counted bool // they are the running statement's own
}

// Save copies the list.
func (l *Warnings) Save() SavedWarnings {
	return SavedWarnings{l.Session.Warnings(), l.Session.WarningCount() > 0}
}

// Restore puts a copy back.
func (l *Warnings) Restore(w SavedWarnings) {
	s := l.Session
	s.ClearWarnings()
	for _, warning := range slices.Backward(w.list) {
		s.Warn(warning)
	}
	if !w.counted {
		s.ClearWarningCount()
	}
}

// SetAside empties the list. Its result puts the list back, and then, unless they are unwanted, those that have come since.
func (l *Warnings) SetAside(unwanted bool) (restore func()) {
	saved, tally := l.Save(), l.tally
	l.Session.ClearWarnings()
	return func() {
		since := l.Session.Warnings()
		l.Restore(saved)
		l.tally = tally
		for i := len(since) - 1; i >= 0 && !unwanted; i-- {
			l.Add(since[i])
		}
	}
}

// Telling reports whether the statement's warnings may reveal more of what it read than its reply does. A note
// about rounding does not: what an assignment reads counts as shown, but for a counter, which has no digits to round off.
func (l *Warnings) Telling() bool {
	s := l.Session
	return s.WarningCount() > 0 && slices.ContainsFunc(s.Warnings(), func(w *sql.Warning) bool { return !expr.IsRoundingNote(w) })
}

// Count must come before the list is cleared for the next statement, which may ask for the counts.
func (l *Warnings) Count() (counts forward.Counts) {
	for _, w := range l.Session.Warnings() {
		counts.Conditions += uint64(expr.CountWarnings(w))
		if w.Level == "Error" {
			counts.Errors++
		}
	}
	return counts
}
