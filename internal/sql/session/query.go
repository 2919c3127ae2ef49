package session

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// query is a SELECT or a write that is ready to run. It is immutable, and sessions share it.
type query struct {
	*plan.Statement
	program *exec.Program // nil if it has only been bound
	columns sql.Schema
	fields  []*querypb.Field

	// locals are the variables of a routine that it reads. They are its last parameters.
	locals []localName

	dependence
	rowSources   []*storage.Database // whose rows it reads or writes; more than one is an error
	readsCatalog bool                // it names a table of information_schema or mysql
}

type localName struct{ qualifier, name string }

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

// sourceOf returns the source of a request's statement, or of the one that it explains.
func (s *Session) sourceOf(ctx *sql.Context, req *request, ast sqlparser.Statement) (src source, err error) {
	st := req.statement
	src = source{ast: ast, rows: st.Rows, locals: req.locals, key: s.planKey(), reusable: ast == st.AST && (st.Reusable() || req.locals != nil)}
	src.key.text, src.key.describe = st.Text, req.describe
	if st.Text == "" {
		src.key.node = ast
	}
	if show, ok := ast.(*parse.Show); ok {
		src.ast, src.show, src.reusable = show.Query, show, false
	}
	src.values, src.types, err = s.arguments(ctx, req)
	return src, err
}

func (s *Session) planKey() planKey {
	return planKey{database: s.GetCurrentDatabase(), settings: s.vars.Planning, confined: s.access.ConfinedTo() != ""}
}

