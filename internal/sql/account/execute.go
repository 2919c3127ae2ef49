package account

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Execute runs a statement that changes accounts, and has passed Check, if the actor may.
func Execute(ctx context.Context, cache *system.Cache, st *parse.Statement, actor Actor) error {
	ast := treeOf(st, actor)
	if err := actor.permit(ast); err != nil {
		return err
	}
	maxBytes := maxBytesByTenants
	if actor.has(sql.PrivilegeType_CreateUser) {
		maxBytes = maxBytesByAdmins
	}
	granted, spellings, err := actor.grantedBy(ast)
	if err != nil {
		return err
	}
	err = change(ctx, cache, maxBytes, granted.database, func(state *system.State, tables editor) error {
		if err := granted.checkSpelling(cache, state, tables.rows, spellings); err != nil {
			return err
		}
		if err := state.ClusterVersion().Require(version.Release030, "DEFAULT ROLE"); err != nil && setsDefaultRoles(ast) {
			return err
		}
		if err := state.ClusterVersion().Require(version.Release030, "REPLICATION SLAVE on a database"); err != nil && grantsFeed(ast, granted) {
			return err
		}
		if err := state.ClusterVersion().Require(version.Release030, "A lock or a second password on an account"); err != nil && locksOrRetains(ast) {
			return err
		}
		if err := state.ClusterVersion().Require(version.Release050, "A staff privilege"); err != nil && grantsStaff(ast) {
			return err
		}
		return (&edit{tables, actor, spellings, defaultPlugin(state)}).apply(ast)
	})
	// These are what a retry gets if the first try was made, so they promise as much as its success would have.
	if sqlerr.NoSuchAccount.Is(err) || sqlerr.NoSuchGrant.Is(err) {
		return cmp.Or(cache.Apply(ctx, system.Change{Await: true}), err)
	}
	return err
}

// edit is one statement's change to the accounts.
type edit struct {
	tables    editor
	actor     Actor
	spellings []string // of the table that a GRANT names, if it exists
	plugin    string   // for a password that is given with none
}

func (e *edit) apply(ast sqlparser.Statement) error {
	switch ast := ast.(type) {
	case *sqlparser.CreateUser:
		return e.createUsers(ast)
	case *sqlparser.CreateRole:
		return e.createRoles(ast)
	case *alteration:
		return e.alterUser(ast)
	case *sqlparser.DropUser:
		return e.drop(ast.AccountNames, ast.IfExists)
	case *sqlparser.DropRole:
		return e.drop(ast.Roles, ast.IfExists)
	case *sqlparser.GrantPrivilege:
		return e.grant(ast)
	case *sqlparser.RevokePrivilege:
		return e.revoke(ast)
	case *sqlparser.GrantRole:
		return e.grantRoles(ast)
	case *parse.DefaultRoles:
		return e.setDefaultRoles(ast)
	case *parse.UserAttribute:
		return e.alterAttribute(ast)
	case *sqlparser.RevokeRole:
		return e.eachEdge(ast.Roles, ast.From, ast.IfExists, ast.IgnoreUnknownUser, func(role, user *mysql_db.User) { e.tables.revokeRole(role, user) })
	}
	return unsupported("This statement on accounts")
}

func hostOf(name sqlparser.AccountName) string { return cmp.Or(name.Host, "%") }

// isNamed reports whether a name in a statement is that of an account.
func isNamed(name sqlparser.AccountName, user, host string) bool {
	return name.Name == user && foldHost(hostOf(name)) == foldHost(host)
}

// find returns exactly the accounts that are named. A login is matched otherwise: there, app@localhost may be app@'%'.
func (e *edit) find(names []sqlparser.AccountName, skipMissing bool) (found []*mysql_db.User, _ error) {
	for _, name := range names {
		if user := Find(e.tables, name.Name, hostOf(name)); user != nil {
			found = append(found, user)
		} else if !skipMissing {
			return nil, sqlerr.NoSuchAccount.New("Operation failed: there is no account '%.32s'@'%.255s'", name.Name, hostOf(name))
		}
	}
	return found, nil
}

// findToChange is find for accounts that are to be altered or dropped. Only an actor with SUPER may do that to one
// which has or can take SUPER, or else CREATE USER would be a way to every privilege.
func (e *edit) findToChange(names []sqlparser.AccountName, skipMissing bool) ([]*mysql_db.User, error) {
	users, err := e.find(names, skipMissing)
	for _, user := range users {
		isOwn := user.User == e.actor.User && user.Host == e.actor.Host
		if !isOwn && !e.actor.has() && mayBeSuper(e.tables.Reader, user) {
			return nil, sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege to change %s, which has it", user.UserHostToString("'"))
		}
	}
	return users, err
}

func mayBeSuper(accounts *Reader, user *mysql_db.User) bool {
	for holder := range rolesSince(accounts, user) {
		if holder.PrivilegeSet.Has(sql.PrivilegeType_Super) {
			return true
		}
	}
	return false
}

// create adds an account that has the other fields of user.
func (e *edit) create(name sqlparser.AccountName, user *mysql_db.User, ifNotExists bool) error {
	user.User, user.Host, user.PrivilegeSet = name.Name, foldHost(hostOf(name)), mysql_db.NewPrivilegeSet()
	if exists := Find(e.tables, user.User, user.Host) != nil; exists && ifNotExists {
		return nil
	} else if exists {
		return sqlerr.NoSuchAccount.New("Operation failed: the account '%s'@'%s' exists", user.User, user.Host)
	}
	storeID(user, newID())
	e.tables.add(user)
	return nil
}

func (e *edit) createUsers(ast *sqlparser.CreateUser) (err error) {
	for i := 0; i < len(ast.Users) && err == nil; i++ {
		user := &mysql_db.User{Locked: ast.Locked}
		if ast.TLSOptions != nil && ast.TLSOptions.SSL {
			user.SslType = "ANY"
		}
		name := ast.Users[i].AccountName
		isNew := Find(e.tables, name.Name, hostOf(name)) == nil
		if err = cmp.Or(identify(user, ast.Users[i].Auth1, e.plugin), setAttribute(user, ast.Attribute)); err == nil {
			err = e.create(name, user, ast.IfNotExists)
		}
		if err == nil && isNew {
			err = e.giveDefaultRoles(name, ast.DefaultRoles)
		}
	}
	return err
}

func (e *edit) createRoles(ast *sqlparser.CreateRole) (err error) {
	for i := 0; i < len(ast.Roles) && err == nil; i++ {
		role := &mysql_db.User{Locked: true, IsRole: true}
		if err = identify(role, nil, e.plugin); err == nil {
			err = e.create(ast.Roles[i], role, ast.IfNotExists)
		}
	}
	return err
}

func (e *edit) drop(names []sqlparser.AccountName, ifExists bool) error {
	users, err := e.findToChange(names, ifExists)
	for _, user := range users {
		if !user.Locked && !e.actor.has(sql.PrivilegeType_CreateUser) { // it is no role, whatever the statement calls it
			return e.actor.require(sql.PrivilegeType_CreateUser)
		}
		e.tables.remove(user)
	}
	return err
}

// eachEdge visits each pair of a role and an account.
func (e *edit) eachEdge(roleNames, userNames []sqlparser.AccountName, skipRoles, skipUsers bool, visit func(role, user *mysql_db.User)) error {
	roles, noRole := e.find(roleNames, skipRoles)
	users, noUser := e.find(userNames, skipUsers)
	for _, role := range roles {
		for _, user := range users {
			visit(role, user)
		}
	}
	return cmp.Or(noRole, noUser)
}
