package session

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

const maxProcedureDepth = 64

// procedureState is what an execution knows of the procedures that it has called.
type procedureState struct {
	depth           int
	insideWrite     bool  // a trigger made the call, so nothing may commit
	crossedBoundary bool  // one began or ended a transaction
	fatal           error // ended the transaction, so no handler may swallow it
}

var (
	errNoProcedure   = sqlerr.Code{Number: 1305, State: "42000"}
	errArgumentCount = sqlerr.Code{Number: 1318, State: "42000"}
	errDynamicSQL    = sqlerr.Code{Number: 1336, State: "0A000"}
	errNotVariable   = sqlerr.Code{Number: 1414, State: "42000"}
)

// call runs a stored procedure. It is atomic, like any other statement, unless the procedure says COMMIT.
func (s *Session) call(ctx *sql.Context, req *request, ast *sqlparser.Call, out *output) error {
	d, spec, definer, err := s.findProcedure(ctx, ast)
	if err != nil || req.describe {
		out.begin(nil, nil)
		return err
	}
	args := make([]procedure.Variable, len(spec.Params))
	for i, p := range spec.Params {
		if p.Direction != sqlparser.ProcedureParamDirection_In && variableName(ast.Params[i], req.locals) == "" {
			return errNotVariable.New("The argument for OUT or INOUT parameter %s is not a variable", p.Name)
		}
		if args[i].Value, args[i].Type, err = s.evaluate(ctx, req, &ast.Params[i], false); err != nil {
			return err
		}
	}
	collation := d.GetCollation(ctx)
	calledByTrigger := s.access.InTrigger()
	leave := s.enterRoutine(d, nil)
	if definer != (catalog.Account{}) && slices.Contains(spec.Characteristics, sqlparser.Characteristic{Type: sqlparser.CharacteristicValue_SqlSecurityDefiner}) {
		s.access.ActAs(definer) // until it leaves
	} else if calledByTrigger {
		s.access.ActAsTriggerDefiner(d.Name())
	}
	result, err := procedure.Call(ctx, routineHost{s}, spec, collation, args)
	leave()
	for i := 0; i < len(args) && err == nil; i++ {
		if spec.Params[i].Direction != sqlparser.ProcedureParamDirection_In {
			err = assignArgument(ctx, req.locals, ast.Params[i].(*sqlparser.ColName), args[i])
		}
	}
	if err != nil {
		return err
	}
	if result.Schema == nil {
		out.begin(nil, nil)
		out.addOK(result.OK)
		return nil
	}
	if len(result.Earlier) > 0 && s.process.Forwarded && !s.origin.Supports(version.ResultSets) {
		return sqlerr.Unsupported.New("This procedure returns several result sets, which the node that the client is connected to cannot pass on until it is upgraded")
	}
	return out.addResultSets(ctx, result)
}

func (s *Session) findProcedure(ctx *sql.Context, ast *sqlparser.Call) (_ *storage.Database, _ *sqlparser.ProcedureSpec, definer catalog.Account, _ error) {
	database, name := cmp.Or(ast.ProcName.Qualifier.String(), s.GetCurrentDatabase()), ast.ProcName.Name.String()
	switch {
	case ast.AsOf != nil:
		return nil, nil, definer, sqlerr.Unsupported.New("CALL ... AS OF is not supported")
	case database == "":
		return nil, nil, definer, sql.ErrNoDatabaseSelected.New()
	}
	if err := s.access.AuthorizeCall(ctx, database, name); err != nil {
		return nil, nil, definer, err
	}
	d, err := s.open(ctx, database)
	if err != nil {
		return nil, nil, definer, err
	}
	stored, err := d.Procedure(ctx, name)
	if err != nil || stored == nil {
		return nil, nil, definer, cmp.Or(err, error(errNoProcedure.New("PROCEDURE %s.%s does not exist", database, name)))
	}
	definition, err := s.definition(stored.Create, stored.SQLMode)
	if err != nil {
		return nil, nil, definer, err
	}
	if want := len(definition.ProcedureSpec.Params); want != len(ast.Params) {
		return nil, nil, definer, errArgumentCount.New("Incorrect number of arguments for PROCEDURE %s.%s; expected %d, got %d", database, name, want, len(ast.Params))
	}
	return d, definition.ProcedureSpec, stored.Definer, nil
}

