package run

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
)

// procedureRetry is a point at which a procedure's transaction had done nothing yet, in a CALL that can no longer start over. It implements
// procedure.Transaction, as only the interpreter can go back there. Whatever it cannot put back must call execution.addIrreversible.
type procedureRetry struct {
	retryPoint
	retrier *retrier
	ctx     context.Context

	signalled      procedure.Signalled
	restoreRoutine func() // puts back the procedure's own sql_mode and collation
}

// NewTransaction implements procedure.Host. Between transactions any one point will do. It serves
// a transaction that outlasts the procedure or handler that begins it, or that releases a named lock taken since.
func (h *routineHost) NewTransaction(ctx *sql.Context) procedure.Transaction {
	run, tx := h.run, h.tx
	used := tx.main != nil && !run.tookSnapshot
	run.tookSnapshot = false // what follows may rely on the snapshot's time
	if used || !run.Has(rerun.Crossed) || run.enclosed || !run.Has(rerun.Irreversible|rerun.UsedLocks) {
		return nil
	} else if n := len(run.retries); n > 0 && (run.retries[n-1].ended == tx.ended || !tx.mode().Open() && h.vars.Autocommit) {
		return nil
	}
	// A restart forgets all that the transaction has read, so the retry must read all of it again.
	if len(tx.savepoints) > 0 || slices.ContainsFunc(tx.auxiliary, func(t *dbTxn) bool { return t.described }) {
		return nil
	}
	retry := &procedureRetry{
		retryPoint: h.boundaries.retrier.pointAt(new(tx.undo.save()), ofProcedure), retrier: h.boundaries.retrier, ctx: ctx,
		signalled: run.signalled, restoreRoutine: h.vars.MarkRoutine(),
	}
	run.retries = append(run.retries, retry)
	return retry
}

// cures reports whether Retry will follow a failure. A statement that is its own transaction has had its tries.
func (r *procedureRetry) cures(failure error) bool {
	return slices.Contains(r.retrier.run.retries, r) && r.retrier.tx.mode().Open() && r.retrier.cures(&r.retryPoint, failure)
}

// Retry implements procedure.Transaction.
func (r *procedureRetry) Retry() bool {
	run := r.retrier.run
	if !r.cures(run.fatal) || run.fail(r.retrier.cure(r.ctx, &r.retryPoint, run.fatal)) != nil {
		return false
	}
	run.signalled = r.signalled
	r.restoreRoutine()
	return true
}

// Forget implements procedure.Transaction.
func (r *procedureRetry) Forget() {
	run := r.retrier.run
	run.retries = slices.DeleteFunc(run.retries, func(other *procedureRetry) bool { return other == r })
}
