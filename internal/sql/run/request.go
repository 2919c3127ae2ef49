package run

import (
	"context"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A request may go to several Runners before one answers it. These methods bracket all those tries, on the client's node. They
// also bracket the one try on a node that it has been forwarded to.

// NewRequest returns the request for a command. It is good until FinishStatement or the next call, so the replay log keeps a copy.
func (s *Local) NewRequest(in planner.Input) *Request {
	req := &s.request
	if in.Statement == nil || in.Statement.Is(parse.CommitsItself|parse.Executes) { // its work may outlast it
		req = new(Request)
	}
	s.requests++
	*req = Request{Input: in, number: s.requests}
	return req
}

// BeginRequest shows a request in the process list, and clears what the last has left. It returns the context that KILL QUERY
// ends. EndRequest must follow.
func (s *Local) BeginRequest(req *Request) context.Context {
	st := req.Statement
	s.noteArrival(req)
	req.commitBefore = s.tx.lastCommit
	ctx := s.process.BeginStatement(s.Named(st), s.state.GetCurrentDatabase())
	if s.conn.Overtaken != nil && s.conn.Overtaken() {
		s.Interrupt()
	}
	if !req.Describe {
		s.process.Counters.CountStatement(st.AST)
	}
	req.Counts = s.warnings.Count()
	if st.KeepsWarnings() {
		s.state.ClearWarningCount()
	} else {
		s.state.ClearWarnings()
	}
	// A refusal for overload would cut short what is larger than a transaction.
	s.migrates = s.migrates || st.Kind == parse.Define
	req.Spared = req.Spared || s.migrates || s.dumping() || s.Staging() || s.locks.HoldsUpOthers()
	s.issueTicket(st)
	return ctx
}

// EndRequest shows the session as idle.
func (s *Local) EndRequest() {
	if !s.tx.mode().Open() {
		s.ticket = ticket.Ticket{}
	}
	s.bearer.End()
	s.process.EndStatement(s.state.GetCurrentDatabase())
}

// Enter counts the session against the limits of its current database. Its error must not stop a transaction that has begun its work.
func (s *Local) Enter() error { return s.countAgainst(s.state.GetCurrentDatabase()) }

// Committed reports whether the session has committed since a request began, on any node.
func (s *Local) Committed(req *Request) bool { return s.tx.lastCommit != req.commitBefore }

// Explain returns an error that is true of all that a request has done. It may have committed something: a procedure said COMMIT, DDL
// committed what preceded it, or a database was made but not given its collation. To run that again would do it twice.
// If the new error says that the transaction has ended, and the old one did not, the caller must roll it back.
func (s *Local) Explain(ctx context.Context, req *Request, err error) (_ error, rollBack bool) {
	if ctx.Err() != nil && sqlerr.Interrupted.Is(err) {
		err = context.Cause(ctx)
	}
	switch {
	case err == nil, goesOn(err), !s.Committed(req) && !req.Created, sqlerr.UnknownOutcome.Is(err):
	case sqlerr.EndsTransaction(err), req.Created:
		return sqlerr.PartlyCommitted("was", err), false
	case sqlerr.Interrupted.Is(err):
		return sqlerr.Interrupted.New("%s, but what it had committed stays committed, such as the transaction before it", sqlerr.Translate(err).Message), false
	case s.IsCall(req.Statement) && (claimsNoEffect(err) || sqlerr.Suspended.Is(err)):
		return sqlerr.PartlyCommitted("was", err), true
	}
	return err, false
}
