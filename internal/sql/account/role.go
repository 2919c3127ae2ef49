package account

import (
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Privileges returns an account's privileges, together with those of its ActiveRoles and of all their roles.
func Privileges(accounts *Reader, user *mysql_db.User, choice string) mysql_db.PrivilegeSet {
	return HeldBy(accounts, user, choice).PrivilegeSet
}

// HeldBy is Privileges for those who ask about tables.
func HeldBy(accounts *Reader, user *mysql_db.User, choice string) Held {
	all := NothingHeld()
	all.add(user)
	for _, edge := range withTheirRoles(accounts, user.User, user.Host, ActiveRoles(accounts, user, choice)) {
		if role, exists := accounts.GetUser(mysql_db.UserPrimaryKey{User: edge.FromUser, Host: edge.FromHost}); exists {
			all.add(role)
		}
	}
	return all
}

// Roles returns the grants of roles to an account, active or not, to those roles, and so on.
func Roles(accounts *Reader, user, host string) []*mysql_db.RoleEdge {
	return withTheirRoles(accounts, user, host, grantedRoles(accounts, &mysql_db.User{User: user, Host: host}))
}

// withTheirRoles adds to some of an account's roles those that they lead to. The grants may form cycles.
func withTheirRoles(accounts *Reader, user, host string, edges []*mysql_db.RoleEdge) []*mysql_db.RoleEdge {
	visited := map[mysql_db.RoleEdgesToKey]bool{{ToUser: user, ToHost: host}: true}
	for i := 0; i < len(edges); i++ {
		if role := (mysql_db.RoleEdgesToKey{ToUser: edges[i].FromUser, ToHost: edges[i].FromHost}); !visited[role] {
			visited[role] = true
			edges = append(edges, accounts.GetToUserRoleEdges(role)...)
		}
	}
	return edges
}

func (e *edit) grantRoles(ast *sqlparser.GrantRole) error {
	return e.eachEdge(ast.Roles, ast.To, false, false, func(role, user *mysql_db.User) { e.tables.grantRole(role, user, ast.WithAdminOption) })
}
