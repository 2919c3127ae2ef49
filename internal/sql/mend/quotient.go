package mend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// MySQL computes a quotient to nine or more places, and rounds it to those of its type only
// to show or store it. go-mysql-server rounds as soon as it leaves a run of operators.

// carriers returns the operands of e whose hidden places reach its result.
func carriers(ctx *sql.Context, e sql.Expression) []sql.Expression {
	var operands []sql.Expression
	switch e := e.(type) {
	case expression.ArithmeticOp, *expression.Wrapper, *expression.UnaryMinus, *function.AbsVal, *function.IfNull, *function.Coalesce, *converted, *roundedLast:
		operands = e.Children()
	case *function.If:
		operands = e.Children()[1:]
	case nullIf:
		operands = e.Children()[:1]
	case *expression.Case:
		for _, b := range e.Branches {
			operands = append(operands, b.Value)
		}
		if e.Else != nil {
			operands = append(operands, e.Else)
		}
	case *call:
		switch e.Expression.(type) {
		case *converted, *function.Greatest, *function.Least:
			operands = e.Children()
		}
	}
	if operands == nil || !types.IsDecimal(e.Type(ctx)) {
		return nil
	}
	return operands
}

func hasQuotient(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Div:
		return types.IsDecimal(e.Type(ctx))
	case *roundedLast:
		_, isCase := e.Expression.(*expression.Case)
		return !isCase || hasQuotient(ctx, e.Expression)
	case *expression.Alias:
		return hasQuotient(ctx, e.Child)
	case *plan.Subquery:
		selected := selectedBy(e)
		return selected != nil && hasQuotient(ctx, selected)
	}
	return slices.ContainsFunc(carriers(ctx, e), func(e sql.Expression) bool { return hasQuotient(ctx, e) })
}

// selectedBy returns the expression of a simple scalar subquery, or nil.
func selectedBy(s *plan.Subquery) sql.Expression {
	project, ok := s.Query.(*plan.Project)
	if !ok || len(project.Projections) != 1 {
		return nil
	}
	return project.Projections[0]
}

// keepPlaces returns e with the hidden places of its quotients, if it has any.
func keepPlaces(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !hasQuotient(ctx, e) {
		return e
	}
	switch e := e.(type) {
	case *plan.Subquery:
		project := *e.Query.(*plan.Project)
		project.Projections = []sql.Expression{keepPlaces(ctx, selectedBy(e))}
		return e.WithQuery(&project)
	case *expression.Alias:
		alias := *e
		alias.Child = keepPlaces(ctx, e.Child)
		return &alias
	}
	return &unrounded{e}
}

// quotients is a mender.
func quotients(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case expression.ArithmeticOp, expression.Comparer, *expression.Between:
		return mendQuotients(ctx, e)
	case *expression.Convert:
		if types.IsNumber(e.Type(ctx)) {
			return mendQuotients(ctx, e)
		}
	case *expression.SetField:
		return mendAssignment(ctx, e)
	case *call:
		if types.IsNumber(e.result) && carriers(ctx, e) == nil || isFunction(e.Expression, "format") {
			return mendQuotients(ctx, e)
		}
	case sql.FunctionExpression:
		if _, aggregates := e.(sql.WindowAdaptableExpression); !aggregates && types.IsFloat(e.Type(ctx)) {
			return mendQuotients(ctx, e)
		}
	}
	return nil, nil
}

func isFunction(e sql.Expression, name string) bool {
	f, ok := e.(sql.FunctionExpression)
	return ok && f.FunctionName() == name
}

// mendQuotients has e take its operands unrounded. It returns nil if it does already.
func mendQuotients(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	_, isOperator := e.(expression.ArithmeticOp)
	rounded := func(operand sql.Expression) bool {
		_, sameRun := operand.(expression.ArithmeticOp)
		return !(isOperator && sameRun) && hasQuotient(ctx, operand)
	}
	if !slices.ContainsFunc(e.Children(), rounded) {
		return nil, nil
	}
	operands := slices.Clone(e.Children())
	for i, operand := range operands {
		operands[i] = keepPlaces(ctx, operand)
	}
	mended, err := e.WithChildren(ctx, operands...)
	if err == nil && isOperator && types.IsDecimal(e.Type(ctx)) {
		mended = &roundedLast{mended, decimalType(placesOf(ctx, e))}
	}
	return mended, err
}

