package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/tenant/system"
)

// clause is a part of a query, named as MySQL's errors name it.
type clause string

const (
	inFrom      clause = "from clause"
	inOn        clause = "on clause"
	inWhere     clause = "where clause"
	inFieldList clause = "field list"
	inGroupBy   clause = "group statement"
	inHaving    clause = "having clause"
	inWindow    clause = "window order by"
	inOrderBy   clause = "order clause"
)

// block is a query block: one SELECT, without its subqueries. It runs in this order:
//
//	FROM, WHERE, GROUP BY, HAVING, windows, the select list, DISTINCT, ORDER BY, LIMIT
//
// But a select list that has effects runs last, if it can: see splitAroundSort.
type block struct {
	clause   clause // that is being bound
	nesting  int
	straight bool
	scope    *scope // that has all its tables. It is nil until then, and if the block is not a SELECT.
	ast      *sqlparser.Select

	items    []*item
	itemUses intoTarget // so far, of the item that is being bound
	grouping
	windows  []*plan.Window
	inWindow bool // the arguments of a window function are being bound
}

// item is one column of a select list.
type item struct {
	*column
	value    expr.Expr
	ast      *sqlparser.AliasedExpr // nil if it comes from a *
	aliased  bool
	windowed bool // it holds a window function
	early    bool // HAVING or a window reads it, so it is computed before them
}

// selectBlock binds a SELECT.
func (b *binder) selectBlock(outer *scope, ast *sqlparser.Select) relation {
	if len(ast.QueryOpts.DistinctOn) > 0 {
		refuse("DISTINCT ON is not supported; use GROUP BY or ROW_NUMBER()")
	}
	q := outer.block
	q.ast, q.straight = ast, ast.QueryOpts.StraightJoinHint
	node, visible := b.from(outer, ast.From, tables{})
	b.lock(outer.namespace, ast.Lock, visible.sources)
	s := outer.inner(visible)
	node = b.where(s, node, ast.Where)
	q.scope = s

	having, order := b.selectClauses(s)
	oneGroup := q.isGrouped() && len(ast.GroupBy) == 0
	if oneGroup && !b.ungrouped(q, having, nil).Empty() {
		// The one row of an empty group has NULL for these, which was not known when they were bound.
		visible.makeNullable()
		having, order = b.selectClauses(s)
	}
	if oneGroup {
		order = nil // so it may name any column, as it does when an ORM counts the rows of an ordered query
	}
	if ast == b.assigning {
		q.checkInto(having, order)
	}
	b.noteMaterialized(q, order)
	s.meanings.noteBlock(q)
	var merges []plan.Node
	if q.isGrouped() {
		node = b.group(q, node, &having, order)
		if group, ok := node.(*plan.Group); ok && len(group.Aggregates) == 0 && !oneGroup && q.rollup == nil && having == nil && len(q.windows) == 0 {
			merges = append(merges, group)
		}
	}
	node = filter(project(node, q.assignments(true)), having)
	for _, window := range q.windows {
		window.Input, node = node, window
	}
	if ast == b.toClient {
		q.showOwnPlaces(order)
	}
	beforeSort, afterLimit := q.splitAroundSort(order)
	rel := relation{node: project(node, beforeSort), from: s, merges: merges}
	for _, it := range q.items {
		rel.columns = append(rel.columns, it.column)
	}
	if ast.QueryOpts.Distinct {
		rel = b.shown(rel)
		distinct := &plan.Distinct{Input: rel.node}
		for _, c := range rel.columns {
			distinct.Keys = append(distinct.Keys, c.Column)
		}
		rel.node, rel.merges = distinct, append(rel.merges, distinct)
	}
	rel = b.sortAndLimit(s, rel, order, ast.Limit)
	rel.node = project(rel.node, afterLimit)
	return rel
}

// showOwnPlaces is for the block whose rows go to the client.
// It leaves out the items that MySQL would most likely put in a temporary table.
func (q *block) showOwnPlaces(order []plan.SortKey) {
	sortedTables := slices.DeleteFunc(slices.Clone(q.scope.visible.sources), func(from *source) bool {
		return !slices.ContainsFunc(order, func(key plan.SortKey) bool {
			reads := plan.Reads(key.Value)
			return slices.ContainsFunc(from.columns, func(c *column) bool { return reads.Has(c.ID) })
		})
	})
	if len(sortedTables) > 1 || len(q.windows) > 0 || q.ast.QueryOpts.Distinct {
		return
	}
	for _, it := range q.items {
		if shown := expr.WithOwnPlaces(it.value); shown != it.value && !it.early && (len(q.keys) == 0 || plan.Reads(it.value).Meets(q.groupColumns())) {
			it.value, it.T = shown, shown.Type()
		}
	}
}

