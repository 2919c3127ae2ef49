package statement

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser accepts some clauses of which its tree keeps no trace.

// Converts reports whether an ALTER TABLE says CONVERT TO.
func (s *Statement) Converts() bool {
	for i := 1; i < len(s.Tokens); i++ {
		if s.Tokens[i-1].Is("convert") && s.Tokens[i].Is("to") {
			return true
		}
	}
	return false
}

// HidesColumn reports whether a statement declares a column INVISIBLE.
func (s *Statement) HidesColumn() bool {
	outermost := 0 // the depth of the list of columns
	switch ast := s.AST.(type) {
	case *sqlparser.AlterTable:
	case *sqlparser.DDL:
		if outermost = 1; ast.TableSpec == nil {
			return false
		}
	default:
		return false
	}
	depth, previous, inIndex := 0, Token{}, false
	for _, t := range s.Tokens {
		switch named := previous.Is("(", ",", ".", "table", "add", "column", "modify", "change", "drop", "after", "to", "alter"); {
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		case depth != outermost:
		case t.Is(","):
			inIndex = false
		case t.Is("index"), named && t.Is("key", "unique", "constraint", "primary"):
			inIndex = true
		case t.Is("invisible") && !named && !inIndex:
			return true
		}
		previous = t
	}
	return false
}
