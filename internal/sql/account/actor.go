package account

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Actor is the session that runs a statement on accounts.
type Actor struct {
	User, Host string // of its account
	Privileges Held   // with those of its roles
	Roles      []*mysql_db.RoleEdge
	Database   string    // the current one
	Spellings  Spellings // may be nil
}

// has reports whether the actor has SUPER, or any of some privileges, on everything.
func (a Actor) has(choices ...sql.PrivilegeType) bool {
	return a.Privileges.Has(sql.PrivilegeType_Super) || slices.ContainsFunc(choices, func(p sql.PrivilegeType) bool { return a.Privileges.Has(p) })
}

func (a Actor) mayPassOn(g grant) bool {
	here, wider := g.heldIn(a.Privileges.PrivilegeSet)
	if g.table != "" {
		here = slices.DeleteFunc(here, func(p sql.PrivilegeType) bool { return !a.Privileges.OnTable(g.database, g.table, p) })
	}
	lacks := func(p sql.PrivilegeType) bool { return !slices.Contains(here, p) && !slices.Contains(wider, p) }
	return a.has() || !lacks(sql.PrivilegeType_GrantOption) && !slices.ContainsFunc(g.static, lacks) && a.Privileges.HasDynamic(g.dynamic...)
}

// mayTakeFrom follows mayPassOn for a REVOKE, which takes away a grant on any spelling of its table.
func (a Actor) mayTakeFrom(user *mysql_db.User, g grant) bool {
	held := tableGrantOf(user, attributesOf(user), g.database, g.table)
	if !held.covers(g.table) {
		g.table = held.Name()
	}
	return a.mayPassOn(g)
}

func (a Actor) require(choices ...sql.PrivilegeType) error {
	if !a.has(choices...) {
		return sqlerr.NeedsPrivilege.New("Access denied; you need the %s privilege for this operation", choices[0])
	}
	return nil
}

// permit checks a statement before the system database is read for it.
func (a Actor) permit(ast sqlparser.Statement) (err error) {
	switch ast := ast.(type) {
	case *sqlparser.CreateRole:
		err = a.require(sql.PrivilegeType_CreateRole, sql.PrivilegeType_CreateUser)
	case *sqlparser.DropRole:
		err = a.require(sql.PrivilegeType_DropRole, sql.PrivilegeType_CreateUser)
	case *sqlparser.GrantPrivilege:
		_, err = a.grantOf(ast.Privileges, ast.PrivilegeLevel, ast.ObjectType)
	case *sqlparser.RevokePrivilege:
		_, err = a.grantOf(ast.Privileges, ast.PrivilegeLevel, ast.ObjectType)
	case *sqlparser.GrantRole:
		err = a.administers(ast.Roles)
	case *sqlparser.RevokeRole:
		err = a.administers(ast.Roles)
	case *parse.DefaultRoles:
		err = a.mayAlter(len(ast.To) == 1 && isNamed(ast.To[0], a.User, a.Host))
	case *alteration:
		err = a.mayAlter(isNamed(ast.User, a.User, a.Host) && !administers(ast.UserChanges))
	default:
		err = a.require(sql.PrivilegeType_CreateUser)
	}
	return err
}

func (a Actor) mayAlter(ownAccount bool) error {
	if ownAccount {
		return nil
	}
	return a.require(sql.PrivilegeType_CreateUser)
}

func (a Actor) administers(roles []sqlparser.AccountName) error {
	for _, role := range roles {
		administered := slices.ContainsFunc(a.Roles, func(edge *mysql_db.RoleEdge) bool {
			return edge.WithAdminOption && isNamed(role, edge.FromUser, edge.FromHost)
		})
		if !administered && !a.has(sql.PrivilegeType_Super) {
			return sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege, or that role WITH ADMIN OPTION")
		}
	}
	return nil
}
