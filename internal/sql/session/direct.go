package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/storage"
)

// directPlan is a cached plan that has at most one row. It does not pass through
// builder, which refuses and counts none of the nodes that are reusable.
type directPlan struct {
	run    storage.Direct
	schema sql.Schema
	fields []*querypb.Field // shared by its results
}

// compile returns nil if a reusable plan needs iterators.
func (s *Session) compile(ctx *sql.Context, node sql.Node) *directPlan {
	run := storage.Compile(node)
	if run == nil || s.settings.selectLimit < 1 {
		return nil
	}
	schema := node.Schema(ctx)
	return &directPlan{run, schema, fieldsOf(ctx, schema)}
}

func (p *directPlan) answer(ctx *sql.Context, out *output) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	out.beginWith(p.schema, p.fields)
	row, err := p.run(ctx)
	if row == nil {
		return err
	}
	return out.add(ctx, row)
}
