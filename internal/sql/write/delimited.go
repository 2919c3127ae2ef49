package write

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// maxLineBytes leaves room for the largest value among others.
const maxLineBytes = row.MaxValueBytes + row.MaxValueBytes/4

// errQuoteEscapes stands in for MySQL's result, which is to lose the next line, or to keep the quotes of the file's last field.
var errQuoteEscapes error = sqlerr.Unsupported.New("A quote that is also the escape cannot end a file, or a line that is passed over; say ESCAPED BY ''")

// delimited reads the lines of a file in the format that a LOAD DATA describes.
type delimited struct {
	format *plan.File
	in     *bufio.Reader
	err    error // the first that was not the end of the file
	room   int   // bytes that the current line may still have

	special [256]bool     // the bytes that begin a terminator, a quote or an escape
	text    []byte        // the last field's, for the next to use
	fields  []value.Value // the last line's, likewise
	arena   value.Arena   // for the text of fields. It is never reset, since their rows may be queued.
	width   int           // how many fields a line should have
}

func newDelimited(format *plan.File, width int, file io.Reader) *delimited {
	d := &delimited{format: format, width: width, in: bufio.NewReaderSize(file, 64<<10)}
	for _, delimiter := range []string{format.LinesTerminatedBy, format.FieldsTerminatedBy, format.EnclosedBy, format.EscapedBy} {
		if delimiter != "" {
			d.special[delimiter[0]] = true
		}
	}
	return d
}

// peek returns up to n bytes, and fewer only at the end of the file or after an error.
func (d *delimited) peek(n int) []byte {
	if d.err != nil {
		return nil
	}
	next, err := d.in.Peek(n)
	if err != io.EOF {
		d.err = err
	}
	return next
}

func (d *delimited) atEnd() bool { return len(d.peek(1)) == 0 }

// skip passes over text if that comes next.
func (d *delimited) skip(text string) bool {
	if text == "" || string(d.peek(len(text))) != text {
		return false
	}
	d.in.Discard(len(text))
	return true
}

// take returns the next byte, if there is one.
func (d *delimited) take() byte {
	c, _ := d.in.ReadByte()
	return c
}

// takePlain returns some of the next bytes, if they can only stand for themselves.
func (d *delimited) takePlain() []byte {
	next, n := d.peek(d.in.Buffered()), 0
	for n < len(next) && !d.special[next[n]] {
		n++
	}
	d.in.Discard(n)
	d.room -= n
	return next[:n]
}

// skipLine passes over the rest of a line, and reports whether that had anything. As in MySQL, it minds escapes but not quotes.
func (d *delimited) skipLine() (hadText bool) {
	end, escape := d.format.LinesTerminatedBy, d.format.EscapedBy
	for ; end != "" && !d.atEnd() && !d.skip(end); hadText = true {
		if d.skip(escape) && escape == d.format.EnclosedBy && d.skip(end) {
			d.err = errQuoteEscapes
		} else if d.hidesDelimiter() {
			d.err = invalidText.New("Invalid utf8mb4 character string in a line that is passed over; name the file's encoding with CHARACTER SET")
		}
		d.take()
	}
	return hadText
}

// hidesDelimiter reports whether the next byte would begin a character of UTF-8 that runs on over a special byte, which MySQL would then miss.
func (d *delimited) hidesDelimiter() bool {
	next := d.peek(utf8.UTFMax)
	if d.format.Charset != sql.CharacterSet_utf8mb4 || len(next) == 0 || next[0] < utf8.RuneSelf {
		return false
	}
	character := next[:min(len(next), bits.LeadingZeros8(^next[0]))]
	return slices.ContainsFunc(character[1:], func(c byte) bool { return d.special[c] && c < utf8.RuneSelf })
}

// line returns the fields of the next line, each a string or NULL, and whether it had more than
// its width, or else io.EOF. If lines have no terminator, each ends when it has its width.
func (d *delimited) line() (_ []value.Value, surplus bool, _ error) {
	for prefix := d.format.LinesStartingBy; prefix != "" && !d.atEnd() && !d.skip(prefix); {
		d.take()
	}
	if d.atEnd() {
		return nil, false, cmp.Or(d.err, io.EOF)
	}
	d.room, d.fields = maxLineBytes, d.fields[:0]
	more := true
	for more && len(d.fields) < d.width && !d.atEnd() {
		var field value.Value
		field, more = d.field()
		d.fields = append(d.fields, field)
	}
	surplus = more && d.skipLine()
	return d.fields, surplus, d.err
}

// terminator passes over the end of a field, if that comes next, and says if its line goes on.
func (d *delimited) terminator() (found, more bool) {
	if d.atEnd() || d.skip(d.format.LinesTerminatedBy) {
		return true, false
	}
	more = d.skip(d.format.FieldsTerminatedBy)
	return more, more
}

var escapes = map[byte]byte{'0': 0, 'b': '\b', 'n': '\n', 'r': '\r', 't': '\t', 'Z': 0x1a}

// takeEscaped returns the next byte, or the one that an escape stands for, and whether that was the N of NULL.
func (d *delimited) takeEscaped() (_ byte, escapedN bool) {
	quote, escape := d.format.EnclosedBy, d.format.EscapedBy
	switch {
	case escape == quote && d.skip(quote+quote):
		return quote[0], false
	case escape == quote || !d.skip(escape):
		return d.take(), false
	case d.atEnd():
		return escape[0], false
	}
	c := d.take()
	if meant, ok := escapes[c]; ok {
		return meant, false
	}
	return c, c == 'N'
}

func (d *delimited) field() (_ value.Value, more bool) {
	quote, escape := d.format.EnclosedBy, d.format.EscapedBy
	text := d.text[:0]
	quoted, escapedN := d.skip(quote), false
	for found := false; ; d.room-- {
		text = append(text, d.takePlain()...)
		if d.room < 0 {
			d.err = fmt.Errorf("a line of the file is %w: the limit is %d MiB", base.ErrTooLarge, maxLineBytes>>20)
		}
		if quoted && d.atEnd() {
			return value.Text(quote + string(text)), false // it was no quote after all
		}
		closing := quoted && d.skip(quote)
		if closing && escape == quote && d.atEnd() {
			d.err = cmp.Or(d.err, errQuoteEscapes)
		}
		if closing && d.skip(quote) {
			text = append(text, quote...)
			continue
		}
		if closing || !quoted {
			if found, more = d.terminator(); found {
				break
			}
		}
		if closing {
			text = append(text, quote...)
			continue
		}
		var c byte
		c, escapedN = d.takeEscaped()
		text = append(text, c)
	}
	d.text = text
	if escapedN && len(text) == 1 || quote != "" && !quoted && string(text) == "NULL" {
		return value.Null, more
	}
	return d.arena.Keep(value.Bytes(text)), more
}
