package fuzz

import (
	"slices"
	"strings"
)

// query is a SELECT, or a set operation on several.
type query struct {
	*node
	columns []value
	rows    float64 // at most, and also a measure of the work
	order   *node   // its ORDER BY, if that leaves only equal rows tied
}

// usage is what a query's place asks of it.
type usage int

const (
	nested    usage = iota
	top             // its rows are compared, so folded text is normalised
	oneRow          // it must not yield more
	unlimited       // it may have no LIMIT, as under IN
)

// kinds returns those of a select list.
func (g *generator) kinds() []kind {
	return times(g.between(1, 3), func() kind {
		if g.oneIn(3) {
			return integer
		}
		return pick(g.dice, pick(g.dice, g.tables).columns).kind
	})
}

func (g *generator) query(s *scope, kinds []kind, depth int, use usage) *query {
	room := g.room
	var q *query
	switch n := g.IntN(24); {
	case n < 2 && depth > 0 && g.tablesLeft > 1:
		q = g.with(s, kinds, depth, use)
	case n < 4 && g.tablesLeft > 1:
		q = g.setOperation(s, kinds, depth, use)
	case n == 4 && len(s.outer) > 0:
		q = g.finish(&body{scope: s, items: each(kinds, func(k kind) *node { return g.leaf(s, k) }), clauses: nothing(), single: true}, kinds, nothing(), use)
	default:
		q = g.selection(s, kinds, depth, use)
	}
	q.rows = room / g.room
	return q
}

func (g *generator) with(s *scope, kinds []kind, depth int, use usage) *query {
	defer func(ctes []view) { g.ctes = ctes }(g.ctes)
	var definitions []*node
	keyword, room := "with", g.room
	for range g.between(1, 2) {
		cte := view{name: g.newName("w")}
		g.room = min(room, 40)
		switch {
		case g.oneIn(4):
			keyword, cte.query = "with recursive", g.recursion(cte.name)
		case len(s.outer) > 0 && g.oneIn(3):
			cte.query = g.query(&scope{outer: columnsOf(s.outer)}, g.kinds(), depth-1, nested)
			cte.notInMariaDB("a correlated derived table or CTE")
		default:
			cte.query = g.query(&scope{}, g.kinds(), depth-1, nested)
		}
		g.ctes = append(slices.Clip(g.ctes), cte)
		definitions = append(definitions, sqlf("$ as ($)", cte.name, cte.node))
	}
	g.room, g.tablesLeft = room, max(g.tablesLeft, 2)
	q := g.selection(s, kinds, depth, use)
	q.node = sqlf("$ $ $", keyword, listOf(", ", definitions), q.node).or(q.node)
	return q
}

// recursion follows a column of a small table from row to row, for a few rounds.
func (g *generator) recursion(name string) *query {
	level, reached := g.newName("x"), g.newName("x")
	q := &query{columns: []value{{name: level, kind: integer}, {name: reached, kind: integer}}}
	t := pick(g.dice, g.tables[:4])
	seed, step, last := g.scan(t, g.newName("a")), g.scan(t, g.newName("a")), named(sqlf(name), q, g.newName("a"))
	q.rows = float64(3 * len(t.rows))
	step.outer, step.flat = last.own, true
	q.node = sqlf("select 1 as $, cast($ as signed) as $ from $$ union $ select $ + 1, $ from $ join $ on $ = $ where $ < $ and $",
		level, g.leaf(&seed.scope, integer), reached, seed.node, g.where(seed.local(), 0), g.word("all|distinct"),
		last.own[0].node, g.leaf(step.local(), integer), last.node, step.node, last.own[1].node, step.own[0].node,
		last.own[0].node, g.oneOf("1|2|3|4"), g.condition(&step.scope, 1))
	return q
}

func (g *generator) setOperation(s *scope, kinds []kind, depth int, use usage) *query {
	branchUse, room, rows := unlimited, g.room, 0.0
	if use == top {
		branchUse = top
	}
	var branches []*query
	for range g.between(2, 3) {
		g.room = room / 2
		own := slices.Clone(kinds)
		if own[0] == exact && len(branches) > 0 && g.oneIn(2) {
			own[0] = integer
		}
		branch := g.selection(s, own, depth-1, branchUse)
		rows += room / 2 / g.room
		if use == top {
			branch.node = sqlf("($)", branch.node).inSQLite("$", branch.node)
		}
		branches = append(branches, branch)
	}
	operators := times(2, func() string {
		return g.word("union|union|union all|union all|union all|intersect|except|intersect all|except all")
	})
	q := combined(branches[0], operators[0], branches[1])
	if len(branches) == 3 && strings.HasPrefix(operators[1], "intersect") && !strings.HasPrefix(operators[0], "intersect") { // which binds tighter
		q = combined(branches[0], operators[0], combined(branches[1], operators[1], branches[2]))
	} else if len(branches) == 3 {
		q = combined(q, operators[1], branches[2])
	}
	g.room = room / rows
	g.sort(q, nil, use, false)
	return q
}

