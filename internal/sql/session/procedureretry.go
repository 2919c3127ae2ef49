package session

import (
	"context"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
)

// procedureRetry is the session at the beginning of a procedure's own transaction, in a CALL that can no longer start over.
// It implements procedure.Transaction. Whatever it cannot put back must clear procedureState.retry, as forbidReplay does.
type procedureRetry struct {
	host  *routineHost
	ctx   context.Context
	ended int // identifies the transaction: see txnManager.ended

	surroundings
	warnings  warnings
	signalled procedure.Signalled
	variables firstValues                 // those that have been set since
	prepared  map[string]*parse.Statement // all of them; nil until one is to change

	restoreRoutine func() // puts back the procedure's own sql_mode and collation
}

// NewTransaction implements procedure.Host.
func (h *routineHost) NewTransaction(ctx *sql.Context) procedure.Transaction {
	calls, tx := &h.run.procedures, h.tx
	own := calls.crossedBoundary && !calls.insideWrite && (tx.mode.Open() || !h.vars.Autocommit)
	if !own || !h.run.irreversible || calls.retry.current() {
		return nil
	}
	// A restart forgets all that the transaction has read, so the retry must read all of it again.
	if tx.main != nil || len(tx.savepoints) > 0 || slices.ContainsFunc(tx.auxiliary, func(t *dbTxn) bool { return t.described }) {
		return nil
	}
	calls.retry = &procedureRetry{host: h, ctx: ctx, ended: tx.ended, warnings: warningsOf(h.state), signalled: calls.signalled}
	calls.retry.capture(h.state)
	calls.retry.restoreRoutine = h.vars.MarkRoutine()
	return calls.retry
}

// current reports whether r, which may be nil, is the beginning of the present transaction.
func (r *procedureRetry) current() bool {
	return r != nil && r == r.host.run.procedures.retry && r.ended == r.host.tx.ended
}

// cures reports whether Retry will follow a failure.
func (r *procedureRetry) cures(failure error) bool {
	return r.current() && isConflict(failure) && r.host.tx.log.tries < maxRestarts
}

// keepPrepared comes before PREPARE or DEALLOCATE.
func (r *procedureRetry) keepPrepared() {
	if r.prepared == nil {
		r.prepared = maps.Collect(r.host.vars.AllPrepared())
	}
}

func (r *procedureRetry) restorePrepared() {
	if r.prepared == nil {
		return
	}
	vars := r.host.vars
	for name := range vars.AllPrepared() {
		vars.SetPrepared(name, r.prepared[name])
	}
	for name, st := range r.prepared {
		vars.SetPrepared(name, st)
	}
}

// Retry implements procedure.Transaction.
func (r *procedureRetry) Retry() bool {
	h := r.host
	calls := &h.run.procedures
	if !r.cures(calls.fatal) {
		return false
	}
	h.tx.log.variables, h.tx.log.variableBytes = nil, 0 // they may go further back than this
	h.tx.log.lost = false                               // PREPARE may have given up the log, but no statement of the client's is in this transaction
	if h.boundaries.replayer.restart(r.ctx, calls.fatal) != nil {
		return false
	}
	calls.fatal, calls.signalled = nil, r.signalled
	h.vars.Swap(r.variables)
	r.restoreRoutine()
	r.restorePrepared()
	r.restore(h.state)
	r.warnings.restore(h.state)
	return true
}

// Forget implements procedure.Transaction.
func (r *procedureRetry) Forget() {
	if r.current() {
		r.host.run.procedures.retry = nil
	}
}
