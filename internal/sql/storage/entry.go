package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// entry is a decoded catalog.Entry. It is shared, and its description is never modified.
type entry struct {
	catalog.Entry
	key    []byte
	stored kv.Value
	layout *layout // nil unless the entry has a table
	shared *Table  // the same, and only in the entries that a Database has cached

	takesWrites atomic.Bool // see Table.refuseWhileMovingIn
}

var noEntry = &entry{}

func (e *entry) is(stored kv.Value) bool { return catalog.Stamp(stored) == catalog.Stamp(e.stored) }

// entry returns what the session's transaction sees under a name.
func (d *Database) entry(ctx *sql.Context, name string) (*entry, error) {
	key := catalog.EntryKey(name)
	stored, err := d.get(ctx, key)
	if err != nil {
		return nil, err
	}
	e, err := d.cachedEntry(key, stored)
	return e, row.Failed(ctx, err)
}

func (d *Database) cachedEntry(key []byte, stored kv.Value) (*entry, error) {
	if !stored.Exists() {
		return noEntry, nil
	}
	if cached := d.entries.get(key); cached != nil && cached.is(stored) {
		return cached, nil
	}
	e, err := decodeEntry(d.name, key, stored)
	if err == nil && e.layout != nil && d.isPast {
		e.layout, err = e.layout.withoutForeignIndexes()
	}
	if err != nil {
		return nil, err
	}
	if e.layout != nil {
		e.shared = &Table{db: d, entry: e}
	}
	d.entries.put(string(key), e)
	return e, nil
}

func decodeEntry(database string, key []byte, stored kv.Value) (*entry, error) {
	e := &entry{key: bytes.Clone(key), stored: bytes.Clone(stored)}
	err := catalog.Decode(stored, &e.Entry)
	if err == nil && e.Table != nil {
		e.layout, err = newLayout(database, e.Table)
	}
	if err != nil {
		return nil, fmt.Errorf("description %q: %w", key, err)
	}
	return e, nil
}

// decodedPerStoredByte is about how much memory a description takes once it is decoded.
const decodedPerStoredByte = 4

// listing counts the descriptions that one statement gathers.
type listing struct{ storedBytes int64 }

// add waits for room for one more, if they have come to more than a database retains anyway.
func (l *listing) add(ctx *sql.Context, stored kv.Value) error {
	l.storedBytes += int64(len(stored))
	if budget, ok := ctx.Session.(expr.Budget); ok && l.storedBytes > maxRetainedBytes {
		return budget.Afford(ctx, decodedPerStoredByte*(l.storedBytes-maxRetainedBytes))
	}
	return nil
}

func (d *Database) eachEntry(ctx *sql.Context, visit func(*entry)) error {
	var listed listing
	return d.scan(ctx, catalog.Entries, func(key []byte, stored kv.Value) error {
		if err := listed.add(ctx, stored); err != nil {
			return err
		}
		e, err := d.cachedEntry(key, stored)
		if err == nil {
			visit(e)
		}
		return row.Failed(ctx, err)
	})
}

// editEntry changes what is under a name, in the session's transaction.
func (d *Database) editEntry(ctx *sql.Context, name string, edit func(*catalog.Entry)) error {
	var e catalog.Entry
	key := catalog.EntryKey(name)
	if err := d.read(ctx, key, &e); err != nil {
		return err
	}
	edit(&e)
	if e.Table == nil && e.View == nil && len(e.Children) == 0 {
		d.entries.put(string(key), nil)
		return d.write(ctx, key, nil, catalog.EntryVersionKey)
	}
	return d.write(ctx, key, e, catalog.EntryVersionKey)
}

var errSchemaChanged = fmt.Errorf("%w: the table's definition has changed", txn.ErrConflict)

// get returns the description under a key.
func (d *Database) get(ctx *sql.Context, key []byte) (kv.Value, error) {
	if d.outline != nil {
		return d.outline.get(key), nil
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return nil, err
	}
	return tx.Get(ctx, key, txn.Access{})
}

// read decodes the description under a key, if there is one.
func (d *Database) read(ctx *sql.Context, key []byte, description any) error {
	stored, err := d.get(ctx, key)
	if err != nil {
		return err
	}
	return row.Failed(ctx, catalog.Decode(stored, description))
}

// write stores a description, or deletes it if it is nil, and changes one of the schema's versions.
func (d *Database) write(ctx *sql.Context, key []byte, description any, versionKey []byte) error {
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	if err := touch(ctx, tx, versionKey); err != nil {
		return err
	}
	if description == nil {
		return tx.Delete(ctx, key)
	}
	return tx.Put(ctx, key, catalog.Encode(description))
}

func (d *Database) scan(ctx *sql.Context, span kv.Span, visit func([]byte, kv.Value) error) error {
	if d.outline != nil {
		return d.outline.scan(span, visit)
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	return each(tx.Scan(ctx, span, kv.Ascending, txn.Access{}), visit)
}

// errStop ends a call of each early, without an error.
var errStop = errors.New("stop")

// each visits what it yields, and closes it.
func each(it kv.Iterator, visit func([]byte, kv.Value) error) error {
	defer it.Close()
	for it.Next() {
		if err := visit(it.Key(), it.Value()); err == errStop {
			return nil
		} else if err != nil {
			return err
		}
	}
	return it.Err()
}
