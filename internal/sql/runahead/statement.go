package runahead

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
)

// maxDepth bounds the routines that call each other.
const maxDepth = 16

// Shadows reports whether a statement is of a kind that a shadow runs. In a routine it passes over all others.
func Shadows(st *parse.Statement) bool {
	switch st.AST.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *parse.Do, *sqlparser.Call:
		return !st.Spatial
	}
	return false
}

// run runs one statement. It gives each row of its result to keep, unless that is nil.
func (s *session) run(ctx *sql.Context, in *planner.Input, keep func(sql.Row) error) (*planner.Query, error) {
	if err := s.Yield(ctx); err != nil || !Shadows(in.Statement) {
		return nil, err
	}
	ast, selectLimit := in.Statement.AST, s.vars.SelectLimit
	if call, ok := ast.(*sqlparser.Call); ok {
		return nil, s.call(ctx, in, call)
	} else if s.depth > 0 {
		selectLimit = -1
	}
	q, env, err := s.planner.Plan(ctx, in, ast, selectLimit)
	if err != nil {
		return nil, err
	}
	plan.Walk(q.Root, func(n plan.Node) {
		if write, ok := n.(*plan.Write); ok { // whose plan is the shadow's own
			write.Ignore, write.InShadow = true, true
		}
	})
	return q, q.Program.Run(env, func() error {
		if keep == nil {
			return s.Yield(ctx)
		}
		boxed, err := output.RowOf(env, q.Results)
		return cmp.Or(err, keep(boxed))
	})
}

func (s *session) evaluate(ctx *sql.Context, in *planner.Input, e *sqlparser.Expr) (v procedure.Variable, _ error) {
	if err := s.Yield(ctx); err != nil {
		return v, err
	}
	q, env, err := s.planner.PlanExpression(ctx, in, e)
	if err != nil {
		return v, err
	}
	result := q.Results[0].Value
	v.Type, v.Padding = result.T, expr.AssignedPadding(result)
	err = q.Program.Run(env, func() error {
		v.Value = env.Columns[result.ID]
		return nil
	})
	return v, err
}

// inRoutine runs the body of a routine, in its database and under its settings. The body must take on the routine's privileges.
func (s *session) inRoutine(r *catalog.Routine, encloses bool, body func() error) error {
	if s.depth == maxDepth {
		return errNotInShadow
	}
	database, scope := s.GetCurrentDatabase(), s.planner.Access.Scope()
	outer := s.vars.EnterRoutine(variable.RoutineSettings{SQLMode: r.SQLMode, Collation: r.OfLiterals(s.vars.Collation())}, encloses)
	s.SetCurrentDatabase(s.database.Name())
	s.depth++
	err := body()
	s.depth--
	s.SetCurrentDatabase(database)
	s.vars.LeaveRoutine(&outer)
	s.planner.Access.Restore(scope)
	return err
}

// actFor takes on the privileges of a procedure or a function. If it has its invoker's, those may be a view's definer's.
func (s *session) actFor(r *catalog.Routine, spec *sqlparser.ProcedureSpec, invoker plan.Definer) {
	s.planner.Access.EnterProcedure(s.database.Name())
	if planner.RunsAsDefiner(r, spec) {
		invoker = plan.Definer{Account: r.Definer, MadeIn: r.MadeIn}
	}
	if invoker != (plan.Definer{}) {
		s.planner.Access.ActAsProcedureDefiner(invoker, s.wasCalled)
	}
}

func (s *session) call(ctx *sql.Context, in *planner.Input, ast *sqlparser.Call) error {
	database, name := cmp.Or(ast.ProcName.Qualifier.String(), s.GetCurrentDatabase()), ast.ProcName.Name.String()
	d, err := s.Open(ctx, database)
	if err = cmp.Or(err, s.planner.Access.AuthorizeCall(ctx, database, name, false)); err != nil {
		return err
	}
	r, err := d.Routine(ctx, parse.ProcedureObject, name)
	if r == nil {
		return cmp.Or(err, errNotInShadow)
	}
	definition, err := s.planner.Definition(ctx, parse.ProcedureObject, r.Name, r.Create, r.SQLMode)
	if err != nil || len(definition.ProcedureSpec.Params) != len(ast.Params) {
		return cmp.Or(err, errNotInShadow)
	}
	spec, args := definition.ProcedureSpec, make([]procedure.Variable, len(ast.Params))
	for i := range args {
		if args[i], err = s.evaluate(ctx, in, &ast.Params[i]); err != nil {
			return err
		}
	}
	err = s.inRoutine(r, false, func() error {
		s.actFor(r, spec, plan.Definer{})
		_, err := procedure.Call(ctx, routineHost{s}, spec, r.OfVariables(d.GetCollation(ctx)), args, func() func() { return func() {} })
		return err
	})
	for i, p := range spec.Params {
		if to, ok := ast.Params[i].(*sqlparser.ColName); ok && err == nil && p.Direction != sqlparser.ProcedureParamDirection_In {
			err = procedure.Assign(ctx, in.Locals, to.Name.String(), args[i])
		}
	}
	return err
}

