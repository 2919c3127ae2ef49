// Package mend corrects the answers that go-mysql-server gives differently from
// MySQL, whatever the tables beneath. Most come from one cause: it has several
// ways to compare two values (a filter, a hashed list, an index, a hash join),
// and each guesses for itself the type to compare them in. So mend settles that
// type before any of them is chosen. The rest are in single functions, which it
// computes itself, and in windows, set operations and LOAD DATA, which it runs itself.
//
// Package differential found most of these. It and the scripts of package server keep them fixed.
package mend

import (
	"cmp"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// Install affects every analyzer that is made after it. The lists of rules that it
// adds to are global, but no others also see simple writes and the bodies of triggers.
var Install = sync.OnceFunc(func() {
	const firstID = 1 << 20
	sql.DefaultMySQLParser = parser{sql.DefaultMySQLParser}
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault, analyzer.Rule{Id: firstID, Apply: mender(beforePlanning).rule})
	analyzer.OnceAfterAll = slices.Insert(analyzer.OnceAfterAll, 0, analyzer.Rule{Id: firstID + 1, Apply: mender(afterPlanning).rule})
	// A mended expression may have another type than the planner took it for. A UNION's own allows for both sides'.
	analyzer.DefaultValidationRules = slices.DeleteFunc(analyzer.DefaultValidationRules, func(r analyzer.Rule) bool { return r.Id.String() == "validateUnionSchemasMatch" })
	analyzer.OnceBeforeDefault = slices.Insert(analyzer.OnceBeforeDefault, 0, analyzer.Rule{Id: firstID + 2, Apply: exposeChecks})
	// This would apply @@sql_select_limit to INSERT ... SELECT too. The session applies it instead.
	analyzer.OnceBeforeDefault = slices.DeleteFunc(analyzer.OnceBeforeDefault, func(r analyzer.Rule) bool { return r.Id.String() == "applyDefaultSelectLimit" })
	simplify := slices.IndexFunc(analyzer.OnceBeforeDefault, func(r analyzer.Rule) bool { return r.Id.String() == "simplifyFilters" })
	analyzer.OnceBeforeDefault = slices.Insert(analyzer.OnceBeforeDefault, simplify, analyzer.Rule{Id: firstID + 10, Apply: mender(beforeSimplifying).rule})
	copies := slices.IndexFunc(analyzer.OnceBeforeDefault, func(r analyzer.Rule) bool { return r.Id.String() == "resolveCreateSelect" })
	analyzer.OnceBeforeDefault[copies].Apply = mendCopies(analyzer.OnceBeforeDefault[copies].Apply)
	groupBy := slices.IndexFunc(analyzer.OnceBeforeDefault, func(r analyzer.Rule) bool { return r.Id.String() == "validateGroupBy" })
	analyzer.OnceBeforeDefault[groupBy].Apply = allowConstantsInGroups(analyzer.OnceBeforeDefault[groupBy].Apply)
})

// Build runs the nodes that go-mysql-server would run wrongly. For others it returns nil.
func Build(ctx *sql.Context, builder sql.NodeExecBuilder, n sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := n.(type) {
	case *plan.Distinct:
		if len(n.DistinctOn()) == 0 {
			return buildDistinct(ctx, builder, n.Child, row)
		}
	case *plan.OrderedDistinct:
		return buildDistinct(ctx, builder, n.Child, row)
	case *plan.RecursiveCte:
		return buildRecursion(ctx, builder, n, row)
	case *plan.SetOp:
		return buildSetOp(ctx, builder, n, row)
	case *plan.JSONTable:
		return buildJSONTable(ctx, n, row)
	case *plan.Window:
		return buildWindow(ctx, builder, n, row)
	}
	return nil, nil
}

// mender returns an expression's replacement, or nil. It may meet one several times.
type mender func(*sql.Context, sql.Expression) (sql.Expression, error)

