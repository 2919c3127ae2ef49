package run

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// A transaction that has lost a conflict has usually done nothing wrong: it read a row that another then changed, and
// most often the part that the client saw is still true. So its statements are run again on the newer state.
// If every reply comes out as before, the client would have sent the same statements, and cannot tell
// this run from the first. If not, it gets error 1213.

// freeReplayBytes is what any transaction may keep. Beyond it, the replay log counts against Config.ReplayBytes.
const freeReplayBytes = 128 << 10

// usualStatements is as many as most transactions have.
const usualStatements = 8

var (
	// errDiverged ends a replay in which a procedure, on newer data, reaches something that cannot be replayed.
	errDiverged = sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (a procedure would now do something else)")
	// errMustQueue has a transaction that has skipped a crowded row's queue replayed now, as it soon cannot be.
	errMustQueue = fmt.Errorf("%w: a transaction that cannot be replayed must hold its locks", txn.ErrConflict)
	// errUnsettledNote does the same before a reply that a later replay would often change.
	errUnsettledNote = fmt.Errorf("%w: a note about rounding depends on a crowded row", txn.ErrConflict)
)

// mustSettleNotes reports whether a statement that has run needs errUnsettledNote.
func (tx *txnManager) mustSettleNotes(ctx *sql.Context, q *planner.Query) bool {
	write, writes := q.Root.(*plan.Write)
	return writes && tx.main != nil && tx.main.CountsOnReplay() && tx.replayable() && write.RoundsWhatItReads() && sessionOf(ctx).wantsNotes()
}

// record adds a statement that has run, and is about to be answered, to the replay log.
func (r *retrier) record(req *Request, out *output.Buffer, err error) {
	log, budget := &r.tx.log, r.engine.replayBudget
	switch {
	case log.lost:
		return
	case r.run.Has(rerun.Irreversible | rerun.UsedLocks | rerun.Unrepeatable), r.run.Has(rerun.Crossed) && r.run.opening != opened, err != nil && r.run.Has(rerun.Streamed):
		log.forget(budget)
		return
	case r.isHarmless(req, err):
		return
	case err != nil && isTransient(err): // a replay would not stop where it did
		log.forget(budget)
		return
	}
	if r.run.opening != opened {
		req.opener = nil // of an earlier run
	} else {
		log.startFrom(r.atStatement.variables)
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
	if log.requests == nil {
		log.requests = make([]*Request, 0, usualStatements)
	}
	log.requests = append(log.requests, req.clone())
	log.locked = log.locked || r.tx.main != nil && r.tx.main.AskedForLocks()
}

// isHarmless reports whether a statement can be left out of the log. That takes a proof that no replay could change
// its reply or its effects. That it uses no table is not one: on newer data an earlier statement may set a variable that it reads.
func (r *retrier) isHarmless(req *Request, err error) bool {
	switch log := &r.tx.log; {
	case err != nil && isTransient(err): // it has been undone, and has told nothing
		return r.saysNothing(err) && !r.leftTraces(req)
	case r.run.Has(rerun.Touched | rerun.Changed):
		return false
	case req.Statement.KeepsWarnings(): // those are in the digest of the statement that gave them
		return true
	default: // nothing that is replayed comes before it
		return len(log.requests) == 0
	}
}

// digestOf covers the reply, and what later statements could reveal of this one
// without reading the database.
func (r *retrier) digestOf(out *output.Buffer, err error) output.Digest {
	d := out.Digest
	if err != nil {
		d = 0
		d.AddString(sqlerr.Translate(err).Error())
	}
	if r.state.WarningCount() > 0 {
		for _, warning := range r.state.Warnings() { // SHOW WARNINGS reads no table, so is not itself replayed
			d.AddNumber(uint64(warning.Code))
			d.AddString(warning.Message)
		}
	}
	var after surroundings
	after.capture(r.state)
	d.AddNumber(uint64(after.previous.rowCount))
	d.AddNumber(uint64(after.previous.foundRows))
	d.AddNumber(uint64(after.previous.insertID))
	d.AddNumber(r.parsingRules())
	return d
}

// parsingRules packs the settings under which the client's next statement is parsed. A replay does not parse it again.
func (r *retrier) parsingRules() uint64 {
	rules := uint64(r.vars.Collation())<<8 | uint64(r.vars.Encoding)<<2
	if r.vars.Parser.AnsiQuotes {
		rules |= 1
	}
	if r.vars.Parser.PipesAsConcat {
		rules |= 2
	}
	return rules
}

// replay runs the logged statements in a transaction that has done nothing yet.
func (r *retrier) replay(ctx context.Context) error {
	undo := &r.tx.undo
	defer undo.restore(new(undo.save()))
	defer func(running execution, point *undoPoint) { *r.run, undo.innermost = running, point }(*r.run, undo.innermost)

	undo.innermost, r.tx.savepoints = nil, nil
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

func (r *retrier) replayOne(ctx context.Context, req *Request) error {
	req.restore(r.state)
	r.state.ClearWarnings()
	out := output.NewBuffer(r.memory.Account, output.Options{WireOnly: true, Hashed: true, Discarded: true})
	err := r.runAgain(ctx, req, &out)
	out.Release()
	defer r.tx.endAuxiliary()
	switch {
	case sqlerr.EndsTransaction(err):
		return err
	case req.opener != nil && r.run.opening != opened:
		return errDiverged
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
		req.Statement.Text, why)
}
