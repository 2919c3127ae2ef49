package session

import (
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// In MySQL no fault can fail a statement and keep the connection, so clients send more behind it, and "mysql --force" goes on.
// That would run in the wrong database, or without its variables or its lock. Such a client is disconnected instead.
//
// Every statement is taken for one that prepares the session for later ones, unless isPlain lists it.

// failedSetup is a statement that a fault has failed, and on which later ones may depend.
type failedSetup struct {
	cause *mysql.SQLError
	// misplaced says that it was a USE. Until another succeeds, even a client that has heard of it may not write.
	misplaced bool
	fresh     bool // no statement has come since
	unheard   bool // the next command was sent before the error had reached the client

	// endangers says which of the commands that follow are refused, for as long as each is sent before the last has been answered.
	endangers dependents
}

// dependents are the commands that may depend on a failed statement, although the next one need not.
type dependents uint8

const (
	noDependents dependents = iota
	// usersOfSession follow a plain statement, which may have been meant to set LAST_INSERT_ID(), or a variable through a trigger.
	usersOfSession
	// allAfterTransaction follow any other that was in a transaction. The rest of that transaction is refused anyway.
	allAfterTransaction
)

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
	if s.isPlain(st) {
		s.guardDependents(err, usersOfSession)
	} else {
		s.failSetup(err, use != nil && !system.SameName(use.DBName.String(), s.GetCurrentDatabase()))
	}
}

func (s *Session) discardPrepared(name string) {
	s.vars.SetPrepared(strings.ToLower(name), nil)
	s.router.noteLocalChange()
}

// isBusyLock reports whether MySQL gives the same error in the same case, so that its clients expect it.
func isBusyLock(err error) bool { return sqlerr.Locked.Is(err) || sqlerr.LockTimeout.Is(err) }

func (s *Session) failSetup(err error, misplaced bool) {
	if s.tx.mode.Failed() && !misplaced {
		s.guardDependents(err, allAfterTransaction)
	} else if !isBusyLock(err) {
		s.setup = failedSetup{cause: sqlerr.Translate(err), misplaced: misplaced || s.setup.misplaced, fresh: true, unheard: s.conn.Pipelines != nil && s.conn.Pipelines()}
	}
}

func (s *Session) guardDependents(err error, which dependents) {
	if !isBusyLock(err) && !sqlerr.Conflict.Is(err) && which > s.setup.endangers { // MySQL has deadlocks too
		s.setup.cause, s.setup.endangers = sqlerr.Translate(err), which
	}
}

// isPlain reports whether a statement is on the short list of those that name nothing which the session keeps: reads and
// writes of rows, and the bounds of a transaction, which are left to opener.go and loss.go.
func (s *Session) isPlain(st *parse.Statement) bool {
	switch st.AST.(type) {
	case *parse.Begin, *parse.End, *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return true
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *parse.Show:
		return !st.Is(parse.UsesSession) && !bind.HasStoredCall(s.template, st.AST)
	}
	return false
}

// refuseBehindSetup returns an error if it has ended the session.
func (s *Session) refuseBehindSetup(req *request) error {
	if !req.early { // its client has had every reply
		s.setup.endangers = noDependents
	}
	failed := s.setup
	s.setup.fresh = false
	if failed.cause == nil {
		return nil
	}
	st := s.prepared.named(req.Statement)
	misplaced := failed.misplaced && !req.Describe && st.Is(parse.Writes|parse.Calls)
	depends := failed.endangers == allAfterTransaction || failed.endangers == usersOfSession && !s.isPlain(st)
	if failed.unheard || misplaced || depends && !s.tx.mode.Failed() {
		s.released = true
		return sqlerr.NotCommitted.New("Not run, and the connection is closed: a command that was to prepare for this one had failed (error %d: %s)",
			failed.cause.Num, failed.cause.Message)
	}
	return nil
}
