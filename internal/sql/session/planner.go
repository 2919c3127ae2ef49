package session

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// source is a statement to plan, with the values that it is to run with.
type source struct {
	ast      sqlparser.Statement
	key      planKey
	reusable bool // it may well run again, so its plan is worth keeping

	values []any // of its placeholders
	types  []sql.Type
	rows   *parse.Rows         // of an abridged INSERT
	show   *parse.Show         // if ast is its query
	locals procedure.Variables // nil outside a routine
	more   func(*bind.Options) // may be nil
}

// planner turns a statement into a plan that the session may run, from the plan cache if it can.
type planner struct {
	*core
	parser    *parser
	databases *locator
}

// sourceOf returns the source of a request's statement, or of the one that it explains.
func (pl *planner) sourceOf(ctx *sql.Context, req *request, ast sqlparser.Statement) (src source, err error) {
	st := req.statement
	src = source{ast: ast, rows: st.Rows, locals: req.locals, key: pl.planKey(), reusable: ast == st.AST && (st.Reusable() || req.locals != nil)}
	src.key.text, src.key.describe, src.key.collation = st.Text, req.describe, pl.ownCollation(st)
	if st.Text == "" {
		src.key.node = ast
	}
	if show, ok := ast.(*parse.Show); ok {
		src.ast, src.show, src.reusable = show.Query, show, false
	}
	src.values, src.types, err = pl.arguments(ctx, req)
	return src, err
}

func (pl *planner) planKey() planKey {
	return planKey{database: pl.state.GetCurrentDatabase(), settings: pl.vars.Planning, confined: pl.access.ConfinedTo() != ""}
}

// ownCollation returns the collation that a statement was prepared under, if the connection's is another by now.
func (pl *planner) ownCollation(st *parse.Statement) sql.CollationID {
	if st.Collation() == pl.vars.Collation() {
		return sql.Collation_Unspecified
	}
	return st.Collation()
}

// arguments returns the values of a request's placeholders.
func (pl *planner) arguments(ctx *sql.Context, req *request) (values []any, types []sql.Type, err error) {
	n := req.statement.Params
	if !req.describe && len(req.args)+len(req.using) != n {
		return nil, nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: the statement takes %d", n)
	}
	values, types = make([]any, n), make([]sql.Type, n)
	for i := 0; i < n && err == nil; i++ {
		switch {
		case req.describe:
			values[i], types[i] = "0", pl.vars.TextType // a string can stand for anything
		case req.using != nil:
			types[i], values[i], err = ctx.GetUserVariable(ctx, req.using[i])
			types[i] = typeOrNull(types[i])
		default:
			values[i], types[i], err = expr.Argument(ctx, req.args[i])
		}
	}
	if err != nil {
		return nil, nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: %v", err)
	}
	return values, types, nil
}

// plan returns a statement's plan, from the cache if it is there, and the Env to run it in.
// The account has the privileges that it needs.
func (pl *planner) plan(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	var stale *query
	if src.reusable {
		variants, _ := pl.engine.plans.plans.Get(src.key)
		for _, q := range variants {
			params, ok := q.takes(src)
			if !ok {
				continue
			}
			if pl.access.Authorize(ctx, q.Privileges) != nil {
				break // the plan may be out of date, and its error would tell that somebody had run the statement
			}
			holds, err := pl.schemaHolds(ctx, &q.dependence)
			if err != nil {
				return nil, nil, err
			}
			env := &expr.Env{Ctx: ctx, Params: params}
			if holds && (q.Outdated == nil || !q.Outdated(env)) {
				return q, env, nil
			}
			stale = q
			break
		}
	}
	warnings := pl.state.WarningCount()
	q, env, err := pl.makePlan(ctx, src)
	if err == nil && src.reusable && !q.Unshared && pl.state.WarningCount() == warnings { // a cached plan would not warn again
		pl.engine.plans.add(src.key, q, stale, q.bytes(src))
	}
	return q, env, err
}

