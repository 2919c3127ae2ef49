package fuzz

import "slices"

// aggregate reads a column of its own query, so it stays there even if a subquery names it. One that is direct will not be named by any, and may hold one.
func (g *generator) aggregate(s *scope, k kind, direct bool) value {
	v := value{kind: k, isAggregate: true}
	own := ofKind(s.own, k)
	if len(own) == 0 || k == integer && g.oneIn(3) {
		v.node = sqlf("count($$)", g.word("||distinct "), pick(g.dice, s.own).node)
		if k != integer {
			v.node = sqlf("if($ > 1, $, null)", v.node, g.literal(k))
		}
		return v
	}
	operand, names := pick(g.dice, own).node, "min($)|max($)"
	if g.oneIn(6) {
		operand = sqlf("coalesce($, $)", operand, g.expression(s.local(), k, 1)).or(operand)
	} else if g.oneIn(12) && k != text { // the first argument keeps it in its own query
		operand = sqlf("coalesce($, $)", sqlf("nullif($, $)", operand, g.literal(k)), g.expression(&scope{own: s.own, outer: columnsOf(s.outer), flat: !direct}, k, 2)).or(operand)
	}
	if k.isNumber() {
		names += "|min($)|max($)|sum($)|sum($)|sum(distinct $)"
	}
	switch {
	case k == exact && g.oneIn(6):
		v.node = sqlf("round(avg($), 2)", operand)
	case k == text && g.oneIn(5):
		distinct := g.word("|distinct ")
		v.node = sqlf("left(group_concat($concat($) order by concat($)), 20)", distinct, operand, operand).
			inSQLite("substr(group_concat($$), 1, 20)", distinct, operand)
	default:
		v.node = sqlf(g.word(names), operand)
	}
	return v
}

// directAggregate is for the select list of the aggregate's own query, where COUNT(*) cannot be mistaken for a subquery's.
func (g *generator) directAggregate(s *scope, k kind) *node {
	if k == integer && g.oneIn(3) {
		return sqlf("count(*)")
	}
	return g.aggregate(s, k, true).node
}

// grouped returns the scope above a grouping.
func (g *generator) grouped(rows *scope, keys []value) *scope {
	keys = each(keys, func(v value) value { return value{node: v.node, kind: v.kind, name: v.name} })
	aggregates := times(g.between(1, 2), func() value { return g.aggregate(rows, pick(g.dice, rows.own).kind, false) })
	return &scope{own: slices.Concat(keys, aggregates), outer: rows.outer, identity: keys}
}

func (g *generator) having(s *scope, depth int) *node {
	if !g.oneIn(3) {
		return nothing()
	}
	return sqlf(" having $", g.condition(s, depth)).optional()
}

func (g *generator) havingAliases(q *query) *node {
	aliases := each(q.columns, func(c value) value { return value{node: sqlf(c.name), kind: c.kind} })
	return sqlf(" having $", g.condition(&scope{own: filter(aliases, func(v value) bool { return v.kind != folded }), flat: true}, 1)).optional()
}

// total aggregates all the rows into one.
func (g *generator) total(b *body, kinds []kind, depth int) {
	rows := b.scope
	b.scope, b.single = g.grouped(rows, nil), true
	for i, k := range kinds {
		if i == 0 || !g.oneIn(4) {
			b.items = append(b.items, g.directAggregate(rows, k))
		} else {
			b.items = append(b.items, g.expression(b.scope, k, depth))
		}
	}
	b.clauses = g.having(b.scope, depth)
}

func (g *generator) group(b *body, kinds []kind, depth int) {
	rows := b.scope
	keys := some(g.dice, pick(g.dice, []int{1, 1, 1, 2, 2, 3}), filter(rows.own, func(v value) bool { return v.name != "" }))
	if len(rows.indexed) > 0 && g.oneIn(3) {
		keys = some(g.dice, 3, rows.indexed[:g.between(1, len(rows.indexed))])
	}
	suffix := nothing()
	if g.oneIn(7) {
		b.rollup = newRollup(keys)
		suffix = b.rollup.clause
	}
	b.scope = g.grouped(rows, keys)
	b.flat = b.rollup != nil
	by := each(keys, value.copy)
	for _, k := range kinds {
		switch n, key := g.IntN(10), ofKind(keys, k); {
		case n < 4 && len(key) > 0:
			b.items = append(b.items, pick(g.dice, key).copy())
		case n == 4 && b.rollup != nil && k == integer:
			b.items = append(b.items, sqlf("grouping($)", keys[0].node).notInMariaDB("ROLLUP with ORDER BY or GROUPING"))
		case n == 4 && b.rollup == nil && k != folded && len(ofKind(rows.own, k)) > 0:
			computed := sqlf("coalesce($, $)", pick(g.dice, ofKind(rows.own, k)).node, g.expression(rows.local(), k, 1))
			b.items = append(b.items, computed)
			by = append(by, pick(g.dice, []*node{computed, computed, sqlf("$", len(b.items)).inSQLite("$", computed)}))
			b.identity = append(slices.Clip(b.identity), value{node: computed, kind: k})
		case n < 8 || b.rollup != nil:
			b.items = append(b.items, g.directAggregate(rows, k))
		default:
			b.items = append(b.items, g.expression(b.scope, k, depth))
		}
	}
	if b.rollup == nil && len(by) == len(keys) && g.oneIn(8) {
		b.items[0] = g.window(b, kinds[0])
	}
	having := g.having(b.scope, depth)
	b.clauses, b.filtersAliases = sqlf(" group by $$$", tuple(by), suffix, having), having.text == "" && b.rollup == nil && g.oneIn(5)
}

