package plan

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
)

// RoundsWhatItReads reports whether the rows that a write reads may decide if it gives a note about rounding a DECIMAL.
// An increment's note goes by its amount alone.
func (w *Write) RoundsWhatItReads() bool {
	for _, target := range w.Targets {
		for _, set := range target.Set {
			value := set.Value
			if value != nil {
				if amount, ok := expr.Increment(value, target.Row+expr.ColumnID(set.Ordinal)); ok {
					value = amount
				}
			}
			if target.rounds(set.Ordinal, value) {
				return true
			}
		}
		for i := 0; i < len(w.Columns) && w.Input != nil; i++ {
			if target.rounds(w.Columns[i], w.Rows[0][i]) {
				return true
			}
		}
	}
	return false
}

// rounds reports whether a value, which may be nil, comes from a row and may have more places than a DECIMAL column.
func (t *Target) rounds(ordinal int, value expr.Expr) bool {
	to, isDecimal := t.Table.Schema().Columns[ordinal].Type.(sql.DecimalType)
	if !isDecimal || value == nil || Reads(value).Empty() {
		return false
	} else if from, exact := value.Type().(sql.DecimalType); exact {
		return from.Scale() > to.Scale()
	}
	return !types.IsInteger(value.Type())
}
