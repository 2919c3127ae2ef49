package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// A Shadow finds out which pages some work will need, by letting a copy of that work run on what is cached. Where a
// read would wait for the store, the copy is told that nothing is there, and the Shadow notes the miss. Fetch then loads
// all that was missed at once, and the next pass gets one step further. See package runahead.
//
// Its transactions are private ones, over a snapshot. They have no Manager, so they cannot take a lock, join a
// validation, upload a value or commit. What they read is not true, and must be shown to nobody.
//
// It is for one goroutine.
type Shadow struct {
	// MaxMisses bounds those that one pass fetches. It may be lowered before the first.
	MaxMisses int

	open   func() (*db.Snapshot, error)
	schema func() *schemaCache

	passes int
	asked  map[string]int // the pass that last asked for each key or span

	// These are of the present pass.
	snap    *db.Snapshot
	points  [][]byte
	spans   []missedSpan
	misses  int  // those that have been asked for before count too
	limited bool // ScanSome has been given a number, so a later one is probably inside a loop
}

type missedSpan struct {
	kv.Span
	dir     kv.Direction
	keys    int  // how many to load
	limited bool // its reader wants no more than those
}

const (
	// maxMissesPerPass bounds the requests of one Fetch, and the pages that it holds.
	maxMissesPerPass = 2048
	// A scan that misses has its next keys loaded: missedScanGrowth times as many as it has read, within these bounds.
	minMissedScanKeys, maxMissedScanKeys, missedScanGrowth = 64, 2048, 8
	// minRepeatedDemand spares a subquery that wants one match a pass for each of its candidates.
	minRepeatedDemand = 16
)

var (
	errPassIsFull = errors.New("the shadow has found as many misses as it may fetch at once")
	errShadowBlob = errors.New("a shadow reads no large values")
)

// NewShadow returns a Shadow of the durable state.
func (m *Manager) NewShadow() *Shadow {
	return &Shadow{MaxMisses: maxMissesPerPass, open: m.Snapshot, schema: m.schema.Load, asked: map[string]int{}}
}

// Pass runs work in a new transaction, and a context in which no read waits for the store. Then it loads
// what the work has missed. It reports whether there was anything to load. afford is as in Options.
func (s *Shadow) Pass(ctx context.Context, afford func(context.Context, int64) error, work func(context.Context, *Txn)) (fetched bool, err error) {
	if s.snap, err = s.open(); err != nil {
		return false, err
	}
	defer s.snap.Close()
	s.points, s.spans, s.misses, s.limited = nil, nil, 0, false
	s.passes++
	tx := new(Private).Begin(afford)
	tx.shadow = s
	work(pack.CachedOnly(ctx), tx)
	if len(s.points)+len(s.spans) == 0 {
		return false, nil
	}
	return true, s.fetch(ctx)
}

// Snapshot returns that of the running pass, for estimates. The caller must not close it.
func (s *Shadow) Snapshot() *db.Snapshot { return s.snap }

