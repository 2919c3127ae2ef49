package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/job"
)

// An import fills new indexes for an empty table with rows that clients send, and then swaps them in.
// It is a resumable job, whose parts are separate statements: see docs/import.md.
//
// While chunks arrive, a receiver stands in for the job's statement, and holds its gate.

// receiver runs an import's feed in the background.
type receiver struct {
	id     catalog.ID
	digest string
	table  string  // the version of the description that it was started for
	to     *layout // with the indexes that it fills
	feed   *job.Feed
	stop   context.CancelCauseFunc
	done   chan struct{}
	err    error // set before done is closed
}

func (r *receiver) hasEnded() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// errNoImport invites the client to start the import again, which resumes it.
func errNoImport(table string, cause error) error {
	return sqlerr.NotCommitted.New("The import into table '%s' was interrupted (%v); START IMPORT resumes it", table, cause)
}

// tableImport is one statement's view of an import.
type tableImport struct {
	build
	tx     *txn.Txn
	record catalog.Job
}

func (t *Table) openImport(ctx *sql.Context, name string) (*tableImport, error) {
	tx, err := t.open(ctx, tablelock.Write)
	if err != nil {
		return nil, err
	}
	def := t.Description()
	def.Semantics = stampFor(def, def.Semantics == version.LatestExpressions)
	for i := range def.Indexes {
		def.Indexes[i].ID = 0
	}
	t.db.chooseWeights(def)
	im := &tableImport{build: build{db: t.db, from: t.layout}, tx: tx}
	if im.to, err = t.db.checkTable(ctx, def); err != nil {
		return nil, err
	}
	im.record.Resumable = im.describe("import", name)
	im.record.Indexes, err = t.db.allocateIndexes(ctx, tx, def)
	return im, err
}

func (im *tableImport) requireEmpty(ctx context.Context, access txn.Access) error {
	return each(im.tx.Scan(ctx, im.from.primary.span(), kv.Ascending, access), func([]byte, kv.Value) error {
		return sqlerr.Unsupported.New("Table '%s' has rows (table ID %d), and an import needs an empty table; use LOAD DATA LOCAL to add to one",
			im.from.def.Name, im.from.primary.def.ID)
	})
}

func (im *tableImport) newJob(parent *txn.Txn, id catalog.ID) *job.Job {
	return job.New(im.db.m.DB(), parent, im.spec(id, true))
}

func (im *tableImport) status(id catalog.ID) JobStatus {
	return JobStatus{ID: uint64(id), Kind: "import", Table: im.from.def.Name, Started: time.Now()}
}

func (d *Database) receiverOf(l *layout) *receiver {
	if r, ok := d.receivers.Load(l.primary.def.ID); ok {
		return r.(*receiver)
	}
	return nil
}

// StartImport makes the table ready for the chunks of an import, and returns how many it has of
// that import already. name tells one import from another. filled is the ID that the table's rows will have
// if the import finishes, by which a client that has lost the reply to FINISH can tell that they are its own.
func (t *Table) StartImport(ctx *sql.Context, name string) (chunks int64, filled catalog.ID, _ error) {
	im, err := t.openImport(ctx, name)
	if err != nil {
		return 0, 0, err
	}
	if err := im.requireEmpty(ctx, txn.Access{}); err != nil {
		return 0, 0, err
	}
	if triggers, err := t.Triggers(ctx); err != nil || triggers != nil {
		return 0, 0, cmp.Or(err, errHasTriggers(t.Table.Name))
	}
	// The lock keeps two statements from starting a receiver each.
	if err := t.layout.lockGuard(ctx, im.tx); err != nil {
		return 0, 0, err
	}
	r := t.db.receiverOf(t.layout)
	if r == nil || r.hasEnded() {
		err = t.db.whileStoreAnswers(ctx, im.tx, func(ctx *sql.Context) (err error) {
			r, err = im.startReceiver(ctx)
			return err
		})
		if err != nil {
			return 0, 0, err
		}
	}
	if r.digest != im.record.Resumable.Digest || r.table != im.record.Resumable.Version {
		return 0, 0, sqlerr.Unsupported.New("Another import into table '%s' is under way, as job %d; wait for it, or cancel it", t.Table.Name, r.id)
	}
	return r.feed.Received(), r.to.primary.def.ID, nil
}

