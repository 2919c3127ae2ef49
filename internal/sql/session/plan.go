package session

import (
	"cmp"
	"errors"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
	"github.com/varvedb/varve/internal/sql/storage"
)

// queryPlan is a statement that is ready to run.
type queryPlan struct {
	node  sql.Node
	flags *sql.QueryFlags

	direct *directPlan // a quicker way to run it, if it is cached and has one
}

func (s *Session) plan(ctx *sql.Context, req *request) (queryPlan, error) {
	args, err := s.arguments(ctx, req)
	if err != nil {
		return queryPlan{}, err
	}
	if req.statement.Rows != nil {
		return s.planAbridged(ctx, req.statement)
	}
	if s.run.procedures.depth == 0 { // a procedure's statements last for one call
		if plan := s.reusePlan(ctx, req.statement, args); plan.node != nil {
			return plan, nil
		}
	}
	bound := make([]sql.Expression, len(args))
	for i, arg := range args {
		bound[i] = arg
	}
	return s.planAfresh(ctx, req.statement, bound)
}

var errNeedsAllRows = errors.New("the statement cannot be planned by its first rows")

// planAbridged plans a long INSERT by its first rows, if those are enough to go by.
func (s *Session) planAbridged(ctx *sql.Context, st *statement.Statement) (queryPlan, error) {
	plan, err := s.analyze(ctx, st, nil)
	if err != errNeedsAllRows && !sql.ErrGeneratedColumnValue.Is(err) {
		return plan, err
	}
	s.ClearWarnings()
	if err = s.affordParsing(ctx, st.Text); err == nil {
		st, err = st.Unabridged()
	}
	if err != nil {
		return queryPlan{}, err
	}
	return s.planAfresh(ctx, st, nil)
}

func (s *Session) planAfresh(ctx *sql.Context, st *statement.Statement, args []sql.Expression) (queryPlan, error) {
	plan, err := s.analyze(ctx, st, args)
	if sql.ErrGeneratedColumnValue.Is(err) {
		lenient := *st
		if lenient.AST = s.withoutGeneratedValues(ctx, lenient.AST); lenient.AST != nil {
			return s.analyze(ctx, &lenient, args)
		}
	}
	return plan, err
}

// analyze checks privileges, resolves names and optimises.
func (s *Session) analyze(ctx *sql.Context, st *statement.Statement, args []sql.Expression) (queryPlan, error) {
	if st.Spatial && !s.holds(ctx, sql.PrivilegeType_Super) {
		return queryPlan{}, errSpatial
	}
	database, refusal := st.RenamesIn(s.GetCurrentDatabase())
	if database != "" {
		defer s.SetCurrentDatabase(s.GetCurrentDatabase())
		s.SetCurrentDatabase(database)
	}
	s.engine.plans.Add(1)
	binder := planbuilder.New(mend.Binding(ctx, st.AST), s.engine.analyzer.Catalog, nil)
	if len(args) > 0 {
		bindings := make(map[string]sql.Expression, len(args))
		for i, arg := range args {
			bindings["v"+strconv.Itoa(i+1)] = mend.Argument(arg)
		}
		binder.SetBindingsWithExpr(bindings)
	}
	mend.Syntax(st.AST)
	mend.SimplifyRoutine(st.AST)
	honourRealAsFloat(ctx, st.AST)
	node, flags, err := binder.BindOnly(st.AST, st.Text, nil)
	if err = cmp.Or(err, refusal); err == nil {
		mend.Columns(ctx, st.AST, node)
		err = cmp.Or(s.refuseLossyCopy(ctx, st.AST), s.refuseInvisible(ctx, st), mend.Upsert(ctx, node))
	}
	ctx = storage.Planning(ctx, st.AST)
	if err == nil {
		node, err = s.engine.analyzer.Analyze(ctx, withoutDual(ctx, node), nil, flags)
	}
	if err == nil && st.Rows != nil && !storage.Supply(node, st.Rows) {
		err = errNeedsAllRows
	}
	if err == nil {
		node, err = storage.Correct(ctx, node)
	}
	return queryPlan{node: node, flags: flags}, err
}

