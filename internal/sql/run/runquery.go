package run

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/explain"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// queryRunner runs the statements that have a plan, and the few others that return rows.
type queryRunner struct {
	*core
	meter     *statementMeter
	tx        *txnManager
	databases *locator
	planner   *planner.Planner
}

// planFor plans a SELECT or a write.
func (r *queryRunner) planFor(ctx *sql.Context, req *Request) (*planner.Query, *expr.Env, error) {
	selectLimit := r.vars.SelectLimit
	if _, does := req.Statement.AST.(*parse.Do); does || r.run.depth > 0 {
		selectLimit = -1
	}
	q, env, err := r.planner.Plan(ctx, &req.Input, req.Statement.AST, selectLimit)
	if err == nil && req == r.run.request {
		r.tx.ahead.Planned(q)
		r.run.dataless = len(q.RowSources) == 0 && !q.CallsFunctions()
	}
	if err == nil && q.Positions != 0 && r.tx.mode().Open() {
		err = r.run.keepPositions(req.Statement.AST, q.Positions)
	}
	return q, env, err
}

// runQuery plans a SELECT or a write, and runs it to its end.
func (r *queryRunner) runQuery(ctx *sql.Context, req *Request, out *output.Buffer) error {
	q, env, err := r.planFor(ctx, req)
	if err != nil {
		return err
	}
	ast := req.Statement.AST
	if show, ok := ast.(*parse.Show); ok {
		ast = show.Query
	}
	selects, _ := ast.(sqlparser.SelectStatement)
	if selects != nil && selects.GetInto() != nil {
		return r.selectInto(q, env, selects.GetInto(), req, out)
	}
	out.Begin(q.Schema, q.Fields)
	if req.Describe {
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
		return out.AddResults(env, q.Results)
	})
	if err == nil && selects == nil && r.leavesValues(ast, env) {
		err = r.tx.replies.disclose(ctx)
	}
	switch {
	case err != nil:
		return err
	case r.tx.mustSettleNotes(ctx, q):
		return r.run.fail(errUnsettledNote)
	case selects != nil:
		r.noteRows(-1, max(rows, env.FoundRows))
	case len(q.Results) == 0:
		out.AddOK(env.OK)
		r.run.plainOK = q.PlainWrite && env.OK.RowsAffected > 0
	}
	return nil
}

// leavesValues reports whether a write that has run may have put what it read in its reply's insert ID, or in a temporary table.
func (r *queryRunner) leavesValues(ast sqlparser.Statement, env *expr.Env) bool {
	insert, _ := ast.(*sqlparser.Insert)
	gaveOwnID := insert != nil && insert.OnDup == nil && env.OK.InsertID != 0 && !r.run.Has(rerun.Drew)
	return env.SetInsertID || gaveOwnID || r.tx.temporary.Wrote()
}

func (r *queryRunner) do(ctx *sql.Context, req *Request) error {
	q, env, err := r.planFor(ctx, req)
	if err != nil {
		return err
	}
	return countingNoRows(ctx, r.execute(q, env, func() error { return nil }))
}

// execute runs a plan, and calls yield for each row of its result.
func (r *queryRunner) execute(q *planner.Query, env *expr.Env, yield func() error) error {
	if err := r.enter(q, env); err != nil {
		return err
	}
	if _, writes := q.Root.(*plan.Write); q.CallsWriter || writes && len(q.Results) > 0 {
		yield = r.disclosing(env.Ctx, yield)
	}
	err := q.Program.Run(env, yield)
	if len(q.RowSources) > 0 { // or SHOW STATUS would count the rows that it lists
		r.meter.work.RowsExamined += env.Examined
	}
	return err
}

// disclosing returns yield for the rows of a plan that writes, such as those of RETURNING.
func (r *queryRunner) disclosing(ctx *sql.Context, yield func() error) func() error {
	return func() error {
		if err := r.tx.replies.disclose(ctx); err != nil {
			return err
		}
		return yield()
	}
}

