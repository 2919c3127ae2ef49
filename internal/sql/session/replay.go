package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// maxRestarts is a backstop, for each statement. Each restart locks more, so a few are enough.
	maxRestarts = 100
	// freeReplayBytes is what any transaction may keep. Beyond it, the replay log
	// counts against Config.ReplayBytes.
	freeReplayBytes = 128 << 10
)

var (
	// errDiverged ends a replay in which a procedure, on newer data, reaches something that cannot be replayed.
	errDiverged = sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (a procedure would now do something else)")
	// errMustUpgrade has a CALL start over, once its transaction has been upgraded.
	errMustUpgrade = fmt.Errorf("%w: a procedure needs more than its snapshot", txn.ErrConflict)
	// errMustQueue has a transaction that has skipped a crowded row's queue replayed now, as it soon cannot be.
	errMustQueue = fmt.Errorf("%w: a transaction that cannot be replayed must hold its locks", txn.ErrConflict)
)

// replayer retries a transaction that has lost a conflict, without its client knowing.
//
// Such a transaction has usually done nothing wrong: it read a row that another then changed, and most
// often the part that the client saw is still true. So its statements are run again on the newer state.
// If every reply comes out as before, the client would have sent the same statements, and cannot tell
// this run from the first. If not, it gets error 1213.
type replayer struct {
	*core
	meter    *statementMeter
	tx       *txnManager
	runAgain func(context.Context, *request, *output) error
}

// commit ends the open transaction, if there is one, whether or not it succeeds.
func (r *replayer) commit(ctx context.Context) error {
	defer r.tx.abort()
	var err error
	if r.tx.wrote() {
		err = r.tx.rehearse(&rehearsal{closed: true}, nil)
	}
	if err == nil {
		err = r.tx.tryCommit()
	}
	for isConflict(err) {
		if err = r.restart(ctx, err); err != nil {
			return err
		}
		err = r.tx.tryCommit()
	}
	return err
}

// commitImplicitly is commit for a statement other than COMMIT.
func (r *replayer) commitImplicitly(ctx context.Context) error {
	err := r.commit(ctx)
	r.tx.committedImplicitly = err == nil
	return endingTransaction(err)
}

// rollback ends the transaction, and returns nil once what it read is known to be true.
func (r *replayer) rollback(ctx context.Context) error {
	defer r.tx.abort()
	if r.tx.main == nil {
		return nil
	}
	err := r.tx.main.Rollback(ctx)
	for isConflict(err) { // it has read a write that did not commit
		if err = r.restart(ctx, err); err != nil {
			return err
		}
		err = r.tx.main.Rollback(ctx)
	}
	return err
}

// record adds a statement that has run, and is about to be answered, to the replay log.
func (r *replayer) record(req *request, out *output, err error) {
	log, budget := &r.tx.log, r.engine.replayBudget
	transient := err != nil && isTransient(err)
	log.tries = 0
	switch {
	case log.lost:
		return
	case r.run.irreversible, r.run.unrepeatable, r.run.procedures.crossedBoundary, err != nil && r.run.streamed, transient && r.run.changed:
		log.forget(budget)
		return
	case transient, !r.run.touched && (len(log.variables) == 0 || req.statement.KeepsWarnings()):
		return // its reply did not depend on the database, and it changed nothing
	}
	log.bytes += req.bytes()
	if more := log.bytes - freeReplayBytes - log.reserved; more > 0 {
		if !budget.TryAcquire(more) {
			log.forget(budget)
			return
		}
		log.reserved += more
	}
	req.digest = r.digestOf(out, err)
	log.requests = append(log.requests, req)
	log.locked = log.locked || r.tx.main != nil && r.tx.main.AskedForLocks()
}

// digestOf covers the reply, and what later statements could reveal of this one
// without reading the database.
func (r *replayer) digestOf(out *output, err error) digest {
	d := out.digest
	if err != nil {
		d = 0
		d.addString(sqlerr.Translate(err).Error())
	}
	if r.state.WarningCount() > 0 {
		for _, warning := range r.state.Warnings() { // SHOW WARNINGS reads no table, so is not itself replayed
			d.addNumber(uint64(warning.Code))
			d.addString(warning.Message)
		}
	}
	var after surroundings
	after.capture(r.state)
	d.addNumber(uint64(after.previous.rowCount))
	d.addNumber(uint64(after.previous.foundRows))
	d.addNumber(uint64(after.previous.insertID))
	return d
}

