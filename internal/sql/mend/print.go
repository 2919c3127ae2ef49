package mend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Printable returns e in a form whose text parses back into it, as that is how a
// CHECK or a generated column is stored. go-mysql-server would print
// (a IS NULL) + (b IS NULL) without its parentheses, and LIKE without its ESCAPE.
func Printable(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	e, _, err := transform.Expr(ctx, e, mender(printable).expression)
	return e, err
}

func printable(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Not, *expression.And, *expression.Or, sql.FunctionExpression, *sql.ColumnDefaultValue:
		return nil, nil // their operands need no parentheses
	case *expression.Like:
		if e.Escape != nil {
			return &adorned{e, "(", " ESCAPE " + e.Escape.String() + ")"}, nil
		}
	}
	operands := slices.Clone(e.Children())
	if !slices.ContainsFunc(operands, bindsLoosely) {
		return nil, nil
	}
	for i, operand := range operands {
		if bindsLoosely(operand) {
			operands[i] = &adorned{operand, "(", ")"}
		}
	}
	return e.WithChildren(ctx, operands...)
}

func bindsLoosely(e sql.Expression) bool {
	switch e.(type) {
	case *expression.IsNull, *expression.IsTrue, *expression.Like:
		return true
	}
	return false
}

// adorned is an expression with text on either side.
type adorned struct {
	sql.Expression
	before, after string
}

func (a *adorned) String() string { return a.before + a.Expression.String() + a.after }

func (a *adorned) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := a.Expression.WithChildren(ctx, children...)
	return &adorned{e, a.before, a.after}, err
}

// SpanText returns a constant as a column of a TIME type prints it, or as it is if it is no TIME.
func SpanText(ctx *sql.Context, constant sql.Expression, t sql.Type) sql.Expression {
	if l, ok := constant.(*expression.Literal); ok && l.Val != nil {
		if text, err := Encode(ctx, t, l.Val); err == nil {
			return expression.NewLiteral(text.ToString(), types.LongText)
		}
	}
	return constant
}
