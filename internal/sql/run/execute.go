package run

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// beginExecution starts one run of a request, outside any trigger or procedure, even if the last run panicked inside one.
func (s *Local) beginExecution(req *Request, at phase, effects rerun.Effects) {
	*s.run = execution{request: req, number: req.number, frame: frame{statement: req.Statement, phase: at, Effects: effects}}
	if at != enlisting && s.tx.main != nil {
		s.run.rowsOf = s.tx.main.database
	}
	s.access.Restore(privilege.Scope{})
}

// leftTraces reports whether a statement that has failed has left anything in the session that may come of what it read.
func (c *core) leftTraces(req *Request) bool {
	info := c.state.GetLastQueryInfo()
	return c.run.Has(rerun.Changed) || c.state.WarningCount() > 0 ||
		info.LastInsertId.Load() != req.previous.insertID || info.FoundRows.Load() != req.previous.foundRows
}

// saysNothing reports whether the running statement's error tells nothing of the data. A SIGNAL may, whatever number it has chosen.
func (c *core) saysNothing(err error) bool { return isTransient(err) && !c.run.signalled.Chose(err) }

// isTransient reports whether err has the number of a passing condition, such as a timeout.
func isTransient(err error) bool { return sqlerr.IsTransient(err) || err == ErrMustWrite }

// runAgain runs a statement from the replay log.
func (s *Local) runAgain(ctx context.Context, req *Request, out *output.Buffer) error {
	s.beginExecution(req, planning, 0)
	s.run.replaying = true
	start, err := s.beginStep()
	if err != nil {
		return err
	}
	return s.endStep(ctx, start, s.step(ctx, out))
}

// beginStep comes before step. Unless it fails, endStep must follow.
func (s *Local) beginStep() (start statementStart, _ error) {
	if err := s.tracker.beginWork(s.run.request.Statement); err != nil {
		return start, err
	}
	if s.tx.main != nil {
		s.tx.main.BeginStatement()
	}
	s.tx.expectCurrent()
	s.reads.failed.Store(nil)
	return s.tx.startStatement(), nil
}

// step runs the request in s.run. A panic in it fails only the statement.
func (s *Local) step(ctx context.Context, out *output.Buffer) (err error) {
	s.tx.ahead.Begin()
	defer func() { err = cmp.Or(s.tx.ahead.End(), err) }()
	defer contain.Catch(&err)
	req := s.run.request
	if err := s.tx.checkCurrent(s.runStatement(s.newContext(ctx, req), req, out)); err != nil {
		return err
	}
	if s.Staging() {
		if err := s.recordImportStep(s.newContext(ctx, req), req); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil && !s.run.Has(rerun.TookEffect) {
		return err
	}
	if s.tx.main == nil {
		return nil
	}
	return s.tx.endStatement(ctx)
}

// endStep takes the outcome of step. A statement that has failed leaves no write behind, but for a procedure's earlier statements.
func (s *Local) endStep(ctx context.Context, start statementStart, err error) error {
	err = s.settle(ctx, start, err)
	s.tracker.endWork(s.run.request.Statement, err)
	return err
}

// settle returns the error that a step is to end with, and undoes what that error says is undone.
func (s *Local) settle(ctx context.Context, start statementStart, err error) error {
	if fatal := s.run.fatal; fatal != nil {
		err = fatal
	} else if err != nil && ctx.Err() != nil && !sqlerr.EndsTransaction(err) {
		err = ctx.Err() // go-mysql-server may have reworded it
	}
	if err = s.reads.overrule(err); err == nil || sqlerr.EndsTransaction(err) {
		return err
	}
	// A procedure's statement that failed has undone itself, and those before it stay, as in MySQL. But nobody can rely on how far
	// a procedure got if it was interrupted, or the fault was the node's, and its handlers may have had no chance to roll back.
	cutShort := ctx.Err() != nil || (claimsNoEffect(err) || sqlerr.Internal.Is(err)) && !s.run.signalled.Chose(err) || s.reads.failure() != nil
	if s.run.statement.Is(parse.Calls) && !cutShort {
		s.run.Add(rerun.Changed)
	} else {
		s.tx.undoStatement(start)
	}
	return s.tx.replies.validateError(ctx, err)
}

// runStatement plans a statement, a client's or a routine's, and runs it to its end.
func (s *Local) runStatement(ctx *sql.Context, req *Request, out *output.Buffer) (err error) {
	st, guard := req.Statement, s.access.Guard()
	s.run.phase = planning
	if st.Spatial && !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return errSpatial
	}
	if hints := st.Hints.Variables; len(hints) > 0 {
		end, err := s.vars.Hint(hints)
		defer end()
		if err != nil {
			return err
		}
	}
	if st.Is(parse.Selects | parse.ChangesRows | parse.Shows) {
		err = s.queries.runQuery(ctx, req, out)
	} else {
		err = s.runByKind(ctx, req, out)
	}
	// A definition may have found nothing to drop, or only a temporary table. The planner checks whatever has columns to describe.
	if main := s.tx.main; req.Describe || st.Kind == parse.Define && !st.Is(parse.ChangesSystem) && (main == nil || !main.Wrote() || st.Is(parse.Destroys) && !st.Is(parse.StandsAlone)) {
		s.access.NeedsNone()
	}
	return guard.End(st, err)
}

