package write

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// exposure says which columns of an existing row a write can reveal to its client. The reply waits for
// earlier commits to those columns to be durable, so SET n = n + 1 must reveal none, or a counter would
// take one commit for each trip to the store. The columns that choose the rows are the scan's concern.
//
// A write reveals a column if its count of changed rows depends on it, or if it copies the column to
// somewhere that a later statement can read. An increment leaves its result in the column that it
// read, so whoever reads that result waits then.
type exposure struct {
	unused   txn.Parts
	counters []int // the columns that are incremented, and assigned nothing else
	// commuting is those counters whose sums are exact, and which no other assignment reads.
	commuting txn.Parts
}

func exposureOf(n *plan.Write, t *plan.Target) (x exposure) {
	schema := t.Table.Schema()
	assigns := func(ordinal int) bool {
		return slices.ContainsFunc(t.Set, func(set plan.Set) bool { return set.Ordinal == ordinal })
	}
	generated := slices.ContainsFunc(schema.Columns, func(c plan.TableColumn) bool { return c.Generated != "" })
	if n.Kind == plan.Replace || t.Triggers != nil || generated ||
		len(schema.Indexes) > 0 && slices.ContainsFunc(schema.Indexes[0].Parts, assigns) {
		return exposure{}
	}
	read := returned(n)
	var assigned txn.Parts
	for _, set := range t.Set {
		value := set.Value
		if value == nil {
			value = t.Defaults[set.Ordinal]
		}
		if assigned&txn.Part(set.Ordinal) != 0 {
			return exposure{}
		}
		assigned |= txn.Part(set.Ordinal)
		if amount, ok := expr.Increment(value, t.Row+expr.ColumnID(set.Ordinal)); ok && !failsBelowZero(value.Type(), schema.Columns[set.Ordinal].Type) {
			x.commuting |= commutingPart(n, set.Ordinal, value.Type())
			value, x.counters = amount, append(x.counters, set.Ordinal)
		}
		if value != nil {
			read = read.Union(plan.Reads(value))
		}
	}
	x.unused = txn.AllParts
	if x.counters == nil {
		x.unused &^= assigned // the count says whether they had these values already
	}
	for i := range schema.Columns {
		indexed := slices.ContainsFunc(schema.Indexes, func(ix *plan.Index) bool { return slices.Contains(ix.Parts, i) })
		copied := indexed && (!assigns(i) || slices.Contains(x.counters, i) || t.Table.Referenced()) // into an index, or a child
		if copied || t.Row != 0 && read.Has(t.Row+expr.ColumnID(i)) {
			x.unused &^= txn.Part(i)
			x.commuting &^= txn.Part(i)
		}
	}
	return x
}

// failsBelowZero reports whether a sum has a bound that its column lacks, so that its success depends on the value that it began with.
func failsBelowZero(sum, column sql.Type) bool {
	return types.IsUnsigned(sum) && !types.IsUnsigned(column)
}

func returned(n *plan.Write) (columns plan.ColumnSet) {
	for _, c := range n.Returning {
		columns = columns.Union(plan.Reads(c.Value))
	}
	return columns
}

// commutingPart returns the column of an increment, unless its sum is inexact, or another table's assignments could read it.
func commutingPart(n *plan.Write, ordinal int, sum sql.Type) txn.Parts {
	if n.Kind != plan.Update || len(n.Targets) > 1 || !types.IsInteger(sum) && !types.IsDecimal(sum) {
		return 0
	}
	return txn.Part(ordinal)
}

// showUnlessCounted is for a row whose increments may have come to nothing, since whether it counts as changed
// then depends on the values that it had. So does the success of an increment that is large for its type, or
// that takes from a small unsigned number. Other increments can overflow only from values that a Writer does not hide.
func (e *edit) showUnlessCounted(old plan.StoredRow, values value.Row) error {
	moved := func(i int) bool { return !row.Same(e.run.ctx, old.Values[i], values[i]) }
	mayFail := func(i int) bool {
		if old.Values[i].IsNull() || values[i].IsNull() {
			return false
		}
		t := e.columns[i].Type
		from, room := expr.Approximate(old.Values[i], t), expr.Headroom(t)
		step := expr.Approximate(values[i], t) - from
		if types.IsUnsigned(t) && types.IsInteger(t) && -room <= step && step < 0 && from <= room {
			e.rows.TakesFrom(old.Key, i, int64(-step))
			return false
		}
		return math.Abs(step) > room || types.IsUnsigned(t) && step <= 0 && moved(i)
	}
	if e.counters == nil || !e.rounded && slices.ContainsFunc(e.counters, moved) && !slices.ContainsFunc(e.counters, mayFail) {
		return nil
	}
	_, err := e.rows.Fetch(old.Key, false, 0)
	return err
}

// noteRounding looks out for an increment that might have left another value as it was.
// Halves are rounded away from zero, so adding 0.5 takes the integer 4 to 5, but leaves -1 at -1.
func (e *edit) noteRounding(ordinal int, old, stored, sum value.Value, sumType sql.Type) {
	if old.IsNull() || stored.IsNull() || !slices.Contains(e.counters, ordinal) || sum.IsNull() || !types.IsNumber(sumType) || types.IsInteger(sumType) {
		return
	}
	t := e.columns[ordinal].Type
	to := expr.Approximate(stored, t)
	step, rounding := to-expr.Approximate(old, t), to-expr.Approximate(sum, sumType)
	step = math.Abs(step)
	unmeasured := step <= math.Abs(to)/(1<<48)                            // these doubles are too coarse to show the rounding
	absorbed := types.IsFloat(sumType) && step < expr.Headroom(t)/(1<<51) // a sum in doubles would lose it beside a larger value
	e.rounded = e.rounded || math.Abs(rounding) > step/4 || (unmeasured || absorbed) && !row.Same(e.run.ctx, old, stored)
}
