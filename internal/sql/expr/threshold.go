package expr

import "github.com/dolthub/go-mysql-server/sql/types"

// Threshold returns the column of a condition such as stock > 0 or balance - ? >= 10, and nil for any other.
// If such a condition has one answer for two values of its column, it has that for all between. It gives no warnings.
func Threshold(condition Expr) *Column {
	c, ok := condition.(*Comparison)
	switch {
	case !ok || c.Op != Less && c.Op != LessOrEqual && c.Op != Greater && c.Op != GreaterOrEqual:
		return nil
	case isGivenNumber(c.Right):
		return shiftedColumn(c.Left)
	case isGivenNumber(c.Left):
		return shiftedColumn(c.Right)
	}
	return nil
}

func shiftedColumn(e Expr) *Column {
	if a, ok := e.(*arithmetic); ok && (a.op == Plus || a.op == Minus) && isGivenNumber(a.right) {
		e = a.left
	}
	if c, ok := e.(*Column); ok && (types.IsInteger(c.T) || types.IsDecimal(c.T)) {
		return c
	}
	return nil
}

func isGivenNumber(e Expr) bool {
	switch e.(type) {
	case *Literal, *Param:
		return types.IsNumber(e.Type())
	}
	return false
}
