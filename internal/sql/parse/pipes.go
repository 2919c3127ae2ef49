package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// WithoutPipes returns a CREATE VIEW that says CONCAT where this one says || under PIPES_AS_CONCAT, as only release
// 0.1.0 allowed. Its columns have the same names. The result is nil if the calls would be nested too deeply.
func (s *Statement) WithoutPipes() *Statement {
	if s.origin&pipesAsConcat == 0 {
		return s
	}
	g := &grammar{text: s.Text, tokens: s.Tokens, concats: Edits{}}
	if _, err := g.firstStatement(s.origin); err != nil {
		return nil
	}
	edited, _ := parseOne(g.concats.Apply(s.Text), s.origin)
	return edited
}

// concatenation parses || and its right operand. The left one began at the token first.
func (g *grammar) concatenation(left sqlparser.Expr, first int) sqlparser.Expr {
	g.sink(1) // a call is two levels above its arguments
	pipes := g.advance()
	call := callOf("CONCAT", left, g.operation(ofConcat+1))
	whole := g.since(first)
	if g.concats != nil {
		g.concats[Extent{whole.Start, whole.Start}] += " CONCAT("
		g.concats[Extent{pipes.Start, pipes.End()}] = ","
		g.concats[Extent{whole.End, whole.End}] += ")"
	}
	return call
}

// keepName gives an alias to the selected expression that has just been parsed, whose text is to change.
func (g *grammar) keepName(name string) {
	const maxNameBytes = 255
	end := g.ahead(-1).End()
	g.concats[Extent{end, end}] += " AS " + backquote(strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")) + " "
}
