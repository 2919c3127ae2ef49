package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// DROP COLUMN changes only the table's description. The stripper later removes the column's fields from
// the rows, in the background and by ordinary commits. So every earlier moment, copy and snapshot keeps its
// values, and the collector deletes them as it does those of an UPDATE.
//
// What there is to do follows from the description and from catalog.Stripped, so it does not matter which build dropped the column.
//
// Invariants:
//   - A column's ID is never used again, and a batch commits only under the description that it read. So no field that a query could read is removed.
//   - Whoever writes a row encodes it under the description that it commits under. So a row that the stripper has passed stays stripped.
//   - No writer keeps the blob of a dropped column, which may be collected before it commits: see heldBlobs.
//   - For those reasons a stripped row is, to every transaction that can still commit, the row that it was. So the
//     stripper's commits are txn.Options.Neutral: no client waits for one, or conflicts with it.

const (
	// stripDelay lets the other statements of a migration go first.
	stripDelay = time.Minute
	// One commit changes at most so much, after reading at most so much. The next waits until it is durable.
	stripRows, stripBytes, stripScanBytes = 512, 1 << 20, 8 << 20
	// A table is left for later after so many attempts at one batch, a second apart.
	stripAttempts = 60
)

// stripper runs one pass over a database's tables at a time.
type stripper struct {
	running atomic.Bool
	failure atomic.Pointer[error] // of the last pass, until Clean has reported it
}

// HasLeftovers reports whether a state has a job, or the fields of dropped columns. A Database
// removes those, so one must be made for that even if no client wants it.
func HasLeftovers(ctx context.Context, state db.Reader) (found bool, _ error) {
	err := each(state.Scan(ctx, catalog.Jobs, kv.Ascending), func([]byte, kv.Value) error {
		found = true
		return errStop
	})
	if err != nil || found {
		return found, err
	}
	tables, err := unstrippedTables(ctx, state)
	return len(tables) > 0, err
}

// Clean starts to strip the rows that need it, and returns the error of an earlier attempt. Jobs are reaped without being asked.
func (d *Database) Clean() error {
	failure := d.stripper.failure.Swap(nil)
	d.stripAfter(0)
	if failure != nil {
		return *failure
	}
	return nil
}

func (d *Database) stripAfter(delay time.Duration) {
	d.spawn(func(ctx context.Context) {
		if clock.Sleep(ctx, delay) != nil || !d.stripper.running.CompareAndSwap(false, true) {
			return
		}
		defer d.stripper.running.Store(false)
		if err := d.stripTables(ctx); err != nil {
			d.stripper.failure.Store(&err)
		}
	})
}

func (d *Database) stripTables(ctx context.Context) error {
	latest, err := d.m.DB().Latest()
	if err != nil {
		return err
	}
	tables, failure := unstrippedTables(ctx, latest)
	latest.Close()
	for _, name := range tables {
		if err := d.stripTable(ctx, name); err != nil {
			failure = cmp.Or(failure, fmt.Errorf("removing the dropped columns of table %s: %w", name, err))
		}
	}
	return failure
}

func unstrippedTables(ctx context.Context, state db.Reader) (names []string, _ error) {
	err := each(state.Scan(ctx, catalog.Entries, kv.Ascending), func(_ []byte, stored kv.Value) error {
		var e catalog.Entry
		if err := catalog.Decode(stored, &e); err != nil || e.Table == nil {
			return err
		}
		progress, err := strippedOf(ctx, state, e.Table)
		if err == nil && !progress.Done {
			names = append(names, e.Table.Name)
		}
		return err
	})
	return names, err
}

// strippedOf returns how far a table is rid of all the columns that have been dropped from it.
func strippedOf(ctx context.Context, state db.Reader, t *catalog.Table) (progress catalog.Stripped, _ error) {
	if t.DroppedColumns() == 0 {
		return catalog.Stripped{Done: true}, nil
	}
	stored, err := state.Get(ctx, t.Indexes[0].ID.StrippedKey())
	if err == nil {
		err = catalog.Decode(stored, &progress)
	}
	if progress.Columns != t.DroppedColumns() {
		progress = catalog.Stripped{Columns: t.DroppedColumns()}
	}
	return progress, err
}

