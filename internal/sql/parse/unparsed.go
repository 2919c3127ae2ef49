package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// Unparsed is what the tokens alone tell of stored code that does not parse. Earlier releases
// stored such code, since they ignored some words wherever those stood. A field is empty if there is no telling.
type Unparsed struct {
	Time, Event, Table string // of a trigger

	text   string
	tokens []Token
}

// Skim reads the stored text of a view, a trigger or a routine as far as it can be read.
func Skim(text, sqlMode string) Unparsed {
	u, l := Unparsed{text: text}, newLexer(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
	for t, ok := l.next(); ok && t.Kind != Unclosed; t, ok = l.next() {
		u.tokens = append(u.tokens, t)
	}
	g := &grammar{tokens: u.tokens}
	u.Time = strings.ToLower(g.at(u.first("before", "after")).Text)
	u.Event = strings.ToLower(g.at(u.first("insert", "update", "delete")).Text)
	g.skipToTriggerTable()
	if g.at(g.next + 1).Is(".") {
		g.next += 2
	}
	u.Table = g.peek().Value()
	return u
}

func (u Unparsed) first(words ...string) int {
	return slices.IndexFunc(u.tokens, func(t Token) bool { return t.Is(words...) })
}

// Shown returns the whole statement in the spelling that is safe in a dump. It adds the DEFINER clause if the text has none.
func (u Unparsed) Shown(of Object, definer string) string {
	write := func(tokens []Token) string {
		if of == ViewObject || len(tokens) == 0 {
			return portableText(u.text, tokens)
		}
		return commentedText(u.text, tokens, of)
	}
	at := u.first("definer", "sql", string(of))
	if at < 0 || u.tokens[at].Is("definer") {
		return write(u.tokens)
	}
	return portableText(u.text, u.tokens[:at]) + " " + definer + " " + write(u.tokens[at:])
}

// OnOneLine respells a shown text without line breaks. That changes a name which has one.
func OnOneLine(text string) string {
	breaks := strings.NewReplacer("\n", `\n`, "\r", `\r`)
	return writeTokens(Lex(text), func(t Token) string {
		if t.Kind == String && strings.ContainsAny(t.Text, "\n\r") {
			t.Text = quote(t.Value())
		}
		return breaks.Replace(portableToken(t))
	}, func(gap Extent) string { return strings.Repeat(" ", min(gap.End-gap.Start, 1)) })
}
