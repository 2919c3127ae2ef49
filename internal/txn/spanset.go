package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/engine/kv"
)

const (
	// maxRecentSpans is how many spans are kept in a plain list. Most
	// transactions read no more, and never build a tree.
	maxRecentSpans = 16
	// maxSpanSetBytes is the size at which a set starts to lose precision.
	maxSpanSetBytes = 4 << 20
)

// spanSet is a set of keys in bounded memory. It holds every key that was added,
// and once it is coarse, some that were not. Reading it changes nothing.
type spanSet struct {
	summary summary
	recent  []kv.Span
	older   *btree.BTreeG[kv.Span] // none touches another
	bytes   int                    // of older
	coarse  bool
}

func (s *spanSet) empty() bool { return s.summary == 0 }

func (s *spanSet) add(span kv.Span) {
	if span.Empty() {
		return
	}
	if n := len(s.recent); n > 0 && len(span.Start) > 0 && bytes.Equal(s.recent[n-1].End, span.Start) { // the next step of a scan
		s.summary, s.recent[n-1].End = anyKey, span.End
		return
	}
	s.summary |= summaryOfSpan(span)
	if s.older != nil && s.addLast(span) {
		return
	}
	for i, recent := range slices.Backward(s.recent) {
		if recent.Touches(span) {
			s.recent[i] = recent.Hull(span)
			return
		}
	}
	if len(s.recent) == maxRecentSpans {
		s.flush()
	}
	if s.recent == nil {
		s.recent = make([]kv.Span, 0, maxRecentSpans/2)
	}
	s.recent = append(s.recent, span)
}

// addLast adds a span to the older ones if it is beyond them all, as those of a bulk insert mostly are.
func (s *spanSet) addLast(span kv.Span) bool {
	if last, _ := s.older.Max(); len(last.End) == 0 || bytes.Compare(last.End, span.Start) >= 0 {
		return false
	}
	s.older.Load(span)
	s.bytes += spanBytes(span)
	s.shrink()
	return true
}

func spanBytes(span kv.Span) int { return 64 + len(span.Start) + len(span.End) }

func (s *spanSet) flush() {
	if s.older == nil {
		less := func(a, b kv.Span) bool { return bytes.Compare(a.Start, b.Start) < 0 }
		s.older = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	}
	for _, span := range s.recent {
		s.insert(span)
	}
	s.recent = s.recent[:0]
	s.shrink()
}

func (s *spanSet) shrink() {
	if s.bytes > maxSpanSetBytes {
		spans := coarsen(s.older.Items(), s.older.Len()/2)
		s.older.Clear()
		s.summary, s.bytes, s.coarse = anyKey, 0, true
		for _, span := range spans {
			s.older.Load(span)
			s.bytes += spanBytes(span)
		}
	}
}

func (s *spanSet) insert(span kv.Span) {
	for {
		near, ok := s.findOlder(span, kv.Span.Touches)
		if !ok {
			break
		}
		s.older.Delete(near)
		s.bytes -= spanBytes(near)
		span = span.Hull(near)
	}
	s.older.Set(span)
	s.bytes += spanBytes(span)
}

// findOlder tries the spans that start just before and just after span does.
func (s *spanSet) findOlder(span kv.Span, meets func(a, b kv.Span) bool) (near kv.Span, ok bool) {
	try := func(candidate kv.Span) bool {
		near, ok = candidate, meets(candidate, span)
		return false
	}
	s.older.Descend(span, try)
	if !ok {
		s.older.Ascend(span, try)
	}
	return near, ok
}

// overlapping returns a member that overlaps span.
func (s *spanSet) overlapping(span kv.Span) (kv.Span, bool) {
	if i := slices.IndexFunc(s.recent, span.Overlaps); i >= 0 {
		return s.recent[i], true
	}
	if s.older == nil {
		return kv.Span{}, false
	}
	return s.findOlder(span, kv.Span.Overlaps)
}

// touchedBy returns a member in which f changed something.
func (s *spanSet) touchedBy(f *footprint) (member kv.Span, ok bool) {
	if s.summary&f.summary == 0 {
		return kv.Span{}, false
	}
	if i := slices.IndexFunc(s.recent, f.touches); i >= 0 {
		return s.recent[i], true
	}
	if s.older == nil {
		return kv.Span{}, false
	}
	for _, span := range f.clears {
		if member, ok = s.overlapping(span); ok {
			return member, true
		}
	}
	return s.olderHolding(f.keys)
}

// olderHolding returns an older member that holds one of the sorted keys. It
// leaps over those that lie between members, so two bulk inserts of different ranges
// are told apart in a step or two.
func (s *spanSet) olderHolding(keys [][]byte) (member kv.Span, ok bool) {
	for len(keys) > 0 {
		at, found := kv.Span{Start: keys[0]}, false
		take := func(candidate kv.Span) bool {
			member, found = candidate, true
			return false
		}
		s.older.Descend(at, take)
		if found && member.Contains(at.Start) {
			return member, true
		}
		found = false
		s.older.Ascend(at, take)
		if !found {
			break
		}
		passed, _ := slices.BinarySearchFunc(keys[1:], member.Start, bytes.Compare)
		keys = keys[1+passed:]
	}
	return kv.Span{}, false
}

// outline returns at most n spans that cover the set.
func (s *spanSet) outline(n int) []kv.Span {
	s.flush()
	return coarsen(s.older.Items(), n)
}

// coarsen joins sorted spans until at most n are left. It keeps the gaps whose
// sides share the shortest prefix, so that different tables are joined last.
func coarsen(spans []kv.Span, n int) []kv.Span {
	if len(spans) <= n {
		return spans
	}
	type gap struct{ before, sharedBytes int }
	gaps := make([]gap, len(spans)-1)
	for i := range gaps {
		gaps[i] = gap{i + 1, kv.SharedBytes(spans[i].End, spans[i+1].Start)}
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.sharedBytes, b.sharedBytes) })
	kept := make([]bool, len(spans))
	for _, g := range gaps[:n-1] {
		kept[g.before] = true
	}
	var joined []kv.Span
	for i, span := range spans {
		if i == 0 || kept[i] {
			joined = append(joined, span)
		}
		joined[len(joined)-1].End = span.End
	}
	return joined
}
