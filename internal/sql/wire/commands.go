package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The library has no names for these.
const (
	comStatistics  = 0x09
	comProcessInfo = 0x0a
	comProcessKill = 0x0c
	comChangeUser  = 0x11
)

var (
	errUnknownCommand = sqlerr.Code{Number: 1047, State: "08S01"}.New("Unknown command")
	errShuttingDown   = sqlerr.Code{Number: 1053, State: "08S01"}.New("Server shutdown in progress")
	errEmptyQuery     = sqlerr.Code{Number: 1065, State: "42000"}.New("Query was empty")
)

// command is what the first byte of a client's message asks for.
type command struct {
	// run adds the reply to the output, unless it returns an error for the client. The arguments
	// are good until the next read. The connection goes on after an error, unless that came from fail.
	run func(c *client, arguments []byte) error
	// A client whose arguments have fewer or more bytes is disconnected. If most is zero, max_allowed_packet applies.
	least, most int
}

var commands = [256]command{
	mysql.ComQuit:             {run: func(c *client, _ []byte) error { return c.fail(io.EOF) }},
	mysql.ComQuery:            {run: func(c *client, text []byte) error { return c.query(string(text)) }},
	mysql.ComInitDB:           {run: (*client).initDB, most: loginBytes},
	mysql.ComFieldList:        {run: (*client).listFields, most: loginBytes},
	mysql.ComPing:             {run: (*client).ping},
	mysql.ComSetOption:        {run: (*client).setOption},
	mysql.ComResetConnection:  {run: (*client).resetConnection},
	comChangeUser:             {run: (*client).changeUser, most: loginBytes},
	comStatistics:             {run: (*client).statistics},
	comProcessInfo:            {run: func(c *client, _ []byte) error { return c.query("SHOW PROCESSLIST") }},
	comProcessKill:            {run: (*client).killProcess, least: 4, most: 4},
	mysql.ComPrepare:          {run: (*client).prepare, most: mysql.MaxPacketSize - 2}, // one packet
	mysql.ComStmtExecute:      {run: (*client).executePrepared, least: statementIDBytes},
	mysql.ComStmtSendLongData: {run: (*client).addLongData, least: statementIDBytes},
	mysql.ComStmtReset:        {run: (*client).resetPrepared, least: statementIDBytes},
	mysql.ComStmtClose:        {run: (*client).closePrepared, least: statementIDBytes},
	mysql.ComStmtFetch:        {run: (*client).fetch, least: statementIDBytes + 4, most: statementIDBytes + 4},
	mysql.ComRegisterReplica:  {run: func(c *client, _ []byte) error { return c.acknowledge(nil) }},
	mysql.ComBinlogDump:       {run: dumpFeed(feed.ByPosition), most: loginBytes},
	mysql.ComBinlogDumpGTID:   {run: dumpFeed(feed.ByGTID), most: 1 << 20},
}

// runCommand waits for the next command, and runs it.
func (c *client) runCommand() error {
	c.sequence = 0
	size, err := c.readHeader()
	c.socket.awaitDelivery()
	if err != nil {
		return err
	} else if size == 0 {
		return c.fail(errMalformed)
	}
	code, err := c.in.Peek(1)
	if err != nil {
		return c.fail(err)
	}
	if code[0] != mysql.ComStmtClose {
		c.noteArrival()
	}
	cmd := &commands[code[0]]
	switch {
	case cmd.run == nil:
		cmd = &unknownCommand
	case size-1 < cmd.least:
		return c.refuse(errMalformed, size)
	case size-1 > cmd.most && cmd.most > 0:
		return c.refuse(sqlerr.PacketTooLarge.New("Command %#02x may have at most %d bytes; send large values as parameters", code[0], cmd.most), size)
	}
	message, err := c.readMessage(size, c.statements.longBytes)
	if err != nil {
		return err
	}
	c.session.Load().NoteMessage(len(message))
	return cmd.run(c, message[1:])
}

var unknownCommand = command{run: func(*client, []byte) error { return errUnknownCommand }}

// query runs the statements of a text. The first to fail is the last to run.
func (c *client) query(text string) (err error) {
	for whole := len(text); ; {
		if text, err = c.queryFirst(text); err != nil || text == "" || c.failed != nil || c.session.Load().Released() {
			return err
		} else if len(text) < whole/2 { // or a later statement that is kept would keep the earlier ones
			text, whole = strings.Clone(text), len(text)
		}
		c.session.Load().ContinuePacket()
	}
}

func (c *client) queryFirst(text string) (rest string, _ error) {
	s := c.session.Load()
	defer s.FinishStatement()
	if parse.IsEmpty(text) {
		return "", errEmptyQuery
	}
	st, args, rest, err := s.Parse(text, c.can(mysql.CapabilityClientMultiStatements))
	if err != nil {
		s.NoteFailure(nil, text, err)
		return "", err
	}
	if err = c.execute(st, args, form{more: rest != ""}); err != nil {
		s.NoteFailure(st, rest, err)
	}
	return rest, err
}

func (c *client) initDB(name []byte) error {
	s := c.session.Load()
	return c.acknowledge(s.Use(s.Encoding().Decode(string(name))))
}

// acknowledge ends a command that runs no statement.
func (c *client) acknowledge(err error) error {
	c.updateStatus()
	if err == nil {
		c.endPacket(appendOK(c.beginPacket(), mysql.OKPacket, 0, 0, c.status, 0))
	}
	return err
}

// listFields describes the columns of a table, each with an empty default:
//
//	| table | 0 | a pattern, which is ignored |
func (c *client) listFields(arguments []byte) error {
	s := c.session.Load()
	defer c.updateStatus()
	defer s.FinishStatement()
	table, _, _ := bytes.Cut(arguments, []byte{0})
	st, err := s.Prepare("SELECT * FROM `" + strings.ReplaceAll(string(table), "`", "``") + "`")
	if err != nil {
		return err
	}
	described, err := s.Describe(st)
	if err != nil {
		return err
	}
	for _, field := range described.Columns {
		c.endPacket(appendString(c.appendColumn(c.beginPacket(), field), ""))
	}
	c.endRows(0, s.ReportedWarnings())
	return nil
}

func (c *client) ping([]byte) error {
	if c.server.stopping.Load() {
		return errShuttingDown
	}
	return c.acknowledge(nil)
}

func (c *client) setOption(option []byte) error {
	switch string(option) {
	case "\x00\x00":
		c.capabilities |= mysql.CapabilityClientMultiStatements
	case "\x01\x00":
		c.capabilities &^= mysql.CapabilityClientMultiStatements
	default:
		return errUnknownCommand
	}
	c.endRows(0, 0)
	return nil
}

func (c *client) resetConnection([]byte) error {
	carryOver := c.session.Load().OutlastingReset()
	if err := carryOver(c.startSession()); err != nil {
		return err
	}
	return c.acknowledge(nil)
}

// statistics sends the line that "mysqladmin status" prints. Clients parse it, so it has all of MySQL's fields.
func (c *client) statistics([]byte) error {
	status := c.server.cfg.Engine.Status()
	c.endPacket(fmt.Appendf(c.beginPacket(),
		"Uptime: %d  Threads: %d  Questions: %d  Slow queries: %d  Opens: 0  Flush tables: 0  Open tables: 0  Queries per second avg: %.3f",
		status["Uptime"], status["Threads_connected"], status["Questions"], status["Slow_queries"], float64(status["Questions"])/float64(status["Uptime"])))
	return nil
}

func (c *client) killProcess(id []byte) error {
	return c.query(fmt.Sprint("KILL ", binary.LittleEndian.Uint32(id)))
}
