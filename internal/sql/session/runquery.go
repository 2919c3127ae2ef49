package session

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/explain"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// queryRunner runs the statements that have a plan, and the few others that return rows.
type queryRunner struct {
	*core
	meter     *statementMeter
	tx        *txnManager
	databases *locator
	planner   *planner
}

// planFor plans a SELECT or a write.
func (r *queryRunner) planFor(ctx *sql.Context, req *request) (*query, *expr.Env, error) {
	src, err := r.planner.sourceOf(ctx, req, req.statement.AST)
	if err != nil {
		return nil, nil, err
	}
	if most := r.vars.SelectLimit; 0 <= most && most < math.MaxInt32 && r.run.depth == 0 {
		if limited := withSelectLimit(src.ast, most); limited != nil {
			src.ast, src.key.limited, src.key.limit = limited, true, int32(most)
		}
	}
	q, env, err := r.planner.plan(ctx, src)
	if err == nil && q.positions != 0 && r.tx.mode.Open() {
		err = r.run.keepPositions(req.statement.AST, q.positions)
	}
	return q, env, err
}

// runQuery plans a SELECT or a write, and runs it to its end.
func (r *queryRunner) runQuery(ctx *sql.Context, req *request, out *output) error {
	q, env, err := r.planFor(ctx, req)
	if err != nil {
		return err
	}
	ast := req.statement.AST
	if show, ok := ast.(*parse.Show); ok {
		ast = show.Query
	}
	selects, _ := ast.(sqlparser.SelectStatement)
	if selects != nil && selects.GetInto() != nil {
		return r.selectInto(q, env, selects.GetInto(), req, out)
	}
	out.begin(q.columns, q.fields)
	if req.describe {
		return nil
	}
	if r.vars.SafeUpdates && isUnsafeUpdate(ast, q.Statement) {
		return sqlerr.UnsafeUpdate.New("You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column")
	}
	if _, loads := ast.(*sqlparser.Load); loads {
		if err := r.enter(q, env); err != nil {
			return err
		} else if err := r.tx.holdDatabase(r.tx.databaseInUse()); err != nil {
			return err
		} else if err := r.tx.forbidReplay(); err != nil { // the client sends its file only once
			return err
		}
	}
	var rows int64
	err = r.execute(q, env, func() error {
		rows++
		return out.addResults(env, q.Results)
	})
	switch {
	case err != nil:
		return err
	case selects != nil:
		r.noteRows(-1, max(rows, env.FoundRows))
	case len(q.Results) == 0:
		out.addOK(env.OK)
	}
	return nil
}

// execute runs a plan, and calls yield for each row of its result.
func (r *queryRunner) execute(q *query, env *expr.Env, yield func() error) error {
	if err := r.enter(q, env); err != nil {
		return err
	}
	err := q.program.Run(env, yield)
	if len(q.rowSources) > 0 { // or SHOW STATUS would count the rows that it lists
		r.meter.work.RowsExamined += env.Examined
	}
	return err
}

// enter makes the database whose rows a plan uses the transaction's main one.
func (r *queryRunner) enter(q *query, env *expr.Env) error {
	r.run.phase = executing
	for _, d := range q.rowSources {
		if _, err := r.tx.on(d, true); err != nil {
			return err
		}
	}
	r.run.AddIf(q.readsCatalog, rerun.ReadCatalog)
	return nil
}

// noteRows sets ROW_COUNT() and FOUND_ROWS().
func (r *queryRunner) noteRows(changed, found int64) {
	info := r.state.GetLastQueryInfo()
	info.RowCount.Store(changed)
	info.FoundRows.Store(found)
}

