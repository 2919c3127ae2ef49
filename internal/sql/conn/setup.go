package conn

import (
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// In MySQL no fault can fail a statement and keep the connection, so clients send more behind it, and "mysql --force" goes on.
// That would run in the wrong database, or without its variables or its lock. Such a client is disconnected instead.
//
// Every command is taken for one that prepares the session for later ones, unless it is Plain.

// failedSetup is a command that a fault has failed, and on which later ones may depend.
type failedSetup struct {
	cause *mysql.SQLError
	// misplaced says that it was a USE. Until another succeeds, even a client that has heard of it may not write.
	misplaced bool
	fresh     bool // no command has come since
	unheard   bool // the next command was sent before the error had reached the client

	// endangers says which of the commands that follow are refused, for as long as each is sent before the last has been answered.
	endangers dependents
}

// dependents are the commands that may depend on a failed one, although the next one need not.
type dependents uint8

const (
	noDependents dependents = iota
	// usersOfSession follow a plain command, which may have been meant to set LAST_INSERT_ID(), or a variable through a trigger.
	usersOfSession
	// allAfterTransaction follow any other that was in a transaction. The rest of that transaction is refused anyway.
	allAfterTransaction
)

func (f failedSetup) guards() bool {
	return f.misplaced || f.fresh || f.unheard || f.endangers != noDependents
}

// MayPass reports whether an error is a fault's, so that the same statement may succeed another time.
func MayPass(err error) bool {
	return sqlerr.EndsTransaction(err) || sqlerr.IsTransient(err) || sqlerr.DatabaseBusy.Is(err)
}

// isBusyLock reports whether MySQL gives the same error in the same case, so that its clients expect it.
func isBusyLock(err error) bool { return sqlerr.Locked.Is(err) || sqlerr.LockTimeout.Is(err) }

func (s *State) noteSetup(e Answered) {
	switch {
	case e.Err == nil && e.Uses:
		s.setup = failedSetup{}
	case e.Err == nil || !MayPass(e.Err):
	case e.Plain:
		s.guardDependents(e.Err, usersOfSession)
	default:
		s.failSetup(e.Err, e.Leaves, e.SentAhead)
	}
}

// noteSkipped takes the statements that were never parsed for a setup, since any of them may have been one.
func (s *State) noteSkipped(e RestSkipped) {
	if MayPass(e.Err) {
		s.failSetup(e.Err, false, e.SentAhead)
	}
}

func (s *State) failSetup(err error, misplaced, sentAhead bool) {
	if s.Mode.Failed() && !misplaced {
		s.guardDependents(err, allAfterTransaction)
	} else if !isBusyLock(err) {
		s.setup = failedSetup{cause: sqlerr.Translate(err), misplaced: misplaced || s.setup.misplaced, fresh: true, unheard: sentAhead}
	}
}

func (s *State) guardDependents(err error, which dependents) {
	if !isBusyLock(err) && !sqlerr.Conflict.Is(err) && which > s.setup.endangers { // MySQL has deadlocks too
		s.setup.cause, s.setup.endangers = sqlerr.Translate(err), which
	}
}

// refuseBehindSetup returns an error if a command may depend on a setup that has failed.
func (s *State) refuseBehindSetup(e Arrived) error {
	if !s.pipeline.early { // its client has had every reply
		s.setup.endangers = noDependents
	}
	s.setup.fresh = false
	failed := s.setup
	misplaced := failed.misplaced && e.MayWrite && !e.Describes
	depends := failed.endangers == allAfterTransaction || failed.endangers == usersOfSession && !e.Plain
	if failed.unheard || misplaced || depends && !s.Mode.Failed() {
		return sqlerr.NotCommitted.New("Not run, and the connection is closed: a command that was to prepare for this one had failed (error %d: %s)",
			failed.cause.Num, failed.cause.Message)
	}
	return nil
}
