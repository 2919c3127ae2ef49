package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The parser and the binder recurse over the syntax tree, and Go cannot recover from a
// stack overflow: one long 1+1+1+... would end the process. So depth is checked twice,
// coarsely before the parser and exactly before the binder, whose frames are much larger.
const (
	maxTokenDepth = 500_000
	maxTreeDepth  = 10_000
)

var errTooDeep = sqlerr.TooDeep.New("the statement is nested too deeply")

// depthGauge bounds the depth of a tree by counting, at each open level of parentheses, the
// tokens since the last comma, and the set operations, which nest across commas.
type depthGauge struct {
	depth int
	at    depthLevel
	outer []depthLevel
}

type depthLevel struct{ floor, deepest int }

// add reports whether the statement is still shallow enough.
func (g *depthGauge) add(t *Token) bool {
	const shortestDeep = maxTokenDepth / 100 // what comes before this offset is too little to matter
	if t.Start < shortestDeep {
		return true
	}
	g.depth++
	switch {
	case t.Is("("):
		g.outer, g.at = append(g.outer, g.at), depthLevel{floor: g.depth}
	case t.Is(")") && len(g.outer) > 0:
		last := len(g.outer) - 1
		g.depth, g.at, g.outer = max(g.depth, g.at.deepest), g.outer[last], g.outer[:last]
	case t.Is(",", ";"):
		g.at.deepest, g.depth = max(g.at.deepest, g.depth), g.at.floor
	case t.Is("union", "intersect", "except"):
		g.at.floor++
	}
	return g.depth <= maxTokenDepth
}

// tokenBytes is about what a token comes to in a draft, a syntax tree and its plan.
const tokenBytes = 240

// TreeBytes estimates the memory that parsing and planning the first statement of text
// takes, beyond a few copies of the text. Only a long text is worth counting the tokens of.
func TreeBytes(text string, options sqlparser.ParserOptions) (bytes int64) {
	const worthCounting = 8 << 10
	if len(text) < worthCounting {
		return int64(len(text)) * tokenBytes / 4
	}
	var depth depthGauge
	compound := false // it may have semicolons inside
	// It must see the tokens that tokenize will, and at the same offsets.
	l := newLexer(strings.TrimLeft(text, separators), options)
	for t, ok := l.next(); ok; t, ok = l.next() {
		if t.Is(";") && bytes == 0 {
			continue
		}
		compound = compound || t.Is("create", "alter")
		if t.Is(";") && !compound {
			break
		} else if !depth.add(&t) {
			return bytes / 8 // it will never reach the parser
		}
		bytes += tokenBytes
	}
	return bytes
}

// Bytes estimates the memory that keeping a prepared statement takes. s may be nil.
func (s *Statement) Bytes() int64 {
	if s == nil {
		return 0
	}
	return int64(2*len(s.Text) + tokenBytes/2*s.tokens)
}
