package run

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
)

// A statement whose database is handed over starts again on the new owner. That is impossible once it has sent rows,
// read the client's file, or committed part of a procedure. So it first holds the database, and a handover waits for it.
// If a handover is waiting already, the statement gives up while it still can, and starts again once that is over.

var errHandingOver = fmt.Errorf("%w for a move to another node", base.ErrClosed)

// handoverHold is the running statement's part in a handover. It lasts through the statement's retries after conflicts.
type handoverHold struct {
	hold    *txn.Hold // or nil
	refused *txn.Manager
}

// holdDatabase comes before the running statement does something after which it could not start over on another node.
func (tx *txnManager) holdDatabase(d *storage.Database) error {
	tx.waits.admission.Spare()
	h := &tx.handover
	if h.hold != nil || d == nil || d.Elsewhere() != nil || tx.run.replaying {
		return nil
	}
	h.hold = d.Manager().Hold()
	if h.hold == nil {
		h.refused = d.Manager()
		return tx.run.fail(errHandingOver)
	}
	tx.waits.admission.SetUrgency(h.hold.Urgency())
	return nil
}

// databaseInUse returns the database whose rows the running statement is reading now, if there is one.
func (tx *transaction) databaseInUse() *storage.Database {
	switch {
	case tx.main != nil:
		return tx.main.database
	case len(tx.pastReads) > 0:
		return tx.pastReads[0].Database
	}
	return nil
}

// releaseDatabase lets a handover go ahead.
func (tx *txnManager) releaseDatabase() {
	if h := &tx.handover; h.hold != nil {
		tx.waits.admission.SetUrgency(nil)
		h.hold.Release()
		h.hold = nil
	}
}

// await returns once the database that refused a hold, if one did, has closed or is staying for now. The session must have no transaction on it.
func (h *handoverHold) await(ctx context.Context) error {
	if h.refused == nil {
		return nil
	}
	return h.refused.AwaitHandover(ctx)
}
