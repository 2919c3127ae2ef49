package importer

import (
	"bytes"
	"strings"
)

// dumpReader divides SQL into statements as the mysql client does, and an INSERT further into rows.
// Its script says what they mean.
type dumpReader struct {
	*lineReader
	chunker
	file      file
	delimiter string
	script    *script
	rows      int64
	gainedCRs bool // the last line between statements, or else the first of all, ends in CR LF, and so do those within strings
}

func readDump(r *lineReader, f file, k chunker, sc *script) error {
	d := &dumpReader{lineReader: r, chunker: k, file: f, delimiter: ";", script: sc}
	firstLine, _, _ := bytes.Cut(r.peek(lookAhead), []byte("\n"))
	d.refusesZeros, d.gainedCRs = true, bytes.HasSuffix(firstLine, []byte("\r"))
	if f.layout == byMydumper {
		d.delimiter, sc.fromMydumper = ";\n", true
		sc.modes = modes{} // each file has its own settings
		sc.keys.off = true // as under its own loader
		sc.tally.files[f.name()] = true
		defer func() { sc.tally.rows[f.stem()] += d.rows }()
	} else if d.startsWith("\xff\xfe") || d.startsWith("\xfe\xff") {
		return badInput(d.Place, "the file is in UTF-16, as PowerShell's > writes it, which also garbles accents and bytes; dump it again with --result-file")
	} else if d.startsWith("\x1f\x8b") || d.startsWith("\x28\xb5\x2f\xfd") {
		return badInput(d.Place, "the file is compressed, so its name must end in .gz for gzip, or in .zst for zstd")
	} else if d.atEnd() {
		return badInput(d.Place, "the file is empty, so the program that was to write it has probably failed")
	}
	for statements := 0; ; statements++ {
		if err := d.skipBlanks(); err != nil {
			return err
		} else if d.err != nil { // a resumed import would take the open chunk for a full one
			return d.err
		} else if d.atEnd() && statements == 0 && !f.isSQL() {
			return badInput(Place{f.path, 1}, "the file has no SQL but comments; if its lines are rows, name their table with --table")
		} else if d.atEnd() {
			return d.flush()
		}
		if err := d.readStatement(); err != nil {
			return err
		}
	}
}

func isBlank(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }

// commentEnd returns what ends the comment that comes next, or "" if none does. The server executes
// some comments, so those are none. The one that puts MariaDB's client in its sandbox is.
func (d *dumpReader) commentEnd() string {
	const sandbox = "/*M!999999"
	switch ahead := d.peek(3); {
	case bytes.HasPrefix(ahead, []byte("#")), bytes.HasPrefix(ahead, []byte("--")) && (len(ahead) == 2 || isBlank(ahead[2])):
		return "\n"
	case bytes.HasPrefix(ahead, []byte("/*")) && !d.startsWith("/*!") && !d.startsWith("/*M!"), d.startsWith(sandbox), d.startsWith("/*!999999"):
		return "*/"
	}
	return ""
}

