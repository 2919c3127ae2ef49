package fuzz

import (
	"regexp"
	"slices"
	"strings"
)

// statement is a query, or a write and the tables that it may change.
type statement struct {
	*node
	order   *node // an ORDER BY that settles the order of the rows, unless the shrinker has emptied it
	targets []*table
	failsOn int // a warning that counts as the error of a query, as it would be that of a strict write
}

func (s statement) ordered() bool {
	found := false
	s.walk(func(n *node) { found = found || n == s.order && n.text != "" })
	return found
}

func newStatement(d dice, s *schema) statement {
	g := newGenerator(d, s, 1500)
	if largest := s.tables[len(s.tables)-1]; g.oneIn(60) || largest.size > 200 && g.oneIn(8) {
		g.room = 20_000
	}
	if g.oneIn(8) {
		g.writes = true
		return pick(d, []func() statement{g.update, g.update, g.delete, g.joinedWrite, g.joinedWrite, g.insert, g.insert})()
	}
	g.callsAnything = g.oneIn(10)
	if indexed := filter(s.tables, func(t *table) bool { return len(t.indexes) > 0 && t.size > 6 }); len(indexed) > 0 && g.oneIn(12) {
		q := g.onOneIndex(pick(d, indexed))
		return statement{node: q.node, order: q.order}
	}
	var q *query
	depth := g.between(1, 3)
	if g.oneIn(3) {
		q = g.query(&scope{}, g.kinds(), depth, top)
	} else {
		q = g.selection(&scope{}, nil, depth, top)
	}
	if g.oneIn(20) && strings.HasPrefix(q.String(), "select") { // a read that locks takes other paths
		q.node = sqlf("$$", q.node, sqlf(" for update").inSQLite("").optional())
	}
	return statement{node: q.node, order: q.order}
}

// target picks a table to write to. It is seldom a large one, as all its rows are compared afterwards.
func (g *generator) target() *table {
	t := g.pickTable()
	for len(t.rows) > 200 && !g.oneIn(10) {
		t = g.pickTable()
	}
	return t
}

// storable returns an expression that fits a column, since which of several bad rows is met first depends on the plan.
func (g *generator) storable(c *column, e *node) *node {
	fallback := g.constant(func(d dice) string { return c.value(d) })
	switch {
	case c.kind.isNumber():
		e = sqlf("(abs(floor($)) % 20)", e)
	case c.kind == mask:
		e = sqlf("($ & 7)", e)
	case c.kind == year:
		e = sqlf("(2000 + $ % 4)", e)
	case c.hasMembers():
		e = sqlf("elt(1 + char_length($) % 3, 'b', 'ab', 'a')", e).inSQLite("(case length($) % 3 when 0 then 'b' when 1 then 'ab' when 2 then 'a' end)", e)
	case c.kind == folded:
		e = sqlf("upper(rtrim($))", e)
	case c.kind == text || c.kind == binary:
		e = sqlf("left($, 4)", e).inSQLite("substr($, 1, 4)", e)
	case c.kind == moment:
		e = sqlf("date($)", e)
	}
	if c.notNull {
		e = sqlf("coalesce($, $)", e, fallback)
	}
	return e.or(fallback)
}

// assignment changes a column that is in no unique key, or any if the rows come in a known order.
func (g *generator) assignment(t *table, qualifier string, s *scope, ordered bool) *node {
	columns := filter(t.stored()[1:], func(c *column) bool { return ordered || !c.unique })
	if len(columns) == 0 {
		return sqlf("$$ = $", qualifier, "id", qualifier+"id")
	}
	c := pick(g.dice, columns)
	return sqlf("$$ = $", qualifier, c.name, g.storable(c, g.expression(s, c.kind, 1)))
}

func (g *generator) writeOrder(r relation) *node {
	limit := sqlf(" limit $", g.oneOf("1|2|3|1000")).or(nothing().inSQLite(" limit -1"))
	return sqlf(" order by $$, id$$", pick(g.dice, r.star).node, g.word("| desc"), g.word("| desc"), limit)
}

