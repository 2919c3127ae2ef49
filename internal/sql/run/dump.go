package run

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// Dump tools check the errors of statements that use rows, and ignore many others. At the end of a dump they do not
// even notice that the connection has closed. So a dump's session differs from an application's in two ways.
//
//   - A statement that uses no rows is repeated until the fault that has stopped it is over.
//   - Its snapshot has a time, the moment. Whatever the snapshot cannot show is read as of the moment: other
//     databases, and the schema once the snapshot has been lost. See txnmode.Past, and journal/dumps.md.

// dumpToolOf takes a client's word. That grants it nothing which AS OF would not.
func dumpToolOf(conn Conn) describe.DumpTool {
	switch {
	case conn.Program != "mysqldump" && conn.Program != "mariadb-dump":
		return describe.NoDumpTool
	case conn.Library == "libmariadb":
		return describe.MariaDBDump
	}
	return describe.MySQLDump
}

var dumpFlags = []forward.Flags{describe.MySQLDump: forward.MySQLDump, describe.MariaDBDump: forward.MariaDBDump}

func dumpToolIn(flags forward.Flags) describe.DumpTool {
	return describe.DumpTool(max(0, slices.Index(dumpFlags, flags&(forward.MySQLDump|forward.MariaDBDump))))
}

func (c *core) dumping() bool { return c.dumpTool != describe.NoDumpTool }

// IsDump reports whether the client is a dump tool.
func (s *Session) IsDump() bool { return s.dumping() }

// UntilClocksAgree returns how long it takes for every node's clock to pass the time of every commit that has been acknowledged.
// A dump's moment is no earlier, so it lacks none of those in any database. A lone node has only its predecessor's clock to outwait.
func (e *Engine) UntilClocksAgree() time.Duration {
	const apart = db.DumpSkew
	if e.cluster.Peers == nil {
		return apart - e.processes.Uptime()
	}
	return apart
}

// IsPassingFault reports whether a statement that has failed may succeed if it is only sent again.
func IsPassingFault(err error) bool {
	return sqlerr.EndsTransaction(err) && !sqlerr.UnknownOutcome.Is(err) || sqlerr.OutOfResources.Is(err) || sqlerr.DatabaseBusy.Is(err)
}

// snapshotMoment returns the time of a dump's snapshot, or zero if it has none.
func (tx *transaction) snapshotMoment() base.Timestamp {
	if tx.main != nil {
		return tx.main.Moment()
	}
	return tx.moment
}

// InPast implements planner.Databases.
func (l *locator) InPast() bool { return l.tx.mode() == txnmode.Past }

// atMoment returns a database as the transaction is to see it.
func (l *locator) atMoment(ctx *sql.Context, d *storage.Database) (*storage.Database, error) {
	if !l.InPast() {
		return d, nil
	}
	at := l.tx.moment
	if at == txn.NoMoment {
		l.released = true
		return nil, sqlerr.WrongArguments.New("The dump cannot go on, since the node's clock has been set back, and has yet to reach the times of its last commits")
	}
	then, err := l.asOf(ctx.WithContext(db.ForDump(ctx.Context)), d, at)
	if err == nil {
		err = l.access.Authorize(ctx, []plan.Privilege{{Type: sql.PrivilegeType_Select, Database: d.Name(), Past: l.pastOf(d, at)}})
	}
	if err != nil && !IsPassingFault(err) && movedTo(err) == nil {
		l.released = true // or the tool would take the database for an empty one
	}
	return then, err
}
