package parse

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"strings"
)

// MaxShapeBytes is the length at which a shape is cut short.
const MaxShapeBytes = 1000

const (
	listMark      = "(...)"
	longListBytes = 200

	cutMark     = "..."
	digestMark  = " #"
	digestBytes = 8 // of hexadecimal
	// maxHashedBytes bounds the memory that a fingerprint takes to make, which nothing counts.
	maxHashedBytes   = 256 << 10
	maxRedactedBytes = 64 << 10
)

// Shape returns the statement's text with no literals and no comments, in one spelling, and with its
// lists of values collapsed. So calls that differ only in their data have the same shape, and it
// holds none of that data. It is computed once for a statement that is cached.
func (s *Statement) Shape() string {
	fingerprint := s.Fingerprint()
	if at := len(fingerprint) - digestBytes; at > 0 && strings.HasSuffix(fingerprint[:at], cutMark+digestMark) {
		return fingerprint[:at-len(digestMark)]
	}
	return fingerprint
}

// Fingerprint is Shape, followed by a hash of the whole if that was cut short. So it tells apart statements that only begin alike.
func (s *Statement) Fingerprint() string {
	if s.shape != nil && s.shape.Load() != nil {
		return *s.shape.Load()
	}
	text := s.Text
	switch {
	case s.Kind == Control && strings.EqualFold(s.Text, "commit"): // which is never cached
		return "commit"
	case s.Rows != nil:
		text = strings.TrimSuffix(s.Text, s.Rows.text) + "(?)"
	}
	whole := s.render(text, false, maxHashedBytes)
	shape := cutShort(whole, MaxShapeBytes)
	if len(whole) > MaxShapeBytes {
		shape += fmt.Sprintf("%s%08x", digestMark, crc32.ChecksumIEEE(whole))
	}
	if s.shape != nil {
		s.shape.Store(&shape)
	}
	return shape
}

// Redacted is Shape for a log of who did what. It keeps the case of names, and is far slower to cut a list of them short.
func (s *Statement) Redacted() string {
	return cutShort(s.render(s.Text, true, maxRedactedBytes), maxRedactedBytes)
}

func cutShort(shape []byte, limit int) string {
	if len(shape) > limit {
		return strings.ToValidUTF8(string(shape[:limit]), "?") + cutMark
	}
	return strings.ToValidUTF8(string(shape), "?")
}

// render stops once it has more than limit bytes.
func (s *Statement) render(text string, keepsCase bool, limit int) []byte {
	l, w := newLexer(text, s.origin.options()), shapeWriter{keepsCase: keepsCase}
	// In a statement on accounts, whatever follows IDENTIFIED or PASSWORD may be a password, however it is quoted, up to the next account or clause.
	secret := false
	for t, ok := l.next(); ok && len(w.out) <= limit; t, ok = l.next() {
		isLiteral := t.Kind == String || t.Kind == Number || t.Kind == Bytes || t.Kind == Unclosed || t.Is("?")
		switch {
		case s.Kind == Account && secret && !t.Is(",", "default", "require", "account", "retain", "discard"):
			continue
		case s.Kind == Account && t.Is("identified", "password"):
			w.write(t)
			w.write(Token{Text: "...", Kind: Word})
			secret = true
			continue
		case s.Kind == Account && t.Kind == String: // the name of an account
			w.write(t)
		case isLiteral, w.previous.Is("savepoint"): // frameworks give each savepoint a new name
			w.writeLiteral(t)
		default:
			w.write(t)
		}
		secret = false
	}
	return w.out
}

// shapeWriter spells tokens in one way.
type shapeWriter struct {
	out       []byte
	keepsCase bool
	previous  Token
	signAt    int     // where previous begins in out, if it is a sign and not an operator; otherwise zero
	groups    []group // the open parentheses
	last      group   // the latest to have closed
}

// group is a part of out that is in parentheses.
type group struct {
	start, end int
	isList     bool  // it follows IN or VALUES, or another such list
	constant   bool  // it has nothing but literals so far
	sibling    []int // the extent of the list that it follows, if it does
}

func (w *shapeWriter) writeLiteral(t Token) {
	if w.signAt > 0 {
		w.out = append(w.out[:w.signAt], '?')
		w.previous, w.signAt = Token{Text: "?", Start: t.Start, Kind: Symbol}, 0
		return
	}
	w.write(Token{Text: "?", Start: t.Start, Kind: Symbol})
}

func (w *shapeWriter) write(t Token) {
	// A long list is collapsed as it is read, or it would reach MaxShapeBytes before its end.
	if g := w.innermost(); g != nil && g.isList && g.constant && t.Is(",") && len(w.out)-g.start > longListBytes {
		w.out = append(w.out[:g.start], "(..."...)
	}
	if w.needsSpace(t) {
		w.out = append(w.out, ' ')
	}
	start := len(w.out)
	if t.Kind == Word && !w.keepsCase {
		w.out = append(w.out, strings.ToLower(t.Text)...)
	} else {
		w.out = append(w.out, t.Text...)
	}
	w.signAt = 0
	if t.Is("-", "+") && (w.previous.Kind == Symbol && !w.previous.Is(")", "?") || w.previous.Is("select", "and", "or", "between", "then", "else", "when")) {
		w.signAt = start
	}
	switch g := w.innermost(); {
	case t.Is("("):
		w.open(start)
	case t.Is(")") && g != nil:
		w.close()
	case g != nil && !t.Is("?", ",", "-", "+", "null", "true", "false", "default"):
		g.constant = false
	}
	w.previous = t
}

func (w *shapeWriter) needsSpace(t Token) bool {
	switch {
	case len(w.out) == 0, t.Is(",", ")", "."), w.previous.Is("(", "."):
		return false
	case t.Is("(") && !w.previous.Is("in", "values", "value") && w.previous.Kind <= Name, t.Kind == AtName && w.previous.Kind <= String:
		return w.previous.End() != t.Start // a function's arguments, or an account's host
	}
	return true
}

func (w *shapeWriter) innermost() *group {
	if len(w.groups) == 0 {
		return nil
	}
	return &w.groups[len(w.groups)-1]
}

func (w *shapeWriter) open(start int) {
	g := group{start: start, constant: true, isList: w.previous.Is("in", "values", "value")}
	if w.previous.Is(",") && w.last.isList && w.last.end+len(", ") == start {
		g.isList, g.sibling = true, []int{w.last.start, w.last.end}
	}
	if outer := w.innermost(); outer != nil && outer.isList && outer.start+1 == start { // IN ((1, 2), (3, 4))
		g.isList = true
	}
	if outer := w.innermost(); outer != nil {
		outer.constant = false
	}
	w.groups = append(w.groups, g)
}

// close collapses a list of literals, and drops a row that is like the one before it.
func (w *shapeWriter) close() {
	g := *w.innermost()
	w.groups = w.groups[:len(w.groups)-1]
	if g.isList && g.constant {
		w.out = append(w.out[:g.start], listMark...)
	}
	if g.sibling != nil && bytes.Equal(w.out[g.sibling[0]:g.sibling[1]], w.out[g.start:]) {
		w.out, g.start = w.out[:g.sibling[1]], g.sibling[0]
	}
	g.end = len(w.out)
	w.last = g
}
