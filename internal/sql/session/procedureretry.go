package session

import (
	"context"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/variable"
)

// procedureRetry is the beginning of a procedure's own transaction, in a CALL that can no longer start over. It implements
// procedure.Transaction, as only the interpreter can go back there. Whatever it cannot put back must clear execution.retry, as forbidReplay does.
type procedureRetry struct {
	retryPoint
	retrier *retrier
	ctx     context.Context
	ended   int // identifies the transaction: see txnManager.ended

	signalled      procedure.Signalled
	restoreRoutine func() // puts back the procedure's own sql_mode and collation
}

// NewTransaction implements procedure.Host.
func (h *routineHost) NewTransaction(ctx *sql.Context) procedure.Transaction {
	run, tx := h.run, h.tx
	own := run.Has(rerun.Crossed) && !run.enclosed && (tx.mode.Open() || !h.vars.Autocommit)
	if !own || !run.Has(rerun.Irreversible|rerun.UsedLocks) || run.retry.current() {
		return nil
	}
	// A restart forgets all that the transaction has read, so the retry must read all of it again.
	if tx.main != nil || len(tx.savepoints) > 0 || slices.ContainsFunc(tx.auxiliary, func(t *dbTxn) bool { return t.described }) {
		return nil
	}
	run.retry = &procedureRetry{
		retryPoint: retryPoint{savedState: tx.save(), scope: ofProcedure, grants: h.boundaries.locks.Grants()}, retrier: h.boundaries.retrier, ctx: ctx, ended: tx.ended,
		signalled: run.signalled, restoreRoutine: h.vars.MarkRoutine(),
	}
	return run.retry
}

// current reports whether r, which may be nil, is the beginning of the present transaction.
func (r *procedureRetry) current() bool {
	return r != nil && r == r.retrier.run.retry && r.ended == r.retrier.tx.ended
}

// cures reports whether Retry will follow a failure.
func (r *procedureRetry) cures(failure error) bool {
	return r.current() && r.retrier.cures(&r.retryPoint, failure)
}

// keepPrepared comes before PREPARE or DEALLOCATE.
func (s *savedState) keepPrepared(vars *variable.Set) {
	if s.prepared == nil {
		s.prepared = maps.Collect(vars.AllPrepared())
	}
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
	if r.current() {
		r.retrier.run.retry = nil
	}
}
