package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

var countType = types.Int64

// grouping is what a query block knows of its groups.
type grouping struct {
	keys       []expr.Expr
	aggregates []plan.AggregateCall
	rollup     *expr.Column   // how many of the last keys are rolled up; nil without WITH ROLLUP
	groupings  []groupingCall // calls of GROUPING()
	anyValue   plan.ColumnSet // the columns that ANY_VALUE has excused
}

// groupingCall is a column that says whether a key is rolled up. The select list is bound
// before GROUP BY, so which key that is becomes known only later.
type groupingCall struct {
	id  expr.ColumnID
	key expr.Expr
}

func (q *block) isGrouped() bool { return len(q.keys)+len(q.aggregates) > 0 }

// groupColumns returns the columns that exist only after grouping.
func (q *block) groupColumns() (ids plan.ColumnSet) {
	for _, call := range q.aggregates {
		ids.Add(call.ID)
	}
	for _, call := range q.groupings {
		ids.Add(call.id)
	}
	return ids
}

func splitRollup(keys sqlparser.GroupBy) (sqlparser.GroupBy, bool) {
	if len(keys) > 0 {
		if _, ok := keys[len(keys)-1].(parse.Rollup); ok {
			return keys[:len(keys)-1], true
		}
	}
	return keys, false
}

func (b *binder) groupKeys(s *scope, keys sqlparser.GroupBy) {
	q := s.block
	q.clause = inGroupBy
	for _, ast := range keys {
		b.stopIfKilled()
		if i := position(ast, len(q.items), inGroupBy); i >= 0 {
			q.keys = append(q.keys, b.useItem(q, q.items[i]))
		} else if it := q.onlySelected(ast); it != nil && b.localVariable(s, ast.(*sqlparser.ColName)) == nil {
			q.keys = append(q.keys, b.useItem(q, it))
		} else {
			q.keys = append(q.keys, b.scalar(s, ast))
		}
		if q.rollup != nil {
			q.checkRepeatedKey(ast)
		}
	}
}

// checkRepeatedKey looks at the newest key. If a selected column repeats an earlier key, MySQL blanks that
// column alone at the first level of a ROLLUP, whereas here equal expressions always have equal values.
func (q *block) checkRepeatedKey(ast sqlparser.Expr) {
	earlier, newest := q.keys[:len(q.keys)-1], q.keys[len(q.keys)-1]
	name, isName := ast.(*sqlparser.ColName)
	namesItem := position(ast, len(q.items), inGroupBy) >= 0 ||
		isName && slices.ContainsFunc(q.items, func(it *item) bool { return it.aliased && it.answersTo(name, true) })
	if !namesItem || !slices.ContainsFunc(earlier, func(key expr.Expr) bool { return expr.Same(key, newest) }) {
		return
	}
	first := slices.IndexFunc(q.items, func(it *item) bool { return expr.Same(it.value, newest) })
	if slices.ContainsFunc(q.items[first+1:], func(it *item) bool { return expr.Same(it.value, newest) }) {
		refuse("Grouping WITH ROLLUP by two selected columns that are the same expression is not supported; select it once")
	}
}

// onlySelected settles a name that several tables have, if it is selected from just one of them.
func (q *block) onlySelected(ast sqlparser.Expr) *item {
	name, ok := ast.(*sqlparser.ColName)
	if !ok || !name.Qualifier.IsEmpty() {
		return nil
	}
	matches := 0
	for _, c := range q.scope.visible.columns {
		if name.Name.EqualString(c.name) {
			matches++
		}
	}
	if matches < 2 {
		return nil
	}
	return q.itemNamed(name)
}

// groupedBy returns the column of GROUP BY that a name means, or nil.
func (q *block) groupedBy(name *sqlparser.ColName) *column {
	var keys tables
	for _, source := range q.scope.visible.sources {
		for _, c := range source.columns {
			isKey := slices.ContainsFunc(q.keys, func(key expr.Expr) bool {
				reference, ok := key.(*expr.Column)
				return ok && reference.ID == c.ID
			})
			if name.Qualifier.IsEmpty() && slices.Contains(q.scope.visible.columns, c) || !name.Qualifier.IsEmpty() && source.names(name.Qualifier) {
				if isKey {
					keys.columns = append(keys.columns, c)
				}
			}
		}
	}
	return keys.find(&sqlparser.ColName{Name: name.Name}, q.clause)
}

// aggregateDepth is above 0 while the arguments of an aggregate that may belong to q are being bound.
func (b *binder) aggregateDepth(q *block) (depth int) {
	for _, s := range b.aggregating {
		for ; s != nil; s = s.outer {
			if s.block == q {
				depth++
				break
			}
		}
	}
	return depth
}

