package parse

import (
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// TokenKind is the class of a token.
type TokenKind uint8

const (
	Word     TokenKind = iota // a keyword, or a name that could be taken for one
	Name                      // in quotes, or after a dot
	String                    // with its quotes
	Number                    // in decimal
	Bytes                     // 0x41, x'41', 0b1 or b'1'
	AtName                    // a variable, or the host of an account
	Symbol                    // an operator, punctuation or a placeholder
	Unclosed                  // a quote or a comment that never ends, or a byte that means nothing
)

// Token is one token of a statement.
type Token struct {
	Text  string
	Start int // its offset in the text
	Kind  TokenKind

	// These come from outline.
	clause  clause
	named   bool  // it is inside an expression that may give a column its name, or be matched with one
	nested  bool  // it is inside parentheses
	partner int32 // the index of the matching parenthesis, or -1
}

// End returns the offset just past the token.
func (t Token) End() int { return t.Start + len(t.Text) }

// Is reports whether the token is one of the given keywords or symbols.
func (t Token) Is(words ...string) bool {
	for _, word := range words {
		if len(word) == len(t.Text) && (t.Kind == Word || t.Kind == Symbol) && strings.EqualFold(word, t.Text) {
			return true
		}
	}
	return false
}

// Value returns a string or a name without its quotes and escapes.
func (t Token) Value() string {
	if t.Kind != String && t.Kind != Name || !isQuote(t.Text[0]) {
		return t.Text
	}
	quote, inside := t.Text[:1], t.Text[1:len(t.Text)-1]
	if t.Kind == Name {
		return strings.ReplaceAll(inside, quote+quote, quote)
	}
	return unescape(inside, quote[0])
}

// escapes has what each letter stands for after a backslash. Any other stands for itself.
var escapes = map[byte]string{'0': "\x00", 'b': "\b", 'n': "\n", 'r': "\r", 't': "\t", 'Z': "\x1a", '%': `\%`, '_': `\_`}

// unescape reads the inside of a string. \% and \_ keep their backslash, for LIKE to see.
func unescape(text string, quote byte) string {
	special := string([]byte{'\\', quote})
	if strings.IndexByte(text, '\\') < 0 && strings.IndexByte(text, quote) < 0 { // which is many times as quick as ContainsAny
		return text
	}
	var out strings.Builder
	out.Grow(len(text))
	for i := strings.IndexAny(text, special); i >= 0; i = strings.IndexAny(text, special) {
		out.WriteString(text[:i])
		if meant, ok := escapes[text[i+1]]; ok {
			out.WriteString(meant)
		} else {
			out.WriteByte(text[i+1])
		}
		text = text[i+2:]
	}
	out.WriteString(text)
	return out.String()
}

// lexer splits text into tokens by MySQL's rules.
type lexer struct {
	text       string
	at         int
	ansiQuotes bool

	previousKind TokenKind
	previousEnd  int
	afterDot     bool

	versioned bool                 // it is inside a version comment
	wrapped   bool                 // it has met one
	onWrapper func(start, end int) // if not nil, is told of each end of a version comment
	onSkipped func(start int)      // if not nil, is told of each version comment that is not SQL
}

func newLexer(text string, options sqlparser.ParserOptions) *lexer {
	return &lexer{text: text, ansiQuotes: options.AnsiQuotes}
}

// Lex returns all the tokens of a text, under the default sql_mode. It checks no syntax.
func Lex(text string) []Token { return LexQuoting(text, false) }

// LexQuoting is Lex with ANSI_QUOTES on or off.
func LexQuoting(text string, ansiQuotes bool) (tokens []Token) {
	l := newLexer(text, sqlparser.ParserOptions{AnsiQuotes: ansiQuotes})
	for t, ok := l.next(); ok; t, ok = l.next() {
		tokens = append(tokens, t)
	}
	return tokens
}

// next returns false at the end of the text.
func (l *lexer) next() (t Token, ok bool) {
	ok = l.read(&t)
	return t, ok
}

// read is next into a zero Token. To copy one that has just been written field by field stalls the processor.
func (l *lexer) read(t *Token) bool {
	closed := l.skipSpace()
	if l.at == len(l.text) {
		return false
	}
	kind, n := Unclosed, len(l.text)-l.at
	if closed {
		kind, n = l.scan(l.text[l.at:])
	}
	text := l.text[l.at : l.at+n]
	t.Text, t.Start, t.Kind, t.partner = text, l.at, kind, -1
	l.at += n
	l.previousKind, l.previousEnd, l.afterDot = kind, l.at, kind == Symbol && text == "."
	return true
}

// skipSpace passes blanks and comments. It returns false at a comment that never ends.
func (l *lexer) skipSpace() (closed bool) {
	for l.at < len(l.text) {
		switch rest := l.text[l.at:]; {
		case rest[0] == ' ' || '\t' <= rest[0] && rest[0] <= '\r':
			l.at++
		case rest[0] == '#' || strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
			line, _, _ := strings.Cut(rest, "\n")
			l.at += len(line)
		case l.versioned && strings.HasPrefix(rest, "*/"):
			l.unwrap(len("*/"))
		case strings.HasPrefix(rest, "/*"):
			if !l.skipComment(rest) {
				return false
			}
		default:
			return true
		}
	}
	return true
}

// skipComment passes only the opening of one whose inside is SQL.
func (l *lexer) skipComment(rest string) (closed bool) {
	if n := versionPrefix(rest); n > 0 && !l.versioned {
		l.unwrap(n)
		return true
	}
	end := strings.Index(rest[2:], "*/")
	if end < 0 {
		return false
	} else if l.onSkipped != nil && rest[2] == '!' {
		l.onSkipped(l.at)
	}
	l.at += end + len("/**/")
	return true
}

func (l *lexer) unwrap(bytes int) {
	if l.onWrapper != nil {
		l.onWrapper(l.at, l.at+bytes)
	}
	l.at, l.versioned, l.wrapped = l.at+bytes, !l.versioned, true
}

// versionPrefix returns the length of the start of a comment whose inside is SQL, or else 0.
func versionPrefix(comment string) int {
	inside, ok := strings.CutPrefix(comment, "/*!")
	if !ok {
		return 0
	}
	digits := span(inside, isDigit)
	if digits < len("50003") {
		return len("/*!")
	}
	if version, err := strconv.Atoi(inside[:digits]); err != nil || version > lexerVersion {
		return 0
	}
	return len("/*!") + digits
}

var longSymbols = []string{"<=>", "->>", "<=", ">=", "<>", "!=", "<<", ">>", "||", "&&", ":=", "->"}

// scan measures the token that text begins with.
func (l *lexer) scan(text string) (TokenKind, int) {
	adjacent := l.previousEnd == l.at && l.at > 0
	switch c := text[0]; {
	case isQuote(c):
		if c == '`' || c == '"' && l.ansiQuotes {
			return quoted(Name, text, 0)
		}
		return quoted(String, text, 0)
	case c == '@':
		return scanAtName(text)
	case isWordByte(c) && adjacent && l.afterDot:
		return Name, span(text, isWordByte)
	case len(text) > 1 && text[1] == '\'' && (c|0x20 == 'x' || c|0x20 == 'b'):
		return quoted(Bytes, text, 1)
	case isDigit(c), c == '.' && len(text) > 1 && isDigit(text[1]) && !(adjacent && l.previousKind <= Name):
		return scanNumber(text)
	case isWordByte(c):
		return Word, span(text, isWordByte)
	case c < ' ' || c == '\\':
		return Unclosed, 1
	case strings.IndexByte("<->!|&:", c) >= 0:
		for _, symbol := range longSymbols {
			if strings.HasPrefix(text, symbol) {
				return Symbol, len(symbol)
			}
		}
	}
	return Symbol, 1
}

// quoted measures a token whose opening quote is at an offset.
func quoted(kind TokenKind, text string, opening int) (TokenKind, int) {
	quote := text[opening]
	for at := opening + 1; ; at++ {
		n := strings.IndexByte(text[at:], quote)
		if n < 0 {
			return Unclosed, len(text)
		}
		backslashes := n - len(strings.TrimRight(text[at:at+n], `\`))
		at += n
		switch {
		case kind != Name && backslashes%2 == 1:
		case at+1 < len(text) && text[at+1] == quote:
			at++
		default:
			return kind, at + 1
		}
	}
}

func scanAtName(text string) (TokenKind, int) {
	n := span(text[:min(2, len(text))], func(c byte) bool { return c == '@' })
	n += span(text[n:], func(c byte) bool { return isWordByte(c) || c == '.' })
	if n < len(text) && isQuote(text[n]) && (text[n-1] == '@' || text[n-1] == '.') {
		kind, end := quoted(Name, text, n)
		if kind == Unclosed {
			return kind, end
		}
		n = end
	}
	return AtName, n
}

// scanNumber also meets names, since those may begin with a digit.
func scanNumber(text string) (TokenKind, int) {
	word := text[:span(text, isWordByte)]
	if len(word) > 2 && (word[:2] == "0x" && span(word[2:], isHexDigit) == len(word)-2 || word[:2] == "0b" && strings.Trim(word[2:], "01") == "") {
		return Bytes, len(word)
	}
	n := span(text, isDigit)
	if n < len(text) && text[n] == '.' {
		n += 1 + span(text[n+1:], isDigit)
	}
	if n+1 < len(text) && text[n]|0x20 == 'e' {
		sign := span(text[n+1:n+2], func(c byte) bool { return c == '+' || c == '-' })
		if digits := span(text[n+1+sign:], isDigit); digits > 0 {
			return Number, n + 1 + sign + digits
		}
	}
	if n < len(word) {
		return Word, len(word)
	}
	return Number, n
}

func span(text string, is func(byte) bool) (n int) {
	for n < len(text) && is(text[n]) {
		n++
	}
	return n
}

func isQuote(c byte) bool    { return c == '\'' || c == '"' || c == '`' }
func isDigit(c byte) bool    { return '0' <= c && c <= '9' }
func isHexDigit(c byte) bool { return isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'f' }
func isWordByte(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || isDigit(c) || c == '_' || c == '$' || c >= 0x80
}
