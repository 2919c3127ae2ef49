package fuzz

const comparators = "=|=|=|=|<>|<|<=|>|>=|<=>"

// byDefinition knows nodes by these texts.
const (
	betweenText    = "($ $between $ and $)"
	inText         = "($ $in ($))"
	pairInText     = "(($, $) $in ($))"
	quantifiedText = "($ $ $ ($))"
	scalarText     = "( $)" // the space tells it from other parentheses
	existsText     = "($exists ($))"
	rowInText      = "(($) $in ($))"
	rowsText       = "(($) $ $)"
)

// condition returns a test in parentheses.
func (g *generator) condition(s *scope, depth int) *node {
	return g.test(s, depth).or(sqlf("true"), sqlf("false"))
}

func (g *generator) test(s *scope, depth int) *node {
	switch n := g.IntN(24); {
	case depth <= 0 || n < 8:
		return g.comparison(s, g.anyValue(s))
	case n < 13:
		a, b := g.condition(s, depth-1), g.condition(s, depth-1)
		return sqlf("($ $ $)", a, g.word("and|and|and|or|or|or|or|xor"), b).or(a, b)
	case n < 15:
		a := g.condition(s, depth-1)
		return sqlf(g.word("(not $)|(not $)|(not $)|($ is true)|($ is not true)|($ is not false)|($ is null)|($ = 0)"), a).or(a)
	case n < 16:
		return g.rowComparison(s)
	case n < 17:
		shared := g.comparison(s, g.anyValue(s))
		return sqlf("($ and $ or $ and $)", shared, g.condition(s, 0), g.condition(s, 0), shared).or(shared)
	case n < 18 && g.callsAnything:
		return sqlf(g.word("($ is null)|($ is not null)|($ <> '')"), g.call(s))
	case n < 22 && g.mayNest(s):
		return g.subqueryTest(s, depth-1)
	}
	k := g.anyValue(s).kind
	return g.comparison(s, value{node: g.expression(s, k, depth), kind: k})
}

// comparable returns the kind of something to compare a value with: mostly its own, but not always.
func (g *generator) comparable(v value) kind {
	switch {
	case v.kind.isNumber() && g.oneIn(6):
		return pick(g.dice, []kind{integer, exact, float})
	case (v.kind == year || v.kind == mask || v.kind == document) && g.oneIn(4):
		return integer
	case v.kind == integer && !g.writes && g.oneIn(25):
		return text
	case v.kind == text && !g.writes && g.oneIn(12):
		return pick(g.dice, []kind{integer, binary})
	case v.kind == folded && v.stored && g.oneIn(10):
		return binary
	}
	return v.kind
}

func (g *generator) comparison(s *scope, v value) *node {
	k, not := g.comparable(v), g.word("||not ")
	stricter := k == folded && v.stored && g.oneIn(8)
	operand := func() *node {
		if stricter {
			return sqlf("($ collate $)", g.literal(text), collations[0][0])
		}
		if g.oneIn(5) || k == binary && v.kind != binary {
			return g.leaf(s, k)
		}
		return g.probe(k)
	}
	switch g.IntN(14) {
	case 0, 1:
		return sqlf("($ is $null)", v.copy(), g.word("|not "))
	case 2:
		return sqlf(betweenText, v.copy(), not, operand(), operand())
	case 3, 4:
		return sqlf(inText, v.copy(), not, listOf(", ", times(pick(g.dice, []int{1, 2, 2, 3, 4, 9}), operand)))
	case 5:
		if v.kind == text || v.kind == binary || v.kind == folded && v.stored {
			return sqlf("($ $like $)", v.copy(), not, g.oneOf("'a%'|'A%'|'ab%'|'a_'|'%b'|'a'|'%'|''|'a %'|'b%'"))
		}
		return sqlf(betweenText, g.probe(k), not, v.copy(), g.leaf(s, v.kind))
	case 6:
		return sqlf("($ $ $)", operand(), g.word(comparators), v.copy())
	case 7, 8:
		return sqlf("($ $ $)", v.copy(), g.word(comparators), g.leaf(s, k))
	case 9:
		if g.oneIn(3) { // an optional filter, as applications write them
			return sqlf("($ = 0 or $ = $)", g.oneOf("0|1"), v.copy(), operand())
		}
	}
	return sqlf("($ $ $)", v.copy(), g.word(comparators+"|<|>|>=|<>"), operand())
}

func (g *generator) rowComparison(s *scope) *node {
	left := times(g.between(2, 3), func() value { return g.anyValue(s) })
	row := func() *node {
		return sqlf("($)", tuple(each(left, func(v value) *node {
			if g.oneIn(3) {
				return g.leaf(s, v.kind)
			}
			return g.probe(v.kind)
		})))
	}
	if g.oneIn(3) {
		return sqlf(rowInText, tuple(each(left, value.copy)), g.word("|not "), listOf(", ", times(g.between(1, 3), row)))
	}
	return sqlf(rowsText, tuple(each(left, value.copy)), g.word(comparators+"|>|>=|<"), row())
}

// tie relates one of some values to one of some others, as a join or a correlation does.
func (g *generator) tie(these, those []value) *node {
	for range 5 {
		a := pick(g.dice, these)
		if matches := ofKind(those, g.comparable(a)); len(matches) > 0 {
			return sqlf("($ $ $)", a.copy(), g.word("=|=|=|=|=|=|=|=|=|<=>|<|>=|<>"), pick(g.dice, matches).copy()).or(sqlf("true"))
		}
	}
	return sqlf("true")
}

func (g *generator) mayNest(s *scope) bool { return !s.flat && g.tablesLeft > 0 }

// subquery leaves the generator as much room as it had, since the work of two subqueries adds up and does not multiply.
func (g *generator) subquery(s *scope, kinds []kind, depth int, use usage) *node {
	defer func(room float64) { g.room = room }(g.room)
	return g.query(s.inner(), kinds, depth, use).node
}

func (g *generator) scalarSubquery(s *scope, k kind, depth int) *node {
	return sqlf(scalarText, g.subquery(s, []kind{k}, depth, oneRow))
}

func (g *generator) subqueryTest(s *scope, depth int) *node {
	v, not := g.anyValue(s), g.word("|not ")
	if g.oneIn(5) {
		v = value{node: g.expression(s, v.kind, depth+1), kind: v.kind}
	} else if g.tablesLeft > 1 && g.oneIn(8) {
		v = value{node: g.scalarSubquery(s, v.kind, 0).or(v.node), kind: v.kind}
	}
	switch g.IntN(10) {
	case 0, 1, 2:
		return sqlf(existsText, not, g.subquery(s, g.kinds(), depth, nested))
	case 3, 4, 5:
		return sqlf("($ $in ($))", v.copy(), not, g.subquery(s, []kind{g.comparable(v)}, depth, unlimited))
	case 6:
		w := g.anyValue(s)
		return sqlf(pairInText, v.copy(), w.copy(), not, g.subquery(s, []kind{v.kind, w.kind}, depth, unlimited))
	case 7:
		return quantified(v.copy(), g.word("=|<>|<|<=|>|>="), g.word("any|all"), g.subquery(s, []kind{v.kind}, depth, unlimited))
	case 8:
		w := g.anyValue(s)
		if g.oneIn(3) {
			return sqlf("(($, $) $ ($))", w.copy(), v.copy(), g.word("=|<>|<|>="), g.subquery(s, []kind{w.kind, v.kind}, depth, oneRow))
		}
	}
	return sqlf("($ $ $)", v.copy(), g.word(comparators), g.scalarSubquery(s, v.kind, depth))
}
