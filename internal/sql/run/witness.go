package run

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Leases, accounts and locks all lapse with time, which a frozen machine does not see pass. So a request waits for a witness: see
// clock.Panel. Most do so before they run. A write may go ahead instead, so that no row stays locked while a witness is asked.
//
// Invariant: of work that has gone ahead, nothing leaves the session but the plain OK of a write in an open transaction. Any other
// reply or effect comes after catchUp. A commit hands the warrant to the log, which sends nothing until it has held: see wal.Condition.

// unwitnessed is the work of a transaction that has gone ahead. The zero value is none.
type unwitnessed struct {
	warrant  tenant.Warrant  // of the earliest such work
	question *clock.Question // of the latest
}

var errFrozen = fmt.Errorf("%w: this node has been frozen, or accounts or names have changed while it could not tell the time", base.ErrNotCommitted)

// Witnesses returns those of this node's clock.
func (e *Engine) Witnesses() *clock.Panel { return e.system.Witnesses() }

// SyncForLogin is Sync for a password that has just arrived.
func (e *Engine) SyncForLogin(ctx context.Context) error {
	if err := e.catalog.SyncWitnessed(ctx); err != nil {
		return err
	}
	return e.Sync(ctx)
}

// noteArrival lets the statements of a pipeline share a trip to the store, as they had all arrived before it. One that
// changes the system asks for itself, since no log checks its account again.
func (s *Local) noteArrival(req *Request) {
	s.arrival = s.engine.Witnesses().ArrivalBy(s.courier, req.forwardedAt)
	if s.conn.Arrival != nil && s.engine.Witnesses().Alone() && !s.prepared.named(req.Statement).Is(parse.ChangesSystem|parse.Administers) {
		s.arrival = s.conn.Arrival()
	}
}

// allowForFreezes returns once nothing that had lapsed when a request arrived can pass for valid, unless the request may go ahead.
func (s *Local) allowForFreezes(ctx context.Context, req *Request) error {
	if st := req.Statement; st.Is(parse.Begins) && !st.Is(parse.TakesSnapshot) && !s.holdsLocks() {
		return nil // it reads nothing, so the next statement waits
	} else if !s.arrival.Answered() && s.mayGoAhead(req) {
		return s.tx.goAhead(ctx, s.arrival)
	}
	if err := s.awaitWitness(ctx, s.arrival); err != nil {
		return err
	} else if err := s.tx.catchUp(ctx); err != nil {
		return err
	}
	return s.checkLocksAfterThaw()
}

// mayGoAhead is true of a write that commits itself, or that is not the first statement of its transaction.
// The first asks while the transaction holds no row.
func (s *Local) mayGoAhead(req *Request) bool {
	if !req.Statement.Is(parse.ChangesRows) || req.Describe {
		return false
	}
	first := s.tx.main == nil && (s.tx.mode().Open() || !s.vars.Autocommit)
	strict := s.holdsLocks() || s.tx.asksReadCommitted() || s.vars.Temporary != nil
	return !first && !strict && s.engine.catalog.CanBeTimed()
}

func (s *Local) holdsLocks() bool { return s.locks.Holds() || s.locks.HoldsUpOthers() }

// goAhead has a question asked, and notes what the transaction relies on until that is answered.
func (tx *txnManager) goAhead(ctx context.Context, q *clock.Question) error {
	if tx.unwitnessed.question.Answered() {
		err := tx.catchUp(ctx)
		if err != nil {
			return err
		} else if tx.unwitnessed.warrant, err = tx.engine.catalog.SyncWithWarrant(ctx); err != nil {
			return err
		}
	}
	tx.unwitnessed.question = q
	tx.engine.Witnesses().Ask(q)
	return nil
}

