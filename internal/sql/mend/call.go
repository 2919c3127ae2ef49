package mend

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// call computes one of go-mysql-server's expressions in another way. That still gives
// it its arguments and its text. If an argument is NULL, so is the result.
type call struct {
	sql.Expression
	result sql.Type
	eval   func(*arguments) any
}

func (c *call) Type(*sql.Context) sql.Type { return c.result }

func (c *call) IsNullable(ctx *sql.Context) bool {
	return !types.IsNumber(c.result) || c.Expression.IsNullable(ctx)
}

// Children has the count of an interval in its place, which the planner allows only where it expects one.
func (c *call) Children() []sql.Expression {
	children := slices.Clone(c.Expression.Children())
	for i, e := range children {
		if interval, ok := e.(*expression.Interval); ok {
			children[i] = interval.Child
		}
	}
	return children
}

func (c *call) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	children = slices.Clone(children)
	for i, old := range c.Children() {
		if IsHexadecimal(children[i]) && !IsHexadecimal(old) { // the planner has worked out a binary string
			children[i] = itself{children[i]}
		}
	}
	e, err := withArguments(ctx, c.Expression, children)
	return &call{e, c.result, c.eval}, err
}

func withArguments(ctx *sql.Context, e sql.Expression, arguments []sql.Expression) (sql.Expression, error) {
	for i, old := range e.Children() {
		if interval, ok := old.(*expression.Interval); ok {
			arguments[i] = expression.NewInterval(arguments[i], interval.Unit)
		}
	}
	return e.WithChildren(ctx, arguments...)
}

func (c *call) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := sql.GetCoercibility(ctx, c.Expression)
	if c.result == types.LongBlob {
		collation = sql.Collation_binary
	}
	return collation, coercibility
}

func (c *call) Eval(ctx *sql.Context, row sql.Row) (any, error) { return c.evaluate(ctx, row, false) }

func (c *call) evaluate(ctx *sql.Context, row sql.Row, takesNull bool) (any, error) {
	a := &arguments{ctx: ctx, library: c.Expression, result: c.result, operands: c.Children()}
	for _, e := range a.operands {
		v, err := e.Eval(ctx, row)
		if err == nil {
			v, err = sql.UnwrapAny(ctx, v)
		}
		if err != nil || v == nil && !takesNull {
			return nil, err
		}
		a.values, a.types = append(a.values, v), append(a.types, e.Type(ctx))
	}
	v := c.eval(a)
	if text, ok := v.(string); ok && types.IsBinaryType(c.result) {
		v = []byte(text)
	}
	return v, a.err
}

// lenientCall is a call that decides for itself what a NULL means.
type lenientCall struct{ *call }

func (c lenientCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return c.evaluate(ctx, row, true)
}

func (c lenientCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := c.call.WithChildren(ctx, children...)
	return lenientCall{e.(*call)}, err
}

// arguments are those of one call. They keep the first error in converting them.
type arguments struct {
	ctx      *sql.Context
	library  sql.Expression
	result   sql.Type
	operands []sql.Expression
	values   []any
	types    []sql.Type
	err      error
}

func (a *arguments) check(err error) { a.err = cmp.Or(a.err, err) }

func (a *arguments) text(i int) string {
	text, err := textOf(a.ctx, a.types[i], a.values[i])
	a.check(err)
	return text
}

func (a *arguments) decimal(i int) *apd.Decimal {
	d, err := types.InternalDecimalType.ConvertToDecimal(a.values[i])
	a.check(err)
	return cmp.Or(d, new(apd.Decimal))
}

// unmended returns go-mysql-server's answer.
func (a *arguments) unmended() any {
	literals := make([]sql.Expression, len(a.values))
	for i, v := range a.values {
		literals[i] = expression.NewLiteral(v, a.types[i])
	}
	var v any
	e, err := withArguments(a.ctx, a.library, literals)
	if err == nil {
		v, err = e.Eval(a.ctx, nil)
	}
	a.check(err)
	return v
}
