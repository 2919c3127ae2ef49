// Package run is the owner's end of a session: it runs statements in transactions, on the node that has their database.
// Other packages parse, plan and execute a statement. Everything around that is decided here: when a transaction begins and
// commits, what a failed statement leaves behind, what must be confirmed before a reply, and when statements are replayed.
//
// The client's end, package session, hands each Request to a Runner. That is either a Local, or a link to a Local on another
// node (guest.go). This package never calls the client's end, except to deliver rows. Begin reading at Local.Run:
//
//	local.go       admit a request, attempt it, and confirm its reply or commit, until it need not run again
//	execute.go     one run of a statement, and what is undone if it fails
//	boundaries.go  how transactions begin and end
//	confirm.go     what a reply waits for
//	retry.go       where work runs again from
//	undo.go        how the session is put back for that
//	replay.go      how a transaction runs again
//
// Invariants:
//   - A transaction uses the rows of one database, its main one. So does a statement, wherever the databases are.
//   - A statement that fails leaves no write behind, but a CALL keeps those of the statements before the one that failed.
//   - Nothing that depends on data reaches the client, not even an error, until the lease has been checked.
//   - A replay stands only if every reply that the client has seen comes out the same.
//   - Package txnmode decides how the transaction's mode changes, from the statement's parse.Traits.
//   - Package rerun decides whether a statement that failed while it ran may run again.
package run

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Runner runs one session's requests on one node, one at a time. It never runs a request twice in a way that its caller could see.
type Runner interface {
	// Run carries out a request. Whatever it returns may be told to the client, unless the Runner then Withholds. The end
	// of ctx is KILL QUERY. Two errors say that the request has left the session as it was, and is to be sent again: a bare
	// *base.Elsewhere, which names the node to send it to, and ErrMustWrite.
	Run(ctx context.Context, req *Request, stream Stream) (*Result, error)
	// Bound reports whether the transaction has used a database on that node, so that its later requests must go to this Runner.
	Bound() bool
	// Withholds reports whether a reply to a request that said MayHold is not yet confirmed, and so must be kept from the client.
	Withholds() bool
	// Confirm waits until those replies may be told. Its error must replace them, and the transaction cannot go on.
	Confirm() error
	// AwaitMemory calls wait, which gets memory for the next request. If that stalls, the transaction does not keep others waiting for its rows.
	AwaitMemory(ctx context.Context, wait func(context.Context) error) error
}

// Result is what a statement returns, or one batch of that.
type Result = output.Result

// Stream takes the batches of a long result but the last, each as safe to tell as the reply. If it is nil, the Result has all the rows.
type Stream = func(*Result) error

// Request is a statement with all that running it depends on, other than the database and the session's variables.
// The client's end has one for each command, and that same one goes to every Runner that is tried.
type Request struct {
	planner.Input

	// The client's end sets these.
	Counts         forward.Counts // of the conditions that the statement before has left
	OnReplica      bool           // a replica should answer it, if its database has any
	Spared         bool           // no node may refuse it for overload
	Suspect        bool           // see conn.Effects.Suspect
	MayHold        bool           // the next statement has arrived, so its client is not waiting for this reply
	BoundElsewhere bool           // the transaction is on another node, and this request needs none of it

	// Runners set these.
	forward.Progress
	// OpensNothing says that it is a CALL that has failed, and would have left no transaction open anyway.
	OpensNothing bool

	number       uint64        // tells it from the session's others
	forwardedAt  clock.Instant // by the clock of the client's node, or zero
	commitBefore base.Commit   // the session's last, when the request arrived
	admitted     bool          // it has had a turn on this node
	rehearsed    rehearsal

	record
}

// Moved says that the request is to go to another node. It is new to that node, even if that is this one again, unless a planned move has cut it short.
func (r *Request) Moved(to *base.Elsewhere) { r.admitted, r.Spared = false, r.Spared || to.JustLeft }

// MustWrite follows ErrMustWrite. It makes the request the given statement again, as one that may write.
func (r *Request) MustWrite(sent *parse.Statement) {
	r.Statement, r.Using, r.positions = sent.AsWrite(), nil, nil
}

// MustFinish reports whether a request that has failed is to be run again, with a context that KILL QUERY does not end. It is
// too late to interrupt a CREATE DATABASE that has made its database, which still needs its collation.
func (r *Request) MustFinish(ctx context.Context, err error) bool {
	return r.Created && ctx.Err() != nil && sqlerr.Interrupted.Is(err)
}

// goesOn reports whether the client's end answers an error by sending the request again.
func goesOn(err error) bool {
	_, moved := err.(*base.Elsewhere)
	return moved || err == ErrMustWrite
}
