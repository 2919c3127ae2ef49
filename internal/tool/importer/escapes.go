package importer

import (
	"bytes"
	"strings"
)

// MySQL's exports put a backslash before each separator, quote, line break and backslash in a value. To a spreadsheet, a backslash
// is a character like any other. Nothing in a file says which is meant. See journal/bugs/an-import-stored-mysqls-escapes-as-text.md.

// These are the values of Config.Escapes and Config.Quotes. An empty one leaves the choice to the input.
const (
	None         = "none"
	MySQLEscapes = "mysql"
	DoubleQuotes = "double"
)

// A backslash and one of escapeLetters stand for the byte at the same place in escapedBytes.
const escapeLetters, escapedBytes = "0bnrtZ", "\x00\b\n\r\t\x1a"

// readExported reads one record as LOAD DATA would. Only the terminator ends it, so any other CR or LF is part of a value.
func (r *recordReader) readExported() (err error) {
	for more := true; more; {
		f := field{start: len(r.record), quoted: r.quotes != None && r.skip(`"`)}
		if width := r.rawWidths[len(r.fields)]; width > 0 && !r.startsWithNull() {
			f.escaped = true
			for range width {
				b, _ := r.next() // readExportedField reports an early end
				r.record = append(r.record, b)
			}
		} else if !f.quoted && r.skip(`\N`) {
			r.record = append(r.record, `\N`...)
		}
		more, err = r.readExportedField(&f)
		f.end = len(r.record)
		r.fields = append(r.fields, f)
	}
	return err
}

func (r *recordReader) startsWithNull() bool {
	return r.startsWith(`\N`+string(r.separator)) || r.startsWith(`\N`+r.terminator)
}

// readExportedField reports whether the record goes on.
func (r *recordReader) readExportedField(f *field) (more bool, _ error) {
	for at, open, closed := r.Place, f.quoted, false; ; {
		b, ok := r.next()
		switch {
		case !ok && open:
			return false, badInput(at, "the file ends inside this quoted field")
		case !ok:
			return false, badInput(at, "this line has no end, so the file was cut short")
		case !open && b == r.separator:
			return true, nil
		case !open && b == r.terminator[0] && r.skip(r.terminator[1:]):
			return false, nil
		case closed:
			return false, badInput(r.Place, "a closing quote is followed by %q; give --quotes none if quotes do not enclose fields", b)
		case b == '\\' && r.escapes == MySQLEscapes:
			f.escaped = true
			b, _ = r.next()
			if i := strings.IndexByte(escapeLetters, b); i >= 0 {
				b = escapedBytes[i]
			} else if !r.needsEscape(b) {
				return false, badInput(r.Place, `this line has \%c, which no export of MySQL's writes; give --escapes none if backslashes are text`, b)
			}
		case b == '"' && open && !r.skip(`"`):
			open, closed = false, true
			continue
		}
		r.record = append(r.record, b)
	}
}

// needsEscape reports whether an export may write a byte as itself after a backslash.
func (r *recordReader) needsEscape(b byte) bool {
	return b == r.separator || strings.IndexByte("\\\"'\r\n", b) >= 0
}

// terminatorOf returns the first line break that is neither escaped nor in quotes.
func terminatorOf(start []byte, escapes, quotes string) string {
	for i, quoted := 0, false; i < len(start); i++ {
		switch {
		case start[i] == '\\' && escapes == MySQLEscapes && !bytes.HasPrefix(start[i+1:], []byte("\r\n")):
			i++
		case start[i] == '"' && quotes != None:
			quoted = !quoted
		case start[i] == '\n' && !quoted && i > 0 && start[i-1] == '\r':
			return "\r\n"
		case start[i] == '\n' && !quoted:
			return "\n"
		}
	}
	return "\n"
}

// backslashes gathers what a file that is read as plain text shows of their meaning.
type backslashes struct {
	areText bool  // the file has something that no export would write
	doubt   error // names the first one that could be an escape
	line    int   // of the doubt
}

// linesOfDoubt is how far an import reads past a backslash that could be an escape, in the hope of one that cannot.
const linesOfDoubt = 10_000

// note looks at the record that r has read.
func (b *backslashes) note(r *recordReader, at Place, null string) {
	for _, f := range r.fields {
		text := r.text(f)
		if !f.quoted && (string(text) == null || string(text) == `\N`) {
			continue
		}
		for i := 0; i < len(text) && !b.areText; i++ {
			switch {
			case text[i] == '"' && f.quoted && r.separator != '\t': // which the file has doubled, where an export would escape it
				b.areText = !bytes.Contains(text[:i], []byte(`\"`))
			case text[i] != '\\':
			case i+1 < len(text) && !r.couldBeEscape(text[i+1], f.quoted):
				b.areText = true
			default:
				i++
				if b.doubt == nil {
					b.line, b.doubt = at.Line, badInput(at, "a backslash in '%.60s' could be text, or an escape as MySQL's exports write it; give --escapes none for the first, or --escapes mysql for the second", text)
				}
			}
		}
	}
}

// couldBeEscape knows that INTO OUTFILE writes only \0 with a letter. The mysql client, whose separator is a tab, adds \n and \t.
// Dumpling and mydumper, which use either tabs or quotes, add \n, \r and \Z.
func (r *recordReader) couldBeEscape(next byte, quoted bool) bool {
	letters := "0"
	if r.separator == '\t' {
		letters = "0nrtZ"
	} else if quoted {
		letters = "0nrZ"
	}
	return r.needsEscape(next) || strings.IndexByte(letters, next) >= 0
}

// unsettled returns the doubt, unless the file has shown that its backslashes are text.
func (b *backslashes) unsettled() error {
	if b.areText {
		return nil
	}
	return b.doubt
}