// skipBlanks passes over comments too.
func (d *dumpReader) skipBlanks() error {
	for !d.atEnd() {
		switch c := d.peek(1)[0]; {
		case d.skip("\r\n"):
			d.gainedCRs = true
		case d.skip("\n"):
			d.gainedCRs = false
		case isBlank(c):
			d.next()
		case strings.IndexByte("#-/", c) >= 0 && d.commentEnd() != "":
			at, end := d.Place, d.commentEnd()
			text, closed := d.appendThrough(nil, end)
			if !closed && end != "\n" {
				return badInput(at, "the file ends inside this comment")
			}
			if end == "\n" {
				d.gainedCRs = bytes.HasSuffix(text, []byte("\r\n"))
			}
			if err := d.script.comment(at, string(text)); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	return nil
}

func (d *dumpReader) startsWithWord(word string) bool {
	ahead := d.peek(len(word) + 1)
	return len(ahead) > len(word) && strings.EqualFold(string(ahead[:len(word)]), word) && (isBlank(ahead[len(word)]) || ahead[len(word)] == '(')
}

func (d *dumpReader) readStatement() error {
	at := d.Place
	switch {
	case d.skip(d.delimiter):
		return nil
	case d.startsWithWord("delimiter"):
		line, _ := d.appendThrough(nil, "\n")
		if d.delimiter = string(bytes.TrimSpace(line[len("delimiter"):])); d.delimiter == "" {
			return badInput(at, "DELIMITER is followed by nothing")
		}
		return nil
	case d.startsWithWord("insert"), d.startsWithWord("replace"):
		return d.readInsert()
	}
	text, err := d.appendUntil(nil, func([]byte) bool { return d.skip(d.delimiter) })
	if err != nil {
		return err
	}
	if err := d.flush(); err != nil {
		return err
	}
	if d.file.layout == byMydumper {
		if ts := d.script.modes.lex(string(text)); len(ts) > 0 && ts[0].Is("load") {
			return d.readLoadData(at, ts)
		}
	}
	s, err := d.script.statement(at, string(text))
	if err != nil || s.kind == ignored {
		return d.to.refuse(err)
	}
	if err := d.to.statement(s); err != nil || s.kind != createsTable {
		return err
	}
	return d.afterCreateTable(s)
}

// afterCreateTable sees to the rows that a directory keeps in other files.
func (d *dumpReader) afterCreateTable(s statement) error {
	switch sc := d.script; d.file.layout {
	case byTab:
		return d.readTabRows(s, d.file.tabRows())
	case byMydumper:
		sc.tables[strings.TrimSuffix(d.file.name(), "-schema.sql")] = s.table
		for _, column := range definedColumns(sc.modes.lex(s.text)) {
			sc.definedBy[s.table] = append(sc.definedBy[s.table], column[0].Value())
		}
	}
	return nil
}

// appendUntil copies text until done says so, which it asks only outside quotes and comments.
func (d *dumpReader) appendUntil(text []byte, done func(text []byte) bool) (_ []byte, err error) {
	for at := d.Place; !done(text); {
		if end := d.commentEnd(); end != "" {
			text, _ = d.appendThrough(text, end)
			continue
		}
		c, ok := d.next()
		switch {
		case !ok:
			return nil, badInput(at, "the file ends inside this statement")
		case c == '`':
			text, _ = d.appendThrough(append(text, c), "`")
		case c == '\'' || c == '"':
			if text, err = d.appendString(text, c, c); err != nil {
				return nil, err
			}
		default:
			text = append(text, c)
		}
	}
	return text, nil
}

// appendString copies a string whose opening quote has been read, and puts it in other quotes if need be.
func (d *dumpReader) appendString(text []byte, quote, newQuote byte) ([]byte, error) {
	at, encloses := d.Place, quotesStrings
	if quote == '"' {
		encloses = d.script.modes.quoting
	}
	for text = append(text, newQuote); ; {
		c, ok := d.nextInString()
		switch {
		case !ok:
			return nil, badInput(at, "the file ends inside this string")
		case c == '\\' && encloses != quotesNames:
			escaped, _ := d.nextInString()
			if escaped == quote && encloses == quotesEither {
				return nil, badInput(at, `an import cannot tell whether \" ends these double quotes, as the dump has computed its sql_mode; spell that out, or use other quotes`)
			}
			text = append(text, c, escaped)
		case c == quote && d.skip(string(quote)):
			if quote == '"' && newQuote == '"' { // it may be a name, in which a backslash escapes nothing
				text = append(text, quote, quote)
			} else {
				text = append(text, '\\', quote)
			}
		case c == quote:
			return append(text, newQuote), nil
		case c == newQuote:
			text = append(text, '\\', c)
		default:
			text = append(text, c)
		}
	}
}

func (d *dumpReader) nextInString() (byte, bool) {
	c, ok := d.next()
	if c == '\r' && d.gainedCRs && d.startsWith("\n") {
		return d.next()
	}
	return c, ok
}

func (d *dumpReader) readInsert() error {
	at := d.Place
	text, err := d.appendUntil(nil, func(text []byte) bool {
		afterWord := len(text) > 0 && (isBlank(text[len(text)-1]) || text[len(text)-1] == ')' || text[len(text)-1] == '`')
		return afterWord && (d.startsWithWord("values") || isNamed(text) && d.startsWithWord("value")) || d.startsWith(d.delimiter)
	})
	if err != nil {
		return err
	}
	if d.startsWith(d.delimiter) {
		return d.passOver(errInsert(at))
	}
	table, head, err := d.script.insert(at, string(text))
	if err != nil {
		return d.passOver(err)
	}
	d.in.Discard(len("value"))
	_ = d.skip("s") || d.skip("S")
	for more := true; more; more = d.skip(",") {
		if err := d.skipBlanks(); err != nil {
			return err
		}
		if err := d.addRow(table, head, d.Place, d.appendRow); err != nil {
			return err
		}
		d.rows++
		if err := d.skipBlanks(); err != nil {
			return err
		}
	}
	if !d.skip(";") && !d.skip(d.delimiter) {
		return badInput(d.Place, "a row is followed by %q, and not by a comma or the end of its statement", d.peek(20))
	}
	return nil
}

// passOver reads the rest of a statement that is refused, if the consumer wants to go on.
func (d *dumpReader) passOver(fault error) error {
	if err := d.flush(); err != nil {
		return err
	} else if err := d.to.refuse(fault); err != nil {
		return err
	}
	_, err := d.appendUntil(nil, func([]byte) bool { return d.skip(d.delimiter) })
	return err
}

// isNamed reports whether the start of an INSERT ends with its list of columns, or with a name in backquotes. VALUE can also be the name of either.
func isNamed(start []byte) bool {
	start = bytes.TrimRight(start, " \t\r\n")
	return bytes.HasSuffix(start, []byte(")")) || bytes.HasSuffix(start, []byte("`")) && !bytes.Contains(start, []byte("("))
}

// appendRow puts all strings in single quotes, since the server reads a long INSERT of those fastest.
// If double quotes may enclose a name, it leaves them for the server to interpret.
func (d *dumpReader) appendRow(rows []byte) (_ []byte, err error) {
	at := d.Place
	if !d.startsWith("(") {
		return nil, badInput(at, "a row should begin with a parenthesis, not with %q", d.peek(20))
	}
	start, computed := len(rows), false
	for depth := 0; ; {
		c, ok := d.next()
		switch {
		case !ok:
			return nil, badInput(at, "the file ends inside this row")
		case c == ';':
			return nil, badInput(at, "this row has no closing parenthesis")
		case c == '\'' || c == '"':
			quote := byte('\'')
			if d.script.modes.quoting != quotesStrings {
				quote = c
			}
			if rows[len(rows)-1] == quote { // or two adjacent strings would become one with a quote in it
				rows = append(rows, ' ')
			}
			if rows, err = d.appendString(rows, c, quote); err != nil {
				return nil, err
			}
			continue
		case c == '`':
			rows, _ = d.appendThrough(append(rows, c), "`")
			continue
		case c == '#' || c == '-' || c == '/':
			d.in.UnreadByte()
			if end := d.commentEnd(); end != "" {
				d.appendThrough(nil, end)
				c = ' '
			} else {
				d.next()
			}
		case c == '@':
			computed = true
		case c == '(':
			depth++
			computed = computed || depth > 1
		case c == ')':
			depth--
		}
		rows = append(rows, c)
		if depth == 0 && computed {
			return rows, checkValues(at, d.script.modes.lex(string(rows[start:])), true)
		} else if depth == 0 {
			return rows, nil
		}
	}
}
