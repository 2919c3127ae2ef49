package parse

import (
	"slices"
	"strings"
)

// ForReplica returns the statement's text without what Varve has ignored, and MySQL would obey:
// version comments that were skipped, and a table's ENGINE and PARTITION BY.
func (s *Statement) ForReplica(edits Edits) string {
	for g := (&grammar{tokens: s.Tokens}); g.at(1).Is("table") && g.next < len(g.tokens); g.next = max(g.next, g.closing(g.next)) + 1 {
		first := g.next
		g.skipPartitions()
		for _, t := range g.tokens[first:g.next] { // one by one, since version comments may lie between them
			edits[Extent{t.Start, t.End()}] = ""
		}
		afterEngine := g.at(g.next-1).Is("engine") || g.at(g.next-1).Is("=") && g.at(g.next-2).Is("engine")
		if t := g.peek(); afterEngine && s.namesEngine(t.Value()) {
			edits[Extent{t.Start, t.End()}] = "InnoDB"
		}
	}
	return edits.Apply(rewordSkipped(s.Text, s.origin.options(), func(opening []byte) { opening[len("/*")] = ' ' }))
}

func (s *Statement) namesEngine(name string) bool {
	var clauses []Clause
	switch ast := s.AST.(type) {
	case *CreateTable:
		clauses = ast.Clauses
	case *AlterTable:
		clauses = ast.Clauses
	}
	return slices.ContainsFunc(clauses, func(c Clause) bool {
		option, ok := c.(*OptionClause)
		return ok && option.Name == "engine" && strings.EqualFold(option.Value, name)
	})
}
