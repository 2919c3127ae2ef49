package wire

import (
	"crypto/tls"
	"encoding/binary"
	"slices"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The session decides which replies are held, and what becomes of them: see conn/held.go. Here they wait in the output.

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
func (c *client) statementFollows() bool {
	if !c.hasRead(headerBytes + 1) {
		return false
	}
	next, _ := c.in.Peek(headerBytes + 1)
	size := int(binary.LittleEndian.Uint32(next)) // too large unless its sequence number is zero
	code := next[headerBytes]
	return size > 0 && (code == mysql.ComQuery || code == mysql.ComStmtExecute) && c.hasRead(headerBytes+size)
}

// hasRead reports whether so many bytes have been read from the socket, and not yet used. TLS hands over one record at a time.
func (c *client) hasRead(size int) bool {
	if _, encrypted := c.conn.(*tls.Conn); encrypted {
		c.socket.shut = true
		c.in.Peek(size)
		c.socket.shut = false
	}
	return size <= c.in.Buffered()
}

// wantsReply reports whether some input has even a part of a command other than
// COM_STMT_CLOSE. That has no reply, so clients that wait for every reply send it at any time.
func wantsReply(input []byte) bool {
	const closeBytes = headerBytes + 1 + statementIDBytes
	for len(input) >= closeBytes && input[headerBytes] == mysql.ComStmtClose {
		input = input[closeBytes:]
	}
	return len(input) > 0
}

// pipelines is session.Conn.Pipelines. Once a client has sent ahead in a transaction, more may be on its way.
func (c *client) pipelines() bool {
	buffered, _ := c.in.Peek(c.in.Buffered())
	return c.sentAhead || wantsReply(slices.Concat(buffered, c.socket.peek()))
}

// noteArrival finds out whether a command was sent before the last reply had reached the client. It was if it came
// out of a buffer, this package's or that of TLS. And each TCP segment acknowledges all that its sender had received,
// so a reply that is still unacknowledged has crossed the command on the network. Only a loss is worth that system call.
func (c *client) noteArrival() {
	if c.socket.wroteLast() || (c.toldOfLoss || c.session.Load().DependsOnHearing()) && c.socket.unacknowledged() {
		c.sentAhead = true
		c.session.Load().SentEarly(c.toldOfLoss)
		c.updateStatus()
	}
	c.toldOfLoss = false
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
