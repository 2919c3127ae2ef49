package conn

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Command is all that the guards know of a statement. For an EXECUTE, it describes the statement that is named.
type Command struct {
	// Role is one of Aside, Step, Begin, Commit, ImplicitCommit, Rollback and Unlock, which is as finely as a failed mode tells statements apart.
	Role txnmode.Event
	// Describes says that the statement is only being prepared.
	Describes bool

	// Ends says that it is a COMMIT or a ROLLBACK, and Chains that it also says AND CHAIN.
	Ends, Chains bool
	// SetsAutocommit says that it assigns that variable.
	SetsAutocommit bool
	// Uses says that it is a USE, and Leaves that it names another database than the current one.
	Uses, Leaves bool

	// Plain says that it names nothing which the session keeps. It reads or writes rows, or is a bound of a transaction.
	Plain bool
	// Locks says that it changes or locks rows, so that in MySQL too it could lose its transaction in a deadlock.
	Locks bool
	// MayWrite says that it is a write or a CALL.
	MayWrite bool
	// StandsAlone says that it commits the open transaction first, and is never part of one.
	StandsAlone bool
	// Noticed says that it is a query of rows, a write or a commit, whose errors no driver or framework keeps to itself.
	Noticed bool
	// ErrorIgnored says that its sender would take an error for an empty result, and notices only that the connection has ended.
	ErrorIgnored bool
}

// RoleIn returns the command's role for a transaction in the given mode. A lost transaction refuses prepares too,
// since a driver may send the execution of one that succeeds behind the application's ROLLBACK.
func (c Command) RoleIn(mode txnmode.Mode) txnmode.Event {
	if c.Describes && mode != txnmode.Lost {
		return txnmode.Aside
	}
	return c.Role
}

// Event is something that has happened to a connection. It is one of the types below.
type Event interface{ isEvent() }

// SentEarly says that the client sent its next command before the last reply had reached it.
type SentEarly struct {
	// BehindLoss is what State.TakePresumedLoss said of that reply.
	BehindLoss bool
}

// Arrived says that a command is ready to run.
type Arrived struct {
	Command
	Pipeline
}

// Pipeline says where a command stands among those that its client has sent without waiting for replies.
type Pipeline struct {
	Early    bool // it was sent before the last was answered
	Followed bool // the next has arrived already
	// SentAhead says that the client may have sent more of its transaction, and so cannot know of this command's failure.
	SentAhead bool
}

// Ran says how a command ended.
type Ran struct {
	Command
	Pipeline
	Err error
	// Autocommit is the value of that variable.
	Autocommit bool
	// Began describes the transaction as the command found it.
	Began Transaction
}

// Transaction is what the guards need to know of a transaction that may be lost.
type Transaction struct {
	Mode txnmode.Mode
	// Provisional says that it has shown what may not be durable.
	Provisional bool
	// Moment is the time of its snapshot, if it is a dump's.
	Moment base.Timestamp
}

// Answered says that the client is given a command's outcome. It may have Run more than once.
type Answered struct {
	Command
	Err       error
	SentAhead bool
}

// RestSkipped says that a statement's failure has left the rest of its text unrun.
type RestSkipped struct {
	Err       error
	SentAhead bool
}

// OpenerFailed says that a command has failed under autocommit, and what it would have left open.
type OpenerFailed struct {
	Opening parse.Opening
	Err     error
	// Bounds says that it was a BEGIN, a COMMIT or a ROLLBACK that parsed, which MySQL never refuses.
	Bounds bool
	// InTransaction says that the client is told that a transaction is open.
	InTransaction bool
	SentAhead     bool
}

// HeldRepliesLost says that the transaction has ended while replies of it were being held back, which Err now replaces.
type HeldRepliesLost struct{ Err error }

// Reset says that the client has reset its connection. That keeps the current database, and so what has failed to set it.
type Reset struct{}

func (SentEarly) isEvent()       {}
func (Arrived) isEvent()         {}
func (Ran) isEvent()             {}
func (Answered) isEvent()        {}
func (RestSkipped) isEvent()     {}
func (OpenerFailed) isEvent()    {}
func (HeldRepliesLost) isEvent() {}
func (Reset) isEvent()           {}
