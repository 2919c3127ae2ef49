package exec

import (
	"cmp"
	"errors"
	"strings"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// A trip to the store takes as long for hundreds of pages as for one. So a batch
// begins large, unless a LIMIT may want few rows.
const (
	firstBatchRows   = 512
	limitedBatchRows = 32
	batchGrowth      = 8
	maxBatchRows     = 4096
	maxBatchBytes    = 4 << 20
)

// prefetch is batched key access. It passes rows straight on until one of them has waited for
// the store, and does so again after a batch that was all in the cache.
func (c *compiler) prefetch(n *plan.Prefetch, above plan.ColumnSet) operator {
	for _, scan := range n.Scans {
		above = above.Union(plan.OuterColumns(scan))
	}
	return c.inBatches(n, above, nil)
}

// inBatches is prefetch, and also reads ahead the large values in some columns.
func (c *compiler) inBatches(n *plan.Prefetch, above plan.ColumnSet, large columns) operator {
	input, kept, size, limited := c.compile(n.Input, above), c.outputsIn(n.Input, above), firstBatchRows, c.limited
	if limited {
		size = limitedBatchRows
	}
	if !mayReadAhead(n, limited) {
		return input
	}
	return func(x *execution, yield func() error) error {
		b := &batch{Prefetch: n, x: x, yield: yield, kept: kept, size: size, memory: charge{x: x}}
		b.large = largeValues{x: x, columns: large, limited: limited}
		defer b.memory.release()
		defer b.empty()
		err := input(x, b.add)
		if err != nil && !isAboutValues(err) {
			return err
		}
		return cmp.Or(b.flush(), err) // the rows before a bad value may be all that are wanted
	}
}

// isAboutValues reports whether an error is of SQL's classes for cardinality or data, and so concerns one row and not the transaction.
func isAboutValues(err error) bool {
	coded, ok := errors.AsType[*mysql.SQLError](err)
	return ok && (strings.HasPrefix(coded.State, "21") || strings.HasPrefix(coded.State, "22"))
}

// mayReadAhead reports whether nobody can tell that the input is read, and the ranges evaluated, before their turn.
func mayReadAhead(n *plan.Prefetch, limited bool) bool {
	may := !plan.Volatile(n.Input)
	for _, scan := range n.Scans {
		may = may && !plan.Volatile(scan)
	}
	plan.Walk(n.Input, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && scan.Access.Explicit && limited {
			may = false
		}
	})
	return may
}

type batch struct {
	*plan.Prefetch
	x     *execution
	yield func() error
	kept  columns

	cold        bool
	prefetchers []plan.Prefetcher
	size, rows  int
	values      []value.Value
	arena       value.Arena
	memory      charge
	large       largeValues
}

func (b *batch) add() error {
	if !b.cold {
		before := b.x.trips()
		err := b.yield()
		b.cold = b.x.trips() > before
		return err
	}
	for i := 0; b.rows == 0 && i < len(b.Scans); i++ {
		if p := b.Scans[i].Table.Prefetcher(b.x.Env, b.Scans[i]); p != nil {
			b.prefetchers = append(b.prefetchers, p)
		}
	}
	for _, p := range b.prefetchers {
		p.Add()
	}
	b.large.add()
	b.values = b.kept.save(b.x, b.values)
	last := b.values[len(b.values)-len(b.kept):]
	b.arena.AppendUnpinned(last[:0], last...)
	b.rows++
	if err := b.memory.add(rowBytes(last)); err != nil {
		return err
	}
	if b.rows < b.size && b.memory.used < maxBatchBytes {
		return nil
	}
	return b.flush()
}

// flush ends with the input's last row, which leaves that row's columns as the input left them.
func (b *batch) flush() error {
	defer b.empty()
	before := b.x.trips()
	for _, p := range b.prefetchers {
		if err := p.Fetch(); err != nil {
			return err
		}
	}
	for i := range b.rows {
		b.kept.restore(b.x, b.values[i*len(b.kept):])
		if err := b.yield(); err != nil {
			return err
		}
	}
	b.cold, b.size = b.x.trips() > before, min(batchGrowth*b.size, maxBatchRows)
	return nil
}

func (b *batch) empty() {
	b.large.clear()
	clear(b.values)
	b.prefetchers, b.rows, b.values, b.memory.used = nil, 0, b.values[:0], 0
}