func (im *tableImport) startReceiver(statement *sql.Context) (_ *receiver, err error) {
	d, holder := im.db, im.db.m.Begin(txn.Options{LockTimeout: time.Minute})
	defer func() {
		if err != nil {
			holder.Abort()
		}
	}()
	id, targets, err := d.startJob(statement, holder, im.record)
	if err != nil {
		return nil, err
	}
	if err := im.setTargets(statement, im.record.Indexes, targets); err != nil {
		return nil, err
	}
	j := im.newJob(holder, id)
	if err := im.resumeCounter(statement, j); err != nil {
		return nil, err
	}
	feed, err := j.OpenFeed(statement)
	if err != nil {
		return nil, err
	}
	r := &receiver{id: id, digest: im.record.Resumable.Digest, table: im.record.Resumable.Version, to: im.to, feed: feed}
	start := im.receiving(r, holder, j, func() {
		if r.err == nil || isTransient(r.err) || errors.Is(r.err, job.ErrFeedStopped) {
			d.receivers.Delete(im.from.primary.def.ID)
		} else {
			d.abandon(holder, id) // the receiver stays listed, to tell the next statement why
		}
	})
	d.receivers.Store(im.from.primary.def.ID, r)
	start()
	return r, nil
}

// receiving completes a receiver, and returns what starts it. That calls ended once r.err is set, and then closes the job and its holder.
func (im *tableImport) receiving(r *receiver, holder *txn.Txn, j *job.Job, ended func()) (start func()) {
	ctx, stop := context.WithCancelCause(im.db.ctx)
	ctx, end := im.db.jobs.track(ctx, im.status(r.id), j.Progress)
	r.stop, r.done = stop, make(chan struct{})
	run := func(context.Context) {
		defer close(r.done)
		defer holder.Abort()
		defer stop(nil)
		defer end()
		defer j.Close()
		r.err = contain.Run(func() error { return im.whileTableLasts(ctx, holder, r.feed.Run) })
		ended()
	}
	return func() {
		if !im.db.trySpawn(run) {
			run(ctx) // which ends at once, and frees the feed
		}
	}
}

// resumeCounter keeps new rows from being given the AUTO_INCREMENT values of those that the job has.
func (im *tableImport) resumeCounter(ctx context.Context, j *job.Job) error {
	tally, err := j.Tally(ctx)
	if err != nil || im.from.auto < 0 {
		return err
	}
	counter, err := im.db.counter(ctx, im.from.def.Counter)
	if err == nil {
		counter.Pass(tally.Highest)
	}
	return err
}

// FinishImport gives the table the rows of an import that has so many chunks, when the session's
// transaction commits. It returns how many rows that is.
func (t *Table) FinishImport(ctx *sql.Context, name string, chunks int64) (rows int64, _ error) {
	im, err := t.openImport(ctx, name)
	if err != nil {
		return 0, err
	}
	defer session(ctx).BeginRoutineWork()()
	im.tx.ReleaseLocks()
	err = t.db.whileStoreAnswers(ctx, im.tx, func(ctx *sql.Context) (err error) {
		rows, err = im.finish(ctx, chunks)
		return err
	})
	return rows, err
}

func (im *tableImport) finish(ctx *sql.Context, chunks int64) (rows int64, _ error) {
	if err := im.endInput(ctx, chunks); err != nil {
		return 0, err
	}
	id, targets, err := im.db.resumeJob(ctx, im.tx, im.record.Resumable)
	if err != nil {
		return 0, err
	}
	if id == 0 {
		return 0, errNoImport(im.from.def.Name, errors.New("it has not been started"))
	}
	if err := im.setTargets(ctx, im.record.Indexes, targets); err != nil {
		return 0, err
	}
	tally, err := im.load(ctx, id, chunks)
	if err == nil {
		err = im.swapIn(ctx, id, tally)
	}
	if err != nil && !errors.Is(err, job.ErrChunksMissing) {
		im.db.abandonUnlessInterrupted(ctx, im.tx, id, err)
	}
	return tally.Rows, im.db.explainImport(ctx, im.to, err)
}

