package planner

import (
	"unique"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
)

// Formula is the plan of an expression with no subquery, bound to the variables of one call of a routine.
// It does not check the schema or the privileges again.
type Formula struct {
	query     *Query
	value     expr.Expr
	variables []*procedure.Variable // one for each parameter
	vars      *variable.Set
	settings  unique.Handle[string]
	env       expr.Env
}

// Formula takes what PlanExpression has just returned. It returns nil if that cannot be a Formula.
func (pl *Planner) Formula(q *Query, in procedure.Variables) *Formula {
	project, _ := q.Root.(*plan.Project)
	if project == nil || !q.cached || len(project.Computed) != 1 || project.Computed[0].ID != q.Results[0].Value.ID {
		return nil
	}
	nodes := 0
	plan.Walk(project, func(plan.Node) { nodes++ })
	if nodes != 2 { // the other is its one row
		return nil
	}
	f := &Formula{query: q, value: project.Computed[0].Value, vars: pl.Vars, settings: pl.Vars.Planning}
	for _, local := range q.locals {
		f.variables = append(f.variables, in.Find(local.qualifier, local.name))
	}
	f.env.Params = make([]value.Value, len(f.variables))
	return f
}

// IsPure reports whether its value follows from variables and from the text of functions, so that it needs no rows and no time.
func (f *Formula) IsPure() bool { return f.query.effects == 0 && expr.IsOfVariables(f.value) }

// CallsFunctions reports whether it depends on a schema.
func (f *Formula) CallsFunctions() bool { return f.query.database != nil }

// Holds reports whether the plan is right for the values and the settings that there are now.
func (f *Formula) Holds(ctx *sql.Context) bool {
	for i, v := range f.variables {
		if !f.query.Params[i].Admits(v.Value) {
			return false
		}
	}
	return f.settings == f.vars.Planning && f.query.suitsVariables(ctx)
}

// Evaluate follows Holds. In strict mode, it fails on a bad value if the result is to be stored.
func (f *Formula) Evaluate(ctx *sql.Context, toStore bool) (value.Value, error) {
	env := &f.env
	env.Ctx = ctx
	for i, v := range f.variables {
		env.Params[i] = v.Value
	}
	result, err := f.value.Eval(env)
	if err == nil && toStore {
		err = expr.StrictError(env)
	}
	clear(env.Params)
	env.Reset(nil)
	return result, err
}
