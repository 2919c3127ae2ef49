package exec

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
)

// This file reads large values ahead, for the batches of prefetch.go. See journal/large-values.md.

const (
	firstValuesAhead = 16 // but none under a LIMIT
	maxBytesAhead    = 128 << 20
)

// compileFor compiles the input of some expressions. If they wait for the store to read a large
// value, its later rows come in batches, so that their values can be fetched before their turn.
func (c *compiler) compileFor(exprs []*expr.Expr, input plan.Node, above plan.ColumnSet) operator {
	if large := c.largeColumns(exprs, input); large != nil {
		return c.inBatches(&plan.Prefetch{Input: input}, above, large)
	}
	return c.compile(input, above)
}

// largeColumns returns the columns of an input whose values are to be read ahead for some expressions.
func (c *compiler) largeColumns(exprs []*expr.Expr, input plan.Node) (large columns) {
	for _, e := range exprs {
		expr.Walk(*e, func(e expr.Expr) bool {
			if column, ok := e.(*expr.Column); ok && (types.IsTextBlob(column.T) || types.IsJSON(column.T)) &&
				!slices.Contains(large, column.ID) && slices.Contains(input.Outputs(), column.ID) {
				large = append(large, column.ID)
			}
			return true
		})
	}
	if large == nil || isOneLookup(input) || hasEffects(c.statement.Root) {
		return nil
	}
	return large
}

// isOneLookup reports whether a node only reads one row by a unique key.
func isOneLookup(n plan.Node) bool {
	if inputs := n.Inputs(); len(inputs) == 1 {
		return isOneLookup(*inputs[0])
	}
	scan, ok := n.(*plan.Scan)
	return ok && len(scan.Paths) == 1 && len(scan.Paths[0].Ranges) == 1 && scan.Paths[0].Index.FindsOne(scan.Paths[0].Ranges[0])
}

// hasEffects reports whether what a statement does with one row could change the rows that follow.
func hasEffects(root plan.Node) (writes bool) {
	plan.Walk(root, func(n plan.Node) {
		_, isWrite := n.(*plan.Write)
		writes = writes || isWrite
	})
	return writes || plan.Volatile(root)
}

// largeValues is those of one batch.
type largeValues struct {
	x       *execution
	columns columns
	limited bool

	ahead     []row.ReadAhead // for each of the columns; nil before the first batch
	heldBytes int64
}

// add notes the values of the row that is now in the Env.
func (l *largeValues) add() {
	for len(l.ahead) < len(l.columns) {
		ahead := row.ReadAhead{Memory: l, Window: firstValuesAhead}
		if l.limited {
			ahead.Window = 0
		}
		l.ahead = append(l.ahead, ahead)
	}
	for i, id := range l.columns {
		l.ahead[i].Add(l.x.Columns[id])
	}
}

func (l *largeValues) clear() {
	for i := range l.ahead {
		l.ahead[i].Clear()
	}
}

// TryHold implements row.SpareMemory. There is a session, since it has counted a trip.
func (l *largeValues) TryHold(bytes int64) bool {
	memory := l.x.session.Memory()
	fits := l.heldBytes+bytes <= min(maxBytesAhead, memory.SpareBytes()) && memory.TryHold(bytes)
	if fits {
		l.heldBytes += bytes
	}
	return fits
}

// Release implements row.SpareMemory.
func (l *largeValues) Release(bytes int64) {
	l.heldBytes -= bytes
	l.x.session.Memory().Release(bytes)
}
