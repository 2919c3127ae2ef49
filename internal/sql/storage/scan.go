package storage

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// cursor walks the keys of an index that a list of probes wants.
type cursor struct {
	partition // its first probe is the current one
	tx        *txn.Txn
	access    txn.Access

	began bool        // the first probe has been started on
	it    kv.Iterator // over it, unless it is a point
	key   []byte
	value kv.Value
}

func (c *cursor) next(ctx *sql.Context) (err error) {
	for len(c.probes) > 0 {
		p := &c.probes[0]
		switch {
		case !c.began && p.point:
			c.key = p.Start
			c.value, err = c.tx.Get(ctx, p.Start, c.access)
		case !c.began:
			c.it, c.value = c.tx.Scan(ctx, p.Span, c.dir, c.access), nil
		case c.it != nil && c.it.Next():
			c.key, c.value = c.it.Key(), c.it.Value()
		default:
			if c.it != nil && c.it.Err() != nil {
				return c.it.Err()
			}
			c.close()
			c.probes, c.began = c.probes[1:], false
			continue
		}
		// The key of a coarse index says too little: its caller looks at the row.
		if c.began = true; err != nil || c.value.Exists() && (c.index.coarse() || p.wants(c.key[len(c.index.prefix):])) {
			return err
		}
	}
	return io.EOF
}

func (c *cursor) close() {
	if c.it != nil {
		c.it.Close()
		c.it = nil
	}
}

// remaining returns up to n of the probes that c has yet to read. It must be at a key.
func (c *cursor) remaining(n int) []probe {
	rest := slices.Clone(c.probes[:min(n, len(c.probes))])
	switch p := &rest[0]; {
	case p.point:
		return rest[1:]
	case c.dir == kv.Ascending:
		p.Start = kv.Successor(c.key)
	default:
		p.End = c.key
	}
	return rest
}

// rowIter returns the rows that a cursor leads to.
type rowIter struct {
	cursor
	table    *table
	decoder  *row.Decoder
	covering bool // the entries hold all that is wanted
	ahead    readAhead
}

func (t *table) PartitionRows(ctx *sql.Context, part sql.Partition) (sql.RowIter, error) {
	access := session(ctx).Access(t.Name())
	if t.forConstraint && access.Wait == txn.SkipLocked {
		access.Wait = txn.Block
	}
	tx, t, err := t.open(ctx)
	if err != nil {
		return nil, err
	}
	it := &rowIter{table: t, decoder: t.projectedDecoder()}
	it.cursor = cursor{partition: *part.(*partition), tx: tx, access: access}
	if it.index == nil {
		it.index, it.probes = t.layout.primary, []probe{{Span: t.layout.primary.span()}}
	} else if it.index.table != t.layout {
		current := t.layout.indexNamed(it.index.def.Name)
		if current == nil || current.def.ID != it.index.def.ID {
			return nil, errSchemaChanged
		}
		it.index = current
	}
	if t.isStale() && t.readsComputed(it.index) {
		return nil, errStale(t.Table)
	}
	// A locking read must lock the row itself, as that is what writers lock.
	it.covering = !it.index.isPrimary() && t.projection != nil && it.access.Mode == txn.Plain &&
		!it.index.coarse() && it.index.CoversColumns(t.projection)
	it.ahead.useful = len(it.probes) > 1 || it.needsRows() && len(it.probes) == 1 && !it.probes[0].point
	if z := t.layout.zone(ctx); z != nil {
		return &zonedIter{it, z, t.Schema(ctx)}, nil
	}
	return it, nil
}

func (it *rowIter) needsRows() bool { return !it.index.isPrimary() && !it.covering }

func (it *rowIter) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if err := it.ahead.beforeKey(ctx, it); err != nil {
			return nil, err
		}
		err := it.next(ctx)
		if it.ahead.endRead(); err != nil {
			return nil, err
		}
		if it.covering {
			return it.index.decodeEntry(ctx, it.decoder, it.key, it.value)
		}
		stored := it.value
		if it.needsRows() {
			if _, stored, err = it.followEntry(ctx); err != nil {
				return nil, err
			} else if !stored.Exists() {
				continue // it was skipped as locked, or this statement has deleted it
			}
		}
		if wanted, err := it.wantsWholeValues(ctx, stored); err != nil {
			return nil, err
		} else if !wanted {
			continue
		}
		return decode(ctx, it.decoder, stored, it.tx)
	}
}

func (it *rowIter) followEntry(ctx *sql.Context) (key []byte, stored kv.Value, err error) {
	if key, err = it.index.rowKey(it.key, it.value); err != nil {
		return nil, nil, err
	}
	if err := it.ahead.beforeRow(ctx, it, key); err != nil {
		return nil, nil, err
	}
	defer it.ahead.endRead()
	stored, err = it.tx.Get(ctx, key, it.access)
	return key, stored, err
}

// wantsWholeValues checks a row that a coarse index has led to. A join does not check again.
func (it *rowIter) wantsWholeValues(ctx *sql.Context, stored kv.Value) (bool, error) {
	if !it.index.coarse() || it.probes[0].boxes == nil {
		return true, nil
	}
	r, err := it.table.layout.decodeIndexed(ctx, stored, it.tx)
	var parts []byte
	for _, p := range it.index.parts {
		if err == nil {
			parts, err = p.Append(ctx, parts, r[p.ordinal], 0)
		}
	}
	return it.probes[0].wants(parts), err
}

func (it *rowIter) Close(*sql.Context) error {
	it.close()
	return nil
}
