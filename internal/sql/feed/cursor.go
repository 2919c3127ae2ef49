package feed

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// leaseCheckInterval bounds how long a reader of an idle database waits on an owner that has been replaced. Each check costs a request.
	leaseCheckInterval = 10 * time.Second
	// windowBytes is how much of the log a reader that is behind looks through for large values: see blobs.go.
	windowBytes = 4 << 20
)

// cursor reads the log of a database that this node owns.
type cursor struct {
	*storage.Database
	db     *db.DB
	feed   *storage.Feed
	last   base.Seq // when it was opened
	after  base.Seq
	oldest base.Timestamp // within retention, when it was opened

	memory                *workmem.Account
	logBytes, windowBytes int64 // of that memory
	blobs                 blobs
	aheadBytes            int64 // the most that it fetches of those at once
}

// newCursor calls evict if the node needs the cursor's memory, which the caller must close. It returns a cursor even with an error, to explain that.
func (s *Service) newCursor(ctx context.Context, d *storage.Database, evict func(again bool)) (*cursor, error) {
	c := &cursor{Database: d, db: d.Manager().DB(), memory: s.Memory.NewAccount(evict)}
	c.memory.WorkFor(readersOf(d.Name()))
	c.oldest, c.aheadBytes = s.oldest(c.db), min(blobBytesAhead, s.Memory.Bytes()/8)
	_, err := d.Manager().Run(ctx, txn.Options{ReadOnly: true, StoreTimeout: system.StoreTimeout(ctx)}, func(tx *txn.Txn) (err error) {
		c.feed, err = d.Feed(ctx, tx)
		c.last = tx.Seen()
		return err
	})
	if err == nil {
		err = c.db.WaitVisible(ctx, c.last)
	}
	return c, err
}

// readersOf stands for all the readers of a database's feed, since its owner does not know their accounts.
func readersOf(database string) workmem.Tenant {
	return workmem.Tenant{User: "the feed of " + database}
}

// oldest returns the time at which a database's retention begins.
func (s *Service) oldest(d *db.DB) base.Timestamp {
	oldest, _ := d.Window(s.System.Last().Retention(d.ID(), s.Retention))
	return oldest
}

// earliest returns the first commit after which a reader can begin and read to the end, if it is to see nothing from before a time.
func earliest(ctx context.Context, d *db.DB, f *storage.Feed, from base.Timestamp) (base.Seq, error) {
	after, err := d.SeqAt(ctx, from-1)
	return max(after, f.Periods[len(f.Periods)-1].First), err
}

// read visits the next commits, if there are any, and calls pause after each window of them.
func (c *cursor) read(ctx context.Context, visit func(base.Commit, []txn.Note) error, pause func() error) error {
	defer c.memory.FinishStatement()
	var window []wal.Record
	afford := func(ctx context.Context, bytes int64) error {
		c.logBytes = bytes
		return c.affordMore(ctx, 0)
	}
	visitWindow := func() error {
		err := c.visit(window, visit)
		window, c.windowBytes, c.blobs = nil, 0, blobs{}
		if err != nil {
			return err
		}
		return pause()
	}
	err := c.db.ReadLog(ctx, c.after, afford, func(records []wal.Record) error {
		for _, r := range records {
			c.windowBytes += int64(len(r.Payload))
		}
		window = append(window, records...)
		if c.windowBytes < windowBytes {
			return nil
		}
		return visitWindow()
	})
	if err != nil {
		return err
	}
	return visitWindow()
}

func (c *cursor) visit(window []wal.Record, visit func(base.Commit, []txn.Note) error) (err error) {
	var notes []txn.Note
	for i, r := range window {
		c.blobs.ahead = window[i:]
		if notes, err = notesOf(notes, r); err != nil {
			return c.db.Log().Corrupted(r.Seq, err)
		} else if err := visit(r.Commit, notes); err != nil {
			return err
		}
		c.after = r.Seq
	}
	return nil
}

// notesOf reuses the room of some earlier notes.
func notesOf(earlier []txn.Note, r wal.Record) ([]txn.Note, error) {
	batch, err := kv.DecodeBatch(r.Payload)
	if err != nil {
		return nil, err
	}
	return txn.AppendNotes(earlier[:0], batch)
}

func (c *cursor) affordMore(ctx context.Context, bytes int64) error {
	c.memory.NoteSent()
	return c.memory.Pass(ctx, c.logBytes+c.windowBytes+c.blobs.bytes+bytes)
}

// await returns when there may be more to read.
func (c *cursor) await(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, leaseCheckInterval)
	defer cancel()
	err := c.db.AwaitLog(waiting, c.after)
	if err != nil && waiting.Err() != nil && ctx.Err() == nil {
		return c.db.Confirm(ctx, 0)
	}
	return err
}
