package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// layout is one version of a table's description, made ready for use on every row.
type layout struct {
	def       *catalog.Table
	database  string
	schema    sql.Schema
	collation sql.CollationID
	format    row.Format

	planned *plan.Schema // as the binder and the optimiser see it
	bound   atomic.Pointer[rules]
	subject func() []byte // of the notes of its rows

	primary                          *index
	secondaries                      []*index // as in def, and then the twins
	byRank                           []*index // the secondaries, in the order in which a write looks for a duplicate
	guardKey                         []byte
	bounds                           []bounds // by ordinal
	hasTimestamp                     bool
	generatedColumns, virtualColumns []int
	auto                             int // the ordinal of the AUTO_INCREMENT column, or -1

	whole        *value.Decoder // every column
	indexed      *value.Decoder // full rows, with only what the secondary indexes need
	keyColumns   txn.Parts      // those of all its indexes
	indexVirtual bool           // some index needs a virtual column

}

func newLayout(database string, def *catalog.Table) (l *layout, err error) {
	if len(def.Indexes) == 0 {
		return nil, errors.New("table has no index to hold its rows")
	}
	l = &layout{def: def, database: database, auto: def.AutoColumn(), guardKey: def.Indexes[0].ID.GuardKey()}
	l.subject = sync.OnceValue(func() []byte { return subject.EncodeTable(def) })
	if l.collation, err = catalog.ParseCollation(def.Collation); err != nil {
		return nil, err
	}
	if err := l.addColumns(); err != nil {
		return nil, err
	}
	for i := range def.Indexes {
		ix, err := newIndex(l, &def.Indexes[i])
		if err != nil {
			return nil, err
		}
		if i == 0 {
			l.primary = ix
		} else {
			l.secondaries = append(l.secondaries, ix)
		}
	}
	l.byRank = slices.SortedStableFunc(slices.Values(l.secondaries), func(a, b *index) int {
		return catalog.IndexRank(def, *a.def) - catalog.IndexRank(def, *b.def)
	})
	for _, ix := range append([]*index{l.primary}, l.secondaries...) {
		if ix.def.Counted {
			twin := ix.newTwin()
			l.secondaries, l.byRank = append(l.secondaries, twin), slices.Insert(l.byRank, slices.Index(l.byRank, ix)+1, twin)
		}
	}
	l.addDecoders()
	l.describe()
	return l, nil
}

func (l *layout) addColumns() (err error) {
	for i, c := range l.def.Columns {
		typ, err := c.Type.SQL()
		if err != nil {
			return fmt.Errorf("column %s: %w", c.Name, err)
		}
		l.hasTimestamp = l.hasTimestamp || types.IsTimestampType(typ)
		l.bounds = append(l.bounds, boundsOf(c.Extra))
		if c.Generated != "" {
			l.generatedColumns = append(l.generatedColumns, i)
		}
		if c.Virtual {
			l.virtualColumns = append(l.virtualColumns, i)
		}
		l.schema = append(l.schema, &sql.Column{
			Name: c.Name, Source: l.def.Name, DatabaseSource: l.database, Type: typ,
			Nullable: c.Nullable, AutoIncrement: c.AutoIncrement, PrimaryKey: l.def.Indexes[0].Has(c.ID),
			Default: unresolved(c.Default), OnUpdate: unresolved(c.OnUpdate), Generated: unresolved(c.Generated),
			Virtual: c.Virtual, Hidden: c.Hidden, HiddenSystem: c.ForIndex, Comment: c.Comment, Extra: c.Extra,
		})
	}
	l.format, err = l.def.Format()
	return err
}

func (l *layout) addDecoders() {
	indexed := make([]int, len(l.schema))
	for i, c := range l.def.Columns {
		indexed[i] = value.Skip
		if slices.ContainsFunc(l.def.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) }) {
			indexed[i], l.keyColumns = i, l.keyColumns|txn.Part(i)
			l.indexVirtual = l.indexVirtual || c.Virtual
		}
	}
	l.whole, l.indexed = l.format.Whole(), value.NewDecoder(l.format, indexed)
	if l.indexVirtual {
		l.indexed = l.whole
	}
}

func (l *layout) keyless() bool { return len(l.primary.parts) == 0 }

// decode returns a row that has a place for every column, and the values of those that d reads. They borrow the stored bytes.
func (l *layout) decode(ctx *sql.Context, d *value.Decoder, stored kv.Value, blobs row.Blobs) (value.Row, error) {
	r := make(value.Row, len(l.format))
	if err := d.Decode(r, stored, blobs); err != nil {
		return nil, row.Failed(ctx, err)
	}
	return r, nil
}

// decodeIndexed returns as much of a row as its index entries are made from.
func (l *layout) decodeIndexed(ctx *sql.Context, stored kv.Value, blobs row.Blobs) (value.Row, error) {
	r, err := l.decode(ctx, l.indexed, stored, blobs)
	if err == nil && l.indexVirtual {
		err = l.generateVirtual(ctx, r)
	}
	return r, err
}

// decodeWhole returns a row with its TIMESTAMPs as they are shown in a time zone, and its virtual columns computed by generateVirtual.
func (l *layout) decodeWhole(ctx *sql.Context, z *zone.Zone, stored kv.Value, blobs row.Blobs) (value.Row, error) {
	r, err := l.decode(ctx, l.whole, stored, blobs)
	if err == nil && z != nil {
		show(z, l.schema, r)
	}
	if err == nil && l.schema.HasVirtualColumns() {
		err = l.generateVirtual(ctx, r)
	}
	return r, err
}

func (l *layout) checkNulls(r value.Row, virtualToo bool) error {
	for i, c := range l.schema {
		if r[i].IsNull() && !c.Nullable && (virtualToo || !c.Virtual) {
			return sqlerr.NotNull.New("Column '%s' cannot be null", c.Name)
		}
	}
	return nil
}

func unresolved(text string) *sql.ColumnDefaultValue {
	if text == "" {
		return nil
	}
	return sql.NewUnresolvedColumnDefaultValue(text)
}
