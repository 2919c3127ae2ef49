package run

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// Work that can run again begins at a retryPoint, and those nest. A failure passes outward
// through them, until package rerun says that one can cure it, or it reaches the client.

// scope is what runs again from a retryPoint.
type scope uint8

const (
	// ofRequest starts over if its database has closed or moved. The other scopes are for conflicts.
	ofRequest scope = iota
	// ofStatement is a client's statement, or its COMMIT, after a replay of the transaction's earlier ones.
	ofStatement
	// ofStep is one statement of a procedure, in a transaction of its own.
	ofStep
	// ofProcedure is a transaction that a procedure has begun, whatever its CALL had done before: see procedureRetry.
	ofProcedure
)

type retryPoint struct {
	*undoPoint // which a request shares with its statement
	tx         bareTransaction
	scope      scope
	tries      int // that have failed
	ended      int // identifies the transaction of an ofProcedure: see txnManager.ended

	// These are for ofRequest.
	bound      bool // the transaction had used a database
	lastCommit base.Commit
	cutShort   bool // a database has closed under it
}

// retrier runs work again, without the client knowing, wherever that is safe.
type retrier struct {
	*core
	atRequest, atStatement retryPoint // here, so that a statement allocates neither

	meter    *statementMeter
	tx       *txnManager
	locks    *lockset.Set
	runAgain func(context.Context, *Request, *output.Buffer) error
}

// pointAt returns a point at which the session is as p has it, and the transaction as it is now.
func (r *retrier) pointAt(p *undoPoint, of scope) retryPoint {
	return retryPoint{undoPoint: p, tx: r.tx.bare(), scope: of, ended: r.tx.ended, bound: r.tx.main != nil, lastCommit: r.tx.lastCommit}
}

// retry is for work inside a request that can run again by itself: a commit, or a procedure's statement.
// It runs work until it succeeds, or fails in a way that from cannot cure. If err is not nil, it stands for a first run.
func (r *retrier) retry(ctx context.Context, from *retryPoint, err error, work func() error) error {
	if err == nil {
		err = work()
	}
	for sqlerr.EndsTransaction(err) {
		if err = r.cure(ctx, from, err); err != nil {
			break
		}
		err = work()
	}
	return err
}

// cure returns nil once the session is back at from, and its work can run again. Otherwise it returns the error to pass on.
func (r *retrier) cure(ctx context.Context, from *retryPoint, err error) error {
	for cause := err; err != nil; {
		switch action := r.decide(from, err); action {
		case rerun.Replay:
			err = r.restart(ctx, from, err) // which may lose a conflict too
		case rerun.StartOver, rerun.CarryOn:
			return r.startOver(ctx, from, action, err)
		default:
			if cause == errMissedCommit && sqlerr.Conflict.Is(err) { // which says more than the failure of its replay
				err = cause
			}
			return r.giveUp(from, err)
		}
	}
	return nil
}

// cures reports whether the work from a point would run again after a failure.
func (r *retrier) cures(from *retryPoint, failure error) bool {
	return r.decide(from, failure) == rerun.Replay
}

func (r *retrier) decide(from *retryPoint, err error) rerun.Action {
	facts := rerun.Facts{Effects: r.run.Effects, Tries: from.tries + 1}
	switch {
	case from.scope == ofRequest:
		facts.Failure, facts.InTransaction, facts.SessionEnded = r.tx.failureOf(err), from.bound, r.process.Context().Err() != nil
	case !isConflict(err):
	case from.scope == ofProcedure: // an effect since it began would have ended it
		facts.Failure, facts.Effects, facts.MustTell = rerun.Conflict, 0, r.mustTell(from, err)
	default:
		facts.Failure, facts.Unlogged, facts.MustTell = rerun.Conflict, r.tx.log.lost, r.mustTell(from, err)
	}
	return rerun.Decide(facts)
}

