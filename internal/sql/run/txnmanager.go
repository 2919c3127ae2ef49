package run

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/prefetch"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/runahead"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// txnManager owns the session's transaction. It begins a txn.Txn on each database as that is first used,
// and makes one attempt to commit. Retrying is left to the retrier.
type txnManager struct {
	*core
	ahead runahead.Runner
	transaction
	machine txnmode.Machine
	replies confirmer
	undo    undoLog

	next         characteristics
	lastCommit   base.Commit
	pending      txn.Pending       // what the running statement's finished transactions have yet to wait for
	lastDurable  base.Commit       // lastCommit, before any that is pending
	ended        int               // counts the calls of abort
	replayFailed bool              // since lastCommit
	callRestarts int               // how often the running CALL has started over, since it last committed
	lastOpened   *storage.Database // by the running statement
	handover     handoverHold
	// committedTemporary says that the running statement has tried to commit changes to temporary tables.
	committedTemporary bool
	// onGrowth is afford, bound once and not for each transaction.
	onGrowth func(context.Context, int64) error
	// assign is Local.assign.
	assign func(variable.Name, variable.Value) error
	// permit is lockset.Set.Pin, or nil outside a cluster.
	permit func(context.Context) (txn.Permit, error)
	// guards is lockset.Set.Guards.
	guards func() txn.Guards
	// grants is lockset.Set.Grants.
	grants func() lockset.Mark
	// holdsLocks is Local.holdsLocks.
	holdsLocks func() bool

	meter   *statementMeter
	hotRows *hotRowPolicy
}

func (tx *txnManager) mode() txnmode.Mode { return tx.machine.Mode() }

// on returns the transaction on a database, which becomes the main one if its rows are to be used.
func (tx *txnManager) on(d *storage.Database, forRows bool) (*txn.Txn, error) {
	tx.run.noteUse(forRows)
	tx.meter.noteUse(d)
	for _, reader := range tx.pastReads {
		if reader.Database == d {
			return reader.Txn, nil
		}
	}
	// Its commit would be refused anyway, but MySQL refuses the statement. For the exceptions, see refuseWrite.
	if st := tx.run.statement; forRows && d.Elsewhere() == nil && st.Is(parse.Writes) && st.Kind != parse.Define && tx.vars.Temporary == nil {
		if err := tx.modes.CheckWritable(d); err != nil {
			return nil, err
		}
	}
	if main := tx.main; main != nil && main.database == d {
		tx.advise(main)
		return main.Txn, tx.checkSchema()
	} else if main != nil && !main.database.OnReplica() { // whose snapshots outlast it
		// The main database may have stopped and been opened again under the same name.
		if err := main.database.Err(); err != nil {
			return nil, err
		}
	}
	if forRows || d.Elsewhere() != nil {
		if err := tx.useRowsOf(d); err != nil {
			return nil, err
		}
	}
	aux, err := tx.auxiliaryOn(d)
	if err != nil {
		return nil, err
	} else if !forRows {
		return aux.Txn, nil
	}
	tx.main, tx.auxiliary = aux, slices.DeleteFunc(tx.auxiliary, func(t *dbTxn) bool { return t == aux })
	return aux.Txn, tx.checkSchema()
}

func (tx *txnManager) auxiliaryOn(d *storage.Database) (*dbTxn, error) {
	i := slices.IndexFunc(tx.auxiliary, func(t *dbTxn) bool { return t.database == d })
	if i < 0 {
		if tx.mode().OnSnapshot() || !tx.pending.Accepts(d.Manager()) { // it would not see what is pending
			if err := tx.awaitPending(); err != nil {
				return nil, err
			}
		}
		if tx.auxiliary == nil {
			tx.auxiliary = tx.oneAuxiliary[:0]
		}
		i = len(tx.auxiliary)
		tx.auxiliary = append(tx.auxiliary, tx.beginOn(d))
	}
	aux := tx.auxiliary[i]
	tx.advise(aux)
	tx.run.noteListed(d)
	aux.described = aux.described || tx.run.phase != findingCollation
	return aux, nil
}

// advise tells a transaction's scheduler about the running statement.
func (tx *txnManager) advise(t *dbTxn) {
	run := tx.run
	t.Advise(txn.Statement{OnlyReads: !run.writes(), Final: run.Has(rerun.Irreversible|rerun.UsedLocks|rerun.Unrepeatable) || tx.log.lost, Holding: tx.handover.hold.Urgency()})
}