func (s *Session) build(ctx *sql.Context, plan queryPlan) (sql.Schema, sql.RowIter, error) {
	rows, err := s.engine.analyzer.ExecBuilder.Build(ctx, plan.node, nil)
	if err != nil {
		return nil, nil, err
	}
	rows, schema, err := rowexec.FinalizeIters(ctx, plan.node, plan.flags, rows)
	if schema == nil {
		schema = plan.node.Schema(ctx) // a CALL knows it only now
	}
	return schema, rows, err
}

func (s *Session) describe(ctx *sql.Context, st *statement.Statement, out *output) (err error) {
	if st.Plan == nil {
		st.Plan = ranOnce{} // it is being prepared, so its first plan is worth keeping
	}
	var node sql.Node
	if cached, ok := st.Plan.(*cachedPlan); ok && cached.node != nil && cached.holds(ctx, s) {
		node = cached.node
	} else if node, _, err = planbuilder.New(ctx, s.engine.analyzer.Catalog, nil).BindOnly(st.AST, st.Text, nil); err != nil {
		return err
	}
	var schema sql.Schema
	if returnsRows(st.AST) {
		schema = node.Schema(ctx)
	}
	out.begin(ctx, schema)
	return nil
}

func returnsRows(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.Insert:
		return ast.Returning != nil
	case *sqlparser.Update:
		return ast.Returning != nil
	case *sqlparser.Delete:
		return ast.Returning != nil
	case *sqlparser.Load, *sqlparser.Call:
		return false
	}
	return true
}

// arguments returns the values of a request's placeholders.
func (s *Session) arguments(ctx *sql.Context, req *request) ([]*expression.Literal, error) {
	if len(req.args)+len(req.using) != req.statement.Params {
		return nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: the statement takes %d", req.statement.Params)
	}
	args := make([]*expression.Literal, 0, req.statement.Params)
	for _, value := range req.args {
		arg, err := s.literal(ctx, value)
		if err != nil {
			return nil, sqlerr.WrongArguments.New("Incorrect arguments to EXECUTE: %v", err)
		}
		args = append(args, arg)
	}
	for _, name := range req.using {
		t, value, err := s.GetUserVariable(ctx, name)
		if err != nil {
			return nil, err
		}
		if t == nil {
			t = types.Null
		}
		args = append(args, expression.NewLiteral(value, t))
	}
	return args, nil
}

func (s *Session) literal(ctx *sql.Context, v sqltypes.Value) (*expression.Literal, error) {
	switch {
	case v.IsNull():
		return expression.NewLiteral(nil, types.Null), nil
	case v.IsSigned():
		n, err := strconv.ParseInt(v.ToString(), 10, 64)
		return expression.NewLiteral(n, types.Int64), err
	case v.IsUnsigned():
		n, err := strconv.ParseUint(v.ToString(), 10, 64)
		return expression.NewLiteral(n, types.Uint64), err
	case v.IsFloat():
		f, err := strconv.ParseFloat(v.ToString(), 64)
		return expression.NewLiteral(f, types.Float64), err
	case v.Type() == sqltypes.Decimal:
		precision, scale := expression.GetDecimalPrecisionAndScale(v.ToString())
		t := types.CreateLiteralDecimalType(precision, scale)
		d, _, err := t.Convert(ctx, v.ToString())
		return expression.NewLiteral(d, t), err
	case utf8.Valid(v.Raw()): // drivers send text and bytes alike as strings
		return expression.NewLiteral(v.ToString(), s.settings.textType), nil
	default: // an image, say, which this way is not copied
		return expression.NewLiteral(v.Raw(), types.LongBlob), nil
	}
}
