package storage

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/zone"
)

// This file turns a plan's ranges into spans of keys. Each range becomes a set of encoded
// values for each part, and the cross product of those sets is spelled out as far as it can be.

// maxProductSpans bounds a cross product. The parts that do not fit are checked on each key instead.
const maxProductSpans = 4096

// partRange holds the encoded values of one part from low up to but not including high.
type partRange struct {
	low, high []byte
	single    bool // low is a value, and the only one inside
	aside     bool // it holds only other spellings of a value: see indexSpan
}

// partSet is a union of ranges, in order and apart.
type partSet []partRange

var (
	belowNull, aboveNull, aboveAll = []byte(sortkey.BelowNull), []byte(sortkey.AboveNull), []byte(sortkey.AboveAll)

	onlyNull = partRange{low: belowNull, high: aboveNull, single: true}
	anyValue = partSet{{low: belowNull, high: aboveAll}}
	notNull  = partSet{{low: aboveNull, high: aboveAll}}
)

func (s partSet) contains(encoded []byte) bool {
	i := sort.Search(len(s), func(i int) bool { return bytes.Compare(encoded, s[i].high) < 0 })
	return i < len(s) && bytes.Compare(s[i].low, encoded) <= 0
}

func (s partSet) intersect(other partSet) (both partSet) {
	for _, a := range s {
		for _, b := range other {
			if bytes.Compare(b.low, a.low) < 0 {
				b.low = a.low
			}
			if bytes.Compare(b.high, a.high) > 0 {
				b.high = a.high
			}
			if bytes.Compare(b.low, b.high) < 0 {
				both = append(both, b)
			}
		}
	}
	return both
}

// unite makes a set of ranges that are in no order, and may overlap.
func unite(ranges []partRange) partSet {
	slices.SortFunc(ranges, func(a, b partRange) int { return bytes.Compare(a.low, b.low) })
	set := ranges[:0]
	for _, r := range ranges {
		if len(set) == 0 || bytes.Compare(set[len(set)-1].high, r.low) <= 0 {
			set = append(set, r)
			continue
		}
		last := &set[len(set)-1]
		last.single, last.aside = last.single && r.single, last.aside && r.aside
		if bytes.Compare(last.high, r.high) < 0 {
			last.high = r.high
		}
	}
	return set
}

// equalTo appends the ranges of the keys that may hold a stored value, which is one among so many. The caller must unite them.
func (p *keyPart) equalTo(ctx *sql.Context, set partSet, v any, among int) (partSet, error) {
	if p.stored.Outdated() {
		stretches, err := p.stored.Spellings(ctx, v, p.prefix, among)
		for _, s := range stretches {
			set = append(set, partRange{s.Low, s.High, s.Single, s.Aside})
		}
		return set, err
	}
	below, above, err := p.stored.Locate(ctx, v, p.prefix)
	if err != nil || bytes.Equal(below, above) {
		return set, err
	}
	return append(set, partRange{low: below, high: above, single: p.stored.Pinpoints(p.prefix)}), nil
}

// beyond returns the keys of the stored values above v, or below it if it is an upper bound.
func (p *keyPart) beyond(ctx *sql.Context, v any, upper, inclusive bool) (partRange, error) {
	below, above, err := p.stored.Locate(ctx, v, p.prefix)
	if !inclusive && p.prefix == 0 && !p.stored.Loose() { // or others may share v's key
		below, above = above, below
	}
	if upper {
		return partRange{low: aboveNull, high: above}, err
	}
	return partRange{low: below, high: aboveAll}, err
}

// instants returns when the session's clocks first and last read v. It returns
// false if v needs no conversion, or is beyond every TIMESTAMP in every zone.
func (p *keyPart) instants(ctx *sql.Context, z *zone.Zone, v any) (first, last time.Time, shown, ok bool) {
	if !p.zoned || z == nil {
		return first, last, false, false
	}
	reading, ok := v.(time.Time)
	if !ok {
		v, _, _ = types.DatetimeMaxPrecision.Convert(ctx, v)
		reading, ok = v.(time.Time)
	}
	first, last, shown = z.Instants(reading)
	return first, last, shown, ok && reading.Year() >= 1969 && reading.Year() <= 2038
}

