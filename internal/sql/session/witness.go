package session

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Leases, accounts and locks all lapse with time, which a frozen machine does not see pass. So a request first waits for a witness: see clock.Panel.

// Witnesses returns those of this node's clock.
func (e *Engine) Witnesses() *clock.Panel { return e.system.Witnesses() }

// SyncForLogin is Sync for a password that has just arrived.
func (e *Engine) SyncForLogin(ctx context.Context) error {
	if err := e.catalog.SyncWitnessed(ctx); err != nil {
		return err
	}
	return e.Sync(ctx)
}

func (s *Session) noteArrival() {
	s.arrival = s.engine.Witnesses().Arrival()
	if s.conn.Arrival != nil && s.engine.Witnesses().Alone() {
		s.arrival = s.conn.Arrival()
	}
}

// allowForFreezes returns once nothing that had lapsed when a request arrived can pass for valid.
func (s *Session) allowForFreezes(ctx context.Context, req *request) error {
	st := req.Statement
	begin, _ := st.AST.(*parse.Begin)
	within := begin != nil && !begin.Snapshot || // it reads nothing, so the next statement waits
		s.tx.main != nil && !st.Is(parse.MayCommit|parse.CommitsItself|parse.Administers|parse.UsesNamedLocks)
	if err := s.awaitWitness(ctx, within && !s.locks.Holds()); err != nil {
		return err
	}
	return s.checkLocksAfterThaw()
}

// checkLocksAfterThaw returns an error if that has ended the session.
func (s *Session) checkLocksAfterThaw() error {
	if thaw := s.engine.Witnesses().LastThaw(); thaw != s.lastThaw {
		s.lastThaw = thaw
		s.locks.CheckThaw(s.process.Context())
		return context.Cause(s.process.Context())
	}
	return nil
}

// pinLocks returns the permit for a commit, which has waited for a witness.
func (s *Session) pinLocks(ctx context.Context) (txn.Permit, error) {
	if err := s.checkLocksAfterThaw(); err != nil {
		return nil, err
	}
	return s.locks.Pin(ctx)
}

// confirmName returns a base.ErrNotCommitted unless the main database still has its name. It brings the accounts up to date too.
func (tx *txnManager) confirmName() error {
	ctx := tx.process.Context()
	if panel := tx.engine.Witnesses(); !panel.Alone() { // the statement may have run through a freeze
		tx.arrival = panel.Arrival()
	}
	if err := tx.awaitWitness(ctx, true); err != nil {
		return fmt.Errorf("%w: %v", base.ErrNotCommitted, err)
	}
	return tx.engine.catalog.Confirm(ctx, tx.main.database)
}

// awaitWitness waits for an answer about the running request. Within a transaction it does not wait for the store, for rows would
// stay locked meanwhile. That transaction comes before any freeze in the serial order, and its commit is fenced like any other.
func (c *core) awaitWitness(ctx context.Context, withinTransaction bool) error {
	if c.arrival.Answered() {
		return nil
	} else if panel := c.engine.Witnesses(); withinTransaction && panel.Alone() {
		panel.Ask(c.arrival)
		return nil
	}
	c.tracker.StallBegan()
	defer c.tracker.Resume()
	return c.engine.system.AwaitWitness(system.WithStoreTimeout(ctx, c.vars.StoreTimeout), c.arrival)
}
