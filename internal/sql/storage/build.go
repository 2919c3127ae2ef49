package storage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/job"
)

// build fills new indexes from a table's rows, or just checks the rows. A rewrite is a build of all the table's indexes.
//
// A small table is done in the statement's own transaction. A larger one is done by a job.Job while writers
// go on, unaware of it. They are paused only for the job's last step, until the statement commits.
type build struct {
	db       *Database
	from, to *layout
	reshaper *reshaper // nil unless it is a rewrite

	confirmer *reshaper // nil unless it confirms the stored generated values

	checksRows bool // against every CHECK

	// onlyComputed narrows checksRows to the checks that read a generated column, and lets them warn: see reshaper.computesAnew.
	onlyComputed bool
	targets      []*index // of to

	rows int // how many the table had when the work began

	lockWait  time.Duration // @@lock_wait_timeout. The limit for a row lock is too short to give up a whole job for.
	longWaits int           // see tryLockOldKeys
}

// tuning is how builds choose their method. See journal/long-jobs.md for the defaults.
type tuning struct {
	inlineRows, inlineBytes int64 // up to which the statement's transaction does the work
	sortedRows, sortedBytes int64 // from which the job sorts, and writes pages directly
	limits                  job.Limits
}

var defaultTuning = tuning{inlineRows: 1000, inlineBytes: 4 << 20, sortedRows: 100_000, sortedBytes: 32 << 20}

const (
	// pauseLimit bounds the last step of a job. If that takes longer, the writers go on and it is tried again.
	pauseLimit = 500 * time.Millisecond
	// Only after this many attempts does the limit double with each, so that a build ends on any store.
	briefPauses = 8
	// lockLimit is how much longer the writers may be paused while the statement locks the guard. It doubles likewise.
	lockLimit = 200 * time.Millisecond
)

func (b *build) blocksWriters() bool { return b.reshaper != nil && !b.reshaper.hasRepeatableKeys() }

// run gives the new indexes their IDs, and returns once tx can describe them.
func (b *build) run(ctx *sql.Context, tx *txn.Txn) error {
	if b.isRoutine() {
		defer session(ctx).BeginRoutineWork()()
	}
	err := b.db.whileStoreAnswers(ctx, tx, func(ctx *sql.Context) error { return b.fill(ctx, tx) })
	if err == nil && b.reshaper != nil {
		b.reshaper.roundings.report(ctx, b.to.schema)
	}
	return err
}

// whileStoreAnswers puts tx's StoreTimeout on work that waits for the store outside tx, as a job does.
func (d *Database) whileStoreAnswers(statement *sql.Context, tx *txn.Txn, work func(*sql.Context) error) error {
	if d.private != nil {
		return work(statement)
	}
	return txn.WhileStoreAnswers(statement, d.m.DB(), tx.StoreTimeout(), func(ctx context.Context) error { return work(statement.WithContext(ctx)) })
}

// errOutdatedJob replaces the failure of a resumed job, which may be about a row that was gone before the statement began.
var errOutdatedJob = fmt.Errorf("%w: a resumed job has failed", txn.ErrConflict)

func (b *build) fill(ctx *sql.Context, tx *txn.Txn) error {
	inline, sorted, err := b.chooseMethod(ctx)
	if err != nil {
		return err
	}
	record := catalog.Job{}
	if sorted && !b.needsSession() && !b.blocksWriters() {
		record.Resumable = b.describe(b.kind(), b.settings(ctx))
	}
	if record.Indexes, err = b.db.allocateIndexes(ctx, tx, b.to.def); err != nil {
		return err
	}
	if inline {
		return b.runInline(ctx, tx, record.Indexes)
	}
	tx.ReleaseLocks() // those of an earlier attempt might hold up writers for as long as the job takes
	id, targets, err := b.db.startJob(ctx, tx, record)
	if err != nil {
		return err
	}
	if err := b.setTargets(ctx, record.Indexes, targets); err != nil {
		return err
	}
	resumed := b.db.m.DB().Baseline(uint64(id)) != nil
	err = b.runJob(ctx, tx, id, sorted)
	if err != nil {
		b.db.abandonUnlessInterrupted(ctx, tx, id, err)
		if resumed && ctx.Err() == nil && !isTransient(err) && !isOutOfMemory(err) {
			return errOutdatedJob // so the statement starts again, with a new job
		}
		return b.explain(ctx, err)
	}
	return finishJob(ctx, tx, id)
}