func (p *keyPart) points(env *expr.Env, z *zone.Zone, points []plan.Point, ranges int) (partSet, error) {
	set := make(partSet, 0, len(points))
	for _, point := range points {
		v, err := expr.EvalBoxed(env, point.Value)
		switch first, last, shown, zoned := p.instants(env.Ctx, z, v); {
		case err != nil:
		case v == nil && point.MatchesNull:
			set = append(set, onlyNull)
		case !zoned:
			set, err = p.equalTo(env.Ctx, set, v, ranges*len(points))
		case shown:
			set, _ = p.equalTo(env.Ctx, set, first, 1) // a time cannot fail
			set, _ = p.equalTo(env.Ctx, set, last, 1)
		}
		if err != nil {
			return nil, err
		}
	}
	return unite(set), nil
}

func (p *keyPart) bound(env *expr.Env, z *zone.Zone, b plan.Bound, upper bool) (partSet, error) {
	v, err := expr.EvalBoxed(env, b.Value)
	if err != nil || v == nil {
		return nil, err
	}
	first, last, shown, zoned := p.instants(env.Ctx, z, v)
	if zoned {
		v = first
	}
	if zoned && !shown { // the clocks skipped it, and so read later at that instant
		b.Inclusive = !upper
	}
	early, err := p.beyond(env.Ctx, v, upper, b.Inclusive)
	if !zoned || first.Equal(last) {
		return partSet{early}, err
	}
	// The clocks were set back, and passed the bound once before that and once after.
	late, _ := p.beyond(env.Ctx, last, upper, b.Inclusive)
	change, _, _ := p.stored.Locate(env.Ctx, z.NextChange(first), 0)
	if upper {
		late.low = change
	} else {
		early.high = change
	}
	return partSet{early, late}, err
}

func (p *keyPart) between(env *expr.Env, z *zone.Zone, r *plan.Range) (partSet, error) {
	set := notNull
	for side, bounds := range [...][]plan.Bound{r.Low, r.High} {
		for _, b := range bounds {
			within, err := p.bound(env, z, b, side == 1)
			if err != nil {
				return nil, err
			}
			set = set.intersect(within)
		}
	}
	return set, nil
}

// keyFilter has a set for each of an index's first keyParts, or nil for one that repeats another.
type keyFilter []partSet

func (f keyFilter) passes(parts []byte) bool {
	for _, set := range f {
		var encoded []byte
		encoded, parts = sortkey.Cut(parts)
		if set != nil && !set.contains(encoded) {
			return false
		}
	}
	return true
}

// filterOf evaluates a range, which is one among so many. It returns false if nothing can be in it.
func (ix *index) filterOf(env *expr.Env, r *plan.Range, among int) (f keyFilter, ok bool, err error) {
	z, wanted := ix.table.zone(env.Ctx), len(r.Equal)
	if r.IsBounded() {
		wanted++
	}
	f = make(keyFilter, 0, len(ix.keyParts))
	for range r.Skip {
		f = append(f, anyValue)
	}
	for given := 0; given < wanted; given++ {
		for ix.keyParts[len(f)].repeats >= 0 {
			f = append(f, nil)
		}
		var set partSet
		p := &ix.keyParts[len(f)]
		if array, ok := ix.kind.(multiValued); ok && given == array.at {
			set, err = p.elements(env, r.Equal[given][0])
		} else if given < len(r.Equal) {
			set, err = p.points(env, z, r.Equal[given], among)
		} else {
			set, err = p.between(env, z, r)
		}
		if err != nil || len(set) == 0 {
			return nil, false, err
		}
		f = append(f, set)
	}
	return f, true, nil
}

// indexSpan is one stretch of an index to read.
type indexSpan struct {
	kv.Span
	point bool // only the key at Start can be in it
	// A span that is aside holds only other spellings of a value in an outdated index. Such spans are
	// many, are nearly all empty, and are shared by values that have nothing to do with each other.
	aside bool
	// Unless it is exact, not all in the span is wanted: only what passes one of the filters.
	exact   bool
	filters []keyFilter
}

func (ix *index) wants(s *indexSpan, key []byte) bool {
	return s.exact || slices.ContainsFunc(s.filters, func(f keyFilter) bool { return f.passes(key[len(ix.prefix):]) })
}