func (tx *txnManager) beginOn(d *storage.Database) *dbTxn {
	tx.lastOpened = d
	var policy hotrows.Policy
	var skips txn.Skips
	if tx.mode().Open() && !tx.mode().OnSnapshot() {
		policy, skips = tx.hotRows.on(d), tx.run
	}
	restarts := 0
	if tx.run.Has(rerun.Crossed) && tx.mode().Open() {
		restarts = tx.callRestarts
	}
	t := d.Manager().Begin(txn.Options{
		Restarts:     restarts,
		ReadOnly:     tx.mode().OnSnapshot(),
		Dated:        tx.dumping() && tx.mode() == txnmode.Snapshot,
		Backdating:   tx.asked,
		OneShot:      !tx.mode().Open(),
		Wary:         tx.replayFailed,
		Pipelined:    policy.Pipelined,
		LockedReads:  policy.Provisional == hotrows.LockedReads,
		Extrapolate:  row.Extrapolate,
		KeepsLocks:   tx.vars.KeepLocks,
		GivesWay:     policy.Pipelined,
		Client:       tx.hotRows.shedClient(),
		Witnessed:    tx.arrival.Answered() || tx.unwitnessed.question != nil,
		Bearer:       &tx.bearer,
		LockTimeout:  tx.lockTimeout(),
		StoreTimeout: tx.vars.StoreTimeout,
		Stalls:       tx.waits,
		Misses:       &tx.ahead,
		Failures:     tx.reads,
		Skips:        skips,
		Queues:       &tx.waits.idleWaits,
		LockWaits:    &tx.meter.lockWaits,
		Label:        tx.process.Label,
		Permit:       tx.permit,
		Guards:       tx.guards,
		Afford:       tx.onGrowth,

		ImplicitLockBytes: tx.engine.workMemory.Bytes() / implicitLocksInWorkBytes,
	})
	return &dbTxn{Txn: t, database: d, policy: policy, origin: t.Savepoint(), begunBy: tx.run.number, keepsSnapshot: !tx.asked.At.IsZero() && tx.mode().OnSnapshot(), tableReleases: d.TableLocks.Releases()}
}

func (tx *txnManager) onlyReads() bool {
	return tx.mode().SaidReadOnly() || tx.mode() == txnmode.Reading
}

// admitSharer lets a READ ONLY transaction take locks, before a query that does.
func (tx *txnManager) admitSharer(ctx context.Context, d *storage.Database, q *planner.Query) error {
	if !tx.onlyReads() || !q.CallsLocker() && !cmp.Or(tx.run.step, tx.run.statement).Is(parse.Locks) {
		return nil
	} else if err := tx.needOwner(d, "FOR SHARE"); err != nil || tx.main == nil {
		return err
	}
	return tx.main.AllowLocks(ctx, tx.main.keepsSnapshot)
}

// admit performs the action that txnmode asks for before a statement.
func (tx *txnManager) admit(action txnmode.Action) error {
	switch action {
	case txnmode.RefuseWrite:
		return txn.ErrReadOnly
	case txnmode.Upgrade:
		tx.machine.Step(txnmode.Write)
		for t := range tx.all {
			if t.keepsSnapshot {
				t.KeepToSnapshot()
			}
			t.keepsSnapshot = false
			if err := t.AllowWrites(tx.process.Context()); err != nil {
				return err
			}
		}
	}
	return nil
}

// lockTimeout returns how long the running statement may wait for a lock. A change of
// schema also keeps to @@lock_wait_timeout, which migration tools lower.
func (tx *txnManager) lockTimeout() time.Duration {
	if tx.run.statement.Kind == parse.Define {
		return tx.vars.SchemaLockTimeout
	}
	return tx.vars.LockTimeout
}

// pipelined reports whether the main transaction began pipelined, and the settings still allow that.
func (tx *txnManager) pipelined() bool {
	return tx.main.Pipelined() && tx.hotRows.on(tx.main.database).Pipelined
}

// obeyPipelineSetting stops the main transaction's pipelining, if the settings no longer allow it.
func (tx *txnManager) obeyPipelineSetting(ctx context.Context) error {
	if tx.main == nil || tx.pipelined() {
		return nil
	}
	return tx.main.StopPipelining(ctx)
}

// endStatement ends a statement that has succeeded. A procedure or an operator may have turned pipelining off.
func (tx *txnManager) endStatement(ctx context.Context) error {
	if err := tx.obeyPipelineSetting(ctx); errors.Is(err, txn.ErrLockTimeout) {
		return tx.unanswerable(err) // the setting stays, so no later statement could succeed either
	} else if err != nil {
		return err
	}
	return tx.main.EndStatement(ctx)
}

// tryCommit commits once. KILL QUERY cannot interrupt it, since that would only
// turn an outcome that is about to be known into an unknown one.
func (tx *txnManager) tryCommit() error {
	if tx.withheld && tx.main.Wrote() {
		return tx.commitWithheld()
	}
	return tx.commitWith(nil)
}

