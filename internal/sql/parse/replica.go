package parse

import (
	"cmp"
	"slices"
	"strings"
)

// ForReplica returns the statement's text, with some edits, and without what Varve has ignored but MySQL would obey:
// version comments that were skipped, a table's PARTITION BY, and the options in neutralValues.
func (s *Statement) ForReplica(edits Edits) string {
	var clauses []Clause
	switch ast := s.AST.(type) {
	case *CreateTable:
		clauses = ast.Clauses
	case *AlterTable:
		clauses = ast.Clauses
	}
	for g := (&grammar{tokens: s.Tokens}); clauses != nil && g.next < len(g.tokens); g.next = max(g.next, g.closing(g.next)) + 1 {
		first := g.next
		g.skipPartitions()
		for _, t := range g.tokens[first:g.next] { // one by one, since version comments may lie between them
			edits[Extent{t.Start, t.End()}] = ""
		}
		name, value := g.at(g.next-1), g.peek()
		if name.Is("=") {
			name = g.at(g.next - 2)
		}
		if neutral := neutralValueOf(clauses, strings.ToLower(name.Text), strings.ToLower(value.Value())); neutral != "" {
			edits[Extent{value.Start, value.End()}] = neutral
		}
	}
	return edits.Apply(rewordSkipped(s.Text, s.origin.options(), func(comment []byte) { comment[len("/*")] = ' ' }))
}

// neutralValues has what stands in for any value of an option, or for one.
var neutralValues = map[string]string{"engine": "InnoDB", "algorithm": "DEFAULT", "lock": "DEFAULT", "row_format=fixed": "DEFAULT"}

// neutralValueOf returns "" unless two words are such an option, and not, say, a column named engine and its type.
func neutralValueOf(clauses []Clause, name, value string) string {
	neutral := cmp.Or(neutralValues[name], neutralValues[name+"="+value])
	if neutral == "" || !slices.ContainsFunc(clauses, func(c Clause) bool {
		option, ok := c.(*OptionClause)
		return ok && option.Name == name && strings.EqualFold(option.Value, value)
	}) {
		return ""
	}
	return neutral
}
