package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/txn"
)

// A job owns the keys that no table does: those of indexes being built, and of
// what has been dropped. Its statement holds the job's gate, a lock, and a
// reaper waits for that. A statement that wants the indexes takes them out of the job in
// the same commit that describes them. Whatever job is still there when the gate
// opens is garbage, be it after success, failure or a crash, unless it is resumable.
// Then it is paused, and the same statement takes it up if it is run again.
//
// Nothing rests on the lock. Were a reaper to come too early, the statement
// would fail to commit, for it has read the job.

// touch gives a key a value that it has never had, which fails the validation of all who have read it.
func touch(ctx context.Context, tx *txn.Txn, key []byte) error {
	return tx.Put(ctx, key, catalog.Encode(nil))
}

// holdGate has the job reaped once tx has ended.
func (d *Database) holdGate(ctx context.Context, tx *txn.Txn, job catalog.ID) error {
	err := tx.Lock(ctx, kv.Point(job.GateKey()), txn.Access{Mode: txn.Update, Explicit: true})
	if err == nil {
		d.spawn(func(ctx context.Context) { d.reap(ctx, job) })
	}
	return err
}

func awaitGate(ctx context.Context, tx *txn.Txn, job catalog.ID) error {
	return tx.Lock(ctx, kv.Point(job.GateKey()), txn.Access{Mode: txn.Share})
}

// startJob takes up a paused job that is like the given one, or else commits that as a new one. It returns
// the IDs of the indexes to fill. The job also owns the keys under its own ID, for its progress.
func (d *Database) startJob(ctx context.Context, statement *txn.Txn, job catalog.Job) (id catalog.ID, indexes []catalog.ID, err error) {
	if job.Resumable != nil {
		if id, indexes, err = d.resumeJob(ctx, statement, job.Resumable); err != nil || id != 0 {
			return id, indexes, err
		}
	}
	tx := statement.BeginChild()
	defer tx.Abort()
	// The job's ID is the newest, so its commit also uses up those of its indexes.
	if id, err = d.newID(ctx, tx); err != nil {
		return 0, nil, err
	}
	if err := d.makeReadable(ctx, statement, kv.Prefix(id.DataPrefix())); err != nil {
		return 0, nil, err
	}
	if err := d.holdGate(ctx, statement, id); err != nil {
		return 0, nil, err
	}
	indexes, job.Indexes = job.Indexes, append(slices.Clip(job.Indexes), id)
	if err := tx.Put(ctx, id.JobKey(), catalog.Encode(job)); err != nil {
		return 0, nil, err
	}
	_, err = tx.Commit(ctx)
	if err != nil && ctx.Err() != nil { // the job's record may be in doubt, but the statement has changed nothing
		d.abandon(statement, id)
	}
	return id, indexes, causeOf(ctx, err)
}

// resumeJob returns the ID zero if there is no job to resume. It waits for one that is still running.
func (d *Database) resumeJob(ctx context.Context, statement *txn.Txn, like *catalog.Resumable) (id catalog.ID, indexes []catalog.ID, _ error) {
	matches := func(job *catalog.Job) bool {
		r := job.Resumable
		return r != nil && r.Database == like.Database && r.Version == like.Version && r.Digest == like.Digest
	}
	_, err := statement.RunChild(ctx, func(tx *txn.Txn) error {
		id = 0
		return eachJob(ctx, tx, func(found catalog.ID, job *catalog.Job) {
			if matches(job) {
				id = found
			}
		})
	})
	if err != nil || id == 0 {
		return 0, nil, err
	}
	if err := d.holdGate(ctx, statement, id); err != nil {
		return 0, nil, err
	}
	resumed := false
	_, err = statement.SubmitChild(ctx, func(tx *txn.Txn) error {
		job, err := readJob(ctx, tx, id)
		resumed = job != nil && matches(job)
		if err != nil || !resumed {
			return err
		}
		indexes, job.Resumable.Paused = job.Indexes[:len(job.Indexes)-1], time.Time{}
		return tx.Put(ctx, id.JobKey(), catalog.Encode(job))
	})
	if !resumed {
		id = 0
	}
	return id, indexes, err
}

// finishJob takes a job's indexes from it if tx commits. Its progress is left to the reaper.
func finishJob(ctx context.Context, tx *txn.Txn, id catalog.ID) error {
	tx.Refresh()
	job, err := readJob(ctx, tx, id)
	if err != nil {
		return err
	}
	if job == nil {
		return errSchemaChanged
	}
	return tx.Put(ctx, id.JobKey(), catalog.Encode(catalog.Job{Indexes: []catalog.ID{id}}))
}

