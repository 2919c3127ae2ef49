package run

import (
	"context"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// boundaries begins and ends transactions, by MySQL's rules, for a client's statements and a procedure's alike.
//
// Invariant: between statements, a transaction is open only if a statement began it or autocommit
// is off. Otherwise there is none, so nothing that has been acknowledged waits for a commit.
type boundaries struct {
	*core
	tx      *txnManager
	retrier *retrier
	locks   *lockHost
}

// check asserts the invariant.
func (b *boundaries) check() {
	tx := b.tx
	if tx.mode().Open() && !tx.mode().Explicit() && b.vars.Autocommit || !tx.mode().Open() && tx.main != nil || tx.pending != (txn.Pending{}) {
		panic(fmt.Sprintf("run: a statement left work uncommitted: autocommit %t, mode %d, bound %t, %d commits pending",
			b.vars.Autocommit, tx.mode(), tx.main != nil, tx.pending.Commits()))
	}
}

// enlist puts a statement in the open transaction, or in a new one. If that is not
// open, it is the statement's own. DDL and the like first commit the open one.
func (b *boundaries) enlist(ctx context.Context, st *parse.Statement) error {
	mode, event := b.eventOf(st)
	_, action := mode.On(event)
	if action != txnmode.RefuseWrite && st.Is(parse.StandsAlone) {
		if err := b.finish(ctx, txnmode.ImplicitCommit); err != nil {
			return err
		}
		mode, event = b.eventOf(st)
		_, action = mode.On(event)
	}
	if action == txnmode.Upgrade && b.mayWriteNothingStored(st) { // it keeps its snapshot until host.UseTable
		return nil
	} else if err := b.tx.admit(action); err != nil && (st.Kind == parse.Define || st.Is(parse.StandsAlone) || !b.tx.postponesRefusal(action)) {
		return err
	}
	if !b.tx.mode().Open() {
		b.tx.machine.Step(txnmode.Opens(mode))
	}
	b.tx.machine.Step(event)
	return nil
}

func (b *boundaries) mayWriteNothingStored(st *parse.Statement) bool {
	if explain, ok := st.AST.(*sqlparser.Explain); ok {
		return !explain.Analyze
	}
	return (st.Kind == parse.Define || b.vars.Temporary != nil) && !st.Is(parse.Locks)
}

// eventOf returns the mode in which a statement is about to run, and what the statement is to that transaction.
func (b *boundaries) eventOf(st *parse.Statement) (txnmode.Mode, txnmode.Event) {
	mode := b.tx.mode()
	if !mode.Open() {
		mode = txnmode.Default(b.vars.Autocommit || st.Is(parse.StandsAlone), b.tx.defaultReadOnly())
	}
	switch {
	case st.Is(parse.Writes):
		return mode, txnmode.Write
	case st.Kind == parse.Read && !b.run.midStatement():
		return mode, txnmode.Read
	case !mode.OnSnapshot() || st.Is(parse.Calls) || !st.Is(parse.Locks): // elsewhere locks make no difference, so the clauses are spared a walk
		return mode, txnmode.Step
	}
	if _, explains := st.AST.(*sqlparser.Explain); !explains && st.Is(parse.LocksForUpdate) && st.Is(parse.UsesRows) {
		return mode, txnmode.Write
	}
	return mode, txnmode.Share
}

// finish ends the open transaction, if there is one and the event ends it.
func (b *boundaries) finish(ctx context.Context, event txnmode.Event) error {
	_, action := b.tx.mode().On(event)
	switch {
	case action == txnmode.DropSavepoints: // its every reply has been confirmed
		b.tx.savepoints = nil
		return nil
	case b.run.midStatement():
		if b.tx.mode() == txnmode.ReadLocks {
			b.run.addIrreversible()
		}
		return b.cross(ctx, action == txnmode.CommitOpen)
	case action == txnmode.RollBackOpen:
		return b.retrier.rollback(ctx)
	case event == txnmode.Commit:
		return b.retrier.commit(ctx)
	}
	return b.retrier.commitImplicitly(ctx)
}

func (b *boundaries) begin(ctx *sql.Context, begin *parse.Begin) error {
	if b.run.reopens(begin) {
		b.tx.savepoints = nil
		return nil
	}
	readOnly, level := b.tx.inherited()
	opens := b.run.opening == mayOpen && b.run.depth > 0 && !begin.Snapshot && !b.tx.begun() && !b.run.Has(rerun.ReadCatalog)
	if err := b.finish(ctx, txnmode.Begin); err != nil {
		return err
	} else if opens {
		b.run.opening, b.run.request.opener = opened, begin
	}
	b.releaseTables()
	b.tx.next.readCommitted = level
	// An upgrade may need a replay, which a procedure's own transaction cannot have.
	b.tx.machine.Step(txnmode.Opens(txnmode.Begun(begin.ReadOnly || !begin.ReadWrite && readOnly, begin.Snapshot && !b.run.midStatement())))
	if !begin.Snapshot {
		return nil
	} else if b.tx.asksReadCommitted() && !b.dumping() && b.FeedDatabase() == "" { // their snapshots go with a position
		ctx.Warn(138, "WITH CONSISTENT SNAPSHOT was ignored, as the transaction asks for READ COMMITTED")
		return nil
	}
	if err := b.takeSnapshot(ctx); err != nil {
		b.tx.abort()
		if b.run.depth == 0 {
			b.run.inherited = &characteristics{new(readOnly), level}
		}
		return err
	}
	return nil
}

// releaseTables ends LOCK TABLES ... WRITE, as beginning a transaction does.
func (b *boundaries) releaseTables() {
	if b.run.midStatement() && b.locks.HoldsTables() {
		b.run.addIrreversible()
	}
	b.locks.ReleaseTables()
}

// takeSnapshot begins the transaction now, on the current database or else that of the account's feed. With neither, it notes the time.
func (b *boundaries) takeSnapshot(ctx *sql.Context) error {
	d, err := b.tx.open(ctx, b.SnapshotDatabase())
	if sql.ErrDatabaseNotFound.Is(err) {
		if !b.dumping() { // whose moment is that of its first database
			b.tx.asked.At = time.Now()
		}
		return nil
	} else if err != nil {
		return err
	}
	if _, err := b.tx.on(d, true); err != nil {
		return err
	}
	b.tx.main.keepsSnapshot = true
	_, err = d.SchemaVersion(ctx)
	b.run.tookSnapshot = err == nil
	return err
}

func (b *boundaries) end(ctx *sql.Context, end *parse.End) error {
	readOnly, level := b.tx.inherited()
	event := txnmode.Rollback
	if end.Chain && b.tx.mode() == txnmode.ReadLocks {
		event = txnmode.Begin
	} else if end.Keep {
		event = txnmode.Commit
	}
	if err := b.finish(ctx, event); err != nil {
		return err
	}
	if end.Chain {
		b.releaseTables()
		b.tx.machine.Step(txnmode.Opens(txnmode.Begun(readOnly, false)))
		b.tx.next.readCommitted = level
	} else {
		b.tx.next = characteristics{} // even if the transaction that it was for has done nothing
	}
	b.released = b.released || end.Release
	return nil
}

// cross ends the transaction in the middle of a statement, which is a CALL or a SET.
// After a conflict it leaves the transaction as it is, for the whole statement to be run again.
func (b *boundaries) cross(ctx context.Context, keep bool) (err error) {
	run, tx := b.run, b.tx
	if run.enclosed {
		return ddl.ErrEnclosedCommit
	} else if run.replaying {
		return run.fail(errDiverged)
	} else if err := b.reads.failure(); err != nil {
		return err
	} else if run.depth > 0 && tx.main != nil && tx.main.database.OnReplica() { // what follows would need the owner, and a CALL cannot move
		return tx.needOwner(tx.main.database, "A procedure that begins or ends a transaction")
	}
	wrote := keep && tx.wrote()
	if keep {
		err = tx.submit()
	} else if err = tx.deferAuxiliary(); err == nil && tx.main != nil {
		err = tx.main.Rollback(ctx)
	}
	if isConflict(err) {
		return run.fail(err)
	}
	// The statement can still start over if nothing has been kept or lost for good.
	if len(tx.log.requests) > 0 || tx.log.lost {
		run.addIrreversible()
	}
	run.Add(rerun.Crossed)
	run.opening = cannotOpen
	tx.abort()
	if err == nil && (wrote || run.depth == 0) { // a SET that fails must do so while it can be undone
		err = tx.awaitPending()
	}
	return run.fail(sqlerr.EndingTransaction(err))
}

// runInProcedure runs one statement of a procedure, or evaluates one of its expressions, as if the client had sent it.
func (b *boundaries) runInProcedure(ctx context.Context, st *parse.Statement, work func() error) error {
	b.run.step = st
	if err := b.enlist(ctx, st); err != nil {
		return err
	} else if b.tx.mode().Open() {
		b.tx.expectCurrent()
		return b.tx.checkCurrent(work())
	}
	// This statement has its own transaction, so it can be run again whatever those before it have done.
	defer b.run.leave(b.run.frame)
	b.run.Effects = b.run.Effects&^(rerun.Irreversible|rerun.UsedLocks) | rerun.Crossed
	from, rehearsed := b.retrier.pointAt(b.tx.undo.mark(new(undoPoint)), ofStep), rehearsal{closed: true}
	defer b.tx.undo.unmark(from.undoPoint)
	err := b.retrier.retry(ctx, &from, nil, func() error { return b.attemptAlone(ctx, st, work, &rehearsed) })
	if sqlerr.EndsTransaction(err) {
		return err
	}
	if err != nil { // a handler may act on it
		if unconfirmed := b.tx.deferReads(); unconfirmed != nil {
			return unconfirmed
		}
	}
	b.tx.abort()
	return err
}

// attemptAlone runs a procedure's statement once, and commits it. The reply to the CALL waits for that to be durable.
func (b *boundaries) attemptAlone(ctx context.Context, st *parse.Statement, work func() error, rehearsed *rehearsal) error {
	err := b.tx.rehearse(rehearsed, b.tx.checkCurrent(work()))
	if fatal := b.run.fatal; fatal != nil {
		return fatal
	}
	if err = b.reads.overrule(err); err == nil {
		err = ctx.Err()
	}
	if err == nil && b.tx.main != nil {
		err = b.tx.endStatement(ctx)
	}
	if err == nil {
		err = b.tx.submit()
	}
	if err == nil && st.Is(parse.StandsAlone) { // the schema is also read outside transactions, from what is durable
		err = b.tx.awaitPending()
	}
	return err
}

// setNextInProcedure runs a procedure's SET TRANSACTION.
func (b *boundaries) setNextInProcedure(ctx context.Context, set *sqlparser.Set) error {
	if !b.tx.begun() { // it is open only because autocommit is off
		if err := b.cross(ctx, true); err != nil {
			return err
		}
	}
	if b.run.enclosed {
		return errInTransaction
	}
	return b.tx.setNext(set)
}