// restart puts the transaction, which has lost a conflict, back where it was
// before the running statement, but on newer data. Otherwise it returns an error
// that ends the transaction.
func (r *replayer) restart(ctx context.Context, cause error) error {
	log := &r.tx.log
	// A deadlock between clients' own statements is reported at once, as they
	// expect. A replay would queue behind the winner, whose client may well be
	// waiting for this one to fail. After a restart, though, some locks are ours.
	if errors.Is(sqlerr.Cause(cause), txn.ErrDeadlock) && len(log.requests) > 0 && log.restarts == 0 {
		return cause
	}
	// A client that has lost a FOR UPDATE lock is told, as it may be using that as a mutex.
	if errors.Is(sqlerr.Cause(cause), txn.ErrGaveWay) && len(log.requests) > 0 {
		r.tx.replayFailed = true // so that its retry keeps the lock for longer
		return cause
	}
	for isConflict(cause) && !log.lost && log.tries < maxRestarts {
		if r.losesLocks(cause) {
			return cause
		}
		if main := r.tx.main; main != nil && main.Overruled() { // each replay would be too slow for that row's writers
			return cause
		}
		if errors.Is(sqlerr.Cause(cause), errSchemaMoved) {
			r.tx.logSchemaReads()
		}
		log.restarts++
		log.tries++
		r.engine.counts.restarts.Add(1)
		r.meter.work.Retries++
		if main := r.tx.main; main != nil {
			main.Restart()
			main.origin, main.schemaChecked = main.Savepoint(), false
		}
		cause = r.replay(ctx)
	}
	if log.lost && isConflict(cause) && r.tx.main != nil && r.tx.main.Pipelined() {
		r.tx.replayFailed = true // or a slow leader that cannot be replayed would be evicted on every try
	}
	return cause
}

// losesLocks reports whether a restart would release locks that the client has been told it holds. A client
// that has turned pipelining on has agreed to that.
func (r *replayer) losesLocks(cause error) bool {
	cause = sqlerr.Cause(cause)
	releases := errors.Is(cause, txn.ErrDeadlock) || errors.Is(cause, txn.ErrGaveWay)
	return releases && r.tx.log.locked && r.tx.main != nil && !r.tx.main.Pipelined()
}

// upgrade turns a transaction that has only read a snapshot into one that may write.
func (r *replayer) upgrade(ctx context.Context) error {
	if r.tx.log.lost {
		return sqlerr.Conflict.New("This transaction has read too much from its snapshot to write now; try restarting it with BEGIN")
	}
	if r.tx.main != nil {
		r.tx.main.Abort()
	}
	r.tx.main, r.tx.mode = nil, txnmode.Explicit
	return r.restart(ctx, r.replay(ctx))
}

// replay runs the logged statements in a transaction that has done nothing yet.
func (r *replayer) replay(ctx context.Context) error {
	var seen surroundings
	seen.capture(r.state)
	defer seen.restore(r.state)
	defer warningsOf(r.state).restore(r.state)
	defer func(running execution) { *r.run = running }(*r.run)

	r.tx.savepoints = nil
	log := &r.tx.log
	seenVariables := r.vars.Swap(log.variables)
	for _, req := range log.requests {
		if err := r.replayOne(ctx, req); err != nil {
			r.vars.Swap(log.variables)
			r.vars.Swap(seenVariables)
			return err
		}
	}
	return nil
}

func (r *replayer) replayOne(ctx context.Context, req *request) error {
	req.restore(r.state)
	r.state.ClearWarnings()
	out := output{hashing: true, discard: true, wireOnly: true}
	err := r.runAgain(ctx, req, &out)
	r.memory.Release(int64(out.reserved))
	defer r.tx.endAuxiliary()
	switch {
	case sqlerr.EndsTransaction(err):
		return err
	case r.digestOf(&out, err) == req.digest:
		if unnoted := r.tx.noteSchemas(err); unnoted != nil {
			return r.tx.unanswerable(unnoted)
		}
		return nil
	}
	r.tx.replayFailed = true
	why := "its result has changed"
	if err != nil {
		why = fmt.Sprintf("it failed with error %d", sqlerr.Translate(err).Num)
	}
	return sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (running %.100q again, %s)",
		req.statement.Text, why)
}
