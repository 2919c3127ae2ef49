package run

import (
	"context"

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
