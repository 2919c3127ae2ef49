package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The parser and the binder recurse over the syntax tree, and Go cannot recover from a
// stack overflow: one long 1+1+1+... would end the process. So depth is checked twice,
// coarsely as the tokens are read, so that they need not all be kept, and exactly as the tree is built.
const (
	maxTokenDepth = 500_000
	maxTreeDepth  = 10_000
	maxQueryDepth = 200

	// maxOperandDepth is far below maxTreeDepth because the optimiser looks at an operand once for each operator
	// above it, and KILL takes effect only between its passes. A chain of AND or of OR is one operator.
	maxOperandDepth = 1000

	operandLevels = maxTreeDepth/maxOperandDepth - 1 // what parentheses count for, where only the tree has them
	blockLevels   = maxTreeDepth / 100               // and what a BEGIN does
)

var errTooDeep = sqlerr.TooDeep.New("the statement is nested too deeply")

// nesting measures a tree as it is built.
type nesting struct {
	depth   int // of the node that is being parsed
	deepest int // of any node under that one, so far
	queries int // that are open, in parentheses
}

// descend begins a node that is so many levels down. Its result is for ascend.
func (n *nesting) descend(levels int) (outer nesting) {
	outer = *n
	n.depth, n.deepest = n.depth+levels, n.depth
	n.sink(levels)
	return outer
}

func (n *nesting) ascend(outer nesting) {
	n.depth, n.deepest = outer.depth, max(n.deepest, outer.deepest)
}

// sink notes that all since descend has become an operand of a new node, as a+b does in a+b+c.
func (n *nesting) sink(levels int) {
	n.deepest += levels
	if n.deepest > maxTreeDepth+1 { // and a leaf
		sqlerr.Abort(errTooDeep)
	}
}

// checkOperandDepth counts the parentheses that are inside one another, without those that only group AND and OR.
func (g *grammar) checkOperandDepth() {
	if g.deepest < maxQueryDepth {
		return
	}
	onlyGroups := func(open int) bool {
		return g.at(open-1).Is("(", "and", "or") && g.at(g.closing(open)+1).Is(")", "and", "or")
	}
	depth := 0
	for i, t := range g.tokens {
		if t.Is("(") && !onlyGroups(i) {
			depth++
		} else if t.Is(")") && t.partner >= 0 && !onlyGroups(int(t.partner)) {
			depth--
		}
		if depth > maxOperandDepth {
			sqlerr.Abort(errTooDeep)
		}
	}
}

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
	switch sign := t.sign(); {
	case sign == '(':
		g.outer, g.at = append(g.outer, g.at), depthLevel{floor: g.depth}
	case sign == ')' && len(g.outer) > 0:
		last := len(g.outer) - 1
		g.depth, g.at, g.outer = max(g.depth, g.at.deepest), g.outer[last], g.outer[:last]
	case sign == ',', sign == ';':
		g.at.deepest, g.depth = max(g.at.deepest, g.depth), g.at.floor
	case t.Kind == Word && t.Is("union", "intersect", "except"):
		g.at.floor++
	}
	return g.depth <= maxTokenDepth
}

// tokenBytes is about what a token comes to with its part of a syntax tree and of a plan.
const tokenBytes = 240

// SmallTreeBytes is the most that TreeBytes gives for a text of 1 KiB, or for one of few tokens with long comments.
const SmallTreeBytes = 256 * tokenBytes

// TreeBytes estimates the memory that parsing and planning the first statement of text
// takes, beyond a few copies of the text. Only a long text is worth counting the tokens of.
func TreeBytes(text string, options sqlparser.ParserOptions) (bytes int64) {
	const worthCounting = 8 << 10
	if guess := int64(len(text)) * tokenBytes / 4; guess <= SmallTreeBytes || len(text) < worthCounting && !strings.Contains(text, "/*") {
		return guess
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
