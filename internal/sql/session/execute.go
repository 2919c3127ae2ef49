package session

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime/debug"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// execution is the state of one run of a request.
type execution struct {
	request   *request
	statement *statement.Statement // the request's, or one in a procedure that it called
	replaying bool
	args      []*expression.Literal // for the parameters of a cached plan
	draws     int
	lastGuest *leg
	random    *rand.ChaCha8
	zone      *zone.Zone // made on first use

	executing    bool // planning is over
	readsCatalog bool // it names information_schema
	touched      bool // it has used a database
	assigned     bool // it has set a variable
	irreversible bool // it has had an effect that no rollback can reach
	streamed     bool // the client has some of its rows

	views           int // that the plan being made has expanded
	earlierWarnings int // than the latest statement
	holdings        holdings
	assigning       map[string]sql.Type // the values that are on their way to user variables
	procedures      procedureState
	standIns        map[string]*storage.Database // by folded name
}

// transact runs a statement in the open transaction, or in one of its own.
func (s *Session) transact(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if err := s.enlist(ctx, req); err != nil {
		return nil, err
	}
	req.pin(s)
	open, wasAutocommit := s.tx.open, s.settings.autocommit
	result, err := s.attempt(ctx, req, stream)
	for isConflict(err) && !s.run.irreversible && !s.run.streamed {
		s.tx.open = open // a procedure may have changed it
		if err = s.restart(ctx, err); err != nil {
			break
		}
		req.draws = nil // nobody has seen them
		req.restore(s)
		result, err = s.attempt(ctx, req, stream)
	}
	switch {
	case !s.tx.open, !s.tx.explicit && s.tx.home == nil && len(s.tx.savepoints) == 0:
		s.abort()
	case err == nil && s.settings.autocommit && !wasAutocommit:
		err = s.commit(ctx)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// enlist makes s.tx the right transaction for a statement.
func (s *Session) enlist(ctx context.Context, req *request) error {
	kind := req.statement.Kind
	if req.describe {
		kind = statement.Read
	}
	standsAlone := kind == statement.Define || kind == statement.Account
	forbidden := s.tx.readOnly && !s.tx.upgradable || !s.tx.open && s.defaultReadOnly()
	if forbidden && kind != statement.Read && mustWrite(req.statement.AST) {
		return txn.ErrReadOnly
	}
	if standsAlone {
		if err := s.commit(ctx); err != nil {
			return err
		}
	}
	switch {
	case !s.tx.open:
		s.tx.open = !s.settings.autocommit && !standsAlone
		s.tx.readOnly = s.defaultReadOnly() || !s.tx.open && kind == statement.Read
	case s.tx.upgradable && kind == statement.Write:
		return s.upgrade(ctx)
	}
	return nil
}

// mustWrite tells a write from a statement that only may write, or only locks.
func mustWrite(ast sqlparser.Statement) bool {
	switch ast.(type) {
	case *sqlparser.Call, *sqlparser.Set, *sqlparser.Explain, sqlparser.SelectStatement:
		return false
	}
	return true
}

// attempt runs a statement once, and does what must precede its reply.
func (s *Session) attempt(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	s.run = execution{request: req, statement: req.statement}
	out := output{session: s, stream: stream, hashing: s.tx.open && !s.tx.history.lost}
	if err := s.seat.Begin(ctx, s.tx.home == nil || s.tx.readOnly); err != nil {
		return nil, err
	}
	err := s.step(ctx, &out)
	s.seat.End()
	defer s.tx.dismissGuests()
	if err != nil {
		s.memory.Release(int64(out.tab))
	}
	if sqlerr.EndsTransaction(err) {
		return nil, err
	}
	if s.tx.open {
		s.record(req, &out, err)
	}
	if err != nil && isFleeting(err) {
		return nil, err // it says nothing about the data
	}
	if err == nil && !s.tx.open {
		s.run.touched = false // the commit confirms the home
	}
	// The statement has had its effect, so it is too late for KILL QUERY.
	if unconfirmed := s.confirm(s.process.life); unconfirmed != nil {
		return nil, s.withhold(unconfirmed)
	}
	if err == nil && !s.tx.open {
		err = s.tryCommit()
	}
	return out.batch, err
}

// withhold returns the error for a statement that has run but cannot be answered.
// Its effects are in the transaction, so that must end.
func (s *Session) withhold(err error) error {
	if s.tx.open && !sqlerr.EndsTransaction(err) {
		return sqlerr.NotCommitted.New("Not committed; safe to retry (%v)", err)
	}
	return err
}

// isFleeting reports whether err tells of the moment, not of the data.
func isFleeting(err error) bool {
	switch sqlerr.Translate(err).Num {
	case sqlerr.Interrupted.Number, sqlerr.LockTimeout.Number, sqlerr.Locked.Number, sqlerr.Internal.Number,
		sqlerr.OutOfMemory.Number, sqlerr.Suspended.Number:
		return true
	}
	return false
}

// step runs the request in s.run. If it fails, it leaves no write behind.
func (s *Session) step(ctx context.Context, out *output) (err error) {
	st := s.run.request.statement
	if err := s.beginWork(st); err != nil {
		return err
	}
	defer func() { s.endWork(st, err) }()
	if s.tx.home != nil {
		s.tx.home.Refresh()
	}
	start := s.tx.mark()
	defer func() {
		switch r := recover().(type) {
		case nil:
		case unwinding:
			err = r.err
		default:
			s.engine.log.Error("statement panicked", "panic", r, "connection", s.ID(), "stack", string(debug.Stack()))
			err = sqlerr.Internal.New("Internal error: %v", r)
		}
		if fatal := s.run.procedures.fatal; fatal != nil {
			err = fatal
		} else if err != nil && ctx.Err() != nil && !sqlerr.EndsTransaction(err) {
			err = ctx.Err() // go-mysql-server may have reworded it
		}
		if err != nil && !sqlerr.EndsTransaction(err) {
			s.tx.rollbackTo(start)
		}
	}()
	req := s.run.request
	if err := s.evaluate(s.newContext(ctx, req), req, out); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.tx.settleGuests(); err != nil || s.tx.home == nil {
		return err
	}
	return s.tx.home.EndStatement(ctx)
}

// evaluate plans a statement and runs it to its end.
func (s *Session) evaluate(ctx *sql.Context, req *request, out *output) error {
	if req.describe {
		return s.describe(ctx, req.statement, out)
	}
	if handled, err := s.savepointStatement(req.statement.AST); handled {
		s.run.touched = true
		out.begin(ctx, nil)
		return err
	}
	s.run.executing, s.run.views, s.run.earlierWarnings = false, 0, int(s.WarningCount())
	plan, err := s.plan(ctx, req)
	s.run.executing = true
	if err == nil && s.settings.safeUpdates {
		err = refuseUnsafeUpdate(req.statement.AST, plan.node)
	}
	if err != nil {
		return err
	}
	if plan.direct != nil {
		return plan.direct.answer(ctx, out)
	}
	return s.iterate(ctx, req, plan, out)
}

func (s *Session) iterate(ctx *sql.Context, req *request, plan queryPlan, out *output) error {
	schema, rows, err := s.build(ctx, plan)
	if err != nil {
		return err
	}
	if limit := s.settings.selectLimit; limit < math.MaxInt32 && s.run.procedures.depth == 0 && takesSelectLimit(req.statement.AST) {
		rows = &iters.LimitIter{Limit: limit, ChildIter: rows}
	}
	out.begin(ctx, schema)
	return out.drain(ctx, rows)
}

// EarlierWarnings implements storage.Session.
func (s *Session) EarlierWarnings() int { return s.run.earlierWarnings }

// takesSelectLimit reports whether @@sql_select_limit applies to a client's statement.
func takesSelectLimit(ast sqlparser.Statement) bool {
	switch query := ast.(type) {
	case *sqlparser.Select:
		return query.Limit == nil && query.Into == nil
	case *sqlparser.SetOp:
		return query.Limit == nil && query.Into == nil
	}
	return false
}

func (s *Session) savepointStatement(ast sqlparser.Statement) (handled bool, err error) {
	switch ast := ast.(type) {
	case *sqlparser.Savepoint:
		s.tx.setSavepoint(ast.Identifier)
		return true, nil
	case *sqlparser.RollbackSavepoint:
		return true, s.tx.rollbackToSavepoint(ast.Identifier)
	case *sqlparser.ReleaseSavepoint:
		return true, s.tx.releaseSavepoint(ast.Identifier)
	}
	return false, nil
}
