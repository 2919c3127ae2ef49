package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/explain"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// explain describes a plan that is made for the purpose. With ANALYZE it runs it first.
func (s *Session) explain(ctx *sql.Context, req *request, ast *sqlparser.Explain, out *output) error {
	asTree := ast.Analyze || ast.Plan || strings.EqualFold(ast.ExplainFormat, sqlparser.TreeStr)
	if _, selects := ast.Statement.(sqlparser.SelectStatement); ast.Analyze && !selects {
		return sqlerr.Unsupported.New("EXPLAIN ANALYZE runs its statement, so it takes only a SELECT")
	} else if !asTree && ast.ExplainFormat != "" && !strings.EqualFold(ast.ExplainFormat, "traditional") {
		return sqlerr.Unsupported.New("EXPLAIN has the formats TRADITIONAL and TREE")
	}
	src, err := s.sourceOf(ctx, req, ast.Statement)
	if err != nil {
		return err
	}
	q, env, err := s.makePlan(ctx, src)
	switch {
	case err != nil:
		return err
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
			err = s.execute(q, env, func() error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return out.addAll(ctx, explain.TreeSchema, []sql.Row{{explain.Tree(q.Statement, measured)}})
}
