package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// indexWalk reads some spans of an index, and the rows that their entries lead to.
//
// The tree reads ahead within one span. For scattered keys, the walk prefetches: but only
// once one of its own reads has waited for the store, so that with a warm cache it costs nothing.
type indexWalk struct {
	*accessPath
	ctx    *sql.Context
	tx     *txn.Txn
	view   txn.Frozen
	access txn.Access
	quorum *quorum // nil unless a row may have several entries in the spans
	demand int64   // see plan.Scan

	exhaustive bool // see plan.Sieve

	rest  []indexSpan // in the order of reading, from the current one on
	steps int

	window int   // how many rows to prefetch next
	ahead  int   // how many of those that were last prefetched are still to come
	cold   bool  // that prefetch waited for the store
	stalls int64 // of tx, when the walk last went on
}

// run visits the rows, or the entries if those are all that the path needs.
func (w *indexWalk) run(spans []indexSpan, visit visitor) error {
	if w.Descending {
		spans = slices.Clone(spans)
		slices.Reverse(spans)
	}
	w.stalls = w.tx.Stalls()
	for w.rest = spans; len(w.rest) > 0; w.rest = w.rest[1:] {
		if err := w.readSpan(&w.rest[0], visit); err != nil {
			return err
		}
	}
	return nil
}

func (w *indexWalk) readSpan(s *indexSpan, visit visitor) error {
	if err := w.readAhead(nil); err != nil {
		return err
	}
	access := w.access
	if s.aside && !access.OnlyGaps { // Its gaps are left to validation, or all writers would queue for them. step locks the keys.
		access = txn.Access{Unused: access.Unused}
	}
	if s.point && !access.OnlyGaps {
		value, err := w.view.Get(w.ctx, s.Start, access)
		if err != nil || !value.Exists() {
			return err
		}
		return w.step(s.Start, value, visit)
	}
	if len(w.Ranges) == 1 && w.Ranges[0].Skip > 0 {
		return w.readSkipping(s, visit)
	} else if w.Loose > 0 {
		return w.readLoosely(s, visit)
	}
	var it kv.Iterator
	if w.exhaustive {
		it = w.view.ScanAll(w.ctx, s.Span, w.direction(), access)
	} else {
		it = w.view.ScanSome(w.ctx, s.Span, w.direction(), access, w.demand)
	}
	defer it.Close()
	for it.Next() {
		if err := w.step(it.Key(), it.Value(), visit); err != nil {
			return err
		}
	}
	return it.Err()
}

// readSkipping finds each value of the parts that a range skips, and reads the range under that.
// Its seeks leave no gap between groups unread, so a new group conflicts with it as any phantom does.
func (w *indexWalk) readSkipping(s *indexSpan, visit visitor) error {
	path, within := *w.accessPath, *w
	path.Ranges, within.accessPath = nil, &path
	for rest := s.Span; !rest.Empty(); {
		var first []byte
		err := each(w.view.Scan(w.ctx, rest, w.direction(), w.access), func(key []byte, _ kv.Value) error {
			first = bytes.Clone(key)
			return errStop
		})
		if err = cmp.Or(err, w.ctx.Err()); err != nil || first == nil {
			return err
		}
		shared, parts := w.index.firstParts(first, w.Ranges[0].Skip)
		spans := w.index.appendSpans(nil, s.filters[0], shared, parts, 1, maxProductSpans)
		for i := range spans {
			spans[i].filters = s.filters
		}
		if err := within.run(spans, visit); err != nil {
			return err
		}
		group := kv.Prefix(shared)
		if w.Descending {
			rest.End = group.Start
		} else {
			rest.Start = group.End
		}
	}
	return nil
}

// firstParts returns the beginning of a key, up to the end of so many parts, and those parts one by one.
func (ix *index) firstParts(key []byte, n int) (beginning []byte, parts [][]byte) {
	rest := key[len(ix.prefix):]
	parts = make([][]byte, n)
	for i := range parts {
		parts[i], rest = sortkey.Cut(rest)
	}
	return key[:len(key)-len(rest)], parts
}

