package session

import (
	"cmp"

	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Package conn makes the decisions of the client's end. This file tells it what happens, and does what it says.

// tell passes an event to package conn, and carries out its effects on the session.
func (s *Session) tell(event conn.Event) (effects conn.Effects) {
	s.state.Mode = s.mode()
	effects = s.state.Step(event)
	if effects.Mark {
		s.local.Mark(&s.held)
	}
	if effects.Void {
		s.router.rollBack()
		s.local.Rewind(&s.held, effects.Err)
	}
	if effects.Unmark {
		s.local.Unmark(&s.held)
	}
	if effects.RollBack || s.state.Mode.Failed() && s.local.Mode().Open() {
		s.local.RollBack()
	}
	if effects.AsOf != 0 {
		s.local.ReadAsOf(effects.AsOf)
	}
	if effects.Changed {
		s.router.noteLocalChange()
	}
	if effects.Disconnect {
		s.Release()
	}
	return effects
}

// mode returns that of the transaction, as its client must see it.
func (s *Session) mode() txnmode.Mode {
	if s.state.Mode.Failed() {
		return s.state.Mode
	}
	return s.local.Mode()
}

// guarded is how a request found the guards and the transaction.
type guarded struct {
	calm  bool
	began conn.Transaction
}

// passGuards reports whether a request may run. If an earlier failure forbids that, the command has its error.
func (s *Session) passGuards(c *command) bool {
	if c.guards.calm = s.state.Calm(); !c.guards.calm {
		effects := s.tell(conn.Arrived{Command: s.classify(c.req), SentAhead: s.pipelines()})
		if !effects.Run {
			c.err = effects.Err
			return false
		}
		c.req.Suspect = effects.Suspect
	}
	c.guards.began = conn.Transaction{Mode: s.local.Mode(), Provisional: s.local.ShowedProvisional(), Moment: s.local.Moment()}
	return true
}

// leaveGuards follows a request that has run.
func (s *Session) leaveGuards(c *command) {
	if !c.guards.calm || c.err != nil {
		ran := conn.Ran{Command: s.classify(c.req), SentAhead: s.pipelines(), Err: c.err, Autocommit: s.Autocommit(), Began: c.guards.began}
		c.err = cmp.Or(s.tell(ran).Err, c.err)
	}
}

func (s *Session) classify(req *run.Request) conn.Command {
	c := s.state.Classify(s.Named(req.Statement), s.CurrentDatabase())
	c.Describes, c.Noticed = req.Describe, c.Noticed && !req.Describe
	// A dump tool whose name a proxy has not passed on takes this failure for a database with no tables, and would report success.
	c.ErrorIgnored = !s.IsDump() && !req.Describe && req.Statement.ListsTablesForTool()
	return c
}

func (s *Session) pipelines() bool { return s.Conn().Pipelines != nil && s.Conn().Pipelines() }

// prepareToHold comes before a request that may add to the held replies, or must wait for them.
func (s *Session) prepareToHold(c *command) error {
	held, _ := s.state.Held()
	effects := s.tell(conn.Sending{Statement: s.Named(c.req.Statement)})
	if effects.ConfirmHeld {
		return s.ConfirmHeld()
	}
	c.req.MayHold = effects.MayHold
	if send := c.stream; held && send != nil {
		c.stream = func(batch *Result) error {
			s.tell(conn.RowsSent{})
			return send(batch)
		}
	}
	return nil
}

// settleHeld follows each request, whether or not it has run.
func (s *Session) settleHeld(c *command) {
	if s.state.Holding() {
		owner := s.router.owner()
		c.err = cmp.Or(s.tell(conn.Returned{Err: c.err, Bound: owner.Bound(), Withheld: owner.Withholds()}).Err, c.err)
	}
}

// Held is conn.State.Held. It must follow each Order that was Followed.
func (s *Session) Held() (bool, error) { return s.state.Held() }

// ConfirmHeld waits until the held replies may leave. An error must replace each of them, and has ended the transaction.
func (s *Session) ConfirmHeld() error {
	if held, _ := s.state.Held(); !held {
		return nil
	}
	return s.tell(conn.Confirmed{Err: s.router.owner().Confirm()}).Err
}

// NoteFailure follows each command that has failed. It takes the statement that failed, if that was parsed, and all the text that has not been.
func (s *Session) NoteFailure(st *parse.Statement, unparsed string, err error) {
	failed := conn.OpenerFailed{Err: err, SentAhead: s.pipelines()}
	if st != nil && !parse.IsEmpty(unparsed) {
		s.tell(conn.RestSkipped{Err: err, SentAhead: failed.SentAhead})
	}
	if !s.Autocommit() {
		return
	}
	if st != nil {
		st = s.Named(st)
		if st.Kind == parse.Control || st.Is(parse.Executes|parse.SetsAutocommit) || st.Is(parse.Calls) && !s.opensNothing {
			unparsed = st.Text + "\n;" + unparsed
		}
		failed.Bounds = st.Kind == parse.Control && st.Is(parse.UsesRows)
	}
	failed.Opening = parse.OpeningOf(unparsed, s.ParserOptions())
	failed.InTransaction, _ = s.InTransaction()
	s.tell(failed)
}

// SentEarly says that the client sent its next command before the last reply had reached it. It takes what TakePresumedLoss said of that reply.
func (s *Session) SentEarly(behindLoss bool) { s.tell(conn.SentEarly{BehindLoss: behindLoss}) }

// ContinuePacket says that the next statement came in the same packet as the last.
func (s *Session) ContinuePacket() { s.tell(conn.Continued{}) }

// DependsOnHearing is conn.State.DependsOnHearing.
func (s *Session) DependsOnHearing() bool { return s.state.DependsOnHearing() }

// TakePresumedLoss is conn.State.TakePresumedLoss.
func (s *Session) TakePresumedLoss() bool { return s.state.TakePresumedLoss() }

// TrailsCommit is conn.State.TrailsCommit.
func (s *Session) TrailsCommit(st *parse.Statement) bool {
	open, _ := s.InTransaction()
	return s.state.TrailsCommit(st, open)
}
