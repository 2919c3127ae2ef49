package optimize

import (
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// maxSkippedParts bounds the parts that a skip scan leaves free. Each multiplies the groups that it must visit.
const maxSkippedParts = 2

// skipRange returns a range for the parts after an index's first few, about which the terms say nothing.
// It uses no terms if there is none.
func (a *access) skipRange(index *plan.Index) (r plan.Range, used []*term) {
	if !index.CanSkip || a.scan.Access.Mode != txn.Plain || !a.may(skipScans) {
		return plan.Range{}, nil
	}
	for skip := 1; skip < index.Declared && skip <= maxSkippedParts; skip++ {
		later := *index
		later.Parts = index.Parts[skip:]
		if r, used = rangeOf(&later, a.terms); (route{used: used}).narrows() {
			r.Skip = skip
			return r, used
		}
	}
	return plan.Range{}, nil
}

// skipRoute returns a skip scan, which for each value of an index's first parts seeks to a range of the next.
func (a *access) skipRoute(index *plan.Index) (route, bool) {
	r, used := a.skipRange(index)
	if len(used) == 0 {
		return route{}, false
	}
	skipping := route{paths: []plan.Path{{Index: index, Ranges: []plan.Range{r}}}, used: used, enforced: used}
	conditions := make([]expr.Expr, len(used))
	for i, t := range used {
		conditions[i] = t.condition
	}
	skipping.rows = max(a.table.rows()*a.selectivity(conditions...), 1)
	skipping.cost = a.leapCost(index, a.groupsOf(index, r.Skip)*(1+keysIn(r))) + a.readCost(a.table, index, 0, skipping.rows) + wholeTableCost
	if !a.covers(index) {
		skipping.cost += a.readCost(a.table, a.schema.Indexes[0], skipping.rows, skipping.rows)
	}
	return skipping, true
}

// groupsOf estimates how many values an index's first parts have between them.
func (a *access) groupsOf(index *plan.Index, parts int) float64 {
	return max(a.table.rows()/a.table.rowsPerKey(index, parts), 1)
}

// leapCost is that of some seeks of which each depends on the one before, so that their trips to the store cannot overlap.
func (a *access) leapCost(index *plan.Index, leaps float64) float64 {
	return startCost + leaps*a.readCost(a.table, index, batchedTrips, 1)
}
