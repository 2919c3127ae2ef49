package wire

import (
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/session"
)

// form is how a command wants a statement answered.
type form struct {
	binary bool   // rows are in the form of COM_STMT_EXECUTE, and not text
	more   bool   // the query has another statement
	cursor uint32 // the prepared statement, if its rows are to be kept for fetching
}

// reply is the state of the answer to the running statement.
type reply struct {
	form
	ofCall bool // it may have several result sets, and an OK follows them
	inSet  bool // the columns of a result set have been sent, and not its end

	stream func(*session.Result) error // client.streamBatch, which is bound once
}

// execute runs a statement and answers it. An error ends the reply, even in the middle of a result set.
func (c *client) execute(st *parse.Statement, args []sqltypes.Value, as form) error {
	c.answering.Store(true)
	if err := c.refusalOf(st); err != nil {
		c.turnedAway = true
		return c.session.Load().ErrorForReplica(st, err)
	}
	s, r := c.session.Load(), &c.reply
	r.form, r.inSet, r.ofCall = as, false, s.IsCall(st) && s.TakesSeveralResults()
	if r.ofCall {
		r.cursor = 0
	}
	pipelined := c.statementFollows()
	c.sentAhead = pipelined || c.sentAhead && c.status&mysql.ServerInTransaction != 0
	result, err := s.Serve(session.Order{Statement: st, Args: args, Stream: r.stream, Followed: (as.more || pipelined) && r.cursor == 0})
	c.toldOfLoss = err != nil && s.TakePresumedLoss()
	err = c.endFile(err)
	c.updateStatus()
	if void := c.holdOrRelease(result); void != nil {
		return void
	} else if err != nil {
		return s.ErrorForReplica(st, err)
	}
	return c.sendResult(result, s.ReportedWarnings())
}

// refusalOf returns why a stopping node will not run a statement, or nil. What trails a commit is run, or else
// the application would take the refusal for its commit's. A client that sends nothing else is still turned away in the end.
func (c *client) refusalOf(st *parse.Statement) error {
	const mostTrailing = 100
	switch {
	case c.endsDumpAt(st):
		return errStopping
	case !c.server.stopping.Load():
		return nil
	case c.turnedAway || !c.session.Load().TrailsCommit(st):
		return errStopping
	case c.trailed == mostTrailing:
		return errShuttingDown
	}
	c.trailed++
	return nil
}

func (c *client) streamBatch(batch *session.Result) error {
	if err := c.sendBatch(&batch.Wire); err != nil {
		return err
	}
	return c.flush()
}

// sendBatch sends some rows of a result set, or keeps them in a cursor.
func (c *client) sendBatch(batch *sqltypes.Result) error {
	r := &c.reply
	if r.cursor != 0 && c.session.Load().RanAsWrite() { // a cursor can fail, and by now the write may have committed
		r.cursor = 0
	}
	if r.cursor != 0 {
		return c.addToCursor(r.cursor, batch)
	} else if !r.inSet {
		c.beginSet(batch)
		c.endColumns(moreIf(r.more || r.ofCall))
		r.inSet = true
	}
	appendRow := appendBinaryRow
	if !r.binary {
		appendRow = appendTextRow
		output.ShowFloats(batch)
	}
	for _, row := range batch.Rows {
		out, err := appendRow(c.beginPacket(), row)
		if err != nil {
			return err
		}
		c.endPacket(out)
	}
	return c.writeError()
}

// sendResult sends what a statement returned, after any batches.
func (c *client) sendResult(result *session.Result, warnings uint16) error {
	r := &c.reply
	if len(result.Wire.Fields) == 0 {
		c.sendOK(&result.Wire, warnings)
		return nil
	}
	for i := range result.EarlierWire {
		if err := c.endSet(&result.EarlierWire[i], warnings); err != nil {
			return err
		}
	}
	err := c.endSet(&result.Wire, warnings)
	if err == nil && r.ofCall {
		c.sendOK(&sqltypes.Result{RowsAffected: result.Wire.RowsAffected}, warnings)
	}
	return err
}

func (c *client) beginSet(batch *sqltypes.Result) {
	c.endPacket(appendLength(c.beginPacket(), uint64(len(batch.Fields))))
	c.sendColumns(batch.Fields...)
}

// endSet sends the last batch of a result set.
func (c *client) endSet(batch *sqltypes.Result, warnings uint16) error {
	if err := c.sendBatch(batch); err != nil {
		return err
	}
	r := &c.reply
	if r.cursor != 0 {
		c.beginSet(batch)
		c.endRows(mysql.ServerCursorExists, warnings)
		return nil
	}
	c.endRows(moreIf(r.more || r.ofCall), warnings)
	r.inSet = false
	return nil
}

func (c *client) sendOK(result *sqltypes.Result, warnings uint16) {
	out := appendOK(c.beginPacket(), mysql.OKPacket, result.RowsAffected, result.InsertID, c.status|moreIf(c.reply.more), warnings)
	if result.Info != "" {
		out = appendString(out, result.Info)
	}
	c.endPacket(out)
}

func moreIf(more bool) (flag uint16) {
	if more {
		return mysql.ServerMoreResultsExists
	}
	return 0
}
