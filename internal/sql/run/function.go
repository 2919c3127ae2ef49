package run

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/write"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Only its plan shows that a query may write through a stored function, and only the database's own node has that. But the
// client's node has decided by then whether it may use a replica, may follow a lost transaction, or is safe to retry.
//
// Invariant: a statement writes only if the client's node took it for one that may. Any other fails with
// ErrMustWrite before it runs. That node then sends it again, as parse.Statement.AsWrite makes it.

// ErrMustWrite is for the client's end. It never reaches a client.
var ErrMustWrite = sqlerr.Unsupported.New("This statement calls a function that may write")

// admitWriter comes before a plan that calls a function which may write.
func (tx *txnManager) admitWriter() error {
	switch run := tx.run; {
	case run.request.Statement.Is(parse.Writes | parse.Calls):
		_, action := tx.mode().On(txnmode.Write)
		if tx.postponesRefusal(action) {
			return nil
		}
		return tx.admit(action)
	case run.replaying:
		return run.fail(errDiverged)
	case run.Has(rerun.Irreversible | rerun.UsedLocks | rerun.Streamed):
		return run.fail(sqlerr.Unsupported.New("A SET cannot take a named lock and then call a function that writes; use two statements"))
	default:
		return run.fail(ErrMustWrite)
	}
}

// calledFunction is what a statement keeps of a function between its calls. Its formulas have been
// authorized, so it serves only calls from one place in a plan, and with the same privileges.
type calledFunction struct {
	*procedure.Function
	*planner.StoredFunction
	caller, own privilege.Scope
	settings    variable.RoutineSettings
	running     bool
	args        []procedure.Variable
}

// maxIdleFunctions bounds those.
const maxIdleFunctions = 32

const freeStackBytes = 32 << 10

// errActsAsReader keeps a tenant's view from changing the session of whoever reads it.
var errActsAsReader = sqlerr.Unsupported.New("A function that a view calls cannot use a named lock, or set a system variable of the session")

// CallFunction implements planner.FunctionCaller.
func (s *host) CallFunction(stored *planner.StoredFunction, args *expr.Arguments) (value.Value, error) {
	if s.run.phase != executing {
		return value.Null, sqlerr.Unsupported.New("A stored function cannot be called here; put its value in a variable")
	}
	ctx, caller := args.Env.Ctx, stored.Caller
	f, err := s.routines.findFunction(ctx, stored)
	if err != nil {
		return value.Null, err
	}
	if s.run.enclosed && caller.StackBytes > freeStackBytes { // the limits on one statement's depth do not bound that of several
		if err := s.memory.Hold(ctx, caller.StackBytes); err != nil {
			return value.Null, err
		}
		defer s.memory.Release(caller.StackBytes)
	}
	if stored.Writes {
		ctx = write.Using(ctx, caller.Tables...)
	}
	for i := range f.args {
		f.args[i].Value, f.args[i].Type, f.args[i].Padding = args.At(i)
	}
	if s.state.WarningCount() > 0 || args.Env.IsQuiet() { // the function's steps would clear them
		defer s.warnings.SetAside(args.Env.IsQuiet())()
	}
	return s.routines.runFunction(ctx, f)
}

func (h *routineHost) findFunction(ctx *sql.Context, stored *planner.StoredFunction) (found *calledFunction, _ error) {
	for _, f := range h.run.functions {
		if f.running && f.Name == stored.Name { // all that nest are in one database
			return nil, sqlerr.Code{Number: 1424, State: "HY000"}.New("Recursive stored functions and triggers are not allowed.")
		} else if f.StoredFunction == stored && f.caller == h.access.Scope() {
			found = f
		}
	}
	if found != nil {
		return found, nil
	}
	found, err := h.prepareFunction(ctx, stored)
	if err != nil {
		return nil, err
	}
	if len(h.run.functions) >= h.run.depth+maxIdleFunctions {
		h.run.functions = slices.DeleteFunc(h.run.functions, func(f *calledFunction) bool { return !f.running })
	}
	h.run.functions = append(h.run.functions, found)
	return found, nil
}

