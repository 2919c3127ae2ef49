package parse

import (
	"errors"
	"sort"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dolthub/vitess/go/vt/vterrors"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The library's parser lacks some of MySQL's grammar, and misreads some. All of that is dealt
// with here, in three steps:
//
//  1. respell (respell.go) writes what the parser would misread, or never accepts, in a way that it does.
//  2. Where it still stumbles, repair (repair.go) tries another way to say the same, and it runs again.
//  3. restore (restore.go) turns the stand-ins that those left in the tree into the nodes of syntax.go.

// draft is a statement's tokens, each with what the parser is to be shown in its place.
type draft struct {
	text    string
	tokens  []Token
	shown   []shownToken
	options sqlparser.ParserOptions
	nested  []*Statement // the definitions inside a routine

	encodings map[int]sqlparser.ColumnType // the character sets and collations of a procedure's parameters, by position
}

type shownToken struct {
	before, text, after string
	start, end          int // in the text that was last shown, with before and after
}

// These bound how often one statement is parsed, and the tokens that are parsed again, since KILL cannot stop that.
const (
	maxRepairs        = 64
	maxReparsedTokens = 2_000_000
)

func newDraft(text string, tokens []Token, options sqlparser.ParserOptions) *draft {
	d := &draft{text: text, tokens: tokens, shown: make([]shownToken, len(tokens)), options: options}
	for i, t := range tokens {
		d.shown[i].text = t.Text
	}
	return d
}

// at returns a token that is nothing at all beyond either end.
func (d *draft) at(i int) Token {
	if i < 0 || i >= len(d.tokens) {
		return Token{Kind: Unclosed, partner: -1}
	}
	return d.tokens[i]
}

// closing returns the parenthesis that matches the one at i, or -1 if there is none at i.
func (d *draft) closing(i int) int {
	if !d.at(i).Is("(") {
		return -1
	}
	return int(d.tokens[i].partner)
}

// replace shows other text in place of some tokens. It reports whether that is a change.
func (d *draft) replace(first, last int, with string) (changed bool) {
	for i := first; i <= last; i++ {
		changed = changed || d.shown[i].text != with
		d.shown[i].text, with = with, ""
	}
	return changed
}

// wrap puts text around some tokens, outside any that is there.
func (d *draft) wrap(first, last int, before, after string) {
	d.shown[first].before = before + d.shown[first].before
	d.shown[last].after += after
}

// show returns the text for the parser. It has none of the statement's comments.
func (d *draft) show() string {
	var out strings.Builder
	out.Grow(len(d.text[d.tokens[0].Start:d.tokens[len(d.tokens)-1].End()]) + 32)
	for i := range d.shown {
		s, t, previous := &d.shown[i], d.tokens[i], d.at(i-1)
		if i > 0 && (previous.End() < t.Start || s.text != t.Text || s.before != "" || t.Is("-", "/", "*") && !previous.Is(".", "(")) {
			out.WriteByte(' ')
		}
		s.start = out.Len()
		out.WriteString(s.before)
		out.WriteString(s.text)
		out.WriteString(s.after)
		s.end = out.Len()
	}
	return out.String()
}

// endingAt returns the first token that was shown up to an offset or beyond.
func (d *draft) endingAt(offset int) int {
	return sort.Search(len(d.shown), func(i int) bool { return d.shown[i].end >= offset })
}

// parse returns the first statement's tree, and how many of the tokens it takes.
func (d *draft) parse() (_ sqlparser.Statement, tokens int, _ error) {
	if err := d.respell(); err != nil {
		return nil, 0, err
	}
	for repairs := 0; ; repairs++ {
		shown := d.show() + " ;" // so that an error at the end is not taken for one at the last token
		if overflowsTokenizer(shown) {
			return nil, 0, errTooDeep
		}
		ast, end, err := d.parseShown(shown)
		if err == nil || errors.Is(err, sqlparser.ErrEmpty) {
			for tokens = min(d.endingAt(end), len(d.tokens)); tokens < len(d.tokens) && !d.at(tokens).Is(";"); {
				tokens-- // the parser reports a little more than it took
			}
			return ast, tokens, nil
		}
		syntax, ok := vterrors.AsSyntaxError(err)
		if sqlerr.TooDeep.Is(err) {
			return nil, 0, err
		} else if !ok {
			return nil, 0, sqlerr.Syntax.New("%v", err)
		}
		if at := d.endingAt(syntax.Position - 1); repairs == maxRepairs || repairs*len(d.tokens) > maxReparsedTokens || !d.repair(at) {
			return nil, 0, d.syntaxError(at, syntax.Message)
		}
	}
}

func (d *draft) syntaxError(at int, detail string) error {
	offset, end := len(d.text), d.tokens[len(d.tokens)-1].End()
	if at < len(d.tokens) {
		offset = d.tokens[at].Start
	}
	if detail, _, _ = strings.Cut(detail, " at position "); detail == "syntax error" {
		detail = "You have an error in your SQL syntax"
	}
	return sqlerr.Syntax.New("%.200s; near '%.80s' at line %d", detail, d.text[min(offset, end):end], 1+strings.Count(d.text[:offset], "\n"))
}