// assignArgument gives the value of an OUT parameter to the variable that was its argument.
func assignArgument(ctx *sql.Context, locals procedure.Variables, to *sqlparser.ColName, from procedure.Variable) error {
	if name := variableName(to, locals); strings.HasPrefix(name, "@") {
		return procedure.Assign(ctx, nil, name, from.Value, from.Type)
	}
	return procedure.AssignLocal(ctx, locals, to.Qualifier.Name.String(), to.Name.String(), from.Value, from.Type)
}

// variableName returns the whole name of the variable that an argument is, or "".
func variableName(argument sqlparser.Expr, locals procedure.Variables) string {
	e, ok := argument.(*sqlparser.ColName)
	if !ok {
		return ""
	}
	qualifier, name := e.Qualifier.Name.String(), e.Name.String()
	whole := strings.TrimPrefix(qualifier+"."+name, ".")
	if strings.HasPrefix(whole, "@") && !strings.HasPrefix(whole, "@@") || locals != nil && locals.Find(qualifier, name) != nil {
		return whole
	}
	return ""
}

// Fire implements storage.Session.
func (s *Session) Fire(ctx *sql.Context, d *storage.Database, t *storage.Trigger, schema sql.Schema, old, now sql.Row) error {
	info := s.GetLastQueryInfo()
	defer info.LastInsertId.Store(info.LastInsertId.Load())
	defer s.enterRoutine(d, t)()
	return procedure.Fire(ctx, routineHost{s}, t.Body, d.GetCollation(ctx), schema, old, now)
}

// enterRoutine makes a routine's database the current one, and confines the session to it. The trigger is nil for a procedure.
func (s *Session) enterRoutine(d *storage.Database, trigger *storage.Trigger) (leave func()) {
	calls := &s.run.procedures
	database, before := s.GetCurrentDatabase(), *calls
	s.SetCurrentDatabase(d.Name())
	var outer privilege.Scope
	if trigger != nil {
		outer, calls.insideWrite = s.access.EnterTrigger(d.Name(), trigger.Routine.Definer), true
	} else {
		outer = s.access.EnterProcedure(d.Name())
	}
	calls.depth++
	return func() {
		s.SetCurrentDatabase(database)
		s.access.Restore(outer)
		s.run.executing = true
		calls.insideWrite, calls.depth = before.insideWrite, before.depth
	}
}

// routineHost runs the SQL in a session's triggers and procedures.
type routineHost struct{ s *Session }

// nested runs one step of a routine.
func (h routineHost) nested(ctx *sql.Context, step func(*sql.Context) error) error {
	s, state := h.s, &h.s.run.procedures
	if err := cmp.Or(state.fatal, s.reads.failure(), ctx.Err()); err != nil {
		return err
	}
	if state.depth > maxProcedureDepth {
		return sqlerr.TooDeep.New("Procedures call each other more than %d deep", maxProcedureDepth)
	}
	if !state.insideWrite { // each statement of a procedure has its own NOW()
		ctx = ctx.WithContext(ctx.Context)
		ctx.SetQueryTime(s.engine.now())
	}
	err := step(ctx)
	if sqlerr.EndsTransaction(err) {
		state.fatal = err
	}
	return err
}

// Run implements procedure.Host.
func (h routineHost) Run(ctx *sql.Context, ast sqlparser.Statement, in procedure.Variables) (procedure.Result, error) {
	s := h.s
	switch ast.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call:
	default:
		if s.access.InTrigger() {
			return procedure.Result{}, sqlerr.Unsupported.New("This statement is not supported inside a trigger")
		}
	}
	defer func(caller *parse.Statement) { s.run.statement = caller }(s.run.statement)
	s.run.statement = parse.FromAST(ast)
	out := output{session: s, batch: &Result{}, unencoded: true}
	defer out.reserved.release(ctx)
	err := h.nested(ctx, func(ctx *sql.Context) error {
		return s.runInProcedure(ctx, &request{statement: s.run.statement, locals: in}, &out)
	})
	return procedure.Result{Schema: out.batch.Schema, Rows: out.batch.Rows, OK: out.batch.OK, Earlier: out.batch.Earlier}, err
}