// schemaHolds reports whether the session's transaction sees the schema that a plan was bound to.
func (pl *planner) schemaHolds(ctx *sql.Context, on *dependence) (bool, error) {
	if on.database == nil {
		return true, nil
	}
	if on.database.Manager().DB().Err() != nil {
		return false, nil
	}
	if version := pl.engine.catalog.Version(); system.Version(on.named.Load()) != version {
		if d, err := pl.engine.catalog.Open(ctx, on.database.Name()); d != on.database || err != nil {
			return false, nil // binding it again will meet any error
		}
		on.named.Store(uint64(version))
	}
	schema, err := on.database.SchemaVersion(ctx)
	return schema == on.schema, err
}

// makePlan binds, optimises and compiles a statement.
func (pl *planner) makePlan(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	q, env, err := pl.bind(ctx, src)
	if err != nil || src.key.describe {
		return q, env, err
	}
	if err := optimize.Statement(env, q.Statement, pl.vars.SkippedPasses...); err != nil {
		return nil, nil, err
	}
	if q.program, err = exec.Compile(q.Statement, nil); err != nil {
		return nil, nil, err
	}
	for _, p := range q.Params {
		if !p.Pinned { // it may be an image, and is another client's business
			p.Sample = nil
		}
	}
	return q, env, nil
}

// bind resolves a statement's names, and checks the privileges that it turns out to need.
func (pl *planner) bind(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	q, env, err := pl.resolve(ctx, src)
	if err == nil {
		err = pl.access.Authorize(ctx, q.Privileges)
	}
	if err != nil {
		return nil, nil, err
	}
	return q, env, nil
}

func (pl *planner) resolve(ctx *sql.Context, src source) (_ *query, _ *expr.Env, err error) {
	pl.engine.counts.planned.Add(1)
	q, env := &query{}, &expr.Env{Ctx: ctx, Params: slices.Clip(src.values)}
	names := &resolver{planner: pl, query: q, show: src.show, presentOnly: src.key.describe && len(src.values) > 0}
	options := bind.Options{Database: src.key.database, Confined: src.key.confined, Rows: src.rows}
	options.Builder = &expr.Builder{Ctx: ctx, Collation: src.key.collation}
	var planning reservation // the account goes on covering the most that it has held until the statement ends
	defer planning.release(ctx)
	options.Hold = func(bytes int64) error { return planning.add(ctx, bytes) }
	for i, v := range src.values {
		options.Params = append(options.Params, &expr.Param{Index: i, T: src.types[i], Null: v == nil || src.key.describe, Sample: v})
	}
	params := slices.Clip(options.Params)
	if src.locals != nil {
		options.Variable = func(qualifier, name string) *expr.Param {
			v, local := src.locals.Find(qualifier, name), localName{strings.ToLower(qualifier), strings.ToLower(name)}
			if v == nil {
				return nil
			}
			if !slices.Contains(q.locals, local) {
				q.locals, env.Params = append(q.locals, local), append(env.Params, v.Value)
				params = append(params, &expr.Param{Index: len(params), T: v.Type, OfRoutine: true, Padding: v.Padding, Null: true, Sample: v.Value})
			}
			return params[len(src.values)+slices.Index(q.locals, local)]
		}
	}
	var starred digest
	options.Star = func(_ *sqlparser.StarExpr, columns []plan.Result) {
		for _, column := range columns {
			starred.addString(column.Name)
		}
	}
	if src.more != nil {
		src.more(&options)
	}
	if q.Statement, err = bind.Statement(ctx, names, src.ast, options); err != nil {
		return nil, nil, err
	}
	q.Params, q.positions = params, positionsOf(src.ast, q.Root, starred)
	if err := names.finish(ctx); err != nil {
		return nil, nil, err
	}
	q.columns, q.fields = describeResults(ctx, q.Results)
	return q, env, nil
}

// positionsOf adds the targets of an INSERT that lists none to what the stars of a statement stand for.
func positionsOf(ast sqlparser.Statement, root plan.Node, starred digest) digest {
	if query, ok := ast.(sqlparser.SelectStatement); ok && query.GetInto() == nil {
		return 0 // its reply has its columns
	} else if insert, ok := ast.(*sqlparser.Insert); ok && len(insert.Columns) == 0 {
		plan.Walk(root, func(n plan.Node) {
			if write, ok := n.(*plan.Write); ok {
				for _, ordinal := range write.Columns {
					starred.addString(write.Targets[0].Table.Schema().Columns[ordinal].Name)
				}
			}
		})
	}
	return starred
}
