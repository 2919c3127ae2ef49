package movein

import (
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// These take a statement apart by its parentheses and commas. Each part is a statement with some of the tokens, and the whole text.

// lex is for a statement that is known to be about the database that is moving.
func (with settings) lex(text string) statement {
	return statement{text: text, tokens: parse.LexQuoting(text, strings.Contains(with.sqlMode, "ANSI_QUOTES")), isOurs: func(string) bool { return true }}
}

func (s statement) at(i int) parse.Token {
	if i < 0 || i >= len(s.tokens) {
		return parse.Token{Kind: parse.Symbol}
	}
	return s.tokens[i]
}

func (s statement) from(i int) statement {
	s.tokens = s.tokens[min(i, len(s.tokens)):]
	return s
}

func (s statement) upTo(i int) statement {
	s.tokens = s.tokens[:min(i, len(s.tokens))]
	return s
}

// find returns the first of some words that is outside all parentheses, or else the number of tokens.
func (s statement) find(words ...string) int {
	depth := 0
	for i, t := range s.tokens {
		if t.Is(")") {
			depth--
		}
		if depth <= 0 && t.Is(words...) {
			return i
		} else if t.Is("(") {
			depth++
		}
	}
	return len(s.tokens)
}

func (s statement) has(words ...string) bool { return s.find(words...) < len(s.tokens) }

// mentions is has, within parentheses too.
func (s statement) mentions(words ...string) bool {
	return slices.ContainsFunc(s.tokens, func(t parse.Token) bool { return t.Is(words...) })
}

// after is empty if none of the words is found.
func (s statement) after(words ...string) statement { return s.from(s.find(words...) + 1) }

// inside returns what the first parentheses hold.
func (s statement) inside() statement { return s.upTo(s.find(")")).after("(") }

// list splits at commas.
func (s statement) list() (items []statement) {
	for ; len(s.tokens) > 0; s = s.after(",") {
		items = append(items, s.upTo(s.find(",")))
	}
	return items
}

// columns returns those of a SHOW CREATE TABLE.
func (s statement) columns() []statement {
	return slices.DeleteFunc(s.inside().list(), func(part statement) bool { return part.at(0).Kind != parse.Name })
}

// term returns the default that the rest of a column's definition begins with. MariaDB shows some expressions with no parentheses.
func (s statement) term() statement {
	return s.upTo(s.find("on", "auto_increment", "comment", "check", "invisible", "without"))
}

func extentOf(first, last parse.Token) parse.Extent {
	return parse.Extent{Start: first.Start, End: last.End()}
}

func (s statement) extent() parse.Extent { return extentOf(s.at(0), s.at(len(s.tokens)-1)) }

func (s statement) String() string { return s.text[s.extent().Start:s.extent().End] }

// normalized is the same for statements that differ only in blanks, comments, quotes, and the case of names and keywords.
func (s statement) normalized() string {
	words := make([]string, len(s.tokens))
	for i, t := range s.tokens {
		words[i] = strings.ToLower(t.Value())
		if t.Kind == parse.String {
			words[i] = quoted(t.Value())
		}
	}
	return strings.Join(words, " ")
}
