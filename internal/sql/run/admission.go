package run

import (
	"context"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// Package quota decides when an overloaded node refuses work. This file decides what it may refuse: only a request
// that its client can send again, having lost nothing. BEGIN and COMMIT never ask for a turn. A refusal
// ends the transaction as any other loss does, so what follows it cannot commit alone: see package conn.

var _ expr.Sharer = (*host)(nil)

// Shares returns Config.Shares.
func (e *Engine) Shares() *quota.Shares { return e.shares }

// issueTicket gives a request its transaction's ticket, and its budget of time in queues. A transaction
// is born with its first statement after BEGIN. Work that may rightly wait many times has a timeout for each wait instead.
func (s *Local) issueTicket(st *parse.Statement) {
	st = s.Named(st)
	if s.ticket.IsZero() {
		s.ticket = ticket.New()
	}
	budget := s.vars.LockTimeout
	if _, loads := st.AST.(*sqlparser.Load); loads || st.Kind == parse.Define || s.dumping() || s.Staging() {
		budget = ticket.Unlimited
	}
	s.bearer.Begin(s.ticket, budget)
	if st.Kind == parse.Control && st.Is(parse.Ends|parse.MayCommit) { // it may chain a new transaction to the last
		s.ticket = ticket.Ticket{}
	}
}

// Bearer returns the ticket and the budget of the running request, which go with it to other nodes.
func (s *Local) Bearer() *ticket.Bearer { return &s.bearer }

// awaitTurn must be followed by s.admission.End, unless it fails.
func (s *Local) awaitTurn(ctx context.Context, req *Request) error {
	st := req.Statement
	if st.Is(parse.ChangesSystem) {
		return nil
	}
	standing := quota.Admitted
	isNew := s.tx.main == nil && !req.admitted && !req.Spared && !req.Describe
	if isNew && (st.Is(parse.Calls) || st.Is(parse.UsesRows) && !st.Is(parse.MayCommit)) { // a pool's SELECT 1 uses no rows
		standing = quota.Refusable
	}
	req.admitted = true
	if st.Is(parse.Calls) {
		defer s.admission.Spare()
	}
	return s.admission.Begin(ctx, st, standing)
}

// Backlogged is quota.Seat.Backlogged.
func (s *Session) Backlogged() bool { return s.admission.Backlogged() }

// Yield implements expr.Sharer.
func (s *host) Yield(ctx context.Context) error { return s.admission.Yield(ctx) }

// BeginSleep implements expr.Sharer.
func (s *host) BeginSleep() (end func()) {
	s.admission.StallBegan()
	return s.admission.StallEnded
}
