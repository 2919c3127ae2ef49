package parse

import (
	"encoding/hex"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Recode converts the first statement of text to UTF-8, from a character set of single bytes that extends ASCII. It leaves
// alone a string that names its own character set, as _binary'...' and N'...' do, and a password, whose bytes a client hashes as they are.
// It returns how many bytes of text it has taken. Those may include further statements if the first is a definition,
// whose end only the parser can find.
func Recode(text string, options sqlparser.ParserOptions, decode func(string) string) (recoded string, taken int) {
	return recode(text, options, decode, unchanged)
}

// RestoreBytes is for a statement that was itself a string, as that of PREPARE is, and so has been
// converted whole. It gives the strings that Recode leaves alone the bytes that the client sent.
func RestoreBytes(text string, options sqlparser.ParserOptions, encode func(string) string) string {
	restored, taken := recode(text, options, unchanged, encode)
	return restored + text[taken:]
}

func unchanged(text string) string { return text }

func recode(text string, options sqlparser.ParserOptions, decode, ofBytes func(string) string) (recoded string, taken int) {
	var out strings.Builder
	l, done := newLexer(text, options), 0
	taken = len(text)
	var first, last Token
	verbatim, onUser := false, false
	for t, ok := l.next(); ok; t, ok = l.next() {
		if first.Text == "" && !t.Is(";") {
			first = t
		} else if first.Text != "" && t.Is(";") && !first.Is("create", "alter") {
			taken = t.Start
			break
		}
		if t.Kind != String {
			onUser = !t.Is(";") && (onUser || last.Is("create", "alter") && t.Is("user"))
			verbatim = IsIntroducer(t) || onUser && t.Is("by")
		} else if verbatim || last.Is("n") && last.End() == t.Start {
			out.WriteString(decode(text[done:t.Start]))
			out.WriteString(ofBytes(t.Text))
			done = t.End()
		}
		last = t
	}
	return out.String() + decode(text[done:taken]), taken
}

// IsIntroducer reports whether a token names the character set of the literal after it.
func IsIntroducer(t Token) bool {
	name, ok := strings.CutPrefix(t.Text, "_")
	if !ok || t.Kind != Word || name == "" {
		return false
	}
	_, err := sql.ParseCharacterSet(name)
	return err == nil
}

// RestOf returns the statements of text that follow its first, as they were sent. It is given what Recode
// returned, and how much of the end of that the parser left over. Both texts have the same semicolons.
func RestOf(text, recoded string, taken, left int) string {
	if left > 0 {
		taken = 0
		for range strings.Count(recoded[:len(recoded)-left], ";") {
			taken += strings.IndexByte(text[taken:], ';') + 1
		}
	}
	return strings.TrimLeft(text[taken:], separators)
}

// InCharacterSet returns a printed expression whose strings are in a character set, but for those that name one or are part of the syntax.
func InCharacterSet(expression, charset string, encode func(string) string) string {
	return respellStrings(expression, func(t Token) string { return fmt.Sprintf("_%s X'%X'", charset, encode(t.Value())) })
}

// WithIntroducers has the same strings say that they are utf8mb4, so that they mean the same whatever the character sets of a session that reads them.
func WithIntroducers(expression string) string {
	return respellStrings(expression, func(t Token) string {
		if utf8.RuneCountInString(t.Text) < len(t.Text) { // its bytes might be converted on their way
			return fmt.Sprintf("_utf8mb4 X'%X'", t.Value())
		}
		return "_utf8mb4" + t.Text
	})
}

// RespellIntroduced replaces each string that is written as by WithIntroducers, given its value.
func RespellIntroduced(text string, respell func(value string) string) string {
	edits, tokens := Edits{}, Lex(text)
	for i := 1; i < len(tokens); i++ {
		if !tokens[i-1].Is("_utf8mb4") {
			continue
		}
		t := tokens[i]
		both := Extent{tokens[i-1].Start, t.End()}
		digits, isHex := strings.CutPrefix(t.Text, "X'")
		if t.Kind == String {
			edits[both] = respell(t.Value())
		} else if raw, _ := hex.DecodeString(strings.TrimSuffix(digits, "'")); isHex && utf8.Valid(raw) {
			edits[both] = respell(string(raw))
		}
	}
	return edits.Apply(text)
}

func respellStrings(expression string, respell func(Token) string) string {
	edits, tokens := Edits{}, Lex(expression)
	for i, t := range tokens {
		if t.Kind == String && (i == 0 || !IsIntroducer(tokens[i-1]) && !tokens[i-1].Is("->", "->>", "escape", "date", "time", "timestamp")) {
			edits[Extent{t.Start, t.End()}] = respell(t)
		}
	}
	return edits.Apply(expression)
}
