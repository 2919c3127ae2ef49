package session

import (
	"cmp"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// runByLibrary runs the statements that go-mysql-server still binds: those that
// describe a schema, and those on accounts.
func (s *Session) runByLibrary(ctx *sql.Context, req *request, out *output) (err error) {
	st := req.statement
	if s.run.confinedTo != "" {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	if req.describe {
		node, _, err := planbuilder.New(ctx, s.engine.analyzer.Catalog, nil).BindOnly(st.AST, st.Text, nil)
		if err == nil {
			out.begin(node.Schema(ctx), fieldsOf(ctx, node.Schema(ctx)))
		}
		return err
	}
	values, kinds, err := s.arguments(ctx, req)
	if err != nil {
		return err
	}
	args := make([]sql.Expression, len(values))
	for i, v := range values {
		args[i] = expression.NewLiteral(v, kinds[i])
	}
	node, flags, err := s.analyze(ctx, st, args)
	if s.run.executing = true; err != nil {
		return err
	}
	schema, rows, err := s.build(ctx, node, flags)
	if err != nil {
		return err
	}
	all, err := sql.RowIterToRows(ctx, rows)
	if err != nil || fieldsOf(ctx, schema) != nil {
		return cmp.Or(err, out.addAll(ctx, schema, all))
	}
	if out.begin(nil, nil); len(all) == 1 && types.IsOkResult(all[0]) {
		out.addOK(types.GetOkResult(all[0]))
	}
	return nil
}

// analyze checks privileges, resolves names and optimises.
func (s *Session) analyze(ctx *sql.Context, st *statement.Statement, args []sql.Expression) (sql.Node, *sql.QueryFlags, error) {
	binder := planbuilder.New(mend.Binding(ctx, st.AST), s.engine.analyzer.Catalog, nil)
	if len(args) > 0 {
		bindings := make(map[string]sql.Expression, len(args))
		for i, arg := range args {
			bindings["v"+strconv.Itoa(i+1)] = mend.Argument(arg)
		}
		binder.SetBindingsWithExpr(bindings)
	}
	mend.Syntax(st.AST)
	node, flags, err := binder.BindOnly(st.AST, st.Text, nil)
	if err == nil {
		node, err = s.engine.analyzer.Analyze(ctx, node, nil, flags)
	}
	return node, flags, err
}

func (s *Session) build(ctx *sql.Context, node sql.Node, flags *sql.QueryFlags) (sql.Schema, sql.RowIter, error) {
	rows, err := s.engine.analyzer.ExecBuilder.Build(ctx, node, nil)
	if err != nil {
		return nil, nil, err
	}
	rows, schema, err := rowexec.FinalizeIters(ctx, node, flags, rows)
	if schema == nil {
		schema = node.Schema(ctx) // a CALL knows it only now
	}
	return schema, rows, err
}