// commitWith leaves the wait for the store to pending, unless that is nil.
func (tx *txnManager) commitWith(pending *txn.Pending) (err error) {
	ctx := tx.process.Context()
	if tx.main != nil && tx.main.Wrote() {
		ctx, err = tx.admitWrites(ctx)
	} else {
		err = tx.catchUp(ctx)
	}
	if err != nil || tx.main == nil {
		return err
	}
	tx.committedTemporary = tx.committedTemporary || tx.temporary.Wrote()
	tx.tracker.StallBegan() // a procedure may commit in the middle of its statement
	var commit base.Commit
	if pending != nil {
		commit, err = pending.Commit(ctx, tx.main.Txn)
	} else if tx.temporary != nil && !tx.mode().Open() && !tx.main.Wrote() { // it need not wait for commits that it has not read
		err = tx.main.ConfirmReads(ctx)
	} else {
		commit, err = tx.main.Commit(ctx)
		tx.refetch()
	}
	tx.tracker.StallEnded()
	if err == nil && commit.Seq != 0 {
		tx.lastCommit, tx.replayFailed, tx.callRestarts = commit, false, 0
		tx.bearer.Committed()
		tx.engine.counts.commits.Add(1)
	}
	if err == nil && tx.temporary != nil {
		return tx.commitTemporary(pending != nil)
	}
	return err
}

// refetch follows a wait that may have been long enough for the session to leave the processor's caches.
func (tx *txnManager) refetch() {
	tx.busy.Fetch()
	prefetch.Stack()
	if tx.main != nil {
		prefetch.Object(tx.main)
		prefetch.Object(tx.main.Txn)
	}
}

// abort ends the transaction at once. It is harmless if that has ended.
func (tx *txnManager) abort() {
	if tx.main != nil {
		tx.main.Abort()
	}
	if tx.main != nil || tx.begun() {
		tx.next = characteristics{}
	}
	tx.endAuxiliary()
	tx.log.forget(tx.engine.replayBudget)
	tx.transaction = transaction{}
	tx.machine.Step(txnmode.Ended)
	tx.ended++
	tx.memory.keepTransaction(0)
}

func (tx *txnManager) savepointStatement(ctx context.Context, ast sqlparser.Statement) error {
	switch ast := ast.(type) {
	case *sqlparser.RollbackSavepoint:
		return tx.rollbackToSavepoint(ast.Identifier)
	case *sqlparser.ReleaseSavepoint:
		return tx.releaseSavepoint(ast.Identifier)
	}
	const maxNameBytes = 256 // which savepointBytes allows for
	name := ast.(*sqlparser.Savepoint).Identifier
	if len(name) > maxNameBytes {
		return sqlerr.Code{Number: 1059, State: "42000"}.New("Identifier name '%.100s' is too long", name)
	}
	if err := tx.afford(ctx, 0); err != nil {
		return err
	}
	tx.setSavepoint(name)
	return nil
}

// replayable reports whether a conflict could still be cured by a replay.
func (tx *txnManager) replayable() bool {
	return rerun.Decide(rerun.Facts{Failure: rerun.Conflict, Effects: tx.run.Effects, Unlogged: tx.log.lost}) == rerun.Replay
}

// forbidReplay comes before the running statement does something that no rollback can reach and no replay can repeat.
func (tx *txnManager) forbidReplay() error { return tx.prepareEffect(rerun.Irreversible) }

// prepareEffect comes before the running statement has an effect outside its transaction, which no later replay can repeat.
func (tx *txnManager) prepareEffect(effect rerun.Effects) error {
	switch run := tx.run; {
	case run.replaying:
		return run.fail(errDiverged)
	case tx.main != nil && tx.main.CountsOnReplay() && tx.replayable():
		tx.replayFailed = true // so that a procedure's next transaction queues too
		return run.fail(errMustQueue)
	}
	if err := tx.catchUp(tx.process.Context()); err != nil {
		return tx.run.fail(err)
	}
	tx.run.Add(effect)
	if effect == rerun.Irreversible {
		tx.run.addIrreversible()
	}
	tx.waits.admission.Spare()
	if tx.main != nil {
		tx.advise(tx.main)
	}
	return tx.replies.confirmBeforeEffect()
}

// failureOf classifies an error that has ended the transaction, and that no replay has cured.
func (tx *txnManager) failureOf(err error) rerun.Failure {
	switch {
	case sqlerr.UnknownOutcome.Is(err):
		return rerun.Other
	case movedTo(err) != nil:
		return rerun.Moved
	case tx.databaseIsGone(), tx.run.Has(rerun.Outdated), tx.handover.refused != nil, errors.Is(sqlerr.Cause(err), base.ErrClosed): // perhaps as it was opening
		return rerun.Closed
	}
	return rerun.Other
}

// databaseIsGone reports whether the statement failed because its database, or one that it
// has listed, was closed under it or, in a cluster, taken by another node.
func (tx *txnManager) databaseIsGone() bool {
	gone := func(d *storage.Database) bool {
		err := d.Err()
		return errors.Is(err, base.ErrClosed) || err != nil && tx.engine.clustered()
	}
	for d := range tx.run.listed {
		if gone(d) {
			return true
		}
	}
	return tx.lastOpened != nil && gone(tx.lastOpened)
}

// Txn implements storage.Session.
func (s *host) Txn(_ *sql.Context, d *storage.Database) (*txn.Txn, error) {
	if d.IsTemporary() {
		return s.tx.onTemporary(d)
	}
	return s.tx.on(d, s.run.usesRows())
}