// noteFreshRows spares the stripper a table whose rows have all been written under its new description.
func (d *Database) noteFreshRows(ctx context.Context, tx *txn.Txn, old, now *catalog.Table) error {
	if now.DroppedColumns() == 0 || len(old.Indexes) > 0 && old.Indexes[0].ID == now.Indexes[0].ID {
		return nil
	}
	return tx.Put(ctx, now.Indexes[0].ID.StrippedKey(), catalog.Encode(catalog.Stripped{Columns: now.DroppedColumns(), Done: true}))
}

func (d *Database) stripTable(ctx context.Context, name string) error {
	for failures := 0; ; {
		b, err := d.findStripBatch(objstore.WithPriority(ctx, objstore.PriorityBackground), name)
		if err == nil && b == nil {
			return nil
		} else if err == nil {
			err = d.strip(ctx, b)
		}
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if base.IsCorruption(err) || d.m.DB().Err() != nil || failures == stripAttempts || clock.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// stripBatch is the next rows of a table that need stripping.
type stripBatch struct {
	table *entry
	keys  [][]byte
	after catalog.Stripped // the progress once they have been
}

// mayStrip reports false while a read-only mode is set. The work then waits for a later Clean.
func (d *Database) mayStrip(ctx context.Context) (bool, error) {
	readOnly, err := d.isReadOnly(ctx)
	return !readOnly, err
}

// findStripBatch returns nil if there is nothing to do for now. It reads outside the
// transaction that writes, so that writers of the other rows do not conflict with that.
func (d *Database) findStripBatch(ctx context.Context, name string) (*stripBatch, error) {
	if may, err := d.mayStrip(ctx); err != nil || !may {
		return nil, err
	}
	use := d.m.Begin(txn.Options{ReadOnly: true}) // keeps the database from being closed as idle
	defer use.Abort()
	state, err := d.m.DB().Latest()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	key := catalog.EntryKey(name)
	stored, err := state.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	e, err := d.cachedEntry(key, stored)
	if err != nil || e.layout == nil {
		return nil, err
	}
	progress, err := strippedOf(ctx, state, e.Table)
	if err != nil || progress.Done {
		return nil, err
	}
	span := e.layout.primary.span()
	if progress.Next != nil {
		span.Start = progress.Next
	}
	b := &stripBatch{table: e, after: catalog.Stripped{Columns: progress.Columns, Done: true}}
	var scanned, changed int
	err = each(state.Scan(ctx, span, kv.Ascending), func(key []byte, value kv.Value) error {
		if len(b.keys) == stripRows || changed >= stripBytes || scanned >= stripScanBytes {
			b.after.Next, b.after.Done = bytes.Clone(key), false
			return errStop
		}
		scanned += len(key) + len(value)
		stripped, err := e.layout.format.Strip(value)
		if stripped != nil {
			b.keys, changed = append(b.keys, bytes.Clone(key)), changed+len(key)+len(value)
		}
		return err
	})
	return b, err
}

// strip commits a batch.
func (d *Database) strip(ctx context.Context, b *stripBatch) error {
	tx := d.m.Begin(txn.Options{OneShot: true, Neutral: true})
	defer tx.Abort()
	// A read-only mode that is set after this check puts a barrier in the log, which tx cannot pass.
	if may, err := d.mayStrip(ctx); err != nil || !may {
		return err
	}
	l := b.table.layout
	if err := l.passGuard(ctx, tx); err != nil {
		return err
	}
	if stored, err := tx.Get(ctx, b.table.key, txn.Access{}); err != nil {
		return err
	} else if !b.table.is(stored) {
		return errSchemaChanged
	}
	for _, key := range b.keys {
		value, err := tx.Get(ctx, key, txn.Access{})
		if err == nil {
			value, err = l.format.Strip(value)
		}
		if err == nil && value != nil {
			err = tx.Put(ctx, key, value)
		}
		if err != nil {
			return err
		}
	}
	if err := tx.Put(ctx, l.primary.def.ID.StrippedKey(), catalog.Encode(b.after)); err != nil {
		return err
	}
	_, err := tx.Commit(ctx)
	return err
}

// heldBlobs returns the blobs that a row keeps alive for as long as a transaction's read of it stays valid. Those of dropped
// columns are not among them, though a statement can come by their values through AS OF.
func (l *layout) heldBlobs(stored kv.Value) ([]base.BlobRef, error) {
	blobs := stored.Blobs()
	if len(blobs) == 0 {
		return nil, nil
	}
	stripped, err := l.format.Strip(stored)
	if stripped != nil {
		blobs = stripped.Blobs()
	}
	return blobs, err
}