// enter makes the database whose rows a plan uses the transaction's main one.
func (r *queryRunner) enter(q *planner.Query, env *expr.Env) error {
	if q.CallsWriter || q.CallsLocker() && r.tx.mode() == txnmode.Snapshot {
		if err := r.tx.admitWriter(); err != nil {
			return err
		}
	}
	if r.vars.Temporary != nil && r.tx.mode().ReadOnly() && r.run.statement.Is(parse.LocksForUpdate) && q.LocksStoredRows() {
		return txn.ErrReadOnly // see postponesRefusal
	}
	r.run.phase = executing
	for _, d := range q.RowSources {
		if t, err := r.tx.on(d, true); err != nil {
			return err
		} else if err := r.tx.admitSharer(env.Ctx, d, q); err != nil {
			return err
		} else if d.OnReplica() && r.run.request.OnReplica && q.NeedsOwner() { // once it has sent rows, it cannot be passed on
			return r.tx.needOwner(d, "This query")
		} else if r.tx.mayAwaitNamedLock(q) {
			t.WatchReads()
		}
	}
	r.run.AddIf(q.ReadsCatalog, rerun.ReadCatalog)
	return nil
}

// noteRows sets ROW_COUNT() and FOUND_ROWS().
func (r *queryRunner) noteRows(changed, found int64) {
	info := r.state.GetLastQueryInfo()
	info.RowCount.Store(changed)
	info.FoundRows.Store(found)
}

