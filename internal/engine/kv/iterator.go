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

// ScanFunc opens an iterator over a span.
type ScanFunc func(Span, Direction) Iterator

// Overlay scans one layer of changes over older data. The layer's writes, which
// may be deletions, come from newer; its clears hide all that older has there.
// Deletions are applied, not returned.
func Overlay(newer Iterator, clears []Span, older ScanFunc, span Span, dir Direction) Iterator {
	return &overlay{
		dir:   dir,
		newer: side{Iterator: newer, spent: true},
		older: side{Iterator: Concat(span.Subtract(clears), dir, older), spent: true},
	}
}

type overlay struct {
	dir          Direction
	newer, older side
	at           *side
}

// side advances lazily, so that a scan that stops early reads no page beyond its last key.
type side struct {
	Iterator
	spent, valid bool
}

func (s *side) fill() (ok bool) {
	if s.spent {
		s.spent, s.valid = false, s.Next()
	}
	return s.valid || s.Err() == nil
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
			order = bytes.Compare(o.newer.Key(), o.older.Key()) * int(o.dir)
		}
		o.newer.spent, o.older.spent = order <= 0, order >= 0
		o.at = &o.newer
		if order > 0 {
			o.at = &o.older
		}
		if o.at.Value().Exists() {
			return true
		}
	}
	return false
}

func (o *overlay) Key() []byte  { return o.at.Key() }
func (o *overlay) Value() Value { return o.at.Value() }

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
