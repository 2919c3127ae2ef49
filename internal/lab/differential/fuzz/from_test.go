package fuzz

import (
	"fmt"
	"slices"
	"strings"
)

// generator draws one statement.
type generator struct {
	dice
	*schema
	// room is the factor by which nested loops over further tables may still multiply the work. It keeps the unoptimised plan quick.
	room          float64
	tablesLeft    int
	ctes          []view
	names         int
	callsAnything bool
	writes        bool // it may be part of a write, in which strict mode fails on text that is no number
}

func newGenerator(d dice, s *schema, room float64) *generator {
	return &generator{dice: d, schema: s, room: room, tablesLeft: d.between(1, 6)}
}

func (g *generator) newName(stem string) string {
	g.names++
	return fmt.Sprint(stem, g.names)
}

// relation is a FROM clause, or a part of one.
type relation struct {
	*node
	scope
	star   []value // what * stands for, under unqualified names
	isJoin bool
}

func (g *generator) spend(rows float64) { g.room /= max(rows, 1) }

// pickTable prefers the larger of the tables that there is room for.
func (g *generator) pickTable() *table {
	fitting := filter(g.tables, func(t *table) bool { return float64(len(t.rows)) <= g.room/float64(max(g.tablesLeft*g.tablesLeft, 1)) })
	if len(fitting) < 2 {
		fitting = g.tables[:2]
	}
	return fitting[max(g.IntN(len(fitting)), g.IntN(len(fitting)))]
}

func (g *generator) scan(t *table, alias string) relation {
	g.tablesLeft--
	g.spend(float64(len(t.rows)))
	var r relation
	for _, c := range t.columns {
		r.own = append(r.own, value{node: sqlf(alias + "." + c.name), kind: c.kind, name: c.name, stored: true})
		if c.kind == document {
			r.own[len(r.own)-1].notInMariaDB(textualJSON)
		}
	}
	r.star, r.identity = r.own, r.own[:1]
	for _, formula := range t.expressions {
		r.own = append(slices.Clip(r.own), value{node: sqlf(strings.ReplaceAll(formula, "@", alias+".")), kind: integer})
	}
	for _, c := range t.columns {
		r.own = append(slices.Clip(r.own), g.readings(c, alias+"."+c.name)...)
	}
	hint := nothing()
	if len(t.indexes) > 0 {
		favourite := pick(g.dice, t.indexes)
		r.indexed = each(favourite.columns, func(c *column) value { return r.own[slices.Index(t.columns, c)] })
		if g.oneIn(5) {
			hint = sqlf(" $ index ($)", g.word("force|force|force|use|ignore"), favourite.name).optional()
		}
	}
	r.node = sqlf("$ $$", t.name, alias, hint)
	return r
}

const textualJSON = "a JSON value, which it holds as text"

// readings returns values of other kinds that can be had from a column, and on which the servers should agree.
func (g *generator) readings(c *column, name string) []value {
	switch {
	case c.hasMembers():
		members := strings.Split(c.typ[strings.Index(c.typ, "(")+1:len(c.typ)-1], ",")
		numbers := "1|2|3|4|5|6|7|8|9"
		if strings.HasPrefix(c.typ, "set") {
			members, numbers = append([]string{"''"}, members...), "0|1|2|4|8|16|32|64|128"
		}
		return []value{{node: sqlf("cast($ + 0 as signed)", name).tabulatedInSQLite(name, members, words(numbers)), kind: integer}}
	case c.kind == document:
		return each(some(g.dice, 2, jsonReadings), func(r jsonReading) value {
			return value{node: sqlf(r.formula, name, r.argument).tabulatedInSQLite(name, families[document].values, words(r.results)), kind: r.kind}
		})
	}
	return nil
}

// jsonReading is a function of a document, with its result for each of the family's values, worked out by hand.
type jsonReading struct {
	kind                       kind
	formula, argument, results string
}

const memberAsText = "(convert(json_unquote(json_extract($, $)) using utf8mb4) collate utf8mb4_0900_bin)"

var jsonReadings = []jsonReading{
	{integer, "json_length($, $)", "'$'", "1|1|1|1|1|0|2|1|1|2"},
	{integer, "json_contains($, $)", "'1'", "1|0|0|0|0|0|1|0|0|0"},
	{text, memberAsText, "'$.a'", "null|null|null|null|null|null|null|null|'1'|'b'"},
	{text, memberAsText, "'$[0]'", `'1'|'2'|'a'|'b'|'true'|null|'1'|'2'|'{"a": 1}'|'{"a": "b", "b": [1]}'`},
}

// named returns the relation of a query's columns under an alias.
func named(n *node, q *query, alias string) relation {
	r := relation{node: sqlf("$ $", n, alias)}
	for _, c := range q.columns {
		r.own = append(r.own, value{node: sqlf(alias + "." + c.name), kind: c.kind, name: c.name})
	}
	r.star, r.identity = r.own, r.own
	return r
}

