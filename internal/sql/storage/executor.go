package storage

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
)

// Configure corrects what go-mysql-server's executor would get wrong with these
// tables. Every engine that uses them needs it. It sets the priority builder.
func Configure(a *analyzer.Analyzer) {
	a.ExecBuilder.PriorityBuilder = executor{a.ExecBuilder}
}

// executor is offered each node first. It returns nil to leave one to base. To
// correct one it has base build a copy, which it is offered in turn and must
// recognise. It never changes a plan, for that may be cached.
type executor struct {
	base *rowexec.BaseBuilder
}

func (x executor) Build(ctx *sql.Context, n sql.Node, r sql.Row) (sql.RowIter, error) {
	switch n := n.(type) {
	case *plan.IndexedTableAccess:
		return x.buildSearch(ctx, n, r)
	case *plan.ShowCreateTable:
		return x.buildShowCreate(ctx, n, r)
	}
	return nil, nil
}

// buildSearch undoes a search that was made from a condition on another mention
// of the table: a subquery's filter may hold one on the outer query's row, and
// LookupForExpressions cannot tell. The filter is still there to do the work.
func (x executor) buildSearch(ctx *sql.Context, n *plan.IndexedTableAccess, r sql.Row) (sql.RowIter, error) {
	search, ok := n.Index().(*equalitySearch)
	if !ok || !n.IsStatic() || search.source == n.Id() || search.values == nil {
		return nil, nil
	}
	lookup, _, err := n.GetLookup(ctx, r)
	if err != nil {
		return nil, err
	}
	lookup.Index = &equalitySearch{index: search.index}
	whole, err := plan.NewStaticIndexedAccessForTableNode(ctx, n.TableNode, lookup)
	if err != nil {
		return nil, err
	}
	return x.base.Build(ctx, whole, r)
}
