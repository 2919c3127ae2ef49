package session

import (
	"context"
	"math/rand/v2"
	"runtime/debug"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/txn"
)

// execution is the state of one run of a request.
type execution struct {
	request   *request
	statement *parse.Statement // the request's, or one in a procedure that it called
	replaying bool
	draws     int
	random    *rand.ChaCha8
	zone      *zone.Zone // made on first use

	executing    bool // planning is over
	readsCatalog bool // it names information_schema
	touched      bool // it has used a database
	assigned     bool // it has set a variable
	irreversible bool // it has had an effect that no rollback can reach
	streamed     bool // the client has some of its rows

	procedures procedureState
	standIns   map[string]*storage.Database // by folded name
	activity   map[activity.Topic]activity.Report
}

// facts returns what the execution knows of whether it may run again.
func (e *execution) facts(failure rerun.Failure) rerun.Facts {
	return rerun.Facts{Failure: failure, Streamed: e.streamed, Irreversible: e.irreversible, Assigned: e.assigned}
}

// beginExecution starts one run of a request, outside any trigger or procedure, even if the last run panicked inside one.
func (s *Session) beginExecution(run execution) {
	s.run = run
	s.access.Restore(privilege.Scope{})
}

// transact runs a statement in the open transaction, or in one of its own.
func (s *Session) transact(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if err := s.enlist(ctx, req); err != nil {
		return nil, err
	}
	req.pin(s)
	open, wasAutocommit := s.tx.open, s.vars.Autocommit
	result, err := s.attempt(ctx, req, stream)
	for isConflict(err) && rerun.Decide(s.run.facts(rerun.Conflict)) == rerun.Replay {
		s.tx.open = open // a procedure may have changed it
		if err = s.restart(ctx, err); err != nil {
			break
		}
		req.draws = nil // nobody has seen them
		req.restore(s)
		result, err = s.attempt(ctx, req, stream)
	}
	switch {
	case !s.tx.open, !s.tx.explicit && s.tx.main == nil && len(s.tx.savepoints) == 0:
		s.abort()
	case err == nil && s.vars.Autocommit && !wasAutocommit:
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
		kind = parse.Read
	}
	standsAlone := kind == parse.Define || kind == parse.Account
	forbidden := s.tx.readOnly && !s.tx.upgradable || !s.tx.open && s.defaultReadOnly()
	if forbidden && kind != parse.Read && mustWrite(req.statement.AST) {
		return txn.ErrReadOnly
	}
	if standsAlone {
		if err := s.commit(ctx); err != nil {
			return err
		}
	}
	switch {
	case !s.tx.open:
		s.tx.open = !s.vars.Autocommit && !standsAlone
		s.tx.readOnly = s.defaultReadOnly() || !s.tx.open && kind == parse.Read
	case s.tx.upgradable && kind == parse.Write:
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
	s.beginExecution(execution{request: req, statement: req.statement})
	out := output{session: s, stream: stream, wireOnly: stream != nil, hashing: s.tx.open && !s.tx.log.lost}
	if err := s.admission.Begin(ctx, s.tx.main == nil || s.tx.readOnly); err != nil {
		return nil, err
	}
	err := s.step(ctx, &out)
	s.admission.End()
	defer s.tx.endAuxiliary()
	if err != nil {
		s.memory.Release(int64(out.reserved))
	}
	if sqlerr.EndsTransaction(err) {
		return nil, err
	}
	if s.tx.open {
		s.record(req, &out, err)
	}
	if err != nil && isTransient(err) {
		return nil, err // it says nothing about the data
	}
	if err == nil && !s.tx.open {
		s.run.touched = false // the commit confirms the main database
	}
	// The statement has had its effect, so it is too late for KILL QUERY.
	if unconfirmed := s.confirm(s.process.Context()); unconfirmed != nil {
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

// isTransient reports whether err tells of the moment, not of the data.
func isTransient(err error) bool {
	switch sqlerr.Translate(err).Num {
	case sqlerr.Interrupted.Number, sqlerr.LockTimeout.Number, sqlerr.Locked.Number, sqlerr.Internal.Number,
		sqlerr.OutOfMemory.Number, sqlerr.OutOfResources.Number, sqlerr.Suspended.Number:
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
	if s.tx.main != nil {
		s.tx.main.Refresh()
	}
	s.reads.failed.Store(nil)
	start := s.tx.currentPoint()
	defer func() {
		if r := recover(); r != nil {
			s.engine.log.Error("statement panicked", "panic", r, "connection", s.ID(), "stack", string(debug.Stack()))
			err = sqlerr.Internal.New("Internal error: %v", r)
		}
		if fatal := s.run.procedures.fatal; fatal != nil {
			err = fatal
		} else if err != nil && ctx.Err() != nil && !sqlerr.EndsTransaction(err) {
			err = ctx.Err() // go-mysql-server may have reworded it
		}
		err = s.reads.overrule(err)
		if err != nil && !sqlerr.EndsTransaction(err) {
			s.tx.rollbackTo(start)
			err = s.validateError(ctx, err)
		}
	}()
	req := s.run.request
	if err := s.runStatement(s.newContext(ctx, req), req, out); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.tx.main == nil {
		return nil
	}
	return s.endStatement(ctx)
}

// runStatement plans a statement and runs it to its end.
func (s *Session) runStatement(ctx *sql.Context, req *request, out *output) error {
	s.run.executing = false
	if req.statement.Spatial && !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return errSpatial
	}
	switch ast := req.statement.AST.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load, *parse.Show:
		return s.runQuery(ctx, req, out)
	case *parse.Maintain:
		return s.maintain(ctx, req, ast, out)
	case *sqlparser.DDL:
		if ast.Action == sqlparser.TruncateStr {
			return s.runQuery(ctx, req, out)
		} else if req.statement.Kind == parse.Define {
			return s.define(ctx, req, out)
		}
	case parse.Definition, *sqlparser.AlterTable, *sqlparser.DBDDL:
		return s.define(ctx, req, out)
	case *sqlparser.Explain:
		return s.explain(ctx, req, ast, out)
	case *sqlparser.Call:
		return s.call(ctx, req, ast, out)
	case *sqlparser.Signal:
		out.begin(nil, nil)
		if req.describe {
			return nil
		}
		_, err := procedure.Call(ctx, routineHost{s}, &sqlparser.ProcedureSpec{Body: ast}, sql.Collation_Default, nil)
		return err
	case *sqlparser.Set:
		out.begin(nil, nil)
		if req.describe {
			return nil
		}
		return s.runSet(ctx, req, ast.Exprs)
	case *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		out.begin(nil, nil)
		if req.describe {
			return nil
		}
		s.run.touched = true
		return s.savepointStatement(ast)
	}
	return s.administer(ctx, req, out)
}

func (s *Session) savepointStatement(ast sqlparser.Statement) error {
	switch ast := ast.(type) {
	case *sqlparser.RollbackSavepoint:
		return s.tx.rollbackToSavepoint(ast.Identifier)
	case *sqlparser.ReleaseSavepoint:
		return s.tx.releaseSavepoint(ast.Identifier)
	}
	const maxNameBytes = 256 // no budget pays for them
	name := ast.(*sqlparser.Savepoint).Identifier
	if len(name) > maxNameBytes {
		return sqlerr.Code{Number: 1059, State: "42000"}.New("Identifier name '%.100s' is too long", name)
	}
	s.tx.setSavepoint(name)
	return nil
}
