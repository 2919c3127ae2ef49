package bind

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// withTextKeys takes the conjuncts of a WHERE or an ON. It is for a write that matches one table's text with another's
// indexed integer. MySQL looks such text up in silence, so text that is no number fails a strict write only if it finds a row.
func (b *binder) withTextKeys(conditions []expr.Expr) (all []expr.Expr) {
	for _, condition := range conditions {
		if key, text := expr.IntegerAndText(condition); b.changes && key != nil && b.isLookedUp(key, text) {
			all = append(all, expr.LookUp(condition, key, text)...)
		} else {
			all = append(all, condition)
		}
	}
	return all
}

func (b *binder) isLookedUp(key, text *expr.Column) bool {
	return !text.Computed && slices.ContainsFunc(b.dependencies, func(d dependency) bool {
		return d.scan != nil && mayOrder(d.scan, plan.SetOf(key.ID), plan.ColumnSet{}) && !slices.Contains(d.scan.Outputs(), text.ID)
	})
}
