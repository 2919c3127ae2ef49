package conn

import (
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Any command may be the one to find that the transaction is lost. Unless MySQL would have ended the transaction
// with the same error, the client may carry on, and would commit the second half alone. So the connection
// remembers the loss, and repeats it until the client ends the transaction: see txnmode.Lost.

// loss is what ended a transaction.
type loss struct {
	cause *mysql.SQLError
	// misleading says that it may have shown what was not durable, and that the application may not have heard
	// of the loss. A ROLLBACK that succeeded would then vouch for what it read.
	misleading bool
	// moment is the time of its snapshot, if it was a dump's. Statements that use no rows go on seeing that.
	moment base.Timestamp
	// presumedHeard says that the last command lost an open transaction, and left the session idle as MySQL does.
	presumedHeard bool
}

// TakePresumedLoss reports, once, that a command has lost its transaction, and that the next would run outside it.
func (s *State) TakePresumedLoss() (presumed bool) {
	presumed, s.loss.presumedHeard = s.loss.presumedHeard, false
	return presumed
}

func (s *State) lose(cause error) {
	s.Mode, s.loss = txnmode.Lost, loss{cause: sqlerr.Translate(cause)}
}

// passLoss decides whether a command may run in the transaction's mode. In a failed mode, it runs as if the session were idle.
func (s *State) passLoss(e Arrived) Effects {
	before := s.Mode
	if !before.Failed() {
		return Effects{Run: true}
	}
	role := e.RoleIn(before)
	if role == txnmode.Aside && before == txnmode.Lost && s.pipeline.early && e.SentAhead && !e.Describes { // its client has not heard of the loss
		role = txnmode.Step
	}
	after, action := before.On(role)
	if action == txnmode.RepeatLoss {
		s.Mode = after
		return Effects{Err: s.repeatLoss(e.Command), RollBack: true, Changed: true}
	}
	s.running.before, s.running.after, s.running.role, s.running.action = before, after, role, action
	if action == txnmode.RunAside && before == txnmode.Lost && s.loss.moment != 0 {
		s.Mode = txnmode.Past
		return Effects{Run: true, AsOf: s.loss.moment, Changed: true}
	}
	s.Mode = txnmode.Idle
	return Effects{Run: true, Changed: true}
}

// repeatLoss returns the error of a command that is refused because the transaction is lost.
func (s *State) repeatLoss(c Command) error {
	s.loss.misleading = s.loss.misleading && !c.Noticed
	cause := s.loss.cause
	return sqlerr.Code{Number: cause.Num, State: cause.State}.New(
		"Not run: an earlier error ended this transaction, so send ROLLBACK or BEGIN first (%s)", cause.Message)
}

// leaveLoss follows the transaction into a failed mode, back to one, or out of one.
func (s *State) leaveLoss(e Ran) (effects Effects) {
	p := s.running
	if p.action == txnmode.Proceed { // even after a loss, the command may have begun the next transaction, and lost that
		effects.Disconnect = s.noteLoss(e)
	}
	switch {
	case !p.before.Failed():
		return effects
	case p.action == txnmode.UnlockAndRepeatLoss:
		effects.Err = s.repeatLoss(e.Command)
	case p.action == txnmode.RunAside:
	case p.role == txnmode.Begin && e.Err != nil:
		p.after = p.before
	case p.role == txnmode.Rollback && p.before == txnmode.Lost && s.loss.misleading:
		effects.Err = s.loss.cause
		return effects
	default:
		return effects
	}
	s.Mode, effects.RollBack, effects.Changed = p.after, true, true // with autocommit off, the command may have opened a transaction
	return effects
}

// noteLoss enters a failed mode if a command's error has ended the transaction, unless the client is sure to know that.
func (s *State) noteLoss(e Ran) (disconnect bool) {
	if !sqlerr.EndsTransaction(e.Err) {
		return false
	}
	before, cause := e.Began.Mode, sqlerr.Translate(e.Err)
	// With autocommit off, a client is always in a transaction. The mode does not show one whose statements have all failed early.
	if !before.Open() && !e.StandsAlone {
		before = txnmode.Default(e.Autocommit, false)
	}
	after, action := before.On(failureOf(e))
	if after.Failed() {
		s.Mode, s.loss = after, loss{cause: cause, misleading: e.Began.Provisional && !e.Noticed, moment: e.Began.Moment}
	} else if before.Open() && !e.Ends {
		s.loss = loss{cause: cause, presumedHeard: true}
	}
	return action == txnmode.Disconnect || e.ErrorIgnored && !sqlerr.Conflict.Is(e.Err)
}

// failureOf says how sure it is that a client takes a command's error for the end of its transaction.
func failureOf(e Ran) txnmode.Event {
	conflict := sqlerr.Conflict.Is(e.Err)
	switch {
	case e.Describes, e.Chains:
		return txnmode.Unexpected
	case e.Ends && (conflict || e.Role == txnmode.Rollback):
		return txnmode.Expected
	case e.Ends:
		return txnmode.FailedCommit
	case e.SentAhead: // what follows would commit alone
		return txnmode.Unexpected
	case conflict && e.Locks:
		return txnmode.Expected
	}
	return txnmode.Unexpected
}