// arguments returns the values of a request's placeholders.
func (s *Session) arguments(ctx *sql.Context, req *request) (values []any, types []sql.Type, err error) {
	n := req.statement.Params
	if !req.describe && len(req.args)+len(req.using) != n {
		return nil, nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: the statement takes %d", n)
	}
	values, types = make([]any, n), make([]sql.Type, n)
	for i := 0; i < n && err == nil; i++ {
		switch {
		case req.describe:
			values[i], types[i] = "0", s.vars.TextType // a string can stand for anything
		case req.using != nil:
			types[i], values[i], err = s.GetUserVariable(ctx, req.using[i])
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
func (s *Session) plan(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	var stale *query
	if src.reusable {
		variants, _ := s.engine.plans.plans.Get(src.key)
		for _, q := range variants {
			params, ok := q.takes(src)
			if !ok {
				continue
			}
			if s.access.Authorize(ctx, q.Privileges) != nil {
				break // the plan may be out of date, and its error would tell that somebody had run the statement
			}
			holds, err := s.schemaHolds(ctx, &q.dependence)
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
	warnings := s.WarningCount()
	q, env, err := s.makePlan(ctx, src)
	if err == nil && src.reusable && !q.Unshared && s.WarningCount() == warnings { // a cached plan would not warn again
		s.engine.plans.add(src.key, q, stale, q.bytes(src))
	}
	return q, env, err
}

// takes returns the values of all the plan's parameters, if it was made for such values.
func (q *query) takes(src source) (params []any, ok bool) {
	params = slices.Clip(src.values)
	for i, p := range q.Params {
		var t sql.Type
		if i < len(src.types) {
			t = src.types[i]
		} else {
			local := q.locals[i-len(src.types)]
			v := src.locals.Find(local.qualifier, local.name)
			if v == nil {
				return nil, false
			}
			params, t = append(params, v.Value), v.Type
		}
		if !expr.SameType(t, p.T) || params[i] == nil && !p.Null || p.Pinned && !reflect.DeepEqual(params[i], p.Sample) {
			return nil, false
		}
	}
	return params, true
}

// bytes estimates the memory that a plan keeps alive.
func (q *query) bytes(src source) int64 {
	const ofAny, perColumn, perParam, perTextByte = 2 << 10, 200, 400, 24
	bytes := int64(ofAny + perColumn*q.Columns + perTextByte*len(src.key.text))
	for _, p := range q.Params {
		bytes += perParam + expr.ValueBytes(p.Sample)
	}
	// The text says nothing of the views that it names, or of the conditions that the optimiser has copied.
	bytes += expressionBytes(q.Root)
	if src.key.node != nil {
		bytes += syntaxBytes(src.ast)
	}
	return bytes
}

const bytesPerNode = 160

func expressionBytes(root plan.Node) (bytes int64) {
	plan.Walk(root, func(n plan.Node) {
		for _, e := range n.Exprs() {
			expr.Walk(*e, func(e expr.Expr) bool {
				bytes += bytesPerNode
				if literal, ok := e.(*expr.Literal); ok {
					bytes += expr.ValueBytes(literal.Value)
				}
				return true
			})
		}
	})
	return bytes
}

// syntaxBytes is for the part of a routine's tree that a plan's key keeps alive.
func syntaxBytes(ast sqlparser.Statement) (bytes int64) {
	parse.Inspect(ast, func(node any) {
		bytes += bytesPerNode
		if literal, ok := node.(sqlparser.SQLVal); ok {
			bytes += int64(len(literal.Val))
		}
	})
	return bytes
}

// makePlan binds, optimises and compiles a statement.
func (s *Session) makePlan(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	q, env, err := s.bind(ctx, src)
	if err != nil || src.key.describe {
		return q, env, err
	}
	if err := optimize.Statement(env, q.Statement, s.vars.SkippedPasses...); err != nil {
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
func (s *Session) bind(ctx *sql.Context, src source) (*query, *expr.Env, error) {
	q, env, err := s.resolve(ctx, src)
	if err == nil {
		err = s.access.Authorize(ctx, q.Privileges)
	}
	if err != nil {
		return nil, nil, err
	}
	return q, env, nil
}

func (s *Session) resolve(ctx *sql.Context, src source) (_ *query, _ *expr.Env, err error) {
	s.engine.planned.Add(1)
	q, env := &query{}, &expr.Env{Ctx: ctx, Params: slices.Clip(src.values)}
	names := &resolver{session: s, query: q, show: src.show, presentOnly: src.key.describe && len(src.values) > 0}
	options := bind.Options{Database: src.key.database, Confined: src.key.confined, Rows: src.rows}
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
				params = append(params, &expr.Param{Index: len(params), T: v.Type, Null: true, Sample: v.Value})
			}
			return params[len(src.values)+slices.Index(q.locals, local)]
		}
	}
	if src.more != nil {
		src.more(&options)
	}
	if q.Statement, err = bind.Statement(ctx, names, src.ast, options); err != nil {
		return nil, nil, err
	}
	q.Params = params
	if err := names.finish(ctx); err != nil {
		return nil, nil, err
	}
	q.columns, q.fields = describeResults(ctx, q.Results)
	return q, env, nil
}

// execute runs a plan, and calls yield for each row of its result.
func (s *Session) execute(q *query, env *expr.Env, yield func() error) error {
	if err := s.enter(q, env); err != nil {
		return err
	}
	err := q.program.Run(env, yield)
	if len(q.rowSources) > 0 { // or SHOW STATUS would count the rows that it lists
		s.meter.work.RowsExamined += env.Examined
	}
	return err
}

// enter makes the database whose rows a plan uses the transaction's main one.
func (s *Session) enter(q *query, env *expr.Env) error {
	s.run.executing = true
	for _, d := range q.rowSources {
		if _, err := s.txnOn(d, true); err != nil {
			return err
		}
	}
	s.run.readsCatalog = s.run.readsCatalog || q.readsCatalog
	return nil
}

var errEnoughRows = errors.New("the client wants no more rows")

// runQuery plans a SELECT or a write, and runs it to its end.
func (s *Session) runQuery(ctx *sql.Context, req *request, out *output) error {
	src, err := s.sourceOf(ctx, req, req.statement.AST)
	if err != nil {
		return err
	}
	q, env, err := s.plan(ctx, src)
	if err != nil {
		return err
	}
	selects, _ := src.ast.(sqlparser.SelectStatement)
	if selects != nil && selects.GetInto() != nil {
		return s.selectInto(q, env, selects.GetInto(), req, out)
	}
	out.begin(q.columns, q.fields)
	if req.describe {
		return nil
	}
	if s.vars.SafeUpdates && isUnsafeUpdate(src.ast, q.Statement) {
		return sqlerr.UnsafeUpdate.New("You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column")
	}
	if _, loads := src.ast.(*sqlparser.Load); loads {
		s.run.irreversible = true // the client sends its file only once
	}
	rows, most := int64(0), int64(math.MaxInt64)
	if s.vars.SelectLimit < math.MaxInt32 && s.run.procedures.depth == 0 && takesSelectLimit(src.ast) {
		most = s.vars.SelectLimit
	}
	err = s.execute(q, env, func() error {
		if rows == most {
			return errEnoughRows
		}
		rows++
		return out.addResults(env, q.Results)
	})
	switch {
	case err != nil && err != errEnoughRows:
		return err
	case q.CountsFoundRows != nil:
		s.noteRows(-1, int64(env.FoundRows))
	case selects != nil:
		s.noteRows(-1, rows)
	case len(q.Results) == 0:
		out.addOK(env.OK)
	}
	return nil
}

// noteRows sets ROW_COUNT() and FOUND_ROWS().
func (s *Session) noteRows(changed, found int64) {
	info := s.GetLastQueryInfo()
	info.RowCount.Store(changed)
	info.FoundRows.Store(found)
}

// takesSelectLimit reports whether @@sql_select_limit applies to a client's statement.
func takesSelectLimit(ast sqlparser.Statement) bool {
	switch query := ast.(type) {
	case *sqlparser.Select:
		return query.Limit == nil
	case *sqlparser.SetOp:
		return query.Limit == nil
	}
	return false
}

// isUnsafeUpdate is for @@sql_safe_updates: an UPDATE or a DELETE needs a LIMIT, or a WHERE that an index serves.
func isUnsafeUpdate(ast sqlparser.Statement, st *plan.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.Update:
		return ast.Limit == nil && (ast.Where == nil || !optimize.UsesKey(st))
	case *sqlparser.Delete:
		return ast.Limit == nil && (ast.Where == nil || !optimize.UsesKey(st))
	}
	return false
}

// selectInto stores the one row of a query in variables.
func (s *Session) selectInto(q *query, env *expr.Env, into *sqlparser.Into, req *request, out *output) error {
	out.begin(nil, nil)
	switch {
	case into.Outfile != "" || into.Dumpfile != "":
		return errNoFiles
	case len(into.Variables) != len(q.Results):
		return sql.ErrColumnNumberDoesNotMatch.New()
	case req.describe:
		return nil
	}
	var row sql.Row
	err := s.execute(q, env, func() error {
		if row != nil {
			return sql.ErrMoreThanOneRow.New()
		}
		row = resultRow(env, q.Results)
		return nil
	})
	if err != nil {
		return err
	}
	if row == nil {
		s.noteRows(0, 0)
		return procedure.NoData(env.Ctx, req.locals)
	}
	for i, name := range into.Variables {
		if err := procedure.Assign(env.Ctx, req.locals, name.String(), row[i], q.columns[i].Type); err != nil {
			return err
		}
	}
	s.noteRows(1, 1)
	out.addOK(okResult(1))
	return nil
}

// evaluate returns the value of an expression outside any query, as in SET or IF. In a routine,
// its address in the syntax tree is the key of its plan. If it is to be stored, then in strict
// mode a bad value is an error.
func (s *Session) evaluate(ctx *sql.Context, req *request, e *sqlparser.Expr, toStore bool) (v any, t sql.Type, err error) {
	src := source{key: s.planKey(), locals: req.locals, reusable: req.locals != nil}
	// With an INTO, a quotient keeps its hidden places.
	src.ast = &sqlparser.Select{Into: &sqlparser.Into{}, SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: *e, InputExpression: "value"}}}
	src.key.node = e
	if req.statement != nil {
		if src.values, src.types, err = s.arguments(ctx, req); err != nil {
			return nil, nil, err
		}
	}
	s.run.executing = false
	q, env, err := s.plan(ctx, src)
	if err != nil {
		return nil, nil, err
	}
	err = s.execute(q, env, func() error {
		v = env.Columns[q.Results[0].Value.ID]
		return nil
	})
	if err == nil && toStore {
		err = expr.StrictError(env)
	}
	return v, q.Results[0].Value.T, err
}

var errNoFiles = sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead")

// go-mysql-server allocates whatever the counts in a geometry's bytes say, so 13
// bytes can end the process, and there are too many ways to make it convert bytes
// for each to be guarded. Only an account that is trusted anyway may make geometries.
var errSpatial = sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for spatial types and functions")