// selection is a SELECT. At the top it chooses its own kinds if there are none.
func (g *generator) selection(enclosing *scope, kinds []kind, depth int, use usage) *query {
	r := g.from(enclosing.outer, g.between(1, max(g.tablesLeft-g.IntN(2), 1)), depth)
	r.outer = enclosing.outer
	for _, v := range r.star {
		if r.isJoin && count(r.star, v.name) == 1 && count(r.own, v.name) > 1 { // USING has merged it
			r.own = append(slices.Clip(r.own), value{node: sqlf(v.name).notInMariaDB(v.foreign), kind: v.kind})
		}
	}
	from := sqlf("from $$", r.node, g.where(&r.scope, depth))
	if use == top && g.wantsStar(kinds, r) {
		return &query{node: sqlf("select * $", from)}
	}
	free := kinds == nil || use == nested && g.oneIn(2)
	if free {
		kinds = times(g.between(1, 4), func() kind { return pick(g.dice, r.own).kind })
	}
	b := &body{scope: &r.scope, clauses: nothing()}
	switch n := g.IntN(12); {
	case (n == 4 || n == 5 && !r.isJoin) && free && len(r.indexed) > 0:
		kinds = g.alongIndex(b)
	case n == 0, use == oneRow && n < 7:
		g.total(b, kinds, depth)
	case n < 4:
		g.group(b, kinds, depth)
	default:
		b.items = each(kinds, func(k kind) *node { return g.item(b, k, depth) })
		b.filtersAliases = g.oneIn(15)
	}
	return g.finish(b, kinds, from, use)
}

func (g *generator) wantsStar(kinds []kind, r relation) bool {
	return kinds == nil && g.oneIn(10) && !slices.ContainsFunc(r.own, func(v value) bool { return (v.kind == folded || v.kind == mask) && !v.stored })
}

// body is what a SELECT makes of the rows of its FROM.
type body struct {
	*scope  // that the select list sees
	items   []*node
	clauses *node // GROUP BY and HAVING
	single  bool  // there is at most one row
	rollup  *rollup
	// numbered says that a window function has told apart rows that may be alike. Another might do so in another order.
	numbered bool
	windowed bool
	// filtersAliases asks for a HAVING on the select list.
	filtersAliases bool
}

func (g *generator) item(b *body, k kind, depth int) *node {
	if g.oneIn(14) && len(b.own) > 0 {
		return g.window(b, k).or(g.leaf(b.scope, k))
	}
	return g.expression(b.scope, k, depth)
}

func (g *generator) finish(b *body, kinds []kind, from *node, use usage) *query {
	q := &query{}
	for i, item := range b.items {
		if kinds[i] == folded && use == top {
			item = sqlf("upper(rtrim($))", item)
		} else if kinds[i] == mask && use == top { // whether it comes as bytes or as digits depends on the expression
			item = sqlf("($ + 0)", item)
		}
		q.columns = append(q.columns, value{name: g.newName("x"), kind: kinds[i]})
		b.items[i] = sqlf("$ as $", item, q.columns[i].name)
	}
	if b.filtersAliases && !b.windowed {
		having := g.havingAliases(q)
		if b.clauses.text == "" {
			having.asWhereInSQLite(from.kids[1])
		}
		b.clauses = sqlf("$$", b.clauses, having)
	}
	distinct, hidden := nothing(), b.scope
	if b.rollup == nil && g.oneIn(7) {
		distinct, hidden = sqlf("distinct ").optional(), nil
	}
	items := listOf(", ", b.items)
	if b.single { // only if its first item stays
		items = tuple(b.items)
	}
	q.node = sqlf("select $$ $$", distinct, items, from, b.clauses)
	if b.rollup != nil {
		q.node = b.rollup.over(q.node)
	}
	if b.single && use == oneRow {
		return q
	}
	g.sort(q, hidden, use, b.rollup != nil)
	return q
}

// sort may add an ORDER BY and a LIMIT. The order may begin with columns that are not in the select list.
func (g *generator) sort(q *query, hidden *scope, use usage, rollup bool) {
	if use == unlimited || use == nested && !g.oneIn(5) || use == top && g.oneIn(2) {
		return
	}
	var keys []*node
	if hidden != nil && len(hidden.own) > 0 && !rollup && g.oneIn(2) {
		keys = each(some(g.dice, g.between(1, 2), hidden.own), value.copy)
		if len(hidden.indexed) > 0 && g.oneIn(2) {
			keys = each(hidden.indexed[:g.between(1, len(hidden.indexed))], value.copy)
		}
	}
	if hidden != nil && len(hidden.own) > 0 && !rollup && g.oneIn(8) {
		v := pick(g.dice, hidden.own)
		keys = append(keys, sqlf("coalesce($, $)", v.node, g.expression(hidden, v.kind, 1)))
	}
	if hidden != nil && len(hidden.identity) == 1 && hidden.identity[0].stored && g.oneIn(2) {
		keys = append(keys, hidden.identity[0].copy()) // an index may have this order, and it is total
	} else {
		keys = append(keys, each(g.Perm(len(q.columns)), func(i int) *node {
			return pick(g.dice, []*node{sqlf(q.columns[i].name), sqlf("$", i+1)})
		})...)
	}
	direction := g.word("|| desc")
	for i, key := range keys {
		if g.oneIn(8) {
			direction = g.word("| desc")
		}
		keys[i] = sqlf("$$", key, direction)
	}
	q.order = sqlf(" order by $$", tuple(keys), g.limit(use))
	if use != oneRow {
		q.order.optional()
	}
	q.node = sqlf("$$", q.node, q.order)
	if rollup {
		q.order.notInMariaDB("ROLLUP with ORDER BY or GROUPING")
	}
}

func (g *generator) limit(use usage) *node {
	offset := nothing()
	if g.oneIn(4) {
		offset = sqlf(" offset $", g.oneOf("0|1|2")).optional()
	}
	switch {
	case use == oneRow:
		return sqlf(" limit 1$", offset)
	case g.oneIn(3):
		return nothing()
	}
	return sqlf(" limit $$", g.oneOf("0|1|1|2|2|3|3|5|5|20"), offset).optional()
}
