package account

import (
	"encoding/json"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A session has the privileges of the roles that it has chosen with SET ROLE, or else of its account's default roles.
// A definer always has its default roles. An account whose default roles have never been set has all its roles as such.
//
// Invariant: a choice only selects among the roles that are granted now, so none can outlast a REVOKE or add a role.

var errNotGranted = sqlerr.Code{Number: 3530, State: "HY000"}

func grantedRoles(accounts *Reader, user *mysql_db.User) []*mysql_db.RoleEdge {
	return accounts.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: user.User, ToHost: user.Host})
}

// ActiveRoles returns the grants of the account's own roles that are in force. The choice is a value of parse.RolesVariable.
func ActiveRoles(accounts *Reader, user *mysql_db.User, choice string) []*mysql_db.RoleEdge {
	granted := grantedRoles(accounts, user)
	if choice != "" {
		var roles parse.Roles
		json.Unmarshal([]byte(choice), &roles) // see CheckChoice
		return chosen(granted, roles)
	}
	defaults := attributesOf(user).DefaultRoles
	return slices.DeleteFunc(granted, func(edge *mysql_db.RoleEdge) bool {
		return defaults != nil && !slices.Contains(defaults, roleKey(edge))
	})
}

// HasDefaultRoles reports whether an account's default roles have been set.
func HasDefaultRoles(user *mysql_db.User) bool { return attributesOf(user).DefaultRoles != nil }

func chosen(granted []*mysql_db.RoleEdge, roles parse.Roles) []*mysql_db.RoleEdge {
	return slices.DeleteFunc(granted, func(edge *mysql_db.RoleEdge) bool {
		return slices.ContainsFunc(roles.Named, func(name sqlparser.AccountName) bool { return isNamed(name, edge.FromUser, edge.FromHost) }) == roles.AllBut
	})
}

// CheckChoice refuses a value of parse.RolesVariable that asks for a role which the account has not been granted.
func CheckChoice(accounts *Reader, user *mysql_db.User, choice string) error {
	var roles parse.Roles
	if choice != "" && json.Unmarshal([]byte(choice), &roles) != nil {
		return sql.ErrInvalidSystemVariableValue.New(parse.RolesVariable, choice)
	}
	return checkGranted(accounts, user, roles)
}

func checkGranted(accounts *Reader, user *mysql_db.User, roles parse.Roles) error {
	granted := grantedRoles(accounts, user)
	for _, name := range roles.Named {
		if !roles.AllBut && !slices.ContainsFunc(granted, func(edge *mysql_db.RoleEdge) bool { return isNamed(name, edge.FromUser, edge.FromHost) }) {
			return errNotGranted.New("`%.32s`@`%.255s` is not granted to %s", name.Name, hostOf(name), user.UserHostToString("`"))
		}
	}
	return nil
}

// setsDefaultRoles reports whether a statement stores what release 0.2.0 would ignore.
func setsDefaultRoles(ast sqlparser.Statement) bool {
	_, sets := ast.(*parse.DefaultRoles)
	create, creates := ast.(*sqlparser.CreateUser)
	return sets || creates && len(create.DefaultRoles) > 0
}

func (e *edit) setDefaultRoles(ast *parse.DefaultRoles) error {
	users, err := e.findToChange(ast.To, false)
	for _, user := range users {
		if err := e.actor.mayAlter(user.User == e.actor.User && user.Host == e.actor.Host); err != nil {
			return err
		}
		if err := checkGranted(e.tables.Reader, user, ast.Roles); err != nil {
			return err
		}
		stored := attributesOf(user)
		stored.DefaultRoles = []string{}
		for _, edge := range chosen(grantedRoles(e.tables.Reader, user), ast.Roles) {
			stored.DefaultRoles = append(stored.DefaultRoles, roleKey(edge))
		}
		stored.storeIn(user)
	}
	return err
}

// giveDefaultRoles is for the clause of CREATE USER, which also grants them.
func (e *edit) giveDefaultRoles(name sqlparser.AccountName, roles []sqlparser.AccountName) error {
	to := []sqlparser.AccountName{name}
	if err := e.actor.administers(roles); err != nil || len(roles) == 0 {
		return err
	}
	if err := e.grantRoles(&sqlparser.GrantRole{Roles: roles, To: to}); err != nil {
		return err
	}
	return e.setDefaultRoles(&parse.DefaultRoles{Roles: parse.Roles{Named: roles}, To: to})
}
