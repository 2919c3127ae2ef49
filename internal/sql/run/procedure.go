package run

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

const maxProcedureDepth = 64

var (
	errNoProcedure   = sqlerr.Code{Number: 1305, State: "42000"}
	errArgumentCount = sqlerr.Code{Number: 1318, State: "42000"}
	errNotVariable   = sqlerr.Code{Number: 1414, State: "42000"}
)

// routineHost calls triggers, procedures and functions, and runs the SQL in their bodies for package procedure.
type routineHost struct {
	*core
	tx           *txnManager
	parser       *planner.Parser
	prepared     *preparedStatements
	databases    *locator
	queries      *queryRunner
	setter       *setter
	boundaries   *boundaries
	runStatement func(*sql.Context, *Request, *output.Buffer) error
}

// call runs a stored procedure. Outside a transaction, each of its statements commits by itself.
func (h *routineHost) call(ctx *sql.Context, req *Request, ast *sqlparser.Call, out *output.Buffer) (err error) {
	if req.Describe {
		out.Begin(nil, nil)
		return h.describeCall(ctx, req, ast)
	}
	var (
		d         *storage.Database
		spec      *sqlparser.ProcedureSpec
		stored    *catalog.Routine
		args      []procedure.Variable
		collation sql.CollationID
	)
	if h.run.depth == 0 {
		defer func() { h.run.request.OpensNothing = err != nil && spec != nil && !parse.MayLeaveOpen(spec.Body) }()
	}
	err = h.transact(ctx, parse.Evaluating(ast), func() (err error) {
		h.run.phase = planning
		if d, spec, stored, err = h.findProcedure(ctx, ast); err == nil && planner.RunsAsDefiner(stored, spec) {
			err = h.access.CheckDefinerExists(plan.Definer{Account: stored.Definer, MadeIn: stored.MadeIn}, d.Name())
		}
		if err == nil {
			collation = stored.OfVariables(d.GetCollation(ctx)) // first, since after any evaluation this would count as a use of rows
			args, err = h.arguments(ctx, req, ast, spec)
		}
		return err
	})
	if err != nil {
		return err
	}
	if !h.run.enclosed && !sessionOf(ctx).TakesSeveralResults() && procedure.ReturnsRows(ctx, spec, collation) {
		return sqlerr.SeveralResults.New("PROCEDURE %s.%s can't return a result set to a client that lacks CLIENT_MULTI_RESULTS", d.Name(), stored.Name)
	}
	if h.run.depth == 0 && d.Elsewhere() == nil {
		if err := h.tx.holdDatabase(d); err != nil {
			return err
		}
		// Between its statements the procedure has no transaction to keep the database from being closed as idle.
		defer d.Manager().Begin(txn.Options{ReadOnly: true}).Abort()
	}
	result, err := procedure.Call(ctx, h, spec, collation, args, func() (leave func()) {
		outer := h.enterRoutine(d, h.settingsOf(stored), false)
		h.access.EnterProcedure(d.Name())
		if planner.RunsAsDefiner(stored, spec) {
			h.access.ActAsProcedureDefiner(plan.Definer{Account: stored.Definer, MadeIn: stored.MadeIn}, h.wasCalled(d)) // until it leaves
		}
		return func() { h.leaveRoutine(&outer) }
	})
	for i := 0; i < len(args) && err == nil; i++ {
		if spec.Params[i].Direction != sqlparser.ProcedureParamDirection_In {
			err = assignArgument(ctx, req.Locals, ast.Params[i].(*sqlparser.ColName), args[i])
		}
	}
	return h.answerCall(ctx, out, result, err)
}

// answerCall makes the reply to a CALL whose procedure has ended.
func (h *routineHost) answerCall(ctx *sql.Context, out *output.Buffer, result procedure.Result, err error) error {
	if err != nil {
		if h.run.depth > 0 && result.Schema != nil && !sqlerr.EndsTransaction(err) { // its caller may handle the error
			return cmp.Or(out.AddResultSets(ctx, result), err)
		}
		return err
	}
	h.run.AddIf(h.run.depth == 0 && h.run.Has(rerun.Committed), rerun.TookEffect)
	count := &h.state.GetLastQueryInfo().RowCount
	count.Store(max(count.Load(), 0)) // it is the last statement's, but a CALL always ends with an OK
	if result.Schema == nil {
		out.Begin(nil, nil)
		result.OK.InsertID = 0 // as in MySQL
		out.AddOK(result.OK)
		return nil
	}
	err = out.AddResultSets(ctx, result)
	out.Batch.Wire.RowsAffected = uint64(count.Load())
	return err
}

