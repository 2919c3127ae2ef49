// Package conn is the client's end of a session, as a state machine: it decides what a connection may run, which replies
// must be kept back, and what an error may claim. It does no I/O, and knows a statement only by its parse.Traits.
// Package session describes each thing that happens as an Event, passes that to Step, and carries out the Effects.
//
// The problem is that Varve can fail where MySQL cannot. In MySQL only a write, a locking read or a COMMIT can lose
// a transaction and keep its connection, and no fault fails a BEGIN, a SET or a USE. So applications and drivers
// carry on after such errors, and some have sent their next commands before the error arrives. Those commands would
// commit half of a transaction, or run in the wrong database. Three guards prevent that:
//
//	loss.go    a transaction was lost, and its client may not know
//	opener.go  the command that was to begin a transaction has failed
//	setup.go   a command that was to prepare the session, such as SET or USE, has failed
//
// Two more parts look beyond a single command:
//
//	held.go    the replies to a pipeline are kept back, so that it waits for the store only once
//	call.go    several commands make one call of an application, which may have committed
//
// The events of one command come in this order:
//
//	SentEarly      if it was sent before the last reply had arrived
//	Continued      if it came in the same packet as the last
//	Received
//	Sending        if State.MayHold; Step says whether its reply may be held
//	Arrived        Step says whether to run it
//	RowsSent       for each batch of rows, if replies are held
//	Ran            if it was run
//	Returned       if State.Holding; Step says what becomes of the held replies
//	Finished       Step says what its error may claim
//	Answered       the client gets its outcome
//	RestSkipped    if it failed, and its text has more statements
//	OpenerFailed   if it failed, and may have been meant to begin a transaction
//
// Invariants:
//   - No statement that its client meant for a transaction commits alone.
//   - A command that Step refuses has not been run.
//   - While State.Calm holds, a command that succeeds changes no guard, so its Arrived, Ran and Answered may be left out.
package conn

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// State is all that the client's end remembers. A new connection has only its IsBuiltIn.
type State struct {
	// Mode is that of the session's transaction. Only Step enters or leaves a failed mode. Running
	// a command changes any other, so the caller updates such a one before each Step.
	Mode txnmode.Mode
	// IsBuiltIn tells a built-in function from a stored one, which may use rows.
	IsBuiltIn func(name string) bool

	pipeline pipeline
	held     heldReplies
	call     call

	loss    loss // what ended the transaction, if Mode is a failed one
	opener  failedOpener
	setup   failedSetup
	running passage // of the command between its Arrived and its Ran
}

// Effects are what the caller of Step must do.
type Effects struct {
	// Run says to run the command that has arrived, in the new State's Mode, and then to report that it Ran.
	Run bool
	// AsOf, unless it is zero, is the time as of which that command reads: that of a dump whose transaction was lost.
	AsOf base.Timestamp
	// Suspect says that a failed command may have been meant to change what the session keeps, such as a variable. The command
	// that is to be run names nothing of that kind, but its triggers and views might, and it must fail if one of those reads any.
	Suspect bool
	// Spared says that no node may refuse the command for overload, as an earlier part of its packet may have had an effect.
	Spared bool
	// ConfirmHeld says to wait for the held replies before the command runs, and to report that they were Confirmed.
	ConfirmHeld bool
	// Mark says to note the session as it is, before the first reply that may be held. Unmark says to forget that.
	Mark, Unmark bool
	// MayHold says that the command's reply need not be confirmed yet.
	MayHold bool
	// Void says to end the transaction wherever it is, and to put the session back at its mark. Err then replaces each held reply.
	Void bool
	// RollBack says to roll back any transaction that the command has opened.
	RollBack bool
	// Changed says that the session has changed without the knowledge of the node that ran its last command.
	Changed bool
	// Err, unless it is nil, is the command's reply, in place of any other.
	Err error
	// Disconnect says to end the connection after that reply.
	Disconnect bool
}

// Step moves to the state that follows an event, and returns what must be done about it.
func (s *State) Step(event Event) (effects Effects) {
	switch e := event.(type) {
	case SentEarly:
		effects = s.sentEarly(e)
	case Continued:
		s.call.samePacket = true
	case Received:
		effects = s.received(e)
	case Sending:
		effects = s.sending(e)
	case RowsSent:
		s.held.any = false // a batch is confirmed with all that came before it
	case Returned:
		effects = s.returned(e)
	case Confirmed:
		effects = s.confirmed(e)
	case Finished:
		effects = s.finished(e)
	case Arrived:
		effects = s.arrived(e)
	case Ran:
		effects = s.ran(e)
	case Answered:
		s.noteSetup(e)
	case OpenerFailed:
		s.noteOpener(e)
	case RestSkipped:
		s.noteSkipped(e)
	case Reset:
		*s = State{IsBuiltIn: s.IsBuiltIn, setup: s.setup}
	}
	return effects
}

// Calm reports whether no guard is up, so that any command would be run.
func (s *State) Calm() bool {
	return !s.Mode.Failed() && s.opener.opening == parse.OpensNothing && !s.setup.guards()
}

// DependsOnHearing reports whether it matters that the client has heard its last error. If so, the caller must look
// closely at whether the next command was SentEarly.
func (s *State) DependsOnHearing() bool {
	return s.opener.opening != parse.OpensNothing || s.setup.fresh || s.setup.endangers != noDependents
}

// pipeline says where the present command stands among those that its client has sent without waiting for replies.
type pipeline struct {
	early     bool // it was sent before the last was answered
	followed  bool // the next has arrived already
	nextEarly bool
}

func (s *State) received(e Received) Effects {
	s.pipeline = pipeline{early: s.pipeline.nextEarly, followed: e.Followed, nextEarly: e.Followed}
	s.held.void = nil
	return Effects{Spared: s.joinCall(e)}
}

func (s *State) sentEarly(e SentEarly) Effects {
	s.pipeline.nextEarly = true
	s.opener.unheard, s.setup.unheard = true, s.setup.unheard || s.setup.fresh
	if e.BehindLoss {
		s.Mode = txnmode.Lost
	}
	return Effects{Changed: e.BehindLoss}
}

// arrived takes a command past each guard in turn.
func (s *State) arrived(e Arrived) Effects {
	if err := s.refuseBehindSetup(e); err != nil {
		return Effects{Err: err, Disconnect: true}
	}
	if err := s.refuseBehindOpener(e.Command); err != nil {
		return Effects{Err: err, Disconnect: true}
	}
	effects := s.passLoss(e)
	effects.Suspect = effects.Run && s.setup.endangers != noDependents
	if !effects.Run {
		s.leaveOpener(e.Command, effects.Err)
		s.running = passage{}
	}
	return effects
}

// ran takes a command's outcome back through the guards.
func (s *State) ran(e Ran) Effects {
	effects := s.leaveLoss(e)
	if effects.Err != nil {
		e.Err = effects.Err
	}
	s.leaveOpener(e.Command, e.Err)
	s.running = passage{}
	return effects
}

// passage is what the guards decided about a command as it arrived. It is zero if they were calm.
type passage struct {
	// behind is the opener whose failure the command may put right, and mendsOpener says that it does so by succeeding.
	behind      parse.Opening
	mendsOpener bool

	// The rest is set if the command arrived in a failed mode.
	before, after txnmode.Mode
	role          txnmode.Event
	action        txnmode.Action
}
