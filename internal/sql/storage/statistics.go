package storage

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// Estimates are read from a snapshot of their own, so they are in no read set, and their
// failures are no statement's. They come from the counts in the tree's interior pages, and from samples
// of leaves (sample.go). Planning waits only briefly for either. Then it guesses, and says so: see plan.NoteGuess.

const (
	interiorWait   = time.Second
	backgroundWait = time.Minute

	guessedRows       = 1000
	guessedRowsPerKey = 10
	estimatedSpans    = 8  // of a longer list, this many stand for all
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
	at          time.Time // zero if it is a guess
}

// fresh lets the size of a small index lapse sooner, because it can change by a large factor in a moment.
func (s *indexSize) fresh() bool {
	const perRow, longest = 100 * time.Microsecond, 10 * time.Second
	return s != nil && time.Since(s.at) < time.Duration(min(s.rows, float64(longest/perRow)))*perRow
}

// statistics implements plan.Statistics.
type statistics struct{ table *Table }

// Statistics implements plan.Table.
func (t *Table) Statistics() plan.Statistics { return statistics{t} }

var errNoSnapshots = errors.New("the database has no snapshots")

// onSnapshot runs read on the durable state.
func (s statistics) onSnapshot(read func(*db.Snapshot) error) error {
	if shadow := s.table.db.shadow; shadow != nil {
		return read(shadow.Snapshot())
	} else if s.table.db.m == nil {
		return errNoSnapshots
	}
	snap, err := s.table.db.m.Snapshot()
	if err != nil {
		return err
	}
	defer snap.Close()
	return read(snap)
}

// look is onSnapshot for a caller that can do without. It reports whether read succeeded.
func (s statistics) look(read func(*db.Snapshot) error) bool { return s.onSnapshot(read) == nil }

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

func (s statistics) measure(ctx context.Context, ix *index) error {
	return s.onSnapshot(func(snap *db.Snapshot) error {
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
	case s.table.db.IsTemporary(): // all its keys are in its transaction, and count as uncommitted
		return &indexSize{}
	case s.table.db.outline != nil:
		outline := s.table.db.outline.Tables[s.table.Table.Name]
		return &indexSize{rows: float64(outline.Rows), bytes: float64(outline.Bytes)}
	case old == nil:
		ctx, cancel := context.WithTimeout(env.Ctx, interiorWait)
		defer cancel()
		if s.measure(ctx, ix) != nil {
			cached.CompareAndSwap(nil, &indexSize{rows: guessedRows})
		}
	case s.measure(memoryOnly, ix) != nil:
		s.inBackground(ix, func(ctx context.Context) { _ = s.measure(ctx, ix) }) // the next plan tries again
	}
	size := cached.Load()
	if size.at.IsZero() {
		plan.NoteGuess(env)
	}
	return size
}

// uncommitted counts the session's own writes in a span, if they are so many as to matter.
func (s statistics) uncommitted(env *expr.Env, span kv.Span) float64 {
	const negligibleBytes = 16 << 10
	if s.table.db.outline != nil {
		return 0
	}
	tx, err := s.table.db.txn(env.Ctx)
	if err != nil || tx.WrittenBytes() < negligibleBytes && !s.table.db.IsTemporary() {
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
		if !ok && !s.table.db.IsTemporary() {
			rows, known = s.Rows(env)/guessedRowsPerKey, false
			plan.NoteGuess(env)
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
