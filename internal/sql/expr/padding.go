package expr

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// Padding is what a numeric column's declaration adds to the text of its values. It is not part
// of the type, since it is lost as soon as anything is computed from the column.
type Padding struct {
	Width  int // to which ZEROFILL fills with zeros
	Places int // after the point, for DOUBLE(5,2)
}

// asText returns what e stands for where a string is wanted.
func (b *Builder) asText(e Expr) Expr {
	column, ok := e.(*Column)
	if !ok || column.Padding == (Padding{}) {
		return e
	}
	const longestNumber = 512
	padded := apply(padNumber, stringType(b.connection(), longestNumber), e, integerLiteral(column.Padding.Width), integerLiteral(column.Padding.Places))
	padded.level = coercible
	return padded
}

func integerLiteral(n int) Expr { return &Literal{int64(n), types.Int64} }

var padNumber = &Function{Name: "pad_number", Eval: func(a *Arguments) any {
	text := a.Text(0)
	if places := a.count(2, 0); places > 0 {
		text = strconv.FormatFloat(a.Float(0), 'f', places, 64)
	}
	return strings.Repeat("0", max(a.count(1, 0)-len(text), 0)) + text
}}
