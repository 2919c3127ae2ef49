package storage

import (
	"context"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// StoredName returns how a table or a view is spelled, or "" if there is none. It is no part of any session's transaction.
func (d *Database) StoredName(ctx context.Context, name string) (string, error) {
	var e catalog.Entry
	key := catalog.EntryKey(name)
	if d.outline != nil {
		err := catalog.Decode(d.outline.get(key), &e)
		return e.Name(), err
	}
	_, err := d.m.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Txn) error {
		stored, err := tx.Get(ctx, key, txn.Access{})
		if err != nil {
			return err
		}
		return catalog.Decode(stored, &e)
	})
	return e.Name(), err
}