// beforeSimplifying is for what the planner would work out by itself, even before it plans.
func beforeSimplifying(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Like:
		return mendLike(ctx, e), nil
	case expression.Comparer, *expression.Between:
		if !transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool { return isColumn(e) }) {
			if operands := slices.Clone(e.Children()); spellDates(ctx, operands) || spellNumbers(ctx, operands) {
				return e.WithChildren(ctx, operands...)
			}
			return padComparison(ctx, e)
		}
	}
	return nil, nil
}

func beforePlanning(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case shielded:
		return e.Expression, nil
	case *expression.Div, *expression.IntDiv, *expression.Mod, *expression.UnaryMinus, *expression.And, *expression.Or, *expression.Xor, *expression.IsTrue:
		if mended, err := mendOperands(ctx, e); mended != nil || err != nil {
			return mended, err
		}
	case *expression.BitOp:
		return mendBitOp(ctx, e)
	case *expression.SetField:
		return mendSpanAssignment(ctx, e), nil
	case *function.Now:
		return mendNow(ctx, e)
	case *expression.Arithmetic:
		if mended, err := mendInterval(ctx, e); mended != nil || err != nil {
			return mended, err
		}
		return mendOperands(ctx, e)
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
		return mendComparison(ctx, e)
	case *expression.NullSafeEquals:
		return mendNullSafeEquals(ctx, e), nil
	case *expression.InTuple:
		return mendInList(ctx, e), nil
	case *plan.InSubquery:
		return mendInSubquery(ctx, e, false), nil
	case *expression.Not:
		if in, ok := e.Child.(*plan.InSubquery); ok {
			return negate(mendInSubquery(ctx, in, true)), nil
		}
		return mendOperands(ctx, e)
	case *aggregation.CountDistinct:
		return mendCountDistinct(e), nil
	case *plan.ExistsSubquery:
		return mendExists(e), nil
	}
	return mendFunction(ctx, e)
}

// afterPlanning is for what the planner must see as it is, to match an index.
func afterPlanning(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	mended, err := mendPlanned(ctx, e)
	if err != nil {
		return nil, err
	}
	padded, err := padComparison(ctx, cmp.Or(mended, e))
	if err != nil {
		return nil, err
	}
	precise, err := quotients(ctx, cmp.Or(padded, mended, e))
	return cmp.Or(precise, padded, mended), err
}

func mendPlanned(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case ordered:
		return padOrder(ctx, e.Expression), nil
	case *aggregation.Min, *aggregation.Max:
		return padExtreme(ctx, e.(sql.Aggregation))
	case *plan.InSubquery:
		return collateInSubquery(ctx, e), nil
	case *expression.Arithmetic:
		return mendArithmetic(ctx, e)
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
		if slices.ContainsFunc(e.Children(), func(e sql.Expression) bool { return isColumn(e) && types.IsDecimal(e.Type(ctx)) }) {
			return mendComparison(ctx, e) // moved into a derived table, the column has its own scale again
		}
	case *expression.UnaryMinus:
		return mendNegation(ctx, e), nil
	case *expression.Mod:
		return mendRemainder(ctx, e), nil
	case *expression.IntDiv:
		return mendIntegerDivision(ctx, e), nil
	case *aggregation.GroupConcat:
		return mendGroupConcat(ctx, e), nil
	case *expression.HashInTuple:
		if types.IsTextOnly(e.Left().Type(ctx)) {
			return mendTextList(ctx, e)
		} else if t := e.Left().Type(ctx); timespan.Is(t) && t != types.Time { // the same, and they would be hashed as 0
			return expression.NewHashInTuple(ctx, &converted{e.Left(), types.Time}, e.Right())
		}
		return mendTupleList(ctx, e, false), nil
	case *expression.Not:
		if in, ok := e.Child.(*expression.HashInTuple); ok {
			return negate(mendTupleList(ctx, in, true)), nil
		}
	}
	return mendFunction(ctx, e) // again, as the types of its arguments may have changed
}