func (s *Shadow) fetch(ctx context.Context) error {
	// This joins neighbouring pages into few requests. With both its ends, a short span needs no second trip.
	keys := slices.Clone(s.points)
	for _, span := range s.spans {
		if !span.limited || span.dir == kv.Ascending {
			keys = append(keys, span.Start)
		}
		if !span.limited || span.dir == kv.Descending {
			keys = append(keys, span.End)
		}
	}
	loads := contain.NewGroup()
	slices.SortFunc(keys, bytes.Compare)
	for some := range slices.Chunk(keys, maxMissesPerPass) { // of which Prefetch would take one after the other
		loads.Go(func() error { return s.snap.Prefetch(ctx, some) })
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	loads.SetLimit(previewScans)
	for _, span := range s.spans {
		loads.Go(func() error {
			return previewSpan(ctx, s.snap, span.Span, span.dir, span.keys, func([]byte, kv.Value) bool { return true })
		})
	}
	return loads.Wait()
}

// asks counts a miss, and reports whether to load what was missed. What has been loaded once and is gone again, the
// cache cannot keep. So that is asked for again only if the rest of the pass may lie behind it, and never twice in a row.
func (s *Shadow) asks(key []byte, blocks bool) (bool, error) {
	s.misses++
	if len(s.points)+len(s.spans) >= s.MaxMisses {
		return false, errPassIsFull
	} else if pass, asked := s.asked[string(key)]; asked && (!blocks || pass >= s.passes-1) {
		return false, nil
	}
	s.asked[string(key)] = s.passes
	return true, nil
}

// get fails if it misses a part of the schema, since a schema with holes in it would make no sense to its readers.
func (s *Shadow) get(ctx context.Context, key []byte) (kv.Value, error) {
	schema := s.schema()
	ofSchema := schema != nil && schema.span.Contains(key)
	if ofSchema && s.snap.Seq() >= schema.since {
		if e := schema.get(key); e != nil {
			return e.value, nil
		}
	}
	value, err := s.snap.Get(ctx, key)
	if !errors.Is(err, pack.ErrNotCached) {
		return value, err
	}
	asks, full := s.asks(key, ofSchema)
	if asks {
		s.points = append(s.points, bytes.Clone(key))
	}
	if ofSchema {
		return nil, err
	}
	return nil, full
}

// getUnder is Get and Peek for a private transaction, whose Shadow may be nil.
func (s *Shadow) getUnder(ctx context.Context, writes *writeSet, key []byte) (kv.Value, error) {
	if value, decided := writes.get(key); decided || s == nil {
		return value, nil
	}
	return s.get(ctx, key)
}

// scanUnder is Scan for such a transaction.
func (s *Shadow) scanUnder(ctx context.Context, writes *writeSet, span kv.Span, dir kv.Direction) kv.Iterator {
	own := writes.scan(span, dir)
	if s == nil {
		return own
	}
	older := func(span kv.Span, dir kv.Direction) kv.Iterator {
		return &shadowScan{Iterator: s.snap.Scan(ctx, span, dir), shadow: s, rest: span, dir: dir}
	}
	return kv.Overlay(own, writes.clears, older, span, dir)
}

// shadowScan ends at its first miss.
type shadowScan struct {
	kv.Iterator
	shadow *Shadow
	rest   kv.Span
	dir    kv.Direction
	last   []byte // the key that it was last at
	keys   int
	err    error
}

func (s *shadowScan) Next() bool {
	if s.Iterator.Next() {
		s.last, s.keys = append(s.last[:0], s.Key()...), s.keys+1
		return true
	} else if s.err = s.Iterator.Err(); !errors.Is(s.err, pack.ErrNotCached) {
		return false
	}
	if s.keys > 0 && s.dir == kv.Ascending {
		s.rest.Start = kv.Successor(s.last)
	} else if s.keys > 0 {
		s.rest.End = s.last
	}
	var asks bool
	if asks, s.err = s.shadow.asks(slices.Concat(s.rest.Start, s.rest.End), s.keys > 0 || s.shadow.misses == 0); asks {
		s.shadow.spans = append(s.shadow.spans, missedSpan{Span: s.rest, dir: s.dir, keys: min(max(missedScanGrowth*s.keys, minMissedScanKeys), maxMissedScanKeys)})
	}
	return false
}

func (s *shadowScan) Err() error { return s.err }

// ScanSome is Scan for a reader that expects to want only so many keys, or all if that is zero. Only a Shadow minds.
// A key whose use has met a miss may be one of those, so the scan ends after that many such keys. Otherwise a LIMIT
// would never be reached, and the Shadow would fetch rows for the whole span.
func (f *Frozen) ScanSome(ctx context.Context, span kv.Span, dir kv.Direction, access Access, keys int64) kv.Iterator {
	t, it := f.t, f.Scan(ctx, span, dir, access)
	if t.shadow == nil || keys == 0 {
		return it
	}
	s := &demandedScan{Iterator: it, shadow: t.shadow, misses: t.shadow.misses, left: keys, repeated: t.shadow.limited}
	if s.repeated {
		s.left = max(keys, minRepeatedDemand)
	}
	t.shadow.limited = true
	return s
}

type demandedScan struct {
	kv.Iterator
	shadow   *Shadow
	misses   int // the shadow's, at the last step
	left     int64
	repeated bool
}

func (s *demandedScan) Next() bool {
	if s.shadow.misses > s.misses {
		s.misses, s.left = s.shadow.misses, s.left-1
	}
	if s.left <= 0 {
		return false
	}
	earlier := len(s.shadow.spans)
	found := s.Iterator.Next()
	if missed := s.shadow.spans[earlier:]; len(missed) > 0 && !s.repeated {
		missed[0].keys, missed[0].limited = int(min(s.left, maxMissedScanKeys)), true
	}
	return found
}
