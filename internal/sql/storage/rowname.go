package storage

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// NameRow tells an operator which table a key belongs to, and which of its rows. If it
// cannot find out, it returns no table, and the key's bytes in place of the row.
func NameRow(ctx context.Context, state db.Reader, key []byte) (table, row string) {
	row = fmt.Sprintf("key %.64x", key)
	_ = each(state.Scan(ctx, catalog.Entries, kv.Ascending), func(_ []byte, stored kv.Value) error {
		var e catalog.Entry
		if err := catalog.Decode(stored, &e); err != nil || e.Table == nil {
			return err
		}
		for i, id := range e.Table.Keyspaces() {
			if !bytes.HasPrefix(key, id.DataPrefix()) {
				continue
			}
			table = e.Table.Name
			if named, ok := nameInTable(ctx, state, e.Table, i, key); ok {
				row = named
			}
			return errStop
		}
		return nil
	})
	return table, row
}

// nameInTable returns a condition that selects the row which a key of the i-th keyspace belongs to.
// It reads the row, because the key of a string does not say how that was spelled.
func nameInTable(ctx context.Context, state db.Reader, def *catalog.Table, i int, key []byte) (_ string, ok bool) {
	l, err := newLayout("", def)
	if err != nil || l.keyless() {
		return "", false
	}
	stored, err := state.Get(ctx, key)
	if err == nil && stored != nil && i > 0 {
		if key, err = l.secondaries[i-1].rowKey(key, stored); err == nil {
			stored, err = state.Get(ctx, key)
		}
	}
	if err != nil || stored == nil {
		return "", false
	}
	sqlCtx := sql.NewContext(ctx)
	r, err := l.decode(sqlCtx, l.indexed, stored, nil)
	if err != nil {
		return "", false
	}
	terms := make([]string, len(l.primary.parts))
	for j, p := range l.primary.parts {
		c := l.schema[p.ordinal]
		// Quoted, so that what a tenant has stored can forge no line of a log or a terminal.
		terms[j] = fmt.Sprintf("%s = %q", c.Name, quoteKeyPart(sqlCtx, r[p.ordinal], c.Type, p.prefix))
	}
	return strings.Join(terms, ", "), true
}
