package session

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/mend"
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

// noteTypes is told of a node that is about to assign user variables. Each is to have
// the collation or the digits of its value, but go-mysql-server makes up a type from the value alone.
func (s *Session) noteTypes(ctx *sql.Context, n sql.Node) {
	note := func(target sql.Expression, t sql.Type) {
		if variable, ok := target.(*expression.UserVar); ok {
			if s.run.assigning == nil {
				s.run.assigning = map[string]sql.Type{}
			}
			s.run.assigning[strings.ToLower(variable.Name)] = t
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

// userValue returns what a user variable is to hold, given the type that go-mysql-server made up.
func (s *Session) userValue(ctx *sql.Context, name string, v any, t sql.Type) (any, sql.Type, error) {
	noted, isNoted := s.run.assigning[name]
	delete(s.run.assigning, name)
	if text, ok := noted.(sql.StringType); ok && types.IsTextOnly(text) && types.IsTextOnly(t) {
		return v, types.CreateLongText(text.Collation()), nil
	} else if isNoted && mend.IsKeptAsText(noted) {
		t = noted
	}
	return mend.UserValue(ctx, v, t)
}

// convertTable is CONVERT TO CHARACTER SET, which go-mysql-server takes for a change of the default alone.
func convertTable(ctx *sql.Context, n *plan.AlterTableCollation) error {
	name := n.Table.(sql.Nameable).Name()
	table, _, err := n.Database().GetTableInsensitive(ctx, name)
	if alterable, ok := table.(sql.CollationAlterableTable); ok {
		return alterable.ModifyStoredCollation(ctx, n.Collation)
	}
	return cmp.Or(err, error(sql.ErrAlterTableCollationNotSupported.New(name)))
}