// abandonUnlessInterrupted keeps a job that has failed only if running its statement again might
// finish it, and nobody has asked for it to stop. A database that has stopped can record nothing.
func (d *Database) abandonUnlessInterrupted(ctx *sql.Context, statement *txn.Txn, id catalog.ID, failure error) {
	if cause := context.Cause(ctx); cause == txn.ErrStoreTimeout || isOutOfMemory(cause) || isOutOfMemory(failure) {
		return
	}
	cancelled := ctx.Err() != nil
	if !session(ctx).Ended() && (cancelled || !isTransient(failure)) {
		d.abandon(statement, id)
	}
}

// isOutOfMemory reports whether the node has stopped a statement for its memory, which may be free later.
func isOutOfMemory(err error) bool {
	return errors.Is(err, workmem.ErrExhausted) || sqlerr.OutOfMemory.Is(err)
}

func isTransient(err error) bool {
	return txn.Restartable(err) || slices.ContainsFunc([]error{txn.ErrLockTimeout, context.DeadlineExceeded, base.ErrNotCommitted, base.ErrUnknownOutcome},
		func(target error) bool { return errors.Is(err, target) })
}

// abandon is abandonJob for the holder of the gate. If it fails, the job stays paused until it expires.
func (d *Database) abandon(holder *txn.Txn, id catalog.ID) {
	if d.ctx.Err() == nil {
		_, _ = holder.SubmitChild(d.ctx, func(tx *txn.Txn) error { return abandonJob(d.ctx, tx, id) })
	}
}

// abandonJob makes a job garbage as soon as its gate is open.
func abandonJob(ctx context.Context, tx *txn.Txn, id catalog.ID) error {
	job, err := readJob(ctx, tx, id)
	if err != nil || job == nil || job.Resumable == nil {
		return err
	}
	job.Resumable = nil
	return tx.Put(ctx, id.JobKey(), catalog.Encode(job))
}

// discard hands to a job the indexes and the counter that from has and to has
// not. Clearing them at once would lock their writers out for the rest of the statement.
func (d *Database) discard(ctx *sql.Context, from, to *catalog.Table) error {
	var job catalog.Job
	for _, id := range from.Keyspaces() {
		if !slices.ContainsFunc(to.Keyspaces(), func(kept *catalog.ID) bool { return *kept == *id }) {
			job.Indexes = append(job.Indexes, *id)
		}
	}
	if from.Counter.ID != 0 && from.Counter.ID != to.Counter.ID {
		job.Counters = []catalog.ID{from.Counter.ID}
	}
	if job.Indexes == nil && job.Counters == nil {
		return nil
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	} else if d.private != nil {
		return clearIndexes(ctx, tx, job.Indexes)
	}
	id, err := d.newID(ctx, tx)
	if err != nil {
		return err
	}
	if err := tx.Put(ctx, id.JobKey(), catalog.Encode(job)); err != nil {
		return err
	}
	return d.holdGate(ctx, tx, id)
}

func readJob(ctx context.Context, tx *txn.Txn, id catalog.ID) (job *catalog.Job, err error) {
	stored, err := tx.Get(ctx, id.JobKey(), txn.Access{})
	if err == nil {
		err = catalog.Decode(stored, &job)
	}
	return job, err
}

func eachJob(ctx context.Context, tx *txn.Txn, visit func(catalog.ID, *catalog.Job)) error {
	return each(tx.Scan(ctx, catalog.Jobs, kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		var job catalog.Job
		if err := catalog.Decode(stored, &job); err != nil {
			return err
		}
		id, _ := catalog.CutID(catalog.Jobs, key)
		visit(id, &job)
		return nil
	})
}

// peek reads the latest value of a key outside any transaction, so it does not keep the database from being idle.
func (d *Database) peek(ctx context.Context, key []byte) (kv.Value, error) {
	latest, err := d.m.DB().Latest()
	if err != nil {
		return nil, err
	}
	defer latest.Close()
	return latest.Get(ctx, key)
}

const (
	// pausedJobLife is how long a job waits for its statement to be run again.
	pausedJobLife = 24 * time.Hour
	// pausedJobReview is how often a paused job is checked for having become garbage.
	pausedJobReview = time.Minute
)

