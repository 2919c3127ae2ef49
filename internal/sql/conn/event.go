package conn

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Event is something that has happened to a connection. It is one of the types below.
type Event interface{ isEvent() }

// SentEarly says that the client sent its next command before the last reply had reached it.
type SentEarly struct {
	// BehindLoss is what State.TakePresumedLoss said of that reply.
	BehindLoss bool
}

// Continued says that the next statement came in the same packet as the last.
type Continued struct{}

// Received says that a command has been read, and its statement parsed.
type Received struct {
	Statement *parse.Statement
	// Followed says that the next statement has arrived already.
	Followed bool
	// InTransaction says that the client has been told that a transaction is open.
	InTransaction bool
}

// Sending says what is to be run for the command: for an EXECUTE, the statement that it names.
type Sending struct{ Statement *parse.Statement }

// RowsSent says that a batch of the command's rows is leaving, ahead of its reply.
type RowsSent struct{}

// Returned says how a command that was Sending has left its transaction.
type Returned struct {
	Err error
	// Bound says that the transaction is open and has used a database. Withheld says that a reply of it is not yet confirmed.
	Bound, Withheld bool
}

// Confirmed says how the wait for the held replies has ended.
type Confirmed struct{ Err error }

// Finished says that a command will not be run again.
type Finished struct {
	Err error
	// Committed says that it has committed something.
	Committed bool
}

// Arrived says that a command is ready to run.
type Arrived struct {
	Command
	// SentAhead says that the client may have sent more of its transaction, and so cannot know of this command's failure.
	SentAhead bool
}

// Ran says how a command ended.
type Ran struct {
	Command
	SentAhead bool
	Err       error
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

// Reset says that the client has reset its connection. That keeps the current database, and so what has failed to set it.
type Reset struct{}

func (SentEarly) isEvent()    {}
func (Arrived) isEvent()      {}
func (Ran) isEvent()          {}
func (Answered) isEvent()     {}
func (RestSkipped) isEvent()  {}
func (OpenerFailed) isEvent() {}
func (Continued) isEvent()    {}
func (Received) isEvent()     {}
func (Sending) isEvent()      {}
func (RowsSent) isEvent()     {}
func (Returned) isEvent()     {}
func (Confirmed) isEvent()    {}
func (Finished) isEvent()     {}
func (Reset) isEvent()        {}
