package mend

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sortkey"
)

// go-mysql-server lets trailing spaces count in every collation. In those that pad,
// its operands are given a type that compares rightly, or are replaced by their keys
// where it would hash them. That waits until the planner has chosen its indexes.

// padded is for comparing only. Much of go-mysql-server would not know it for text.
type padded struct {
	sql.StringType
	keys *sortkey.Codec
}

// Padded returns the type in which to compare values of t.
func Padded(t sql.Type) sql.Type {
	if !sortkey.Pads(t) {
		return t
	}
	keys, _ := sortkey.For(t)
	return padded{types.CreateLongText(t.(sql.StringType).Collation()), &keys}
}

func (p padded) Promote() sql.Type { return p }

func (p padded) Equals(t sql.Type) bool {
	other, ok := t.(padded)
	return ok && other.Collation() == p.Collation()
}

func (p padded) Compare(ctx context.Context, a, b any) (int, error) {
	if hasNulls, order := types.CompareNulls(a, b); hasNulls {
		return order, nil
	}
	x, errA := p.text(ctx, a)
	y, errB := p.text(ctx, b)
	return p.keys.ComparePadded(x, y), cmp.Or(errA, errB)
}

func (p padded) text(ctx context.Context, v any) (text string, err error) {
	if v, err = sql.UnwrapAny(ctx, v); err != nil {
		return "", err
	}
	if _, ok := v.(string); !ok {
		v, _, err = p.Convert(ctx, v)
	}
	text, _ = v.(string)
	return text, err
}

func isPadded(ctx *sql.Context, e sql.Expression) bool {
	_, ok := e.Type(ctx).(padded)
	return ok
}

// textAmong returns the type in which the operands that are text compare, or nil if
// fewer than two are.
func textAmong(ctx *sql.Context, operands []sql.Expression) sql.Type {
	var texts []sql.Expression
	for _, e := range operands {
		if types.IsTextOnly(e.Type(ctx)) {
			texts = append(texts, e)
		}
	}
	if len(texts) < 2 {
		return nil
	}
	return commonText(ctx, texts)
}

// padOperands returns the operands of a comparison, or nil to leave them as they are.
func padOperands(ctx *sql.Context, operands []sql.Expression) []sql.Expression {
	switch first := operands[0].Type(ctx); {
	case types.IsTuple(first):
		return weighRows(ctx, operands)
	case !types.IsTextOnly(first) || isPadded(ctx, operands[0]):
		return nil
	}
	common := textAmong(ctx, operands)
	if !sortkey.Pads(common) {
		return nil
	}
	common, operands = Padded(common), slices.Clone(operands)
	for i, e := range operands {
		if types.IsTextOnly(e.Type(ctx)) {
			operands[i] = &converted{e, common}
		}
	}
	return operands
}

// padComparison is a mender.
func padComparison(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
		if operands := padOperands(ctx, e.Children()); operands != nil {
			return e.WithChildren(ctx, operands...)
		}
	case *expression.InTuple:
		if list, ok := e.Right().(expression.Tuple); ok {
			if operands := padOperands(ctx, append([]sql.Expression{e.Left()}, list...)); operands != nil {
				return expression.NewInTuple(operands[0], expression.Tuple(operands[1:])), nil
			}
		}
	case *expression.HashInTuple:
		operands := append([]sql.Expression{e.Left()}, e.Right().Children()...)
		if types.IsTuple(e.Left().Type(ctx)) {
			operands = weighRows(ctx, operands)
		} else {
			operands = weighPadded(ctx, operands)
		}
		if operands != nil {
			return expression.NewHashInTuple(ctx, operands[0], expression.Tuple(operands[1:]))
		}
	}
	return nil, nil
}

// padCase is for CASE x WHEN y.
func padCase(ctx *sql.Context, c *expression.Case) *expression.Case {
	if c.Expr == nil {
		return c
	}
	operands, branches := []sql.Expression{c.Expr}, slices.Clone(c.Branches)
	for _, b := range branches {
		operands = append(operands, b.Cond)
	}
	if !spellDates(ctx, operands) && (types.IsYear(c.Expr.Type(ctx)) || !spellNumbers(ctx, operands)) {
		if operands = padOperands(ctx, operands); operands == nil {
			return c
		}
	}
	for i := range branches {
		branches[i].Cond = operands[i+1]
	}
	return expression.NewCase(operands[0], branches, c.Else)
}

// padExtreme is for MIN and MAX.
func padExtreme(ctx *sql.Context, a sql.Aggregation) (sql.Expression, error) {
	argument := padOrder(ctx, a.Children()[0])
	if argument == nil {
		return nil, nil
	}
	return (&aggregate{a, a.Type(ctx), nil}).WithChildren(ctx, append([]sql.Expression{argument}, a.Children()[1:]...)...)
}

// ordered asks a mender for what to sort by in place of its expression.
type ordered struct{ sql.Expression }

func padOrder(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); sortkey.Pads(t) && !isPadded(ctx, e) {
		return &converted{e, Padded(t)}
	}
	return nil
}

func padConditions(ctx *sql.Context, conditions sql.SortConditions) sql.SortConditions {
	conditions = slices.Clone(conditions)
	for i, c := range conditions {
		conditions[i].Expr = cmp.Or(padOrder(ctx, c.Expr), c.Expr)
	}
	return conditions
}
