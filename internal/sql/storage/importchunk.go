package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/job"
)

// origin is a row's place in an import: its chunk, and then its number there. It is also the
// locator of a row that has no primary key, and below any that is later taken from the clock.
type origin uint64

const (
	originRowBits = 24
	// MaxImportChunk is the highest number of a chunk.
	MaxImportChunk = 1<<26 - 1
	maxChunkBytes  = 256 << 20
)

func (o origin) String() string {
	return fmt.Sprintf("row %d of chunk %d", o&(1<<originRowBits-1), o>>originRowBits)
}

// chunkWriter gives the rows of one INSERT to an import. They pass all of the table's
// checks, except that keys are not compared until the import is finished.
type chunkWriter struct {
	*tableWriter
	receiver   *receiver
	chunk      *job.Chunk
	origin     origin // of the last row
	derivation derivation
	heldBytes  int64 // of the session's memory
}

func newChunkWriter(w *tableWriter, number int64) (plan.Writer, error) {
	r := w.db.receiverOf(w.layout)
	if r == nil || r.table != digestOf(w.def) {
		return nil, errNoImport(w.def.Name, errors.New("it is not receiving rows"))
	}
	if r.hasEnded() {
		return nil, w.db.explainImport(w.ctx, r.to, cmp.Or(r.err, job.ErrFeedStopped))
	}
	if triggers, err := w.table.Triggers(w.ctx); err != nil || triggers != nil {
		return nil, cmp.Or(err, errHasTriggers(w.def.Name))
	}
	return r.newChunk(w, number), nil
}

func (r *receiver) newChunk(w *tableWriter, number int64) *chunkWriter {
	c := &chunkWriter{tableWriter: w, receiver: r, chunk: r.feed.NewChunk(number), origin: origin(number) << originRowBits}
	c.derivation = derivation{w.db, w.ctx, w.ctx, w.tx, c.chunk.Uploads, func(e job.Entry) {
		e.Origin = uint64(c.origin)
		c.chunk.Add(e)
	}}
	return c
}

func errHasTriggers(table string) error {
	return sqlerr.Unsupported.New("Table '%s' has triggers, which an import would not fire; create them afterwards", table)
}

func (c *chunkWriter) Insert(r value.Row) error {
	if err := c.check(nil, r); err != nil {
		return err
	}
	return c.add(r)
}

func (c *chunkWriter) add(r value.Row) error {
	if c.chunk.Rows == 1<<originRowBits-1 || c.chunk.Bytes() > maxChunkBytes {
		return fmt.Errorf("a chunk of an import is %w: the limit is %d MiB", base.ErrTooLarge, maxChunkBytes>>20)
	}
	c.origin++
	var locator []byte
	if c.keyless() {
		locator = sortkey.AppendUint(nil, uint64(c.origin))
	}
	size := c.chunk.Bytes()
	if err := c.derivation.emitRow(c.receiver.to, r, locator, nil); err != nil {
		if c.chunk.Bytes() > size { // IGNORE must not go on with half a row
			return fmt.Errorf("%v: %v", c.origin, err)
		}
		return err
	}
	c.chunk.Rows++
	if c.auto >= 0 {
		c.chunk.Highest = max(c.chunk.Highest, counterValue(r[c.auto]))
	}
	more := 2 * int64(c.chunk.Bytes()-size) // sorting copies them
	c.heldBytes += more
	return session(c.ctx).Hold(c.ctx, more)
}

// Reserve numbers a dump's rows in the order of their chunks, so it refuses a chunk that is ahead of its turn.
func (c *chunkWriter) Reserve(count int, above uint64) (plan.Numbers, error) {
	if !session(c.ctx).Staging() {
		return c.tableWriter.Reserve(count, above)
	}
	var before job.Tally
	err := c.db.whileStoreAnswers(c.ctx, c.tx, func(ctx *sql.Context) (err error) {
		before, err = c.receiver.feed.Before(ctx, c.chunk)
		return err
	})
	return c.numbersAfter(max(before.Highest, above), count), c.explain(err)
}

func (c *chunkWriter) Finish() error { return c.explain(c.send()) }

func (c *chunkWriter) send() error {
	if c.counter != nil {
		c.counter.Pass(c.chunk.Highest)
	}
	return c.db.whileStoreAnswers(c.ctx, c.tx, func(ctx *sql.Context) error { return c.receiver.feed.Send(ctx, c.chunk) })
}

// explain turns the feed's answer into the statement's.
func (c *chunkWriter) explain(err error) error {
	return c.db.explainImport(c.ctx, c.receiver.to, c.receiver.causeOf(err))
}

// causeOf returns why the receiver has ended, if err says that it has.
func (r *receiver) causeOf(err error) error {
	if errors.Is(err, job.ErrFeedStopped) {
		<-r.done
		return cmp.Or(r.err, err)
	}
	return err
}

func errOnlyInserts() error {
	return sqlerr.Unsupported.New("Only INSERT and LOAD DATA can write while varve_import_chunk is set")
}

func (c *chunkWriter) Fetch([]byte, bool, txn.Parts) (plan.StoredRow, error) {
	return plan.StoredRow{}, errOnlyInserts()
}
func (c *chunkWriter) Update(plan.StoredRow, value.Row) error { return errOnlyInserts() }
func (c *chunkWriter) Delete(plan.StoredRow) error            { return errOnlyInserts() }
func (c *chunkWriter) DeleteAll() (int, error)                { return 0, errOnlyInserts() }
func (c *chunkWriter) Truncate() error                        { return errOnlyInserts() }
func (c *chunkWriter) Prefetch([]plan.Change) error           { return nil }