func (b *build) chooseMethod(ctx context.Context) (inline, sorted bool, _ error) {
	if b.db.private != nil {
		return true, false, nil
	}
	view := b.db.m.Begin(txn.Options{ReadOnly: true})
	defer view.Abort()
	t, span := &b.db.jobs.tuning, b.from.primary.span()
	var rows, size int64
	inline = true
	err := each(view.Scan(ctx, span, kv.Ascending, txn.Access{}), func(_ []byte, value kv.Value) error {
		if rows == t.inlineRows || size > t.inlineBytes {
			inline = false
			return errStop
		}
		rows, size = rows+1, size+int64(len(value))
		return nil
	})
	if err != nil || inline {
		return inline, false, err
	}
	rows, size, err = view.Estimate(ctx, span)
	return false, rows >= t.sortedRows || size >= t.sortedBytes, err
}

func (b *build) kind() string {
	switch {
	case b.reshaper != nil:
		return "rewrite"
	case len(b.targets) > 0, slices.ContainsFunc(b.to.def.Indexes, func(ix catalog.Index) bool { return ix.ID == 0 }):
		return "index"
	}
	return "check"
}

// settings returns all that the build's result depends on, besides its table. Any release may convert or compute some value otherwise.
func (b *build) settings(ctx *sql.Context) any {
	if b.reshaper == nil && b.confirmer == nil && !b.evaluatesChecks() {
		return nil
	} else if b.reshaper != nil && !b.evaluatesChecks() && b.reshaper.onlyCopies() {
		return conversionSettingsOf(ctx)
	}
	return []any{conversionSettingsOf(ctx), version.Release}
}

// describe says what a statement must have in common with this one to resume its job. The new indexes have no IDs yet.
func (b *build) describe(kind string, settings any) *catalog.Resumable {
	return &catalog.Resumable{
		Database: b.db.m.DB().ID(), Kind: kind, Table: b.from.def.Name, Version: digestOf(b.from.def),
		Digest: digestOf([]any{kind, b.to.def, b.checksRows, max(b.to.def.Semantics, version.OwnPlanner), settings}), Started: time.Now().UTC(),
	}
}

