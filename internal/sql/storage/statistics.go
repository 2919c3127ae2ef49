package storage

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// Estimates are read from a snapshot of their own, so they are in no read set, and their
// failures are no statement's. They come from the counts in the tree's interior pages, for
// which planning may wait briefly, and from samples of leaves, for which it never does:
// those that are not in memory are sampled in the background.

const (
	interiorWait   = time.Second
	backgroundWait = time.Minute

	guessedRows       = 1000
	guessedRowsPerKey = 10
	estimatedSpans    = 8  // of a longer list, this many stand for all
	sampledKeys       = 16 // distinct values, from each end of an index
	countedRows       = 64 // more than this are estimated
	leafBytes         = 16 << 10
)

// memoryOnly is a context in which a read fails unless its pages are in memory.
var memoryOnly = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// indexStatistics caches what has been learnt of an index.
type indexStatistics struct {
	size     atomic.Pointer[indexSize]
	perKey   atomic.Pointer[keySample]
	sampling atomic.Bool // in the background
}

type indexSize struct {
	rows, bytes float64
	at          time.Time
}

// fresh lets the size of a small index lapse sooner, because it can change by a large factor in a moment.
func (s *indexSize) fresh() bool {
	const perRow, longest = 100 * time.Microsecond, 10 * time.Second
	return s != nil && time.Since(s.at) < time.Duration(min(s.rows, float64(longest/perRow)))*perRow
}

// keySample has the rows for each value of an index's first part, of its first two, and so on.
type keySample struct {
	rowsPerKey []float64
	tableRows  float64 // when it was taken
}

// statistics implements plan.Statistics.
type statistics struct{ table *Table }

// Statistics implements plan.Table.
func (t *Table) Statistics() plan.Statistics { return statistics{t} }

// look runs read on the durable state, and reports whether it succeeded.
func (s statistics) look(read func(*db.Snapshot) error) bool {
	if s.table.db.m == nil {
		return false
	}
	snap, err := s.table.db.m.Snapshot()
	if err != nil {
		return false
	}
	defer snap.Close()
	return read(snap) == nil
}

// inBackground runs at most one piece of work for an index at a time.
func (s statistics) inBackground(ix *index, work func(context.Context)) {
	if s.table.db.m != nil && ix.statistics.sampling.CompareAndSwap(false, true) {
		s.table.db.spawn(func(ctx context.Context) {
			defer ix.statistics.sampling.Store(false)
			ctx, cancel := context.WithTimeout(ctx, backgroundWait)
			defer cancel()
			contain.Run(func() error { // or the same query would end each owner in turn, and never be suspended
				work(ctx)
				return nil
			})
		})
	}
}

func (s statistics) measure(ctx context.Context, ix *index) bool {
	return s.look(func(snap *db.Snapshot) error {
		rows, bytes, err := snap.Estimate(ctx, ix.span())
		if err == nil {
			ix.statistics.size.Store(&indexSize{float64(rows), float64(bytes), time.Now()})
		}
		return err
	})
}

// size waits for the store only the first time that it is asked.
func (s statistics) size(env *expr.Env, ix *index) *indexSize {
	cached := &ix.statistics.size
	switch old := cached.Load(); {
	case old.fresh():
	case s.table.db.private != nil: // all its keys are in its transaction, and count as uncommitted
		return &indexSize{}
	case s.table.db.outline != nil:
		outline := s.table.db.outline.Tables[s.table.Table.Name]
		return &indexSize{rows: float64(outline.Rows), bytes: float64(outline.Bytes)}
	case old == nil:
		ctx, cancel := context.WithTimeout(env.Ctx, interiorWait)
		defer cancel()
		s.measure(ctx, ix)
		cached.CompareAndSwap(nil, &indexSize{rows: guessedRows})
	case !s.measure(memoryOnly, ix):
		s.inBackground(ix, func(ctx context.Context) { s.measure(ctx, ix) })
	}
	return cached.Load()
}

// uncommitted counts the session's own writes in a span, if they are so many as to matter.
func (s statistics) uncommitted(env *expr.Env, span kv.Span) float64 {
	const negligibleBytes = 16 << 10
	if s.table.db.outline != nil {
		return 0
	}
	tx, err := s.table.db.txn(env.Ctx)
	if err != nil || tx.WrittenBytes() < negligibleBytes && !tx.IsPrivate() {
		return 0
	}
	return float64(tx.CountWrites(span))
}

func (s statistics) Rows(env *expr.Env) float64 {
	primary := s.table.layout.primary
	return s.size(env, primary).rows + s.uncommitted(env, primary.span())
}

func (s statistics) RowsPerPage(env *expr.Env, planned *plan.Index) float64 {
	const guessed = 100
	size := s.size(env, s.table.layout.indexOf(planned))
	if size.bytes == 0 {
		return guessed
	}
	return max(1, leafBytes*size.rows/size.bytes)
}

