package session

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// runHere runs a request on this node. It returns a bare *base.Elsewhere only if
// it has left the session as it was, for another node to run the request instead.
func (s *Session) runHere(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	s.beginCall(req)
	defer func() { s.endCall(req, result, err) }()

	sent := req.statement // an EXECUTE is replaced by what it names
	for tries := 1; ; tries++ {
		before, next, inTransaction := s.tx.unbound(), s.nextReadOnly, s.tx.main != nil
		s.beginExecution(execution{})
		s.lastOpened = nil
		result, err := s.dispatch(ctx, req, stream)
		s.watchLocks()
		if !sqlerr.EndsTransaction(err) {
			return result, err
		}
		s.abort()
		facts := s.run.facts(s.failureOf(err))
		facts.Tries, facts.InTransaction, facts.CommitsFirst = tries, inTransaction, commitsFirst(req.statement)
		req.statement, req.using = sent, nil
		elsewhere, moved := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
		switch rerun.Decide(facts) {
		case rerun.CarryOn:
			return nil, elsewhere
		case rerun.StartOver:
			s.tx, s.nextReadOnly = before, next
			if moved {
				return nil, elsewhere
			}
			s.ClearWarnings()
		default:
			if moved {
				return nil, sqlerr.Translate(err)
			}
			if sqlerr.Conflict.Is(err) {
				s.engine.conflicts.Add(1)
			}
			return nil, err
		}
	}
}

// failureOf classifies an error that has ended the transaction, and that no replay has cured.
func (s *Session) failureOf(err error) rerun.Failure {
	_, moved := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
	switch {
	case sqlerr.UnknownOutcome.Is(err):
		return rerun.Other
	case moved:
		return rerun.Moved
	case s.databaseHasLeft():
		return rerun.Closed
	}
	return rerun.Other
}

// commitsFirst reports whether a statement ends the open transaction before it looks for a database.
func commitsFirst(st *parse.Statement) bool {
	switch st.AST.(type) {
	case *parse.Begin, *sqlparser.LockTables:
		return true
	}
	return st.Kind == parse.Define
}

// databaseHasLeft reports whether the statement failed because its database was
// closed under it or, in a cluster, taken by another node.
func (s *Session) databaseHasLeft() bool {
	if s.lastOpened == nil {
		return false
	}
	err := s.lastOpened.Manager().DB().Err()
	return errors.Is(err, base.ErrClosed) || err != nil && s.engine.cluster.Peers != nil
}