// source returns one table, view, CTE or derived table. A lateral one may read the values to its left.
func (g *generator) source(outer, left []value, depth int) relation {
	alias, known := g.newName("a"), g.ctes
	if len(known) == 0 && g.oneIn(6) {
		known = g.views
	}
	known = filter(known, func(v view) bool { return v.rows <= max(g.room, 4) })
	switch n := g.IntN(16); {
	case n < 10 && len(known) > 0:
		v := pick(g.dice, known)
		g.tablesLeft--
		g.spend(v.rows)
		return named(sqlf(v.name), v.query, alias)
	case n < 13 || depth <= 0:
		return g.scan(g.pickTable(), alias)
	case n == 13 && len(left) > 0 && g.oneIn(2):
		q := g.query(&scope{outer: columnsOf(slices.Concat(left, outer))}, g.kinds(), depth-1, nested)
		return named(sqlf("lateral ($)", q.node).notInMariaDB("LATERAL"), q, alias)
	case len(outer) > 0 && g.oneIn(5):
		q := g.query(&scope{outer: columnsOf(outer)}, g.kinds(), depth-1, nested)
		return named(sqlf("($)", q.node).notInMariaDB("a correlated derived table or CTE"), q, alias)
	}
	q := g.query(&scope{}, g.kinds(), depth-1, nested)
	return named(sqlf("($)", q.node), q, alias)
}

func columnsOf(values []value) []value {
	return filter(values, func(v value) bool { return !v.isAggregate })
}

// from returns a tree of joins over so many sources.
func (g *generator) from(outer []value, sources, depth int) relation {
	r := g.source(outer, nil, depth)
	for sources--; sources > 0 && g.tablesLeft > 0; sources-- {
		how := g.word("join|join|join|join|left join|left join|left join|right join|straight_join|,")
		var right relation
		switch {
		case sources > 1 && g.oneIn(3):
			right = g.from(outer, 2, depth)
			sources--
		case how == "right join":
			right = g.source(outer, nil, depth)
		default:
			right = g.source(outer, r.own, depth)
		}
		r = g.join(r, how, right, outer, depth)
	}
	return r
}

func (g *generator) join(left relation, how string, right relation, outer []value, depth int) relation {
	r := relation{star: slices.Concat(left.star, right.star), isJoin: true}
	r.own, r.outer, r.identity = slices.Concat(left.own, right.own), columnsOf(outer), slices.Concat(left.identity, right.identity)
	r.indexed = pick(g.dice, []relation{left, right}).indexed
	if right.isJoin {
		right.node = parenthesized(right.node)
	}
	common := filter(left.star, func(v value) bool { return count(right.star, v.name) > 0 })
	unambiguous := filter(common, func(v value) bool { return count(r.star, v.name) == 2 })
	switch {
	case how == ",":
		r.node = sqlf("($, $)", left.node, right.node)
	case how != "straight_join" && len(unambiguous) > 0 && g.oneIn(6):
		if len(common) == len(unambiguous) && g.oneIn(4) {
			r.node = sqlf("$ natural $ $", left.node, how, right.node)
		} else {
			common = some(g.dice, g.between(1, 2), unambiguous)
			r.node = sqlf("$ $ $ using ($)", left.node, how, right.node, listOf(", ", each(common, func(v value) *node { return sqlf(v.name) })))
		}
		r.star = slices.Concat(left.star, filter(right.star, func(v value) bool { return count(common, v.name) == 0 }))
	default:
		on := []*node{g.tie(g.joinable(right), left.own)}
		for g.oneIn(3) {
			on = append(on, pick(g.dice, []func() *node{
				func() *node { return g.tie(right.own, left.own) },
				func() *node { return g.condition(&r.scope, min(depth, 1)) },
			})())
		}
		r.node = sqlf("$ $ $ on $", left.node, how, right.node, listOf(g.word(" and | and | and | and | or "), on))
	}
	r.or(left.node, right.node)
	return r
}

// joinable returns what a join should look a relation up by: often its key or an index.
func (g *generator) joinable(r relation) []value {
	switch n := g.IntN(4); {
	case n == 0:
		return r.identity
	case n == 1 && len(r.indexed) > 0:
		return r.indexed[:1]
	}
	return r.own
}

func count(values []value, name string) int {
	return len(filter(values, func(v value) bool { return v.name == name }))
}

// where returns the clause, or nothing.
func (g *generator) where(s *scope, depth int) *node {
	var all []*node
	if len(s.outer) > 0 && !g.oneIn(4) {
		all = append(all, g.tie(g.joinable(relation{scope: *s}), s.outer))
	}
	for range pick(g.dice, []int{0, 1, 1, 1, 2}) - len(all)*g.IntN(2) {
		all = append(all, g.condition(s, depth))
	}
	if depth > 0 && g.mayNest(s) && g.oneIn(3) {
		all = append(all, g.subqueryTest(s, depth-1))
	}
	if len(all) == 0 {
		return nothing()
	}
	return sqlf(" where $", listOf(" and ", some(g.dice, len(all), all))).optional()
}
