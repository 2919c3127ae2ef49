package importer

import "bytes"

// lookAhead is how much of a file is looked at to learn its layout.
const lookAhead = 128 << 10

// recordReader divides delimited text into records and fields. It is not encoding/csv, which cannot tell a
// quoted field from a bare one, changes line breaks within fields, and takes no bare CR for the end of a line.
type recordReader struct {
	*lineReader
	separator byte
	padded    bool // a space follows each separator

	escapes, quotes string // as in Config
	terminator      string // of lines, if a program has exported the file; otherwise any line break is one

	// rawWidths has, by a field's position, how many bytes an export writes for it with no escapes, as it does for a BIT.
	rawWidths map[int]int

	record []byte // the texts of the last record's fields
	fields []field
}

type field struct {
	start, end int // in the record
	quoted     bool
	escaped    bool
}

// isBare reports whether the file has the field's text just as it is, so that it may stand for NULL.
func (f field) isBare() bool { return !f.quoted && !f.escaped }

func (r *recordReader) text(f field) []byte { return r.record[f.start:f.end] }

// isBlank reports whether the last record has nothing but separators and spaces.
func (r *recordReader) isBlank() bool {
	for _, f := range r.fields {
		if f.quoted || len(bytes.TrimSpace(r.text(f))) > 0 {
			return false
		}
	}
	return true
}

// onlyBlankLinesLeft also passes the Ctrl-Z with which some Windows programs end a file.
func (r *recordReader) onlyBlankLinesLeft() bool {
	const blanks = "\r\n\x1a"
	if next := r.peek(1); len(bytes.TrimLeft(next, blanks)) > 0 {
		return false
	}
	const mostBlanks = 4 << 10
	rest := r.peek(mostBlanks)
	return len(rest) < mostBlanks && len(bytes.TrimLeft(rest, blanks)) == 0
}

// firstLineEndsWithCR reports whether the first line break outside quotes is a CR without an LF.
func firstLineEndsWithCR(start []byte) bool {
	quoted := false
	for i, b := range start {
		if b == '"' {
			quoted = !quoted
		} else if !quoted && (b == '\r' || b == '\n') {
			return b == '\r' && !bytes.HasPrefix(start[i:], []byte("\r\n"))
		}
	}
	return false
}

// isPadded reports whether a space follows every separator of the first line, as in "id, name".
func isPadded(start []byte, separator byte) bool {
	if end := bytes.IndexAny(start, "\r\n"); end >= 0 {
		start = start[:end]
	}
	count := bytes.Count(start, []byte{separator})
	return count > 0 && count == bytes.Count(start, []byte{separator, ' '})
}

// read reads one record. After an error, the fields are those up to the fault.
func (r *recordReader) read() error {
	r.record, r.fields = r.record[:0], r.fields[:0]
	if r.terminator != "" {
		return r.readExported()
	}
	for more := true; more; {
		if r.padded && len(r.fields) > 0 {
			r.skip(" ")
		}
		f := field{start: len(r.record), quoted: r.quotes != None && r.skip(`"`)}
		if f.quoted {
			if err := r.readQuoted(); err != nil {
				r.fields = append(r.fields, field{start: f.start, end: len(r.record), quoted: true})
				return err
			}
		}
		closed, at := len(r.record), r.Place
		more = r.readBare()
		if f.quoted && len(bytes.TrimLeft(r.record[closed:], " ")) > 0 {
			r.fields = append(r.fields, field{start: f.start, end: closed, quoted: true})
			return badInput(at, "a closing quote is followed by %.60q; write a quote within a field twice", r.record[closed:])
		} else if f.quoted {
			r.record = r.record[:closed]
		}
		f.end = len(r.record)
		r.fields = append(r.fields, f)
	}
	return nil
}

func (r *recordReader) readQuoted() error {
	for at := r.Place; ; {
		b, ok := r.next()
		if !ok {
			return badInput(at, "the file ends inside this quoted field")
		}
		if b == '"' && !r.skip(`"`) {
			return nil
		}
		r.record = append(r.record, b)
	}
}

// readBare reads to the end of a field, and reports whether the record goes on.
func (r *recordReader) readBare() (more bool) {
	for {
		b, ok := r.next()
		switch {
		case !ok, r.endsLine(b), b == '\x1a' && r.atEnd():
			return false
		case b == r.separator:
			return true
		}
		r.record = append(r.record, b)
	}
}

// endsLine reports whether a byte that has been read begins a line break, and reads the rest of that.
// Windows programs that add a CR to every LF write CR CR LF.
func (r *recordReader) endsLine(b byte) bool {
	return b == '\n' || b == '\r' && (r.skip("\n") || r.skip("\r\n") || r.endsLinesWithCR)
}

func (r *recordReader) endOfLine() {
	b, _ := r.next()
	r.endsLine(b)
}
