// Package procedure is a tree-walking interpreter for stored procedures, functions and triggers: their variables,
// control flow, cursors and handlers. Every other statement, and every expression, it hands
// back to its Host, to which the variables are parameters.
//
// As in MySQL, each statement begins with no warnings, so a routine leaves only those of its last.
//
// Invariant: it never writes to a syntax tree, and hands over the tree's own nodes, so the host
// can keep a plan for each.
package procedure

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Result is the reply to a statement: rows if it has a Schema, and otherwise OK.
type Result struct {
	Schema sql.Schema
	Rows   []sql.Row
	OK     types.OkResult
	// Paddings has one for each column.
	Paddings []expr.Padding
	// Bytes is the memory that Rows take.
	Bytes int64

	// Earlier has the result sets that a CALL returned before this one.
	Earlier []Result
}

// Host runs the SQL in a routine.
type Host interface {
	// Run returns, with the error of a CALL, the result sets that came before it.
	Run(ctx *sql.Context, statement sqlparser.Statement, in Variables) (Result, error)
	// Evaluate may also return a Formula, which holds for as long as the same variables are in scope.
	Evaluate(ctx *sql.Context, e *sqlparser.Expr, in Variables, use Use) (Variable, Formula, error)
	// Retain accounts for a result set that is kept until the statement ends.
	Retain(ctx *sql.Context, set Result) error
	// Hold waits until the statement may hold more working memory, and Release undoes that.
	Hold(ctx *sql.Context, bytes int64) error
	Release(bytes int64)
	// Set assigns to a system variable.
	Set(ctx *sql.Context, assignment *sqlparser.SetVarExpr, in Variables) error
	// CleanUp is offered the handler of an error that has ended the transaction. The call fails whatever that does.
	CleanUp(failure error, handler func())
	// NewTransaction returns nil unless the next statement may begin or be the first of a transaction that only the procedure can run again.
	NewTransaction(ctx *sql.Context) Transaction
	// ClearWarnings begins a step, which can still read how many the last one left.
	ClearWarnings()
	// Signalled returns a place that all the routines of one statement share.
	Signalled() *Signalled
}

// Variables are those in scope at one place in a routine.
type Variables interface {
	// Find returns nil if there is no such variable. Only OLD and NEW are qualifiers.
	Find(qualifier, name string) *Variable
}

// call is one run of a procedure or a trigger, or a series of runs of a function.
type call struct {
	ctx       *sql.Context
	host      Host
	collation sql.CollationID // of strings that declare none
	result    Result
	returned  *Variable // nil unless it is a function's
	memory    memory
	progress

	// What runs again finds its scopes and variables at the same addresses, to which its formulas are bound.
	repeats  bool
	scopes   map[any]*scope              // by the block or the handler
	formulas map[*sqlparser.Expr]Formula // with nil for an expression that cannot have one

	// These are here only so that no step allocates them.
	evaluated Variable
	tested    expr.Literal
	scratch   expr.Env
}

// env returns one in which to convert or test a value.
func (c *call) env(ctx *sql.Context) *expr.Env {
	c.scratch.Reset(ctx)
	return &c.scratch
}

// Call runs a procedure with a value for each parameter, and leaves in args those that the
// parameters end with. It returns its result sets, even with an error, or else the reply to the last statement.
// It calls enter only once the parameters have their values, which MySQL assigns in the caller's sql_mode.
func Call(ctx *sql.Context, host Host, spec *sqlparser.ProcedureSpec, collation sql.CollationID, args []Variable, enter func() (leave func())) (Result, error) {
	ctx, err := descend(ctx, spec.ProcName.Name.String())
	if err != nil {
		return Result{}, err
	}
	c, parameters := &call{ctx: ctx, host: host, collation: collation, memory: memory{host: host}}, &scope{}
	defer c.memory.close()
	if err := c.pass(parameters, spec, args); err != nil {
		return Result{}, err
	}
	defer enter()() // even after a panic, which the session survives
	if err := c.runBody(parameters, spec.Body); err != nil {
		return c.result, cause(err)
	}
	for i, p := range spec.Params {
		args[i] = *parameters.Find("", p.Name)
	}
	return c.result, nil
}