// selectInto stores the one row of a query in variables.
func (r *queryRunner) selectInto(q *planner.Query, env *expr.Env, into *sqlparser.Into, req *Request, out *output.Buffer) error {
	out.Begin(nil, nil)
	switch {
	case into.Outfile != "" || into.Dumpfile != "":
		return errNoFiles
	case len(into.Variables) != len(q.Results):
		return sql.ErrColumnNumberDoesNotMatch.New()
	case req.Describe:
		return nil
	}
	var first value.Row
	var several bool
	err := r.execute(q, env, func() error {
		if several = first != nil; several {
			return sql.ErrMoreThanOneRow.New()
		}
		first = make(value.Row, len(q.Results))
		reserved := r.memory.Reserve() // until the variables are charged for them
		defer reserved.Release()
		for i, result := range q.Results {
			var err error
			if first[i], err = r.lastingValue(env, result.Value); err != nil {
				return err
			}
			if err := reserved.Add(env.Ctx, procedure.ChargeFor(first[i])); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !several { // as in MySQL, the first of several rows is assigned
		return err
	}
	if first == nil {
		r.noteRows(0, env.FoundRows)
		return procedure.NoData(env.Ctx, req.Locals)
	}
	for i, name := range into.Variables {
		from := procedure.Variable{Value: first[i], Type: q.Schema[i].Type, Padding: expr.AssignedPadding(q.Results[i].Value)}
		if err := procedure.Assign(env.Ctx, req.Locals, name.String(), from); err != nil {
			return err
		}
	}
	if several {
		return err
	}
	r.noteRows(1, max(1, env.FoundRows))
	out.AddOK(types.NewOkResult(1))
	return nil
}

// evaluate returns the value of an expression outside any query, as in SET or IF. If it is to be stored, then in strict
// mode a bad value is an error.
func (r *queryRunner) evaluate(ctx *sql.Context, req *Request, e *sqlparser.Expr, toStore bool) (any, sql.Type, error) {
	v, _, err := r.evaluateVariable(ctx, &req.Input, e, toStore)
	if err != nil {
		return nil, v.Type, err
	}
	boxed, err := row.Box(ctx, v.Type, v.Value)
	return boxed, v.Type, err
}

// evaluateVariable is evaluate for a value that a routine's variable may be given.
func (r *queryRunner) evaluateVariable(ctx *sql.Context, in *planner.Input, e *sqlparser.Expr, toStore bool) (v procedure.Variable, _ *planner.Query, _ error) {
	r.run.phase = planning
	q, env, err := r.planner.PlanExpression(ctx, in, e)
	if err != nil {
		return v, nil, err
	}
	err = r.execute(q, env, func() (err error) {
		v.Value, err = r.lastingValue(env, q.Results[0].Value)
		return err
	})
	if err == nil && toStore {
		err = expr.StrictError(env)
	}
	v.Type, v.Padding = q.Results[0].Value.T, expr.AssignedPadding(q.Results[0].Value)
	return v, q, err
}

// lastingValue returns a result that a variable is about to be given, and fetches it if it is large. The variable may outlive the transaction, which
// is all that keeps the blob from being collected. A trigger's or a function's variables do not, and a blob that it leaves in NEW need not be read.
func (r *queryRunner) lastingValue(env *expr.Env, result *expr.Column) (value.Value, error) {
	if r.run.enclosed {
		return env.Columns[result.ID], nil
	}
	return expr.Lasting(env, env.Columns[result.ID], result.T)
}

var errHiddenView = sqlerr.Code{Number: 1345, State: "HY000"}

// explain describes a plan that is made for the purpose. With ANALYZE it runs it first.
func (r *queryRunner) explain(ctx *sql.Context, req *Request, ast *sqlparser.Explain, out *output.Buffer) error {
	asTree := ast.Analyze || ast.Plan || strings.EqualFold(ast.ExplainFormat, sqlparser.TreeStr)
	if _, selects := ast.Statement.(sqlparser.SelectStatement); ast.Analyze && !selects {
		return sqlerr.Unsupported.New("EXPLAIN ANALYZE runs its statement, so it takes only a SELECT")
	} else if !asTree && ast.ExplainFormat != "" && !strings.EqualFold(ast.ExplainFormat, "traditional") {
		return sqlerr.Unsupported.New("EXPLAIN has the formats TRADITIONAL and TREE")
	}
	q, env, err := r.planner.PlanUnshared(ctx, &req.Input, ast.Statement)
	switch {
	case err != nil:
		return err
	case r.access.Authorize(ctx, q.ToExplain) != nil: // whose error would name what the view reads
		return errHiddenView.New("EXPLAIN needs the SHOW VIEW privilege on each view, and SELECT on all that the view reads")
	case req.Describe && asTree:
		return out.AddAll(ctx, explain.TreeSchema, nil)
	case req.Describe:
		return out.AddAll(ctx, explain.TableSchema, nil)
	case !asTree:
		return out.AddAll(ctx, explain.TableSchema, explain.Table(q.Statement))
	}
	for i, p := range q.Params {
		p.Sample = env.Params[i] // the tree shows them, and this plan is not shared
	}
	var measured map[plan.Node]*plan.Measurement
	if ast.Analyze {
		measured = map[plan.Node]*plan.Measurement{}
		if q.Program, err = exec.Compile(q.Statement, &exec.Options{Measured: measured}); err == nil {
			err = r.execute(q, env, func() error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return out.AddAll(ctx, explain.TreeSchema, []sql.Row{{explain.Tree(q.Statement, measured)}})
}

// maintain runs ANALYZE TABLE and OPTIMIZE TABLE. The second has nothing to do but find the tables, since checkpoints keep the tree compact.
func (r *queryRunner) maintain(ctx *sql.Context, req *Request, ast *parse.Maintain, out *output.Buffer) error {
	var rows []sql.Row
	for i := 0; i < len(ast.Tables) && !req.Describe; i++ {
		database, name := cmp.Or(ast.Tables[i].Database, r.state.GetCurrentDatabase()), ast.Tables[i].Name
		if database == "" {
			return sqlerr.Code{Number: 1046, State: "3D000"}.New("No database selected")
		} else if r.vars.Temporary.Find(database, name) != nil {
			r.access.NeedsNone()
			rows = append(rows, sql.Row{database + "." + name, ast.Operation, "status", "OK"})
			continue
		}
		if err := r.access.CheckVisible(ctx, database, name); err != nil {
			return err
		}
		d, err := r.databases.Open(ctx, database)
		if err == nil {
			err = r.access.AuthorizeMention(ctx, d, plan.Privilege{Database: database, Table: name}, sql.PrivilegeType_Select, sql.PrivilegeType_Insert)
		}
		if err != nil {
			return err
		}
		table, err := d.Table(ctx, name)
		if err != nil {
			return err
		}
		told, err := maintainTable(ctx, ast.Operation, database+"."+name, table, i == 0)
		if err != nil {
			return err
		}
		rows = append(rows, told...)
	}
	return out.AddAll(ctx, maintenanceColumns, rows)
}

// maintainTable returns the rows of the result for a table, which is nil if it does not exist. The statement runs on the owner of its first table.
func maintainTable(ctx *sql.Context, operation, name string, table *storage.Table, first bool) ([]sql.Row, error) {
	told := []sql.Row{{name, operation, "status", "OK"}}
	switch {
	case table == nil:
		return []sql.Row{{name, operation, "Error", "Table '" + name + "' doesn't exist"}, {name, operation, "status", "Operation failed"}}, nil
	case operation != "analyze":
		return told, nil
	case !first && table.Database().Elsewhere() != nil:
		return []sql.Row{{name, operation, "note", "Its database is on another node; analyze it in a statement of its own"}}, nil
	}
	return told, table.Analyze(ctx)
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
