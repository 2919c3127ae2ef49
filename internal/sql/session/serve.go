package session

import (
	"cmp"
	"context"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/run"
)

// Order is a statement as a client has sent it.
type Order struct {
	Statement *parse.Statement
	Args      []sqltypes.Value
	Stream    run.Stream
	// Followed says that another statement has arrived behind it. Its reply may then have to be kept back: see Session.Held.
	Followed bool

	describe bool
}

// command is an Order on its way through Serve.
type command struct {
	Order
	ctx    context.Context // ends at KILL QUERY
	req    *run.Request
	stream run.Stream // for the present send

	// The outcome so far.
	result *Result
	err    error

	trail  trail
	guards guarded
	repeat repetition
}

// Serve runs a statement. Whatever it returns, errors included, may be told to the client once it is
// no longer Held: an autocommit statement has committed, and the lease has been checked.
func (s *Session) Serve(order Order) (*Result, error) {
	c := command{Order: order}
	s.receive(&c)
	defer s.local.EndRequest()
	for sends := s.prepare(&c); sends; sends = s.sendsAgain(&c) {
		if s.passGuards(&c) {
			c.result, c.err = s.router.route(c.ctx, c.req, &c.trail, c.stream)
			s.explain(&c)
			s.leaveGuards(&c)
		}
		s.settleHeld(&c)
	}
	s.answer(&c)
	if c.err != nil {
		return nil, c.err
	}
	return c.result, nil
}

// receive makes the request that every Runner will be given.
func (s *Session) receive(c *command) {
	inTransaction, _ := s.InTransaction()
	effects := s.tell(conn.Received{Statement: c.Statement, Followed: c.Followed, InTransaction: inTransaction})
	c.req = s.local.NewRequest(planner.Input{Statement: c.Statement, Args: c.Args, Describe: c.describe})
	c.req.Spared = effects.Spared
	c.ctx = s.local.BeginRequest(c.req)
	s.ranAsWrite = s.Named(c.Statement).Is(parse.Writes | parse.Calls)
}

// prepare does what a read lock, a dump and held replies need before a request is sent. It returns false if that has failed the command.
func (s *Session) prepare(c *command) bool {
	c.stream = c.Stream
	switch c.err = s.applyPin(c.req); {
	case c.err != nil:
	case s.IsDump():
		c.err = s.prepareForDump(c)
	case s.state.MayHold():
		c.err = s.prepareToHold(c)
	}
	return c.err == nil
}

// explain sees to it that a request's error is true of all that it did, on every node.
func (s *Session) explain(c *command) {
	if c.err == nil {
		return
	} else if c.req.MustFinish(c.ctx, c.err) {
		c.result, c.err = s.router.route(s.Process().Context(), c.req, &c.trail, c.stream)
	}
	var rollBack bool
	if c.err, rollBack = s.local.Explain(c.ctx, c.req, c.err); rollBack {
		s.router.rollBack()
	}
}

// sendsAgain reports whether a request that has failed is to be sent again, and prepares it for that.
func (s *Session) sendsAgain(c *command) bool {
	if c.err == run.ErrMustWrite && !s.ranAsWrite {
		c.req.MustWrite(c.Statement)
		s.ranAsWrite = true
		return s.prepare(c)
	}
	return c.repeat.first != nil && s.repeatsForDump(c)
}

// answer settles the error that the client is to get.
func (s *Session) answer(c *command) {
	s.opensNothing = c.req.OpensNothing
	c.err = cmp.Or(s.tell(conn.Finished{Err: c.err, Committed: s.local.Committed(c.req)}).Err, c.err)
	s.NoteError(c.err)
	if c.describe || c.err == nil && s.state.Calm() {
		return
	}
	st := s.Named(c.Statement)
	if st.Is(parse.ReplacesPrepared) && c.err != nil && s.Variables().Prepared(st.Object) != nil { // as in MySQL, the old statement goes all the same
		s.Variables().SetPrepared(st.Object, nil)
		s.router.noteLocalChange()
	}
	s.tell(conn.Answered{Command: s.state.Classify(st, s.CurrentDatabase()), Err: c.err, SentAhead: s.pipelines()})
}
