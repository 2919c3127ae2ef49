package session

import (
	"context"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// Package quota decides when an overloaded node refuses work. This file decides what it may refuse: only a request
// that its client can send again, having lost nothing. BEGIN and COMMIT never ask for a turn. A refusal
// ends the transaction as any other loss does, so what follows it cannot commit alone: see package conn.

var _ expr.Sharer = (*Session)(nil)

// Shares returns Config.Shares.
func (e *Engine) Shares() *quota.Shares { return e.shares }

// workUnderway is what a session has begun that is larger than a transaction.
type workUnderway struct {
	samePacket  bool // the next request came with the last
	packetActed bool // the last request's packet may have had an effect
	committed   bool // the last request committed, or trailed one that did
	migration   bool // the session has changed a schema, as one that migrates or loads a dump does
}

// ContinuePacket says that the next statement came in the same packet as the last. A packet is admitted once.
func (s *Session) ContinuePacket() { s.underway.samePacket = true }

// continuesWork takes note of a request, and reports whether it is a part of something that a refusal would cut short.
func (s *Session) continuesWork(req *request) bool {
	u := &s.underway
	midPacket := u.samePacket && u.packetActed
	_, begins := req.Statement.AST.(*parse.Begin)
	u.samePacket, u.packetActed = false, midPacket || !begins || s.tx.mode.Open()
	u.migration = u.migration || req.Statement.Kind == parse.Define
	return midPacket || u.migration || s.dumping() || s.Staging() || s.locks.HoldsUpOthers()
}

// awaitTurn must be followed by s.admission.End, unless it fails.
func (s *Session) awaitTurn(ctx context.Context, req *request) error {
	st := req.Statement
	if st.Is(parse.ChangesSystem) {
		return nil
	}
	standing := quota.Admitted
	isNew := s.tx.main == nil && !req.admitted && !req.spared && !req.Describe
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
func (s *Session) Yield(ctx context.Context) error { return s.admission.Yield(ctx) }

// BeginSleep implements expr.Sharer.
func (s *Session) BeginSleep() (end func()) {
	s.admission.StallBegan()
	return s.admission.StallEnded
}
