package run

import (
	"fmt"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// Every transaction is serializable, so once something that it has read has changed, it goes on reading the state before that.
// A client that asked for READ COMMITTED may be polling for just that change, and one that has waited for a lock relies on
// reading what the last holder wrote. Neither must be given the old value, so that is a conflict.
//
// Auxiliary transactions count too: finding a routine takes the snapshot from which its body will read rows.

var errMissedCommit = fmt.Errorf("%w: it asked for READ COMMITTED or waited for a lock, but is serializable, so it cannot show a newer commit "+
	"once one of its earlier answers has changed; end the transaction between polls, and take a lock before reading", txn.ErrConflict)

// errLeftSnapshot is the opposite case.
var errLeftSnapshot = fmt.Errorf("%w: it began WITH CONSISTENT SNAPSHOT and then locked or wrote, so it cannot show a row that has changed since; "+
	"say READ ONLY, or begin it with BEGIN", txn.ErrConflict)

// all yields the transaction on each database.
func (tx *transaction) all(yield func(*dbTxn) bool) {
	if tx.main != nil && !yield(tx.main) {
		return
	}
	for _, aux := range tx.auxiliary {
		if !yield(aux) {
			return
		}
	}
}

// expectCurrent comes before each statement, and each of a procedure's. checkCurrent follows it.
func (tx *txnManager) expectCurrent() {
	current := tx.asksReadCommitted() && !tx.run.replaying && tx.mode() != txnmode.ReadLocks
	for t := range tx.all {
		t.ForgetOwnReads()
		if current && !t.keepsSnapshot {
			t.ExpectCurrent()
		}
	}
}

// mayAwaitNamedLock reports whether a query's reads are worth recording for readTooEarly. A wrong no can only cost a conflict.
func (tx *txnManager) mayAwaitNamedLock(q *planner.Query) bool {
	inProcedure := tx.run.depth > 0 && !tx.run.enclosed
	return q.CallsFunctions() || inProcedure && tx.mode() != txnmode.Idle || tx.run.request.Statement.Is(parse.UsesNamedLocks)
}

// seeLastHolder follows the grant of a named lock, and a wait for LOCK TABLES. Package txn does the same for a row's lock.
// From then on the transaction reads all that has been committed so far, or checkCurrent fails it.
func (tx *txnManager) seeLastHolder() error {
	tx.asked = txn.Backdating{}
	for t := range tx.all {
		if err := t.ExpectCurrentFromNow(); err != nil {
			return tx.run.fail(errMissedCommit)
		}
	}
	return nil
}

// readTooEarly follows seeLastHolder. It returns a conflict if the running statement, with its functions and triggers, has
// already read something that an earlier holder has changed. A statement does not choose the order of its parts, so the lock covers them all.
func (tx *txnManager) readTooEarly(granted txn.Guards) error {
	for t := range tx.all {
		if t.ReadTooEarly(granted) || tx.run.listed[t.database] && !t.CatchUp() {
			return tx.run.fail(errMissedCommit)
		}
	}
	return nil
}

// checkCurrent returns a statement's outcome, or a conflict if a commit that it should have seen might have given another.
func (tx *txnManager) checkCurrent(outcome error) error {
	for t := range tx.all {
		missed, left := t.MissedCommit(), !tx.run.enclosed && t.ShowedLaterCommit() && tx.readsSnapshot()
		switch {
		case !missed && !left, outcome != nil && (sqlerr.EndsTransaction(outcome) || tx.saysNothing(outcome)):
		case missed:
			return tx.run.fail(errMissedCommit)
		default:
			return tx.run.fail(errLeftSnapshot)
		}
	}
	return outcome
}

// readsSnapshot is false for a write, which in MySQL too reads the newest rows, and for a replay, whose reply is compared with the first.
func (tx *txnManager) readsSnapshot() bool {
	_, loads := tx.run.statement.AST.(*sqlparser.Load)
	return !loads && !tx.run.statement.Is(parse.ChangesRows) && !tx.run.replaying
}
