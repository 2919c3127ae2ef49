package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A statement that asks for a cursor runs to its end at once, as in MySQL, and its rows are kept for COM_STMT_FETCH.

const (
	// cursorBlockBytes is how much of a cursor's rows is written to disk, and read back, at a time.
	cursorBlockBytes = 16 << 10
	// A block ends with a row, unless it would pass maxCursorBlockBytes. So a fetch needs little memory, however large its rows and slow its client.
	maxCursorBlockBytes = 64 << 10
)

var errNoCursor = sqlerr.Code{Number: 1421, State: "HY000"}

// cursor is the rows that have yet to be fetched. Each is encoded, and follows its length as a uint32.
type cursor struct {
	spilled []spill.Block
	last    []byte // the rows after those
	offset  int    // of the next row in the first of them
	bytes   int64  // of memory
}

// cursors are those that a connection has open.
type cursors struct {
	open  map[uint32]*cursor // by statement
	file  *spill.File        // nil until one needs it
	bytes int64              // of memory, for all

	// The file has so many bytes that are yet to be fetched, and so many that are of no more use.
	liveBytes, deadBytes int
}

// addToCursor keeps a batch of rows in a statement's cursor, which the first batch opens.
func (c *client) addToCursor(statement uint32, batch *sqltypes.Result) (err error) {
	cur := c.cursors.open[statement]
	if cur == nil {
		if c.cursors.open == nil {
			c.cursors.open = map[uint32]*cursor{}
		}
		cur = &cursor{}
		c.cursors.open[statement] = cur
	}
	for _, row := range batch.Rows {
		start := len(cur.last)
		if cur.last, err = appendBinaryRow(append(cur.last, 0, 0, 0, 0), row); err != nil {
			return err
		}
		binary.LittleEndian.PutUint32(cur.last[start:], uint32(len(cur.last)-start-4))
		if len(cur.last) >= cursorBlockBytes && c.server.cfg.Engine.Spill() != nil {
			if err := c.spillCursor(cur); err != nil {
				return err
			}
		}
	}
	const perBlock = 24
	bytes := int64(cap(cur.last) + perBlock*cap(cur.spilled))
	c.cursors.bytes += bytes - cur.bytes
	cur.bytes = bytes
	return c.session.Load().KeepPrepared(c.keptBytes())
}

func (c *client) spillCursor(cur *cursor) (err error) {
	if c.cursors.file == nil {
		if c.cursors.file, err = c.session.Load().CreateSpillFile(); err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(cur.last, maxCursorBlockBytes) {
		block, err := c.cursors.file.Append(piece)
		if err != nil {
			return err
		}
		cur.spilled = append(cur.spilled, block)
		c.cursors.liveBytes += block.Bytes
	}
	cur.last = nil
	return nil
}

// closeCursor does nothing if the statement has none.
func (c *client) closeCursor(statement uint32) {
	cur := c.cursors.open[statement]
	if cur == nil {
		return
	}
	delete(c.cursors.open, statement)
	c.cursors.bytes -= cur.bytes
	c.cursors.discard(cur.spilled...)
	if c.cursors.liveBytes == 0 {
		c.cursors.replaceFile(nil)
	} else if c.cursors.deadBytes > c.cursors.liveBytes {
		c.compactCursors()
	}
	c.session.Load().KeepFewerPrepared(c.keptBytes())
}

func (all *cursors) discard(blocks ...spill.Block) {
	for _, block := range blocks {
		all.liveBytes -= block.Bytes
		all.deadBytes += block.Bytes
	}
}

func (all *cursors) replaceFile(with *spill.File) {
	all.file.Close()
	all.file, all.deadBytes = with, 0
}

// compactCursors copies the rows of the open cursors to a new file, or else one that is never
// closed would keep the space of all that came after it. If the copy fails, the old file stays.
func (c *client) compactCursors() {
	file, err := c.session.Load().CreateSpillFile()
	if err != nil {
		return
	}
	copies := map[*cursor][]spill.Block{}
	var data []byte
	for _, cur := range c.cursors.open {
		for _, block := range cur.spilled {
			if data, err = c.cursors.file.Read(block, data); err == nil {
				block, err = file.Append(data)
			}
			if err != nil {
				file.Close()
				return
			}
			copies[cur] = append(copies[cur], block)
		}
	}
	for cur, blocks := range copies {
		copy(cur.spilled, blocks)
	}
	c.cursors.replaceFile(file)
}

func (all *cursors) closeAll() {
	all.file.Close()
	*all = cursors{}
}

// fetch sends some rows of a cursor:
//
//	| statement uint32 | rows uint32 |
func (c *client) fetch(arguments []byte) error {
	statement, rows := binary.LittleEndian.Uint32(arguments), binary.LittleEndian.Uint32(arguments[statementIDBytes:])
	cur := c.cursors.open[statement]
	if cur == nil {
		return errNoCursor.New("The statement (%d) has no open cursor.", statement)
	}
	ended, err := c.sendFromCursor(cur, rows)
	switch {
	case err != nil:
		c.closeCursor(statement)
	case ended:
		c.closeCursor(statement)
		c.endRows(mysql.ServerCursorLastRowSent, 0)
	default:
		c.endRows(mysql.ServerCursorExists, 0)
	}
	return err
}

// sendFromCursor reports the end only when it is asked for a row beyond that, as MySQL does.
func (c *client) sendFromCursor(cur *cursor, rows uint32) (ended bool, err error) {
	r := &cursorReader{all: &c.cursors, cursor: cur}
	length := make([]byte, 4)
	for ; rows > 0 && err == nil; rows-- {
		if _, err = io.ReadFull(r, length); err == io.EOF {
			return true, nil
		} else if err == nil {
			err = c.sendFrom(r, int(binary.LittleEndian.Uint32(length)))
		}
	}
	return false, err
}

// cursorReader has one block in memory, and lasts for one fetch.
type cursorReader struct {
	*cursor
	all   *cursors
	block []byte // the first that is spilled, or nil if that has not been read
}

func (r *cursorReader) Read(p []byte) (n int, err error) {
	if len(r.spilled) == 0 {
		n, err = bytes.NewReader(r.last[r.offset:]).Read(p)
		r.offset += n
		return n, err
	}
	if r.block == nil {
		if r.block, err = r.all.file.Read(r.spilled[0], nil); err != nil {
			return 0, err
		}
	}
	n = copy(p, r.block[r.offset:])
	r.offset += n
	if r.offset == len(r.block) {
		r.all.discard(r.spilled[0])
		r.spilled, r.offset, r.block = r.spilled[1:], 0, nil
	}
	return n, nil
}
