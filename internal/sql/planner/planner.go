// Package planner takes a session's statements from their text to a plan that the session may run, through the
// node's caches of syntax trees and of plans. Packages parse, bind, optimize and exec do the steps. It knows nothing of transactions.
//
// Invariant: a plan confers no privilege. Each one that is returned to be run has been checked against the session's account.
package planner

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/tenant/system"
)

// source is a statement to plan, with the values that it is to run with.
type source struct {
	ast      sqlparser.Statement // nil for an expression, until its plan has to be made
	key      planKey
	reusable bool // it may well run again, so its plan is worth keeping
	stored   bool // it is part of a view or a trigger that is being made
	prepared bool // see parse.Statement.IsPrepared

	values       []value.Value // of its placeholders
	types        []sql.Type
	valueFor     sql.Type            // see bind.Options
	placeholders []expr.Placeholder  // nil, until a prepared statement has been bound once
	rows         *parse.Rows         // of an abridged INSERT
	show         *parse.Show         // if ast is its query
	locals       procedure.Variables // nil outside a routine
}

// Input is a statement with what it is given.
type Input struct {
	Statement *parse.Statement
	Args      []sqltypes.Value
	Using     []string            // the variables of an EXECUTE, in place of Args
	Locals    procedure.Variables // of the routine that it is part of, or nil
	Describe  bool                // it is only to be bound, for the names and types of its columns

	// ValueFor is the type of the procedure's parameter that an expression of a prepared CALL is for, and otherwise nil.
	ValueFor sql.Type
	// Wanted has the type of each placeholder's context, or nil, once the statement or a part of it has been described.
	Wanted []sql.Type
}

// Databases finds a database for the running statement.
type Databases interface {
	// Open may return a stand-in for one on another node.
	Open(ctx *sql.Context, name string) (*storage.Database, error)
	// OpenHere returns a *base.Elsewhere instead, and has no effect on the statement.
	OpenHere(ctx *sql.Context, name string) (*storage.Database, error)
	// OpenPast returns it as it was at the time after AS OF, and what privileges on it are checked against.
	OpenPast(ctx *sql.Context, d *storage.Database, asOf any) (*storage.Database, *plan.Past, error)
	// InPast reports whether Open returns databases as they once were. Their plans are nobody else's.
	InPast() bool
	// OnReplica reports whether Open returns replicas, of the databases that have any.
	OnReplica() bool
}

// Planner is one session's.
type Planner struct {
	*Parser
	Databases Databases
	Session   *sql.BaseSession
	Access    *privilege.Checker
	// AsOf is the time at which queries read, while a view that is read in the past calls a function. Otherwise it is nil.
	AsOf any
}

// Plan returns the plan of a SELECT or a write, from the cache if it is there, and the Env to run it in.
// Unless it is negative, selectLimit is the LIMIT of a query that has none.
func (pl *Planner) Plan(ctx *sql.Context, in *Input, ast sqlparser.Statement, selectLimit int64) (*Query, *expr.Env, error) {
	src, err := pl.sourceOf(ctx, in, ast)
	if err != nil {
		return nil, nil, err
	}
	if 0 <= selectLimit && selectLimit < math.MaxInt32 {
		if limited := withSelectLimit(src.ast, selectLimit); limited != nil {
			src.ast, src.key.limited, src.key.limit = limited, true, int32(selectLimit)
		}
	}
	return pl.planFor(ctx, in, src)
}

// PlanExpression is Plan for an expression outside any query, as in SET or IF. The input may have no statement.
// In a routine or a CALL, the expression's address in the syntax tree is the key of its plan.
func (pl *Planner) PlanExpression(ctx *sql.Context, in *Input, e *sqlparser.Expr) (_ *Query, _ *expr.Env, err error) {
	src := source{key: pl.planKey(), locals: in.Locals, reusable: in.Locals != nil}
	src.key.node = e
	if in.Statement != nil {
		src.reusable = src.reusable || in.Statement.Is(parse.Calls) && in.Statement.Reusable()
		if err = pl.take(ctx, in, &src); err != nil {
			return nil, nil, err
		}
		src.valueFor = in.ValueFor
		if src.valueFor == nil { // a user variable leaves each value as it was sent
			src.valueFor = pl.Vars.TextType
		}
		src.key.valueFor = src.valueFor.Type()
	}
	return pl.planFor(ctx, in, src)
}