func negate(mended sql.Expression) sql.Expression {
	if mended == nil {
		return nil
	}
	return expression.NewNot(mended)
}

// Expression mends one that is part of no plan, such as a generated column's.
func Expression(ctx *sql.Context, e sql.Expression) (_ sql.Expression, err error) {
	if e, _, err = transform.Expr(ctx, e, mender(beforePlanning).expression); err == nil {
		e, _, err = transform.Expr(ctx, e, mender(afterPlanning).expression)
	}
	return e, err
}

func (m mender) rule(ctx *sql.Context, _ *analyzer.Analyzer, n sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(n) {
		return n, transform.SameTree, nil // its expressions are to be stored
	}
	return m.node(ctx, n)
}

func (m mender) node(ctx *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, n, func(ctx *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
		n, same, err := transform.OneNodeExpressions(ctx, n, m.expression)
		if err == nil && hasCondition(n) {
			var sameHints transform.TreeIdentity
			n, sameHints, err = hintLikes(ctx, n)
			same = same && sameHints
		}
		switch n := n.(type) {
		case *plan.Sort, *plan.TopN, *plan.CaseStatement:
			keyed, errKeying := sortDocuments(ctx, n)
			if mended, err := m.sort(ctx, cmp.Or(keyed, n)); mended != nil || keyed != nil || cmp.Or(errKeying, err) != nil {
				return cmp.Or(mended, keyed), transform.NewTree, cmp.Or(errKeying, err)
			}
		case *plan.RangeHeap:
			n.ComparisonType = Padded(n.ComparisonType)
		case *plan.InsertInto: // its source is not among its children
			if source, sameSource, err := m.node(ctx, n.Source); err != nil || !sameSource {
				return n.WithSource(source), transform.NewTree, err
			}
		case *plan.SetOp:
			if mended, err := mendSetOp(ctx, n); mended != nil || err != nil {
				return mended, transform.NewTree, err
			}
		case *plan.Project:
			if mended := retypeDates(ctx, n); mended != nil {
				return mended, transform.NewTree, nil
			}
		case *plan.Filter:
			if types.IsText(n.Expression.Type(ctx)) {
				mended, err := n.WithExpressions(ctx, asCondition(ctx, n.Expression))
				return mended, transform.NewTree, err
			}
			if mended, sameFilter, err := mendSetOpFilter(ctx, n); err != nil || !sameFilter {
				return mended, transform.NewTree, err
			}
		case *plan.JoinNode:
			if mended := mendMergeJoin(ctx, n); mended != nil {
				return mended, transform.NewTree, nil
			}
		case *plan.HashLookup:
			if mended := mendHashJoin(ctx, n); mended != nil {
				return mended, transform.NewTree, nil
			}
		}
		return n, same, err
	})
}

func hasCondition(n sql.Node) bool {
	switch n.(type) {
	case *plan.Filter, *plan.JoinNode:
		return true
	}
	return false
}

// sort mends what n sorts by, or a CASE statement compares. It returns nil if nothing changes.
func (m mender) sort(ctx *sql.Context, n sql.Node) (sql.Node, error) {
	keys, changed := slices.Clone(n.(sql.Expressioner).Expressions()), false
	for i, e := range keys {
		mended, err := m(ctx, ordered{e})
		if err != nil {
			return nil, err
		}
		keys[i], changed = cmp.Or(mended, e), changed || mended != nil
	}
	if !changed {
		return nil, nil
	}
	return n.(sql.Expressioner).WithExpressions(ctx, keys...)
}

func (m mender) expression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if subquery, ok := e.(*plan.Subquery); ok {
		query, same, err := m.node(ctx, subquery.Query)
		if err != nil || same {
			return e, transform.SameTree, err
		}
		return subquery.WithQuery(query), transform.NewTree, nil
	}
	mended, err := m(ctx, e)
	if mended == nil || err != nil {
		return e, transform.SameTree, err
	}
	return mended, transform.NewTree, nil
}
