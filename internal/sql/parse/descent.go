package parse

import (
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// grammar parses a statement by recursive descent. This file has its means of reading tokens, and grammar*.go have the rules.
//
// It never backtracks, so its time is in proportion to the text, which matters since KILL cannot stop it. Where the
// next few tokens do not decide, it looks past a pair of parentheses, which tokenize has matched.
// A rule fails by panicking with an error, which firstStatement recovers.
//
// Stored views, routines and expressions are parsed anew by every release. So a text that has ever parsed
// must go on parsing, to the same meaning, even where MySQL would refuse it. testdata/trees.txt records such texts.
type grammar struct {
	text   string
	tokens []Token
	next   int

	statement    *Statement // learns what the tree does not say
	clauses      []Clause   // of a Definition
	placeholders int
	inRoutine    bool // it is Nested
	nesting

	concats Edits // if not nil, is told how to say CONCAT for each ||
}

// at returns a token that is nothing at all beyond either end.
func (g *grammar) at(i int) Token {
	if i < 0 || i >= len(g.tokens) {
		return Token{Kind: Unclosed, partner: -1}
	}
	return g.tokens[i]
}

func (g *grammar) peek() Token { return g.at(g.next) }

// ahead returns the token that is so many after the next.
func (g *grammar) ahead(n int) Token { return g.at(g.next + n) }

// advance takes the next token, whatever it is.
func (g *grammar) advance() Token {
	g.next++
	return g.at(g.next - 1)
}

// keyword is that of the next token.
func (g *grammar) keyword() string {
	if g.next >= len(g.tokens) {
		return ""
	}
	return g.tokens[g.next].keyword()
}

func (g *grammar) endsAt(i int) bool { return i >= len(g.tokens) || g.tokens[i].sign() == ';' }

func (g *grammar) atEnd() bool { return g.endsAt(g.next) }

// skipTo passes over tokens, up to one of some words or the end of the statement.
func (g *grammar) skipTo(words ...string) {
	for !g.atEnd() && !g.peek().Is(words...) {
		g.next++
	}
}

// closing returns the parenthesis that matches the one at i, or -1 if there is none at i.
func (g *grammar) closing(i int) int {
	if !g.at(i).Is("(") {
		return -1
	}
	return int(g.tokens[i].partner)
}

// since returns the extent of the tokens that have been taken, from one on.
func (g *grammar) since(first int) Extent {
	return Extent{g.tokens[first].Start, g.tokens[g.next-1].End()}
}

func (g *grammar) textSince(first int) string {
	e := g.since(first)
	return g.text[e.Start:e.End]
}

// match returns how many of some keywords or symbols, which are separated by spaces, come next.
func (g *grammar) match(words string) (n int, all bool) {
	for ; g.next+n < len(g.tokens); n++ {
		t := &g.tokens[g.next+n]
		length := len(t.Text)
		if length > len(words) || length < len(words) && words[length] != ' ' || !t.Is(words[:length]) {
			break
		} else if length == len(words) {
			return n + 1, true
		}
		words = words[length+1:]
	}
	return n, false
}

// sees reports whether some keywords or symbols, which are separated by spaces, come next.
func (g *grammar) sees(words string) bool {
	_, all := g.match(words)
	return all
}

// take passes them, if they do.
func (g *grammar) take(words string) bool {
	n, all := g.match(words)
	if all {
		g.next += n
	}
	return all
}

// takeOne returns the first of the choices that it can take, or "".
func (g *grammar) takeOne(choices ...string) string {
	if i := slices.IndexFunc(choices, g.take); i >= 0 {
		return choices[i]
	}
	return ""
}

// expect is takeOne, but fails at the first token that fits no choice.
func (g *grammar) expect(choices ...string) string {
	taken := g.takeOne(choices...)
	if taken == "" {
		longest := 0
		for _, choice := range choices {
			n, _ := g.match(choice)
			longest = max(longest, n)
		}
		g.next += longest
		g.fail()
	}
	return taken
}

// A phrase is some keywords, and what they stand for.
type phrase[T any] struct {
	words   string
	meaning T
}

// takePhrase takes the first of the phrases that comes next.
func takePhrase[T any](g *grammar, phrases []phrase[T]) (meaning T, ok bool) {
	for _, p := range phrases {
		if g.take(p.words) {
			return p.meaning, true
		}
	}
	return meaning, false
}

func expectPhrase[T any](g *grammar, phrases []phrase[T]) T {
	meaning, ok := takePhrase(g, phrases)
	g.require(ok)
	return meaning
}

// token takes a token of one of the given kinds, and returns its value.
func (g *grammar) token(kinds ...TokenKind) string {
	g.require(slices.Contains(kinds, g.peek().Kind))
	return g.advance().Value()
}

// spelling takes one of some words, and returns it as it is written.
func (g *grammar) spelling(words ...string) string {
	g.require(g.peek().Is(words...))
	return g.advance().Text
}

// separated parses items with commas between them.
func separated[T any](g *grammar, item func() T) []T {
	var few [8]T
	items := append(few[:0], item())
	for g.take(",") {
		items = append(items, item())
	}
	return append([]T(nil), items...)
}

// enclosed is separated, in parentheses.
func enclosed[T any](g *grammar, item func() T) []T {
	g.expect("(")
	items := separated(g, item)
	g.expect(")")
	return items
}

func (g *grammar) require(ok bool) {
	if !ok {
		g.fail()
	}
}

func (g *grammar) fail() { g.failWith("You have an error in your SQL syntax") }

func (g *grammar) failWith(detail string) {
	offset, end := len(g.text), g.tokens[len(g.tokens)-1].End()
	if g.next < len(g.tokens) {
		offset = g.peek().Start
	}
	sqlerr.Abort(sqlerr.Syntax.New("%.200s; near '%.80s' at line %d", detail, g.text[min(offset, end):end], 1+strings.Count(g.text[:offset], "\n")))
}

// failOn makes a syntax error of one from the constructor of a node.
func (g *grammar) failOn(err error) {
	if err != nil {
		g.failWith(err.Error())
	}
}

func (g *grammar) refuse(message string) { sqlerr.Abort(sqlerr.Unsupported.New("%s", message)) }

func must[T any](value T, err error) T {
	if err != nil {
		sqlerr.Abort(err)
	}
	return value
}