// aggregate binds a call of an aggregate function, and returns the column that has its value.
func (b *binder) aggregate(s *scope, name string, args sqlparser.SelectExprs, distinct bool, concat *sqlparser.GroupConcatExpr) expr.Expr {
	b.aggregating = append(b.aggregating, s)
	call := plan.AggregateCall{Aggregate: b.aggregateFunction(s, name, args, distinct), Distinct: distinct}
	if concat != nil {
		if distinct || len(concat.OrderBy) > 0 {
			b.build.SortedConcat(call.Aggregate)
		}
		if !concat.Separator.DefaultSeparator {
			b.build.Separate(call.Aggregate, concat.Separator.SeparatorString)
		}
		for _, o := range concat.OrderBy {
			key := o.Expr
			if i := position(key, len(args), inOrderBy); i >= 0 {
				key = args[i].(*sqlparser.AliasedExpr).Expr
			}
			call.OrderBy = append(call.OrderBy, plan.SortKey{Value: b.scalar(s, key), Descending: o.Direction == sqlparser.DescScr})
		}
		if distinct && len(concat.OrderBy) == 0 { // MySQL promises no order, but sorts, and applications have come to expect it
			for _, arg := range call.Args {
				if !expr.Contains(arg, isSubquery) && !expr.Volatile(arg) {
					call.OrderBy = append(call.OrderBy, plan.SortKey{Value: arg})
				}
			}
		}
	}
	b.aggregating = b.aggregating[:len(b.aggregating)-1]

	reads := plan.OuterColumns(&plan.Group{Input: &plan.Values{}, Aggregates: []plan.AggregateCall{call}})
	q := b.aggregateOwner(s, reads)
	if reads.Meets(q.groupColumns()) || reads.Meets(q.windowColumns()) {
		fail(errMisplacedGroup.New("Invalid use of group function"))
	}
	c := b.newColumn(name+"(...)", call.T, call.Null)
	call.Describe(c, len(q.ast.GroupBy) > 0)
	if i := slices.IndexFunc(q.aggregates, func(other plan.AggregateCall) bool { return sameAggregate(call, other) }); i >= 0 {
		c.ID = q.aggregates[i].ID
	} else {
		call.ID = c.ID
		q.aggregates = append(q.aggregates, call)
	}
	b.owners[c.ID] = q
	return c
}

func (b *binder) aggregateFunction(s *scope, name string, args sqlparser.SelectExprs, distinct bool) *expr.Aggregate {
	if name == "count" && len(args) == 1 && !distinct {
		if star, ok := args[0].(*sqlparser.StarExpr); ok && star.TableName.IsEmpty() {
			return must(b.build.Aggregate(name, nil))
		}
	}
	if len(args) == 0 || name == "count" && len(args) > 1 && !distinct {
		fail(errArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name))
	}
	b.contexts.expect(argumentsOf(args)[0], aggregateContexts[name], expr.InCall)
	b.contexts.expectAny(argumentsOf(args)[0])
	return must(b.build.Aggregate(name, b.arguments(s, args)))
}

// aggregateOwner returns the query that an aggregate is computed in. That is the innermost one
// whose columns it reads, so SUM(outer.a) in a subquery sums over the outer query's rows.
// If it reads none, or that query allows no aggregate in this place, it is the innermost that does.
func (b *binder) aggregateOwner(s *scope, reads plan.ColumnSet) *block {
	admits := func(q *block) bool {
		return q.scope != nil && (q.clause == inFieldList || q.clause == inHaving || q.clause == inOrderBy || q.clause == inWindow)
	}
	var nearest *block // that admits it
	for at := s; at != nil; at = at.outer {
		q := at.block
		isRead := slices.ContainsFunc(reads.Minus(q.groupColumns()).IDs(), func(id expr.ColumnID) bool { return b.owners[id] == q })
		if admits(q) && (isRead || nearest == nil) {
			nearest = q
		}
		if isRead {
			break
		}
	}
	if nearest == nil {
		fail(errMisplacedGroup.New("Invalid use of group function"))
	}
	return nearest
}

func sameAggregate(a, b plan.AggregateCall) bool {
	return a.Name == b.Name && a.Distinct == b.Distinct && a.Separator == b.Separator && len(a.OrderBy)+len(b.OrderBy) == 0 &&
		slices.EqualFunc(a.Args, b.Args, expr.Same) && !slices.ContainsFunc(a.Args, expr.Volatile)
}

// groupingFunction binds GROUPING(a, b, ...), which has a bit for each argument.
func (b *binder) groupingFunction(s *scope, args sqlparser.SelectExprs) expr.Expr {
	q := s.block
	if q.rollup == nil || q.clause == inGroupBy || b.aggregateDepth(q) > 0 || len(args) == 0 {
		fail(errMisplacedGroup.New("Invalid use of group function"))
	}
	var bits expr.Expr
	for _, arg := range args {
		// An alias stands for its expression here, as it does in GROUP BY.
		in := q.clause
		q.clause = inGroupBy
		key := b.arguments(s, sqlparser.SelectExprs{arg})[0]
		q.clause = in
		bit := b.newColumn("grouping("+key.String()+")", countType, false)
		q.groupings = append(q.groupings, groupingCall{bit.ID, key})
		if bits == nil {
			bits = bit
		} else {
			bits = b.build.Arithmetic(expr.Plus, b.build.Arithmetic(expr.Times, bits, integer(2)), bit)
		}
	}
	return bits
}