// splitAroundSort holds back a select list that has effects, such as @rank := @rank + 1, so that they happen
// only for the rows that are returned, and in their order. What the sort reads is computed first. If that, or
// HAVING, uses a variable which the statement assigns, nothing is held back, as the items may rely on each other.
// To fail on a bad value, as the storedItems do, is such an effect.
func (q *block) splitAroundSort(order []plan.SortKey) (beforeSort, afterLimit []plan.Assignment) {
	all, stored := q.assignments(false), q.storedItems()
	if q.ast.QueryOpts.Distinct {
		for i, a := range all {
			if stored.Has(a.ID) && q.ast.Limit == nil { // so every row must have the value that is stored
				all[i].Value = expr.Strictly(a.Value)
			}
		}
		return all, nil
	}
	hasEffects := slices.ContainsFunc(all, func(a plan.Assignment) bool { return expr.Volatile(a.Value) })
	if stored.Empty() && (!hasEffects || len(order) == 0 && q.ast.Limit == nil) {
		return all, nil
	}
	var needed plan.ColumnSet
	var computedFirst []expr.Expr
	need := func(e expr.Expr) { needed, computedFirst = needed.Union(plan.Reads(e)), append(computedFirst, e) }
	for i := range order {
		order[i].Value = withoutAssignment(order[i].Value, all)
		need(order[i].Value)
	}
	for _, a := range q.assignments(true) {
		need(a.Value)
	}
	for _, a := range slices.Backward(all) {
		if needed.Has(a.ID) {
			need(a.Value)
		}
	}
	if slices.ContainsFunc(computedFirst, usesAssignedVariable) {
		return all, nil
	}
	for _, a := range all {
		if needed.Has(a.ID) {
			beforeSort = append(beforeSort, a)
		} else if stored.Has(a.ID) {
			afterLimit = append(afterLimit, plan.Assignment{ID: a.ID, Value: expr.Strictly(a.Value)})
		} else {
			afterLimit = append(afterLimit, a)
		}
	}
	return beforeSort, afterLimit
}

// storedItems returns the computed items that INTO gives to a routine's variables.
func (q *block) storedItems() (ids plan.ColumnSet) {
	if q.ast.Into == nil {
		return ids
	}
	for i, name := range q.ast.Into.Variables {
		if i < len(q.items) && q.items[i].Computed && !strings.HasPrefix(name.String(), "@") {
			ids.Add(q.items[i].ID)
		}
	}
	return ids
}

// withoutAssignment lets a sort by the item @previous := team AS team read the team alone, so that the item can be held back.
func withoutAssignment(key expr.Expr, items []plan.Assignment) expr.Expr {
	return expr.Replace(key, func(e expr.Expr) expr.Expr {
		c, isColumn := e.(*expr.Column)
		for _, it := range items {
			if set, assigns := it.Value.(*expr.AssignVariable); isColumn && assigns && it.ID == c.ID && !expr.Volatile(set.Value) {
				return set.Result()
			}
		}
		return nil
	})
}

// usesAssignedVariable takes any volatile subquery for one that does.
func usesAssignedVariable(e expr.Expr) bool {
	return expr.Contains(e, func(e expr.Expr) bool {
		switch e.(type) {
		case *expr.UserVariable, *expr.AssignVariable, *plan.Subquery:
			return expr.Volatile(e)
		}
		return false
	})
}

// where takes a clause that may be nil.
func (b *binder) where(s *scope, input plan.Node, ast *sqlparser.Where) plan.Node {
	if ast == nil {
		return input
	}
	condition := b.condition(s, inWhere, ast.Expr)
	b.noteEqualities(conjuncts(condition))
	return filter(input, condition)
}

func (b *binder) condition(s *scope, in clause, ast sqlparser.Expr) expr.Expr {
	s.block.clause = in
	return b.translator(s).condition(ast)
}

