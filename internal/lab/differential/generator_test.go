package differential

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// statement marks each constant that could be an argument as «literal», and each
// table that a query reads as ‹name›.
type statement struct {
	text    string
	isQuery bool
	ordered bool // the order of its rows is defined
	isIndex bool // it makes an index that only speeds things up
	isWrite bool // it may be refused
}

// generator draws a statement's shape and its constants from separate sources,
// so that one shape can be drawn again with other constants.
type generator struct {
	shape, constants *rand.Rand
	tables           []*table
	names, lastID    int
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func (g *generator) oneIn(n int) bool { return g.shape.IntN(n) == 0 }

// repeat returns n statements of one shape.
func (g *generator) repeat(n int, draw func() statement) (all []statement) {
	outer, seed := g.shape, g.shape.Uint64()
	for range n {
		g.shape = rand.New(rand.NewPCG(seed, 0))
		all = append(all, draw())
	}
	g.shape = outer
	return all
}

// argument returns the Go value that means the same as a literal, if there is one.
func argument(literal string) (any, bool) {
	if n, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return n, true
	} else if n, err := strconv.ParseUint(literal, 10, 64); err == nil {
		return n, true
	} else if f, err := strconv.ParseFloat(literal, 64); err == nil {
		return f, strings.Contains(literal, "e")
	} else if literal[0] == '\'' {
		return strings.Trim(literal, "'"), true
	}
	return nil, literal == "null"
}

func constant(literal string) string { return "«" + literal + "»" }

// value returns something to store in c. Now and then c refuses it.
func (g *generator) value(c *column) string {
	switch n := g.constants.IntN(120); {
	case n == 0 && c.refused != "":
		return constant(c.refused)
	case n == 1, n < 20 && !c.notNull:
		return constant("null")
	}
	return constant(pick(g.constants, c.values))
}

// probe returns something to compare c with.
func (g *generator) probe(c *column) string {
	switch n := g.constants.IntN(30); {
	case n == 0:
		return constant("null")
	case n < 10:
		return constant(pick(g.constants, c.probes))
	}
	return constant(pick(g.constants, c.values))
}

func (g *generator) column(t *table) *column {
	if g.oneIn(8) {
		return id
	}
	return pick(g.shape, t.columns)
}

// condition returns a test of the rows of t, whose columns are named with a prefix.
func (g *generator) condition(t *table, prefix string, depth int) string {
	if depth == 0 || g.oneIn(2) {
		return g.comparison(g.column(t), prefix)
	}
	a, b := g.condition(t, prefix, depth-1), g.condition(t, prefix, depth-1)
	return fmt.Sprintf(pick(g.shape, list("(%s and %s)|(%s and %s)|(%s or %s)|(%s or %s)|not (%s or %s)|not (%s and %s)")), a, b)
}

var patterns = list("'a%'|'A%'|'ab%'|'a_'|'%b'|'ab'|'%'|''|'a_c'|'é%'|'a%c'|'z%'")

func (g *generator) comparison(c *column, prefix string) string {
	name, not := prefix+c.name, pick(g.shape, list("|| not"))
	switch g.shape.IntN(10) {
	case 0:
		return fmt.Sprintf("%s is%s null", name, not)
	case 1:
		return fmt.Sprintf("%s%s between %s and %s", name, not, g.probe(c), g.probe(c))
	case 2, 3:
		return fmt.Sprintf("%s%s in (%s)", name, not, joined(1+g.shape.IntN(3), func() string { return g.probe(c) }))
	case 4:
		if c.family == texts {
			return fmt.Sprintf("%s%s like %s", name, not, constant(pick(g.constants, patterns)))
		}
	case 5:
		return fmt.Sprintf("%s %s %s", g.probe(c), pick(g.shape, list("=|<|>=")), name)
	}
	return fmt.Sprintf("%s %s %s", name, pick(g.shape, list("=|=|=|<>|<|<=|>|>=|<=>")), g.probe(c))
}

func joined(n int, draw func() string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = draw()
	}
	return strings.Join(items, ", ")
}

func (t *table) names() string {
	names := "id"
	for _, c := range t.columns {
		names += ", " + c.name
	}
	return names
}
