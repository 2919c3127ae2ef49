package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// CSV describes files of delimited text: RFC 4180, and what spreadsheets make of it.
type CSV struct {
	Table string
	// Separator, if it is zero, is the one with which each file's first line fits the table.
	Separator byte
	// Null is the text that stands for NULL, unless it is in quotes.
	Null string
	// Header says that each file's first line names its columns. Otherwise it has all the table's, in order.
	Header bool
	// Encoding is the name of that of the files that have no byte order mark. It is UTF-8 if it is empty.
	Encoding string
	// Decimal is the decimal mark, and DateOrder is "dmy" or "mdy". Without them, values that could be read in two ways are refused.
	Decimal   byte
	DateOrder string
}

// csvReader turns one file's records into the rows of an INSERT.
type csvReader struct {
	recordReader
	values
	columns []*column // of each field, or nil for one that has no name
	header  []string
	guessed bool // the separator was, so in a file of one column nothing has shown that it is one
}

// readCSV returns how many empty records it has passed over.
func readCSV(r *lineReader, v values, table []*column, k chunker) (empty int64, _ error) {
	c := &csvReader{recordReader: recordReader{lineReader: r}, values: v}
	head, err := c.begin(table)
	if err != nil {
		return 0, err
	}
	for !c.onlyBlankLinesLeft() {
		at := c.Place
		if c.startsWith(byteOrderMark) {
			return 0, badInput(at, "this line begins with a byte order mark, so two files were joined here; give the parts as files of their own")
		}
		if err := c.read(); err != nil || c.err != nil {
			return 0, cmp.Or(c.err, err)
		}
		if c.isEmpty() {
			empty++
		} else if err := k.addRow(c.Table, head, at, func(rows []byte) ([]byte, error) { return c.appendRow(rows, at) }); err != nil {
			return 0, err
		}
	}
	if c.err != nil { // a resumed import would take the open chunk for a full one
		return 0, c.err
	}
	return empty, k.flush()
}

// isEmpty reports whether the record is a blank line, or the empty row of a spreadsheet. In a file
// of one column, or in one that writes NULL as nothing, that is how a row of empty values looks.
func (c *csvReader) isEmpty() bool {
	return c.isBlank() && len(c.columns) > 1 && (c.Null != "" || len(c.fields) == 1)
}

func (c *csvReader) appendRow(rows []byte, at Place) (_ []byte, err error) {
	if len(c.fields) < len(c.columns) || c.guessed && len(c.columns) == 1 && len(c.fields) > 1 {
		return nil, c.errCount(at)
	} else if slices.EqualFunc(c.fields, c.header, func(f field, name string) bool { return string(c.text(f)) == name }) && len(c.header) > 1 {
		return nil, badInput(at, "this line repeats the header; remove it, or give the parts as files of their own")
	}
	separator := byte('(')
	for i, f := range c.fields {
		if i >= len(c.columns) || c.columns[i] == nil {
			if len(c.text(f)) > 0 {
				return nil, c.errCount(at)
			}
			continue
		}
		rows, separator = append(rows, separator), ','
		if rows, err = c.appendValue(rows, c.columns[i], c.text(f), f.quoted); err != nil {
			return nil, badInput(at, "%.60q in column %s %v", c.text(f), c.columns[i].name, err)
		}
	}
	return append(rows, ')'), nil
}

func (c *csvReader) errCount(at Place) error {
	named := len(slices.DeleteFunc(slices.Clone(c.columns), func(c *column) bool { return c == nil }))
	return badInput(at, "Column count is %d, and this line has %d fields; put a field that contains %q in double quotes, or give another --separator", named, len(c.fields), c.separator)
}

// begin reads up to the first row, and returns the INSERT up to its rows.
func (c *csvReader) begin(table []*column) (head string, _ error) {
	for c.Header && (c.skip("\r\n") || c.skip("\n") || c.skip("\r")) {
	}
	if c.onlyBlankLinesLeft() {
		return "", badInput(c.Place, "the file is empty, so the program that was to write it has probably failed")
	}
	c.endsLinesWithCR = firstLineEndsWithCR(c.peek(lookAhead))
	c.separator = c.Separator
	if hint := c.peek(6); len(hint) == 6 && bytes.HasPrefix(hint, []byte("sep=")) && (hint[5] == '\r' || hint[5] == '\n') { // which Excel obeys
		c.separator = hint[4]
		c.in.Discard(5)
		c.endOfLine()
	}
	if c.separator == 0 {
		if err := c.chooseSeparator(table); err != nil {
			return "", err
		}
	}
	c.mayUseComma = c.separator == ';'
	head = "INSERT INTO " + QuoteName(c.Table)
	if !c.Header {
		c.columns = visible(table)
		return head + " VALUES ", nil
	}
	names, err := c.readHeader(table)
	return fmt.Sprintf("%s (%s) VALUES ", head, strings.Join(names, ",")), err
}

// chooseSeparator tries each of the usual ones against the table. It takes a comma unless another fits better.
func (c *csvReader) chooseSeparator(table []*column) error {
	most, rival := -1, byte(0)
	for _, separator := range []byte(",;\t|") {
		if fits := c.fitOf(separator, table); fits > most {
			c.separator, most, rival = separator, fits, 0
		} else if fits == most && fits > 0 && !c.Header {
			rival = separator
		}
	}
	if rival != 0 && len(visible(table)) > 1 {
		return badInput(c.Place, "both %q and %q divide this line into the table's columns; say which is meant, with --separator", c.separator, rival)
	}
	c.guessed = true
	return nil
}

// fitOf returns how many columns the header names, or else 1 if the first line has a field for each column.
func (c *csvReader) fitOf(separator byte, table []*column) (fits int) {
	first := recordReader{lineReader: newLineReader(bytes.NewReader(c.peek(lookAhead)), c.File), separator: separator}
	first.endsLinesWithCR = c.endsLinesWithCR
	switch {
	case first.read() != nil:
	case c.Header:
		for _, f := range first.fields {
			if columnNamed(table, string(first.text(f))) != nil {
				fits++
			}
		}
	case len(first.fields) == len(visible(table)):
		fits = 1
	}
	return fits
}

// readHeader checks the header against the table at once, since a file that is something else may have no other line.
func (c *csvReader) readHeader(table []*column) (quotedNames []string, _ error) {
	at := c.Place
	c.padded = isPadded(c.peek(lookAhead), c.separator)
	if err := c.read(); err != nil {
		return nil, err
	}
	for _, f := range c.fields {
		name := string(c.text(f))
		found := columnNamed(table, name)
		switch {
		case found == nil && strings.TrimSpace(name) == "" && !c.isBlank(): // a spreadsheet's unused column
		case found == nil:
			return nil, badInput(at, "the header has %.60q, and table %s has only the columns %.400s; the first line must name columns, unless you give --header=false",
				name, c.Table, namesOf(table))
		case slices.Contains(c.columns, found):
			return nil, badInput(at, "the header has the column %s twice", found.name)
		default:
			quotedNames = append(quotedNames, QuoteName(found.name))
		}
		c.columns, c.header = append(c.columns, found), append(c.header, name)
	}
	return quotedNames, nil
}
