package fuzz

import (
	"fmt"
	"regexp"
	"strings"
)

// SQL defines BETWEEN, IN, NULLIF, INTERSECT, EXCEPT and the comparison of rows by plain comparisons. MySQL's own often disagree with
// their definitions: it loses the rows that an outer join pads under (a, b) < (1, 2), finds -1 IN (x, 18446744073709551615),
// and compares '09:00:00' BETWEEN two TIMEs as text.
// If it gives our answer once they are spelled out, it has contradicted itself. That cannot hide a fault of ours.

// restated returns the statement in other words.
func (s statement) restated(spell func(*node) string) statement {
	other := statement{node: verbatim(spell(s.node)), targets: s.targets}
	if s.ordered() {
		other.order = other.node
	}
	return other
}

func verbatim(text string) *node { return &node{text: text} }

// with returns the node's text, with other texts for its children.
func (n *node) with(kids []string) string {
	return (&node{text: n.text, isList: n.isList, kids: each(kids, verbatim)}).String()
}

var extremeOfText = regexp.MustCompile(`^(min|max)\((\w+\.s\d)\)$`)

// insulated wraps those parts of a statement that MySQL rewrites wrongly in something that changes no value. The faults have a case of each.
func (n *node) insulated() string {
	kids := each(n.kids, (*node).insulated)
	switch last := len(kids) - 1; {
	case n.text == scalarText:
		return "coalesce((" + kids[0] + "))"
	case n.text == existsText, n.text == pairInText, n.text == quantifiedText, n.text == inText && n.kids[last].text != ", ":
		kids[last] = "select * from (" + kids[last] + ") insulated"
	}
	return extremeOfText.ReplaceAllString(n.with(kids), "$1(concat($2))")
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
	case "$ $ $":
		if n.names != "" && !strings.HasPrefix(kids[1], "union") {
			return combineByGroups(n.names, kids[0], kids[1], kids[2])
		}
	case "field($, 1, 2, 3)":
		return "(case " + kids[0] + " when 1 then 1 when 2 then 2 when 3 then 3 else 0 end)"
	case "nullif($, $)":
		return fmt.Sprintf("if(%s = %s, null, %[1]s)", kids[0], kids[1])
	}
	return n.with(kids)
}

// combineByGroups spells INTERSECT and EXCEPT. For ALL, it numbers the copies of each row.
func combineByGroups(names, left, operator, right string) string {
	number, lastSide := "0", 1
	if strings.HasSuffix(operator, " all") {
		number = "row_number() over (partition by " + names + ")"
	}
	if strings.HasPrefix(operator, "intersect") {
		lastSide = 2
	}
	return fmt.Sprintf("select %s from (select l.*, %s nth, 1 side from (%s) l (%[1]s) union all select r.*, %[2]s, 2 from (%[4]s) r (%[1]s)) sides "+
		"group by %[1]s, nth having min(side) = 1 and max(side) = %[5]d", names, number, left, right, lastSide)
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