func (h *routineHost) prepareFunction(ctx *sql.Context, stored *planner.StoredFunction) (*calledFunction, error) {
	definition, err := h.parser.Definition(ctx, parse.FunctionObject, stored.Name, stored.Create, stored.SQLMode)
	if err != nil {
		return nil, err
	}
	spec, as := definition.ProcedureSpec, stored.Invoker
	if planner.RunsAsDefiner(stored.Routine, spec) {
		as = plan.Definer{Account: stored.Definer, MadeIn: stored.MadeIn}
	}
	f := &calledFunction{StoredFunction: stored, settings: h.settingsOf(stored.Routine), args: make([]procedure.Variable, len(spec.Params)-1)}
	f.caller = h.access.EnterProcedure(stored.In.Name())
	defer h.access.Restore(f.caller)
	if as != (plan.Definer{}) {
		if err := h.access.CheckDefinerExists(as, stored.In.Name()); err != nil {
			return nil, err
		}
		h.access.ActAsProcedureDefiner(as, h.wasCalled(stored.In))
	}
	f.own = h.access.Scope()
	f.Function, err = procedure.NewFunction(h, spec, stored.OfVariables(catalog.DefaultCollation))
	return f, err
}

// runFunction leaves ROW_COUNT(), FOUND_ROWS() and LAST_INSERT_ID() as they were. If it fails, it has written nothing.
func (h *routineHost) runFunction(ctx *sql.Context, f *calledFunction) (value.Value, error) {
	defer f.End()
	err := f.Begin(ctx, f.args)
	clear(f.args)
	if err != nil {
		return value.Null, err
	}
	var caller surroundings
	caller.capture(h.state)
	start, asOf, outer := h.tx.startStatement(), h.queries.planner.AsOf, h.enterRoutine(f.In, f.settings, true)
	defer func() {
		f.running, h.queries.planner.AsOf = false, asOf
		h.leaveRoutine(&outer)
		caller.restore(h.state)
	}()
	f.running, h.queries.planner.AsOf = true, f.AsOf
	h.run.inView = h.run.inView || f.InView
	h.access.Restore(f.own)
	result, err := f.Run()
	if err != nil && f.Writes && !sqlerr.EndsTransaction(err) {
		h.tx.rollbackTo(start.point)
	}
	return result, err
}

// formula implements procedure.Formula.
type formula struct {
	*planner.Formula
	host   *routineHost
	madeIn attempt
	use    procedure.Use
	result procedure.Variable
}

// attempt changes whenever a transaction ends or starts again, or an account changes. Until then, a plan and its privileges still hold.
type attempt struct {
	ended, restarts int
	accounts        system.Version
}

func (tx *txnManager) attempt() attempt {
	return attempt{tx.ended, tx.log.restarts, tx.process.Principal.Version()}
}

// Evaluate does what little routineHost.Evaluate must do for every expression.
func (f *formula) Evaluate(ctx *sql.Context) (_ *procedure.Variable, err error) {
	h := f.host
	if h.run.fatal != nil || h.reads.failure() != nil || !f.Holds(ctx) || f.CallsFunctions() && f.madeIn != h.tx.attempt() {
		return nil, nil
	}
	phase := h.run.phase
	h.run.phase = executing
	defer h.endValue(h.beginValue(f.use))
	if f.result.Value, err = f.Formula.Evaluate(ctx, h.failsOnBadValue(f.use)); err != nil || h.state.WarningCount() > 0 {
		h.noteOutcome(err)
	}
	h.run.phase = phase
	return &f.result, err
}

// runByItself runs a client's SIGNAL or GET DIAGNOSTICS.
func (s *Local) runByItself(ctx *sql.Context, ast sqlparser.Statement) error {
	if _, gets := ast.(*parse.GetDiagnostics); gets {
		if s.run.request.BoundElsewhere { // which would not see the variables
			return sqlerr.Unsupported.New("GET DIAGNOSTICS cannot follow a statement that did not reach the transaction's node; use SHOW WARNINGS")
		}
		s.run.Add(rerun.Unrepeatable) // a replay does not keep the conditions
		s.run.signalled.Code = s.warnings.LastError
	}
	_, err := procedure.Call(ctx, s.routines, &sqlparser.ProcedureSpec{Body: ast}, sql.Collation_Default, nil, func() func() { return func() {} })
	return err
}
