package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// windowFunctions are those that are no aggregates. One with no type has that of its first argument.
var windowFunctions = map[string]struct {
	least, most int // arguments
	result      sql.Type
}{
	"row_number": {0, 0, types.Uint64}, "rank": {0, 0, types.Uint64}, "dense_rank": {0, 0, types.Uint64}, "ntile": {1, 1, types.Uint64},
	"percent_rank": {0, 0, types.Float64}, "cume_dist": {0, 0, types.Float64},
	"lag": {1, 3, nil}, "lead": {1, 3, nil}, "first_value": {1, 1, nil}, "last_value": {1, 1, nil}, "nth_value": {2, 2, nil},
}

func (q *block) windowColumns() (ids plan.ColumnSet) {
	for _, window := range q.windows {
		for _, call := range window.Calls {
			ids.Add(call.ID)
		}
	}
	return ids
}

// windowCall binds a function with OVER, and returns the column that has its value.
func (b *binder) windowCall(s *scope, name string, ast *sqlparser.FuncExpr) expr.Expr {
	q := s.block
	if q.scope == nil || q.inWindow || q.clause != inFieldList && q.clause != inOrderBy || b.aggregateDepth(q) > 0 {
		fail(errMisplacedWindow.New("You cannot use the window function '%s' in this context", name))
	}
	if ast.Distinct {
		refuse("DISTINCT is not supported in a window function; use it in a derived table")
	}
	in := q.clause
	q.inWindow = true
	call, nullable := b.windowFunction(s, name, ast.Exprs)
	q.clause = inWindow
	checkWindows(len(q.ast.Window))
	def := q.inherit((*sqlparser.WindowDef)(ast.Over), 0)
	window := &plan.Window{OrderBy: b.sortKeys(s, def.OrderBy)}
	for _, e := range def.PartitionBy {
		window.Partition = append(window.Partition, expr.Shown(b.scalar(s, e)))
	}
	call.Frame = b.frame(s, def.Frame, window.OrderBy)
	q.clause, q.inWindow = in, false

	c := b.newColumn(name+"(...) over (...)", call.T, nullable)
	call.ID, b.owners[c.ID], c.Computed = c.ID, q, true
	switch {
	case call.Aggregate != nil:
		c.Padding = call.Aggregate.Padding()
		if name == "min" || name == "max" {
			c.Firmness = b.build.FirmnessOf(call.Aggregate.Args...)
		}
	case name == "lag" || name == "lead":
		c.Padding, c.Firmness = expr.CommonPadding(call.Args[0], call.Args[2]), b.build.FirmnessOf(call.Args[0], call.Args[2])
	case nullable:
		c.Padding, c.Firmness = expr.CommonPadding(call.Args[0]), b.build.FirmnessOf(call.Args[0])
	}
	if i := slices.IndexFunc(q.windows, func(other *plan.Window) bool { return sameWindow(window, other) }); i >= 0 {
		window = q.windows[i]
	} else {
		q.windows = append(q.windows, window)
	}
	checkWindows(len(q.windows))
	window.Calls = append(window.Calls, call)
	return expr.Shown(c)
}

func checkWindows(n int) {
	if n > maxWindows {
		fail(sqlerr.TooDeep.New("Too many windows; a query can have only %d", maxWindows))
	}
}

func sameWindow(a, b *plan.Window) bool {
	return slices.EqualFunc(a.Partition, b.Partition, expr.Same) &&
		slices.EqualFunc(a.OrderBy, b.OrderBy, func(x, y plan.SortKey) bool { return x.Descending == y.Descending && expr.Same(x.Value, y.Value) })
}

func (b *binder) windowFunction(s *scope, name string, args sqlparser.SelectExprs) (call plan.WindowCall, nullable bool) {
	call.Name = name
	if expr.IsAggregate(name) {
		call.Aggregate = b.aggregateFunction(s, name, args, false)
		call.T = call.Aggregate.T
		return call, call.Aggregate.Null
	}
	f, ok := windowFunctions[name]
	if !ok {
		refuse("%s is not a window function", name)
	}
	if len(args) < f.least || len(args) > f.most {
		fail(errArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name))
	}
	call.Args, call.T = b.windowArguments(s, name, argumentsOf(args)), f.result
	if name == "lag" || name == "lead" {
		call.Args = append(call.Args, []expr.Expr{nil, integer(1), &expr.Literal{T: types.Null}}[len(args):]...)
		if len(args) == 3 {
			values := must(b.build.Unify([]expr.Expr{call.Args[0], call.Args[2]}))
			call.Args[0], call.Args[2] = values[0], expr.Shown(values[1])
		}
	}
	if call.T == nil {
		call.Args[0] = expr.WithoutMembers(expr.Shown(call.Args[0]))
		call.T = expr.NotBoolean(call.Args[0].Type())
	}
	return call, f.result == nil
}

// windowArguments binds a value, a number of rows and a default, or as many of those as there are. NTILE has only the number.
func (b *binder) windowArguments(s *scope, name string, args []sqlparser.Expr) []expr.Expr {
	switch {
	case name == "ntile":
		return []expr.Expr{b.count(s, args[0], name)}
	case len(args) < 2:
		return b.translator(s).operands(args...)
	}
	values := b.translator(s).peers(expr.InChoice, nil, slices.Concat(args[:1], args[2:])...)
	return slices.Insert(values, 1, b.count(s, args[1], name))
}

