package run

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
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

// inherited returns the characteristics of a transaction that begins now. As in MySQL, it has those of one that it ends, by BEGIN or AND CHAIN.
func (tx *txnManager) inherited() (readOnly bool, readCommitted *bool) {
	if !tx.begun() || tx.mode() == txnmode.ReadLocks || tx.mode() == txnmode.Past { // the client did not ask for these to be read-only
		return tx.defaultReadOnly(), tx.next.readCommitted
	} else if !tx.mode().Explicit() && tx.main == nil { // a savepoint alone begins nothing in MySQL
		return tx.vars.ReadOnly, nil
	}
	return tx.mode().ReadOnly(), tx.next.readCommitted
}

var errInTransaction = sqlerr.InTransaction.New("Transaction characteristics can't be changed while a transaction is in progress")

// setNext runs SET TRANSACTION.
func (tx *txnManager) setNext(set *sqlparser.Set) error {
	if tx.mode().Open() {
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

func (tx *txnManager) asksReadCommitted() bool {
	if tx.next.readCommitted != nil {
		return *tx.next.readCommitted
	}
	return tx.vars.ReadCommitted
}

// characteristicNamed returns a characteristic of the next transaction, and that of the session.
func (st *setter) characteristicNamed(name string) (next **bool, sessions *bool) {
	if strings.HasSuffix(name, "read_only") {
		return &st.tx.next.readOnly, &st.vars.ReadOnly
	}
	return &st.tx.next.readCommitted, &st.vars.ReadCommitted
}

// applyToNext sets @@transaction_isolation or the like for the next transaction alone. The session's variable checks and
// decodes the value. That goes by both of its names, so it takes the assignments to both.
func (st *setter) applyToNext(ctx *sql.Context, aliases []assignment) error {
	if st.tx.begun() || st.run.enclosed {
		return errInTransaction
	}
	st.run.Add(rerun.Unrepeatable)
	var own firstValues
	defer func() { st.vars.Swap(own) }()
	for _, x := range aliases {
		if err := st.apply(ctx, x, &own); err != nil {
			return err
		}
	}
	next, sessions := st.characteristicNamed(aliases[0].name)
	*next = new(*sessions)
	return nil
}

// applyCharacteristic sets one for the session. An open transaction keeps its own.
func (st *setter) applyCharacteristic(ctx *sql.Context, x assignment, before *firstValues) error {
	switch next, sessions := st.characteristicNamed(x.name); {
	case !st.tx.begun():
		*next = nil
	case *next == nil && !st.run.replaying:
		*next = new(*sessions)
	}
	return st.apply(ctx, x, before)
}
