package parse

import (
	"cmp"
	"iter"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A dump is mostly INSERTs of thousands of rows of literals. A syntax tree and a
// plan for each literal cost as much as storing it. So the parser is shown only the
// first rows, and the values are read from the text as they are inserted.
//
// Whatever is not plainly such a statement is left to the parser, errors included.

const (
	minAbridgedBytes = 1 << 10
	// parsedRows keeps the statement one of several rows, for all who look at its tree.
	parsedRows = 2
	// maxNumberBytes leaves out the numbers that the planner may refuse, or take for text.
	maxNumberBytes = 30

	blanks = " \t\r\n"
)

// Rows is all the rows of an abridged statement, as text that is known to be well formed.
type Rows struct {
	text         string
	width, count int
}

// Abridge is Parse for a long INSERT or REPLACE of literals, and returns nil for
// anything else. The statement's AST has only the first of its Rows.
func Abridge(text string, options sqlparser.ParserOptions) (s *Statement, rest string) {
	return AbridgeIf(text, options, func(string) bool { return true })
}

// AbridgeIf is Abridge, but first asks whether there is room to parse the beginning of text, which may be of any width.
func AbridgeIf(text string, options sqlparser.ParserOptions, hasRoom func(beginning string) bool) (s *Statement, rest string) {
	if len(text) < minAbridgedBytes {
		return nil, ""
	}
	wholeBytes := len(text)
	text = sql.RemoveSpaceAndDelimiter(text, ';')
	start := startOfRows(text)
	if start < 0 {
		return nil, ""
	}
	c, rows, parsed := cursor{text: text, at: start}, &Rows{}, 0
	for n := 1; n == 1 || c.skip(','); n++ {
		if !rows.survey(&c) {
			return nil, ""
		} else if n == parsedRows {
			parsed = c.at
		}
	}
	end := c.at
	if parsed == 0 || end < len(text) && !c.skip(';') || !hasRoom(text[:parsed]) {
		return nil, ""
	}
	own := detach(text[:end], wholeBytes)
	s, err := ParseOne(own[:parsed], options)
	if err != nil || !insertsRows(s.AST, parsedRows) {
		return nil, ""
	}
	s.Text, s.Rows, rows.text = strings.TrimRight(own, blanks), rows, own[start:]
	return s, strings.TrimLeft(text[end:], separators)
}

// startOfRows returns the offset just past the VALUES of an INSERT, or -1.
func startOfRows(text string) int {
	if verb := text[:span(text, isWordByte)]; !strings.EqualFold(verb, "insert") && !strings.EqualFold(verb, "replace") {
		return -1
	}
	for at := 0; at < len(text); {
		switch word := text[at : at+span(text[at:], isWordByte)]; {
		case strings.EqualFold(word, "values"):
			return at + len(word)
		case word != "":
			at += len(word)
		case text[at] == '`':
			name, _, _ := strings.Cut(text[at+1:], "`")
			at += len(name) + 2
		case strings.IndexByte(blanks+"(),.", text[at]) >= 0:
			at++
		default:
			return -1
		}
	}
	return -1
}

func insertsRows(ast sqlparser.Statement, n int) bool {
	if insert, ok := ast.(*sqlparser.Insert); ok {
		rows, ok := insert.Rows.(*sqlparser.AliasedValues)
		return ok && len(rows.Values) == n
	}
	return false
}

// survey passes over a row, if it is of literals and as wide as those before it.
func (r *Rows) survey(c *cursor) bool {
	if !c.skip('(') {
		return false
	}
	width := 0
	for ; width == 0 || c.skip(','); width++ {
		if kind, _ := c.literal(); kind == noLiteral {
			return false
		}
	}
	r.width, r.count = cmp.Or(r.width, width), r.count+1
	return width == r.width && c.skip(')')
}

type literalKind int

const (
	noLiteral literalKind = iota
	null
	wholeNumber
	fraction // or it has an exponent
	hexNumber
	plainString
	escapedString
)

// cursor reads tokens, and the blanks around them.
type cursor struct {
	text string
	at   int
}

// peek returns zero at the end.
func (c *cursor) peek() byte {
	if c.at < len(c.text) {
		return c.text[c.at]
	}
	return 0
}

func (c *cursor) skipBlanks() {
	for b := c.peek(); b == ' ' || b == '\n' || b == '\t' || b == '\r'; b = c.peek() {
		c.at++
	}
}

func (c *cursor) skip(punctuation byte) bool {
	c.skipBlanks()
	if c.peek() != punctuation {
		return false
	}
	c.at++
	c.skipBlanks()
	return true
}

func (c *cursor) skipDigits() (some bool) {
	for ; c.peek()-'0' <= 9; c.at++ {
		some = true
	}
	return some
}

// literal returns a string without its quotes. It need not check what follows, as
// its callers accept only a comma or a parenthesis there.
func (c *cursor) literal() (_ literalKind, text string) {
	switch rest := c.text[c.at:]; {
	case c.peek() == '\'':
		return c.quoted()
	case strings.HasPrefix(rest, "0x"):
		c.at = len(c.text) - len(strings.TrimLeft(rest[2:], "0123456789abcdefABCDEF"))
		return hexNumber, rest[:len(rest)-len(c.text[c.at:])]
	case c.peek()|0x20 == 'n' && strings.EqualFold(rest[:span(rest, isWordByte)], "null"):
		c.at += len("null")
		return null, ""
	}
	return c.number()
}

func (c *cursor) number() (kind literalKind, text string) {
	start := c.at
	if c.peek() == '-' {
		c.at++
	}
	kind = wholeNumber
	if !c.skipDigits() {
		return noLiteral, ""
	}
	if c.peek() == '.' {
		kind, c.at = fraction, c.at+1
		c.skipDigits()
	}
	if c.peek()|0x20 == 'e' {
		kind, c.at = fraction, c.at+1
		if c.peek() == '+' || c.peek() == '-' {
			c.at++
		}
		c.skipDigits()
		if _, err := strconv.ParseFloat(c.text[start:c.at], 64); err != nil {
			return noLiteral, ""
		}
	}
	if c.at-start > maxNumberBytes {
		return noLiteral, ""
	}
	return kind, c.text[start:c.at]
}

func (c *cursor) quoted() (kind literalKind, text string) {
	start := c.at + 1
	for kind, c.at = plainString, start; ; c.at++ {
		part, _, closed := strings.Cut(c.text[c.at:], "'")
		if !closed {
			return noLiteral, ""
		} else {
			c.at += len(part)
			if strings.IndexByte(part, '\\') >= 0 {
				kind = escapedString
				if (len(part)-len(strings.TrimRight(part, `\`)))%2 == 1 {
					continue
				}
			}
		}
		c.at++
		if c.peek() != '\'' {
			return kind, c.text[start : c.at-1]
		}
		kind = escapedString
	}
}

// Literal is one value in Rows. A string has been unescaped, and a number has its sign.
type Literal struct {
	Null bool
	Type sqlparser.ValType
	Text string
}

// Len returns the number of rows.
func (r *Rows) Len() int { return r.count }

// Width returns the number of values in a row.
func (r *Rows) Width() int { return r.width }

// All yields each row in the same slice.
func (r *Rows) All() iter.Seq[[]Literal] {
	return func(yield func([]Literal) bool) {
		c, row := cursor{text: r.text}, make([]Literal, r.width)
		for c.skip('(') {
			for i := range row {
				row[i] = literalOf(c.literal())
				c.skip(',')
			}
			if !yield(row) {
				return
			}
			c.skip(')')
			c.skip(',')
		}
	}
}

func literalOf(kind literalKind, text string) Literal {
	switch kind {
	case null:
		return Literal{Null: true}
	case wholeNumber:
		return Literal{Type: sqlparser.IntVal, Text: text}
	case fraction:
		return Literal{Type: sqlparser.FloatVal, Text: text}
	case hexNumber:
		return Literal{Type: sqlparser.HexNum, Text: text}
	case escapedString:
		text = unescape(text, '\'')
	}
	return Literal{Type: sqlparser.StrVal, Text: text}
}