// mustTell reports whether a conflict must reach the client, though a replay might cure it.
func (r *retrier) mustTell(from *retryPoint, conflict error) bool {
	log, main, cause := &r.tx.log, r.tx.main, sqlerr.Cause(conflict)
	deadlocked, gaveWay := errors.Is(cause, txn.ErrDeadlock), errors.Is(cause, txn.ErrGaveWay)
	switch {
	case deadlocked && len(log.requests) > 0 && log.restarts == 0:
		// Clients expect to hear of a deadlock between their own statements. A replay would queue behind the
		// winner, whose client may well be waiting for this one to fail. After a restart, though, some locks are ours.
		return true
	case errors.Is(cause, errLeftSnapshot):
		return true
	case gaveWay && len(log.requests) > 0: // it has lost a FOR UPDATE lock, which it may be using as a mutex
		return true
	case r.locks.WouldWaitAgain(from.grants) && !r.mayBeginAnew(from) && !errors.Is(cause, errMissedCommit):
		return true
	case main == nil:
		return false
	case main.keepsSnapshot && r.tx.onlyReads() && (deadlocked || errors.Is(cause, txn.ErrLockedRowChanged)): // a replay would move the snapshot
		return true
	case (deadlocked || gaveWay) && log.locked: // a restart would release locks that the client was told it holds
		return !main.Pipelined() || main.Overruled() // unless it has agreed to that
	}
	return main.Overruled() // each replay would be too slow for that row's writers
}

// rewind undoes what the last run did to the session, outside its transaction.
func (r *retrier) rewind(to *retryPoint) {
	r.tx.undo.restore(to.undoPoint)
	if to == &r.atStatement { // which may have been prepared in another database
		makeCurrent(r.state, r.run.request.database)
	}
	r.run.fatal = nil
	if req := r.run.request; to.scope <= ofStatement {
		req.draws, req.times, req.positions, req.skipped = nil, nil, nil, nil // nobody has seen them, and the database may give out the same numbers if it opens again
	}
	if to.scope != ofRequest || !r.run.Has(rerun.Irreversible|rerun.Streamed) { // or else the client may know of its locks
		r.locks.UndoGrants(to.grants)
	}
}

// restart puts a transaction that has lost a conflict back where it was at from, but on newer data.
func (r *retrier) restart(ctx context.Context, from *retryPoint, conflict error) error {
	from.tries++
	r.rewind(from)
	tx, crossed := r.tx, r.run.Has(rerun.Crossed)
	tx.temporary = nil
	if crossed { // no statement of the client's is in this transaction, and its variables may go further back than from
		tx.log.variables, tx.log.variableBytes, tx.log.lost = nil, 0, false
	}
	if errors.Is(sqlerr.Cause(conflict), errSchemaMoved) {
		tx.schemas = nil
	}
	tx.log.restarts++
	r.engine.counts.restarts.Add(1)
	r.meter.work.Retries++
	if main := tx.main; main != nil {
		main.Restart() // even if it is about to end, so that the scheduler learns of the conflict
		main.origin, main.schemaChecked = main.Savepoint(), false
	}
	waitsAgain := r.locks.WouldWaitAgain(from.grants)
	if !r.mayBeginAnew(from) || from.scope == ofProcedure && from.ended == tx.ended && !waitsAgain {
		return r.replay(ctx)
	}
	tx.callRestarts++
	if waitsAgain { // so it must hold no lock that its procedure has not asked for
		tx.callRestarts = 0
	}
	tx.abort()
	tx.resume(from.tx)
	from.ended = tx.ended
	return nil
}

// mayBeginAnew reports whether the work from a point can run in a new transaction, as no statement of the client's is in this one.
func (r *retrier) mayBeginAnew(from *retryPoint) bool {
	return r.run.Has(rerun.Crossed) && from.scope != ofStep
}