// runByKind runs the statements that are neither queries nor changes of rows.
func (s *Local) runByKind(ctx *sql.Context, req *Request, out *output.Buffer) error {
	switch ast := req.Statement.AST.(type) {
	case *sqlparser.Load:
		return s.queries.runQuery(ctx, req, out)
	case *parse.Maintain:
		if ast.Operation == "checksum" {
			return s.queries.checksumTables(ctx, req, ast, out)
		}
		return s.queries.maintain(ctx, req, ast, out)
	case *sqlparser.DDL:
		if ast.Action == sqlparser.TruncateStr {
			return s.queries.runQuery(ctx, req, out)
		} else if req.Statement.Kind == parse.Define {
			return s.definitions.define(ctx, req, out)
		}
	case parse.Definition, *sqlparser.AlterTable, *sqlparser.DBDDL:
		return s.definitions.define(ctx, req, out)
	case *sqlparser.Explain:
		return s.queries.explain(ctx, req, ast, out)
	case *sqlparser.Call:
		return s.routines.call(ctx, req, ast, out)
	case *sqlparser.Signal, *parse.GetDiagnostics, *parse.Do, *sqlparser.Set, *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		out.Begin(nil, nil)
		if req.Describe {
			return describeExpressions(ctx, s.queries.planner, &req.Input)
		}
		return s.runWithoutRows(ctx, req)
	}
	return countingNoRows(ctx, s.admin.administer(ctx, req, out))
}

func (s *Local) runWithoutRows(ctx *sql.Context, req *Request) error {
	switch ast := req.Statement.AST.(type) {
	case *sqlparser.Signal, *parse.GetDiagnostics:
		return s.runByItself(ctx, ast)
	case *parse.Do:
		return s.queries.do(ctx, req)
	case *sqlparser.Set:
		return s.setter.runSet(ctx, req, ast.Exprs)
	}
	s.run.Add(rerun.Touched)
	return countingNoRows(ctx, s.tx.savepointStatement(ctx, req.Statement.AST))
}

// countingNoRows returns the outcome of a statement that has no rows to count, and sets ROW_COUNT() if it has succeeded.
func countingNoRows(ctx *sql.Context, err error) error {
	if err == nil {
		ctx.GetLastQueryInfo().RowCount.Store(0)
	}
	return err
}

// go-mysql-server's spatial functions bound neither their memory nor their time, so they are only for an
// account that is trusted anyway. Bytes that anybody may write to a spatial column pass row.CheckGeometry.
var errSpatial = sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for spatial types and functions")