// inherit completes a window from the named one that it builds on.
func (q *block) inherit(def *sqlparser.WindowDef, depth int) sqlparser.WindowDef {
	if def.NameRef.IsEmpty() {
		return *def
	}
	named := slices.DeleteFunc(slices.Clone(q.ast.Window), func(w *sqlparser.WindowDef) bool { return !w.Name.Equal(def.NameRef) })
	switch {
	case len(named) == 0:
		fail(errUnknownWindow.New("Window name '%s' is not defined", def.NameRef))
	case len(named) > 1:
		fail(errDuplicateWindow.New("Window '%s' is defined twice", def.NameRef))
	case depth > len(q.ast.Window):
		fail(errWindowCycle.New("There is a circularity in the window dependency graph"))
	}
	base := q.inherit(named[0], depth+1)
	if len(def.PartitionBy) > 0 || len(def.OrderBy) > 0 && len(base.OrderBy) > 0 || base.Frame != nil && (def.Frame != nil || len(def.OrderBy) > 0) {
		fail(errWindowInherits.New("A window that builds on '%s' can add only an ORDER BY or a frame that it lacks", def.NameRef))
	}
	if len(def.OrderBy) > 0 {
		base.OrderBy = def.OrderBy
	}
	if def.Frame != nil {
		base.Frame = def.Frame
	}
	return base
}

var boundKinds = map[sqlparser.BoundType]plan.BoundKind{
	sqlparser.UnboundedPreceding: plan.UnboundedPreceding, sqlparser.ExprPreceding: plan.Preceding, sqlparser.CurrentRow: plan.CurrentRow,
	sqlparser.ExprFollowing: plan.Following, sqlparser.UnboundedFollowing: plan.UnboundedFollowing,
}

func (b *binder) frame(s *scope, ast *sqlparser.Frame, order []plan.SortKey) plan.Frame {
	frame := plan.Frame{Range: ast == nil || ast.Unit == sqlparser.RangeUnit, End: plan.FrameBound{Kind: plan.CurrentRow}}
	if ast == nil {
		return frame
	}
	frame.Start = b.frameBound(s, ast.Extent.Start, frame.Range, order)
	if ast.Extent.End != nil {
		frame.End = b.frameBound(s, ast.Extent.End, frame.Range, order)
	}
	if frame.Start.Kind == plan.UnboundedFollowing || frame.End.Kind == plan.UnboundedPreceding || frame.Start.Kind > frame.End.Kind {
		fail(errWindowFrame.New("A window's frame cannot start after it ends"))
	}
	return frame
}

var errRangeDistance error = sqlerr.Code{Number: 3586, State: "HY000"}.New("A RANGE frame's distance must be a constant that is not negative")

func (b *binder) frameBound(s *scope, ast *sqlparser.FrameBound, byRange bool, order []plan.SortKey) plan.FrameBound {
	bound := plan.FrameBound{Kind: boundKinds[ast.Type]}
	if bound.Kind != plan.Preceding && bound.Kind != plan.Following {
		return bound
	}
	if !byRange {
		bound.Value = b.count(s, ast.Expr, "ROWS")
		return bound
	}
	interval, isInterval := ast.Expr.(*sqlparser.IntervalExpr)
	if len(order) != 1 {
		fail(errRangeOrder.New("A RANGE frame with a distance needs exactly one ORDER BY expression, of a numeric or temporal type"))
	}
	key := order[0].Value
	if t := key.Type(); isInterval != (types.IsTime(t) || timespan.Is(t)) || !isInterval && !types.IsNumber(t) {
		fail(errRangeOrder.New("A RANGE frame's distance must be a number for a numeric ORDER BY, and an INTERVAL for a temporal one"))
	}
	distance := ast.Expr
	if isInterval {
		distance = interval.Expr
	}
	if number, ok := distance.(*sqlparser.SQLVal); !ok || len(number.Val) > 0 && number.Val[0] == '-' {
		fail(errRangeDistance)
	} else if p := b.contexts.paramOf(distance); p != nil {
		if v, _ := expr.Constant(b.build.Mention(p)); v.IsNull() || expr.Approximate(v, p.T) < 0 {
			fail(errRangeDistance)
		}
	}
	operator := sqlparser.PlusStr
	if (bound.Kind == plan.Preceding) != order[0].Descending {
		operator = sqlparser.MinusStr
	}
	if types.IsInteger(key.Type()) { // which would overflow near the ends of its range
		key = b.build.Cast(key, types.MustCreateDecimalType(21, 0), "RANGE")
	}
	moved := b.scalar(s, &sqlparser.BinaryExpr{Left: ready(key), Operator: operator, Right: ast.Expr})
	comparison := must(b.build.CompareExactly(expr.Less, key, moved))
	bound.Key, bound.Value, bound.Order = comparison.Left, comparison.Right, comparison.Order
	return bound
}
