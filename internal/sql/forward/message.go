// Package forward is the protocol by which a session has its statements run on
// the node that owns their database.
//
// The node that the client is connected to keeps the session, and sends a Request
// for each statement. The other answers with any number of batches of rows, and
// then a Reply. Both carry the session's State, so that the first node can go on
// with any other when this one is lost.
//
// Invariants:
//   - A link carries one request at a time, and a request is sent on it at most once.
//   - Only rpc.ErrNotSent and a Refusal say that a request did not run. After any other failure it may have committed.
//   - A remote session ends with its link, which rolls back its transaction.
package forward

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Flags are the parts of a State that are yes or no.
type Flags uint64

// The first group describes the transaction, or the next one.
const (
	Open Flags = 1 << iota
	Explicit
	ReadOnly
	Upgradable
	TableLocks
	NextReadOnly
	NextReadWrite

	Bound    // the transaction has used a database, and so cannot leave that node
	Wrote    // and has changed it
	Locking  // the session holds table locks, or named locks in a database, there
	Released // the client has asked to be disconnected

	KeepsGlobalLocks // the sender is the node that has the locks of State.GlobalLocks
	listsGlobalLocks // that list follows the other fields

	hasSchemas // State.Schemas follows that.

	LendsLocks // the sender is the client's node, and has named locks in a database.
	JustLeft   // that field of the reply's Elsewhere.

	// A node without version.Release030 ignores these, and never sets them.
	Provisional       // the transaction has shown what may not be durable
	NextReadCommitted // SET TRANSACTION has asked for READ COMMITTED or less
	NextSerializable  // or for more
	MySQLDump         // the client is that tool
	MariaDBDump       // or that one
	InPast            // its transaction reads every database as of State.Moment
	hasMoment         // that follows the schemas
	Withheld          // a reply to a Request that was Held has yet to be confirmed
	MustWrite         // the statement was not run, and is to be sent again as parse.Statement.AsWrite makes it

	// A node of release 0.3.0 ignores these, and never sets them.
	SparedTemporary // the transaction has changed no temporary table
	OpensNothing    // the statement is a CALL that has failed, and would have left no transaction open anyway

	// This needs version.Release040.
	MomentIsAge // State.Moment is how many microseconds ago the client asked for a snapshot of no database, so that clocks need not agree

	// A node of release 0.4.0 ignores this, and never sets it.
	WantsTime // the replying node would use Request.Sent
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// With returns f, and flag too if set is true.
func (f Flags) With(flag Flags, set bool) Flags {
	if set {
		return f | flag
	}
	return f
}

// State is what a session is, apart from the reads and writes of its transaction.
type State struct {
	Flags                         Flags
	Database                      string
	RowCount, FoundRows, InsertID int64
	LastCommit                    base.Commit
	Savepoints                    []string
	// Schemas has, by folded name, the stamp of each database's schema that the transaction has read
	// while it was not Bound.
	Schemas map[string]uint64
	// Moment is the time of a dump's snapshot, or zero. It needs version.Release030.
	Moment base.Timestamp
	// Variables holds those that have changed since the other node last heard, in
	// a form that only sessions understand.
	Variables []byte
	// GlobalLocks names the locks that it took with no current database, once for each grant.
	GlobalLocks []string
}

// SetGlobalLocks sets that field, and the flag that says that it is sent.
func (s *State) SetGlobalLocks(names []string) {
	s.Flags, s.GlobalLocks = s.Flags.With(listsGlobalLocks, len(names) > 0), names
}

// Op is what a request asks for. All but Run need version.Release030, and have a State and no Statement.
type Op uint8

// The operations.
const (
	// Run runs a statement.
	Run Op = iota
	// Adopt only takes the State. That rolls back the transaction, and releases the global locks that it does not list.
	Adopt
	// Release is Adopt, and then releases every other lock too.
	Release
	// Confirm waits for what the Withheld replies show, or rolls back the transaction. It has no State.
	Confirm
	// Ping does nothing, and precedes a State with MomentIsAge. It needs version.Release040.
	Ping
)

// Request asks a remote session to do one thing.
type Request struct {
	Op        Op
	State     *State // nil if the other node has it already
	Statement *parse.Statement
	Args      []sqltypes.Value
	Describe  bool
	Spared    bool // it must not be refused for overload. Release 0.2.0 ignores this.
	Held      bool // the sender can keep its reply back. Release 0.2.0 ignores this too.
	Suspect   bool // it must fail if it reads what the session keeps. Release 0.4.0 ignores this.
	OnReplica bool // it is a read that a replica should answer, if its database has any
	Counts    Counts
	// RowCount is ROW_COUNT(), if the statement before did not reach the other node. It needs version.Release030.
	RowCount *int64
	// Sent, unless it is zero, is the sender's monotonic clock after the client's request had arrived: see clock.Courier. It is only for a node that WantsTime.
	Sent clock.Instant
	// Age is that of the transaction's ticket, and Waited is how much of its budget the request has spent. Release 0.4.0 is sent neither.
	Age, Waited time.Duration
	Progress
}

// Counts says how many conditions the statement before has left, and how many of those are errors.
type Counts struct{ Conditions, Errors uint64 }

// A request has flags of its own.
const (
	describes   Flags = 1 << iota
	hasCounts         // they follow the flags
	hasRowCount       // it follows those
	hasOp             // it follows that
	spared
	held
	onReplica
	hasSent // it follows the row count
	suspect
	hasTicket // its age and its wait follow the time at which it was sent
)

// Progress is how far a statement got on the nodes that it has been to.
type Progress struct {
	Follows base.DatabaseID // the database that it was last sent after
	Created bool            // it is a CREATE DATABASE that has made its database
}

// Reply ends a statement. It has an Err, an Elsewhere, or neither and a Result.
type Reply struct {
	// Declined says that there was no memory for the request's State, so it was not run. A Refusal is sent in place of the reply.
	Declined error

	State    State
	Warnings []*sql.Warning
	// Waited is Request.Waited, with this node's waits. It is sent only with an Elsewhere, and not to release 0.4.0.
	Waited time.Duration
	Progress
	Err       *mysql.SQLError
	Elsewhere *base.Elsewhere
	Result    sqltypes.Result
	// Earlier has the result sets of a CALL before its last.
	Earlier []sqltypes.Result
}

// The first byte of a frame says what it is.
const (
	requestTag = iota + 1
	rowsTag
	resultTag
	errorTag
	elsewhereTag
	goodbyeTag  // in place of any reply: the node is stopping
	wantFileTag // the name of a file for LOAD DATA LOCAL
	fileTag     // a piece of it; an empty one is its end
	noFileTag   // it could not be read
	resultsTag  // like resultTag, with earlier result sets first

	waitingTag
	doneWaitingTag
	waitEndedTag
	refusedTag // in place of a reply: an error, for a request that got no memory
)

// frame appends fields. Numbers are uvarints, and strings and lists have their length in front.
type frame []byte

func (f frame) number(n uint64) frame { return binary.AppendUvarint(f, n) }
func (f frame) length(n int) frame    { return f.number(uint64(n)) }
func (f frame) text(s string) frame   { return append(f.length(len(s)), s...) }
func (f frame) flag(set bool) frame   { return f.number(uint64(Flags(0).With(1, set))) }

func (f frame) duration(d time.Duration) frame {
	return f.number(uint64(d.Microseconds()))
}

// reader reads them.
type reader struct {
	*codec.Reader
	known *repeats
}

func newReader(data []byte, known *repeats) reader { return reader{codec.NewReader(data), known} }

func (r reader) text() string { return string(r.Bytes()) }
func (r reader) flag() bool   { return r.Uvarint() != 0 }

func (r reader) duration() time.Duration { return time.Duration(r.Uvarint()) * time.Microsecond }

func readList[T any](r reader, read func() T) (list []T) {
	if n := r.Count(); n > 0 {
		list = make([]T, n)
	}
	for i := range list {
		list[i] = read()
	}
	return list
}

func (f frame) state(s *State, known *repeats) frame {
	f = f.number(uint64(s.Flags.With(hasSchemas, len(s.Schemas) > 0).With(hasMoment, s.Moment != 0)))
	f = f.repeatable(known, func(f frame) frame { return f.text(s.Database) })
	f = f.number(uint64(s.RowCount)).number(uint64(s.FoundRows)).number(uint64(s.InsertID))
	f = f.number(uint64(s.LastCommit.Seq)).number(uint64(s.LastCommit.Time)).length(len(s.Savepoints))
	for _, name := range s.Savepoints {
		f = f.text(name)
	}
	f = codec.AppendBytes(f, s.Variables)
	if s.Flags.Has(listsGlobalLocks) {
		f = f.length(len(s.GlobalLocks))
		for _, name := range s.GlobalLocks {
			f = f.text(name)
		}
	}
	if len(s.Schemas) > 0 {
		f = f.length(len(s.Schemas))
		for name, stamp := range s.Schemas {
			f = f.text(name).number(stamp)
		}
	}
	if s.Moment != 0 {
		f = f.number(uint64(s.Moment))
	}
	return f
}

func (r reader) state() State {
	s := State{Flags: Flags(r.Uvarint())}
	r.repeatable(func() { s.Database = r.text() })
	s.RowCount, s.FoundRows, s.InsertID = int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
	s.LastCommit = base.Commit{Seq: base.Seq(r.Uvarint()), Time: base.Timestamp(r.Uvarint())}
	s.Savepoints, s.Variables = readList(r, r.text), r.Bytes()
	if s.Flags.Has(listsGlobalLocks) {
		s.GlobalLocks = readList(r, r.text)
	}
	if s.Flags.Has(hasSchemas) {
		s.Flags, s.Schemas = s.Flags&^hasSchemas, map[string]uint64{}
		for range r.Count() {
			name := r.text()
			s.Schemas[name] = r.Uvarint()
		}
	}
	if s.Flags.Has(hasMoment) {
		s.Flags, s.Moment = s.Flags&^hasMoment, base.Timestamp(r.Uvarint())
	}
	return s
}

func (f frame) progress(p Progress, known *repeats) frame {
	return f.repeatable(known, func(f frame) frame { return append(f.flag(p.Created), p.Follows[:]...) })
}

func (r reader) progress() (p Progress) {
	r.repeatable(func() {
		p.Created = r.flag()
		copy(p.Follows[:], r.Take(len(p.Follows)))
	})
	return p
}

func (f frame) values(values []sqltypes.Value) frame {
	f = f.length(len(values))
	for _, v := range values {
		f = codec.AppendBytes(f.number(uint64(v.Type())), v.Raw())
	}
	return f
}

func (r reader) values() []sqltypes.Value {
	return readList(r, func() sqltypes.Value { return sqltypes.MakeTrusted(querypb.Type(r.Uvarint()), r.Bytes()) })
}

func (f frame) result(result *sqltypes.Result, known *repeats) frame {
	f = f.number(result.RowsAffected).number(result.InsertID)
	f = f.repeatable(known, func(f frame) frame { return f.text(result.Info).columns(result.Fields) })
	f = f.length(len(result.Rows))
	for _, row := range result.Rows {
		f = f.values(row)
	}
	return f
}

func (r reader) result() sqltypes.Result {
	result := sqltypes.Result{RowsAffected: r.Uvarint(), InsertID: r.Uvarint()}
	r.repeatable(func() { result.Info, result.Fields = r.text(), r.columns() })
	result.Rows = readList(r, r.values)
	return result
}

func (f frame) columns(columns []*querypb.Field) frame {
	f = f.length(len(columns))
	for _, c := range columns {
		f = f.text(c.Name).text(c.OrgName).text(c.Table).text(c.OrgTable).text(c.Database).number(uint64(c.Type))
		f = f.number(uint64(c.ColumnLength)).number(uint64(c.Charset)).number(uint64(c.Decimals)).number(uint64(c.Flags))
	}
	return f
}

func (r reader) column() *querypb.Field {
	return &querypb.Field{
		Name: r.text(), OrgName: r.text(), Table: r.text(), OrgTable: r.text(), Database: r.text(), Type: querypb.Type(r.Uvarint()),
		ColumnLength: uint32(r.Uvarint()), Charset: uint32(r.Uvarint()), Decimals: uint32(r.Uvarint()), Flags: uint32(r.Uvarint()),
	}
}

// columns returns a list that other sessions may share, as they do a plan's.
func (r reader) columns() []*querypb.Field {
	const texts, numbers, fieldBytes = 5, 5, 256 // of each column
	ahead := *r.Reader
	count := ahead.Count()
	for range count {
		for range texts {
			ahead.Bytes()
		}
		for range numbers {
			ahead.Uvarint()
		}
	}
	if count == 0 || ahead.Err() != nil {
		*r.Reader = ahead
		return nil
	}
	encoded := r.Take(r.Len() - ahead.Len())
	columns, ok := knownColumns.get(encoded)
	if !ok {
		again := newReader(encoded, nil)
		columns = readList(again, again.column)
		knownColumns.put(encoded, columns, int64(len(encoded)+count*fieldBytes))
	}
	return columns
}

func (f frame) request(o *Request, known *repeats) frame {
	f = append(f, requestTag).flag(o.State != nil)
	if o.State != nil {
		f = f.state(o.State, known)
	}
	counted, ticketed := o.Counts != Counts{}, known != nil && o.Age > 0
	f = f.number(uint64(Flags(0).With(describes, o.Describe).With(spared, o.Spared).With(held, o.Held).With(suspect, o.Suspect).With(onReplica, o.OnReplica).With(hasCounts, counted).With(hasRowCount, o.RowCount != nil).With(hasOp, o.Op != Run).With(hasSent, o.Sent != 0).With(hasTicket, ticketed)))
	if counted {
		f = f.number(o.Counts.Conditions).number(o.Counts.Errors)
	}
	if o.RowCount != nil {
		f = f.number(uint64(*o.RowCount))
	}
	if o.Sent != 0 {
		f = f.number(uint64(o.Sent))
	}
	if ticketed {
		f = f.duration(o.Age).duration(o.Waited)
	}
	if o.Op != Run {
		return append(f, byte(o.Op))
	}
	f = f.progress(o.Progress, known).values(o.Args)
	return f.repeatable(known, func(f frame) frame { return o.Statement.Append(f.length(o.Statement.EncodedBytes())) })
}

// request leaves the statement encoded.
func (r reader) request() (o Request, statement []byte) {
	if tag := r.Byte(); tag != requestTag {
		r.Fail(fmt.Errorf("frame %d is not a request", tag))
	}
	if r.flag() {
		o.State = new(r.state())
	}
	flags := Flags(r.Uvarint())
	if flags.Has(hasCounts) {
		o.Counts = Counts{Conditions: r.Uvarint(), Errors: r.Uvarint()}
	}
	if flags.Has(hasRowCount) {
		o.RowCount = new(int64(r.Uvarint()))
	}
	if flags.Has(hasSent) {
		o.Sent = clock.Instant(r.Uvarint())
	}
	if flags.Has(hasTicket) {
		o.Age, o.Waited = r.duration(), r.duration()
	}
	if flags.Has(hasOp) {
		if o.Op = Op(r.Byte()); o.Op == Run || o.Op > Ping {
			r.Fail(fmt.Errorf("operation %d is unknown", o.Op))
		}
		return o, nil
	}
	o.Describe, o.Spared, o.Progress, o.Args = flags.Has(describes), flags.Has(spared), r.progress(), r.values()
	o.Held, o.OnReplica, o.Suspect = flags.Has(held), flags.Has(onReplica), flags.Has(suspect)
	for i, arg := range o.Args { // a session may keep one, in a variable, and must not keep the whole frame with it
		o.Args[i] = sqltypes.MakeTrusted(arg.Type(), bytes.Clone(arg.Raw()))
	}
	r.repeatable(func() { statement = r.Bytes() })
	return o, statement
}

func (f frame) sqlError(e *mysql.SQLError) frame {
	return f.length(e.Num).text(e.State).text(e.Message)
}

func (r reader) sqlError() *mysql.SQLError {
	return &mysql.SQLError{Num: int(r.Uvarint()), State: r.text(), Message: r.text()}
}

func (f frame) reply(reply *Reply, known *repeats) frame {
	switch {
	case reply.Elsewhere != nil:
		f = append(append(f, elsewhereTag), reply.Elsewhere.DB[:]...).text(reply.Elsewhere.Node)
		if known != nil {
			f = f.duration(reply.Waited)
		}
	case reply.Err != nil:
		f = append(f, errorTag).sqlError(reply.Err)
	case len(reply.Earlier) > 0:
		f = append(f, resultsTag).length(len(reply.Earlier))
		for i := range reply.Earlier {
			f = f.result(&reply.Earlier[i], known)
		}
		f = f.result(&reply.Result, known)
	default:
		f = append(f, resultTag).result(&reply.Result, known)
	}
	f = f.state(&reply.State, known).progress(reply.Progress, known).length(len(reply.Warnings))
	for _, w := range reply.Warnings {
		f = f.text(w.Level).length(w.Code).text(w.Message)
	}
	return f
}

func (r reader) reply(tag byte) (reply Reply) {
	switch tag {
	case elsewhereTag:
		reply.Elsewhere = new(base.Elsewhere)
		copy(reply.Elsewhere.DB[:], r.Take(len(reply.Elsewhere.DB)))
		reply.Elsewhere.Node = r.text()
		if r.known != nil {
			reply.Waited = r.duration()
		}
	case errorTag:
		reply.Err = r.sqlError()
	case resultsTag:
		reply.Earlier = readList(r, r.result)
		reply.Result = r.result()
	case resultTag:
		reply.Result = r.result()
	default:
		r.Fail(fmt.Errorf("frame %d is not a reply", tag))
	}
	reply.State, reply.Progress = r.state(), r.progress()
	reply.Warnings = readList(r, func() *sql.Warning { return &sql.Warning{Level: r.text(), Code: int(r.Uvarint()), Message: r.text()} })
	return reply
}
