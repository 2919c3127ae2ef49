package importer

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"
)

// dumpReader divides SQL into statements as the mysql client does, and an INSERT further into rows.
// It leaves all other syntax to the server.
type dumpReader struct {
	*lineReader
	chunker
	delimiter string
	whole     *completeness
}

// completeness is the evidence, over all of a dump's files, that the program which wrote it has finished.
// One that fails between two statements leaves no other sign.
type completeness struct {
	hasContent bool  // beyond settings
	unmatched  Place // of mysqldump's first comment, until its last has come
}

func (c *completeness) check(first Place) error {
	switch {
	case c.unmatched != Place{}:
		return badInput(c.unmatched, `the dump that begins here has no line "-- Dump completed", so it was cut short; if you meant to cut it, remove this line`)
	case !c.hasContent:
		return badInput(first, "the dump is empty")
	}
	return nil
}

func readDump(r *lineReader, f file, k chunker, whole *completeness) error {
	d := &dumpReader{lineReader: r, chunker: k, delimiter: ";", whole: whole}
	if f.fromMydumper {
		d.delimiter = ";\n"
	}
	for d.skipBlanks(); !d.atEnd(); d.skipBlanks() {
		if err := d.readStatement(); err != nil {
			return err
		}
	}
	return d.flush()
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
func (d *dumpReader) skipBlanks() {
	for !d.atEnd() {
		switch c := d.peek(1)[0]; {
		case isBlank(c):
			d.next()
		case strings.IndexByte("#-/", c) >= 0 && d.commentEnd() != "":
			d.skipComment()
		default:
			return
		}
	}
}

func (d *dumpReader) skipComment() {
	switch {
	case d.startsWith("-- MySQL dump "), d.startsWith("-- MariaDB dump "):
		d.whole.unmatched = cmp.Or(d.whole.unmatched, d.Place)
	case d.startsWith("-- Dump completed"):
		d.whole.unmatched, d.whole.hasContent = Place{}, true // the database may really have been empty
	}
	d.appendThrough(nil, d.commentEnd())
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
	s := statement{at, string(text)}
	if kind, _, _ := s.classify(); kind != setting && kind != ignored {
		d.whole.hasContent = true
	}
	return d.to.statement(s)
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
	at := d.Place
	for text = append(text, newQuote); ; {
		c, ok := d.next()
		switch {
		case !ok:
			return nil, badInput(at, "the file ends inside this string")
		case c == '\\':
			escaped, _ := d.next()
			text = append(text, c, escaped)
		case c == quote && d.skip(string(quote)):
			text = append(text, '\\', quote)
		case c == quote:
			return append(text, newQuote), nil
		case c == newQuote:
			text = append(text, '\\', c)
		default:
			text = append(text, c)
		}
	}
}

const namePattern = "(`(?:[^`]|``)+`|[\\w$]+)"

var insertHead = regexp.MustCompile(`(?is)^(?:insert|replace)\s+(?:(?:ignore|delayed|low_priority)\s+)*into\s+` + namePattern + `\s*(?:\(.*\))?\s*$`)

func unquoteName(name string) string {
	if name[0] != '`' {
		return name
	}
	return strings.ReplaceAll(name[1:len(name)-1], "``", "`")
}

func (d *dumpReader) readInsert() error {
	const values = "values"
	at := d.Place
	text, err := d.appendUntil(nil, func(text []byte) bool {
		afterWord := len(text) > 0 && (isBlank(text[len(text)-1]) || text[len(text)-1] == ')')
		return afterWord && d.startsWithWord(values) || d.startsWith(d.delimiter)
	})
	if err != nil {
		return err
	}
	match := insertHead.FindSubmatch(text)
	if match == nil || d.startsWith(d.delimiter) {
		return badInput(at, "an import takes only INSERT INTO table VALUES, with no database in the table's name")
	}
	d.in.Discard(len(values))
	table, head := unquoteName(string(match[1])), string(text)+" VALUES "
	for more := true; more; more = d.skip(",") {
		d.skipBlanks()
		if err := d.addRow(table, head, d.Place, d.appendRow); err != nil {
			return err
		}
		d.skipBlanks()
	}
	if !d.skip(";") && !d.skip(d.delimiter) {
		return badInput(d.Place, "a row is followed by %q, and not by a comma or the end of its statement", d.peek(20))
	}
	return nil
}

// appendRow puts all strings in single quotes, since the server reads a long INSERT of those fastest.
func (d *dumpReader) appendRow(rows []byte) (_ []byte, err error) {
	at := d.Place
	if !d.startsWith("(") {
		return nil, badInput(at, "a row should begin with a parenthesis, not with %q", d.peek(20))
	}
	for depth := 0; ; {
		c, ok := d.next()
		switch {
		case !ok:
			return nil, badInput(at, "the file ends inside this row")
		case c == ';':
			return nil, badInput(at, "this row has no closing parenthesis")
		case c == '\'' || c == '"':
			if rows, err = d.appendString(rows, c, '\''); err != nil {
				return nil, err
			}
			continue
		case c == '(':
			depth++
		case c == ')':
			depth--
		}
		rows = append(rows, c)
		if depth == 0 {
			return rows, nil
		}
	}
}

// kind is what an import does with a statement.
type kind int

const (
	// An other statement is run once all the rows before it are in their tables, since it may be a trigger.
	other kind = iota
	ignored
	setting
	// A mixedSetting sets both a variable that is ignored and one that decides what is stored.
	mixedSetting
	// changesRows would have another effect if it ran twice.
	changesRows
	createsTable
	dropsTable
	// namesDatabase is CREATE DATABASE, ALTER DATABASE or USE. An import has a database of its own.
	namesDatabase
)

var executableComment = regexp.MustCompile(`/\*M?!\d*|\*/`)

const (
	ignoredVariable = `\b(autocommit|gtid_purged|gtid_slave_pos|sql_log_bin)\b`
	obeyedVariable  = `\b(time_zone|sql_mode|names|character_set_\w+|collation_\w+)\b`
)

var kinds = []struct {
	pattern *regexp.Regexp
	kind
}{
	// Transactions, locks and replication are the business of whoever loads the dump.
	{regexp.MustCompile(`(?is)^((un)?lock\s+tables?|commit|begin|start\s+transaction|drop\s+(database|schema)|change\s+(master|replication))\b`), ignored},
	{regexp.MustCompile(`(?is)^alter\s+table\s+` + namePattern + `\s+(dis|en)able\s+keys$`), ignored},
	{regexp.MustCompile(`(?is)^set\b.*(` + ignoredVariable + `.*` + obeyedVariable + `|` + obeyedVariable + `.*` + ignoredVariable + `)`), mixedSetting},
	{regexp.MustCompile(`(?is)^set\b.*` + ignoredVariable), ignored},
	{regexp.MustCompile(`(?is)^(update|call|with|load|insert|replace)\b`), changesRows},
	{regexp.MustCompile(`(?is)^set\b`), setting},
	{regexp.MustCompile(`(?is)^create\s+table\s+(?:if\s+not\s+exists\s+)?` + namePattern + `\s*\(`), createsTable},
	{regexp.MustCompile(`(?is)^drop\s+table\s+if\s+exists\s+` + namePattern + `$`), dropsTable},
	{regexp.MustCompile(`(?is)^(?:use|(?:create|alter)\s+(?:database|schema))\s+(?:if\s+not\s+exists\s+)?` + namePattern + `(.*)$`), namesDatabase},
}

// classify also returns the table or database that the statement names, and for a database its options.
func (s statement) classify() (_ kind, name, options string) {
	text := strings.TrimSpace(executableComment.ReplaceAllString(s.text, " "))
	for _, k := range kinds {
		match := k.pattern.FindStringSubmatch(text)
		switch {
		case match == nil:
		case k.kind != createsTable && k.kind != dropsTable && k.kind != namesDatabase:
			return k.kind, "", ""
		default:
			return k.kind, unquoteName(match[1]), strings.TrimSpace(strings.Join(match[2:], ""))
		}
	}
	return other, "", ""
}
