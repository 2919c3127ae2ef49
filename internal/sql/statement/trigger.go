package statement

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Trigger is what the start of a CREATE TRIGGER says.
type Trigger struct {
	When  string // such as "before insert"
	Table string

	text       string
	start, end int // of the table's name, with its database and the space before them
}

// ReadTrigger reads a CREATE TRIGGER that is known to parse.
func ReadTrigger(text string, options sqlparser.ParserOptions) Trigger {
	t := Trigger{text: text}
	var moment, event string
	l := newLexer(text, options)
	for token, ok := l.next(); ok; token, ok = l.next() {
		switch {
		case t.start == 0 && token.Is("on"):
			t.When, t.start = strings.ToLower(moment+" "+event), token.End()
		case t.start == 0:
			moment, event = event, token.Text
		case token.Is("for"):
			return t
		default:
			t.Table, t.end = token.Value(), token.End()
		}
	}
	return t
}

// On returns the trigger's text with another table in it.
func (t Trigger) On(table string) string {
	return t.text[:t.start] + " " + sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(table) + " " + strings.TrimLeft(t.text[t.end:], " ")
}
