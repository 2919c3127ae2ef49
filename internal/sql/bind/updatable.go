package bind

import (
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
	if !isSimple(rel) || len(rel.from.visible.sources) != 1 {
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
