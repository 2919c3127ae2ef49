package storage

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/mend"
)

// Correct fits an analysed plan to these tables. Every plan needs it, once.
func Correct(ctx *sql.Context, n sql.Node) (sql.Node, error) {
	_, truncates := n.(*plan.Truncate)
	if _, isBlock := n.(*plan.Block); isBlock || plan.IsDDLNode(n) && !truncates {
		return n, nil // their expressions are to be stored
	}
	tellDemand(n, math.MaxInt)
	corrected, _, err := correctNode(ctx, n)
	return corrected, err
}

// tellDemand tells tables how many rows each of their scans is sure to be asked for.
func tellDemand(n sql.Node, rows int) {
	switch n := n.(type) {
	case *plan.IndexedTableAccess:
		if t, ok := sql.GetUnderlyingTable(n.Table).(*table); ok {
			t.demand = rows
		}
	case *plan.JoinNode:
		return
	case *plan.Sort, *plan.TopN, *plan.GroupBy:
		rows = math.MaxInt
	case *plan.Limit:
		if rows = 0; isLiteral(n.Limit) {
			rows = int(min(counterValue(n.Limit.(*expression.Literal).Value()), math.MaxInt))
		}
	}
	for _, child := range n.Children() {
		tellDemand(child, rows)
	}
}

func isLiteral(e sql.Expression) bool {
	_, ok := e.(*expression.Literal)
	return ok
}

func correctNode(ctx *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, n, func(ctx *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if err := correctVirtualColumns(ctx, n); err != nil {
			return nil, transform.SameTree, err
		}
		n, same, err := transform.OneNodeExpressions(ctx, n, correctExpression)
		if insert, ok := n.(*plan.InsertInto); ok && err == nil { // its source is not among its children
			mend.Insert(ctx, insert)
			if source, sameSource, err := correctNode(ctx, insert.Source); err != nil || !sameSource {
				return insert.WithSource(source), transform.NewTree, err
			}
		}
		return n, same, err
	})
}

// correctVirtualColumns works in place: their expressions are the table's, not the node's.
func correctVirtualColumns(ctx *sql.Context, n sql.Node) (err error) {
	var t sql.Table
	switch n := n.(type) {
	case *plan.ResolvedTable:
		t = n.Table
	case *plan.IndexedTableAccess:
		t = n.Table
	}
	if virtual, ok := plan.FindVirtualColumnTable(t); ok {
		for i := 0; i < len(virtual.Projections) && err == nil; i++ {
			// As in layout.compile, or a row would not be where its index says.
			if virtual.Projections[i], _, err = transform.Expr(ctx, virtual.Projections[i], correctExpression); err == nil {
				virtual.Projections[i], err = mend.Expression(ctx, virtual.Projections[i])
			}
		}
	}
	return err
}

func correctExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	subquery, ok := e.(*plan.Subquery)
	if !ok {
		return fetchArguments(ctx, e)
	}
	query, same, err := correctNode(ctx, subquery.Query)
	if err != nil || same {
		return e, same, err
	}
	return subquery.WithQuery(query), transform.NewTree, nil
}

// fetchArguments fetches the large values that a function is given. Many would
// otherwise fail on a value that is not yet fetched, and some would give a wrong answer.
func fetchArguments(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *function.Length:
		if e.CountType == function.NumBytes {
			return e, transform.SameTree, nil
		}
	case *function.Values, *function.IsNull, sql.Aggregation, sql.WindowAggregation:
		return e, transform.SameTree, nil
	case sql.FunctionExpression, *expression.ConvertUsing:
	default:
		return e, transform.SameTree, nil
	}
	arguments, same := slices.Clone(e.Children()), transform.SameTree
	for i, argument := range arguments {
		switch argument.(type) {
		case *expression.GetField, *plan.Subquery:
			if t := argument.Type(ctx); types.IsTextBlob(t) || types.IsJSON(t) {
				arguments[i], same = fetched{argument}, transform.NewTree
			}
		}
	}
	if same {
		return e, same, nil
	}
	e, err := e.WithChildren(ctx, arguments...)
	return e, same, err
}

// fetched is an expression whose value is fetched, if it is large.
type fetched struct{ sql.Expression }

func (e fetched) Children() []sql.Expression { return []sql.Expression{e.Expression} }

func (e fetched) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return fetched{children[0]}, nil
}

func (e fetched) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, e.Expression)
}

func (e fetched) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := e.Expression.Eval(ctx, r)
	if err != nil {
		return nil, err
	}
	return sql.UnwrapAny(ctx, v)
}
