package wire

import (
	"encoding/binary"
	"syscall"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The session decides which replies are held, and what becomes of them: see session/held.go. Here they wait in the output.

// maxHeldBytes bounds the output, but for one reply's column definitions.
const maxHeldBytes = 64 << 10

// heldOutput is the end of the output, from the first reply that may not leave yet.
type heldOutput struct {
	active   bool
	offset   int  // in packets.out
	sequence byte // of the packet there
	commands int  // how many have ended since
}

// statementFollows reports whether the next command runs a statement, and can be read without a wait.
func (p *packets) statementFollows() bool {
	if p.in.Buffered() <= headerBytes {
		return false
	}
	next, _ := p.in.Peek(headerBytes + 1)
	size := int(binary.LittleEndian.Uint32(next)) // too large unless its sequence number is zero
	code := next[headerBytes]
	return size > 0 && headerBytes+size <= p.in.Buffered() && (code == mysql.ComQuery || code == mysql.ComStmtExecute)
}

// pipelines is session.Conn.Pipelines. Once a client has sent ahead in a transaction, more may be on its way.
func (c *client) pipelines() (waiting bool) {
	if conn, ok := c.socket.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
				waiting = n > 0
			})
		}
	}
	return waiting || c.sentAhead || c.in.Buffered() > 0
}

// holdOrRelease comes between a statement and its reply. The result is nil if it has failed. An error takes the reply's place.
func (c *client) holdOrRelease(result *session.Result) error {
	held, void := c.session.Load().Held()
	if !held {
		return c.endHold(void)
	} else if !c.held.active {
		c.held = heldOutput{active: true, offset: len(c.out), sequence: c.sequence}
	}
	size := len(c.out)
	if result != nil {
		for _, row := range result.Wire.Rows {
			for _, v := range row {
				size += headerBytes + v.Len()
			}
		}
	}
	if size > maxHeldBytes {
		return c.endHold(c.session.Load().ConfirmHeld())
	}
	return nil
}

// endHeldCommand returns the command's error, or the one that replaces its reply. The hold goes on only if a statement follows.
func (c *client) endHeldCommand(err error) error {
	if err == nil && c.goesOn() && c.statementFollows() {
		c.held.commands++
	} else if void := c.endHold(c.session.Load().ConfirmHeld()); void != nil {
		return void
	}
	return err
}

// endHold lets the held replies leave, unless there is an error. That replaces those of earlier commands, and is returned for this one's.
func (c *client) endHold(void error) error {
	held := c.held
	c.held = heldOutput{}
	if void == nil || !held.active {
		return nil
	}
	c.out, c.sequence = c.out[:held.offset], held.sequence
	for range held.commands {
		c.sendError(void)
		c.sequence = 1 // the next command was one packet
	}
	c.updateStatus()
	return sqlerr.Translate(void)
}
