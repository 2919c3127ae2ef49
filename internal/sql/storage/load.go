package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/job"
)

// loader writes the rows of a LOAD DATA. They go to the transaction for as long as that can hold them. Then, if the table was
// empty, they move to an import of the statement's own, which the statement's commit swaps in. Nothing resumes that import: it is
// garbage once the transaction has ended in any other way. See journal/large-load-data.md.
//
// An import finds a duplicate or an orphan too late to skip its row, so one of those fails the statement.
type loader struct {
	plan.Writer // table, and then chunk

	table         *tableWriter
	start         txn.Savepoint
	inserted      int64 // into the transaction
	callsRoutines bool

	im       *tableImport
	receiver *receiver // nil while the transaction has the rows
	chunk    *chunkWriter
	sent     int64 // chunks
}

const loadChunkBytes = 1 << 20

// Loader implements plan.BulkWriter.
func (w *tableWriter) Loader(callsRoutines bool) (_ plan.Writer, done func()) {
	l := &loader{Writer: w, table: w, start: w.tx.Savepoint(), callsRoutines: callsRoutines}
	return l, l.close
}

// Loader implements plan.BulkWriter. The file is one chunk of the client's own import.
func (c *chunkWriter) Loader(bool) (_ plan.Writer, done func()) { return c, func() {} }

func (l *loader) Insert(r value.Row) error {
	err := l.Writer.Insert(r)
	switch {
	case err == nil && l.receiver != nil:
		return l.sendIfFull()
	case err == nil:
		l.inserted++
	case l.receiver == nil && (errors.Is(err, txn.ErrFull) || isOutOfMemory(err) && l.table.ctx.Err() == nil):
		return l.overflow(r, err)
	}
	return err
}

// obstacle says what keeps the rows from an import, if anything does. The transaction must have none of them.
func (l *loader) obstacle() (string, error) {
	w := l.table
	switch {
	case w.db.private != nil:
		return "the table is temporary", nil
	case !w.tx.OneShot():
		return "it is not in autocommit", nil
	case l.callsRoutines: // whose writes would be undone with the rows, and whose reads would miss them
		return "it calls a stored function that uses tables, or whose result varies", nil
	case slices.ContainsFunc(w.parents, (*reference).isSelfReference): // whose check depends on the order of the rows
		return "the table refers to itself, and foreign_key_checks is on", nil
	}
	if triggers, err := w.table.Triggers(w.ctx); err != nil || triggers != nil {
		return "the table has triggers", err
	}
	if on, err := w.db.FeedIsOn(w.ctx); err != nil || on {
		return "the feed is on", err
	}
	var obstacle string
	err := each(w.tx.Scan(w.ctx, w.primary.span(), kv.Ascending, txn.Access{Mode: txn.Update, Explicit: true}), func([]byte, kv.Value) error {
		obstacle = "the table has rows"
		return errStop
	})
	return obstacle, err
}

// overflow moves the transaction's rows to an import, and then last, which the transaction has refused.
func (l *loader) overflow(last value.Row, refusal error) error {
	w := l.table
	written := w.tx.Freeze()
	w.tx.RollbackTo(l.start)
	if obstacle, err := l.obstacle(); err != nil {
		return err
	} else if obstacle != "" {
		return fmt.Errorf("%w; this LOAD DATA must fit in one transaction, because %s", refusal, obstacle)
	}
	if err := w.db.whileStoreAnswers(w.ctx, w.tx, l.startImport); err != nil {
		return err
	}
	l.beginChunk()
	var moved int64
	err := each(written.Scan(w.ctx, w.primary.span(), kv.Ascending, txn.Access{}), func(_ []byte, stored kv.Value) error {
		r, err := w.decodeWhole(w.ctx, w.zone, stored, w.tx)
		if err == nil {
			err = l.chunk.add(r)
		}
		moved++
		if err != nil {
			return l.explain(err)
		}
		return l.sendIfFull()
	})
	if err != nil || moved > l.inserted { // the refusal may have come after the row itself was written
		return err
	}
	return l.Insert(last)
}

func (l *loader) startImport(ctx *sql.Context) (err error) {
	d := l.table.db
	if l.im, err = l.table.table.openImport(ctx, ""); err != nil {
		return err
	}
	l.im.record.Resumable = nil
	id, targets, err := d.startJob(ctx, l.im.tx, l.im.record)
	if err == nil {
		err = l.im.setTargets(ctx, l.im.record.Indexes, targets)
	}
	if err != nil {
		return err
	}
	holder := d.m.Begin(txn.Options{LockTimeout: time.Minute}) // as the statement goes on using its own
	j := l.im.newJob(holder, id)
	feed, err := j.OpenFeed(ctx)
	if err != nil {
		j.Close()
		holder.Abort()
		return err
	}
	l.receiver = &receiver{id: id, to: l.im.to, feed: feed}
	l.im.receiving(l.receiver, holder, j, func() {})()
	return nil
}

func (l *loader) beginChunk() {
	l.chunk = l.receiver.newChunk(l.table, l.sent)
	l.Writer = l.chunk
}

func (l *loader) sendIfFull() error {
	if l.chunk.chunk.Bytes() < loadChunkBytes {
		return nil
	}
	return l.send()
}

func (l *loader) send() error {
	if err := l.chunk.send(); err != nil {
		return l.explain(l.receiver.causeOf(err))
	}
	session(l.table.ctx).Unhold(l.chunk.heldBytes)
	l.table.tx.Refresh() // an old snapshot would hold memory
	l.sent++
	l.beginChunk()
	return nil
}

func (l *loader) Finish() error {
	if l.receiver == nil {
		return l.Writer.Finish()
	} else if err := l.send(); err != nil {
		return err
	}
	w, r := l.table, l.receiver
	defer session(w.ctx).BeginRoutineWork()()
	return l.explain(w.db.whileStoreAnswers(w.ctx, w.tx, func(ctx *sql.Context) error {
		if err := r.end(ctx, l.sent); err != nil {
			return err
		}
		tally, err := l.im.load(ctx, r.id, l.sent)
		if err != nil {
			return err
		}
		return l.im.swapIn(ctx, r.id, tally)
	}))
}

// explain turns an import's error into one that IGNORE does not pass over, and that invites no START IMPORT.
func (l *loader) explain(err error) error {
	w := l.table
	if errors.Is(err, job.ErrFeedStopped) || errors.Is(err, context.Canceled) && w.ctx.Err() == nil {
		return sqlerr.NotCommitted.New("The load into table '%s' was interrupted, and has loaded nothing", w.def.Name)
	}
	if duplicate, ok := errors.AsType[*job.Duplicate](err); ok {
		err = w.db.describeDuplicate(w.ctx, l.receiver.to, duplicate)
	}
	if sqlerr.Duplicate.Is(err) || sqlerr.NoParent.Is(err) || sqlerr.NotNull.Is(err) {
		return fmt.Errorf("the file is %w for LOAD DATA to skip a row, so nothing is loaded: %s", base.ErrTooLarge, sqlerr.Translate(err).Message)
	}
	return err
}

// close ends the import's writes before the transaction's end lets them be reaped.
func (l *loader) close() {
	if l.receiver != nil {
		l.receiver.stop(job.ErrFeedStopped)
		<-l.receiver.done
	}
}