func (g *generator) update() statement {
	t := g.target()
	r, order, ordered := g.scan(t, t.name), nothing(), g.oneIn(2)
	set := times(g.between(1, 2), func() *node { return g.assignment(t, "", &r.scope, ordered) })
	if ordered {
		order = g.writeOrder(r)
	}
	if ordered && g.oneIn(4) {
		set = append(set, sqlf("id = id + $", g.oneOf("1|-1|7|10000")))
	}
	n := sqlf("update $ set $$$", t.name, listOf(", ", set), g.where(&r.scope, 2), order)
	if len(set) > 1 && regexp.MustCompile(`\b(`+t.name+`|v\d) a\d`).MatchString(n.String()) {
		// MySQL refuses it. MariaDB then makes the assignments all at once, and we from left to right as ever.
		n.notInMariaDB("several assignments, and a subquery that may read their table")
	}
	return statement{node: n, targets: []*table{t}}
}

func (g *generator) delete() statement {
	t := g.target()
	r, order := g.scan(t, t.name), nothing()
	if g.oneIn(2) {
		order = g.writeOrder(r).optional()
	}
	return statement{node: sqlf("delete from $$$", t.name, g.where(&r.scope, 2), order), targets: []*table{t}}
}

// joinedWrite gives a row a value that depends on that row alone, as it is not defined which of several matches counts.
func (g *generator) joinedWrite() statement {
	g.tablesLeft = max(g.tablesLeft, 2)
	targets := slices.Compact(times(g.between(1, 2), g.target))
	var aliases, set []*node
	var r relation
	for i, t := range targets {
		alias := g.newName("a")
		scan := g.scan(t, alias)
		aliases, set = append(aliases, sqlf(alias)), append(set, g.assignment(t, alias+".", scan.local(), false))
		if i == 0 {
			r = scan
		} else {
			r = g.join(r, g.word("join|left join"), scan, nil, 1)
		}
	}
	if len(targets) == 1 || g.oneIn(3) {
		r = g.join(r, g.word("join|join|left join|right join"), g.from(nil, g.between(1, 2), 1), nil, 1)
	}
	where := g.where(&r.scope, 2)
	n := sqlf("update $ set $$", r.node, tuple(set), where)
	if g.oneIn(2) {
		n, set = sqlf("delete $ from $$", tuple(aliases), r.node, where), nil
	}
	n.sqlite = func() string { return joinedWriteInSQLite(targets, aliases, set, sqlf("$$", r.node, where)) }
	return statement{node: n, targets: targets}
}

// insert may read its own table. The rows come in a known order, since that decides which of two duplicates stays.
func (g *generator) insert() statement {
	t := g.target()
	g.room = min(g.room, 300)
	columns, alias := t.stored(), g.newName("a")
	q := g.query(&scope{}, g.kinds(), 2, nested)
	r := named(sqlf("($)", q.node), q, alias)
	var items, positions []*node
	for i, c := range columns {
		items, positions = append(items, g.storable(c, g.leaf(&r.scope, c.kind))), append(positions, sqlf("$", i+1))
	}
	items[0] = sqlf("$ + $", items[0], g.oneOf("0|0|20|6000"))
	verb, upsert := g.word("insert|insert ignore|insert ignore|replace"), nothing()
	if free := filter(columns, func(c *column) bool { return !c.unique }); verb == "insert" && len(free) > 0 && !g.oneIn(4) {
		c := pick(g.dice, free)
		old := &scope{own: []value{{node: sqlf("$.$", t.name, c.name), kind: c.kind}, {node: sqlf("values($)", c.name).inSQLite("excluded.$", c.name), kind: c.kind}}, flat: true}
		upsert = sqlf(" on duplicate key update $ = $", c.name, g.storable(c, g.expression(old, c.kind, 1))).optional()
	}
	n := sqlf("$ into $ ($) select $ from $ order by $$", verb, t.name, namesOf(columns), tuple(items), r.node, tuple(positions), upsert)
	return statement{node: n, targets: []*table{t}}
}