// startOver prepares a request whose transaction has been aborted to run again here, or returns the node to send it to.
func (r *retrier) startOver(ctx context.Context, from *retryPoint, how rerun.Action, err error) error {
	tx := r.tx
	r.rewind(from)
	if how == rerun.StartOver || !from.tx.mode.Open() { // or else SET TRANSACTION was for the one that has ended
		tx.resume(from.tx)
	} else if r.run.inherited != nil {
		tx.next = *r.run.inherited
	}
	from.tx, from.bound, from.lastCommit = tx.bare(), false, tx.lastCommit
	from.cutShort = from.cutShort || tx.lastOpened != nil && errors.Is(tx.lastOpened.Err(), base.ErrClosed)
	if elsewhere := movedTo(err); elsewhere != nil {
		if from.cutShort {
			elsewhere = new(*elsewhere) // other sessions may have the same one
			elsewhere.JustLeft = true
		}
		return elsewhere
	}
	if tx.handover.refused == nil { // a move may be put off many times
		from.tries++
	}
	return tx.handover.await(ctx)
}

// giveUp returns the error to pass on from a point that cannot cure it.
func (r *retrier) giveUp(from *retryPoint, err error) error {
	tx := r.tx
	if from.scope != ofRequest {
		// The client's retry had better keep its lock for longer, or queue: a slow leader that cannot be replayed would be evicted each time.
		gaveWay := len(tx.log.requests) > 0 && errors.Is(sqlerr.Cause(err), txn.ErrGaveWay)
		tx.replayFailed = tx.replayFailed || gaveWay || tx.log.lost && isConflict(err) && tx.main != nil && tx.main.Pipelined()
		return err
	}
	committed := r.run.Has(rerun.Committed) && tx.lastCommit != from.lastCommit // one that was pending may have come to nothing
	r.rewind(from)                                                              // the client's own retry must find the same session, and variables and warnings may quote a commit that is not durable
	if tx.committedTemporary && (committed || sqlerr.UnknownOutcome.Is(err)) {
		tx.doubtTemporary()
	}
	if sqlerr.Conflict.Is(err) {
		r.engine.counts.conflicts.Add(1)
	} else if movedTo(err) != nil {
		return sqlerr.Translate(err) // so that nobody sends it there
	}
	return err
}

// commit ends the open transaction, if there is one, whether or not it succeeds.
func (r *retrier) commit(ctx context.Context) error {
	defer r.tx.abort()
	var rehearsed error
	if r.tx.wrote() {
		rehearsed = r.tx.rehearse(&rehearsal{closed: true}, nil)
	}
	return r.retryEnd(ctx, rehearsed, r.tx.tryCommit)
}

// retryEnd is retry for a commit or a rollback. One that fails has not changed the session, so that is saved only then.
func (r *retrier) retryEnd(ctx context.Context, err error, end func() error) error {
	if err == nil {
		err = end()
	}
	if !sqlerr.EndsTransaction(err) {
		return err
	}
	return r.retry(ctx, new(r.pointAt(new(r.tx.undo.save()), ofStatement)), err, end)
}

// commitImplicitly is commit for a statement other than COMMIT.
func (r *retrier) commitImplicitly(ctx context.Context) error {
	err := r.commit(ctx)
	r.run.AddIf(err == nil, rerun.CommittedFirst)
	return sqlerr.EndingTransaction(err)
}

// rollback ends the transaction, and returns nil once what it read is known to be true. It may have read a write that did not commit.
// Like a commit it is not interrupted, since 1317 would say that the transaction is still open.
func (r *retrier) rollback(ctx context.Context) error {
	defer r.tx.abort()
	if r.tx.main == nil {
		return nil
	}
	err := r.retryEnd(ctx, nil, func() error { return r.tx.main.Rollback(r.process.Context()) })
	if err != nil {
		return err
	}
	return r.tx.catchUp(r.process.Context()) // now that it holds no row
}

// movedTo returns where a database is, if err says that it is elsewhere.
func movedTo(err error) *base.Elsewhere {
	elsewhere, _ := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
	return elsewhere
}
