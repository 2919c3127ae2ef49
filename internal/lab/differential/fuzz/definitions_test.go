package fuzz

import (
	"fmt"
	"strings"
)

// SQL defines BETWEEN, IN, NULLIF and the comparison of rows by plain comparisons. MySQL's own often disagree with
// their definitions: it loses the rows that an outer join pads under (a, b) < (1, 2), finds -1 IN (x, 18446744073709551615),
// reads 99 as a year in y = 99 but not in y IN (99, 98), and compares '9:00' BETWEEN two TIMEs as text.
// If it gives our answer once they are spelled out, it has contradicted itself. That cannot hide a fault of ours.

// byDefinition returns a statement with those operators spelled out.
func (s statement) byDefinition() statement {
	defined := statement{node: &node{text: "$", kids: []*node{{text: s.node.byDefinition()}}}, targets: s.targets}
	if s.ordered() {
		defined.order = defined.node
	}
	return defined
}

func (n *node) byDefinition() string {
	kids := each(n.kids, (*node).byDefinition)
	fields := func(tuple *node) []string { return each(tuple.kids, (*node).byDefinition) }
	anyOf := func(not string, tests []string) string { return "(" + not + "(" + strings.Join(tests, " or ") + "))" }
	switch n.text {
	case betweenText:
		return fmt.Sprintf("(%s(%s >= %s and %[2]s <= %[4]s))", kids[1], kids[0], kids[2], kids[3])
	case inText:
		if n.kids[2].isList && n.kids[2].text == ", " { // and not a subquery
			return anyOf(kids[1], each(fields(n.kids[2]), func(item string) string { return kids[0] + " = " + item }))
		}
	case rowInText:
		return anyOf(kids[1], each(n.kids[2].kids, func(row *node) string { return compareRows(fields(n.kids[0]), "=", fields(row.kids[0])) }))
	case rowsText:
		return compareRows(fields(n.kids[0]), kids[1], fields(n.kids[2].kids[0]))
	case "nullif($, $)":
		return fmt.Sprintf("if(%s = %s, null, %[1]s)", kids[0], kids[1])
	}
	return (&node{text: n.text, isList: n.isList, kids: each(kids, func(text string) *node { return &node{text: text} })}).String()
}

func compareRows(left []string, op string, right []string) string {
	first := func(op string) string { return left[0] + " " + op + " " + right[0] }
	if len(left) == 1 {
		return "(" + first(op) + ")"
	}
	rest := compareRows(left[1:], op, right[1:])
	switch op {
	case "=", "<=>":
		return "(" + first(op) + " and " + rest + ")"
	case "<>":
		return "(" + first(op) + " or " + rest + ")"
	}
	return "(" + first(op[:1]) + " or " + first("=") + " and " + rest + ")"
}
