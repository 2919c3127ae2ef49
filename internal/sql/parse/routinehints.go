package parse

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// As in MySQL, SET_VAR applies to a query or a write in a trigger or a procedure, and to a cursor's query.
// It does not apply to an expression, such as the condition of an IF, and no statement there has a time limit.

// Hinted is a query, a write or an EXPLAIN of one, in a routine, that has SET_VAR hints.
type Hinted struct {
	sqlparser.Select // only so that it can be a cursor's query
	Inner            sqlparser.Statement
	Variables        []SetVar
}

// WithoutHints returns the statement that a Hinted stands for, and any other as it is.
func WithoutHints(ast sqlparser.Statement) sqlparser.Statement {
	if hinted, ok := ast.(*Hinted); ok {
		return hinted.Inner
	}
	return ast
}

// hinted gives a statement that has just been parsed, from the token first on, the hints of all its verbs.
func (g *grammar) hinted(ast sqlparser.Statement, first int) sqlparser.Statement {
	switch ast.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Explain:
		var hints Hints
		for i := first; i < g.next; i++ {
			hints.add(hintAfter(g.text, g.tokens, i), false)
		}
		if len(hints.Variables) > 0 {
			return &Hinted{Inner: ast, Variables: hints.Variables}
		}
	}
	return ast
}

// These match every name and value that SET_VAR can set, and nothing that could end a string, a comment or a statement.
var harmlessName, harmlessValue = regexp.MustCompile(`^\w+$`), regexp.MustCompile(`^[\w ,.:/+-]*$`)

// portableHints writes anew the SET_VAR hints in a comment, so that a dump keeps them. It returns "" if there are none.
func portableHints(comment string) string {
	inside, ok := strings.CutPrefix(comment, "/*+")
	if !ok {
		return ""
	}
	var hints Hints
	hints.add(Lex(strings.TrimSuffix(inside, "*/")), false)
	var out strings.Builder
	for _, v := range hints.Variables {
		value := fmt.Sprint(v.Value)
		if !harmlessName.MatchString(v.Name) || !harmlessValue.MatchString(value) {
			continue
		}
		if _, isText := v.Value.(string); isText {
			value = quote(value)
		}
		fmt.Fprintf(&out, "SET_VAR(%s = %s) ", v.Name, value)
	}
	if out.Len() == 0 {
		return ""
	}
	return "/*+ " + out.String() + "*/"
}
