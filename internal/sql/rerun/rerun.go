// Package rerun decides whether a statement that has failed may run again, without its client knowing.
//
// This is where a double commit would come from, so the whole decision is one function with no I/O. A session
// gathers the Facts in its retry driver, and in its router when a forwarded statement will never be answered.
//
// Invariants:
//   - Nothing runs again if it may have committed, or if its client has seen part of its reply.
//   - A client is told that it is safe to retry only if nothing has been committed.
package rerun

// Failure is why a statement, and with it its transaction, could not go on.
type Failure int

// The failures.
const (
	// Other is any failure that running again would not cure, or whose outcome is unknown.
	Other Failure = iota
	// Conflict means that the transaction lost a conflict with another.
	Conflict
	// Moved means that another node owns the database.
	Moved
	// Closed means that the database was closed or fenced under the statement.
	Closed
	// LinkLost means that the node to which the statement was forwarded will never answer.
	LinkLost
)

// Facts is what is known of a failed statement.
type Facts struct {
	Failure Failure
	// Tries counts the runs on this node that have ended in that way, this one included.
	Tries int
	Effects

	// InTransaction says that earlier statements had read or written in the transaction that has failed.
	InTransaction bool
	// SessionEnded says that the session was killed, or lost its named locks with a node.
	SessionEnded bool

	// These are for Conflict.
	Unlogged bool // some of the transaction's earlier statements cannot be run again
	MustTell bool // a replay would cost the client a lock that it relies on, or hold others up for too long

	// These are for LinkLost. MayHaveStarted is false only with proof: the statement was not
	// written to the link in full, or the other node said as it stopped that it would not run it.
	MayHaveStarted bool
	MayCommit      bool // running it could make something durable
}

// Action is what to do about a failure.
type Action int

// The actions.
const (
	// Fail gives the client the error as it is.
	Fail Action = iota
	// FailNotCommitted tells the client that it is safe to retry.
	FailNotCommitted
	// FailInDoubt tells the client to find out what was committed before it retries.
	FailInDoubt
	// Replay runs the transaction's statements again on newer data, and fails if a reply has changed.
	Replay
	// StartOver runs the statement again, wherever its database now is, in the session as it was before the statement.
	StartOver
	// CarryOn is StartOver for a statement that has ended the transaction before it, which must stay ended.
	CarryOn
)

// maxTries bounds the runs of a statement whose database keeps being closed under it.
const maxTries = 3

// MaxReplays is a backstop, for each statement. Each replay locks more, so a few are enough.
const MaxReplays = 100

// Decide returns what to do about a failure.
func Decide(f Facts) Action {
	unseen := !f.Has(Streamed | Irreversible)
	switch f.Failure {
	case Conflict:
		if unseen && !f.Unlogged && !f.MustTell && f.Tries <= MaxReplays {
			return Replay
		}
	case Moved, Closed:
		switch {
		case !unseen, f.Has(UsedLocks), f.SessionEnded, f.Failure == Closed && f.Tries >= maxTries:
		case f.Has(CommittedFirst):
			return CarryOn
		case !f.InTransaction:
			return StartOver
		}
	case LinkLost:
		return afterLostLink(f)
	}
	if f.Has(Committed) {
		return FailInDoubt
	}
	return Fail
}

// afterLostLink never sends a statement again if it may have started, even if it only reads. It may be the reason
// why its node died, and would then end the successor too. A node that is out of memory looks just like one that is
// paused or cut off, so the way in which the link failed is not considered.
func afterLostLink(f Facts) Action {
	switch {
	case f.MayHaveStarted && f.MayCommit:
		return FailInDoubt
	case f.MayHaveStarted, f.InTransaction, f.SessionEnded:
		return FailNotCommitted
	}
	return StartOver
}