// Retain implements procedure.Host.
func (h routineHost) Retain(ctx *sql.Context, set procedure.Result) error {
	const perColumn, perValue = 256, 24
	bytes := int64(perColumn * len(set.Schema))
	for _, row := range set.Rows {
		for _, v := range row {
			bytes += perValue + expr.ValueBytes(v)
		}
	}
	return h.s.memory.Hold(ctx, bytes)
}

// Evaluate implements procedure.Host.
func (h routineHost) Evaluate(ctx *sql.Context, e *sqlparser.Expr, in procedure.Variables, toStore bool) (v any, t sql.Type, err error) {
	err = h.nested(ctx, func(ctx *sql.Context) (err error) {
		v, t, err = h.s.evaluate(ctx, &request{locals: in}, e, toStore)
		return err
	})
	return v, t, err
}

// Set implements procedure.Host.
func (h routineHost) Set(ctx *sql.Context, assignment *sqlparser.SetVarExpr, in procedure.Variables) error {
	return h.nested(ctx, func(ctx *sql.Context) error {
		return h.s.runSet(ctx, &request{locals: in}, sqlparser.SetVarExprs{assignment})
	})
}

func (s *Session) runInProcedure(ctx *sql.Context, req *request, out *output) error {
	st := req.statement
	switch st.AST.(type) {
	case *sqlparser.Prepare, *sqlparser.Execute, *sqlparser.Deallocate:
		// Whoever set the trigger off would go on to execute, unconfined, whatever it had prepared.
		if s.run.procedures.insideWrite {
			return errDynamicSQL.New("Dynamic SQL is not allowed in stored function or trigger")
		}
	}
	if execute, ok := st.AST.(*sqlparser.Execute); ok {
		if err := s.resolveExecute(req, execute); err != nil {
			return err
		}
		st, s.run.statement, req.locals = req.statement, req.statement, nil
	}
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return s.crossBoundary(ctx, true, true)
	case *parse.End:
		return s.crossBoundary(ctx, ast.Keep, ast.Chain)
	case *sqlparser.Prepare, *sqlparser.Deallocate:
		s.run.irreversible = true
		return s.control(ctx, st)
	}
	switch st.Kind {
	case parse.Control, parse.Account:
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	case parse.Define:
		if err := s.crossBoundary(ctx, true, false); err != nil {
			return err
		}
	}
	start := s.tx.currentPoint()
	if err := s.runStatement(ctx, req, out); err != nil {
		if !sqlerr.EndsTransaction(err) {
			s.tx.rollbackTo(start) // a handler may carry on
		}
		return err
	}
	if st.Kind == parse.Define {
		return s.crossBoundary(ctx, true, false)
	}
	return nil
}

// crossBoundary ends the transaction in the middle of a CALL, and starts the next.
func (s *Session) crossBoundary(ctx context.Context, keep, explicit bool) (err error) {
	if s.run.procedures.insideWrite || s.run.replaying {
		return sqlerr.Unsupported.New("A transaction cannot begin or end inside a trigger")
	}
	if err := s.reads.failure(); err != nil {
		return err
	}
	wrote := s.tx.wrote()
	if keep {
		err = s.tryCommit()
	} else if s.tx.main != nil {
		err = s.tx.main.Rollback(ctx)
	}
	if isConflict(err) {
		return err
	}
	// The CALL can still start over if nothing has been kept or lost for good.
	log, readOnly := s.tx.log, s.tx.readOnly
	s.run.irreversible = s.run.irreversible || wrote && keep || len(log.requests) > 0 || log.lost
	s.run.procedures.crossedBoundary = true
	s.abort()
	s.tx = transaction{open: explicit || !s.vars.Autocommit, explicit: explicit, readOnly: readOnly}
	s.tx.log.variables, s.tx.log.restarts = log.variables, log.restarts
	s.run.procedures.fatal = err
	return err
}
