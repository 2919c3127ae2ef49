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
	s.meter.begin(req, s.tx.main)
	defer func() { s.meter.end(req, result, err) }()

	sent := req.statement // an EXECUTE is replaced by what it names
	for tries := 1; ; tries++ {
		before, next, inTransaction := s.tx.unbound(), s.tx.nextReadOnly, s.tx.main != nil
		s.beginExecution(execution{})
		s.tx.lastOpened = nil
		result, err := s.dispatch(ctx, req, stream)
		s.locks.watch()
		if !sqlerr.EndsTransaction(err) {
			return result, err
		}
		s.tx.abort()
		facts := s.run.facts(s.tx.failureOf(err))
		facts.Tries, facts.InTransaction, facts.CommitsFirst = tries, inTransaction, commitsFirst(req.statement)
		req.statement, req.using = sent, nil
		elsewhere, moved := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
		if moved && s.locks.heldIn(elsewhere.DB) {
			// The watcher would do this once the database has closed. Until then the statement
			// would be sent after the database, to a node that knows nothing of the locks.
			s.Kill()
			return nil, sqlerr.Translate(err)
		}
		switch rerun.Decide(facts) {
		case rerun.CarryOn:
			return nil, elsewhere
		case rerun.StartOver:
			s.tx.transaction, s.tx.nextReadOnly = before, next
			if moved {
				return nil, elsewhere
			}
			s.ClearWarnings()
		default:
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

// commitsFirst reports whether a statement ends the open transaction before it looks for a database.
func commitsFirst(st *parse.Statement) bool {
	switch st.AST.(type) {
	case *parse.Begin, *sqlparser.LockTables:
		return true
	}
	return st.Kind == parse.Define
}
