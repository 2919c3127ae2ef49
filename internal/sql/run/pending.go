package run

import (
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

// Under autocommit each statement of a procedure is a transaction. If each waited for the store, a loop
// would manage a few rows a second. So they are left pending, and whatever could show them waits for them all.

// submit commits once, in the middle of a statement, and leaves the wait for the store to awaitPending.
func (tx *txnManager) submit() error {
	if err := tx.deferAuxiliary(); err != nil || tx.main == nil {
		return err
	}
	if err := tx.joinPending(tx.main.database); err != nil {
		return err
	}
	if tx.pending.Commits() == 0 {
		tx.lastDurable = tx.lastCommit
	}
	earlier := tx.pending.Commits()
	err := tx.commitWith(&tx.pending)
	if tx.pending.Commits() > earlier {
		tx.run.addIrreversible()
		tx.run.Add(rerun.Committed)
	}
	return err
}

// deferReads leaves pending what the transaction has read, so that it can be aborted.
func (tx *txnManager) deferReads() error {
	if err := tx.deferAuxiliary(); err != nil || tx.main == nil {
		return err
	}
	return tx.deferReadsOf(tx.main)
}

func (tx *txnManager) deferAuxiliary() (err error) {
	for i := 0; i < len(tx.auxiliary) && err == nil; i++ {
		err = tx.deferReadsOf(tx.auxiliary[i])
	}
	return err
}

func (tx *txnManager) deferReadsOf(t *dbTxn) error {
	err := tx.joinPending(t.database)
	if err == nil {
		tx.pending.AddReads(t.Txn)
	}
	return err
}

// joinPending waits for what is pending, unless that is on d. Only within one log is a commit
// sure to be durable if a later one is, and a database that has been opened again has another.
func (tx *txnManager) joinPending(d *storage.Database) error {
	if tx.pending.Accepts(d.Manager()) {
		return nil
	}
	return tx.awaitPending()
}

// awaitPending returns nil once all that is pending is durable. Any error ends the running statement.
func (tx *txnManager) awaitPending() error {
	if tx.pending == (txn.Pending{}) {
		return nil
	}
	commits := tx.pending.Commits()
	tx.tracker.StallBegan()
	committed, err := tx.pending.Wait(tx.process.Context())
	tx.tracker.StallEnded()
	if !committed {
		tx.lastCommit = tx.lastDurable
		if commits > 1 { // the error is about the last of them
			err = sqlerr.PartlyCommitted("may have been", err)
		}
	}
	return tx.run.fail(sqlerr.EndingTransaction(err))
}

// claimsNoEffect reports whether an error that leaves the transaction open also tells the client that nothing has changed.
func claimsNoEffect(err error) bool {
	return sqlerr.OutOfMemory.Is(err) || sqlerr.OutOfResources.Is(err) || sqlerr.TooLarge.Is(err)
}
