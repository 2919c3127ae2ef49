package importer

import (
	"strings"
)

// CSV describes files of delimited text, as in RFC 4180.
type CSV struct {
	Table     string
	Separator byte
	// Null is the text that stands for NULL, unless it is in quotes.
	Null string
	// Header says that each file's first line names its columns. Otherwise it has all the table's, in order.
	Header bool
}

// csvReader is not encoding/csv, which cannot tell a quoted field from a bare one, and changes line breaks within fields.
type csvReader struct {
	*lineReader
	*CSV
	field []byte
}

func readCSV(r *lineReader, format *CSV, k chunker) error {
	c := &csvReader{lineReader: r, CSV: format}
	head := "INSERT INTO " + quoteName(c.Table)
	if c.Header && !c.atEnd() {
		var names []string
		if err := c.eachField(func(bool) { names = append(names, quoteName(string(c.field))) }); err != nil {
			return err
		}
		head += " (" + strings.Join(names, ",") + ")"
	}
	head += " VALUES "
	for !c.atEnd() {
		if err := k.addRow(c.Table, head, c.Place, c.appendRow); err != nil {
			return err
		}
	}
	return k.flush()
}

func (c *csvReader) appendRow(rows []byte) ([]byte, error) {
	separator := byte('(')
	err := c.eachField(func(quoted bool) {
		rows, separator = append(rows, separator), ','
		if !quoted && string(c.field) == c.Null {
			rows = append(rows, "NULL"...)
			return
		}
		rows = append(rows, '\'')
		for _, b := range c.field {
			if b == '\'' || b == '\\' {
				rows = append(rows, '\\')
			}
			rows = append(rows, b)
		}
		rows = append(rows, '\'')
	})
	return append(rows, ')'), err
}

// eachField reads one record, and calls visit with each of its fields in c.field.
func (c *csvReader) eachField(visit func(quoted bool)) error {
	for more := true; more; {
		c.field = c.field[:0]
		quoted := c.skip(`"`)
		if quoted {
			if err := c.readQuoted(); err != nil {
				return err
			}
		}
		length := len(c.field)
		more = c.readBare()
		if quoted && len(c.field) > length {
			return badInput(c.lastPlace(more), "a closing quote is followed by %q; write a quote within a field twice", c.field[length:])
		}
		visit(quoted)
	}
	return nil
}

// lastPlace returns where the last field ended.
func (c *csvReader) lastPlace(lineGoesOn bool) Place {
	if lineGoesOn {
		return c.Place
	}
	return Place{c.File, max(c.Line-1, 1)}
}

func (c *csvReader) readQuoted() error {
	for at := c.Place; ; {
		b, ok := c.next()
		if !ok {
			return badInput(at, "the file ends inside this quoted field")
		}
		if b == '"' && !c.skip(`"`) {
			return nil
		}
		c.field = append(c.field, b)
	}
}

// readBare reads to the end of a field, and reports whether the record goes on.
func (c *csvReader) readBare() (more bool) {
	for {
		b, ok := c.next()
		switch {
		case !ok, b == '\n', b == '\r' && c.skip("\n"):
			return false
		case b == c.Separator:
			return true
		}
		c.field = append(c.field, b)
	}
}
