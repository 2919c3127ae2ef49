package bind

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// A write to a view goes to the one table under it. The view's plan finds the rows, as it would for a
// query, and the key of each comes up through that plan from the table's scan.

var (
	errNotAColumn    = code(1348, "HY000")
	errNotInsertable = code(1471, "HY000")
)

// underlying returns the table of which each row of a view is one row, or nil if there is no such table.
func underlying(rel relation) *source {
	if !isSimple(rel) || plan.Volatile(rel.node) || len(rel.from.visible.sources) != 1 {
		return nil
	}
	only := rel.from.visible.sources[0]
	switch {
	case only.past:
		return nil
	case only.scan != nil:
		return only
	}
	return only.under
}

// throughView makes a view stand for the table under it.
func throughView(view *source, kind plan.WriteKind) {
	if view.under == nil {
		refuse("A write through view '%s' is not supported: it must read one table, and have no grouping, DISTINCT, LIMIT, "+
			"CHECK OPTION or ALGORITHM = TEMPTABLE. Name its table", view.table)
	}
	seen := map[int]bool{}
	for _, c := range view.columns {
		if (kind == plan.Insert || kind == plan.Replace) && (c.table == nil || seen[c.ordinal]) {
			fail(errNotInsertable.New("The target table %s of the %s is not insertable-into", view.alias, kind))
		}
		seen[c.ordinal] = true
	}
	view.scan = view.under.scan
}

// asViewed returns a view's columns, given those of a row of its table. One that the view
// computes keeps the value that it had before the statement.
func asViewed(view, row *source) (columns []*column) {
	for _, c := range view.columns {
		own := *c
		own.source = row
		for _, stored := range row.columns {
			if c.table != nil && c.ordinal == stored.ordinal {
				own.Column = stored.Column
			}
		}
		columns = append(columns, &own)
	}
	return columns
}

// refuseOutdatedColumns fails if an assignment reads a column that a view computes from one that was assigned earlier.
// MySQL would compute it again. Here it would have its value from before the statement.
func (t *target) refuseOutdatedColumns() {
	if t.found.under == nil || len(t.Set) < 2 {
		return
	}
	var computed []plan.Assignment
	plan.Walk(t.found.node, func(n plan.Node) {
		if project, ok := n.(*plan.Project); ok {
			computed = append(computed, project.Computed...)
		}
	})
	slices.SortFunc(computed, func(a, b plan.Assignment) int { return int(a.ID) - int(b.ID) }) // so each follows those that it reads
	changedBy := map[expr.ColumnID]int{}                                                       // the first assignment that changes each column, or what it is computed from
	firstChange := func(e expr.Expr) int {
		first := len(t.Set)
		for _, id := range plan.Reads(e).IDs() {
			if i, ok := changedBy[id]; ok {
				first = min(first, i)
			}
		}
		return first
	}
	for i, set := range slices.Backward(t.Set) {
		changedBy[t.found.scan.Columns[set.Ordinal].ID] = i
	}
	for _, c := range computed {
		changedBy[c.ID] = firstChange(c.Value)
	}
	for i, set := range t.Set {
		if set.Value != nil && firstChange(set.Value) < i {
			refuse("An assignment cannot read a column that view '%s' computes from one that is assigned before it. Update its table", t.found.table)
		}
	}
}