// selectInto stores the one row of a query in variables.
func (r *queryRunner) selectInto(q *query, env *expr.Env, into *sqlparser.Into, req *request, out *output) error {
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
	err := r.execute(q, env, func() error {
		if row != nil {
			return sql.ErrMoreThanOneRow.New()
		}
		row = resultRow(env, q.Results)
		var reserved reservation // until the variables are charged for them
		defer reserved.release(env.Ctx)
		for i := range row {
			if err := r.makeLasting(env.Ctx, &row[i]); err != nil {
				return err
			}
			if err := reserved.add(env.Ctx, procedure.ChargeFor(row[i])); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if row == nil {
		r.noteRows(0, 0)
		return procedure.NoData(env.Ctx, req.locals)
	}
	for i, name := range into.Variables {
		from := procedure.Variable{Value: row[i], Type: q.columns[i].Type, Padding: expr.AssignedPadding(q.Results[i].Value)}
		if err := procedure.Assign(env.Ctx, req.locals, name.String(), from); err != nil {
			return err
		}
	}
	r.noteRows(1, 1)
	out.addOK(okResult(1))
	return nil
}

// evaluate returns the value of an expression outside any query, as in SET or IF. In a routine,
// its address in the syntax tree is the key of its plan. If it is to be stored, then in strict
// mode a bad value is an error.
func (r *queryRunner) evaluate(ctx *sql.Context, req *request, e *sqlparser.Expr, toStore bool) (any, sql.Type, error) {
	v, err := r.evaluateVariable(ctx, req, e, toStore)
	return v.Value, v.Type, err
}

// evaluateVariable is evaluate for a value that a routine's variable may be given.
func (r *queryRunner) evaluateVariable(ctx *sql.Context, req *request, e *sqlparser.Expr, toStore bool) (v procedure.Variable, err error) {
	src := source{key: r.planner.planKey(), locals: req.locals, reusable: req.locals != nil}
	// With an INTO, a quotient keeps its hidden places.
	src.ast = &sqlparser.Select{Into: &sqlparser.Into{}, SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: *e, InputExpression: "value"}}}
	src.key.node = e
	if req.statement != nil {
		src.key.collation = r.planner.ownCollation(req.statement)
		if src.values, src.types, err = r.planner.arguments(ctx, req); err != nil {
			return v, err
		}
	}
	r.run.phase = planning
	q, env, err := r.planner.plan(ctx, src)
	if err != nil {
		return v, err
	}
	err = r.execute(q, env, func() error {
		v.Value = env.Columns[q.Results[0].Value.ID]
		return r.makeLasting(env.Ctx, &v.Value)
	})
	if err == nil && toStore {
		err = expr.StrictError(env)
	}
	v.Type, v.Padding = q.Results[0].Value.T, expr.AssignedPadding(q.Results[0].Value)
	return v, err
}

// makeLasting fetches a large value that a variable is about to be given. The variable may outlive the transaction, which
// is all that keeps the blob from being collected. A trigger's variables do not, and a blob that it leaves in NEW need not be read.
func (r *queryRunner) makeLasting(ctx *sql.Context, value *any) (err error) {
	if !r.run.inTrigger {
		*value, err = sql.UnwrapAny(ctx, *value)
	}
	return err
}

var errHiddenView = sqlerr.Code{Number: 1345, State: "HY000"}

// explain describes a plan that is made for the purpose. With ANALYZE it runs it first.
func (r *queryRunner) explain(ctx *sql.Context, req *request, ast *sqlparser.Explain, out *output) error {
	asTree := ast.Analyze || ast.Plan || strings.EqualFold(ast.ExplainFormat, sqlparser.TreeStr)
	if _, selects := ast.Statement.(sqlparser.SelectStatement); ast.Analyze && !selects {
		return sqlerr.Unsupported.New("EXPLAIN ANALYZE runs its statement, so it takes only a SELECT")
	} else if !asTree && ast.ExplainFormat != "" && !strings.EqualFold(ast.ExplainFormat, "traditional") {
		return sqlerr.Unsupported.New("EXPLAIN has the formats TRADITIONAL and TREE")
	}
	src, err := r.planner.sourceOf(ctx, req, ast.Statement)
	if err != nil {
		return err
	}
	q, env, err := r.planner.makePlan(ctx, src)
	switch {
	case err != nil:
		return err
	case r.access.Authorize(ctx, q.ToExplain) != nil: // whose error would name what the view reads
		return errHiddenView.New("EXPLAIN needs the SHOW VIEW privilege on each view, and SELECT on all that the view reads")
	case req.describe && asTree:
		return out.addAll(ctx, explain.TreeSchema, nil)
	case req.describe:
		return out.addAll(ctx, explain.TableSchema, nil)
	case !asTree:
		return out.addAll(ctx, explain.TableSchema, explain.Table(q.Statement))
	}
	for i, p := range q.Params {
		p.Sample = env.Params[i] // the tree shows them, and this plan is not shared
	}
	var measured map[plan.Node]*plan.Measurement
	if ast.Analyze {
		measured = map[plan.Node]*plan.Measurement{}
		if q.program, err = exec.Compile(q.Statement, &exec.Options{Measured: measured}); err == nil {
			err = r.execute(q, env, func() error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return out.addAll(ctx, explain.TreeSchema, []sql.Row{{explain.Tree(q.Statement, measured)}})
}

// maintain has nothing to do but find the tables: estimates come from the tree, and checkpoints keep that compact.
func (r *queryRunner) maintain(ctx *sql.Context, req *request, ast *parse.Maintain, out *output) error {
	var rows []sql.Row
	for i := 0; i < len(ast.Tables) && !req.describe; i++ {
		database, name := cmp.Or(ast.Tables[i].Database, r.state.GetCurrentDatabase()), ast.Tables[i].Name
		if database == "" {
			return sqlerr.Code{Number: 1046, State: "3D000"}.New("No database selected")
		}
		err := r.access.Authorize(ctx, []plan.Privilege{
			{Type: sql.PrivilegeType_Select, Database: database, Table: name}, {Type: sql.PrivilegeType_Insert, Database: database, Table: name}})
		if err != nil {
			return err
		}
		d, err := r.databases.open(ctx, database)
		if err != nil {
			return err
		}
		table, err := d.Table(ctx, name)
		if err != nil {
			return err
		}
		if full := database + "." + name; table != nil {
			rows = append(rows, sql.Row{full, ast.Operation, "status", "OK"})
		} else {
			rows = append(rows, sql.Row{full, ast.Operation, "Error", "Table '" + full + "' doesn't exist"}, sql.Row{full, ast.Operation, "status", "Operation failed"})
		}
	}
	return out.addAll(ctx, maintenanceColumns, rows)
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

var maintenanceColumns = sql.Schema{
	{Name: "Table", Type: types.Text}, {Name: "Op", Type: types.Text}, {Name: "Msg_type", Type: types.Text}, {Name: "Msg_text", Type: types.Text},
}

var errNoFiles = sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead")
