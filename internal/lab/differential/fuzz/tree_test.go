package fuzz

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// node is a piece of a statement. Nodes may be shared, as an expression is between a select list and a GROUP BY.
type node struct {
	text    string // each $ stands for a child or, in a list, this separates them
	isList  bool
	kids    []*node
	simpler []*node                 // what the shrinker may put in its place
	draw    func(*rand.Rand) string // for a constant, which may be drawn again
	foreign string                  // why MariaDB cannot be asked about it, if it cannot
	names   string                  // of the columns of a set operation
	sqlite  func() string           // spells it for SQLite, if the same words will not do
}

// sqlf fills each $ with a node, or with anything else as fmt prints it.
func sqlf(text string, kids ...any) *node {
	n := &node{text: text}
	for _, kid := range kids {
		child, ok := kid.(*node)
		if !ok {
			child = &node{text: fmt.Sprint(kid)}
		}
		n.kids = append(n.kids, child)
	}
	return n
}

// listOf joins nodes, of which the shrinker may drop all but one.
func listOf(separator string, kids []*node) *node {
	return &node{text: separator, isList: true, kids: slices.Clone(kids)}
}

// tuple joins nodes that must all stay.
func tuple(kids []*node) *node {
	return &node{text: strings.TrimSuffix(strings.Repeat("$, ", len(kids)), ", "), kids: slices.Clone(kids)}
}

func nothing() *node { return &node{} }

func (n *node) or(simpler ...*node) *node {
	n.simpler = append(n.simpler, simpler...)
	return n
}

func (n *node) optional() *node { return n.or(nothing()) }

func (n *node) notInMariaDB(why string) *node {
	n.foreign = why
	return n
}

func (n *node) walk(visit func(*node)) {
	visit(n)
	for _, kid := range n.kids {
		kid.walk(visit)
	}
}

// whyForeign says why MariaDB cannot be asked about a query, which then does not become a view. It is empty if it can.
func (n *node) whyForeign() (why string) {
	n.walk(func(n *node) { why = max(why, n.foreign) })
	return why
}

func (n *node) drawConstants(r *rand.Rand) {
	n.walk(func(n *node) {
		if n.draw != nil {
			n.text = n.draw(r)
		}
	})
}

func (n *node) String() string {
	var b strings.Builder
	n.render(&b, nil)
	return b.String()
}

// prepared returns the text with a ? for each constant that means the same as an argument.
func (n *node) prepared() (text string, args []any) {
	var b strings.Builder
	n.render(&b, &args)
	return b.String(), args
}

func (n *node) render(b *strings.Builder, args *[]any) {
	if n.draw != nil && args != nil {
		if arg, ok := argument(n.text); ok {
			*args = append(*args, arg)
			b.WriteByte('?')
			return
		}
	}
	rest := n.text
	for i, kid := range n.kids {
		before, after, _ := strings.Cut(rest, "$")
		if !n.isList {
			b.WriteString(before)
			rest = after
		} else if i > 0 {
			b.WriteString(n.text)
		}
		kid.render(b, args)
	}
	if !n.isList {
		b.WriteString(rest)
	}
}

func argument(literal string) (any, bool) {
	if n, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return n, true
	}
	if text, quoted := strings.CutPrefix(literal, "'"); quoted {
		return strings.TrimSuffix(text, "'"), true
	}
	return nil, literal == "null"
}

// dice makes the random choices.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool           { return d.IntN(n) == 0 }
func (d dice) between(low, high int) int  { return low + d.IntN(high-low+1) }
func (d dice) word(choices string) string { return pick(d, words(choices)) }

func words(choices string) []string  { return strings.Split(choices, "|") }
func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

// some returns up to n of the elements, in random order.
func some[T any](d dice, n int, from []T) []T {
	all := slices.Clone(from)
	d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(n, len(all))]
}

func times[T any](n int, draw func() T) (all []T) {
	for range n {
		all = append(all, draw())
	}
	return all
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}

func each[T, U any](all []T, f func(T) U) (mapped []U) {
	for _, x := range all {
		mapped = append(mapped, f(x))
	}
	return mapped
}
