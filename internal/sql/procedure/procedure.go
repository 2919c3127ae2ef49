// Package procedure runs the bodies of stored procedures and triggers: their variables, control flow,
// cursors and handlers. Every other statement, and every expression, it hands back to its caller.
//
// go-mysql-server has an interpreter, but that ignores the types of variables, overlooks
// them in many clauses, and runs only the first statement of a handler.
package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Result is the reply to a statement.
type Result struct {
	Schema sql.Schema
	Rows   []sql.Row
}

func plainOK() Result { return Result{types.OkResultSchema, []sql.Row{{types.NewOkResult(0)}}} }

func (r Result) hasRows() bool { return !types.IsOkResultSchema(r.Schema) }

// Runner runs one statement, which it may modify.
type Runner func(*sql.Context, sqlparser.Statement) (Result, error)

// call is one run of a procedure.
type call struct {
	ctx       *sql.Context
	runner    Runner
	collation sql.CollationID // of strings that declare none
	result    Result
}

// Call runs a procedure, and returns its last result set, or else the reply to its last statement.
// The arguments are evaluated on row.
func Call(ctx *sql.Context, n *plan.Call, row sql.Row, runner Runner) (Result, error) {
	if n.AsOf() != nil {
		return Result{}, sqlerr.Unsupported.New("CALL ... AS OF is not supported")
	}
	spec := mend.Definition(n.Procedure)
	c := &call{ctx, runner, plan.GetDatabaseCollation(ctx, n.Database()), plainOK()}
	parameters := newScope(nil)
	for i, p := range spec.Params {
		v, err := c.declare(parameters, p.Name, p.Type)
		if err == nil {
			err = c.pass(v, p.Direction, n.Params[i], row)
		}
		if err != nil {
			return Result{}, err
		}
	}
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(n.Database().Name())
	if err := c.run(parameters, spec.Body); err != nil {
		return Result{}, cause(err)
	}
	for i, p := range spec.Params {
		if p.Direction != sqlparser.ProcedureParamDirection_In {
			if err := c.passBack(parameters.variable(p.Name), n.Params[i]); err != nil {
				return Result{}, err
			}
		}
	}
	return c.result, nil
}

func (c *call) pass(to *variable, direction sqlparser.ProcedureParamDirection, argument sql.Expression, row sql.Row) error {
	switch argument.(type) {
	case reference, *expression.UserVar:
	default:
		if direction != sqlparser.ProcedureParamDirection_In {
			return errNotVariable.New("The argument for OUT or INOUT parameter %s is not a variable", to.name)
		}
	}
	if direction == sqlparser.ProcedureParamDirection_Out {
		return nil
	}
	v, err := argument.Eval(c.ctx, row)
	if err != nil {
		return err
	}
	return to.set(c.ctx, v, argument.Type(c.ctx))
}

func (c *call) passBack(from *variable, argument sql.Expression) error {
	if to, ok := argument.(reference); ok {
		return to.variable.set(c.ctx, from.value, from.t)
	}
	return c.ctx.SetUserVariable(c.ctx, argument.(*expression.UserVar).Name, from.value, from.t)
}

// query runs a statement with the variables in scope.
func (c *call) query(s *scope, statement sqlparser.Statement) (Result, error) {
	return c.runner(c.ctx, s.bind(statement))
}

func (c *call) evaluate(s *scope, e sqlparser.Expr) (any, sql.Type, error) {
	r, err := c.query(s, &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: e}}})
	if err != nil {
		return nil, nil, err
	}
	return r.Rows[0][0], r.Schema[0].Type, nil
}

// execute runs a statement that is none of the procedure's own business.
func (c *call) execute(s *scope, statement sqlparser.Statement) error {
	earlier := c.ctx.WarningCount()
	r, err := c.query(s, statement)
	if len(r.Schema) == 0 { // such as COMMIT's
		r = plainOK()
	}
	if err == nil && (r.hasRows() || !c.result.hasRows()) {
		c.result = r
	}
	if err == nil && c.ctx.WarningCount() > earlier && s.hasHandlers() {
		latest := c.ctx.Warnings()[0]
		return warning{error: sqlerr.Code{Number: latest.Code, State: warningClass + "000"}.New("%s", latest.Message), given: true}
	}
	return err
}

// set runs each assignment in turn, as a later one sees those before it.
func (c *call) set(s *scope, set *sqlparser.Set) error {
	for _, assignment := range set.Exprs {
		var err error
		if v := s.named(assignment.Name); v != nil && assignment.Scope == sqlparser.SetScope_None {
			err = c.assign(s, assignment.Expr, v)
		} else {
			_, err = c.query(s, &sqlparser.Set{Exprs: sqlparser.SetVarExprs{assignment}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *call) assign(s *scope, e sqlparser.Expr, targets ...*variable) error {
	earlier := int(c.ctx.WarningCount())
	v, t, err := c.evaluate(s, e)
	if err == nil && int(c.ctx.WarningCount()) > earlier {
		err = mend.StrictError(c.ctx, earlier)
	}
	for i := 0; i < len(targets) && err == nil; i++ {
		err = targets[i].set(c.ctx, v, t)
	}
	return err
}

// selectInto is given the query without its INTO.
func (c *call) selectInto(s *scope, query sqlparser.Statement, into *sqlparser.Into) error {
	names := make([]string, len(into.Variables))
	for i, name := range into.Variables {
		names[i] = name.String()
	}
	switch r, err := c.query(s, query); {
	case err != nil:
		return err
	case len(r.Schema) != len(names):
		return sql.ErrColumnNumberDoesNotMatch.New()
	case len(r.Rows) > 1:
		return sql.ErrMoreThanOneRow.New()
	case len(r.Rows) == 0:
		return warning{error: errNoData}
	default:
		return c.store(s, names, r.Schema, r.Rows[0])
	}
}

func (c *call) store(s *scope, names []string, schema sql.Schema, row sql.Row) (err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		if name, isUsers := strings.CutPrefix(names[i], "@"); isUsers {
			err = c.ctx.SetUserVariable(c.ctx, name, row[i], schema[i].Type)
		} else if v := s.variable(name); v != nil {
			err = v.set(c.ctx, row[i], schema[i].Type)
		} else {
			err = errUndeclared.New("Undeclared variable: %s", name)
		}
	}
	return err
}
