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
	case *plan.ShowCreateTable:
		return x.buildShowCreate(ctx, n, r)
	}
	return nil, nil
}