// mayResume reports whether a job that has no statement is worth keeping.
func (d *Database) mayResume(ctx context.Context, r *catalog.Resumable) (bool, error) {
	if r == nil || r.Database != d.m.DB().ID() || !r.Paused.IsZero() && time.Since(r.Paused) > pausedJobLife {
		return false, nil
	}
	now, err := d.tableVersion(ctx, r.Table)
	return now == r.Version, err
}

// reap waits until a job is garbage, and removes it. Any number of reapers may wait for one job.
func (d *Database) reap(ctx context.Context, id catalog.ID) {
	for {
		var job *catalog.Job
		var paused bool
		d.persist(ctx, func(tx *txn.Txn) (err error) {
			job, paused, err = d.reapOrPause(ctx, tx, id)
			return err
		})
		if ctx.Err() != nil || d.m.DB().Err() != nil {
			return
		}
		if !paused {
			d.forgetJob(id, job)
			return
		}
		if !d.jobs.notePaused(id, job.Resumable) {
			return // another reaper is watching it
		}
		for keep, err := true, error(nil); keep || err != nil; keep, err = d.mayResume(ctx, job.Resumable) {
			if clock.Sleep(ctx, pausedJobReview) != nil || !d.jobs.isPaused(id) {
				return
			}
		}
		d.jobs.forgetPaused(id)
	}
}

func (d *Database) forgetJob(id catalog.ID, job *catalog.Job) {
	d.jobs.forgetPaused(id)
	if job != nil {
		for _, counter := range job.Counters {
			d.counters.Delete(counter)
		}
	}
}

func (d *Database) reapOrPause(ctx context.Context, tx *txn.Txn, id catalog.ID) (job *catalog.Job, paused bool, err error) {
	if err := awaitGate(ctx, tx, id); err != nil {
		return nil, false, err
	}
	tx.Refresh()
	if job, err = readJob(ctx, tx, id); err != nil || job == nil {
		return nil, false, err
	}
	if paused, err = d.mayResume(ctx, job.Resumable); err != nil {
		return nil, false, err
	}
	switch {
	case !paused:
		return job, false, d.removeJob(ctx, tx, id, job)
	case job.Resumable.Paused.IsZero():
		job.Resumable.Paused = time.Now().UTC()
		return job, true, tx.Put(ctx, id.JobKey(), catalog.Encode(job))
	}
	return job, true, nil
}

func (d *Database) removeJob(ctx context.Context, tx *txn.Txn, id catalog.ID, job *catalog.Job) error {
	// The hold goes first, so that none outlives its job. But not before the commit that made
	// the job garbage is durable, since a crash could still leave it to be resumed.
	if d.m.DB().Baseline(uint64(id)) != nil {
		if err := tx.Confirm(ctx); err != nil {
			return err
		}
		if err := d.m.DB().ReleaseBaseline(ctx, uint64(id)); err != nil {
			return err
		}
	}
	for _, ix := range job.Indexes {
		if err := errors.Join(tx.Clear(ctx, kv.Prefix(ix.DataPrefix())), tx.Delete(ctx, ix.GuardKey()), tx.Delete(ctx, ix.StrippedKey())); err != nil {
			return err
		}
	}
	for _, counter := range job.Counters {
		if err := tx.Clear(ctx, kv.Prefix(counter.MarkPrefix())); err != nil {
			return err
		}
	}
	return tx.Delete(ctx, id.JobKey())
}

func (d *Database) reapLeftovers(ctx context.Context) {
	var jobs []catalog.ID
	d.persist(ctx, func(tx *txn.Txn) error {
		jobs = nil
		return eachJob(ctx, tx, func(id catalog.ID, _ *catalog.Job) { jobs = append(jobs, id) })
	})
	for _, id := range jobs {
		d.spawn(func(ctx context.Context) { d.reap(ctx, id) })
	}
}

// persist runs work until it succeeds, and commits it if it wrote. It gives up
// only when the database stops, whose next owner then finds the same work.
func (d *Database) persist(ctx context.Context, work func(*txn.Txn) error) {
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Minute) {
		tx := d.m.Begin(txn.Options{})
		err := work(tx)
		if err == nil && tx.Wrote() {
			_, err = tx.Commit(ctx)
		}
		tx.Abort()
		if err == nil {
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		case <-d.m.DB().Done():
			return
		}
	}
}