// catchUp waits for a witness to bear out the work that has gone ahead. Its error ends the transaction.
func (tx *txnManager) catchUp(ctx context.Context) error {
	work := tx.unwitnessed
	if work.question == nil {
		return nil
	}
	holds, err := false, tx.awaitWitness(ctx, work.question)
	if err == nil {
		holds, err = work.warrant.Holds(ctx, work.question)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", base.ErrNotCommitted, err)
	} else if !holds {
		return errFrozen
	}
	tx.unwitnessed = unwitnessed{}
	return nil
}

// needsWitness reports whether a statement that has gone ahead must catch up before its reply, or its own commit.
func (s *Local) needsWitness(req *Request, outcome error) bool {
	switch {
	case outcome != nil:
		return !s.saysNothing(outcome) || s.leftTraces(req)
	case len(s.tx.auxiliary) > 0: // no commit is fenced by those databases
		return true
	case !s.tx.mode().Open():
		return false // its commit sees to it
	}
	return !s.run.plainOK || s.run.Has(rerun.Changed|rerun.Raised) || s.state.WarningCount() > 0 || req.Statement.Is(parse.UsesSession)
}

// checkLocksAfterThaw returns an error if that has ended the session.
func (s *Local) checkLocksAfterThaw() error {
	if thaw := s.engine.Witnesses().LastThaw(); thaw != s.lastThaw {
		s.lastThaw = thaw
		s.locks.CheckThaw(s.process.Context())
		return context.Cause(s.process.Context())
	}
	return nil
}

// pinLocks returns the permit for a commit.
func (s *Local) pinLocks(ctx context.Context) (txn.Permit, error) {
	if err := s.checkLocksAfterThaw(); err != nil {
		return nil, err
	}
	return s.locks.Pin(ctx)
}

// admitWrites checks that the main database still has its name and takes writes, and that the account still exists.
// It returns the context for the commit, in which the log finds what those checks have relied on.
func (tx *txnManager) admitWrites(ctx context.Context) (context.Context, error) {
	panel, locked := tx.engine.Witnesses(), tx.holdsLocks()
	var err error
	if locked { // so that locks which had lapsed by its arrival cost only this session, and not a reopening of the database
		err = tx.awaitWitness(ctx, tx.arrival)
	}
	// A warrant that no witness can time would fail at any change of an account or a name, and stop the whole database. So such a commit asks first.
	asksFirst := !tx.engine.catalog.CanBeTimed()
	if err == nil && asksFirst {
		err = tx.awaitWitness(ctx, panel.Arrival())
	}
	if err == nil {
		err = tx.goAhead(ctx, panel.Arrival())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v", base.ErrNotCommitted, err)
	}
	tx.unwitnessed.warrant.Witnessed = asksFirst
	if err = tx.engine.catalog.Confirm(ctx, tx.main.database); err != nil {
		return nil, err
	} else if tx.process.Principal.Dropped() { // Confirm has brought the accounts up to date
		return nil, accountDropped(tx.process.Client.User)
	} else if err = tx.modes.CheckWritable(tx.main.database); err != nil {
		return nil, cmp.Or(tx.catchUp(ctx), err)
	} else if panel.Arrival() == nil {
		return ctx, nil
	} else if locked {
		return wal.WithCondition(ctx, underLocks{tx.unwitnessed.warrant, panel, panel.LastThaw()}), nil
	}
	return wal.WithCondition(ctx, tx.unwitnessed.warrant), nil
}

// underLocks is the wal.Condition of a session that holds named locks or tables, which outlast no freeze that a witness can show.
type underLocks struct {
	tenant.Warrant
	panel    *clock.Panel
	lastThaw clock.Instant
}

func (u underLocks) Holds(ctx context.Context, q *clock.Question) (bool, error) {
	if u.panel.LastThaw() != u.lastThaw {
		return false, nil
	}
	return u.Warrant.Holds(ctx, q)
}

func (c *core) awaitWitness(ctx context.Context, q *clock.Question) error {
	if q.Answered() {
		return nil
	}
	c.tracker.StallBegan()
	defer c.tracker.Resume()
	return c.engine.system.AwaitWitness(system.WithStoreTimeout(ctx, c.vars.StoreTimeout), q)
}
