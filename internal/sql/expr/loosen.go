package expr

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// Loosened is for a condition that compares a text column more strictly than its collation does, as name = BINARY 'a'
// does. It returns one on the bare column whose ranges in an index hold all the same rows, and others. It is nil if there is none.
func Loosened(condition Expr) Expr {
	operands := condition.Children()
	if len(operands) < 2 {
		return nil
	}
	coerced, ok := operands[0].(*call)
	if !ok || coerced.f != coercion {
		return nil
	}
	column, ok := coerced.args[0].(*Column)
	if !ok || kindOf(column.T) != kindText {
		return nil
	}
	own, strict := collationOf(column.T), collationOf(coerced.t)
	isBytewise := strict == sql.Collation_binary || strict == sql.Collation_utf8mb4_bin || strict == sql.Collation_utf8mb4_0900_bin
	if own.CharacterSet() != sql.CharacterSet_utf8mb4 || !isBytewise || !coerced.t.Equals(stringType(strict, widthIn(strict, column))) {
		return nil
	}
	// Bytes that are not UTF-8 equal no value of the column, and in a pattern they end the part that is known.
	asText := func(e Expr, change func(string) string) Expr {
		return apply(&Function{Name: "as_text", Eval: func(a *Arguments) value.Value { return value.Text(change(strings.ToValidUTF8(a.Text(0), "%"))) }}, stringType(own, unbounded), e)
	}
	unchanged := func(text string) string { return text }
	order := stringOrderOf(own)
	seesSpaces := stringOrderOf(strict).pads && !order.pads // but the strict comparison does not

	switch c := condition.(type) {
	case *Like:
		return &Like{column, asText(c.Pattern, unchanged), newMatcher(own, c.matcher.escape)}
	case *InList:
		if !seesSpaces {
			list := make([]Expr, len(c.List))
			for i, item := range c.List {
				list[i] = asText(item, unchanged)
			}
			return &InList{column, list, order}
		}
	case *Comparison:
		switch {
		case c.Op != Equal:
		case seesSpaces:
			low := func(text string) string { return strings.TrimRight(text, " ") }
			return &Between{column, asText(c.Right, low), asText(c.Right, func(text string) string { return low(text) + "0" }), order}
		default:
			return &Comparison{Equal, column, asText(c.Right, unchanged), order}
		}
	}
	return nil
}