func (h *routineHost) wasCalled(d *storage.Database) func(name string) bool {
	return func(name string) bool { return h.engine.catalog.WasCalled(d, name) }
}

func (h *routineHost) arguments(ctx *sql.Context, req *Request, ast *sqlparser.Call, spec *sqlparser.ProcedureSpec) (_ []procedure.Variable, err error) {
	args := make([]procedure.Variable, len(spec.Params))
	reserved := h.memory.Reserve() // until the parameters are charged for them
	defer reserved.Release()
	values, types, err := h.queries.planner.Arguments(ctx, &req.Input)
	if err != nil {
		return nil, err
	}
	for i, p := range spec.Params {
		if p.Direction != sqlparser.ProcedureParamDirection_In && variableName(ast.Params[i], req.Locals) == "" {
			return nil, errNotVariable.New("The argument for OUT or INOUT parameter %s is not a variable", p.Name)
		}
		if n := parse.Placeholder(ast.Params[i]); 0 < n && n <= len(values) { // as most are, and they need no plan
			args[i] = procedure.Variable{Value: values[n-1], Type: types[n-1], Padding: expr.Padding{Exact: true}}
		} else if args[i], _, err = h.queries.evaluateVariable(ctx, forParameter(req, p), &ast.Params[i], req.Statement.IsPrepared()); err != nil {
			return nil, err
		}
		if err := reserved.Add(ctx, procedure.ChargeFor(args[i].Value)); err != nil {
			return nil, err
		}
	}
	return args, nil
}