func (s statistics) RowsIn(env *expr.Env, planned *plan.Index, ranges []plan.Range) float64 {
	ctx, cancel := context.WithTimeout(env.Ctx, interiorWait)
	defer cancel()
	rows, _ := s.rowsIn(ctx, env, planned, ranges)
	return rows
}

// RowsInIfWarm implements plan.WarmStatistics.
func (s statistics) RowsInIfWarm(env *expr.Env, planned *plan.Index, ranges []plan.Range) (float64, bool) {
	return s.rowsIn(memoryOnly, env, planned, ranges)
}

func (s statistics) rowsIn(ctx context.Context, env *expr.Env, planned *plan.Index, ranges []plan.Range) (sum float64, known bool) {
	ix := s.table.layout.indexOf(planned)
	known = true
	count := func(span kv.Span) (rows float64) {
		ok := s.look(func(snap *db.Snapshot) (err error) {
			rows, err = countKeys(ctx, snap, span)
			return err
		})
		if !ok && s.table.db.private == nil {
			rows, known = s.Rows(env)/guessedRowsPerKey, false
		}
		return rows + s.uncommitted(env, span)
	}
	if words, ok := ix.kind.(fullText); ok {
		sum = words.estimate(env, ranges, count)
		return sum, known
	}
	selected, err := ix.kind.find(env, ranges)
	if err != nil {
		return s.Rows(env), false
	}
	spans := slices.DeleteFunc(selected.spans, func(s indexSpan) bool { return s.aside }) // or a sample would have little else
	samples := min(len(spans), estimatedSpans)
	for i := range samples {
		if span := spans[i*len(spans)/samples]; span.point {
			sum++
		} else {
			sum += count(span.Span)
		}
	}
	return sum * float64(len(spans)) / float64(max(samples, 1)), known
}

// countKeys counts a short span that is in memory, and estimates any other.
func countKeys(ctx context.Context, snap *db.Snapshot, span kv.Span) (float64, error) {
	estimated, _, err := snap.Estimate(ctx, span)
	if err != nil || estimated > 4*countedRows {
		return float64(estimated), err
	}
	var counted int64
	err = each(snap.Scan(memoryOnly, span, kv.Ascending), func([]byte, kv.Value) error {
		counted++
		if counted > countedRows {
			return errStop
		}
		return nil
	})
	if err != nil || counted > countedRows {
		counted = max(counted, estimated)
	}
	return float64(counted), nil
}

func (s statistics) RowsPerKey(env *expr.Env, planned *plan.Index, parts int) float64 {
	ix, rows := s.table.layout.indexOf(planned), s.Rows(env)
	switch {
	case parts == 0:
		return rows
	case parts > len(ix.parts), parts == len(ix.parts) && planned.Unique:
		return 1
	}
	const tolerated = 1.5 // change in the table's size
	sample := ix.statistics.perKey.Load()
	if sample == nil || rows > tolerated*sample.tableRows || sample.tableRows > tolerated*rows {
		if !s.sample(memoryOnly, ix, rows) {
			s.inBackground(ix, func(ctx context.Context) { s.sample(ctx, ix, rows) })
		}
		sample = ix.statistics.perKey.Load()
	}
	if sample == nil || sample.rowsPerKey[parts-1] == 0 {
		return max(1, min(rows, math.Ceil(guessedRowsPerKey/float64(parts))))
	}
	return sample.rowsPerKey[parts-1]
}

func (s statistics) sample(ctx context.Context, ix *index, tableRows float64) bool {
	return s.look(func(snap *db.Snapshot) (err error) {
		sample := &keySample{make([]float64, len(ix.parts)), tableRows}
		for i := range ix.parts {
			sample.rowsPerKey[i], err = ix.sampleRowsPerKey(ctx, snap, i+1)
			if err != nil {
				return err
			}
		}
		ix.statistics.perKey.Store(sample)
		return nil
	})
}

// sampleRowsPerKey is a loose index scan from each end. It passes over NULL, which no join looks up.
func (ix *index) sampleRowsPerKey(ctx context.Context, snap *db.Snapshot, parts int) (float64, error) {
	var rows, keys float64
	rest := ix.span()
	for hop := 0; hop < 2*sampledKeys; hop++ {
		dir := kv.Ascending
		if hop >= sampledKeys {
			dir = kv.Descending
		}
		var group kv.Span
		var hasNull bool
		err := each(snap.Scan(ctx, rest, dir), func(key []byte, _ kv.Value) error {
			group, hasNull = ix.groupOf(key, parts)
			return errStop
		})
		if err != nil || group.Start == nil {
			return rows / max(keys, 1), err
		}
		if dir == kv.Ascending {
			rest.Start = group.End
		} else {
			rest.End = group.Start
		}
		if hasNull {
			continue
		}
		n, err := countKeys(ctx, snap, group)
		if err != nil {
			return 0, err
		}
		rows, keys = rows+max(n, 1), keys+1
	}
	return rows / max(keys, 1), nil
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
