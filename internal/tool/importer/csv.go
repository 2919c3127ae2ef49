package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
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
	// SkipLines is how many lines each file has before its header, or its first row.
	SkipLines int
	// IgnoreColumns are the fields to leave out: names in the header or, if there is none, positions that count from 1.
	IgnoreColumns []string
	// Quotes is DoubleQuotes if those may enclose a field, and None if they are text. If it is empty they enclose
	// fields, except in a file that looks like one of INTO OUTFILE, which is refused if a field begins with one.
	Quotes string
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
	backslashes
	header  []string
	guessed bool // the separator was, so in a file of one column nothing has shown that it is one
}

// excelsHint matches a first line that tells Excel the separator. In one of MySQL's exports, such a line is a row.
var excelsHint = regexp.MustCompile(`^sep=.[\r\n]`)

// ignoredColumn stands for each field that the user has asked to leave out.
var ignoredColumn = new(column)

// readCSV returns how many empty records it has passed over.
func readCSV(r recordReader, v values, table []*column, k chunker) (empty int64, _ error) {
	c := &csvReader{recordReader: r, values: v}
	c.areText = c.escapes != ""
	head, err := c.begin(table)
	if err != nil {
		return 0, err
	}
	for !c.atEnd() && (c.terminator != "" || !c.onlyBlankLinesLeft()) {
		at := c.Place
		if err := c.readRecord(); err != nil {
			return 0, cmp.Or(c.err, c.unsettled(), err)
		}
		if c.isEmpty() {
			empty++
		} else if err := k.addRow(c.Table, head, at, func(rows []byte) ([]byte, error) { return c.appendRow(rows, at) }); err != nil {
			if err := cmp.Or(c.unsettled(), k.to.refuseRow(c.Table, err)); err != nil {
				return 0, err
			}
		}
	}
	if err := cmp.Or(c.err, c.unsettled()); err != nil { // a resumed import would take the open chunk for a full one
		return 0, err
	}
	return empty, k.flush()
}

// readRecord refuses a record that could be read in two ways.
func (c *csvReader) readRecord() error {
	at := c.Place
	if c.startsWith(byteOrderMark) && c.terminator == "" {
		return badInput(at, "this line begins with a byte order mark, so two files were joined here; give the parts as files of their own")
	}
	err := c.read()
	if !c.areText {
		c.backslashes.note(&c.recordReader, at, c.Null)
	}
	// By default INTO OUTFILE writes tabs and no header, and leaves a value's own quotes as they are.
	likeOutfile := c.separator == '\t' && !c.Header && c.escapes == "" || (c.separator == '\t' || len(c.columns) == 1) && c.escapes == MySQLEscapes
	switch {
	case likeOutfile && c.quotes == "" && slices.ContainsFunc(c.fields, func(f field) bool { return f.quoted }):
		return badInput(at, "a field begins with a quote, which could enclose it, or be part of it as in MySQL's exports; give --quotes double for the first, or --quotes none for the second")
	case c.unsettled() != nil && at.Line > c.backslashes.line+linesOfDoubt:
		return c.unsettled()
	}
	return cmp.Or(c.err, err)
}

// isEmpty reports whether the record is a blank line, or the empty row of a spreadsheet. In a file
// of one column, or in one that writes NULL as nothing, that is how a row of empty values looks.
func (c *csvReader) isEmpty() bool {
	return c.terminator == "" && c.isBlank() && len(c.columns) > 1 && (c.Null != "" || len(c.fields) == 1)
}

func (c *csvReader) appendRow(rows []byte, at Place) (_ []byte, err error) {
	if len(c.fields) < len(c.columns) || c.guessed && len(c.columns) == 1 && len(c.fields) > 1 {
		return nil, c.errCount(at)
	} else if slices.EqualFunc(c.fields, c.header, func(f field, name string) bool { return string(c.text(f)) == name }) && len(c.header) > 1 {
		return nil, badInput(at, "this line repeats the header; remove it, or give the parts as files of their own")
	}
	separator := byte('(')
	for i, f := range c.fields {
		if i < len(c.columns) && c.columns[i] == ignoredColumn {
			continue
		} else if i >= len(c.columns) || c.columns[i] == nil {
			if len(c.text(f)) > 0 {
				return nil, c.errCount(at)
			}
			continue
		}
		rows, separator = append(rows, separator), ','
		if rows, err = c.appendValue(rows, c.columns[i], c.text(f), !f.isBare()); err != nil {
			return nil, badInput(at, "%.60q in column %s %v", c.text(f), c.columns[i].name, err)
		}
	}
	return append(rows, ')'), nil
}

func (c *csvReader) errCount(at Place) error {
	named := len(slices.DeleteFunc(slices.Clone(c.columns), func(c *column) bool { return c == nil }))
	advice := ""
	if !c.Header {
		advice = "; --skip-lines passes over a title, and --ignore-column over the field at a position"
	} else if i := slices.Index(c.columns, nil); i >= 0 && len(c.fields) == len(c.columns) {
		advice = "; --ignore-column '' leaves out the columns that have no name"
	}
	return badInput(at, "Column count is %d, and this line has %d fields; put a field that contains %q in double quotes, or give another --separator%s", named, len(c.fields), c.separator, advice)
}

