package session

import (
	"fmt"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// characteristics are from SET TRANSACTION, for one transaction alone. Each is nil if the session's variable decides.
type characteristics struct{ readOnly, readCommitted *bool }

// defaultReadOnly reports whether a transaction that does not say is read-only.
func (tx *txnManager) defaultReadOnly() bool {
	if tx.next.readOnly != nil {
		return *tx.next.readOnly
	}
	return tx.vars.ReadOnly
}

var errInTransaction = sqlerr.InTransaction.New("Transaction characteristics can't be changed while a transaction is in progress")

// setNext runs SET TRANSACTION.
func (tx *txnManager) setNext(set *sqlparser.Set) error {
	if tx.mode.Open() {
		return errInTransaction
	}
	for _, characteristic := range set.Exprs {
		if value, ok := characteristic.Expr.(*sqlparser.SQLVal); ok {
			if words := string(value.Val); words == sqlparser.TxReadOnly || words == sqlparser.TxReadWrite {
				tx.next.readOnly = new(words == sqlparser.TxReadOnly)
			} else {
				tx.next.readCommitted = new(words == sqlparser.IsolationLevelReadCommitted || words == sqlparser.IsolationLevelReadUncommitted)
			}
		}
	}
	return nil
}

// Every transaction is serializable, so once something that it has read has changed, it goes on reading the state before that.
// A client that asked for READ COMMITTED may be polling for just that change. It must not be given the old value, so that is a conflict.

var errMissedCommit = fmt.Errorf("%w: it asked for READ COMMITTED, but is serializable, so it cannot show a newer commit once "+
	"one of its earlier answers has changed; end the transaction between polls, or use autocommit", txn.ErrConflict)

func (tx *txnManager) asksReadCommitted() bool {
	if tx.next.readCommitted != nil {
		return *tx.next.readCommitted
	}
	return tx.vars.ReadCommitted
}

func (tx *txnManager) wantsCurrent() bool {
	return tx.asksReadCommitted() && tx.main != nil && !tx.run.replaying && !tx.main.keepsSnapshot && tx.mode != txnmode.ReadLocks
}

// expectCurrent comes before each statement, and each of a procedure's. checkCurrent follows it.
func (tx *txnManager) expectCurrent() {
	if tx.wantsCurrent() {
		tx.main.ExpectCurrent()
	}
}

// checkCurrent returns a statement's outcome, or a conflict if READ COMMITTED might have given another.
func (tx *txnManager) checkCurrent(outcome error) error {
	if tx.main != nil && tx.main.MissedCommit() && (outcome == nil || !sqlerr.EndsTransaction(outcome) && !isTransient(outcome)) {
		return tx.run.fail(errMissedCommit)
	}
	return outcome
}
