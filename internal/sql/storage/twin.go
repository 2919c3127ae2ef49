package storage

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// In a collation that weighs whole strings, no one key serves both uses of a unique index on a prefix. Searches need
// equal values to lie together, so a key overruns its prefix by the characters that weigh nothing, such as combining accents.
// But a duplicate is a row whose first characters are equal, counting those. So such an index has a twin: another unique
// index, keyed by exactly the first characters, which is written, built and checked like any other, and never searched.

// mayOverrun reports whether a part's keys can hold more characters than its prefix.
func (p part) mayOverrun() bool { return p.prefix > 0 && p.WeighsWholeStrings() }

// needsTwin is for an index that is about to be built.
func needsTwin(t *catalog.Table, ix *catalog.Index) bool {
	prefixes := catalog.Index{Parts: slices.DeleteFunc(slices.Clone(ix.Parts), func(p catalog.Part) bool { return p.Prefix == 0 })}
	return ix.Unique && hasPartOf(t, &prefixes, sortkey.HasWholeStringKeys)
}

// newTwin returns the twin of an index that is Counted. Its entries have no fields.
func (ix *index) newTwin() *index {
	def := *ix.def
	def.ID = def.Twin
	twin := &index{def: &def, table: ix.table, prefix: def.ID.DataPrefix(), parts: ix.parts, prefixes: ix.prefixes, isTwin: true}
	twin.kind, _ = kindOf(twin) // as it did not fail for ix
	twin.describe(nil)
	return twin
}

// counted returns as much of a row's value as makes it a duplicate.
func (p part) counted(ctx *sql.Context, r value.Row) (value.Value, error) {
	if !p.mayOverrun() || r[p.ordinal].IsNull() {
		return r[p.ordinal], nil
	}
	v, err := row.Stored(ctx, r[p.ordinal])
	if err != nil {
		return value.Null, err
	}
	left, err := sortkey.Left(ctx, v.Text(), p.prefix)
	return row.Unbox(left), err
}

// appendCounted appends parts that two rows without NULLs share if and only if they are duplicates, whatever the index's format.
func (ix *index) appendCounted(ctx *sql.Context, key []byte, r value.Row) ([]byte, error) {
	for _, p := range ix.parts {
		v, err := p.counted(ctx, r)
		if err == nil {
			key, err = p.appendPart(ctx, key, v, p.prefix)
		}
		if err != nil {
			return nil, err
		}
	}
	return key, nil
}

// distinguish appends its twin's parts to a key whose own are different, so that only duplicates share a key.
func (ix *index) distinguish(ctx *sql.Context, key []byte, r value.Row) ([]byte, error) {
	counted, err := ix.appendCounted(ctx, nil, r)
	if err != nil || bytes.Equal(counted, key[len(ix.prefix):]) {
		return key, err
	}
	return append(key, counted...), nil
}

// claimAmongAllRows is for an index in which a duplicate may have almost any key: a twinless one, or one
// on an expression whose answers have changed. So it reads the table, until varve upgrade rebuilds the index.
func (w *writer) claimAmongAllRows(ctx *sql.Context, ix *index, r value.Row, ownKey []byte) error {
	return each(w.tx.Scan(ctx, w.primary.span(), kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		if bytes.Equal(key, ownKey) {
			return nil
		}
		if equal, err := w.equalsStored(ctx, ix, r, stored); err != nil || !equal {
			return err
		}
		return w.duplicate(ctx, ix, r, slices.Clone(key))
	})
}