func digestOf(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// tableVersion returns the digest of a table's latest description. Unlike the stamp of its
// entry, that stays the same when a foreign key comes to refer to the table.
func (d *Database) tableVersion(ctx context.Context, name string) (string, error) {
	stored, err := d.peek(ctx, catalog.EntryKey(name))
	if err != nil {
		return "", err
	}
	var e catalog.Entry
	err = catalog.Decode(stored, &e)
	return digestOf(e.Table), err
}

func (b *build) spec(id catalog.ID, sorted bool) job.Spec {
	spec := job.Spec{ID: uint64(id), Scratch: id.DataPrefix(), Sorted: sorted, Limits: b.db.jobs.tuning.limits}
	for _, ix := range b.targets {
		spec.Targets = append(spec.Targets, ix.span())
	}
	return spec
}

// setTargets replaces the IDs that were allocated with those that are to be filled, and lays the table out with them.
func (b *build) setTargets(ctx *sql.Context, allocated, ids []catalog.ID) (err error) {
	def := b.to.def
	for _, id := range def.Keyspaces() {
		if at := slices.Index(allocated, *id); at >= 0 {
			*id = ids[at]
		}
	}
	if b.to, err = b.db.checkTable(ctx, def); err != nil {
		return err
	}
	if b.reshaper != nil {
		b.reshaper.to = b.to
	}
	for _, ix := range append([]*index{b.to.primary}, b.to.secondaries...) {
		if slices.Contains(ids, ix.def.ID) {
			b.targets = append(b.targets, ix)
		}
	}
	return nil
}

func (b *build) runInline(ctx *sql.Context, tx *txn.Txn, ids []catalog.ID) error {
	if err := b.setTargets(ctx, ids, ids); err != nil {
		return err
	}
	if err := b.lockOldKeys(ctx, tx, false); err != nil {
		return err
	}
	var entries []job.Entry
	d, rows := derivation{b.db, ctx, ctx, tx, tx, func(e job.Entry) { entries = append(entries, e) }}, 0
	err := each(tx.Scan(ctx, b.from.primary.span(), kv.Ascending, txn.Access{Mode: txn.Share}), func(key []byte, value kv.Value) error {
		entries, rows = entries[:0], rows+1
		if err := b.derive(d, kv.Write{Key: key, Value: value}, rows); err != nil {
			return err
		}
		return cmp.Or(ctx.Err(), job.Insert(ctx, tx, entries))
	})
	b.rows = rows
	return b.explain(ctx, err)
}

// explain turns a job's errors into a statement's.
func (b *build) explain(ctx *sql.Context, err error) error {
	if duplicate, ok := errors.AsType[*job.Duplicate](err); ok {
		return b.explainDuplicate(ctx, duplicate.Second)
	}
	if errors.Is(err, job.ErrSourceCleared) || errors.Is(err, job.ErrAbandoned) {
		return errSchemaChanged // so the statement starts again
	}
	return err
}

// runJob returns with the new indexes complete, and the table's writers waiting for tx to end.
func (b *build) runJob(statement *sql.Context, tx *txn.Txn, id catalog.ID, sorted bool) (err error) {
	seconds, _ := statement.GetSessionVariable(statement, "lock_wait_timeout") // it always exists
	b.lockWait = time.Duration(seconds.(int64)) * time.Second
	spec := b.spec(id, sorted)
	spec.Source, spec.Map, spec.Serial = b.from.primary.prefix, b.mapper(statement), b.needsSession()
	if !sorted { // the node does not limit how many of these run at once
		spec.MemoryBytes = session(statement).HoldSpare(job.MaxUnsortedBytes)
	}
	j := job.New(b.db.m.DB(), tx, spec)
	defer j.Close()
	defer func() { b.rows = int(j.Rows()) }()
	ctx, end := b.db.jobs.track(statement, JobStatus{ID: uint64(id), Kind: b.kind(), Table: b.from.def.Name, Started: time.Now()}, j.Progress)
	defer end()
	defer func() {
		if err != nil && ctx.Err() == nil && b.isOvertaken(ctx) { // a newer row may have broken a rule that is gone
			err = errSchemaChanged
		}
	}()
	if b.blocksWriters() {
		return causeOf(ctx, b.runBlocking(ctx, tx, j))
	}
	if err := b.whileTableLasts(ctx, tx, j.Load); err != nil {
		return causeOf(ctx, err)
	} else if b.reshaper != nil {
		b.reshaper.roundings.close()
	}
	for attempt := 0; ; attempt++ {
		if err := b.whileTableLasts(ctx, tx, j.CatchUp); err != nil {
			return causeOf(ctx, err)
		}
		if done, err := b.trySwitch(ctx, tx, j, attempt); done || err != nil {
			return causeOf(ctx, err)
		}
		b.unlockOldKeys(tx)
	}
}

// pauseLimitOf returns how long an attempt may hold up the writers.
func pauseLimitOf(attempt int) time.Duration {
	const maxDoublings = 10
	return pauseLimit << min(max(attempt-briefPauses, 0), maxDoublings)
}

// causeOf returns why ctx has ended if that is what err comes of.
func causeOf(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// trySwitch reports false if the writers could not be kept waiting for long enough.
func (b *build) trySwitch(ctx context.Context, tx *txn.Txn, j *job.Job, attempt int) (done bool, _ error) {
	if locked, err := b.tryLockOldKeys(ctx, tx, attempt); !locked {
		return false, err
	}
	limit := pauseLimitOf(attempt)
	p, err := b.db.beginPause(ctx, tx, b.from, limit)
	if err != nil {
		return false, err
	}
	defer p.end()
	closed, err := b.from.closeGuard(ctx, tx)
	if err != nil {
		return false, err
	}
	toLock := lockLimit * (limit / pauseLimit)
	if err := j.Drain(ctx); err != nil || !p.renew(toLock) {
		return false, err
	}
	tx.Precious() // a replayed writer may wait for the guard while it holds the table's entry, which tx is about to write
	if locked, err := b.from.tryLockGuard(ctx, tx, closed, toLock); !locked {
		return false, err
	}
	return true, b.from.openGuardAtCommit(ctx, tx, closed)
}

func (b *build) runBlocking(ctx context.Context, tx *txn.Txn, j *job.Job) error {
	if err := b.whileTableLasts(ctx, tx, j.Admit); err != nil {
		return err
	}
	err := j.AwaitClients(func() error {
		for attempt := 0; ; attempt++ {
			if locked, err := b.tryLockOldKeys(ctx, tx, attempt); err != nil {
				return err
			} else if locked {
				return b.from.lockGuard(ctx, tx)
			}
		}
	})
	if err != nil {
		return err
	}
	closed, err := b.from.closeGuard(ctx, tx)
	if err != nil {
		return err
	}
	if err := b.whileTableLasts(ctx, tx, j.Load); err != nil {
		return err
	}
	return b.from.openGuardAtCommit(ctx, tx, closed)
}

// whileTableLasts does long work, and ends it early if the table's description changes. It keeps
// the statement's snapshot fresh meanwhile, since an old one would hold memory. work may use tx only to Outwait.
func (b *build) whileTableLasts(ctx context.Context, tx *txn.Txn, work func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	watcher := contain.NewGroup()
	defer watcher.Wait()
	defer stop(nil)
	watcher.Go(func() error {
		for clock.Sleep(ctx, time.Second) == nil {
			tx.Refresh()
			if b.isOvertaken(ctx) {
				stop(errSchemaChanged)
			}
		}
		return nil
	})
	return causeOf(ctx, work(ctx))
}

// isOvertaken reports whether the table's description is known to have changed since the statement read it.
func (b *build) isOvertaken(ctx context.Context) bool {
	now, err := b.db.tableVersion(ctx, b.from.def.Name)
	return err == nil && now != digestOf(b.from.def)
}
