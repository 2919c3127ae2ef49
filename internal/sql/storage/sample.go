package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/txn"
)

// The tree's interior pages count rows, but not distinct values. Those are sampled from the two ends of an index.
// The planner uses the first of these that it can have (journal/stored-statistics.md):
//
//  1. a sample that this owner has taken, or that an earlier owner has stored;
//  2. a rough sample of the index's first and last leaves, for which it waits briefly;
//  3. a guess.
//
// After the last two, a whole sample is taken in the background, and the plan is not used again.

const (
	sampledKeys = 16 // distinct values, from each end of an index
	// A sample is taken again once its table's size has changed by resampledAfter, and is not used meanwhile if by distrustedAfter.
	resampledAfter, distrustedAfter = 1.5, 8
	// The sample of a table that has fewer rows is not worth storing: it is taken from a few leaves.
	minStoredRows = 1000
)

// keySample has the rows for each value of an index's first part, of its first two, and so on.
type keySample struct {
	rowsPerKey []float64
	tableRows  float64 // when it was taken
	rough      bool    // some leaves were not at hand
}

// encode returns | tableRows f64 | rowsPerKey f64 ... |.
func (k *keySample) encode() (data []byte) {
	for _, n := range append([]float64{k.tableRows}, k.rowsPerKey...) {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(n))
	}
	return data
}

// decodeSample returns nil unless data is the sample of an index of so many parts.
func decodeSample(data []byte, parts int) *keySample {
	if len(data) != 8*(1+parts) {
		return nil
	}
	r := codec.NewReader(data)
	k := &keySample{tableRows: math.Float64frombits(r.Uint64())}
	for range parts {
		k.rowsPerKey = append(k.rowsPerKey, math.Float64frombits(r.Uint64()))
	}
	return k
}

// within reports whether the table's size has changed by at most a factor since the sample, which may be nil, was taken.
func (k *keySample) within(factor, tableRows float64) bool {
	return k != nil && tableRows <= factor*k.tableRows && k.tableRows <= factor*tableRows
}

func (s statistics) RowsPerKey(env *expr.Env, planned *plan.Index, parts int) float64 {
	ix, rows := s.table.layout.indexOf(planned), s.Rows(env)
	switch {
	case parts == 0:
		return rows
	case parts > len(ix.parts), parts == len(ix.parts) && planned.Unique:
		return 1
	}
	sample := s.sampleFor(env, ix, rows)
	if sample == nil || sample.rowsPerKey[parts-1] == 0 {
		return max(1, min(rows, math.Ceil(guessedRowsPerKey/float64(parts))))
	}
	return sample.rowsPerKey[parts-1]
}

// sampleFor returns nil if the database has no snapshots to take a sample from.
func (s statistics) sampleFor(env *expr.Env, ix *index, rows float64) (sample *keySample) {
	kept := &ix.statistics.perKey
	s.look(func(snap *db.Snapshot) error {
		if sample = kept.Load(); sample == nil {
			sample = decodeSample(snap.Statistic(uint64(ix.def.ID)), len(ix.parts))
			kept.CompareAndSwap(nil, sample)
		}
		if sample.within(resampledAfter, rows) && !sample.rough {
			return nil
		}
		now, err := ix.sample(memoryOnly, memoryOnly, snap, rows)
		if err != nil && !sample.within(distrustedAfter, rows) {
			ctx, cancel := context.WithTimeout(env.Ctx, interiorWait)
			defer cancel()
			ix.loadEnds(ctx, snap)
			now, err = ix.sample(ctx, memoryOnly, snap, rows)
		}
		if err == nil || !sample.within(distrustedAfter, rows) {
			sample = now
			s.keep(ix, sample)
		}
		if sample.rough {
			plan.NoteGuess(env)
		}
		if err != nil {
			s.inBackground(ix, func(ctx context.Context) { _ = s.resample(ctx, ix, rows) }) // the next plan tries again
		}
		return nil
	})
	return sample
}

func (s statistics) keep(ix *index, sample *keySample) {
	ix.statistics.perKey.Store(sample)
	if d := s.table.db; !sample.rough && sample.tableRows >= minStoredRows && d.m != nil && !d.isPast && !d.OnReplica() {
		d.m.DB().SetStatistic(uint64(ix.def.ID), sample.encode())
	}
}

