package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// compareValues is Builder.Compare, but for a write that matches one table's text with another's indexed number.
// MySQL looks such text up in silence, so text that is no number fails a strict write only if it finds a row.
// It is not for IN, whose subquery is hashed only if its test is all equalities.
func (b *binder) compareValues(op expr.Op, left, right expr.Expr) (expr.Expr, error) {
	for _, pair := range [...][2]expr.Expr{{left, right}, {right, left}} {
		if b.changes && op == expr.Equal && b.looksUpText(pair[0], pair[1]) {
			return b.build.LookUp(pair[0], pair[1])
		}
	}
	return b.build.Compare(op, left, right)
}

func (b *binder) looksUpText(key, text expr.Expr) bool {
	number, ok := key.(*expr.Column)
	column, isColumn := text.(*expr.Column)
	if !ok || !isColumn || !types.IsInteger(number.T) || !types.IsTextOnly(column.T) || column.Computed {
		return false
	}
	return slices.ContainsFunc(b.dependencies, func(d dependency) bool {
		return d.scan != nil && mayOrder(d.scan, plan.SetOf(number.ID), plan.ColumnSet{}) && !slices.Contains(d.scan.Outputs(), column.ID)
	})
}
