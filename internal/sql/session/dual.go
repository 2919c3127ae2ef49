package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// withoutDual makes a SELECT with no FROM, such as a pool's SELECT 1, cheap to plan.
// Three of go-mysql-server's rules ask whether a nameless table is its dual, and each
// makes a whole session in order to find out. They only look for work to skip, and with
// no column or subquery in the statement there is none. So the table gets a name.
func withoutDual(ctx *sql.Context, node sql.Node) sql.Node {
	project, ok := node.(*plan.Project)
	if !ok {
		return node
	}
	dual, ok := project.Child.(*plan.ResolvedTable)
	if !ok || dual.Table != plan.NewDualSqlTable() {
		return node
	}
	transform.InspectExpressions(ctx, project, func(_ *sql.Context, e sql.Expression) bool {
		switch e.(type) {
		case *expression.GetField, *plan.Subquery:
			ok = false
		}
		return ok
	})
	if !ok {
		return node
	}
	named := *dual
	named.Table = oneRow{dual.Table}
	project.Child = &named
	return project
}

type oneRow struct{ sql.Table }

func (oneRow) Name() string { return "dual" }