// PlanUnshared is Plan for a caller that will change the plan, as EXPLAIN does.
func (pl *Planner) PlanUnshared(ctx *sql.Context, in *Input, ast sqlparser.Statement) (*Query, *expr.Env, error) {
	src, err := pl.sourceOf(ctx, in, ast)
	if err != nil {
		return nil, nil, err
	}
	return pl.makePlan(ctx, src)
}

// Bind only resolves the names in a part of a definition. Its privileges are the caller's to check.
func (pl *Planner) Bind(ctx *sql.Context, in *Input, ast sqlparser.Statement, options bind.Options, locals procedure.Variables) (*plan.Statement, error) {
	src, err := pl.sourceOf(ctx, in, ast)
	if err != nil {
		return nil, err
	}
	src.key.database = options.Database
	if options.Confined {
		src.key.confined, src.stored, src.locals = true, true, locals
	}
	q, _, err := pl.resolve(ctx, src)
	if err != nil {
		return nil, err
	}
	return q.Statement, nil
}

// sourceOf returns the source of a request's statement, or of the one that it explains.
func (pl *Planner) sourceOf(ctx *sql.Context, in *Input, ast sqlparser.Statement) (src source, err error) {
	st := in.Statement
	src = source{ast: ast, rows: st.Rows, locals: in.Locals, key: pl.planKey(), reusable: ast == st.AST && (st.Reusable() || in.Locals != nil)}
	src.key.text = st.Text
	if st.Text == "" {
		src.key.node = ast
	}
	if show, ok := ast.(*parse.Show); ok {
		src.ast, src.show, src.reusable = show.Query, show, false
	} else if do, ok := ast.(*parse.Do); ok {
		src.ast = do.Query
	}
	err = pl.take(ctx, in, &src)
	return src, err
}

// take gives a source the arguments of the statement that it is part of, and all else of that statement that shapes a plan.
func (pl *Planner) take(ctx *sql.Context, in *Input, src *source) (err error) {
	src.key.parsed, src.key.collation, src.key.describe = in.Statement.Options(), in.Statement.Collation(), in.Describe
	src.prepared = in.Statement.IsPrepared()
	src.values, src.types, err = pl.Arguments(ctx, in)
	return err
}

func (pl *Planner) planKey() planKey {
	return planKey{database: pl.Session.GetCurrentDatabase(), settings: pl.Vars.Planning, confined: pl.Access.ConfinedTo() != "", onReplica: pl.Databases.OnReplica()}
}

// Arguments returns the values of a request's placeholders.
func (pl *Planner) Arguments(ctx *sql.Context, in *Input) (values []value.Value, types []sql.Type, err error) {
	n := in.Statement.Params
	if !in.Describe && len(in.Args)+len(in.Using) != n {
		return nil, nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: the statement takes %d", n)
	}
	values, types = make([]value.Value, n), make([]sql.Type, n)
	build := expr.Builder{Ctx: ctx}
	if st := in.Statement; st.IsPrepared() && st.Collation().CharacterSet() == pl.Vars.Collation().CharacterSet() { // or their bytes would change
		build.Collation = st.Collation()
	}
	for i := 0; i < n && err == nil; i++ {
		switch {
		case in.Describe:
			values[i], types[i] = value.Text("0"), pl.Vars.TextType // a string can stand for anything
		case in.Using != nil:
			var boxed any
			types[i], boxed, err = ctx.GetUserVariable(ctx, in.Using[i])
			values[i], types[i] = row.Unbox(boxed), build.ForPlaceholder(typeOrNull(types[i]))
		default:
			values[i], types[i], err = build.Argument(in.Args[i])
		}
	}
	if err != nil {
		return nil, nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: %v", err)
	}
	return values, types, nil
}

