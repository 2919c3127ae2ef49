package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// noteMaterialized marks the floating-point items that MySQL would read from a temporary table for GROUP BY or DISTINCT, since
// a TEXT is assigned those as they are shown. It keeps no constant there, and a row that a key finds is constant.
// It computes an average only afterwards, and likewise any expression of aggregates unless DISTINCT compares it.
func (b *binder) noteMaterialized(q *block, order []plan.SortKey) {
	isFloat := func(it *item) bool { return it.Computed && types.IsFloat(it.T) }
	if !q.isGrouped() && !q.ast.QueryOpts.Distinct || !slices.ContainsFunc(q.items, isFloat) || len(q.windows) > 0 || q.rollup != nil {
		return
	}
	var read plan.ColumnSet
	for _, source := range q.scope.visible.sources {
		for _, c := range source.columns {
			read.Add(c.ID)
		}
	}
	constant := b.decidedBy(plan.ColumnSet{}, read)
	varies := func(e expr.Expr) bool { return !plan.Reads(e).Within(constant) }
	distinct := q.ast.QueryOpts.Distinct && (!q.isGrouped() || slices.ContainsFunc(q.keys, varies))
	if !distinct && !b.groupsInTable(q, order, constant) {
		return
	}
	for _, it := range q.items {
		isKept := distinct || !plan.Reads(it.value).Meets(q.groupColumns())
		if i := slices.IndexFunc(q.aggregates, func(call plan.AggregateCall) bool { return call.ID == it.ID }); i >= 0 {
			isKept = q.aggregates[i].Name != "avg"
		}
		if isFloat(it) && isKept && varies(it.value) {
			stored := *it.Column
			stored.Materialized = true
			it.Column = &stored
		}
	}
}

// groupsInTable reports whether MySQL needs a temporary table for GROUP BY, whatever plan it chooses:
// no index has the rows in the order of the keys, or the groups are sorted by an aggregate.
func (b *binder) groupsInTable(q *block, order []plan.SortKey, constant plan.ColumnSet) bool {
	var keys plan.ColumnSet
	computed := false
	for _, key := range q.keys {
		if c, isColumn := key.(*expr.Column); !plan.Reads(key).Within(constant) {
			computed = computed || !isColumn
			if isColumn {
				keys.Add(c.ID)
			}
		}
	}
	if keys.Empty() || computed {
		return computed
	}
	aggregated := q.groupColumns()
	for _, it := range q.items {
		if plan.Reads(it.value).Meets(aggregated) {
			aggregated.Add(it.ID)
		}
	}
	return slices.ContainsFunc(order, func(o plan.SortKey) bool { return plan.Reads(o.Value).Meets(aggregated) }) ||
		!slices.ContainsFunc(b.dependencies, func(d dependency) bool { return d.scan != nil && mayOrder(d.scan, keys, constant) })
}

// mayOrder reports whether some index of a table begins with the keys, if its constant parts are passed over.
func mayOrder(scan *plan.Scan, keys, constant plan.ColumnSet) bool {
	return slices.ContainsFunc(scan.Table.Schema().Indexes, func(ix *plan.Index) bool {
		var leading plan.ColumnSet
		for _, ordinal := range ix.Parts {
			if id := scan.Columns[ordinal].ID; keys.Has(id) {
				leading.Add(id)
			} else if !constant.Has(id) {
				break
			}
		}
		return ix.Kind == plan.Ordinary && !ix.Invisible && keys.Within(leading)
	})
}
