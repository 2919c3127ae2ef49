package wire

import (
	"errors"
	"io"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var (
	errNoLocalFiles = sqlerr.Code{Number: 3948, State: "42000"}.New("Loading local data is disabled; this must be enabled on both the client and server sides")
	// errFileCutShort must not be io.EOF, or half a file would be loaded and committed.
	errFileCutShort = errors.New("the connection ended before the file did")
)

// file is what a client sends for LOAD DATA LOCAL: any messages, and then an empty one.
// It is read from the socket as the statement needs it, and so takes none of the packets' budget.
type file struct {
	*packets
	left int   // of the current packet
	more bool  // the current packet's message goes on in the next
	end  error // why there is nothing more to read
}

// readFile is session.Conn.ReadFile.
func (c *client) readFile(name string) (io.ReadCloser, error) {
	c.file = &file{packets: &c.packets}
	if !c.can(mysql.CapabilityClientLocalFiles) {
		c.file.end = errNoLocalFiles
		return nil, errNoLocalFiles
	}
	if c.statements.longBytes == 0 { // the client sets the pace from here on, and must not sit on the budget
		c.release()
	}
	c.endPacket(append(append(c.beginPacket(), mysql.LocalInfilePacket), c.encodeName(name)...))
	if err := c.flush(); err != nil {
		return nil, err
	}
	return c.file, nil
}

// endFile follows every statement, and returns the error that the client gets for the statement's.
func (c *client) endFile(err error) error {
	f := c.file
	if f == nil {
		return err
	}
	c.file = nil
	f.Close()
	if f.end == error(errNoLocalFiles) && err != nil && sqlerr.Translate(err).Num == mysql.ERUnknownError {
		return errNoLocalFiles // only its text has come back from the node that ran the statement
	}
	return err
}

func (f *file) Read(p []byte) (n int, err error) {
	for f.left == 0 && f.end == nil {
		if f.left, err = f.readHeader(); err != nil {
			f.end = errFileCutShort
		} else if f.left == 0 && !f.more {
			f.end = io.EOF
		}
		f.more = f.left == mysql.MaxPacketSize
	}
	if f.end != nil {
		return 0, f.end
	}
	n, err = f.in.Read(p[:min(len(p), f.left)])
	f.left -= n
	if f.fail(err) != nil {
		f.end = errFileCutShort
	}
	return n, f.end
}

// Close reads the file to its end, however the statement ended, since the client reads nothing until it has sent that.
func (f *file) Close() error {
	_, err := io.Copy(io.Discard, f)
	return err
}