// planFor is plan. It also tells an input that is being described what its placeholders are.
func (pl *Planner) planFor(ctx *sql.Context, in *Input, src source) (*Query, *expr.Env, error) {
	q, env, err := pl.plan(ctx, src)
	if err == nil && in.Describe {
		if in.Wanted == nil && in.Statement.Params > 0 {
			in.Wanted = make([]sql.Type, in.Statement.Params)
		}
		for i, p := range q.Params {
			if p.Placeholder != nil && p.Placeholder.T != nil {
				in.Wanted[i] = p.Placeholder.T
			}
		}
	}
	return q, env, err
}

func (pl *Planner) plan(ctx *sql.Context, src source) (*Query, *expr.Env, error) {
	var stale *Query
	src.reusable = src.reusable && !pl.Databases.InPast() && pl.AsOf == nil
	if src.reusable {
		for _, q := range pl.variants(src.key) {
			params, ok := q.takes(ctx, src)
			if !ok {
				continue
			}
			if pl.Access.Authorize(ctx, q.Privileges) != nil {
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
	if e, ok := src.key.node.(*sqlparser.Expr); ok { // with an INTO, a quotient keeps its hidden places
		src.ast = &sqlparser.Select{Into: &sqlparser.Into{}, SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: *e, InputExpression: "value"}}}
	}
	warnings := pl.Session.WarningCount()
	q, env, err := pl.makePlan(ctx, src)
	if err == nil && src.reusable && !q.Unshared && pl.Session.WarningCount() == warnings { // a cached plan would not warn again
		pl.keep(src.key, q, stale, q.bytes(src))
	}
	return q, env, err
}

// schemaHolds reports whether the session's transaction sees the schema that a plan was bound to, and no table has been analysed since.
func (pl *Planner) schemaHolds(ctx *sql.Context, on *dependence) (bool, error) {
	if on.database == nil {
		return true, nil
	}
	if on.database.Err() != nil || on.database.Analyses() != on.analyses {
		return false, nil
	}
	// Replicas come and go with no change of the version.
	if version := pl.Cache.catalog.Version(); system.Version(on.named.Load()) != version || pl.Databases.OnReplica() {
		if d, err := pl.Databases.OpenHere(ctx, on.database.Name()); d != on.database || err != nil {
			return false, nil // binding it again will meet any error
		}
		on.named.Store(uint64(version))
	}
	schema, err := on.database.SchemaVersion(ctx)
	return schema == on.schema, err
}

// makePlan binds, optimises and compiles a statement.
func (pl *Planner) makePlan(ctx *sql.Context, src source) (*Query, *expr.Env, error) {
	q, env, err := pl.bind(ctx, src)
	if err != nil || src.key.describe {
		return q, env, err
	}
	if err := optimize.Statement(env, q.Statement, pl.Vars.SkippedPasses...); err != nil {
		return nil, nil, err
	}
	q.PlainWrite = !q.CallsFunctions() && optimize.IsPlainWrite(q.Statement)
	if q.Program, err = exec.Compile(q.Statement, nil); err != nil {
		return nil, nil, err
	}
	for _, p := range q.Params {
		if !p.Pinned { // it may be an image, and is another client's business
			p.Sample = value.Null
		}
	}
	return q, env, nil
}

// bind resolves a statement's names, and checks the privileges that it turns out to need.
func (pl *Planner) bind(ctx *sql.Context, src source) (*Query, *expr.Env, error) {
	q, env, err := pl.resolve(ctx, src)
	if err == nil {
		err = pl.Access.Authorize(ctx, q.Privileges)
	}
	if err != nil {
		return nil, nil, err
	}
	return q, env, nil
}

func (pl *Planner) resolve(ctx *sql.Context, src source) (_ *Query, _ *expr.Env, err error) {
	pl.Cache.Planned.Add(1)
	q, env := &Query{}, &expr.Env{Ctx: ctx}
	names := &resolver{planner: pl, query: q, show: src.show, ofStoredCode: src.stored, presentOnly: src.key.describe && len(src.values) > 0}
	options := bind.Options{Database: src.key.database, Confined: src.key.confined, Rows: src.rows, AsOf: pl.AsOf}
	options.Builder = &expr.Builder{Ctx: ctx, Collation: src.key.collation}
	planning := pl.Memory.Reserve() // the account goes on covering the most that it has held until the statement ends
	defer planning.Release()
	options.Hold = func(bytes int64) error { return planning.Add(ctx, bytes) }
	options.Params, options.ValueFor = src.params(), src.valueFor
	params := slices.Clip(options.Params)
	if src.locals != nil {
		options.Variable = func(qualifier, name string) *expr.Param {
			v, local := src.locals.Find(qualifier, name), localName{strings.ToLower(qualifier), strings.ToLower(name)}
			if v == nil {
				return nil
			}
			if !slices.Contains(q.locals, local) {
				q.locals = append(q.locals, local)
				params = append(params, &expr.Param{Index: len(params), T: v.Type, OfRoutine: true, Padding: v.Padding, Null: true, Sample: v.Value})
			}
			return params[len(src.values)+slices.Index(q.locals, local)]
		}
	}
	var starred output.Digest
	options.Star = func(_ *sqlparser.StarExpr, columns []plan.Result) {
		for _, column := range columns {
			starred.AddString(column.Name)
		}
	}
	if q.Statement, err = bind.Statement(ctx, names, src.ast, options); err != nil {
		return nil, nil, err
	} else if expr.Overrule(src.placeholders) {
		return pl.resolve(ctx, src)
	}
	for _, p := range params {
		env.Params = append(env.Params, p.Sample)
	}
	q.Params, q.Positions = params, positionsOf(src.ast, q.Root, starred)
	if names.functions != nil {
		q.survey()
	}
	if err := names.finish(ctx); err != nil {
		return nil, nil, err
	}
	q.Schema, q.Fields = describeResults(ctx, q.Results)
	return q, env, nil
}

// params returns a Param for each of the values.
func (src *source) params() (all []*expr.Param) {
	if src.prepared && src.placeholders == nil {
		src.placeholders = make([]expr.Placeholder, len(src.values))
	}
	for i, v := range src.values {
		all = append(all, &expr.Param{Index: i, T: src.types[i], Null: v.IsNull() || src.key.describe, Sample: v})
		if src.prepared {
			all[i].Placeholder = &src.placeholders[i]
		}
	}
	return all
}

// positionsOf adds the targets of an INSERT that lists none to what the stars of a statement stand for.
func positionsOf(ast sqlparser.Statement, root plan.Node, starred output.Digest) output.Digest {
	if query, ok := ast.(sqlparser.SelectStatement); ok && query.GetInto() == nil {
		return 0 // its reply has its columns
	} else if insert, ok := ast.(*sqlparser.Insert); ok && len(insert.Columns) == 0 {
		plan.Walk(root, func(n plan.Node) {
			if write, ok := n.(*plan.Write); ok {
				for _, ordinal := range write.Columns {
					starred.AddString(write.Targets[0].Table.Schema().Columns[ordinal].Name)
				}
			}
		})
	}
	return starred
}

// describeResults returns the columns of a plan's result, or nil for a mere OK.
func describeResults(ctx *sql.Context, results []plan.Result) (schema sql.Schema, fields []*querypb.Field) {
	for _, result := range results {
		schema = append(schema, &sql.Column{Name: result.Name, Type: result.Value.T, Nullable: result.Value.Null, Source: result.Alias})
		fields = append(fields, describe.Field(ctx, result))
	}
	return schema, fields
}

// withSelectLimit returns a copy of a client's query that has @@sql_select_limit as its LIMIT, or nil if that does not apply.
func withSelectLimit(ast sqlparser.Statement, most int64) sqlparser.SelectStatement {
	limit := &sqlparser.Limit{Rowcount: sqlparser.NewIntVal(strconv.AppendInt(nil, most, 10))}
	switch query := ast.(type) {
	case *sqlparser.Select:
		if query.Limit == nil && query.GetInto() == nil {
			limited := *query
			limited.Limit = limit
			return &limited
		}
	case *sqlparser.SetOp:
		if query.Limit == nil && query.GetInto() == nil {
			limited := *query
			limited.Limit = limit
			return &limited
		}
	}
	return nil
}

func typeOrNull(t sql.Type) sql.Type {
	if t == nil {
		return types.Null
	}
	return t
}
