package fuzz

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/expr"
)

// value is an expression that a scope offers: a column, an indexed expression, a group's key or an aggregate.
type value struct {
	*node
	kind kind
	name string // of a column
	// stored says that it comes straight from a table. Other folded text may be any of the strings that equal it.
	stored      bool
	isAggregate bool
}

// scope has what an expression may read.
type scope struct {
	own, outer []value
	// identity has values in which no two rows agree, unless they are alike in all.
	identity []value
	// indexed has the columns of one index, in order, which conditions, orders and groups then favour.
	indexed []value
	flat    bool // subqueries are not allowed
}

// inner returns the scope from which a subquery starts.
func (s *scope) inner() *scope { return &scope{outer: slices.Concat(s.own, s.outer)} }

// local leaves out the outer queries.
func (s *scope) local() *scope { return &scope{own: s.own, flat: true} }

func ofKind(values []value, k kind) []value {
	return filter(values, func(v value) bool { return v.kind == k })
}

// copy returns a node that the shrinker can change without changing the value's other uses.
func (v value) copy() *node { return sqlf("$", v.node) }

func (g *generator) visible(s *scope) []value {
	if len(s.own) == 0 || len(s.outer) > 0 && g.oneIn(5) {
		return s.outer
	}
	return s.own
}

// anyValue prefers a column, and makes do with a constant.
func (g *generator) anyValue(s *scope) value {
	if len(s.indexed) > 0 && g.oneIn(3) {
		return s.indexed[min(g.IntN(len(s.indexed)), g.IntN(len(s.indexed)))]
	}
	if from := g.visible(s); len(from) > 0 {
		return pick(g.dice, from)
	}
	return value{node: g.literal(integer), kind: integer}
}

func (g *generator) constant(draw func(dice) string) *node {
	return &node{text: draw(g.dice), draw: func(r *rand.Rand) string { return draw(dice{r}) }}
}

func (g *generator) oneOf(choices string) *node {
	return g.constant(func(d dice) string { return d.word(choices) })
}

// probe is a constant to compare with something of a kind, from which it takes its type.
func (g *generator) probe(k kind) *node {
	if k == document && g.oneIn(2) {
		return g.literal(k)
	}
	return g.constant(func(d dice) string {
		switch n := d.IntN(40); {
		case n == 0:
			return "null"
		case n < 8:
			return pick(d, families[k].probes)
		}
		return pick(d, families[k].values)
	})
}

// literal is a constant that has a kind by itself.
func (g *generator) literal(k kind) *node {
	constant := g.constant(func(d dice) string { return pick(d, families[k].values) })
	switch k {
	case folded:
		return sqlf("(convert($ using $) collate $)", constant, strings.Split(g.collation, "_")[0], g.collation).inSQLite("($ collate $)", constant, g.collation)
	case binary:
		return sqlf("cast($ as binary)", constant)
	case moment:
		return sqlf("cast($ as $)", constant, g.word("date|datetime"))
	case span:
		return sqlf("cast($ as time)", constant)
	case document:
		return sqlf("cast($ as json)", constant).notInMariaDB(textualJSON)
	}
	return constant
}

// formulas make a value of a kind. A $ and a kind's letter is an operand, $? a condition and $# a small constant.
var formulas = map[kind][]string{
	integer: words("($i + $i)|($i + $#)|(cast($i as signed) - $#)|($i * $#)|($i % 3)|($i div 2)|abs($i)|(- $i)|sign($e)|floor($e)|char_length($s)|" +
		"year($d)|dayofmonth($d)|datediff($d, $d)|($y - 1999)|($m + 0)|($m & 3)|$?|$?|greatest($i, $i)|least($i, $#)|field($i, 1, 2, 3)|locate('b', $s)|case $i when $# then $i when $i then $# end"),
	exact:    words("($e + $e)|($e - $i)|($e * $#)|round($e, 1)|abs($e)|cast($i as decimal(20,2))|coalesce($e, $i)|greatest($e, $e)|($e / 4)|($i / 2)"),
	float:    words("($f + $f)|($f * $#)|($f + $i)|abs($f)|cast($i as double)"),
	text:     words("concat($s, $s)|concat($s, $i)|upper($s)|lower($s)|left($s, $#)|substring($s, 2)|concat_ws('-', $s, $i)|trim($s)|replace($s, 'a', 'b')"),
	folded:   words("coalesce($c, 'a')"),
	binary:   words("concat($b, $b)|left($b, $#)"),
	moment:   words("date($d)|($d + interval $# day)|($d - interval 1 month)|last_day($d)|greatest($d, $d)"),
	span:     words("coalesce($t, $t)"),
	year:     words("coalesce($y, $y)|greatest($y, $y)"),
	mask:     words("coalesce($m, $m)"),
	document: words("json_array($j)|json_array($i, $j)|json_object('a', $j)|json_merge_preserve($j, $j)"),
}