// selectClauses binds all that may hold an aggregate, and GROUP BY.
func (b *binder) selectClauses(s *scope) (having expr.Expr, order []plan.SortKey) {
	q := s.block
	q.items, q.windows, q.grouping = nil, nil, grouping{}
	keys, rollup := splitRollup(q.ast.GroupBy)
	if rollup {
		q.rollup = b.newColumn("rollup", countType, false)
		s.visible.makeNullable()
	}
	b.selectList(s, q.ast.SelectExprs)
	b.groupKeys(s, keys)
	if q.ast.Having != nil {
		having = b.condition(s, inHaving, q.ast.Having.Expr)
	}
	q.clause = inOrderBy
	for _, o := range q.ast.OrderBy {
		order = append(order, plan.SortKey{Value: b.orderKey(s, o.Expr), Descending: o.Direction == sqlparser.DescScr})
	}
	return having, order
}

// selectList fills the items of the scope's block.
func (b *binder) selectList(s *scope, list sqlparser.SelectExprs) {
	q := s.block
	q.clause = inFieldList
	for _, selected := range list {
		switch selected := selected.(type) {
		case *sqlparser.StarExpr:
			for _, c := range b.expandStar(s, selected) {
				q.items = append(q.items, &item{column: new(*c), value: c.Column})
			}
		case *sqlparser.AliasedExpr:
			q.items = append(q.items, b.selectItem(s, selected))
			s.meanings.noteItem(q, selected)
		default:
			refuse("This is not supported in a select list: %.80s", sqlparser.String(selected))
		}
	}
}

func (b *binder) selectItem(s *scope, ast *sqlparser.AliasedExpr) *item {
	if s.block.nesting == 1 && !b.changes && s.into == nil {
		b.contexts.show(ast.Expr, expr.ToClient)
	}
	s.block.itemUses = 0
	it := &item{column: &column{}, value: b.scalar(s, ast.Expr), ast: ast, aliased: !ast.As.IsEmpty()}
	if c := b.columnNamed(s, ast.Expr, it.value); c != nil {
		*it.column = *c
	}
	if it.aliased || it.source == nil || !system.SameName(it.source.database, sql.InformationSchemaDatabaseName) {
		it.name = cmp.Or(ast.As.String(), itemName(ast)) // MySQL 8.0 names those of information_schema in capitals, however they are written
	}
	var defined []plan.Assignment // the block makes its own list, once grouping has had its say
	it.Column = b.asColumn(&defined, it.name, it.value)
	it.uses = b.usedBy(s, it.value)
	it.windowed = plan.Reads(it.value).Meets(s.block.windowColumns())
	return it
}

// columnNamed returns the column that ast, which has been bound to value, merely names. It returns nil if there is none.
func (b *binder) columnNamed(s *scope, ast sqlparser.Expr, value expr.Expr) *column {
	if name, ok := unwrap(ast).(*sqlparser.ColName); ok && b.localVariable(s, name) == nil {
		if c := s.visible.find(name, inFieldList); c != nil && value == expr.Expr(c.Column) {
			return c
		}
	}
	return nil
}

// itemName returns what MySQL calls a column that has no alias.
func itemName(ast *sqlparser.AliasedExpr) string {
	const maxNameBytes = 255
	name := ast.InputExpression
	switch e := unwrap(ast.Expr).(type) {
	case *sqlparser.ColName:
		if e.Qualifier.IsEmpty() || !strings.HasPrefix(e.Qualifier.Name.String(), "@") {
			return e.Name.String()
		}
	case *sqlparser.SQLVal:
		if e.Type == sqlparser.StrVal {
			name = strings.TrimLeft(string(e.Val), " \t\r\n")
			return strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")
		} else if e.Type == sqlparser.ValArg {
			return "?"
		}
	case *sqlparser.UnaryExpr:
		if e.Operator == parse.National {
			return itemName(&sqlparser.AliasedExpr{Expr: e.Expr})
		}
	case *sqlparser.NullVal:
		return "NULL"
	case *sqlparser.FuncExpr:
		if e.Name.EqualString("name_const") && len(e.Exprs) == 2 {
			return itemName(&sqlparser.AliasedExpr{Expr: argumentsOf(e.Exprs)[0]})
		}
	}
	if name == "" {
		name = sqlparser.String(ast.Expr)
	}
	return strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")
}

func unwrap(e sqlparser.Expr) sqlparser.Expr {
	for {
		parentheses, ok := e.(*sqlparser.ParenExpr)
		if !ok {
			return e
		}
		e = parentheses.Expr
	}
}

// assignments lists the items that have to be computed, before HAVING or after the windows.
func (q *block) assignments(early bool) (list []plan.Assignment) {
	for _, it := range q.items {
		if same, ok := it.value.(*expr.Column); it.early == early && (!ok || same.ID != it.ID) {
			list = append(list, plan.Assignment{ID: it.ID, Value: it.value})
		}
	}
	return list
}