func integer(n int) expr.Expr { return &expr.Literal{Value: value.Int(int64(n)), T: countType} }

// afterGrouping points at every expression of a block that is evaluated on groups.
func (q *block) afterGrouping(having *expr.Expr, order []plan.SortKey) (all []*expr.Expr) {
	for _, it := range q.items {
		all = append(all, &it.value)
	}
	if *having != nil {
		all = append(all, having)
	}
	for _, window := range q.windows {
		all = append(all, window.Exprs()...)
	}
	for i := range order {
		all = append(all, &order[i].Value)
	}
	return all
}

// ungrouped returns the columns of the block's tables that it reads outside its aggregates.
func (b *binder) ungrouped(q *block, having expr.Expr, order []plan.SortKey) (columns plan.ColumnSet) {
	var reads plan.ColumnSet
	for _, e := range q.afterGrouping(&having, order) {
		reads = reads.Union(plan.Reads(*e))
	}
	for _, source := range q.scope.visible.sources {
		for _, c := range source.columns {
			if reads.Has(c.ID) {
				columns.Add(c.ID)
			}
		}
	}
	return columns
}

// group adds the Group node. A key that is an expression is computed below it, and wherever
// that expression is written above, the key is read instead. The key of a quotient is rounded, so
// what is computed from the quotient still reads the group's first row.
func (b *binder) group(q *block, input plan.Node, having *expr.Expr, order []plan.SortKey) plan.Node {
	var computed, above []plan.Assignment
	node := &plan.Group{Aggregates: q.aggregates}
	for _, key := range q.keys {
		b.stopIfKilled()
		if c, ok := key.(*expr.Column); ok && b.owners[c.ID] == q && expr.Shown(c) == key && !slices.ContainsFunc(node.Keys, func(k *expr.Column) bool { return k.ID == c.ID }) {
			node.Keys = append(node.Keys, c)
		} else {
			node.Keys = append(node.Keys, b.define(&computed, key.String(), expr.Shown(key)))
			if c, ok := key.(*expr.Column); ok {
				q.anyValue.Add(c.ID)
			}
			node.Keys[len(node.Keys)-1].Null = key.Nullable() || q.rollup != nil
		}
	}
	node.Input = project(input, computed)
	keyOf := func(e expr.Expr) int {
		b.stopIfKilled()
		return slices.IndexFunc(q.keys, func(key expr.Expr) bool { return key == e || expr.Same(key, e) || expr.Same(expr.Shown(key), e) })
	}
	var useKeys func(e expr.Expr) expr.Expr
	useKeys = func(e expr.Expr) expr.Expr {
		_, isLiteral := e.(*expr.Literal)
		isItem := slices.Contains(q.keys, e)
		if i := keyOf(e); i >= 0 && (isItem || !isLiteral) && (q.rollup != nil || expr.Shown(e) == e) {
			return node.Keys[i]
		}
		if subquery, ok := e.(*plan.Subquery); ok && subquery.Value != nil {
			subquery.Value = expr.Replace(subquery.Value, useKeys)
		}
		return nil
	}
	for _, it := range q.items { // one that is a column of an outer query becomes the key's copy of that
		if i := keyOf(it.Column); i >= 0 && node.Keys[i].ID != it.ID {
			it.Column = node.Keys[i]
		}
	}
	for _, e := range q.afterGrouping(having, order) {
		if shown := expr.Shown(*e); shown != *e && keyOf(*e) >= 0 {
			*e = node.Keys[keyOf(*e)]
		} else {
			*e = expr.Replace(*e, useKeys)
		}
	}
	if q.rollup != nil {
		node.Rollup = q.rollup.ID
		b.rollUpOrder(order)
		for _, it := range q.items {
			it.Null = it.Null || plan.Reads(it.value).Meets(plan.SetOf(node.Input.Outputs()...))
		}
	}
	for _, call := range q.groupings {
		i := keyOf(call.key)
		if i < 0 {
			fail(errNotGroupingKey.New("An argument of GROUPING is not in GROUP BY"))
		}
		above = append(above, plan.Assignment{ID: call.id, Value: must(b.build.Compare(expr.GreaterOrEqual, q.rollup, integer(len(q.keys)-i)))})
	}
	b.noteGroup(node)
	if b.wantsFullGroupBy() {
		b.checkGrouped(q, node, b.ungrouped(q, *having, order).Minus(q.anyValue))
	}
	return project(node, above)
}

func (b *binder) wantsFullGroupBy() bool {
	return sql.LoadSqlMode(b.ctx).OnlyFullGroupBy() && !b.onlyNames
}
