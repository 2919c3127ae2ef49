package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The variables that make a whole cluster read-only.
const (
	ReadOnlyVariable      = "read_only"
	SuperReadOnlyVariable = "super_read_only"
)

// AlterReadOnly is the AST of ALTER DATABASE [name] READ ONLY [=] {0 | 1 | DEFAULT}.
type AlterReadOnly struct {
	sqlparser.Commit        // only to make it a sqlparser.Statement
	Database         string // empty for the current one
	On               bool
}

// SetReadOnly is the AST of a SET GLOBAL of read_only or super_read_only.
type SetReadOnly struct {
	sqlparser.Commit // as above
	Assignments      []ReadOnlyAssignment
}

// ReadOnlyAssignment gives one of those variables a value.
type ReadOnlyAssignment struct{ Super, On bool }

// alterReadOnly returns nil, and takes nothing, unless the statement is an AlterReadOnly.
func (g *grammar) alterReadOnly() *AlterReadOnly {
	if !g.ahead(3).Is("only") && !(g.ahead(3).Is("read") && g.ahead(4).Is("only")) || g.takeOne("alter database", "alter schema") == "" {
		return nil
	}
	alter := &AlterReadOnly{}
	if !g.sees("read") {
		alter.Database = g.token(Word, Name, String)
	}
	g.require(!g.inRoutine)
	g.expect("read only =", "read only")
	value := g.peek()
	g.require(value.Text == "0" || value.Text == "1" || value.Is("default"))
	alter.On = g.advance().Text == "1"
	return alter
}

// setReadOnlyFrom returns nil unless ast is a SET GLOBAL that names one of the two variables.
// They are stored, not held in memory like the rest, so such a statement may set no other.
func setReadOnlyFrom(ast sqlparser.Statement) (*SetReadOnly, error) {
	set, ok := ast.(*sqlparser.Set)
	if !ok || !slices.ContainsFunc(set.Exprs, assignsReadOnly) {
		return nil, nil
	}
	var s SetReadOnly
	for _, e := range set.Exprs {
		if !assignsReadOnly(e) || e.Scope == sqlparser.SetScope_PersistOnly {
			return nil, sqlerr.Unsupported.New("Set read_only and super_read_only with a SET GLOBAL of their own")
		}
		on, ok := switchValues[strings.ToLower(strings.Trim(sqlparser.String(e.Expr), "'`"))]
		if !ok {
			return nil, sqlerr.WrongSetting.New("Variable '%s' can't be set to the value of '%s'; write ON or OFF", e.Name.Name, sqlparser.String(e.Expr))
		}
		s.Assignments = append(s.Assignments, ReadOnlyAssignment{Super: e.Name.Name.EqualString(SuperReadOnlyVariable), On: on})
	}
	return &s, nil
}

var switchValues = map[string]bool{"1": true, "on": true, "true": true, "0": false, "off": false, "false": false, "default": false}

func assignsReadOnly(e *sqlparser.SetVarExpr) bool {
	global := e.Scope == sqlparser.SetScope_Global || e.Scope == sqlparser.SetScope_Persist || e.Scope == sqlparser.SetScope_PersistOnly
	return global && (e.Name.Name.EqualString(ReadOnlyVariable) || e.Name.Name.EqualString(SuperReadOnlyVariable))
}