// itemNamed returns the selected column that a name means, or nil. An alias hides a column's own name.
func (q *block) itemNamed(name *sqlparser.ColName) *item {
	for _, byAlias := range []bool{true, false} {
		var found *item
		for _, it := range q.items {
			if !it.answersTo(name, byAlias) {
				continue
			}
			if found != nil && !expr.Same(found.value, it.value) {
				fail(errAmbiguous.New("Column '%s' in %s is ambiguous", spell(name), q.clause))
			}
			found = cmp.Or(found, it)
		}
		if found != nil {
			return found
		}
	}
	return nil
}

func (it *item) answersTo(name *sqlparser.ColName, byAlias bool) bool {
	if byAlias {
		return name.Qualifier.IsEmpty() && name.Name.EqualString(it.name)
	}
	return it.source != nil && (name.Qualifier.IsEmpty() || it.source.names(name.Qualifier)) &&
		slices.ContainsFunc(it.source.columns, func(c *column) bool { return c.ID == it.ID && name.Name.EqualString(c.name) })
}

// useItem returns a reference to a selected column, which may be nil, from the clause that is being bound.
func (b *binder) useItem(q *block, it *item) expr.Expr {
	if it == nil {
		return nil
	}
	beforeGrouping := q.clause == inGroupBy || b.aggregateDepth(q) > 0
	switch {
	case it.windowed && (beforeGrouping || q.inWindow || q.clause == inHaving):
		fail(errMisplacedWindow.New("You cannot use the alias '%s' of an expression containing a window function in this context", it.name))
	case beforeGrouping && plan.Reads(it.value).Meets(q.groupColumns()):
		if q.clause == inGroupBy {
			fail(errCannotGroup.New("Can't group on '%s'", it.name))
		}
		fail(errMisplacedGroup.New("Invalid use of group function"))
	case beforeGrouping:
		return q.writtenOut(it.value)
	case !it.Materialized && q.isReadAnew(it.value):
		return it.value
	case q.clause == inHaving || q.inWindow:
		q.computeEarly(it)
	}
	b.owners[it.ID] = q
	return it.Column
}

// isReadAnew reports whether an alias must stand for its expression, whose number its value would not tell.
func (q *block) isReadAnew(e expr.Expr) bool {
	return expr.HidesNumber(e) && !expr.Contains(e, isSubquery) && !slices.ContainsFunc(q.keys, func(key expr.Expr) bool { return key == e || expr.Same(key, e) })
}

// writtenOut refuses an expression that a subquery has tied to the select list.
func (q *block) writtenOut(e expr.Expr) expr.Expr {
	reads := plan.Reads(e)
	for _, a := range append(q.assignments(true), q.assignments(false)...) {
		if reads.Has(a.ID) {
			fail(errForwardReference.New("A reference to a selected column is not supported here; repeat its expression"))
		}
	}
	return e
}

func (q *block) computeEarly(it *item) {
	if !it.early {
		it.early = true
		reads := plan.Reads(it.value)
		for _, other := range q.items {
			if other != it && reads.Has(other.ID) {
				q.computeEarly(other)
			}
		}
	}
}

// orderKey binds one key of a SELECT's ORDER BY, where a bare name is first of all an alias.
func (b *binder) orderKey(s *scope, ast sqlparser.Expr) expr.Expr {
	b.stopIfKilled()
	q := s.block
	if i := position(ast, len(q.items), inOrderBy); i >= 0 {
		return expr.Stored(q.items[i].Column)
	}
	if name, ok := unwrap(ast).(*sqlparser.ColName); ok && name.Qualifier.IsEmpty() && b.localVariable(s, name) == nil {
		if it := q.itemNamed(name); it != nil {
			s.meanings.noteOrderKey(q, name, it)
			return expr.Stored(it.Column)
		}
	}
	return expr.Stored(b.scalar(s, ast))
}

// position returns the index of the column that a number in ORDER BY or GROUP BY stands for, or -1 if ast is no number.
func position(ast sqlparser.Expr, columns int, in clause) int {
	number, ok := unwrap(ast).(*sqlparser.SQLVal)
	if !ok || number.Type != sqlparser.IntVal || number.Val[0] == '-' {
		return -1
	}
	n, err := strconv.Atoi(string(number.Val))
	if err != nil || n < 1 || n > columns {
		fail(errUnknownColumn.New("Unknown column '%s' in '%s'", number.Val, in))
	}
	return n - 1
}