// endInput has the receiver, if there is one, write its last run.
func (im *tableImport) endInput(ctx *sql.Context, chunks int64) error {
	r := im.db.receiverOf(im.from)
	if r == nil || r.digest != im.record.Resumable.Digest {
		return nil
	}
	return im.db.explainImport(ctx, r.to, r.end(ctx, chunks))
}

func (r *receiver) end(ctx context.Context, chunks int64) error {
	if err := r.feed.End(ctx, chunks); err != nil && !errors.Is(err, job.ErrFeedStopped) {
		return err
	}
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (im *tableImport) load(statement *sql.Context, id catalog.ID, chunks int64) (job.Tally, error) {
	j := im.newJob(im.tx, id)
	defer j.Close()
	ctx, end := im.db.jobs.track(statement, im.status(id), j.Progress)
	defer end()
	tally, err := j.Tally(ctx)
	if err != nil {
		return tally, err
	}
	if tally.Chunks != chunks {
		return tally, fmt.Errorf("%w: it has %d of %d", job.ErrChunksMissing, tally.Chunks, chunks)
	}
	return tally, causeOf(ctx, im.whileTableLasts(ctx, im.tx, j.Load))
}

// swapIn reads the old rows, of which there are none, so the commit fails if anyone adds one first.
func (im *tableImport) swapIn(ctx *sql.Context, id catalog.ID, tally job.Tally) error {
	im.tx.Refresh()
	if err := im.requireEmpty(ctx, txn.Access{Mode: txn.Share}); err != nil {
		return err
	}
	def := im.to.def
	if im.to.auto >= 0 {
		counter, err := im.db.counter(ctx, def.Counter)
		if err != nil {
			return err
		}
		if err := counter.Use(ctx, im.tx, tally.Highest, counterLimit(im.to.schema[im.to.auto].Type)); err != nil {
			return err
		}
	}
	if err := finishJob(ctx, im.tx, id); err != nil {
		return err
	}
	if err := im.db.replaceTable(ctx, im.from.def, def); err != nil {
		return err
	}
	var names []string
	for _, key := range def.ForeignKeys {
		names = append(names, key.Name)
	}
	if checks, _ := ctx.GetSessionVariable(ctx, "foreign_key_checks"); checks == int8(0) {
		return nil
	}
	return im.db.checkForeignKeys(ctx, def.Name, names)
}

// CancelImport discards all that the table has of an import. It does nothing if that is nothing.
func (t *Table) CancelImport(ctx *sql.Context, name string) error {
	im, err := t.openImport(ctx, name)
	if err != nil {
		return err
	}
	if r := t.db.receiverOf(t.layout); r != nil && r.digest == im.record.Resumable.Digest {
		r.stop(job.ErrFeedStopped)
		t.db.receivers.CompareAndDelete(t.layout.primary.def.ID, r)
	}
	id, _, err := t.db.resumeJob(ctx, im.tx, im.record.Resumable)
	if err != nil || id == 0 {
		return err
	}
	im.tx.Refresh()
	return abandonJob(ctx, im.tx, id)
}

// explainImport turns the errors of a job that fills l into a statement's. A duplicate says where both rows came from.
func (d *Database) explainImport(ctx *sql.Context, l *layout, err error) error {
	if errors.Is(err, context.Canceled) && ctx.Err() == nil { // not the statement but the receiver, because the database has closed
		err = job.ErrFeedStopped
	}
	if errors.Is(err, job.ErrChunksMissing) || errors.Is(err, job.ErrFeedStopped) {
		return errNoImport(l.def.Name, err)
	}
	duplicate, ok := errors.AsType[*job.Duplicate](err)
	if !ok {
		return err
	}
	a, b := duplicate.First, duplicate.Second
	err = d.describeDuplicate(ctx, l, duplicate)
	if !sqlerr.Duplicate.Is(err) {
		return err
	}
	return sqlerr.Duplicate.New("%s (%v, and %v)", sqlerr.Translate(err).Message, origin(min(a.Origin, b.Origin)), origin(max(a.Origin, b.Origin)))
}

func (d *Database) describeDuplicate(ctx *sql.Context, l *layout, duplicate *job.Duplicate) error {
	return l.indexOfKey(duplicate.Second.Key).duplicateOf(ctx, duplicate.Second.Write, BlobSource(d.m.DB().ReadBlob))
}