// onOneIndex returns a query that an index may answer alone, which chance would seldom make.
func (g *generator) onOneIndex(t *table) *query {
	r := g.scan(t, g.newName("a"))
	if len(r.indexed) == 0 {
		r.indexed = r.identity
	}
	where, b := nothing(), &body{scope: &r.scope, clauses: nothing()}
	v := pick(g.dice, r.indexed)
	if g.oneIn(2) {
		where = sqlf(" where $", g.comparison(&scope{}, v)).optional()
	}
	from := sqlf("from $$", r.node, where)
	return g.finish(b, g.alongIndex(b), from, top)
}

// alongIndex groups by an index's first columns and aggregates its next, so that a few of its entries may be enough. It returns the kinds selected.
func (g *generator) alongIndex(b *body) (kinds []kind) {
	n := max(g.IntN(len(b.indexed)), g.IntN(len(b.indexed)))
	keys, next := b.indexed[:n], b.indexed[n]
	b.scope, b.items = &scope{outer: b.outer}, each(keys, value.copy)
	kinds = each(keys, func(v value) kind { return v.kind })
	for range g.between(1, 2) {
		if g.oneIn(4) {
			b.items, kinds = append(b.items, sqlf("count(distinct $)", next.node)), append(kinds, integer)
		} else {
			b.items, kinds = append(b.items, sqlf(g.word("min($)|max($)"), next.node)), append(kinds, next.kind)
		}
	}
	if n > 0 {
		b.clauses = sqlf(" group by $", tuple(each(keys, value.copy)))
	}
	return kinds
}

const (
	rowFrames = "| rows 1 preceding| rows between 2 preceding and 1 following| rows between current row and unbounded following|" +
		" rows between unbounded preceding and 1 preceding| rows between 1 following and 2 following"
	rangeFrames = " range 1 preceding| range between 2 preceding and 1 following| range between current row and unbounded following"
)

func (g *generator) window(b *body, k kind) *node {
	b.windowed = true
	partition, key := nothing(), pick(g.dice, b.own)
	if g.oneIn(2) {
		partition = sqlf("partition by $ ", pick(g.dice, b.own).node).optional()
	}
	order, operand := sqlf("order by $$", key.node, g.word("| desc")), g.leaf(b.local(), k)
	if g.oneIn(6) {
		operand = g.expression(b.scope, k, 1)
	}
	aggregates := "min($)|max($)"
	if k.isNumber() {
		aggregates += "|sum($)|sum($)"
	}
	if k == integer {
		aggregates += "|count($)"
	}
	function, frame := sqlf(g.word(aggregates), operand), ""
	switch n := g.IntN(8); {
	case n == 0:
		order = nothing()
	case n == 1 && k == integer:
		function = sqlf(g.word("rank()|dense_rank()"))
	case n == 2 && key.name == "id":
		frame = g.word(rangeFrames)
	case n > 3 && !b.numbered:
		b.numbered = true
		order = sqlf("$, $", order, tuple(each(b.identity, value.copy)))
		if n == 4 && k == integer {
			function = sqlf(g.word("row_number()|row_number()|ntile(3)"))
		} else if n == 5 {
			function = sqlf(g.word("lag($)|lead($)|lead($, 2)"), operand)
			if g.oneIn(4) {
				function = sqlf("lag($, 1, $)", operand, g.literal(k)).notInMariaDB("a default for LAG")
			}
		} else {
			frame = g.word(rowFrames)
			if n == 6 {
				function = sqlf(g.word("first_value($)|last_value($)|nth_value($, 2)"), operand)
			}
		}
	}
	return sqlf("$ over ($$$)", function, partition, order, frame)
}
