package kv

import (
	"bytes"
	"slices"
)

// Direction is the order of a scan.
type Direction int

// A Direction is also the sign that bytes.Compare gives a later key against an earlier one.
const (
	Ascending  Direction = 1
	Descending Direction = -1
)

// Iterator walks the keys of a span. Keys and values must not be modified, and
// stay valid for as long as the caller keeps them.
type Iterator interface {
	// Next moves to the next key. It returns false at the end, or on an error.
	Next() bool
	Key() []byte
	Value() Value
	// Err returns the error that ended the scan early, if any.
	Err() error
	// Close stops any reading ahead. It may be called more than once.
	Close()
}

// Batcher is an Iterator that can hand over many keys in one call, which spares each of them the layers of a scan.
type Batcher interface {
	// Following takes the keys after the current one, for as long as it has them at hand, dst has room and they come
	// before limit, if that is not nil. It appends them to dst, and moves to the last. None of them is a deletion.
	// It may be called only after Next has returned true, and it never waits or fails.
	Following(dst []Write, limit []byte) []Write
}

// Following is that of a Batcher. It returns dst as it is for any other Iterator.
func Following(it Iterator, dst []Write, limit []byte) []Write {
	if batcher, ok := it.(Batcher); ok {
		return batcher.Following(dst, limit)
	}
	return dst
}

// ScanFunc opens an iterator over a span.
type ScanFunc func(Span, Direction) Iterator

// Overlay scans one layer of changes over older data. The layer's writes, which
// may be deletions, come from newer; its clears hide all that older has there.
// Deletions are applied, not returned.
func Overlay(newer Iterator, clears []Span, older ScanFunc, span Span, dir Direction) Iterator {
	o := &overlay{dir: dir, newer: side{Iterator: newer, spent: true}, older: side{spent: true}}
	if span.Empty() || slices.ContainsFunc(clears, span.Overlaps) {
		o.older.Iterator = Concat(span.Subtract(clears), dir, older)
	} else {
		o.older.Iterator = older(span, dir)
	}
	return o
}

type overlay struct {
	dir          Direction
	newer, older side
	at           *side
}

// side advances lazily, so that a scan that stops early reads no page beyond its last key.
type side struct {
	Iterator
	write        Write // where it is, if it is valid
	spent, valid bool
	failed       bool
}

func (s *side) advance() {
	s.spent, s.valid = false, s.Next()
	if s.valid {
		s.write = Write{Key: s.Key(), Value: s.Value()}
	} else {
		s.failed = s.Err() != nil
	}
}

func (s *side) fill() (ok bool) {
	if s.spent {
		s.advance()
	}
	return !s.failed
}

func (o *overlay) Next() bool {
	for o.newer.fill() && o.older.fill() && (o.newer.valid || o.older.valid) {
		var order int
		switch {
		case !o.older.valid:
			order = -1
		case !o.newer.valid:
			order = 1
		default:
			order = bytes.Compare(o.newer.write.Key, o.older.write.Key) * int(o.dir)
		}
		o.newer.spent, o.older.spent = order <= 0, order >= 0
		o.at = &o.newer
		if order > 0 {
			o.at = &o.older
		}
		if o.at.write.Value.Exists() {
			return true
		}
	}
	return false
}

// Following implements Batcher, with the keys that one side has before the other side's next.
func (o *overlay) Following(dst []Write, limit []byte) []Write {
	other := &o.newer
	if o.at == other {
		other = &o.older
	}
	if other.spent {
		return dst
	}
	if other.valid && (limit == nil || bytes.Compare(other.write.Key, limit)*int(o.dir) < 0) {
		limit = other.write.Key
	}
	all := Following(o.at.Iterator, dst, limit)
	if len(all) > len(dst) {
		o.at.write = all[len(all)-1]
	}
	return all
}

func (o *overlay) Key() []byte  { return o.at.write.Key }
func (o *overlay) Value() Value { return o.at.write.Value }

func (o *overlay) Err() error {
	if err := o.newer.Err(); err != nil {
		return err
	}
	return o.older.Err()
}

func (o *overlay) Close() {
	o.newer.Close()
	o.older.Close()
}

// Concat scans several spans, one after another. They are in key order, and it may reverse the slice.
func Concat(parts []Span, dir Direction, scan ScanFunc) Iterator {
	if dir == Descending {
		slices.Reverse(parts)
	}
	return &concat{parts: parts, dir: dir, scan: scan}
}

type concat struct {
	Iterator // over the current part; nil before the first
	parts    []Span
	dir      Direction
	scan     ScanFunc
}

func (c *concat) Next() bool {
	for c.Iterator == nil || !c.Iterator.Next() {
		if len(c.parts) == 0 || c.Err() != nil {
			return false
		}
		c.Close()
		c.Iterator, c.parts = c.scan(c.parts[0], c.dir), c.parts[1:]
	}
	return true
}

// Following implements Batcher.
func (c *concat) Following(dst []Write, limit []byte) []Write {
	return Following(c.Iterator, dst, limit)
}

func (c *concat) Err() error {
	if c.Iterator == nil {
		return nil
	}
	return c.Iterator.Err()
}

func (c *concat) Close() {
	if c.Iterator != nil {
		c.Iterator.Close()
	}
}

// Failed returns an iterator that yields nothing but err.
func Failed(err error) Iterator { return failed{err} }

type failed struct{ err error }

func (failed) Next() bool   { return false }
func (failed) Key() []byte  { return nil }
func (failed) Value() Value { return nil }
func (f failed) Err() error { return f.err }
func (failed) Close()       {}
