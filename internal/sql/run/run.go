// Package run defines the one call by which the client's end of a session has a statement run at the owner's end.
// Nothing implements it yet: package session still does that work itself. journal/statement-path.md has the order of the move.
//
// The client's end, package conn, holds all that must outlast a change of owner: the session's state, and the statements
// of its open transaction with the digests of their replies. The owner's end holds only the transaction's reads, writes
// and locks. It admits a request, executes it, and then confirms its reply or commits, in one retry loop.
//
// A Runner is either that owner's end, or a link to it on another node. Its caller cannot tell which. So a Request and a
// Reply hold only data that can be sent, and a Runner never calls back into the session, except to deliver rows.
//
// Invariants:
//   - A Runner carries one request at a time.
//   - A reply, or a batch of rows, is confirmed before it leaves the Runner, unless its plan used no data or it says Held.
//   - A Runner never runs a request twice in a way that its caller could see. Only the caller sends one again.
package run

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/value"
)

// Runner runs one session's requests on one node.
type Runner interface {
	// Run carries out a request, and fills in the caller's reply. Every failure is in the reply, with the Fate of the
	// request, so that no caller can take an error for "not run" by mistake. The end of ctx is KILL QUERY.
	Run(ctx context.Context, req *Request, rows Rows, reply *Reply)
	// Close rolls back the open transaction, and releases the session's locks on that node.
	Close()
}

// Rows receives the result sets of a request, in order. An error ends the statement.
type Rows interface {
	// Begin starts a result set. A CALL may have several.
	Begin([]Column) error
	// Add takes the selected rows of a batch, which is valid only during the call.
	Add(*value.Batch) error
}

// Column describes one column of a result set.
type Column struct {
	Name, Table                           string // as the statement calls them
	Database, OriginalTable, OriginalName string // empty for an expression
	Type                                  value.Type
}

// Op is what a request asks for.
type Op uint8

const (
	// Execute runs the statement.
	Execute Op = iota
	// Describe only plans it, and gives the columns of its result.
	Describe
	// Replay runs it again, on a new owner. It fails with a conflict unless its reply has the request's Digest.
	Replay
	// Confirm has no statement. It waits until the replies that are Held may be told.
	Confirm
	// Resolve has none either. It asks a new owner for the Fate of the request that had this CommitID.
	Resolve
)

// Request is one statement, with all that its outcome depends on besides the data.
type Request struct {
	Op        Op
	Statement *parse.Statement
	Args      *value.Batch // one row, or nil
	// Mode is that of the transaction. Only the client's end changes it, by txnmode.Mode.On.
	Mode txnmode.Mode
	// Changes has what has changed in the session since this Runner last heard, or all of it for a new Runner.
	Changes SessionChanges
	Ticket  ticket.Ticket
	// Budget is how long the request may yet wait in queues, on every node together.
	Budget time.Duration

	// Time and Seed give NOW(), RAND() and UUID() the same values each time that the request runs.
	Time base.Timestamp
	Seed [32]byte
	// Digest is that of the reply which the client was given, for a Replay.
	Digest Digest
	// MayHold says that the next statement has arrived, so the client is not waiting for this reply.
	MayHold bool
	// CommitID is set if the request may commit.
	CommitID CommitID
}

// CommitID names the commits of one request, so that a later owner can say whether they were made.
// The request runs only in that database and epoch, and only if the log will store its Nonce.
type CommitID struct {
	DB    base.DatabaseID
	Epoch base.Epoch
	Nonce [16]byte
}

// SessionChanges is an encoding of variables, the current database, temporary tables and the like. Only the two ends read it.
type SessionChanges []byte

// Digest stands for all that a reply has told the client.
type Digest [16]byte

// Fate says what became of a request, and so what its caller may do next.
type Fate uint8

const (
	// Unknown may have committed. It is the zero Fate, so that a path which forgets to set one claims nothing.
	Unknown Fate = iota
	// Done has had its whole effect.
	Done
	// NotRun has had none, and has shown nothing. It may be sent again, to the node that Err names if that is a *base.Elsewhere.
	NotRun
	// Undone has failed, and has undone itself. The transaction goes on.
	Undone
	// RolledBack has failed, and has taken the whole transaction with it. Nothing was committed.
	RolledBack
	// PartlyCommitted has failed after committing some of its work, as a CALL or DDL can.
	PartlyCommitted
)

// Reply is the end of a request. Its caller keeps one and passes it each time, so that a reply allocates nothing.
type Reply struct {
	Fate Fate
	Err  error // nil only if Fate is Done

	AffectedRows, InsertID uint64
	Info                   string
	Warnings               []Warning
	// Commit is the last that the request made, or zero.
	Commit base.Commit
	// Changes has what the request changed in the session.
	Changes SessionChanges
	// Waited is how much of the request's Budget it has spent.
	Waited time.Duration

	// Held says that the reply is not confirmed, and must be kept back until a later request has been.
	Held bool
	// Bound says that the transaction has used a database there, so its later requests must go to the same Runner.
	Bound bool
	// Digest is zero if the request cannot be replayed.
	Digest Digest
}

// Warning is one row of SHOW WARNINGS.
type Warning struct {
	Level, Message string
	Code           uint16
}