// resample takes a whole sample, however long that waits for the store.
func (s statistics) resample(ctx context.Context, ix *index, tableRows float64) error {
	return s.onSnapshot(func(snap *db.Snapshot) error {
		sample, err := ix.sample(ctx, ctx, snap, tableRows)
		if err == nil {
			s.keep(ix, sample)
		}
		return err
	})
}

// Analyze is ANALYZE TABLE. It measures and samples every index again, and has the database's statements planned anew.
func (t *Table) Analyze(ctx *sql.Context) error {
	tx, err := t.db.txn(ctx) // which sends the statement to the owner
	if err != nil {
		return err
	}
	defer t.db.analyses.Add(1)
	return txn.WhileStoreAnswers(ctx, t.db.m.DB(), tx.StoreTimeout(), statistics{t}.renew)
}

func (s statistics) renew(ctx context.Context) error {
	l := s.table.layout
	if err := s.measure(ctx, l.primary); err != nil {
		return err
	}
	rows, work := l.primary.statistics.size.Load().rows, contain.NewGroup()
	work.Go(func() error { return s.resample(ctx, l.primary, rows) })
	for _, ix := range l.secondaries {
		work.Go(func() error {
			if err := s.measure(ctx, ix); err != nil || !ix.isOrdinary() {
				return err
			}
			return s.resample(ctx, ix, rows)
		})
	}
	return work.Wait()
}

// Analyses counts the tables that ANALYZE TABLE has been run on. A plan that was made before the last of them is out of date.
func (d *Database) Analyses() uint64 { return d.analyses.Load() }

// loadEnds brings the index's first and last leaves into the cache, side by side. The sample that follows meets any failure again.
func (ix *index) loadEnds(ctx context.Context, snap *db.Snapshot) {
	loads := contain.NewGroup()
	for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
		loads.Go(func() error {
			return each(snap.Scan(ctx, ix.span(), dir), func([]byte, kv.Value) error { return errStop })
		})
	}
	_ = loads.Wait()
}

// sample reads interior pages and leaves, each in their own context. With an error it returns a rough sample, of what it could read.
func (ix *index) sample(interior, leaves context.Context, snap *db.Snapshot, tableRows float64) (_ *keySample, failure error) {
	sample := &keySample{rowsPerKey: make([]float64, len(ix.parts)), tableRows: tableRows}
	for i := range ix.parts {
		walk := looseWalk{index: ix, interior: interior, leaves: leaves, snap: snap, parts: i + 1, rest: ix.span()}
		for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
			if err := walk.fromEnd(dir); err != nil {
				sample.rough, failure = true, err
			}
		}
		sample.rowsPerKey[i] = walk.rows / max(walk.keys, 1)
	}
	return sample, failure
}

// looseWalk is a loose index scan, which counts the rows for some values of an index's first parts.
type looseWalk struct {
	index            *index
	interior, leaves context.Context
	snap             *db.Snapshot
	parts            int

	rest       kv.Span
	rows, keys float64
}

// fromEnd passes over NULL, which no join looks up.
func (w *looseWalk) fromEnd(dir kv.Direction) error {
	for range sampledKeys {
		var group kv.Span
		var hasNull bool
		err := each(w.snap.Scan(w.leaves, w.rest, dir), func(key []byte, _ kv.Value) error {
			group, hasNull = w.index.groupOf(key, w.parts)
			return errStop
		})
		if err != nil || group.Start == nil {
			return err
		}
		if dir == kv.Ascending {
			w.rest.Start = group.End
		} else {
			w.rest.End = group.Start
		}
		if hasNull {
			continue
		}
		n, err := countKeys(w.interior, w.snap, group)
		if err != nil {
			return err
		}
		w.rows, w.keys = w.rows+max(n, 1), w.keys+1
	}
	return nil
}

// groupOf returns the keys that share a key's first parts, or those up to its first NULL.
func (ix *index) groupOf(key []byte, parts int) (group kv.Span, hasNull bool) {
	rest := key[len(ix.prefix):]
	for ; parts > 0 && !hasNull; parts-- {
		var encoded []byte
		encoded, rest = sortkey.Cut(rest)
		hasNull = bytes.Equal(encoded, belowNull)
	}
	return kv.Prefix(bytes.Clone(key[:len(key)-len(rest)])), hasNull
}