// mendAssignment lets a column round a quotient to its own places.
func mendAssignment(ctx *sql.Context, set *expression.SetField) (sql.Expression, error) {
	if _, isVariable := set.LeftChild.(*expression.UserVar); isVariable || isNumeric(set.LeftChild.Type(ctx)) {
		return mendQuotients(ctx, set)
	}
	return nil, nil
}

// Insert does the same for an INSERT, whose source projects what is given onto the table's
// columns. It works in place, as there may be very many values.
func Insert(ctx *sql.Context, insert *plan.InsertInto) {
	project, ok := insert.Source.(*plan.Project)
	schema := insert.Destination.Schema(ctx)
	if !ok || len(project.Projections) != len(schema) {
		return
	}
	var given [][]sql.Expression
	switch source := project.Child.(type) {
	case *plan.Values:
		given = source.ExpressionTuples
	case *plan.Project:
		given = [][]sql.Expression{source.Projections}
	}
	for i, e := range project.Projections {
		if field, ok := e.(*expression.GetField); ok && isNumeric(schema[i].Type) {
			for _, row := range given {
				if at := field.Index(); at < len(row) {
					row[at] = keepPlaces(ctx, row[at])
				}
			}
		}
	}
}

// unrounded is an expression with its hidden places.
type unrounded struct{ sql.Expression }

func (u *unrounded) Children() []sql.Expression { return []sql.Expression{u.Expression} }

func (*unrounded) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &unrounded{children[0]}, nil
}

func (u *unrounded) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return evalUnrounded(ctx, u.Expression, row)
}

// roundedLast is an operator or a CASE whose operands are unrounded.
type roundedLast struct {
	sql.Expression
	result sql.Type
}

func (r *roundedLast) Type(*sql.Context) sql.Type { return r.result }

func (r *roundedLast) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := r.Expression.WithChildren(ctx, children...)
	return &roundedLast{e, r.result}, err
}

func (r *roundedLast) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := evalUnrounded(ctx, r.Expression, row)
	if err != nil || v == nil {
		return nil, err
	}
	d, err := types.InternalDecimalType.ConvertToDecimal(v)
	if err != nil {
		return nil, err
	}
	return decimalOf(ratOf(d), scaleOf(r.Type(ctx))), nil
}

func evalUnrounded(ctx *sql.Context, e sql.Expression, row sql.Row) (v any, err error) {
	operands := carriers(ctx, e)
	if operands == nil {
		return e.Eval(ctx, row)
	}
	switch e := e.(type) {
	case *roundedLast:
		return evalUnrounded(ctx, e.Expression, row)
	case *function.IfNull, *function.Coalesce, *expression.Wrapper, *converted:
		for i := 0; i < len(operands) && v == nil && err == nil; i++ {
			v, err = evalUnrounded(ctx, operands[i], row)
		}
		return v, err
	case *function.If:
		return evalBranch(ctx, &expression.Case{Branches: []expression.CaseBranch{{Cond: e.Children()[0], Value: operands[0]}}, Else: operands[1]}, row)
	case *expression.Case:
		return evalBranch(ctx, e, row)
	}
	literals := slices.Clone(e.Children())
	for i, operand := range literals {
		if v, err = evalUnrounded(ctx, operand, row); err != nil {
			return nil, err
		}
		literals[i] = expression.NewLiteral(v, operand.Type(ctx))
	}
	if e, err = e.WithChildren(ctx, literals...); err != nil {
		return nil, err
	}
	switch e := e.(type) {
	case expression.ArithmeticOp:
		e.SetOpCount(-1) // which is how a comparison tells it not to round
	case *call:
		e.result = types.InternalDecimalType
	}
	return e.Eval(ctx, row)
}

func evalBranch(ctx *sql.Context, c *expression.Case, row sql.Row) (any, error) {
	for _, b := range c.Branches {
		if c.Expr != nil {
			b.Cond = expression.NewEquals(c.Expr, b.Cond)
		}
		if holds, err := sql.EvaluateCondition(ctx, b.Cond, row); err != nil {
			return nil, err
		} else if sql.IsTrue(holds) {
			return evalUnrounded(ctx, b.Value, row)
		}
	}
	if c.Else == nil {
		return nil, nil
	}
	return evalUnrounded(ctx, c.Else, row)
}
