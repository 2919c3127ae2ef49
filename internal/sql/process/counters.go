package process

import (
	"sync/atomic"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/activity"
)

type counter int

// A node counts what its own clients send, wherever that runs. It counts work, from rowsRead on, if it does that work.
const (
	questions counter = iota
	comSelect
	comInsert
	comReplace
	comUpdate
	comDelete
	comLoad
	comCall
	comBegin
	comCommit
	comRollback
	comSet
	bytesReceived
	bytesSent

	rowsRead // rows and index entries that scans have yielded; the name is MariaDB's
	rowsSent
	slowQueries
	lockWaits
	lockMicros

	counterCount
)

var counterNames = [counterCount]string{
	"Questions", "Com_select", "Com_insert", "Com_replace", "Com_update", "Com_delete", "Com_load", "Com_call_procedure",
	"Com_begin", "Com_commit", "Com_rollback", "Com_set_option", "Bytes_received", "Bytes_sent",
	"Rows_read", "Rows_sent", "Slow_queries", "Innodb_row_lock_waits", "Innodb_row_lock_time",
}

// Counters are written by one session, and read by any.
type Counters [counterCount]atomic.Int64

func (c *Counters) add(which counter, n int64) {
	if n != 0 {
		c[which].Add(n)
	}
}

// CountStatement counts a statement that the client has sent.
func (c *Counters) CountStatement(ast sqlparser.Statement) {
	c.add(questions, 1)
	switch ast := ast.(type) {
	case sqlparser.SelectStatement:
		c.add(comSelect, 1)
	case *sqlparser.Insert:
		if ast.Action == sqlparser.ReplaceStr {
			c.add(comReplace, 1)
		} else {
			c.add(comInsert, 1)
		}
	case *sqlparser.Update:
		c.add(comUpdate, 1)
	case *sqlparser.Delete:
		c.add(comDelete, 1)
	case *sqlparser.Load:
		c.add(comLoad, 1)
	case *sqlparser.Call:
		c.add(comCall, 1)
	case *sqlparser.Set:
		c.add(comSet, 1)
	case *parse.Begin:
		c.add(comBegin, 1)
	case *parse.End:
		if ast.Keep {
			c.add(comCommit, 1)
		} else {
			c.add(comRollback, 1)
		}
	}
}

// CountWork counts what a statement did on this node.
func (c *Counters) CountWork(call *activity.Call) {
	c.add(rowsRead, call.RowsExamined)
	c.add(rowsSent, call.RowsReturned)
	c.add(lockWaits, call.LockWaits)
	c.add(lockMicros, call.LockTime.Microseconds())
	if call.Slow {
		c.add(slowQueries, 1)
	}
}

// CountTraffic counts bytes on the client's connection.
func (c *Counters) CountTraffic(received, sent int) {
	c.add(bytesReceived, int64(received))
	c.add(bytesSent, int64(sent))
}

// Status returns the status variables that a session has of its own, by their names in MySQL.
func (c *Counters) Status() map[string]int64 {
	own := map[string]int64{}
	for which := range lockWaits {
		own[counterNames[which]] = c[which].Load()
	}
	return own
}

func (p *Process) addTo(sums *[counterCount]int64) {
	for which := range counterCount {
		if !p.Forwarded || which >= rowsRead {
			sums[which] += p.Counters[which].Load()
		}
	}
}
