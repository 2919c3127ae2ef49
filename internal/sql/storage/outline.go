package storage

import (
	"bytes"
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// Outline is a database's schema without its rows: all that another node needs
// for information_schema, or to plan a statement that mentions the database.
type Outline struct {
	Descriptions []Description // in the order of their keys
	Tables       map[string]TableOutline
	// Ancestors are the databases that it is a copy of. An earlier build sends none.
	Ancestors []base.DatabaseID `json:",omitempty"`
}

// Description is one key of the catalog, and its value.
type Description struct{ Key, Value []byte }

// TableOutline is what is known of a table beyond its description.
type TableOutline struct{ Rows, Bytes, LastAutoIncrement uint64 }

// Outline returns the current outline. If hold is not nil, it is asked for the memory of each description.
func (d *Database) Outline(ctx context.Context, hold func(context.Context, int64) error) (o *Outline, err error) {
	if d.outline != nil {
		return d.outline, nil
	}
	_, err = d.m.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Txn) error {
		o, err = d.OutlineIn(ctx, tx, d, hold)
		return err
	})
	return o, err
}

// OutlineIn returns the outline that a transaction sees. The counters, which no snapshot has, come from the owner's database or its stand-in.
func (d *Database) OutlineIn(ctx context.Context, tx *txn.Txn, owners *Database, hold func(context.Context, int64) error) (*Outline, error) {
	o := &Outline{Tables: map[string]TableOutline{}, Ancestors: d.m.Source().Ancestors()}
	return o, each(tx.Scan(ctx, catalog.Schema, kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		if hold != nil {
			if err := hold(ctx, decodedPerStoredByte*int64(len(stored))); err != nil {
				return err
			}
		}
		o.Descriptions = append(o.Descriptions, Description{bytes.Clone(key), bytes.Clone(stored)})
		if !catalog.Entries.Contains(key) {
			return nil
		}
		e, err := d.cachedEntry(key, stored)
		if err == nil && e.layout != nil {
			o.Tables[e.Table.Name], err = owners.outlineTable(ctx, tx, e)
		}
		return err
	})
}

func (d *Database) outlineTable(ctx context.Context, tx *txn.Txn, e *entry) (TableOutline, error) {
	rows, bytes, err := tx.Estimate(ctx, e.layout.primary.span())
	t := TableOutline{Rows: uint64(max(rows, 0)), Bytes: uint64(max(bytes, 0))}
	if err == nil && e.layout.auto >= 0 {
		t.LastAutoIncrement, err = d.lastAutoIncrement(ctx, e.Table)
	}
	return t, err
}

func (d *Database) lastAutoIncrement(ctx context.Context, t *catalog.Table) (uint64, error) {
	if d.outline != nil {
		return d.outline.Tables[t.Name].LastAutoIncrement, nil
	}
	c, err := d.counter(ctx, t.Counter)
	if err != nil {
		return 0, err
	}
	return c.Last(), nil
}

// NewStandIn returns a database that has an outline and no Manager. For anything
// else it asks the Session for a transaction as usual, which must refuse.
func NewStandIn(name string, o *Outline, where *base.Elsewhere) *Database {
	return &Database{name: name, outline: o, elsewhere: where}
}

// StandInBytes estimates the memory that a stand-in takes once its descriptions are decoded.
func (d *Database) StandInBytes() (bytes int64) {
	for _, description := range d.outline.Descriptions {
		bytes += decodedPerStoredByte * int64(len(description.Value))
	}
	return bytes
}

// Elsewhere says where the database is, if d only stands in for it.
func (d *Database) Elsewhere() *base.Elsewhere { return d.elsewhere }

func (o *Outline) get(key []byte) kv.Value {
	for _, description := range o.Descriptions {
		if bytes.Equal(description.Key, key) {
			return description.Value
		}
	}
	return nil
}

func (o *Outline) scan(span kv.Span, visit func([]byte, kv.Value) error) error {
	for _, description := range o.Descriptions {
		if span.Contains(description.Key) {
			if err := visit(description.Key, description.Value); err != nil {
				return err
			}
		}
	}
	return nil
}
