package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// A loose index is read more widely than is wanted, and in no useful order. That mostly costs only time. But under
// SKIP LOCKED, each row that is locked for nothing is missing from another client's answer. So such a read
// first finds and sorts its rows, protecting only the gaps between them, and then locks each as it yields it.

// locksLate reports whether the scan is read in that way. A lookup in no order comes to hardly any row for nothing.
func (r *reader) locksLate() bool {
	path := &r.paths[0]
	if len(r.paths) > 1 || r.access.Wait != txn.SkipLocked || path.index.planned.SortedParts == nil {
		return false
	}
	return path.Sorted || path.index.loose && slices.ContainsFunc(path.Ranges, func(r plan.Range) bool { return r.IsBounded() })
}

// sortedParts begins with the index's keyParts.
func (ix *index) sortedParts() []part {
	if primary := ix.table.primary; ix != primary && primary.prefixes == nil {
		return slices.Concat(ix.parts, primary.parts)
	}
	return ix.parts
}

// exactFilters evaluates ranges for the keys that the index would have, were it rebuilt.
func (ix *index) exactFilters(env *expr.Env, ranges []plan.Range) (filters []keyFilter, _ error) {
	rebuilt := &index{table: ix.table, keyParts: slices.Clone(ix.keyParts)}
	for i, p := range rebuilt.keyParts {
		rebuilt.keyParts[i].stored = p.keyCodec
	}
	for i := range ranges {
		if f, ok, err := rebuilt.filterOf(env, &ranges[i], len(ranges)); err != nil {
			return nil, err
		} else if ok {
			filters = append(filters, f)
		}
	}
	return filters, nil
}

func sortKeyOf(ctx *sql.Context, parts []part, r value.Row) (key []byte, err error) {
	for i := 0; i < len(parts) && err == nil; i++ {
		key, err = parts[i].appendPart(ctx, key, r[parts[i].ordinal], 0)
	}
	return key, err
}

type candidate struct{ sortKey, rowKey []byte }

// candidates returns the rows in the path's ranges, in its order, and locks none of them.
// The caller gives back the memory that it has held, even after an error: one statement may scan any number of times.
func (r *reader) candidates(env *expr.Env, tx *txn.Txn, spans []indexSpan) (all []candidate, held int64, _ error) {
	const overheadBytes, heldAtOnce = 128, 64 << 10
	ctx, path, parts := env.Ctx, &r.paths[0], r.paths[0].index.sortedParts()
	filters, err := path.index.exactFilters(env, path.Ranges)
	if err != nil {
		return nil, 0, err
	}
	w := indexWalk{accessPath: path, ctx: ctx, tx: tx, view: tx.Freeze(), access: r.access, window: maxPrefetchRows}
	w.access.OnlyGaps = true
	var unheld int64
	err = w.run(spans, func(rowKey []byte, stored kv.Value) error {
		values, err := r.table.layout.decodeIndexed(ctx, stored, tx)
		if err != nil {
			return err
		}
		key, err := sortKeyOf(ctx, parts, values)
		if err != nil || !slices.ContainsFunc(filters, func(f keyFilter) bool { return f.passes(key) }) {
			return err
		}
		all = append(all, candidate{key, bytes.Clone(rowKey)})
		unheld += int64(cap(key) + len(rowKey) + overheadBytes)
		if unheld >= heldAtOnce {
			if err = session(ctx).Hold(ctx, unheld); err == nil {
				held, unheld = held+unheld, 0
			}
		}
		return err
	})
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(bytes.Compare(a.sortKey, b.sortKey), bytes.Compare(a.rowKey, b.rowKey))
	})
	if path.Descending {
		slices.Reverse(all)
	}
	return all, held, err
}

func (r *reader) readSorted(env *expr.Env, tx *txn.Txn, spans []indexSpan, yield func() error) error {
	ctx, path, parts := env.Ctx, &r.paths[0], r.paths[0].index.sortedParts()
	view := tx.Freeze()
	all, held, err := r.candidates(env, tx, spans)
	defer session(ctx).Unhold(held)
	if err != nil {
		return err
	}
	for _, c := range all {
		stored, err := view.Get(ctx, c.rowKey, r.access)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if !stored.Exists() {
			continue
		}
		values, err := r.table.layout.decodeIndexed(ctx, stored, tx)
		if err != nil {
			return err
		}
		// If it has moved, another transaction had it locked during this read.
		key, err := sortKeyOf(ctx, parts, values)
		if err == nil && bytes.Equal(key, c.sortKey) {
			err = r.emit(env, tx, path, c.rowKey, stored, yield)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