// appendSpans appends spans that hold all the keys which pass f and begin with
// the parts in key. The cross product of those has so many members, and is to stay within a budget.
func (ix *index) appendSpans(spans []indexSpan, f keyFilter, key []byte, parts [][]byte, product, budget int) []indexSpan {
	at := len(parts)
	if at == len(f) {
		isNull := func(part []byte) bool { return bytes.Equal(part, belowNull) }
		if ix.planned.Unique && at == len(ix.parts) && !slices.ContainsFunc(parts, isNull) {
			return append(spans, indexSpan{Span: kv.Point(key), point: true, exact: true})
		}
		return append(spans, indexSpan{Span: kv.Prefix(key), exact: true})
	}
	set := f[at]
	if set == nil {
		set = partSet{{low: parts[ix.keyParts[at].repeats], single: true}}
	}
	if product > 1 && len(set) > 1 && product*len(set) > budget {
		return append(spans, indexSpan{Span: kv.Prefix(key)})
	}
	singles := 0 // only these are multiplied by the next part's ranges
	for _, r := range set {
		if r.single {
			singles++
		}
	}
	for _, r := range set {
		from, start := len(spans), slices.Concat(key, r.low)
		if r.single {
			spans = ix.appendSpans(spans, f, start, append(parts, r.low), product*singles, budget)
		} else {
			spans = append(spans, indexSpan{Span: kv.Span{Start: start, End: slices.Concat(key, r.high)}, exact: at+1 == len(f)})
		}
		for i := from; i < len(spans) && r.aside; i++ {
			spans[i].aside = true
		}
	}
	return spans
}

// isOnePrefix reports whether some ranges stand for just the keys that begin with one value of each of the first parts.
func (ix *index) isOnePrefix(ranges []plan.Range) bool {
	if len(ranges) != 1 || ix.coarse() {
		return false
	}
	r := &ranges[0]
	for i, points := range r.Equal {
		if i == len(ix.parts) || len(points) != 1 || points[0].MatchesNull || ix.keyParts[i].zoned {
			return false
		}
	}
	return len(r.Equal) > 0 && r.Skip == 0 && !r.IsBounded()
}

// prefixOf evaluates such a range. It returns false if no key can begin so.
func (ix *index) prefixOf(env *expr.Env, r *plan.Range) (key []byte, possible bool, _ error) {
	key = append(make([]byte, 0, len(ix.prefix)+10*len(r.Equal)), ix.prefix...)
	for i, points := range r.Equal {
		v, err := points[0].Value.Eval(env)
		if err != nil {
			return nil, false, err
		}
		if key, possible, err = ix.parts[i].appendEqualTo(env.Ctx, key, v, points[0].Value.Type()); !possible {
			return nil, false, err
		}
	}
	return key, true, nil
}

// spansOf evaluates ranges, and returns the stretches of the index that hold them, in order and apart.
func (ix *index) spansOf(env *expr.Env, ranges []plan.Range) (spans []indexSpan, err error) {
	if ix.isOnePrefix(ranges) && !ix.isOneKey(ranges) { // as for each outer row of most joins
		key, possible, err := ix.prefixOf(env, &ranges[0])
		if !possible {
			return nil, err
		}
		return []indexSpan{{Span: kv.Prefix(key), exact: true}}, nil
	}
	var parts [8][]byte
	for i := range ranges {
		f, ok, err := ix.filterOf(env, &ranges[i], len(ranges))
		if err != nil {
			return nil, err
		}
		if !ok {
			continue
		}
		from, filters := len(spans), []keyFilter{f}
		spans = ix.appendSpans(spans, f, ix.prefix, parts[:0], 1, max(maxProductSpans/len(ranges), 1))
		for j := from; j < len(spans); j++ {
			spans[j].filters = filters
		}
	}
	if len(ranges) > 1 {
		spans = mergeSpans(spans)
	}
	return spans, nil
}

func mergeSpans(spans []indexSpan) []indexSpan {
	slices.SortFunc(spans, func(a, b indexSpan) int { return bytes.Compare(a.Start, b.Start) })
	merged := spans[:0]
	for _, s := range spans {
		if len(merged) == 0 || !merged[len(merged)-1].Overlaps(s.Span) {
			merged = append(merged, s)
			continue
		}
		last := &merged[len(merged)-1]
		last.Span, last.point, last.aside = last.Hull(s.Span), last.point && s.point, last.aside && s.aside
		last.filters, last.exact = append(last.filters, s.filters...), last.exact && s.exact
	}
	return merged
}

// holds reports whether a read of the spans would come to a key.
func (ix *index) holds(spans []indexSpan, key []byte) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].EndsAfter(key) })
	return i < len(spans) && spans[i].Contains(key) && ix.wants(&spans[i], key)
}
