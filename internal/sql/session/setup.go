package session

import (
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// In MySQL no fault can fail a USE or a SET and keep the connection, so clients send more behind them, and "mysql --force" goes on.
// That would run in the wrong database, or without its settings or its lock. Such a client is disconnected instead.

// failedSetup is a statement that was to prepare the session for later ones, and that a fault has failed.
type failedSetup struct {
	cause *mysql.SQLError
	// misplaced says that it was a USE. Until another succeeds, even a client that has heard of it may not write.
	misplaced bool
	fresh     bool // no statement has come since
	unheard   bool // the next command was sent before the error had reached the client
}

// noteSetup follows each statement on the client's own node.
func (s *Session) noteSetup(st *parse.Statement, err error) {
	use, _ := st.AST.(*sqlparser.Use)
	if err == nil && use != nil {
		s.setup = failedSetup{}
	}
	if err == nil || !mayPass(err) {
		return
	}
	switch ast := st.AST.(type) { // they may not have come as far as discarding the old statement
	case *sqlparser.Prepare:
		s.discardPrepared(ast.Name)
	case *sqlparser.Deallocate:
		s.discardPrepared(ast.Name)
	}
	if misplaced := use != nil && !system.SameName(use.DBName.String(), s.GetCurrentDatabase()); misplaced || setsUp(st) {
		s.failSetup(err, misplaced)
	}
}

func (s *Session) discardPrepared(name string) {
	s.vars.SetPrepared(strings.ToLower(name), nil)
	s.router.noteLocalChange()
}

func (s *Session) failSetup(err error, misplaced bool) {
	if sqlerr.Locked.Is(err) || sqlerr.LockTimeout.Is(err) {
		return // which MySQL gives too, so its clients expect them
	} else if misplaced || !s.tx.mode.Failed() { // or else the rest of its transaction is refused anyway
		s.setup = failedSetup{sqlerr.Translate(err), misplaced || s.setup.misplaced, true, s.conn.Pipelines != nil && s.conn.Pipelines()}
	}
}

// setsUp reports whether later statements may depend on more of this one than its rows. An opener is left to opener.go.
func setsUp(st *parse.Statement) bool {
	switch ast := st.AST.(type) {
	case *sqlparser.Set, *sqlparser.LockTables, *sqlparser.Prepare, *parse.Do, *parse.GetDiagnostics:
		return !setsAutocommit(st)
	case sqlparser.SelectStatement:
		if ast.GetInto() != nil || strings.Contains(strings.ToLower(st.Text), "last_insert_id") {
			return true
		}
	}
	return st.Kind == parse.Define || st.Is(parse.UsesNamedLocks) || strings.Contains(st.Text, ":=")
}

// refuseBehindSetup returns an error if it has ended the session.
func (s *Session) refuseBehindSetup(req *request) error {
	failed := s.setup
	s.setup.fresh = false
	if failed.unheard || failed.misplaced && !req.Describe && s.prepared.named(req.Statement).Is(parse.Writes|parse.Calls) {
		s.released = true
		return sqlerr.NotCommitted.New("Not run, and the connection is closed: a command that was to prepare for this one had failed (error %d: %s)",
			failed.cause.Num, failed.cause.Message)
	}
	return nil
}
