package storage

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/txn"
)

// maxAheadBytes bounds the rows that wait their turn while their pages are loaded.
const maxAheadBytes = 4 << 20

// lookAhead yields the rows of an INSERT or a LOAD DATA. Each has its unique keys
// checked in turn, so once one has waited for the store it loads the pages for those to come.
type lookAhead struct {
	sql.Node
	table   *table
	columns []string // of the rows, or nil if they are whole
}

func (l lookAhead) Children() []sql.Node { return []sql.Node{l.Node} }

func (l lookAhead) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, r sql.Row) (sql.RowIter, error) {
	source, err := builder.Build(ctx, l.Node, r)
	if err != nil {
		return nil, err
	}
	return &lookAheadIter{RowIter: source, lookAhead: l}, nil
}

type lookAheadIter struct {
	sql.RowIter
	lookAhead
	ahead  []earlyRow
	tx     *txn.Txn // nil before the first row
	stalls int64    // of tx, when the last row was yielded
}

// earlyRow is a row that was read before its turn, with the warnings that reading it gave.
type earlyRow struct {
	row      sql.Row
	err      error
	warnings []*sql.Warning
}

func (it *lookAheadIter) Next(ctx *sql.Context) (r sql.Row, err error) {
	if it.tx == nil {
		if it.tx, err = it.table.db.txn(ctx); err != nil {
			return nil, err
		}
	} else if len(it.ahead) == 0 && it.tx.Stalls() > it.stalls {
		it.readAhead(ctx)
		if err := it.prefetch(ctx); err != nil {
			return nil, err
		}
	}
	if len(it.ahead) == 0 {
		r, err = it.RowIter.Next(ctx)
	} else {
		next := it.ahead[0]
		r, err, it.ahead = next.row, next.err, it.ahead[1:]
		giveWarnings(ctx, next.warnings)
	}
	it.stalls = it.tx.Stalls()
	return r, err
}

func (it *lookAheadIter) readAhead(ctx *sql.Context) {
	defer giveWarnings(ctx, takeWarnings(ctx))
	var err error
	for bytes := 0; err == nil && len(it.ahead) < lastWindow && bytes < maxAheadBytes; {
		var r sql.Row
		r, err = it.RowIter.Next(ctx)
		it.ahead, bytes = append(it.ahead, earlyRow{r.Copy(), err, takeWarnings(ctx)}), bytes+rowBytes(r)
	}
}

// takeWarnings removes the statement's warnings, and returns them newest first.
func takeWarnings(ctx *sql.Context) []*sql.Warning {
	warnings := ctx.Session.Warnings()
	if ctx.Session.ClearWarnings(); ctx.Session.WarningCount() > 0 {
		return nil // @@lock_warnings keeps them where they are
	}
	return warnings
}

func giveWarnings(ctx *sql.Context, warnings []*sql.Warning) {
	for _, w := range slices.Backward(warnings) {
		ctx.Session.Warn(w)
	}
}

func (it *lookAheadIter) prefetch(ctx *sql.Context) error {
	tx, t, err := it.table.open(ctx)
	if err != nil {
		return err
	}
	l := t.layout
	unique := slices.DeleteFunc(slices.Concat([]*index{l.primary}, l.secondaries), func(ix *index) bool {
		return len(ix.parts) == 0 || !ix.isPrimary() && !ix.def.Unique
	})
	positions := l.positionsIn(it.columns, unique)
	var keys [][]byte
	for _, early := range it.ahead {
		keys = l.appendKeys(ctx, keys, unique, l.partialRow(early.row, positions))
	}
	return tx.Prefetch(ctx, keys)
}

// positionsIn returns where each column of the table is among those named, or -1 if
// it is not, or if none of the indexes has it.
func (l *layout) positionsIn(names []string, indexes []*index) []int {
	positions := slices.Repeat([]int{-1}, len(l.schema))
	for _, ix := range indexes {
		for _, p := range ix.parts {
			if positions[p.ordinal] = p.ordinal; len(names) > 0 {
				positions[p.ordinal] = positionOf(l.schema[p.ordinal], names)
			}
		}
	}
	return positions
}

// partialRow returns a row with the values at those positions, if they fit. The rest are NULL.
func (l *layout) partialRow(given sql.Row, positions []int) sql.Row {
	r := make(sql.Row, len(l.schema))
	for i, at := range positions {
		if 0 <= at && at < len(given) {
			if v, _, err := l.schema[i].Type.Convert(context.Background(), given[at]); err == nil {
				r[i] = v
			}
		}
	}
	return r
}

// appendKeys leaves out those with a NULL, and those that the insert itself will refuse.
func (l *layout) appendKeys(ctx *sql.Context, keys [][]byte, indexes []*index, r sql.Row) [][]byte {
	r, err := l.conform(ctx, r)
	if err != nil {
		return keys
	}
	for _, ix := range indexes {
		if key, hasNull, err := ix.key(ctx, r, 0); err == nil && !hasNull {
			keys = append(keys, key)
		}
	}
	return keys
}
