// Package document searches, changes and compares JSON documents as MySQL does.
// A document is what encoding/json decodes into an any, except that its numbers
// may be of any of Go's types, or decimals. Documents share their parts, so
// none is ever changed in place.
package document

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A path is bounded because following it cannot be interrupted. MySQL's
// documents are at most 100 deep, and their keys under 64 KiB.
const (
	maxLegs      = 256
	maxPathBytes = 128 << 10
)

// Path is a parsed JSON path. The empty one is $.
type Path []leg

type leg struct {
	kind     legKind
	name     string // of a member
	from, to index  // of cells, both included
	ofArray  bool   // a value that is no array has no cells
}

type legKind int

const (
	member      legKind = iota // .name
	cell                       // [1]
	cellRange                  // [1 to last]
	allCells                   // [*]
	allMembers                 // .*
	descendants                // **
)

type index struct {
	n       int
	fromEnd bool
}

// in returns the position in an array of that length. It may be outside it.
func (i index) in(length int) int {
	if i.fromEnd {
		return length - 1 - i.n
	}
	return i.n
}

// Plural reports whether the path could find more than one value.
func (p Path) Plural() bool {
	return slices.ContainsFunc(p, func(l leg) bool { return l.kind != member && l.kind != cell })
}

// ParsePath reads MySQL's syntax for a path.
func ParsePath(text string) (Path, error) {
	if len(text) > maxPathBytes {
		return nil, sqlerr.TooDeep.New("A JSON path may have at most %d bytes", maxPathBytes)
	}
	var path Path
	s := scanner{text}
	ok := s.take("$")
	for ok && s.more() {
		if len(path) == maxLegs {
			return nil, sqlerr.TooDeep.New("A JSON path may have at most %d steps", maxLegs)
		}
		var l leg
		l, ok = s.leg()
		path = append(path, l)
	}
	if !ok {
		return nil, sqlerr.BadPath.New("Invalid JSON path expression. The error is around character position %d.", len(text)-len(s.rest))
	}
	return path, nil
}

type scanner struct{ rest string }

const spaces = " \t\r\n"

func (s *scanner) more() bool {
	s.rest = strings.TrimLeft(s.rest, spaces)
	return s.rest != ""
}

func (s *scanner) take(token string) (found bool) {
	s.rest, found = strings.CutPrefix(strings.TrimLeft(s.rest, spaces), token)
	return found
}

func (s *scanner) leg() (l leg, ok bool) {
	switch {
	case s.take("**"):
		return leg{kind: descendants}, s.more() && s.rest[0] != '*'
	case s.take("["):
		l, ok = s.cells()
		return l, ok && s.take("]")
	case !s.take("."):
		return l, false
	case s.take("*"):
		return leg{kind: allMembers}, true
	}
	l.name, ok = s.name()
	return l, ok
}

func (s *scanner) cells() (l leg, ok bool) {
	if s.take("*") {
		return leg{kind: allCells}, true
	}
	if l.from, ok = s.index(); !ok || !s.take("to") {
		return leg{kind: cell, from: l.from, to: l.from}, ok
	}
	l.kind = cellRange
	l.to, ok = s.index()
	return l, ok && (l.from.fromEnd != l.to.fromEnd || l.from.in(0) <= l.to.in(0))
}

func (s *scanner) index() (i index, ok bool) {
	if i.fromEnd = s.take("last"); i.fromEnd && !s.take("-") {
		return i, true
	}
	s.more()
	after := strings.TrimLeft(s.rest, "0123456789")
	n, err := strconv.ParseUint(s.rest[:len(s.rest)-len(after)], 10, 32)
	s.rest, i.n = after, int(n)
	return i, err == nil
}

func (s *scanner) name() (name string, ok bool) {
	if strings.HasPrefix(s.rest, `"`) {
		decoder := json.NewDecoder(strings.NewReader(s.rest))
		err := decoder.Decode(&name)
		s.rest = s.rest[decoder.InputOffset():]
		return name, err == nil
	}
	end := strings.IndexAny(s.rest, spaces+".[*")
	if end < 0 {
		end = len(s.rest)
	}
	name, s.rest = s.rest[:end], s.rest[end:]
	return name, isIdentifier(name)
}

// isIdentifier reports whether a name needs no quotes, by ECMAScript's rule.
func isIdentifier(name string) bool {
	for i, r := range name {
		if !unicode.IsLetter(r) && r != '$' && r != '_' && (i == 0 || !unicode.In(r, unicode.Nd, unicode.M, unicode.Pc)) {
			return false
		}
	}
	return name != ""
}
