package parse

import (
	"encoding/json"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// RolesVariable holds a session's Roles, as JSON, or is empty for its default ones. SET ROLE is
// an assignment to it, so the choice follows the session to other nodes as any variable does.
const RolesVariable = "varve_roles"

// Roles is a choice among those that an account has been granted.
type Roles struct {
	AllBut bool                    `json:"allBut,omitempty"` // the named ones are those that are left out
	Named  []sqlparser.AccountName `json:"named,omitempty"`
}

// String returns the value of RolesVariable.
func (r Roles) String() string {
	encoded, _ := json.Marshal(r)
	return string(encoded)
}

// DefaultRoles is the AST of SET DEFAULT ROLE and ALTER USER ... DEFAULT ROLE.
type DefaultRoles struct {
	sqlparser.Commit // as in Show
	Roles            Roles
	To               []sqlparser.AccountName
}

// UserAttribute is the AST of ALTER USER ... ATTRIBUTE.
type UserAttribute struct {
	sqlparser.Commit // as in Show
	Of               sqlparser.AccountName
	JSON             string
}

// setRoles returns nil, and takes nothing, unless the statement is SET ROLE or SET DEFAULT ROLE.
func (g *grammar) setRoles() sqlparser.Statement {
	switch {
	case g.take("set default role"):
		set := &DefaultRoles{Roles: g.roles()}
		g.expect("to")
		set.To = g.accountNames()
		return set
	case g.take("set role default"):
		return assignRoles("")
	case !g.at(2).Is("=", ":=") && g.take("set role"):
		return assignRoles(g.roles().String())
	}
	return nil
}

// userProperty returns nil, and takes nothing, unless an account comes next, and then DEFAULT ROLE or ATTRIBUTE.
func (g *grammar) userProperty() sqlparser.Statement {
	word := g.ahead(1)
	if word.Kind == AtName {
		word = g.ahead(2)
	}
	if !word.Is("default", "attribute") {
		return nil
	}
	account := g.accountName()
	if g.expect("default role", "attribute") == "attribute" {
		return &UserAttribute{Of: account, JSON: g.token(String)}
	}
	return &DefaultRoles{Roles: g.roles(), To: []sqlparser.AccountName{account}}
}

func assignRoles(choice string) *sqlparser.Set {
	return &sqlparser.Set{Exprs: sqlparser.SetVarExprs{
		{Scope: sqlparser.SetScope_Session, Name: sqlparser.NewColName(RolesVariable), Expr: sqlparser.NewStrVal([]byte(choice))},
	}}
}

func (g *grammar) roles() Roles {
	switch g.takeOne("none", "all except", "all") {
	case "none":
		return Roles{}
	case "all":
		return Roles{AllBut: true}
	case "all except":
		return Roles{AllBut: true, Named: g.accountNames()}
	}
	return Roles{Named: g.accountNames()}
}

func (g *grammar) accountNames() (names []sqlparser.AccountName) {
	g.list(func() { names = append(names, g.accountName()) })
	return names
}