// choices are formulas for any kind, which is written $k.
var choices = words("coalesce($k, $k)|ifnull($k, $k)|nullif($k, $k)|if($?, $k, $k)|case when $? then $k end|case when $? then $k else $k end")

func (g *generator) expression(s *scope, k kind, depth int) *node {
	leaf := g.leaf(s, k)
	switch n := g.IntN(20); {
	case depth <= 0 || n < 11:
		return leaf
	case n < 14 && g.mayNest(s):
		return g.scalarSubquery(s, k, depth-1).or(leaf)
	case n < 16 && k == text && g.callsAnything:
		return sqlf("cast($ as char)", g.call(s)).or(leaf)
	case n < 16:
		return g.formula(s, k, pick(g.dice, choices), depth-1).or(leaf)
	}
	return g.formula(s, k, pick(g.dice, formulas[k]), depth-1).or(leaf)
}

func (g *generator) leaf(s *scope, k kind) *node {
	if from := ofKind(g.visible(s), k); len(from) > 0 && !g.oneIn(10) {
		return pick(g.dice, from).copy().or(g.literal(k))
	}
	return g.literal(k)
}

func (g *generator) formula(s *scope, k kind, formula string, depth int) *node {
	pieces := strings.Split(strings.ReplaceAll(formula, "$k", "$"+string(k)), "$")
	n := &node{text: pieces[0]}
	for _, piece := range pieces[1:] {
		var operand *node
		switch letter := piece[0]; letter {
		case '?':
			operand = g.condition(s, depth)
		case '#':
			operand = g.oneOf("0|1|1|2|3")
		default:
			operand = g.expression(s, kind(letter), depth)
			if kind(letter) == k {
				n.or(operand)
			}
		}
		n.text, n.kids = n.text+"$"+piece[1:], append(n.kids, operand)
	}
	if spelling, ok := sqliteFormulas[formula]; ok {
		n.sqlite = (&node{text: spelling, kids: n.kids}).spellForSQLite
	}
	return n
}

// functions are those of the table whose result follows from their arguments.
var functions = func() (all []*expr.Function) {
	for _, group := range expr.Table() {
		all = append(all, filter(group.Functions, func(f *expr.Function) bool {
			hasOwnSyntax := f.Name == "trim" || f.Name == "get_format"
			return !hasOwnSyntax && f.Traits&(expr.Varies|expr.ReadsSession|expr.ActsAsSession) == 0 && f.Operands != "[x*" && group.Title != "Information"
		})...)
	}
	return all
}()

// call draws from the whole table of functions, to test what the optimiser believes of them.
func (g *generator) call(s *scope) *node {
	f := pick(g.dice, functions)
	letters, required, repeating := f.Signature()
	if repeating == 0 {
		letters = letters[:g.between(required, len(letters))]
	}
	var args []*node
	for _, letter := range letters {
		switch letter {
		case 'i':
			args = append(args, sqlf("($ % 10)", g.leaf(s, integer)))
		case 'j':
			args = append(args, sqlf("json_array($)", g.leaf(s, integer)))
		default:
			kinds := map[rune]string{'n': "ie", 'd': "d", 't': "t", 's': "s", 'S': "s", 'x': "is"}[letter]
			args = append(args, g.leaf(s, kind(kinds[g.IntN(len(kinds))])))
		}
	}
	return sqlf("$($)", strings.Fields(f.Name)[0], tuple(args)).notInMariaDB("any function")
}
