package session

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// runHere runs a request on this node. It returns a bare *base.Elsewhere only if
// it has left the session as it was, for another node to run the request instead.
func (s *Session) runHere(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	s.meter.begin(req, s.tx.main)
	defer func() { s.meter.end(req, result, err) }()
	result, err = s.runUntilAnswered(ctx, req, stream)
	s.boundaries.check()
	return result, err
}

// runUntilAnswered starts a request over for as long as its database is closed under it, and that is safe.
func (s *Session) runUntilAnswered(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	sent := req.statement // an EXECUTE is replaced by what it names
	cutShort := false
	for tries := 1; ; tries++ {
		before, inTransaction, lastCommit := s.checkpoint(), s.tx.main != nil, s.tx.lastCommit
		req.rehearsed.closed = req.rehearsed.closed || inTransaction // which would be lost with its database
		s.beginExecution(execution{})
		s.tx.lastOpened, s.tx.handover.refused, s.tx.committedImplicitly = nil, nil, false
		result, err := s.dispatch(ctx, req, stream)
		s.tx.handover.release()
		s.locks.check()
		if !sqlerr.EndsTransaction(err) {
			return result, err
		}
		s.tx.abort()
		facts := s.run.facts(s.tx.failureOf(err))
		facts.Tries, facts.InTransaction = tries, inTransaction
		facts.CommittedFirst = s.tx.committedImplicitly
		req.statement, req.using = sent, nil
		elsewhere, moved := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
		if moved && s.locks.heldIn(elsewhere.DB) {
			// The watcher would do this once the database has closed. Until then the statement
			// would be sent after the database, to a node that knows nothing of the locks.
			s.Kill()
			return nil, sqlerr.Translate(err)
		}
		cutShort = cutShort || s.tx.lastOpened != nil && errors.Is(s.tx.lastOpened.Manager().DB().Err(), base.ErrClosed)
		if moved && cutShort {
			elsewhere = new(*elsewhere) // other sessions may have the same one
			elsewhere.JustLeft = true
		}
		switch action := rerun.Decide(facts); action {
		case rerun.StartOver, rerun.CarryOn:
			s.rewind(req, before)
			if action == rerun.StartOver || !before.tx.mode.Open() { // or else SET TRANSACTION was for the one that has ended
				before.restoreTransaction(s.tx)
			}
			if moved {
				return nil, elsewhere
			} else if err := s.tx.handover.await(ctx); err != nil {
				return nil, err
			}
			if s.tx.handover.refused != nil {
				tries-- // a move may be put off many times
			}
		default:
			// A commit that was pending may have come to nothing.
			committed := s.run.committed && s.tx.lastCommit != lastCommit
			if !committed && !sqlerr.UnknownOutcome.Is(err) { // the client's own retry must find the same session
				s.vars.Swap(s.run.variables)
				s.GetLastQueryInfo().LastInsertId.Store(before.previous.insertID)
				s.GetLastQueryInfo().FoundRows.Store(before.previous.foundRows)
				before.warnings.restore(s.BaseSession) // the statement's own may quote a commit that is not durable
			}
			if moved {
				return nil, sqlerr.Translate(err)
			}
			if sqlerr.Conflict.Is(err) {
				s.engine.counts.conflicts.Add(1)
			}
			return nil, err
		}
	}
}

// A statement that runs again must start from the same session. All that a statement can change there is
// either put back, by rewind and restoreTransaction, or forbids the run through txnManager.forbidReplay.

// checkpoint is the session before a statement, without its variables and what its transaction has done in a database.
type checkpoint struct {
	surroundings
	warnings     warnings
	tx           transaction
	nextReadOnly *bool
}

func (s *Session) checkpoint() checkpoint {
	c := checkpoint{warnings: warningsOf(s.BaseSession), tx: s.tx.unbound(), nextReadOnly: s.tx.nextReadOnly}
	c.capture(s.BaseSession)
	return c
}

func (c checkpoint) restoreTransaction(tx *txnManager) {
	tx.transaction, tx.nextReadOnly = c.tx, c.nextReadOnly
}

// rewind undoes what the last run of a request did to the session, outside its transaction.
func (s *Session) rewind(req *request, to checkpoint) {
	s.vars.Swap(s.run.variables)
	s.run.variables = nil
	to.restore(s.BaseSession)
	req.draws, req.times = nil, nil // nobody has seen them, and the database may give out the same numbers if it opens again
	s.released = false
	to.warnings.restore(s.BaseSession)
}