func (h *routineHost) findProcedure(ctx *sql.Context, ast *sqlparser.Call) (_ *storage.Database, _ *sqlparser.ProcedureSpec, _ *catalog.Routine, _ error) {
	database, name := cmp.Or(ast.ProcName.Qualifier.String(), h.state.GetCurrentDatabase()), ast.ProcName.Name.String()
	switch {
	case ast.AsOf != nil:
		return nil, nil, nil, sqlerr.Unsupported.New("CALL ... AS OF is not supported")
	case database == "":
		return nil, nil, nil, sql.ErrNoDatabaseSelected.New()
	}
	if err := h.access.AuthorizeCall(ctx, database, name, false); err != nil {
		return nil, nil, nil, err
	}
	d, err := h.databases.Open(ctx, database)
	then := d
	if asOf := h.queries.planner.AsOf; asOf != nil && err == nil {
		then, _, err = h.databases.OpenPast(ctx, d, asOf)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	stored, err := then.Routine(ctx, parse.ProcedureObject, name)
	if err != nil || stored == nil {
		return nil, nil, nil, cmp.Or(err, error(errNoProcedure.New("PROCEDURE %s.%s does not exist", database, name)))
	}
	definition, err := h.parser.Definition(ctx, parse.ProcedureObject, stored.Name, stored.Create, stored.SQLMode)
	if err != nil {
		return nil, nil, nil, err
	}
	if want := len(definition.ProcedureSpec.Params); want != len(ast.Params) {
		return nil, nil, nil, errArgumentCount.New("Incorrect number of arguments for PROCEDURE %s.%s; expected %d, got %d", database, name, want, len(ast.Params))
	}
	return d, definition.ProcedureSpec, stored, nil
}

// fire runs a trigger on one row.
func (h *routineHost) fire(ctx *sql.Context, d *storage.Database, t *storage.Trigger, columns []plan.TableColumn, old, now value.Row) error {
	definition, err := h.parser.Definition(ctx, parse.TriggerObject, t.Name, t.Create, t.SQLMode)
	if err != nil {
		return err
	}
	info := h.state.GetLastQueryInfo()
	defer info.LastInsertId.Store(info.LastInsertId.Load())
	outer := h.enterRoutine(d, h.settingsOf(&t.Routine), true)
	defer h.leaveRoutine(&outer)
	h.access.EnterTrigger(d.Name(), t.Routine.Definer)
	if err := h.access.ActAsTriggerDefiner(ctx, t.Table, t.MadeIn, h.wasCalled(d), t.Privileges); err != nil {
		return err
	}
	return procedure.Fire(ctx, h, definition.TriggerSpec.Body, t.OfVariables(d.GetCollation(ctx)), columns, old, now)
}

// routineExit is what to put back when a routine returns.
type routineExit struct {
	database   string
	caller     frame
	scope      privilege.Scope
	settings   variable.Outer
	savepoints []*savepoint
	encloses   bool
}

func (h *routineHost) settingsOf(routine *catalog.Routine) variable.RoutineSettings {
	return variable.RoutineSettings{SQLMode: routine.SQLMode, Collation: routine.OfLiterals(h.vars.Collation())}
}

// enterRoutine makes a routine's database the current one, and puts in force the settings that the routine was made under.
// The caller sees to its privileges next. A trigger or a function encloses what it runs, and has savepoints of its own, as in MySQL.
func (h *routineHost) enterRoutine(d *storage.Database, settings variable.RoutineSettings, encloses bool) routineExit {
	strict := h.run.strict || encloses && h.isStrictWrite() // by the caller's sql_mode
	exit := routineExit{h.state.GetCurrentDatabase(), h.run.frame, h.access.Scope(), h.vars.EnterRoutine(settings, encloses), h.tx.savepoints, encloses}
	makeCurrent(h.state, d.Name())
	h.run.depth, h.run.strict, h.run.routineIn = h.run.depth+1, strict, d
	if encloses {
		h.run.enclosed, h.run.forWrite, h.tx.savepoints = true, h.run.forWrite || h.run.statement.Is(parse.Writes), nil
	}
	return exit
}

func (h *routineHost) leaveRoutine(exit *routineExit) {
	h.vars.LeaveRoutine(&exit.settings)
	makeCurrent(h.state, exit.database)
	h.access.Restore(exit.scope)
	h.run.leave(exit.caller)
	if exit.encloses {
		h.tx.savepoints = exit.savepoints
	}
}

// nested runs one step of a routine, with the accounts and names of its own moment. Each of a procedure's has its own NOW().
func (h *routineHost) nested(ctx *sql.Context, step func(*sql.Context) error) error {
	return h.nestedUntimed(ctx, func(ctx *sql.Context) error {
		if err := sessionOf(ctx).syncAccount(ctx); err != nil {
			return h.run.fail(err)
		} else if err := h.tx.checkRoutinesDatabase(); err != nil {
			return err
		}
		if !h.run.enclosed {
			ctx = ctx.WithContext(ctx.Context)
			ctx.SetQueryTime(h.run.stepTime(h.engine.now(), h.tx.mayBeLogged()))
		}
		return step(ctx)
	})
}

func (h *routineHost) nestedUntimed(ctx *sql.Context, step func(*sql.Context) error) error {
	if err := cmp.Or(h.run.fatal, h.reads.failure(), ctx.Err()); err != nil {
		return err
	}
	if h.run.depth > maxProcedureDepth {
		return sqlerr.TooDeep.New("Procedures call each other more than %d deep", maxProcedureDepth)
	}
	defer h.tx.endPastReads(len(h.tx.pastReads)) // a routine may walk through any number of moments
	provisional := h.tx.replies.provisional()
	err := step(ctx)
	now := h.tx.replies.provisional()
	h.run.AddIf(now < provisional || h.tx.main != nil && now == hotrows.NoReads, rerun.AskedDurable)
	h.noteOutcome(err)
	return err
}

func (h *routineHost) noteOutcome(err error) {
	h.run.AddIf(err != nil || h.warnings.Telling(), rerun.Raised)
	if sqlerr.EndsTransaction(err) {
		h.run.fatal = err
	}
}

// transact does the work of one statement of a routine, in the transaction that it belongs to.
// For a trigger or a function, and for a procedure that one has called, that is the transaction of the statement around it.
func (h *routineHost) transact(ctx *sql.Context, st *parse.Statement, work func() error) error {
	if h.run.enclosed && !st.Is(parse.StandsAlone) {
		return work()
	}
	return h.boundaries.runInProcedure(ctx, st, work)
}

// Run implements procedure.Host.
func (h *routineHost) Run(ctx *sql.Context, ast sqlparser.Statement, in procedure.Variables) (procedure.Result, error) {
	switch parse.WithoutHints(ast).(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call, *parse.Do:
	default:
		if h.access.InTrigger() {
			return procedure.Result{}, sqlerr.Unsupported.New("This statement is not supported inside a trigger")
		}
	}
	defer h.run.leave(h.run.frame)
	h.run.statement = parse.FromAST(ast)
	out := output.NewBuffer(h.memory.Account, output.Options{Unencoded: true})
	out.Begin(nil, nil)
	defer out.Release()
	req := &Request{Input: planner.Input{Statement: h.run.statement, Locals: in}}
	err := h.nested(ctx, func(ctx *sql.Context) error { return h.runInProcedure(ctx, req, &out) })
	if err != nil && !req.Statement.Is(parse.Calls) {
		return procedure.Result{}, err
	}
	result := procedure.Result{Schema: out.Batch.Schema, Rows: out.Batch.Rows, OK: out.Batch.OK, Earlier: out.Batch.Earlier, Bytes: out.Bytes()}
	for _, field := range out.Batch.Wire.Fields {
		result.Paddings = append(result.Paddings, describe.PaddingOf(field))
	}
	return result, err
}

// CleanUp implements procedure.Host. A rollback undoes all that a handler might, except named locks.
// So the handler runs only if the session has one, and neither the statement nor the transaction will be run again.
func (h *routineHost) CleanUp(failure error, handler func()) {
	run, locks := h.run, h.boundaries.locks
	lostConflict := isConflict(failure) || sqlerr.Conflict.Is(failure)
	if !lostConflict || !run.Has(rerun.Irreversible|rerun.UsedLocks) || run.replaying || run.enclosed || !locks.HoldsOwnNamed() {
		return
	}
	// A replay of earlier statements may fail, and it would then be too late for the handler.
	retries := slices.ContainsFunc(run.retries, func(r *procedureRetry) bool { return r.cures(run.fatal) })
	if r := h.boundaries.retrier; retries || len(h.tx.log.requests) == 0 && r.cures(&r.atStatement, failure) {
		return
	}
	h.tx.abort()
	run.fatal = nil
	run.Add(rerun.Crossed)
	run.addIrreversible()
	handler()
	if !sqlerr.UnknownOutcome.Is(run.fatal) {
		run.fail(failure)
	}
}

// ClearWarnings implements procedure.Host.
func (h *routineHost) ClearWarnings() {
	h.run.counts = h.warnings.Count()
	h.state.ClearWarnings()
}

// Signalled implements procedure.Host.
func (h *routineHost) Signalled() *procedure.Signalled { return &h.run.signalled }

// Retain implements procedure.Host.
func (h *routineHost) Retain(ctx *sql.Context, set procedure.Result) error {
	if !sessionOf(ctx).TakesSeveralResults() {
		return sqlerr.SeveralResults.New("The procedure can't return several result sets to a client that lacks CLIENT_MULTI_RESULTS")
	}
	const perColumn, perValue = 256, 24
	bytes := int64(perColumn * len(set.Schema))
	for _, row := range set.Rows {
		for _, v := range row {
			bytes += perValue + expr.BoxedBytes(v)
		}
	}
	return h.memory.Hold(ctx, bytes)
}

// Hold implements procedure.Host.
func (h *routineHost) Hold(ctx *sql.Context, bytes int64) error { return h.memory.Hold(ctx, bytes) }

// Release implements procedure.Host.
func (h *routineHost) Release(bytes int64) { h.memory.Release(bytes) }

// Evaluate implements procedure.Host.
func (h *routineHost) Evaluate(ctx *sql.Context, e *sqlparser.Expr, in procedure.Variables, use procedure.Use) (v procedure.Variable, _ procedure.Formula, err error) {
	var q *planner.Query
	evaluate := func(ctx *sql.Context) (err error) {
		defer h.endValue(h.beginValue(use))
		v, q, err = h.queries.evaluateVariable(ctx, &planner.Input{Locals: in}, e, h.failsOnBadValue(use))
		return err
	}
	if procedure.IsArithmetic(*e, in) { // it needs no transaction
		defer h.run.leave(h.run.frame)
		err = h.nestedUntimed(ctx, evaluate)
	} else {
		err = h.nested(ctx, func(ctx *sql.Context) error {
			return h.transact(ctx, parse.Evaluating(&sqlparser.Set{Exprs: sqlparser.SetVarExprs{{Expr: *e}}}), func() error { return evaluate(ctx) })
		})
	}
	if err != nil || !use.Repeated {
		return v, nil, err
	}
	// All that is enclosed has one transaction, one schema and one NOW().
	if bound := h.queries.planner.Formula(q, in); bound != nil && (h.run.enclosed || bound.IsPure()) {
		return v, &formula{bound, h, h.tx.attempt(), use, procedure.Variable{Type: v.Type, Padding: v.Padding}}, nil
	}
	return v, nil, nil
}

// Set implements procedure.Host.
func (h *routineHost) Set(ctx *sql.Context, assignment *sqlparser.SetVarExpr, in procedure.Variables) error {
	return h.nested(ctx, func(ctx *sql.Context) error {
		set := &sqlparser.Set{Exprs: sqlparser.SetVarExprs{assignment}}
		if parse.SetsNextTransaction(assignment) {
			return h.boundaries.setNextInProcedure(ctx, set)
		}
		return h.transact(ctx, parse.Evaluating(set), func() error { return h.setter.runSet(ctx, &Request{Input: planner.Input{Locals: in}}, set.Exprs) })
	})
}

func (h *routineHost) runInProcedure(ctx *sql.Context, req *Request, out *output.Buffer) error {
	st := req.Statement
	switch st.AST.(type) {
	case *sqlparser.Prepare, *sqlparser.Execute, *sqlparser.Deallocate:
		if err := h.allowDynamicSQL(st); err != nil {
			return err
		}
	}
	if st.Is(parse.Executes) {
		if err := h.prepared.resolveExecute(req); err != nil {
			return err
		}
		st, h.run.statement, req.Locals = req.Statement, req.Statement, nil
	}
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return countingNoRows(ctx, h.boundaries.begin(ctx, ast))
	case *parse.End:
		return countingNoRows(ctx, h.boundaries.end(ctx, ast))
	case *sqlparser.Prepare:
		return countingNoRows(ctx, h.prepared.prepare(ctx, ast))
	case *sqlparser.Deallocate:
		return countingNoRows(ctx, h.prepared.deallocate(ast))
	case *sqlparser.Load: // by way of EXECUTE
		return ddl.ErrNotInProcedure
	}
	if _, flushes := st.AST.(*sqlparser.Flush); flushes || st.Kind == parse.Control || st.Kind == parse.Account {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	if h.run.enclosed && st.Is(parse.Writes) { // in case no plan has foreseen it
		if err := h.tx.admitWriter(); err != nil {
			return err
		}
	} else if st.Is(parse.Calls) {
		return h.runStatement(ctx, req, out) // each of its statements finds its own transaction, and is undone by itself
	}
	targets := procedure.TargetsOf(st.AST, req.Locals)
	return h.transact(ctx, st, func() error {
		targets.Restore()
		start := h.tx.startStatement()
		err := cmp.Or(h.reads.overrule(h.runStatement(ctx, req, out)), ctx.Err())
		if err != nil && !sqlerr.EndsTransaction(err) {
			h.tx.undoStatement(start)
		}
		return err
	})
}

// allowDynamicSQL comes before a procedure's PREPARE, EXECUTE or DEALLOCATE.
func (h *routineHost) allowDynamicSQL(st *parse.Statement) error {
	switch _, executes := st.AST.(*sqlparser.Execute); {
	case h.run.enclosed: // whoever set the trigger off would go on to execute, unconfined, whatever it had prepared
		return ddl.ErrEnclosedDynamicSQL
	case executes && !h.run.replaying:
		// No log has the client's PREPAREs, so a replay could find another statement under the name.
		h.run.Add(rerun.Unrepeatable)
	case len(h.run.retries) > 0: // the CALL is past replaying already
	default:
		return h.tx.forbidReplay()
	}
	return nil
}

// assignArgument gives the value of an OUT parameter to the variable that was its argument.
func assignArgument(ctx *sql.Context, locals procedure.Variables, to *sqlparser.ColName, from procedure.Variable) error {
	if name := variableName(to, locals); strings.HasPrefix(name, "@") {
		return procedure.Assign(ctx, nil, name, from)
	}
	return procedure.AssignLocal(ctx, locals, to.Qualifier.Name.String(), to.Name.String(), from)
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
func (s *host) Fire(ctx *sql.Context, d *storage.Database, t *storage.Trigger, columns []plan.TableColumn, old, now value.Row) error {
	return s.routines.fire(ctx, d, t, columns, old, now)
}

// IsCall reports whether a statement is a CALL, or an EXECUTE of one.
func (s *Session) IsCall(st *parse.Statement) bool {
	return s.prepared.named(st).Is(parse.Calls)
}

// TakesSeveralResults is false if the client is known to read only one result for a statement.
func (s *Session) TakesSeveralResults() bool {
	const known, several = mysql.CapabilityClientProtocol41, mysql.CapabilityClientMultiResults
	return s.state.Client().Capabilities&(known|several) != known
}
