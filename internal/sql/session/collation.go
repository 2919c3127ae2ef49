package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// adoptCollation gives string constants the collation that the client logged in with. Text is
// always taken for UTF-8, so one of another character set stands for its like in utf8mb4.
func (s *Session) adoptCollation(named sql.CollationID) {
	_, rules, ok := strings.Cut(named.Name(), "_")
	if named == sql.Collation_Unspecified || !ok {
		return
	}
	collation, err := sql.ParseCollation("", "utf8mb4_"+rules, false)
	if err != nil || collation.Sorter() == nil || named == sql.Collation_latin1_swedish_ci { // which clients name for want of a locale
		collation = sql.Collation_utf8mb4_general_ci
	}
	if err := s.BaseSession.SetSessionVariable(s.template, "collation_connection", collation.Name()); err != nil {
		panic(err)
	}
}

// noteCollations is told of a node that is about to assign user variables. Each is to have
// the collation of its value, but go-mysql-server makes up a type from the value alone.
func (s *Session) noteCollations(ctx *sql.Context, n sql.Node) {
	note := func(target sql.Expression, t sql.Type) {
		variable, isVariable := target.(*expression.UserVar)
		if text, ok := t.(sql.TypeWithCollation); ok && isVariable && text.Collation() != sql.Collation_binary {
			if s.run.collations == nil {
				s.run.collations = map[string]sql.CollationID{}
			}
			s.run.collations[strings.ToLower(variable.Name)] = text.Collation()
		}
	}
	switch n := n.(type) {
	case *plan.Set:
		for _, e := range n.Exprs {
			if assignment, ok := e.(*expression.SetField); ok {
				note(assignment.LeftChild, assignment.RightChild.Type(ctx))
			}
		}
	case *plan.Into:
		schema := n.Child.Schema(ctx)
		for i := range min(len(n.IntoVars), len(schema)) {
			note(n.IntoVars[i], schema[i].Type)
		}
	}
}

// collated returns the type for a user variable, given the one that go-mysql-server made up.
func (s *Session) collated(name string, t sql.Type) sql.Type {
	if collation, noted := s.run.collations[name]; noted && types.IsTextOnly(t) {
		return types.CreateLongText(collation)
	}
	return t
}
