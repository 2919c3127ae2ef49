package storage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// A source logs a parent's change, but not its cascade, which may be larger than any commit. Such a cascade is made from
// its leaves upward. Wherever that stops, all that is left can still be reached from the parent, which has not changed yet.

var errEnoughWritten = errors.New("the step has written enough")

// advanceStep is for inbound.Advance.
func (d *Database) advanceStep(ctx *sql.Context, tx *txn.Txn, step *inbound.Step) error {
	if len(step.Ends) != len(step.Changes) || step.MostBytes <= 0 {
		return errBadStep(errors.New("it lacks its ends, or its limit"))
	} else if err := d.m.DB().ClusterVersion().Require(version.Release040, "A cascade of several commits"); err != nil {
		return err
	}
	d.awaitPosition(ctx, tx, step, step.From)
	var at inbound.Position
	if err := readDescription(ctx, tx, catalog.SourcePositionKey, txn.Access{}, &at); err != nil {
		return err
	} else if at.Before(step.From) || !at.Before(step.To) {
		return d.checkPosition(ctx, tx, step.From)
	}
	first := slices.IndexFunc(step.Ends, at.Before)
	if first < 0 {
		return errBadStep(errors.New("it has no change to make"))
	}
	a, err := d.newApplier(ctx, tx, step.Changes[first:], 0)
	if err != nil {
		return err
	} else if at.Left > a.counts[0] {
		return errBadStep(errors.New("it lacks some of the rows that are left"))
	} else if at.Left > 0 {
		a.rows = a.rows[a.counts[0]-at.Left:]
	}
	a.mostBytes, at = step.MostBytes, step.To
	if err := a.write(); errors.Is(err, errEnoughWritten) {
		at = a.reached(step.Ends[first:])
	} else if err != nil {
		return err
	}
	return tx.Put(ctx, catalog.SourcePositionKey, catalog.Encode(at))
}

// reached returns the position before the first row that is yet to be written, given that after each change.
func (a *applier) reached(ends []inbound.Position) inbound.Position {
	left, i := len(a.rows), len(ends)-1
	for ; left > a.counts[i]; i-- {
		left -= a.counts[i]
	}
	at := ends[i]
	at.Left = left
	return at
}

// changeFromBelow changes a row's children, and then makes it r or, if that is nil, deletes it. The rows with the keys
// above are waiting for it, and are passed over if the cascade comes round to them. The source has checked the restrictions.
func (a *applier) changeFromBelow(w *tableWriter, old plan.StoredRow, r value.Row, above [][]byte) error {
	above = append(above, old.Key)
	for _, ref := range w.children {
		action := ref.action(&cascade{table: w.table, updates: r != nil})
		if action == "" || !ref.applies(w.ctx, old.Values, r) {
			continue
		} else if err := w.resolve(ref, false); err != nil {
			return err
		} else if ref.other == nil {
			continue
		}
		err := w.eachMatch(ref, old.Values, txn.Access{}, func(key []byte, _ kv.Value) error {
			if slices.ContainsFunc(above, func(waiting []byte) bool { return bytes.Equal(key, waiting) }) {
				return nil
			}
			return a.changeChildFromBelow(w, ref, action, slices.Clone(key), r, above)
		})
		if err != nil {
			return err
		}
	}
	enforced := w.foreignKeys
	defer func() { w.foreignKeys = enforced }()
	w.parents, w.children = nil, nil
	if r == nil {
		return w.Delete(old)
	}
	return w.Update(old, r)
}

func (a *applier) changeChildFromBelow(w *tableWriter, ref *reference, action string, key []byte, parent value.Row, above [][]byte) error {
	if a.tx.WrittenBytes() > a.mostBytes {
		return errEnoughWritten
	}
	child, err := w.fetchChild(ref, key)
	if err = cmp.Or(err, expr.Proceed(w.ctx)); err != nil || child.Values == nil {
		return err
	}
	var values value.Row
	if parent != nil || action == setNullAction {
		values, err = w.changedChild(ref, action, child.Values, parent)
		// One that has gone from 'a' to 'A' in an earlier step is found again.
		if err != nil || !slices.ContainsFunc(ref.theirs, func(i int) bool { return !row.Same(w.ctx, values[i], child.Values[i]) }) {
			return err
		}
	}
	return a.changeFromBelow(ref.writer, child, values, above)
}
