package storage

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// This file has what SHOW and information_schema read. All of it works on a stand-in too.

// Object is a table or a view. It is neither if nothing has the name.
type Object struct {
	Table *Table
	View  *catalog.View
}

// Object returns what the session's transaction sees under a name.
func (d *Database) Object(ctx *sql.Context, name string) (Object, error) {
	e, err := d.entry(ctx, name)
	if err != nil {
		return Object{}, err
	}
	return Object{e.shared, e.View}, nil
}

// Objects returns all the tables and views, in the order of their names in lower case.
func (d *Database) Objects(ctx *sql.Context) (all []Object, err error) {
	err = d.eachEntry(ctx, func(e *entry) {
		if e.Table != nil || e.View != nil {
			all = append(all, Object{e.shared, e.View})
		}
	})
	return all, err
}

// FetchCatalog brings the catalog's pages into the cache, in a transaction of its own.
func (d *Database) FetchCatalog(ctx context.Context) error {
	if d.outline != nil {
		return nil
	}
	_, err := d.m.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Txn) error {
		return each(tx.Scan(ctx, catalog.Schema, kv.Ascending, txn.Access{}), func([]byte, kv.Value) error { return nil })
	})
	return err
}

// DefaultCollation returns the collation of a new table that names none.
func (d *Database) DefaultCollation(ctx *sql.Context) (sql.CollationID, error) {
	name := catalog.DefaultCollation.Name()
	if err := d.read(ctx, catalog.CollationKey, &name); err != nil {
		return 0, err
	}
	return catalog.ParseCollation(name)
}

// Stored is Description without the copy. The caller must not modify it.
func (t *Table) Stored() *catalog.Table { return t.Table }

// Size estimates the table's rows and their bytes, from the tree's interior pages.
func (t *Table) Size(ctx *sql.Context) (rows, bytes uint64, _ error) {
	if t.db.outline != nil {
		known := t.db.outline.Tables[t.Table.Name]
		return known.Rows, known.Bytes, nil
	}
	tx, err := t.db.txn(ctx)
	if err != nil {
		return 0, 0, err
	}
	r, b, err := tx.Estimate(ctx, t.layout.primary.span())
	return uint64(max(r, 0)), uint64(max(b, 0)), err
}

// NextAutoIncrement returns the number that the next new row would get, or 0 if the table has no such column.
func (t *Table) NextAutoIncrement(ctx *sql.Context) (uint64, error) {
	if t.layout.auto < 0 {
		return 0, nil
	}
	last, err := t.db.lastAutoIncrement(ctx, t.Table)
	return min(last, counterLimit(t.layout.schema[t.layout.auto].Type)-1) + 1, err
}
