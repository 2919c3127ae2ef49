package mend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Some expressions must be mended as they are bound: the time of an AS OF, which is
// evaluated at once, and a sum with an interval or a CONVERT ... USING, whose readers would expect another type.
// Only a function gets that chance, so Syntax puts them in a needless COALESCE(e, NULL).

func early(e sqlparser.Expr) sqlparser.Expr {
	if f, ok := e.(*sqlparser.FuncExpr); ok && isEarly(f) {
		return e
	}
	return callSyntax("coalesce", e, &sqlparser.NullVal{})
}

func isEarly(f *sqlparser.FuncExpr) bool {
	if len(f.Exprs) != 2 || !f.Name.EqualString("coalesce") {
		return false
	}
	last, ok := f.Exprs[1].(*sqlparser.AliasedExpr)
	if ok {
		_, ok = last.Expr.(*sqlparser.NullVal)
	}
	return ok
}

// hasten is for the columns of a query, or the arguments of a function.
func hasten(list sqlparser.SelectExprs) {
	for _, item := range list {
		if item, ok := item.(*sqlparser.AliasedExpr); ok && changesType(item.Expr) {
			item.Expr = early(item.Expr)
		}
	}
}

func changesType(e sqlparser.Expr) (found bool) {
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *sqlparser.FuncExpr, *sqlparser.Subquery:
			return false, nil // they have lists of their own
		case *sqlparser.ConvertUsingExpr:
			found = true
		case *sqlparser.BinaryExpr:
			_, left := node.Left.(*sqlparser.IntervalExpr)
			_, right := node.Right.(*sqlparser.IntervalExpr)
			found = found || left || right
		}
		return true, nil
	}, e)
	return found
}

// mendEarly returns nil unless e is what early wrote.
func mendEarly(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	c, ok := e.(*function.Coalesce)
	if !ok || len(c.Children()) != 2 {
		return nil, nil
	}
	if last, ok := c.Children()[1].(*expression.Literal); !ok || last.Val != nil {
		return nil, nil
	}
	e, _, err := transform.Expr(ctx, c.Children()[0], func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch e.(type) {
		case *expression.Arithmetic:
			return mender(mendInterval).expression(ctx, e)
		case *expression.ConvertUsing:
			return mender(mendUsing).expression(ctx, e)
		case *function.Now:
			return mender(mendNow).expression(ctx, e)
		}
		return e, transform.SameTree, nil
	})
	return e, err
}
