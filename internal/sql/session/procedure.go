package session

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
	"github.com/varvedb/varve/internal/sql/storage"
)

const maxProcedureDepth = 64

// procedureState is what an execution knows of the procedures that it has called.
type procedureState struct {
	depth           int
	insideWrite     bool  // a trigger made the call, so nothing may commit
	inTrigger       bool  // the statement is in the body of one
	crossedBoundary bool  // one began or ended a transaction
	fatal           error // ended the transaction, so no handler may swallow it
}

// call runs a stored procedure. It is atomic, like any other statement, unless the procedure says COMMIT.
func (s *Session) call(ctx *sql.Context, n *plan.Call, row sql.Row) (sql.RowIter, error) {
	if err := n.Procedure.ValidationError; err != nil {
		return nil, err
	}
	result, err := procedure.Call(ctx, n, row, s.runForProcedure)
	n.SetSchema(result.Schema)
	return sql.RowsToRowIter(result.Rows...), err
}

// Fire implements storage.Session.
func (s *Session) Fire(ctx *sql.Context, d *storage.Database, t *storage.Trigger, schema sql.Schema, old, now sql.Row) error {
	info := s.GetLastQueryInfo()
	defer info.LastInsertId.Store(info.LastInsertId.Load())
	defer s.SetCurrentDatabase(s.GetCurrentDatabase())
	s.SetCurrentDatabase(d.Name())
	return procedure.Fire(ctx, procedure.Trigger{Body: t.Body, Text: t.Text, Collation: d.GetCollation(ctx)}, schema, old, now, s.runForTrigger)
}

// runForTrigger is a procedure.Runner.
func (s *Session) runForTrigger(ctx *sql.Context, ast sqlparser.Statement) (procedure.Result, error) {
	switch ast.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Set, *sqlparser.Call:
		return s.runNested(ctx, ast, true)
	}
	return procedure.Result{}, errInTrigger
}

// GetStoredProcParam implements sql.Session. The planner would put what it finds in
// place of an argument that has a parameter's name, such as NEW.id.
func (s *Session) GetStoredProcParam(string) *sql.StoredProcParam { return nil }

// NewStoredProcParam implements sql.Session.
func (s *Session) NewStoredProcParam(_ string, p *sql.StoredProcParam) *sql.StoredProcParam { return p }

// runForProcedure is a procedure.Runner.
func (s *Session) runForProcedure(ctx *sql.Context, ast sqlparser.Statement) (procedure.Result, error) {
	return s.runNested(sql.NewContext(ctx.Context, sql.WithSession(s)), ast, false) // each statement has its own NOW()
}

func (s *Session) runNested(ctx *sql.Context, ast sqlparser.Statement, inTrigger bool) (procedure.Result, error) {
	state := &s.run.procedures
	unwindIf(cmp.Or(state.fatal, ctx.Err()))
	if state.depth >= maxProcedureDepth {
		return procedure.Result{}, sqlerr.TooDeep.New("Procedures call each other more than %d deep", maxProcedureDepth)
	}
	caller, insideWrite := s.run.statement, state.insideWrite
	_, byCall := caller.AST.(*sqlparser.Call)
	s.run.statement, state.insideWrite = statement.FromAST("", ast), insideWrite || !byCall
	defer func(was bool) { state.inTrigger = was }(state.inTrigger)
	state.inTrigger = inTrigger
	state.depth++
	defer func() {
		state.depth--
		s.run.statement, state.insideWrite = caller, insideWrite
	}()

	out := output{session: s, batch: &Result{}}
	defer out.tab.settle(ctx)
	err := s.runInProcedure(ctx, s.run.statement, &out)
	if sqlerr.EndsTransaction(err) {
		state.fatal = err
	}
	return procedure.Result{Schema: out.batch.Schema, Rows: out.batch.Rows}, err
}

func (s *Session) runInProcedure(ctx *sql.Context, st *statement.Statement, out *output) error {
	req := &request{statement: st}
	if execute, ok := st.AST.(*sqlparser.Execute); ok {
		if err := s.resolveExecute(req, execute); err != nil {
			return err
		}
		st, s.run.statement = req.statement, req.statement
	}
	switch ast := st.AST.(type) {
	case *statement.Begin:
		return s.crossBoundary(ctx, true, true)
	case *statement.End:
		return s.crossBoundary(ctx, ast.Keep, ast.Chain)
	case *sqlparser.Prepare, *sqlparser.Deallocate:
		s.run.irreversible = true
		return s.control(ctx, st)
	}
	switch st.Kind {
	case statement.Control, statement.Account:
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	case statement.Define:
		if err := s.crossBoundary(ctx, true, false); err != nil {
			return err
		}
	}
	start := s.tx.mark()
	if err := s.evaluate(ctx, req, out); err != nil {
		if !sqlerr.EndsTransaction(err) {
			s.tx.rollbackTo(start) // a handler may carry on
		}
		return err
	}
	if st.Kind == statement.Define {
		return s.crossBoundary(ctx, true, false)
	}
	return nil
}

// crossBoundary ends the transaction in the middle of a CALL, and starts the next.
func (s *Session) crossBoundary(ctx context.Context, keep, explicit bool) (err error) {
	if s.run.procedures.insideWrite || s.run.replaying {
		return sqlerr.Unsupported.New("A transaction cannot begin or end inside a trigger")
	}
	if err := s.tx.settleGuests(); err != nil {
		return err
	}
	wrote := s.tx.wrote()
	if keep {
		err = s.tryCommit()
	} else if s.tx.home != nil {
		err = s.tx.home.Rollback(ctx)
	}
	if isConflict(err) {
		return err
	}
	// The CALL can still start over if nothing has been kept or lost for good.
	history, readOnly := s.tx.history, s.tx.readOnly
	s.run.irreversible = s.run.irreversible || wrote && keep || len(history.requests) > 0 || history.lost
	s.run.procedures.crossedBoundary = true
	s.abort()
	s.tx = transaction{open: explicit || !s.settings.autocommit, explicit: explicit, readOnly: readOnly}
	s.tx.history.variables, s.tx.history.restarts = history.variables, history.restarts
	s.run.procedures.fatal = err
	return err
}
