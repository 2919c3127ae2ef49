package importer

import (
	"fmt"
	"strings"
)

// Place is a line of a file.
type Place struct {
	File string
	Line int
}

func (p Place) String() string { return fmt.Sprintf("%s:%d", p.File, p.Line) }

// BadInput is an error that importing the same files again would meet again.
type BadInput struct {
	Place
	Err error
}

func (e *BadInput) Error() string { return fmt.Sprintf("%v: %v", e.Place, e.Err) }

func badInput(at Place, format string, args ...any) error {
	return &BadInput{at, fmt.Errorf(format, args...)}
}

// statement is any but an INSERT.
type statement struct {
	Place
	kind     kind
	text     string
	original string // the name by which it may refer to the dump's database
	table    string // that it creates
	empties  string // the table of a DELETE
}

// chunk is consecutive rows of one file, which are sent as one INSERT.
type chunk struct {
	file  string
	table string
	head  string // the INSERT, up to its rows
	rows  []byte // in parentheses, with commas between
	ends  []int  // of each row in rows
	lines []int  // on which each row begins

	settings   settings
	rowsBefore int64 // in the whole input
}

// insert returns the statement for the chunk's first few rows.
func (c *chunk) insert(rows int) string { return c.head + string(c.rows[:c.ends[rows-1]]) }

// place returns where a row, counted from 1, begins.
func (c *chunk) place(row int) Place { return Place{c.file, c.lines[row-1]} }

// halves divides a chunk that has several rows.
func (c *chunk) halves() (first, second *chunk) {
	n := len(c.ends) / 2
	start := c.ends[n-1] + len(",")
	first, second = new(*c), new(*c)
	first.ends, first.lines = c.ends[:n], c.lines[:n]
	second.rows, second.ends, second.lines = c.rows[start:], nil, c.lines[n:]
	for _, end := range c.ends[n:] {
		second.ends = append(second.ends, end-start)
	}
	return first, second
}

// consumer is given the input in order.
type consumer interface {
	beginFile(file)
	statement(statement) error
	chunk(*chunk) error
	// refuse and refuseRow are given an error after which the input can be read on. They return nil to have that done.
	refuse(error) error
	refuseRow(table string, err error) error
}

// strict is the part of a consumer that stops at the first fault.
type strict struct{}

func (strict) refuse(err error) error              { return err }
func (strict) refuseRow(_ string, err error) error { return err }

// chunker gathers rows into chunks of about one size, however the input groups them.
type chunker struct {
	to       consumer
	maxBytes int
	open     *chunk
}

// addRow has scan append one row, in parentheses, to the open chunk. If scan fails, the chunk is as it was.
func (k *chunker) addRow(table, head string, at Place, scan func([]byte) ([]byte, error)) (err error) {
	if k.open != nil && (k.open.head != head || len(k.open.rows) >= k.maxBytes) {
		if err := k.flush(); err != nil {
			return err
		}
	}
	c, rows := k.open, []byte(nil)
	if c == nil {
		c = &chunk{file: at.File, table: table, head: head}
	} else {
		rows = append(c.rows, ',')
	}
	if rows, err = scan(rows); err != nil {
		return err
	}
	k.open, c.rows, c.ends, c.lines = c, rows, append(c.ends, len(rows)), append(c.lines, at.Line)
	return nil
}

func (k *chunker) flush() error {
	full := k.open
	if full == nil {
		return nil
	}
	k.open = nil
	return k.to.chunk(full)
}

// QuoteName returns a name as SQL.
func QuoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
