package exec

import (
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/write"
)

func (c *compiler) write(n *plan.Write, below plan.ColumnSet) operator {
	var input write.Input
	if n.Input != nil {
		plan.MarkGuards(n.Input, below)
		plan.MarkCopies(n)
		op := c.compile(n.Input, below)
		input = func(env *expr.Env, yield func() error) error { return op(env.Executor.(*execution), yield) }
	}
	program := write.Compile(n, input)
	return func(x *execution, yield func() error) (err error) {
		var limit int64
		if n.Limit != nil {
			if _, limit, err = limitOf(x, n.Limit); err != nil {
				return err
			}
		}
		return program.Run(x.Env, writeMemory{x}, limit, yield)
	}
}

// writeMemory implements write.Memory.
type writeMemory struct{ x *execution }

func (m writeMemory) Hold(bytes int64) error {
	if m.x.session == nil {
		return nil
	}
	return m.x.session.Memory().Hold(m.x.Ctx, bytes)
}

func (m writeMemory) Release(bytes int64) {
	if m.x.session != nil {
		m.x.session.Memory().Release(bytes)
	}
}

func (writeMemory) RowBytes(row value.Row) int64 { return rowBytes(row) }
