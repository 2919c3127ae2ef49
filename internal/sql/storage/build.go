package storage

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// build fills new indexes from a table's rows, or just checks the rows.
//
// A small table is done in the statement's own transaction. A large one is done
// in many, under a job. That begins by touching the table's guard, which every
// writer has read, so from then on whoever commits a change knows of the build
// and makes the same change to the new indexes. A rewrite has writers wait instead.
type build struct {
	db       *Database
	from, to *layout
	reshaper *reshaper // nil unless it is a rewrite

	checksRows bool // against every CHECK

	id      catalog.ID
	job     catalog.Job
	spoiler atomic.Pointer[error] // why the job is spoiled, if it is
}

// The batches of an index build lock rows that writers want, so they are small,
// and many wait for the log at once. A rewrite's go in order, one at a time.
const (
	batchRows      = 1000
	batchBytes     = 4 << 20
	batchesAtOnce  = 16
	rewriteEntries = 50_000
)

// run returns once tx can describe the new indexes.
func (b *build) run(ctx *sql.Context, tx *txn.Txn) error {
	if b.isRoutine() {
		defer session(ctx).BeginRoutineWork()()
	}
	rows := b.from.primary.span()
	if first, err := b.nextBatch(ctx, rows, batchRows); err != nil {
		return err
	} else if bytes.Equal(first.End, rows.End) {
		return b.fill(ctx, tx, rows, txn.Access{Mode: txn.Share})
	}
	if err := b.begin(ctx, tx); err != nil {
		return err
	}
	if err := b.backfill(ctx, tx); err != nil {
		return err
	}
	tx.Refresh()
	switch job, err := readJob(ctx, tx, b.id); {
	case err != nil:
		return err
	case job == nil:
		return errSchemaChanged
	case job.Spoiled:
		return *b.spoiler.Load()
	}
	return tx.Delete(ctx, b.id.JobKey())
}

func (b *build) begin(ctx *sql.Context, statement *txn.Txn) (err error) {
	tx := statement.BeginChild()
	defer tx.Abort()
	// The job's ID is the newest, so its commit also uses up those of its indexes.
	if b.id, err = b.db.newID(ctx, tx); err != nil {
		return err
	}
	if err := b.db.holdGate(ctx, statement, b.id); err != nil {
		return err
	}
	b.db.editBuilds(func(builds []*build) []*build { return append(builds, b) })
	if err := tx.Put(ctx, b.id.JobKey(), catalog.Encode(b.job)); err != nil {
		return err
	}
	if err := touch(ctx, tx, b.from.guardKey); err != nil {
		return err
	}
	_, err = tx.Commit(ctx)
	return err
}

func (d *Database) editBuilds(edit func([]*build) []*build) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.builds.Store(new(edit(slices.Clone(*d.builds.Load()))))
}

func (b *build) backfill(ctx *sql.Context, statement *txn.Txn) error {
	// Rows beyond today's last are their writers' business, so the work has an end.
	rest := b.from.primary.span()
	view := b.db.m.Begin(txn.Options{ReadOnly: true})
	last, err := lastKey(ctx, view, rest)
	if view.Abort(); err != nil || last == nil {
		return err
	}
	rest.End = kv.Successor(last)

	group, groupCtx := errgroup.WithContext(ctx)
	rows, atOnce := batchRows, batchesAtOnce
	if b.reshaper != nil {
		rows, atOnce = rewriteEntries/len(b.to.def.Indexes), 1
	}
	group.SetLimit(atOnce)
	for !rest.Empty() && groupCtx.Err() == nil && err == nil {
		var batch kv.Span
		if batch, err = b.nextBatch(groupCtx, rest, rows); err == nil {
			group.Go(func() error { return b.commitBatch(ctx.WithContext(groupCtx), statement, batch) })
			rest.Start = batch.End
		}
		statement.Refresh() // an old snapshot would pin memory
	}
	if failure := group.Wait(); failure != nil {
		return failure
	} else if err != nil {
		return err
	}
	return ctx.Err()
}

// nextBatch returns the start of span that holds one batch. Finding it brings its pages into the cache.
func (b *build) nextBatch(ctx context.Context, span kv.Span, rows int) (kv.Span, error) {
	view := b.db.m.Begin(txn.Options{ReadOnly: true})
	defer view.Abort()
	size := 0
	err := each(view.Scan(ctx, span, kv.Ascending, txn.Access{}), func(key []byte, value kv.Value) error {
		if rows == 0 || size > batchBytes {
			span.End = bytes.Clone(key)
			return errStop
		}
		rows, size = rows-1, size+len(value)
		return nil
	})
	return span, err
}

func (b *build) commitBatch(ctx *sql.Context, statement *txn.Txn, batch kv.Span) (err error) {
	// Functions panic on all sorts of arguments, and the session recovers only its own goroutine.
	defer func() {
		if r := recover(); r != nil {
			err = sqlerr.Internal.New("Internal error: %v", r)
		}
	}()
	if b.reshaper == nil {
		ctx = sql.NewContext(ctx.Context) // the statement's session is not for several goroutines
	}
	var access txn.Access
	_, err = statement.RunChild(ctx, func(tx *txn.Txn) error {
		defer func() { access.Mode = txn.Share }() // after a conflict, hold the rows still
		if job, err := readJob(ctx, tx, b.id); err != nil {
			return err
		} else if job == nil {
			return context.Canceled // reaped, so the statement has ended
		} else if job.Spoiled {
			return errSpoiled
		}
		return b.fill(ctx, tx, batch, access)
	})
	if err == errSpoiled {
		return *b.spoiler.Load()
	}
	return err
}

func (b *build) fill(ctx *sql.Context, tx *txn.Txn, rows kv.Span, access txn.Access) error {
	rewriter := writer{db: b.db, tx: tx, layout: b.to}
	return each(tx.Scan(ctx, rows, kv.Ascending, access), func(key []byte, value kv.Value) error {
		if b.reshaper != nil {
			r, err := b.reshaper.reshape(ctx, value, tx)
			if err == nil {
				err = b.admit(ctx, r)
			}
			if err != nil {
				return err
			}
			return rewriter.put(ctx, storedRow{}, r, value.Blobs())
		}
		r, entries, err := b.entries(ctx, tx, storedRow{key, value})
		if err == nil {
			err = b.admit(ctx, r)
		}
		if err != nil {
			return err
		}
		return addEntries(ctx, tx, entries, key, r)
	})
}
