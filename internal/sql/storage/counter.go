package storage

import (
	"context"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

func (d *Database) counter(ctx context.Context, def catalog.Counter) (*sequence.Counter, error) {
	if d.elsewhere != nil {
		return nil, d.elsewhere
	} else if d.private != nil {
		return d.private.counter(def), nil
	} else if d.OnReplica() { // counters are in the owner's memory
		return nil, &base.Elsewhere{DB: d.ID()}
	}
	c, ok := d.counters.Load(def.ID)
	if !ok {
		loaded, err := sequence.Load(ctx, d.m, def.ID.MarkPrefix(), def.After, d.spawn)
		if err != nil {
			return nil, err
		}
		c, _ = d.counters.LoadOrStore(def.ID, loaded)
	}
	return c.(*sequence.Counter), nil
}

// saveCounters keeps the next owner from giving out AUTO_INCREMENT numbers again that this one gave to rows which were rolled back.
// It saves them side by side, so that they share their trips to the store.
func (d *Database) saveCounters(ctx context.Context) error {
	saves := contain.NewGroup()
	saves.SetLimit(256)
	for id, c := range d.counters.Range {
		if id != catalog.ID(0) { // no client sees the IDs of tables
			saves.Go(func() error { return c.(*sequence.Counter).Save(ctx) })
		}
	}
	return saves.Wait()
}

// newID returns an ID that is never returned again if tx commits.
func (d *Database) newID(ctx context.Context, tx *txn.Txn) (catalog.ID, error) {
	ids, err := d.counter(ctx, catalog.Counter{})
	if err != nil {
		return 0, err
	}
	id, _ := ids.Next(sequence.Series{}, math.MaxUint64)
	if id == 1 {
		err = sequence.Create(ctx, tx, catalog.ID(0).MarkPrefix())
	}
	if err == nil {
		err = ids.Use(ctx, tx, id, id) // with no room to run ahead, IDs stay short
	}
	return catalog.ID(id), err
}

func (d *Database) newCounter(ctx context.Context, tx *txn.Txn, after uint64) (catalog.Counter, error) {
	id, err := d.newKeyspace(ctx, tx, catalog.ID.MarkPrefix)
	if err == nil && d.private == nil {
		err = sequence.Create(ctx, tx, id.MarkPrefix())
	}
	return catalog.Counter{ID: id, After: after}, err
}

// counterLimit returns the largest value of an AUTO_INCREMENT column.
func counterLimit(t sql.Type) uint64 {
	bits := 64
	switch t.Type() {
	case sqltypes.Int8, sqltypes.Uint8:
		bits = 8
	case sqltypes.Int16, sqltypes.Uint16:
		bits = 16
	case sqltypes.Int24, sqltypes.Uint24:
		bits = 24
	case sqltypes.Int32, sqltypes.Uint32:
		bits = 32
	}
	if !sqltypes.IsUnsigned(t.Type()) {
		bits--
	}
	return math.MaxUint64 >> (64 - bits)
}

// counterValue returns how far a value takes its column's counter.
func counterValue(v value.Value) uint64 {
	switch v.Form() {
	case value.FormUint:
		return v.Uint()
	case value.FormInt:
		return uint64(max(v.Int(), 0))
	case value.FormFloat:
		n, _, _ := types.Int64.Convert(context.Background(), v.Float())
		return counterValue(row.Unbox(n))
	}
	return 0
}

// Reserve returns the same numbers when the statement is replayed, since the client has seen them.
func (w *tableWriter) Reserve(count int, above uint64) (plan.Numbers, error) {
	if err := w.join(); err != nil {
		return plan.Numbers{}, err
	}
	if session(w.ctx).Staging() || w.db.shadow != nil {
		highest, err := w.highestAutoValue(w.ctx, w.tx)
		return w.numbersAfter(max(highest, above), count), err
	}
	series, limit := session(w.ctx).AutoIncrement(), counterLimit(w.schema[w.auto].Type)
	if above > 0 {
		w.counter.Pass(above)
	}
	// A replay that wants more numbers than the first run reserved must not be given its draw.
	const countShift = 40
	counter := uint64(w.def.Counter.ID) ^ uint64(count)<<countShift
	if w.db.private != nil { // each temporary table has IDs of its own, and a replay may make it anew
		counter ^= codec.Sum([]byte(w.db.name + "." + w.def.Name))
	}
	first, err := session(w.ctx).Draw(counter, func() (uint64, error) {
		if first, ok := w.counter.Reserve(series, uint64(count), limit); ok {
			return first, nil
		}
		return limit, nil // as in MySQL, a counter that has run out repeats its last value, for the key to refuse
	})
	return plan.Numbers{First: first, Step: max(series.Step, 1), Last: series.Last(first, uint64(count), limit)}, err
}

// numbersAfter numbers a dump's rows from those that come before them. The counter would not do: it has also given numbers
// to the rows of attempts that were cut off, and the dump's other tables may have the right ones as constants.
func (w *tableWriter) numbersAfter(highest uint64, count int) plan.Numbers {
	series, limit := session(w.ctx).AutoIncrement(), counterLimit(w.schema[w.auto].Type)
	first, ok := series.After(max(highest, w.def.Counter.After), limit)
	if !ok {
		first = limit
	}
	return plan.Numbers{First: first, Step: max(series.Step, 1), Last: series.Last(first, uint64(count), limit)}
}

func (l *layout) highestAutoValue(ctx *sql.Context, tx *txn.Txn) (highest uint64, err error) {
	ix, sorted := l.primary, false
	for _, candidate := range append([]*index{l.primary}, l.secondaries...) {
		if candidate.isOrdinary() && len(candidate.parts) > 0 && candidate.parts[0].ordinal == l.auto {
			ix, sorted = candidate, true
			break
		}
	}
	err = each(tx.Scan(ctx, ix.span(), kv.Descending, txn.Access{Mode: txn.Share}), func(key []byte, stored kv.Value) (err error) {
		var r value.Row
		if ix.isPrimary() {
			r, err = l.decode(ctx, l.whole, stored, tx)
		} else {
			r = make(value.Row, len(l.schema))
			err = ix.decodeEntry(ctx, l.whole, r, key, stored)
		}
		if err != nil {
			return err
		}
		highest = max(highest, counterValue(r[l.auto]))
		if sorted {
			return errStop
		}
		return nil
	})
	return highest, err
}
