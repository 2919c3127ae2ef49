package session

import (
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

// runHere runs a request on this node. It returns a bare *base.Elsewhere only if
// it has left the session as it was, for another node to run the request instead.
func (s *Session) runHere(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	s.meter.begin(req, s.tx.main)
	defer func() { s.meter.end(req, result, err) }()
	from, sent := s.retrier.mark(&s.retrier.atRequest, ofRequest), req.Statement
	defer s.locks.EndRequest()
	defer s.retrier.unmark(from)
	err = s.retrier.retry(ctx, from, nil, func() (err error) {
		req.rehearsed.closed = req.rehearsed.closed || from.bound // which would be lost with its database
		s.beginExecution(req, enlisting, 0)
		s.tx.lastOpened, s.tx.handover.refused, s.tx.callRestarts, s.tx.committedTemporary = nil, nil, 0, false
		result, err = s.dispatch(ctx, req, stream)
		s.tx.releaseDatabase()
		s.locks.Check()
		if sqlerr.EndsTransaction(err) {
			if main := s.tx.main; main != nil {
				err = main.database.ExplainRefusal(ctx, err)
			}
			s.tx.abort()
			req.Statement, req.Using = sent, nil // an EXECUTE has been replaced by what it names
			// The watcher would do this once the database has closed. Until then the statement
			// would be sent after the database, to a node that knows nothing of the locks.
			if elsewhere := movedTo(err); elsewhere != nil && s.locks.HeldIn(elsewhere.DB) {
				s.Kill()
			}
		}
		return err
	})
	if err == errMustWrite {
		s.retrier.rewind(from)
	}
	s.boundaries.check()
	return result, err
}

// beginExecution starts one run of a request, outside any trigger or procedure, even if the last run panicked inside one.
func (s *Session) beginExecution(req *request, at phase, effects rerun.Effects) {
	*s.run = execution{request: req, frame: frame{statement: req.Statement, phase: at, Effects: effects}}
	if at != enlisting && s.tx.main != nil {
		s.run.rowsOf = s.tx.main.database
	}
	s.access.Restore(privilege.Scope{})
}

// transact runs a statement in the open transaction, or in one of its own.
func (s *Session) transact(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	st := req.Statement
	if req.Describe {
		st = idle.statement
	}
	if err = s.boundaries.enlist(ctx, st); err != nil {
		return nil, err
	}
	req.capture(s.BaseSession)
	from := s.retrier.mark(&s.retrier.atStatement, ofStatement)
	defer s.retrier.unmark(from)
	err = s.retrier.retry(ctx, from, nil, func() (err error) {
		result, err = s.attempt(ctx, req, stream)
		return err
	})
	if !s.tx.begun() {
		s.tx.abortUnbegun()
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// attempt runs a statement once, and does what must precede its reply.
func (s *Session) attempt(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	s.beginExecution(req, planning, s.run.Effects&rerun.CommittedFirst)
	out := &s.out
	*out = output.NewBuffer(s.memory.Account, output.Options{Stream: stream, Sender: s.tx, WireOnly: stream != nil, Hashed: (s.tx.mode.Open() || req.Statement.Is(parse.Calls)) && !s.tx.log.lost})
	if err := s.awaitTurn(ctx, req); err != nil {
		return nil, err
	}
	err := s.step(ctx, out)
	if refusal := s.admission.End(); refusal != nil {
		err = refusal
	}
	defer s.tx.endAuxiliary()
	if unconfirmed := s.tx.awaitPending(); unconfirmed != nil && !sqlerr.UnknownOutcome.Is(err) {
		err = unconfirmed
	}
	err = s.tx.rehearse(&req.rehearsed, err)
	if err != nil {
		out.Release()
	}
	if sqlerr.EndsTransaction(err) {
		return nil, err
	}
	if unnoted := s.tx.noteSchemas(err); unnoted != nil {
		if err == nil {
			out.Release()
		}
		return nil, s.tx.unanswerable(unnoted)
	}
	return out.Batch, s.prepareReply(req, out, err)
}

// prepareReply returns a statement's outcome once that may be told: it has been logged for a replay and confirmed, or committed.
// The statement has had its effect, so it is too late for KILL QUERY.
func (s *Session) prepareReply(req *request, out *output.Buffer, outcome error) error {
	tx, ctx := s.tx, s.process.Context()
	if tx.unwitnessed.question != nil && s.needsWitness(req, outcome) {
		if err := tx.catchUp(ctx); err != nil {
			return err
		}
	}
	if tx.mode.Open() {
		s.retrier.record(req, out, outcome)
		if tx.main != nil {
			tx.main.Idle()
		}
	} else if outcome == nil {
		if unconfirmed := tx.confirmAuxiliary(ctx); unconfirmed != nil {
			return unconfirmed
		}
		return tx.tryCommit() // which confirms the main database
	}
	if outcome != nil && s.saysNothing(outcome) && !s.leftTraces(req) {
		return outcome // it says nothing about the data
	}
	if outcome != nil && tx.showedProvisional && !s.saysNothing(outcome) {
		s.run.Add(rerun.Touched) // it may rest on a variable that holds a provisional read
	}
	if unconfirmed := tx.confirm(ctx, outcome != nil); unconfirmed != nil {
		return tx.unanswerable(unconfirmed)
	}
	return outcome
}

// leftTraces reports whether a statement that has failed has left anything in the session that may come of what it read.
func (c *core) leftTraces(req *request) bool {
	info := c.state.GetLastQueryInfo()
	return c.run.Has(rerun.Changed) || c.state.WarningCount() > 0 ||
		info.LastInsertId.Load() != req.previous.insertID || info.FoundRows.Load() != req.previous.foundRows
}

// runAgain runs a statement from the replay log.
func (s *Session) runAgain(ctx context.Context, req *request, out *output.Buffer) error {
	s.beginExecution(req, planning, 0)
	s.run.replaying = true
	return s.step(ctx, out)
}

// saysNothing reports whether the running statement's error tells nothing of the data. A SIGNAL may, whatever number it has chosen.
func (c *core) saysNothing(err error) bool { return isTransient(err) && !c.run.signalled.Chose(err) }

// isTransient reports whether err has the number of a passing condition, such as a timeout.
func isTransient(err error) bool { return sqlerr.IsTransient(err) || err == errMustWrite }

// step runs the request in s.run. If it fails, it leaves no write behind, but for a procedure's earlier statements.
func (s *Session) step(ctx context.Context, out *output.Buffer) (err error) {
	st := s.run.request.Statement
	if err := s.tracker.beginWork(st); err != nil {
		return err
	}
	defer func() { s.tracker.endWork(st, err) }()
	if s.tx.main != nil {
		s.tx.main.BeginStatement()
	}
	s.tx.expectCurrent()
	s.reads.failed.Store(nil)
	start := s.tx.startStatement()
	return s.settle(ctx, start, contain.Run(func() error { return s.runStep(ctx, out) }))
}

func (s *Session) runStep(ctx context.Context, out *output.Buffer) error {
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

// settle returns the error that a step is to end with, and undoes what that error says is undone.
func (s *Session) settle(ctx context.Context, start statementStart, err error) error {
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
	return s.tx.validateError(ctx, err)
}

// runStatement plans a statement and runs it to its end.
func (s *Session) runStatement(ctx *sql.Context, req *request, out *output.Buffer) error {
	return s.access.Guard(req.Statement, func() error {
		err := s.runByKind(ctx, req, out)
		// A definition may have found nothing to drop, or only a temporary table. The planner checks whatever has columns to describe.
		st, main := req.Statement, s.tx.main
		if req.Describe || st.Kind == parse.Define && !st.Is(parse.ChangesSystem) && (main == nil || !main.Wrote() || st.Is(parse.Destroys) && !st.Is(parse.StandsAlone)) {
			s.access.NeedsNone()
		}
		return err
	})
}

func (s *Session) runByKind(ctx *sql.Context, req *request, out *output.Buffer) error {
	s.run.phase = planning
	if req.Statement.Spatial && !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return errSpatial
	}
	if hints := req.Statement.Hints.Variables; len(hints) > 0 {
		end, err := s.vars.Hint(hints)
		defer end()
		if err != nil {
			return err
		}
	}
	switch ast := req.Statement.AST.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load, *parse.Show:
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

func (s *Session) runWithoutRows(ctx *sql.Context, req *request) error {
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
