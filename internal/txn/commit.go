package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
)

// Commit makes the transaction's writes durable. If there are none, it confirms
// the reads and returns the zero Commit.
//
// It ends the transaction unless the error is Restartable. Any other failure to
// write is base.ErrNotCommitted or base.ErrUnknownOutcome.
func (t *Txn) Commit(ctx context.Context) (base.Commit, error) {
	return t.commit(ctx, !t.opts.Asynchronous)
}

func (t *Txn) commit(ctx context.Context, wait bool) (base.Commit, error) {
	if t.ended {
		return base.Commit{}, ErrEnded
	}
	if !t.Wrote() {
		return base.Commit{}, t.commitReads(ctx)
	}
	commit, err := t.append(ctx)
	if Restartable(err) {
		return base.Commit{}, err
	}

	// Locks go now, not when the commit is durable, or a hot row would take one
	// commit per round trip to the store. Whoever builds on this commit comes
	// later in the log, and so cannot be durable without it.
	t.end(err == nil)
	if err != nil {
		if !errors.Is(err, base.ErrNotCommitted) {
			err = fmt.Errorf("%w: %w", base.ErrNotCommitted, err)
		}
		t.countCommit(err)
		return base.Commit{}, err
	}
	t.m.recent.trim(&t.m.commitMu)
	if !wait {
		return commit, nil
	}

	err = t.waitVisible(ctx, commit.Seq)
	t.countCommit(err)
	if err != nil {
		return base.Commit{}, err
	}
	return commit, nil
}

// commitReads ends a transaction that has no writes. An increment that it has rolled back was still a read.
func (t *Txn) commitReads(ctx context.Context) error {
	_, err := t.rebaseIncrements(ctx)
	if err == nil {
		return t.Rollback(ctx)
	} else if !Restartable(err) {
		t.Abort()
	}
	return err
}

func (t *Txn) waitVisible(ctx context.Context, seq base.Seq) error {
	began, timeout := time.Now(), t.opts.StoreTimeout
	defer t.scheduler.StoreWaitEnded(began)
	if timeout > db.BriefWait {
		t.m.db.WaitBriefly(ctx, seq)
		timeout = max(timeout-time.Since(began), 1)
	}
	bounded := &lazyTimeout{lazyContext{Context: ctx}, timeout}
	defer bounded.close()
	return t.m.db.WaitVisible(bounded, seq)
}

func (t *Txn) append(ctx context.Context) (base.Commit, error) {
	batch, kept, err := t.record()
	if err != nil {
		return base.Commit{}, err
	}
	if err := t.awaitUploads(ctx, batch); err != nil {
		return base.Commit{}, err
	}
	if err := t.scheduler.LockToCommit(ctx); err != nil {
		return base.Commit{}, err
	}
	if err := t.settle(ctx); err != nil {
		return base.Commit{}, err
	}
	rebased, err := t.rebaseIncrements(ctx)
	if rebased {
		batch, kept, err = t.record()
	}
	if err != nil {
		return base.Commit{}, err
	}
	prepared, err := t.prepare(ctx, batch)
	if err != nil {
		return base.Commit{}, err
	}
	defer prepared.Discard()
	changes := footprintOf(batch, kept)
	if t.opts.Neutral {
		changes = footprintOf(kv.Batch{}, nil)
	}
	if t.scheduler.Overruns(changes.keys, changes.clears) {
		prepared.Discard() // whoever has the lock may need the room
		if err := t.scheduler.LockBulkInsert(ctx, changes.keys, changes.clears); err != nil {
			return base.Commit{}, err
		}
		return t.append(ctx)
	}
	if !t.valid() { // leaves little to check under the mutex
		return base.Commit{}, ErrConflict
	}
	return t.appendWithPermit(ctx, prepared, changes)
}

// record returns the batch to append, and what each of its writes has kept.
func (t *Txn) record() (kv.Batch, []Parts, error) {
	batch, kept := t.writes.batch()
	err := cmp.Or(t.writes.notes.addTo(&batch), t.writes.notes.checkCover(batch, t.writes.needNotes))
	return batch, kept, err
}

// Chain says that the database's only other writers are waiting for this transaction: see wal.InChain.
func (t *Txn) Chain() { t.chained = true }

func (t *Txn) prepare(ctx context.Context, batch kv.Batch) (*db.Prepared, error) {
	if t.chained {
		ctx = wal.InChain(ctx)
	}
	bounded := &lazyTimeout{lazyContext{Context: ctx}, t.opts.StoreTimeout}
	defer bounded.close()
	t.stopwatch.start()
	defer t.stopwatch.lap(ForBackpressure)
	return t.m.db.Prepare(bounded, batch)
}

func (t *Txn) appendWithPermit(ctx context.Context, prepared *db.Prepared, changes footprint) (_ base.Commit, err error) {
	var permit Permit
	if t.opts.Permit != nil {
		if permit, err = t.opts.Permit(ctx); err != nil {
			return base.Commit{}, err
		}
	}
	if permit != nil {
		defer permit.Close()
	}
	if t.opts.Guards != nil {
		changes.guards = t.opts.Guards()
	}
	return t.validateAndAppend(prepared, changes, permit)
}

func (t *Txn) validateAndAppend(prepared *db.Prepared, changes footprint, permit Permit) (base.Commit, error) {
	m, next := t.m, new(window) // an allocation under the mutex might have to help the garbage collector
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
	if !t.valid() || t.barriers != m.barriers.Load() {
		return base.Commit{}, ErrConflict
	}
	m.appending.Add(1)
	defer m.appending.Add(1)
	if invariants.Enabled {
		invariants.Must("txn", t.reads.checkCurrent(m.recent.load()))
	}
	defer m.renewSchemaCacheLocked(m.invalidateSchemaCacheLocked(&changes))
	if permit != nil { // from here on a reader waits for the commit, however long this process is paused
		if err := permit.Check(); err != nil {
			return base.Commit{}, err
		}
	}
	commit, err := m.db.Append(prepared)
	if err != nil {
		return base.Commit{}, err
	}
	if permit != nil || t.opts.Asynchronous { // what comes after these does not wait for Commit to return
		m.db.Expose(commit.Seq)
		m.objectToLead(time.Now()) // which would only lengthen the readers' waits
	}
	changes.seq = commit.Seq
	m.recent.recordLocked(changes, next)
	m.commits.Add(1)
	return commit, nil
}
