package account

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/system"
)

// Execute runs a statement that changes accounts, given its syntax and the library's
// plan for it. The caller has checked privileges, and isAdmin says whether the
// session may create accounts.
func Execute(ctx *sql.Context, cache *system.Cache, ast sqlparser.Statement, n sql.Databaser, isAdmin bool) error {
	maxBytes := maxBytesByTenants
	if isAdmin {
		maxBytes = maxBytesByAdmins
	}
	return change(ctx, cache, maxBytes, func(scratch *mysql_db.MySQLDb) error {
		node, err := n.WithDatabase(scratch) // which returns a copy
		if err != nil {
			return err
		}
		if err := resolveTargets(scratch, node); err != nil {
			return err
		}
		if revoke, ok := node.(*plan.Revoke); ok {
			if revokesEverything(ast) {
				clearPrivileges(scratch, revoke.Users)
			} else if err := checkRevoke(ctx, scratch, revoke); err != nil {
				return err
			}
		}
		before := countObjectGrants(scratch)
		// These nodes do their work when they are built.
		if _, err := rowexec.NewBuilder(nil, sql.EngineOverrides{}).Build(ctx, node, nil); err != nil {
			return err
		}
		return checkObjectGrants(before, countObjectGrants(scratch))
	})
}

// resolveTargets makes a statement act on exactly the accounts that it names. The library
// looks them up as it does for a login, so DROP USER app@localhost would drop app@'%'.
func resolveTargets(tables *mysql_db.MySQLDb, node sql.Node) (err error) {
	reader := tables.Reader()
	defer reader.Close()
	resolve := func(names []plan.UserName, skipMissing bool) (found []plan.UserName) {
		for _, name := range names {
			name.Host = cmp.Or(name.Host, "%")
			user, exists := reader.GetUser(mysql_db.UserPrimaryKey{User: name.Name, Host: name.Host})
			switch {
			case exists && tables.GetUser(reader, name.Name, name.Host, false) != user:
				err = sqlerr.Unsupported.New("%.300s cannot be told from that user's other accounts; use the host 'localhost'", name.String("'"))
			case exists:
				found = append(found, name)
			case !skipMissing:
				err = sqlerr.NoSuchAccount.New("Operation failed: there is no account %.300s", name.String("'"))
			}
		}
		return found
	}
	switch n := node.(type) {
	case *plan.DropUser:
		n.Users = resolve(n.Users, n.IfExists)
	case *plan.Grant:
		n.Users = resolve(n.Users, false)
	case *plan.Revoke:
		n.Users = resolve(n.Users, n.IgnoreUnknownUser)
	case *plan.GrantRole:
		n.Roles, n.TargetUsers = resolve(n.Roles, false), resolve(n.TargetUsers, false)
	case *plan.RevokeRole:
		n.Roles, n.TargetUsers = resolve(n.Roles, n.IfExists), resolve(n.TargetUsers, n.IgnoreUnknownUser)
	}
	return err
}

// revokesEverything recognises REVOKE ALL, GRANT OPTION FROM, which the library plans as REVOKE ALL ON *.*.
func revokesEverything(ast sqlparser.Statement) bool {
	revoke, ok := ast.(*sqlparser.RevokePrivilege)
	return ok && revoke.Auth.AuthType == sqlparser.AuthType_REVOKE_ALL
}

func clearPrivileges(tables *mysql_db.MySQLDb, names []plan.UserName) {
	editor := tables.Editor()
	defer editor.Close()
	for _, name := range names {
		tables.GetUser(editor, name.Name, name.Host, false).PrivilegeSet.ClearAll()
	}
}

// checkRevoke refuses to carve a database or a table out of a wider grant. The library would
// report success and change nothing. To revoke what is simply not held succeeds, so that
// a REVOKE whose outcome is unknown can be repeated.
func checkRevoke(ctx *sql.Context, tables *mysql_db.MySQLDb, revoke *plan.Revoke) error {
	level := revoke.PrivilegeLevel
	if level.Database == "*" {
		return nil
	}
	reader := tables.Reader()
	defer reader.Close()
	for _, name := range revoke.Users {
		all := tables.GetUser(reader, name.Name, name.Host, false).PrivilegeSet
		database := all.Database(cmp.Or(level.Database, ctx.GetCurrentDatabase()))
		here, wider := database.Count(), all.ToSlice()
		if level.TableRoutine != "*" {
			here = database.Table(level.TableRoutine).Count() + database.Routine(level.TableRoutine, true).Count()
			wider = append(wider, database.ToSlice()...)
		}
		if here == 0 && overlaps(revoke, wider) {
			return sqlerr.NoSuchGrant.New("There is no such grant defined for %s, which has that privilege at a wider level; revoke it there", name.String("'"))
		}
	}
	return nil
}

// overlaps reports whether a REVOKE names any of the privileges that are held.
func overlaps(revoke *plan.Revoke, held []sql.PrivilegeType) bool {
	// Only the library can map a plan's privileges to these, so let it revoke them from a stand-in.
	standIn := &mysql_db.User{PrivilegeSet: mysql_db.NewPrivilegeSet()}
	standIn.PrivilegeSet.AddGlobalStatic(held...)
	before := standIn.PrivilegeSet.GlobalCount()
	return revoke.HandleGlobalPrivileges(standIn) == nil && standIn.PrivilegeSet.GlobalCount() < before
}

// Every node holds all accounts in memory, and reads them again after each change. A tenant
// that has GRANT OPTION can add to them, so it has a limit for its database, and all tenants
// together must leave room for administrators. A change that adds nothing is never refused.
const (
	maxObjectGrants   = 2000 // on the tables and procedures of one database, over all accounts
	maxBytesByTenants = 12 << 20
	maxBytesByAdmins  = 16 << 20
)

// countObjectGrants is keyed by folded database name.
func countObjectGrants(tables *mysql_db.MySQLDb) map[string]int {
	counts := map[string]int{}
	reader := tables.Reader()
	defer reader.Close()
	reader.VisitUsers(func(user *mysql_db.User) {
		for _, database := range user.PrivilegeSet.GetDatabases() {
			counts[system.Fold(database.Name())] += len(database.GetTables()) + len(database.GetRoutines())
		}
	})
	return counts
}

func checkObjectGrants(before, after map[string]int) error {
	for database, count := range after {
		if count > max(maxObjectGrants, before[database]) {
			return tooLarge(fmt.Sprintf("%d grants on the tables and procedures of '%s'", maxObjectGrants, database))
		}
	}
	return nil
}

func tooLarge(limit string) error {
	return sqlerr.TooLarge.New("Over the limit of %s; nothing was changed", limit)
}
