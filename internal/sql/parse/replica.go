package parse

import (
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
		name, value := g.next-1, g.peek()
		if g.at(name).Is("=") {
			name--
		}
		neutral := neutralValueOf(clauses, strings.ToLower(g.at(name).Text), value.Value())
		if neutral != "" && !g.at(name-1).Is("change", "column") {
			edits[Extent{value.Start, value.End()}] = " " + neutral + " "
		}
	}
	return edits.Apply(rewordSkipped(s.Text, s.origin.options(), func(comment []byte) { comment[len("/*")] = ' ' }))
}

// neutralValues has what stands in for the value of an option.
var neutralValues = map[string]string{"engine": "InnoDB", "algorithm": "DEFAULT", "lock": "DEFAULT", "row_format": "DEFAULT", "key_block_size": "0"}

// neutralValueOf returns "" unless two words are such an option, and not, say, a column named engine and its type.
func neutralValueOf(clauses []Clause, name, value string) string {
	if neutralValues[name] == "" {
		return ""
	}
	options := map[string]string{"engine": "innodb"}
	for _, c := range clauses {
		if option, ok := c.(*OptionClause); ok {
			options[option.Name] = strings.ToLower(option.Value)
		}
	}
	tunesInnoDB := (name == "row_format" || name == "key_block_size") && options["engine"] == "innodb" && options[name] != "fixed"
	if value == "" || tunesInnoDB || !strings.EqualFold(options[name], value) {
		return ""
	}
	return neutralValues[name]
}