// Fire implements storage.Session.
func (s *session) Fire(ctx *sql.Context, d *storage.Database, t *storage.Trigger, columns []plan.TableColumn, old, now value.Row) error {
	definition, err := s.planner.Definition(ctx, parse.TriggerObject, t.Name, t.Create, t.SQLMode)
	if err != nil {
		return err
	}
	return s.inRoutine(&t.Routine, true, func() error {
		s.planner.Access.EnterTrigger(d.Name(), t.Routine.Definer)
		if err := s.planner.Access.ActAsTriggerDefiner(ctx, t.Table, t.MadeIn, s.wasCalled, t.Privileges); err != nil {
			return err
		}
		return procedure.Fire(ctx, routineHost{s}, definition.TriggerSpec.Body, t.OfVariables(d.GetCollation(ctx)), columns, old, now)
	})
}

// CallFunction implements planner.FunctionCaller. A function that fails gives NULL, so that the pass goes on to the next row.
func (s *session) CallFunction(stored *planner.StoredFunction, args *expr.Arguments) (result value.Value, _ error) {
	ctx := args.Env.Ctx
	definition, err := s.planner.Definition(ctx, parse.FunctionObject, stored.Name, stored.Create, stored.SQLMode)
	if err != nil {
		return result, err
	}
	spec := definition.ProcedureSpec
	f, err := procedure.NewFunction(routineHost{s}, spec, stored.OfVariables(catalog.DefaultCollation))
	if err != nil {
		return result, err
	}
	defer f.End()
	values := make([]procedure.Variable, len(spec.Params)-1)
	for i := range values {
		values[i].Value, values[i].Type, values[i].Padding = args.At(i)
	}
	if f.Begin(ctx, values) == nil {
		_ = s.inRoutine(stored.Routine, true, func() (err error) {
			s.actFor(stored.Routine, spec, stored.Invoker)
			result, err = f.Run()
			return err
		})
	}
	return result, ctx.Err()
}

// routineHost implements procedure.Host.
type routineHost struct{ s *session }

func (h routineHost) Run(ctx *sql.Context, ast sqlparser.Statement, in procedure.Variables) (result procedure.Result, _ error) {
	const boxBytes = 16
	held := h.s.memory.Reserve() // until a cursor is charged for the rows
	defer held.Release()
	q, err := h.s.run(ctx, &planner.Input{Statement: parse.FromAST(ast), Locals: in}, func(row sql.Row) error {
		before := result.Bytes
		for _, v := range row {
			result.Bytes += expr.BoxedBytes(v) + boxBytes
		}
		result.Rows = append(result.Rows, row)
		return held.Add(ctx, result.Bytes-before)
	})
	selects, _ := parse.WithoutHints(ast).(sqlparser.SelectStatement)
	if q == nil || selects == nil || err != nil {
		return procedure.Result{}, err
	}
	result.Schema = q.Schema
	for _, column := range q.Results {
		result.Paddings = append(result.Paddings, expr.AssignedPadding(column.Value))
	}
	if into := selects.GetInto(); into != nil {
		return procedure.Result{}, assignInto(ctx, into, in, result)
	}
	return result, nil
}

func assignInto(ctx *sql.Context, into *sqlparser.Into, in procedure.Variables, from procedure.Result) (err error) {
	if len(from.Rows) == 0 || len(into.Variables) != len(from.Schema) {
		return procedure.NoData(ctx, in)
	}
	for i := 0; i < len(into.Variables) && err == nil; i++ {
		err = procedure.Assign(ctx, in, into.Variables[i].String(), procedure.Variable{Value: row.Unbox(from.Rows[0][i]), Type: from.Schema[i].Type, Padding: from.Paddings[i]})
	}
	return err
}

func (h routineHost) Evaluate(ctx *sql.Context, e *sqlparser.Expr, in procedure.Variables, _ procedure.Use) (procedure.Variable, procedure.Formula, error) {
	v, err := h.s.evaluate(ctx, &planner.Input{Locals: in}, e)
	return v, nil, err
}

func (h routineHost) Hold(ctx *sql.Context, bytes int64) error { return h.s.memory.Hold(ctx, bytes) }
func (h routineHost) Release(bytes int64)                      { h.s.memory.Release(bytes) }
func (h routineHost) Signalled() *procedure.Signalled          { return &h.s.signalled }

func (h routineHost) Retain(ctx *sql.Context, set procedure.Result) error {
	return h.Hold(ctx, set.Bytes)
}

// A shadow's routines set no system variable, and have no transactions of their own.

func (routineHost) Set(*sql.Context, *sqlparser.SetVarExpr, procedure.Variables) error { return nil }
func (routineHost) NewTransaction(*sql.Context) procedure.Transaction                  { return nil }
func (routineHost) CleanUp(error, func())                                              {}
func (routineHost) ClearWarnings()                                                     {}