// readLoosely visits the first wanted entry for each value of the index's first parts, and perhaps the last. It seeks past the others.
func (w *indexWalk) readLoosely(s *indexSpan, visit visitor) error {
	for rest := s.Span; !rest.Empty(); {
		first, err := w.visitFirst(rest, w.direction(), visit)
		if err != nil || first == nil {
			return err
		}
		shared, _ := w.index.firstParts(first, w.Loose)
		group := kv.Prefix(shared)
		others, back := kv.Span{Start: kv.Successor(first), End: group.End}, kv.Descending
		if w.Descending {
			others, back = kv.Span{Start: group.Start, End: first}, kv.Ascending
			rest.End = group.Start
		} else {
			rest.Start = group.End
		}
		if w.BothEnds && s.Overlaps(others) {
			if _, err := w.visitFirst(s.Intersect(others), back, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitFirst visits the first wanted entry of a span, and returns its key, or nil if there is none.
func (w *indexWalk) visitFirst(span kv.Span, dir kv.Direction, visit visitor) (first []byte, err error) {
	err = each(w.view.Scan(w.ctx, span, dir, w.access), func(key []byte, value kv.Value) error {
		if !w.index.wants(&w.rest[0], key) {
			return expr.Proceed(w.ctx)
		}
		first = bytes.Clone(key)
		return cmp.Or(w.step(key, value, visit), errStop)
	})
	return first, err
}

func (w *indexWalk) step(key []byte, stored kv.Value, visit visitor) (err error) {
	const stepsBetweenChecks = 64
	w.steps++
	if w.steps%stepsBetweenChecks == 0 {
		if err := expr.Proceed(w.ctx); err != nil {
			return err
		}
	}
	if !w.index.wants(&w.rest[0], key) {
		return nil
	}
	if w.quorum != nil {
		if met, err := w.quorum.isMetBy(w.index, key, stored); err != nil || !met {
			return err
		}
	}
	if w.rest[0].aside && w.access.Mode != txn.Plain && !w.access.OnlyGaps {
		key = bytes.Clone(key)
		if stored, err = w.view.Get(w.ctx, key, w.access); err != nil || !stored.Exists() {
			return err
		}
	}
	if w.needsRows {
		key, stored, err = w.follow(key, stored)
		if err != nil || !stored.Exists() { // which it does not if it was skipped as locked
			return err
		}
	}
	before := w.tx.Stalls()
	err = visit(key, stored)
	w.stalls += w.tx.Stalls() - before // those are not the walk's own
	return err
}

func (w *indexWalk) follow(entryKey []byte, entry kv.Value) (key []byte, _ kv.Value, err error) {
	key, err = w.index.rowKey(entryKey, entry)
	if err == nil {
		err = w.readAhead(entryKey)
	}
	if err != nil {
		return nil, nil, err
	}
	if w.access.OnlyGaps {
		value, err := w.tx.Peek(w.ctx, key)
		return key, value, err
	}
	value, err := w.view.Get(w.ctx, key, w.access)
	return key, value, err
}

// readAhead is called before each span, and before the row of each entry, with that entry's key.
func (w *indexWalk) readAhead(from []byte) error {
	if from != nil || !w.needsRows {
		w.ahead--
	}
	if w.tx.Stalls() == w.stalls && (w.ahead >= 0 || !w.cold) {
		return nil
	}
	spans := slices.Clone(w.rest[:min(w.window, len(w.rest))])
	if first := &spans[0]; from != nil && w.Descending {
		first.End = kv.Successor(from)
	} else if from != nil {
		first.Start = from
	}
	before := w.tx.Stalls()
	err := w.prefetch(w.ctx, w.tx, spans, max(w.window/len(spans), min(w.window, prefetchRowsPerSpan)))
	w.stalls = w.tx.Stalls()
	w.cold, w.ahead, w.window = w.stalls > before, w.window-1, min(prefetchGrowth*w.window, maxPrefetchRows)
	return err
}

// eachMatch visits the rows whose first parts in the index equal some values, which are given
// as they are stored. A NULL equals nothing. It returns visit's error, unless that is errStop.
func (ix *index) eachMatch(ctx *sql.Context, tx *txn.Txn, values []any, access txn.Access, visit visitor) error {
	err := ix.eachCandidate(ctx, tx, values, access, func(key []byte, stored kv.Value) error {
		if equal, err := ix.hasValues(ctx, tx, stored, values); err != nil || !equal {
			return err
		}
		return visit(key, stored)
	})
	if err == errStop {
		return nil
	}
	return err
}

// eachCandidate visits the rows whose keys do not rule out such a match.
func (ix *index) eachCandidate(ctx *sql.Context, tx *txn.Txn, values []any, access txn.Access, visit visitor) error {
	f := make(keyFilter, len(values))
	for i, v := range values {
		ranges, err := ix.keyParts[i].equalTo(ctx, nil, v, 1)
		if len(ranges) == 0 {
			return err
		}
		f[i] = unite(ranges)
	}
	spans, filters := ix.appendSpans(nil, f, ix.prefix, nil, 1, maxProductSpans), []keyFilter{f}
	for i := range spans {
		spans[i].filters = filters
	}
	w := indexWalk{accessPath: &accessPath{index: ix, needsRows: !ix.isPrimary()}, ctx: ctx, tx: tx, view: tx.Freeze(), access: access, window: 1}
	return w.run(spans, visit)
}

// hasValues checks a row that a search for the values has led to.
func (ix *index) hasValues(ctx *sql.Context, tx *txn.Txn, stored kv.Value, values []any) (bool, error) {
	if !ix.coarse() {
		return true, nil
	}
	r, err := ix.table.decodeIndexed(ctx, stored, tx)
	if err != nil {
		return false, err
	}
	return ix.beginsWith(ctx, r, values)
}

// beginsWith reports whether the first parts of a row, as it is stored, equal some values or are NULL where they are.
func (ix *index) beginsWith(ctx *sql.Context, r value.Row, values []any) (bool, error) {
	for i, v := range values {
		p := ix.keyParts[i]
		if v == nil && r[p.ordinal].IsNull() {
			continue
		}
		wanted, possible, err := p.AppendEqual(ctx, nil, v)
		if !possible {
			return false, err
		}
		if got, err := p.appendPart(ctx, nil, r[p.ordinal], 0); err != nil || !bytes.Equal(got, wanted) {
			return false, err
		}
	}
	return true, nil
}
