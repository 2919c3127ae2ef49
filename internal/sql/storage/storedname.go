package storage

import (
	"context"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// StoredName returns how a table or a view is spelled, or "" if there is none. It is no part of any session's transaction.
func (d *Database) StoredName(ctx context.Context, name string) (string, error) {
	if d.outline != nil {
		return d.outline.StoredName(name)
	}
	var e catalog.Entry
	_, err := d.m.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Txn) error {
		stored, err := tx.Get(ctx, catalog.EntryKey(name), txn.Access{})
		if err != nil {
			return err
		}
		return catalog.Decode(stored, &e)
	})
	return e.Name(), err
}

// StoredName is that of a Database.
func (o *Outline) StoredName(name string) (string, error) {
	var e catalog.Entry
	err := catalog.Decode(o.get(catalog.EntryKey(name)), &e)
	return e.Name(), err
}
