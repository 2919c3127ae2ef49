package storage

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// An index that was made before keys were padded holds 'a' and 'a ' apart, though its
// collation may say that they are equal. It keeps its keys, and is read like an index
// of prefixes: more widely than is wanted, in no useful order, checking each row.

// choosePadding is for an index that is about to be built.
func choosePadding(t *catalog.Table, ix *catalog.Index) {
	ix.Padded = slices.ContainsFunc(ix.Parts, func(p catalog.Part) bool {
		typ, err := t.Columns[t.ColumnWithID(p.Column)].Type.SQL()
		return err == nil && sortkey.Pads(typ) // newLayout reports the error
	})
}

// claimPadded fails if a row other than the one at ownKey has values in a unique index
// that equal r's but for trailing spaces.
func (w *writer) claimPadded(ctx *sql.Context, ix *index, r sql.Row, ownKey []byte) error {
	if !ix.unpadded {
		return nil
	}
	values := make([]any, len(ix.parts))
	for i, p := range ix.parts {
		values[i] = r[p.ordinal]
	}
	return ix.eachCandidate(ctx, w.tx, values, forWrite, func(candidate found) error {
		if bytes.Equal(candidate.key, ownKey) {
			return nil
		}
		return w.claimAgainst(ctx, ix, r, candidate)
	})
}

func (w *writer) claimAgainst(ctx *sql.Context, ix *index, r sql.Row, candidate found) error {
	other, err := w.decodeIndexed(ctx, candidate.value, w.tx)
	if err != nil {
		return err
	}
	for _, p := range ix.parts {
		ours, err := p.Append(ctx, nil, r[p.ordinal], p.prefix)
		if err != nil {
			return err
		}
		if theirs, err := p.Append(ctx, nil, other[p.ordinal], p.prefix); err != nil || !bytes.Equal(ours, theirs) {
			return err
		}
	}
	return w.duplicate(ctx, ix, r, candidate.key)
}