// begin reads up to the first row, and returns the INSERT up to its rows.
func (c *csvReader) begin(table []*column) (head string, _ error) {
	c.endsLinesWithCR = c.escapes != MySQLEscapes && firstLineEndsWithCR(c.peek(lookAhead))
	for c.Line <= c.SkipLines {
		if c.atEnd() {
			return "", badInput(c.Place, "the file ends within the %d lines that --skip-lines passes over", c.SkipLines)
		}
		c.next()
	}
	for c.Header && (c.skip("\r\n") || c.skip("\n") || c.skip("\r")) {
	}
	if c.onlyBlankLinesLeft() {
		return "", badInput(c.Place, "the file is empty, so the program that was to write it has probably failed")
	}
	if c.escapes == MySQLEscapes {
		c.terminator = terminatorOf(c.peek(lookAhead), c.escapes, c.quotes)
	}
	c.separator = c.Separator
	if hint := c.peek(6); c.escapes != MySQLEscapes && excelsHint.Match(hint) {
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
		return head + " VALUES ", c.ignorePositions()
	}
	names, err := c.readHeader(table)
	return fmt.Sprintf("%s (%s) VALUES ", head, strings.Join(names, ",")), err
}

// ignorePositions makes room among the table's columns for the fields that a file without a header has beyond them.
func (c *csvReader) ignorePositions() error {
	var positions []int
	for _, given := range c.IgnoreColumns {
		position, _ := strconv.Atoi(given)
		if position < 1 || position > len(c.columns)+len(c.IgnoreColumns) || slices.Contains(positions, position) {
			return badInput(c.Place, "the file has no header, so each --ignore-column must be another position from 1 to %d, and %q is not", len(c.columns)+len(c.IgnoreColumns), given)
		}
		positions = append(positions, position)
	}
	slices.Sort(positions)
	for _, position := range positions {
		c.columns = slices.Insert(c.columns, position-1, ignoredColumn)
	}
	return nil
}

var usualSeparators = []byte(",;\t|")

// chooseSeparator tries each of the usual ones against the table. It takes a comma unless another fits better.
func (c *csvReader) chooseSeparator(table []*column) error {
	most, rival := -1, byte(0)
	for _, separator := range usualSeparators {
		unquoted := c.lookingAhead(separator)
		if separator == '\t' { // see readRecord
			unquoted.quotes = cmp.Or(c.quotes, None)
		}
		if fits := max(c.fitOf(c.lookingAhead(separator), table), c.fitOf(unquoted, table)); fits > most {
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

// lookingAhead returns a reader of the next lines, which leaves them to be read again.
func (c *csvReader) lookingAhead(separator byte) *recordReader {
	ahead := &recordReader{lineReader: newLineReader(bytes.NewReader(c.peek(lookAhead)), c.File), separator: separator, escapes: c.escapes, quotes: c.quotes, terminator: c.terminator}
	ahead.Place, ahead.endsLinesWithCR = c.Place, c.endsLinesWithCR
	return ahead
}

// fitOf reads a line. It returns how many columns that names as a header, or else 1 if it has a field for each column.
func (c *csvReader) fitOf(first *recordReader, table []*column) (fits int) {
	switch {
	case first.read() != nil:
	case c.Header:
		for _, f := range first.fields {
			if columnNamed(table, string(first.text(f))) != nil {
				fits++
			}
		}
	case len(first.fields) == len(visible(table))+len(c.IgnoreColumns):
		fits = 1
	}
	return fits
}

// readHeader checks the header against the table at once, since a file that is something else may have no other line.
func (c *csvReader) readHeader(table []*column) (quotedNames []string, _ error) {
	at, likeliest := c.Place, c.findHeader(table)
	c.padded = isPadded(c.peek(lookAhead), c.separator)
	err := c.read()
	errTitle := badInput(at, "this line is not the header, which seems to be line %d; give --skip-lines %d to pass over what is above that", likeliest, likeliest-1)
	if err != nil && likeliest > at.Line {
		return nil, errTitle
	} else if err != nil {
		return nil, err
	}
	for _, f := range c.fields {
		name := string(c.text(f))
		found := columnNamed(table, name)
		switch {
		case slices.ContainsFunc(c.IgnoreColumns, func(given string) bool { return catalog.SameName(strings.TrimSpace(given), strings.TrimSpace(name)) }):
			found = ignoredColumn
		case found == nil && likeliest > at.Line:
			return nil, errTitle
		case found == nil && strings.TrimSpace(name) == "" && !c.isBlank(): // a spreadsheet's unused column
		case found == nil && likeliest == at.Line:
			return nil, badInput(at, "the header has %.60q, and table %s has only the columns %.400s; correct the name, or leave the column out with --ignore-column %.60q",
				name, c.Table, namesOf(table), name)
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
	if quotedNames == nil {
		return nil, badInput(at, "--ignore-column leaves none of the header's columns")
	}
	return quotedNames, nil
}

// findHeader returns which of the next lines names the most columns, or zero if none names any. That is only for advice.
func (c *csvReader) findHeader(table []*column) (line int) {
	const mostLines = 50
	most := 0
	for _, separator := range append([]byte{c.separator}, usualSeparators...) {
		for ahead := c.lookingAhead(separator); !ahead.atEnd() && ahead.Line < c.Line+mostLines; {
			at := ahead.Line
			if fits := c.fitOf(ahead, table); fits > most {
				line, most = at, fits
			}
		}
	}
	return line
}
