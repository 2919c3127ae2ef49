package movein

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/wording"
	"github.com/varvedb/varve/internal/tool/importer"
)

// Each server stores an expression in its own words: INSTR(a, b) becomes locate(b, a), and a string takes the character set of its column.
// Two expressions are equal if Varve prints them alike, or else if the source does.

// valueAt returns the text or the bytes of a literal.
func (s statement) valueAt(i int) string {
	t := s.at(i)
	value := t.Value()
	if text := strings.ToLower(t.Text); t.Kind == parse.Bytes && strings.Contains(text[:2], "x") {
		digits := strings.TrimSuffix(text[2:], "'")
		raw, _ := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
		value = string(raw)
	}
	if name := strings.ToLower(s.at(i - 1).Text); parse.IsIntroducer(s.at(i-1)) && !readsAsUTF8(name[1:]) {
		return wording.Decode(value, name[1:])
	}
	return value
}

// constantIn returns the value of a literal, which may have a sign and parentheses.
func constantIn(term statement) (value string, isConstant bool) {
	term.tokens = slices.DeleteFunc(slices.Clone(term.tokens), func(t parse.Token) bool { return t.Is("(", ")") })
	last := len(term.tokens) - 1
	switch literal := term.at(last); {
	case last == 0 && literal.Is("true", "false"):
		return map[bool]string{true: "1", false: "0"}[literal.Is("true")], true
	case last == 1 && term.at(0).Is("-"):
		return "-" + literal.Text, literal.Kind == parse.Number
	default:
		return term.valueAt(last), (last == 0 || last == 1 && parse.IsIntroducer(term.at(0))) && parse.String <= literal.Kind && literal.Kind <= parse.Bytes
	}
}

var beyondASCII = regexp.MustCompile(`[^\x00-\x7f]|_U`)

// printed returns Varve's text for an expression. Its strings are spelled in ASCII, so that no character set changes them.
func printed(e statement) statement {
	edits, array := parse.Edits{}, ""
	for i, t := range e.tokens {
		if t.Is("array") { // which is syntax only in an index
			edits[extentOf(t, t)], array = "", " + 'array'"
		} else if value := e.valueAt(i); (t.Kind == parse.String || t.Kind == parse.Bytes && parse.IsIntroducer(e.at(i-1))) && utf8.ValidString(value) {
			edits[extentOf(t, t)] = quoted(beyondASCII.ReplaceAllStringFunc(value, func(c string) string { return fmt.Sprintf("_U%X_", c) }))
		}
	}
	whole := e.extent()
	text := edits.Apply(e.text[:whole.End])[whole.Start:]
	if stored, err := ddl.Reprint(text); err == nil { // otherwise Varve cannot have it, and it will differ
		text = stored
	}
	return forTables.lex(text + array)
}

func namesText(t parse.Token) bool { return parse.IsIntroducer(t) && !t.Is("_binary") }

func withoutIntroducers(e statement) string {
	e.tokens = slices.DeleteFunc(e.tokens, namesText)
	return e.normalized()
}

func asVarvePrints(e statement) string { return withoutIntroducers(printed(e)) }

// reword has the source print an expression of a table, as it does in the note that follows EXPLAIN.
func (s *source) reword(ctx context.Context, table string, e statement) (string, error) {
	const rewritten = "1003"
	conn, err := s.pool.Conn(ctx)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	if err := execute(ctx, conn, "SET sql_notes = 1"); err != nil {
		return "", err
	}
	asked, edits := printed(e), parse.Edits{}
	for _, t := range asked.tokens {
		if s.isMariaDB() && namesText(t) { // after which it would print a string without its escapes
			edits[extentOf(t, t)] = ""
		}
	}
	err = execute(ctx, conn, fmt.Sprintf("EXPLAIN /*M! EXTENDED */ SELECT %s AS e FROM %s AS t", edits.Apply(asked.text), s.qualified(table)))
	if importer.CodeOf(err) != 0 && !isTransient(err) { // the source cannot have it
		return asVarvePrints(e), nil
	} else if err != nil {
		return "", err
	}
	notes, err := textsOf(ctx, conn, "SHOW WARNINGS")
	for _, note := range notes {
		if selected := forTables.lex(strings.ReplaceAll(note[2], s.qualified("t")+".", "")).after("select"); note[1] == rewritten && selected.has("as") {
			return withoutIntroducers(selected.upTo(selected.find("as"))), nil
		}
	}
	return asVarvePrints(e), err
}
