package storage

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/sortkey"
)

// interval holds the encoded values of one part from low up to but not including high.
type interval struct {
	low, high []byte
	single    bool // low is a value, and the only one inside
}

func (in interval) empty() bool { return bytes.Compare(in.low, in.high) >= 0 }

func (in interval) contains(encoded []byte) bool {
	return bytes.Compare(in.low, encoded) <= 0 && bytes.Compare(encoded, in.high) < 0
}

var everything = interval{low: []byte(sortkey.BelowNull), high: []byte(sortkey.AboveAll)}

func (in interval) everything() bool {
	return bytes.Equal(in.low, everything.low) && bytes.Equal(in.high, everything.high)
}

// box is an interval for each of an index's first parts. The intervals are of
// whole values, even where the index holds only their prefixes.
type box []interval

// probe is one stretch of an index to read.
type probe struct {
	kv.Span
	point bool // only the key at Start can be in it

	// If there are boxes, then not all in the span is wanted: only what is in one of them.
	boxes []box
}

// interval encodes the range between two of go-mysql-server's cuts. For the
// stored keys of a coarse index, it is widened to all that begin like one in the range.
func (p part) interval(ctx *sql.Context, r sql.MySQLRangeColumnExpr, asStored bool) (in interval, err error) {
	keys, prefix := p.Codec, 0
	if asStored {
		keys, prefix = p.stored, p.prefix
	}
	widen := prefix > 0 || keys.Loose()
	locate := func(cut sql.MySQLRangeCut) (below, above []byte) {
		if err == nil {
			below, above, err = keys.Locate(ctx, sql.GetMySQLRangeCutKey(cut), prefix)
		}
		return below, above
	}
	var afterLow []byte
	switch r.LowerBound.(type) {
	case sql.BelowNull:
		in.low, afterLow = everything.low, []byte(sortkey.AboveNull)
	case sql.AboveNull:
		in.low = []byte(sortkey.AboveNull)
	case sql.Below:
		in.low, afterLow = locate(r.LowerBound)
	case sql.Above:
		if below, above := locate(r.LowerBound); widen {
			in.low = below
		} else {
			in.low = above
		}
	default:
		in.low = everything.high
	}
	switch r.UpperBound.(type) {
	case sql.BelowNull:
		in.high = everything.low
	case sql.AboveNull:
		in.high = []byte(sortkey.AboveNull)
	case sql.Below:
		if below, above := locate(r.UpperBound); widen {
			in.high = above
		} else {
			in.high = below
		}
	case sql.Above:
		_, in.high = locate(r.UpperBound)
	default:
		in.high = everything.high
	}
	in.single = bytes.Equal(in.high, afterLow) && !keys.Loose()
	return in, err
}

// boxOf returns nil if nothing can be in r.
func (ix *index) boxOf(ctx *sql.Context, r sql.MySQLRange, asStored bool) (box, error) {
	b := make(box, min(len(r), len(ix.parts)))
	for i := range b {
		var err error
		if b[i], err = ix.parts[i].interval(ctx, r[i], asStored); err != nil || b[i].empty() {
			return nil, err
		}
	}
	return b, nil
}

// probeOf returns the least span around b: its leading single values, then one interval.
func (ix *index) probeOf(b box) (p probe, exact bool) {
	key, hasNull := append(make([]byte, 0, len(ix.prefix)+10*len(b)), ix.prefix...), false
	for i, in := range b {
		if !in.single {
			p.Span = kv.Span{Start: slices.Concat(key, in.low), End: append(key, in.high...)}
			return p, !slices.ContainsFunc(b[i+1:], func(in interval) bool { return !in.everything() })
		}
		key, hasNull = append(key, in.low...), hasNull || string(in.low) == sortkey.BelowNull
	}
	return probe{Span: kv.Prefix(key), point: ix.def.Unique && len(b) == len(ix.parts) && !hasNull}, true
}

// probes returns the stretches of the index that hold the ranges, in order and apart.
func (ix *index) probes(ctx *sql.Context, ranges sql.MySQLRangeCollection) ([]probe, error) {
	probes, allExact := make([]probe, 0, len(ranges)), !ix.coarse()
	for _, r := range ranges {
		b, err := ix.boxOf(ctx, r, false)
		stored := b
		if b != nil && ix.coarse() {
			stored, err = ix.boxOf(ctx, r, true)
		}
		if err != nil {
			return nil, err
		} else if b == nil {
			continue
		}
		p, exact := ix.probeOf(stored)
		p.boxes, allExact = []box{b}, allExact && exact
		probes = append(probes, p)
	}
	probes = mergeProbes(probes)
	if allExact {
		for i := range probes {
			probes[i].boxes = nil
		}
	}
	return probes, nil
}

func mergeProbes(probes []probe) []probe {
	slices.SortFunc(probes, func(a, b probe) int { return bytes.Compare(a.Start, b.Start) })
	merged := probes[:0]
	for _, p := range probes {
		if len(merged) == 0 || !merged[len(merged)-1].Overlaps(p.Span) {
			merged = append(merged, p)
			continue
		}
		last := &merged[len(merged)-1]
		last.point, last.boxes = last.point && p.point, append(last.boxes, p.boxes...)
		if bytes.Compare(p.End, last.End) > 0 {
			last.End = p.End
		}
	}
	return merged
}

// wants reports whether a key's parts are in one of the probe's boxes.
func (p *probe) wants(parts []byte) bool {
	return p.boxes == nil || slices.ContainsFunc(p.boxes, func(b box) bool {
		rest := parts
		for _, in := range b {
			var encoded []byte
			if encoded, rest = sortkey.Cut(rest); !in.contains(encoded) {
				return false
			}
		}
		return true
	})
}