// pass declares a routine's parameters, and gives them their values.
func (c *call) pass(parameters *scope, spec *sqlparser.ProcedureSpec, args []Variable) error {
	parameters.empty()
	for i := range args {
		p := &spec.Params[i]
		v, err := c.declare(parameters, p.Name, &p.Type)
		if err == nil {
			err = c.memory.reserve(c.ctx, parameters)
		}
		if err == nil && p.Direction != sqlparser.ProcedureParamDirection_Out {
			err = v.set(c.ctx, &args[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Assign sets a user variable, if name begins with @, or else one of a routine's, which may be nil.
func Assign(ctx *sql.Context, in Variables, name string, from Variable) error {
	if name, isUsers := strings.CutPrefix(name, "@"); isUsers {
		assignment, err := (&expr.Builder{Ctx: ctx}).AssignVariable(strings.Trim(name, "`"), &expr.Literal{Value: from.Value, T: from.Type})
		if err == nil {
			_, err = assignment.Eval(&expr.Env{Ctx: ctx})
		}
		return err
	}
	return AssignLocal(ctx, in, "", name, from)
}

// AssignLocal sets a routine's variable or, with a qualifier, a column of a trigger's row. A dot
// within name is no qualifier, or `new.a` would get past the check of the trigger's privileges.
func AssignLocal(ctx *sql.Context, in Variables, qualifier, name string, from Variable) error {
	if in != nil {
		if v := in.Find(qualifier, name); v != nil {
			return v.set(ctx, &from)
		}
	}
	return errUndeclared.New("Undeclared variable: %s", name)
}

// Targets has the values of the variables that a statement is about to set.
type Targets map[*Variable]value.Value

// TargetsOf returns those of a SELECT ... INTO. Any other statement sets a routine's variables only once it has ended.
func TargetsOf(statement sqlparser.Statement, in Variables) Targets {
	selects, _ := parse.WithoutHints(statement).(sqlparser.SelectStatement)
	if in == nil || selects == nil || selects.GetInto() == nil {
		return nil
	}
	targets := Targets{}
	for _, name := range selects.GetInto().Variables {
		if v := in.Find("", name.String()); v != nil {
			targets[v] = v.Value
		}
	}
	return targets
}

// Restore comes before the statement runs again.
func (t Targets) Restore() {
	for v, before := range t {
		v.Value = before
	}
}

// NoData raises the condition of a SELECT ... INTO that found no row. Outside a routine it is only a warning.
func NoData(ctx *sql.Context, in Variables) error {
	if in == nil {
		ctx.Warn(errNoData.Num, "%s", errNoData.Message)
		return nil
	}
	return warning{error: errNoData}
}

// execute runs a statement that is none of the procedure's own business.
func (c *call) execute(s *scope, statement sqlparser.Statement) error {
	if !showsWarnings(statement) {
		c.host.ClearWarnings()
	}
	r, err := c.host.Run(c.ctx, statement, s)
	if err == nil || r.Schema != nil && !sqlerr.EndsTransaction(err) {
		err = cmp.Or(c.keep(r), err)
	}
	if err != nil || showsWarnings(statement) {
		return err
	}
	return c.raiseWarning(s)
}

func showsWarnings(statement sqlparser.Statement) bool {
	nested, ok := statement.(*parse.Nested)
	return ok && nested.Inner.KeepsWarnings()
}

// keep adds a statement's reply to the procedure's.
func (c *call) keep(r Result) error {
	if c.result.Schema != nil && r.Schema == nil {
		return nil
	}
	if err := c.memory.replace(c.ctx, c.result.Bytes, r.Bytes); err != nil {
		return unhandled{err}
	}
	if c.result.Schema == nil {
		c.result = r
		return nil
	}
	last := Result{Schema: c.result.Schema, Rows: c.result.Rows}
	r.Earlier = append(append(c.result.Earlier, last), r.Earlier...)
	c.result = r
	if err := c.host.Retain(c.ctx, last); err != nil {
		return unhandled{err}
	}
	return nil
}

// set runs each assignment in turn, as a later one sees those before it.
func (c *call) set(s *scope, set *sqlparser.Set) (err error) {
	c.host.ClearWarnings()
	for _, assignment := range set.Exprs {
		v := s.Find(assignment.Name.Qualifier.Name.String(), assignment.Name.Name.String())
		if v != nil && assignment.Scope == sqlparser.SetScope_None {
			err = c.assign(s, &assignment.Expr, v)
		} else if assignment.Scope == sqlparser.SetScope_User {
			err = c.assignUsers(s, assignment)
		} else {
			err = c.host.Set(c.ctx, assignment, s)
		}
		if err != nil {
			return err
		}
	}
	return c.raiseWarning(s)
}

func (c *call) assignUsers(s *scope, assignment *sqlparser.SetVarExpr) error {
	v, err := c.evaluate(s, &assignment.Expr, Use{})
	if err != nil {
		return err
	}
	c.ctx.GetLastQueryInfo().RowCount.Store(0)
	return Assign(c.ctx, nil, "@"+assignment.Name.Name.Lowered(), Variable{Value: v.take(), Type: v.Type})
}

func (c *call) assign(s *scope, e *sqlparser.Expr, targets ...*Variable) error {
	v, err := c.evaluate(s, e, Use{ToStore: true})
	if err != nil {
		return targets[0].failed(err) // several are assigned only by their DECLARE, and are still NULL
	}
	for i := 0; i < len(targets) && err == nil; i++ {
		err = targets[i].set(c.ctx, v)
	}
	v.take()
	return err
}
