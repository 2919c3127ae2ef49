package run

import (
	"context"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// confirmer makes a transaction's replies wait. Nothing that depends on data reaches the client
// until it has been confirmed: the lease holds, and what it shows is durable.
type confirmer struct{ *txnManager }

// provisional returns the reads whose replies the settings let show commits that are not durable.
func (tx confirmer) provisional() hotrows.Reads {
	switch main := tx.main; {
	case tx.onlyReads():
		return hotrows.NoReads
	case tx.vars.DurableReads == variable.DurableReadsOff:
		return hotrows.AllReads
	case main == nil || main.policy == hotrows.Policy{}:
		return hotrows.NoReads
	}
	// A transaction has kept only the records that its first policy needs.
	if now := tx.hotRows.on(tx.main.database); now == tx.main.policy || now.Pipelined && tx.main.policy.Pipelined {
		return now.Provisional
	}
	return hotrows.NoReads
}

// validateError returns a statement's error once it is known not to rest on a leader's write that will
// never commit, and otherwise a conflict. A client retries after a conflict, but takes a duplicate
// key or a failed CHECK for a fact.
func (tx confirmer) validateError(ctx context.Context, err error) error {
	if tx.main == nil || !tx.main.Follows() || tx.saysNothing(err) {
		return err
	}
	if unsettled := tx.main.SettleReads(ctx); unsettled != nil {
		return tx.unanswerable(unsettled)
	}
	return err
}

// disclose comes before a statement that writes gives its client a value, or leaves one in the session: see txn.Txn.Disclose.
func (tx confirmer) disclose(ctx context.Context) error {
	if tx.main == nil {
		return nil
	}
	err := tx.main.Disclose(ctx)
	if sqlerr.EndsTransaction(err) {
		return tx.run.fail(err)
	}
	return err
}

// unanswerable returns the error for a statement that has run but cannot be answered.
// Its effects are in the transaction, so that must end.
func (tx *txnManager) unanswerable(err error) error {
	if tx.mode().Open() && !sqlerr.EndsTransaction(err) {
		return sqlerr.NotCommitted.New("Not committed; safe to retry (%v)", err)
	}
	return err
}

// confirm returns nil if what the running statement has read may be told to the
// client, with the statement's error if it has failed. Only a provisional read
// may show a commit that is not durable, and an error never does.
func (tx confirmer) confirm(ctx context.Context, failed bool) error {
	if err := tx.confirmAuxiliary(ctx); err != nil {
		return err
	}
	tx.tracker.StallBegan()
	defer tx.tracker.StallEnded()
	provisional := tx.provisional()
	if tx.run.Has(rerun.AskedDurable) {
		provisional = hotrows.NoReads
	}
	wholeValues := tx.warnings.Telling() || tx.run.Has(rerun.Raised) // either may rest on any value that was read
	if tx.run.request.MayHold && !failed && !wholeValues && tx.mayWithhold() && provisional != hotrows.AllReads {
		tx.withheld = true
		return nil
	} else if err := tx.confirmWithheld(); err != nil {
		return err
	}
	return tx.confirmMain(ctx, provisional, failed, wholeValues)
}

func (tx confirmer) mayWithhold() bool {
	return tx.main != nil && tx.mode().Open() && !tx.mode().OnSnapshot() && !tx.run.Has(rerun.Irreversible|rerun.UsedLocks) && !tx.main.Pipelined()
}

func (tx confirmer) confirmMain(ctx context.Context, provisional hotrows.Reads, failed, wholeValues bool) error {
	switch main := tx.main; {
	case main == nil || tx.run.usedNoData():
		return nil
	case !tx.mode().Open():
		return main.Confirm(ctx)
	case failed:
		return main.ConfirmReads(ctx)
	case provisional == hotrows.AllReads:
		tx.showedProvisional = true
		return main.ConfirmLease(ctx)
	case provisional == hotrows.LockedReads:
		showed, err := main.ConfirmUnlocked(ctx, wholeValues)
		tx.showedProvisional = tx.showedProvisional || showed
		return err
	case wholeValues:
		return main.ConfirmReads(ctx)
	default:
		return main.ConfirmShown(ctx)
	}
}

// confirmAuxiliary confirms the other databases that the statement has looked at, since nothing later will. An
// idle database renews its lease with a trip to the store, and information_schema may have read hundreds.
func (tx confirmer) confirmAuxiliary(ctx context.Context) error {
	if len(tx.auxiliary) == 0 {
		return nil
	}
	tx.tracker.StallBegan()
	defer tx.tracker.StallEnded()
	confirm := (*txn.Txn).Confirm
	if tx.run.request.Describe {
		confirm = (*txn.Txn).ConfirmReads // some drivers prepare every statement, and must not wait for the whole log
	}
	if len(tx.auxiliary) == 1 {
		return confirm(tx.auxiliary[0].Txn, ctx)
	}
	group := contain.NewGroup()
	for _, aux := range tx.auxiliary {
		group.Go(func() error { return confirm(aux.Txn, ctx) })
	}
	return group.Wait()
}

// MaySend implements output.Sender. It is false for an autocommit statement that has written, whose rows are not true until it commits.
// A listing keeps its rows while memory is ample, so that it can still start over if a database is dropped, renamed or moved.
func (tx confirmer) MaySend() bool {
	if tx.run.Has(rerun.ReadCatalog) && !tx.run.Has(rerun.Streamed) && tx.memory.Charged() < tx.memory.SpareBytes() {
		return false
	}
	return tx.mode().Open() || !tx.wrote()
}

// Send sends a batch of rows ahead of a reply, once they are as safe to tell as the reply would be.
func (tx confirmer) Send(ctx context.Context, batch *Result, stream Stream) error {
	if err := tx.catchUp(tx.process.Context()); err != nil {
		return err
	}
	if err := tx.holdDatabase(tx.databaseInUse()); err != nil {
		return err
	}
	if err := tx.awaitPending(); err != nil {
		return err
	}
	if err := tx.checkCurrent(nil); err != nil {
		return err
	}
	tx.run.request.MayHold = false
	if err := tx.confirm(ctx, false); err != nil {
		return err
	}
	tx.run.Add(rerun.Streamed)
	tx.meter.work.RowsReturned += int64(len(batch.Wire.Rows))
	tx.process.NoteRowsSent()
	tx.tracker.StallBegan() // the time is the client's, and not the statement's work
	defer tx.tracker.StallEnded()
	return stream(batch)
}

// confirmBeforeEffect is confirmWithheld in the middle of a statement.
func (tx confirmer) confirmBeforeEffect() error {
	if !tx.withheld {
		return nil
	}
	tx.tracker.StallBegan()
	defer tx.tracker.StallEnded()
	return tx.run.fail(tx.confirmWithheld())
}

// commitWithheld commits once. The client may get its error for any held statement and read
// no further, so once the commit has been appended, no error may say that it had no effect.
func (tx *txnManager) commitWithheld() error {
	tx.lastDurable = tx.lastCommit
	if err := tx.commitWith(&tx.pending); err != nil {
		tx.pending = txn.Pending{}
		return err
	} else if err := tx.awaitPending(); err != nil {
		return sqlerr.UnknownOutcome.New("The transaction may have been committed; check before running it again (%s)", sqlerr.Translate(err).Message)
	}
	return nil
}

// confirmWithheld confirms what the held replies show. Its error ends the transaction.
func (tx confirmer) confirmWithheld() error {
	if !tx.withheld {
		return nil
	}
	if err := tx.main.ConfirmShown(tx.process.Context()); err != nil {
		return tx.unanswerable(err)
	}
	tx.withheld = false
	return nil
}
