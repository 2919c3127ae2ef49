// Package kv defines the data that the engine stores: ordered keys, values
// that may point to blobs, and the batch of changes that one commit makes.
package kv

import (
	"bytes"
	"slices"
)

// Span is the keys from Start up to but not including End. An empty End means
// that there is no upper bound, so the zero Span is every key.
type Span struct {
	Start, End []byte
}

// Prefix returns the span of keys that begin with prefix.
func Prefix(prefix []byte) Span { return Span{Start: prefix, End: PrefixEnd(prefix)} }

// PrefixEnd returns the first key after all that begin with prefix, or nil if
// there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

// Successor returns the first key after key.
func Successor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// SharedBytes returns the length of the prefix that two keys share.
func SharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// EndsAfter reports whether key is below the span's upper bound.
func (s Span) EndsAfter(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool { return bytes.Compare(key, s.Start) >= 0 && s.EndsAfter(key) }

// Empty reports whether no key is in the span.
func (s Span) Empty() bool { return !s.EndsAfter(s.Start) }

// Overlaps reports whether some key is in both spans.
func (s Span) Overlaps(o Span) bool {
	return s.EndsAfter(o.Start) && o.EndsAfter(s.Start) && !s.Empty() && !o.Empty()
}

// Subtract returns the parts of s that are in none of the holes, in key order.
func (s Span) Subtract(holes []Span) []Span {
	if s.Empty() {
		return nil
	}
	for i, hole := range holes {
		if !s.Overlaps(hole) {
			continue
		}
		var parts []Span
		if bytes.Compare(s.Start, hole.Start) < 0 {
			parts = Span{s.Start, hole.Start}.Subtract(holes[i+1:])
		}
		if len(hole.End) > 0 {
			parts = append(parts, Span{hole.End, s.End}.Subtract(holes[i+1:])...)
		}
		return parts
	}
	return []Span{s}
}

// Union returns the keys of spans as spans that are in order and apart from each other. It reuses the slice.
func Union(spans []Span) []Span {
	spans = slices.DeleteFunc(spans, Span.Empty)
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	union := spans[:0]
	for _, span := range spans {
		if last := len(union) - 1; last >= 0 && union[last].Touches(span) {
			union[last] = union[last].Hull(span)
		} else {
			union = append(union, span)
		}
	}
	return union
}

// Clone returns a span that shares no memory with s.
func (s Span) Clone() Span {
	if len(s.Start) == 0 || len(s.End) == 0 {
		return Span{bytes.Clone(s.Start), bytes.Clone(s.End)}
	}
	both, n := slices.Concat(s.Start, s.End), len(s.Start)
	return Span{both[:n:n], slices.Clip(both[n:])}
}

// Point returns the span that holds key alone. It shares no memory with key.
func Point(key []byte) Span {
	point, _ := PointIn(make([]byte, len(key)+1), key)
	return point
}

// PointIn is Point in the first bytes of room, which must be longer than key. It returns the rest.
func PointIn(room, key []byte) (_ Span, rest []byte) {
	n := copy(room, key)
	room[n] = 0
	return Span{Start: room[:n:n], End: room[: n+1 : n+1]}, room[n+1:]
}

// IsPoint reports whether Start is the only key in the span.
func (s Span) IsPoint() bool {
	n := len(s.Start)
	return len(s.End) == n+1 && s.End[n] == 0 && bytes.Equal(s.Start, s.End[:n])
}

// CompareEnds orders two upper bounds, of which an empty one is the highest.
func CompareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// Covers reports whether o lies within s.
func (s Span) Covers(o Span) bool {
	return bytes.Compare(s.Start, o.Start) <= 0 && CompareEnds(o.End, s.End) <= 0
}

// Touches reports whether the spans overlap or adjoin, so that their Hull adds no key.
func (s Span) Touches(o Span) bool {
	return (s.EndsAfter(o.Start) || bytes.Equal(s.End, o.Start)) && (o.EndsAfter(s.Start) || bytes.Equal(o.End, s.Start))
}

// Hull returns the least span that covers both.
func (s Span) Hull(o Span) Span {
	if bytes.Compare(o.Start, s.Start) < 0 {
		s.Start = o.Start
	}
	if CompareEnds(o.End, s.End) > 0 {
		s.End = o.End
	}
	return s
}

// Intersect returns the keys that are in both spans. It is Empty if they do not overlap.
func (s Span) Intersect(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if CompareEnds(o.End, s.End) < 0 {
		s.End = o.End
	}
	return s
}
