package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A trigger or a procedure is written by a tenant, and may be set off by anybody, root
// included. So while one runs the session is confined to its database: it can open no other,
// and has no global privilege. Within that database a procedure has the privileges of its
// caller, or of its definer if it says SQL SECURITY DEFINER. A trigger has all,
// since those of its maker were checked when it was made. What that check could not see, a procedure
// that the trigger calls and the table under a view that it writes, needs the privileges of its definer.

// confine refuses a database that the running routine may not reach.
func (s *Session) confine(database string) error {
	if own := s.run.confinedTo; own != "" && !system.SameName(own, database) && !isInformationSchema(database) {
		return sqlerr.DatabaseDenied.New("A trigger or procedure of '%s' cannot use database '%s'; name its own tables without a database", own, database)
	}
	return nil
}

func isInformationSchema(database string) bool {
	return system.SameName(database, sql.InformationSchemaDatabaseName)
}

// mayKnowOf refuses a table, or a database if that is empty, on which the account has no
// privilege at all. It is asked before the name is looked up, so its answer reveals nothing.
func (s *Session) mayKnowOf(ctx *sql.Context, database, table string) error {
	if err := s.confine(database); err != nil || s.run.procedures.inTrigger || isInformationSchema(database) {
		return err
	}
	all := s.privileges(ctx)
	switch own := all.Database(database); {
	case all.Count() > 0 || own.Count() > 0:
		return nil
	case !own.HasPrivileges():
		return sql.ErrDatabaseAccessDeniedForUser.New("'"+s.Client().User+"'", database)
	case table != "" && !own.Table(table).HasPrivileges():
		return sqlerr.TableDenied.New("Access denied for user '%s' to table '%s'", s.Client().User, table)
	}
	return nil
}

// authorize checks the privileges that a plan needs.
func (s *Session) authorize(ctx *sql.Context, needed []plan.Privilege) error {
	for _, p := range needed {
		switch {
		case p.Database == "":
			if !s.holds(ctx, p.Type) {
				return sqlerr.NeedsPrivilege.New("Access denied; you need the %s privilege for this operation", p.Type)
			}
		case s.run.procedures.inTrigger && p.UnderView:
			if err := s.authorizeTriggerDefiner(ctx, p); err != nil {
				return err
			}
		case s.run.procedures.inTrigger && s.confine(p.Database) == nil, s.has(ctx, p):
		case p.Type == sql.PrivilegeType_Select && isInformationSchema(p.Database): // it shows each account only what that may see
		default:
			if err := s.mayKnowOf(ctx, p.Database, p.Table); err != nil {
				return err
			}
			if p.Table == "" {
				return sqlerr.DatabaseDenied.New("Access denied for user '%s' to database '%s'; that needs the %s privilege on all of it", s.actor().User, p.Database, p.Type)
			}
			return sqlerr.TableDenied.New("%s command denied to user '%s' for table '%s'", p.Type, s.actor().User, p.Table)
		}
	}
	return nil
}

func (s *Session) authorizeTriggerDefiner(ctx *sql.Context, p plan.Privilege) error {
	defer s.actAs(s.run.procedures.triggerDefiner)()
	if !s.has(ctx, p) {
		return sqlerr.TableDenied.New("%s command denied to the trigger's definer, '%s', for table '%s'", p.Type, s.actor().User, p.Table)
	}
	return nil
}

// actAsTriggerDefiner is for a procedure that a trigger has just called. If the definer is a stranger
// to the database, as in a restored copy, it keeps the privileges of whoever set the trigger off.
func (s *Session) actAsTriggerDefiner(database string) {
	account := s.run.procedures.triggerDefiner
	if privileges, _ := s.privilegesOf(account); privileges.Count() > 0 || privileges.Database(database).HasPrivileges() {
		s.run.definer = &definer{account, privileges}
	}
}

func (s *Session) has(ctx *sql.Context, p plan.Privilege) bool {
	all := s.privileges(ctx)
	if all.Has(p.Type) || all.Has(sql.PrivilegeType_Super) {
		return true
	}
	own := all.Database(p.Database)
	if p.Type == sql.PrivilegeType_Execute || p.Type == sql.PrivilegeType_AlterRoutine {
		return own.Has(p.Type) || own.Routine(p.Table, true).Has(p.Type)
	}
	return own.Has(p.Type) || own.Table(p.Table).Has(p.Type)
}

// mayCall checks the privilege to call a procedure.
func (s *Session) mayCall(ctx *sql.Context, database, name string) error {
	if err := s.mayKnowOf(ctx, database, ""); err != nil || s.run.procedures.inTrigger {
		return err
	}
	if !s.has(ctx, plan.Privilege{Type: sql.PrivilegeType_Execute, Database: database, Table: name}) {
		return sqlerr.TableDenied.New("EXECUTE command denied to user '%s' for routine '%s.%s'", s.Client().User, database, name)
	}
	return nil
}

// definer is an account whose privileges count in place of the session's own.
type definer struct {
	catalog.Account
	privileges mysql_db.PrivilegeSet
}

// actAs checks privileges against another account's, until restore is called. One that has been dropped has none.
func (s *Session) actAs(account catalog.Account) (restore func()) {
	before := s.run.definer
	privileges, _ := s.privilegesOf(account)
	s.run.definer = &definer{account, privileges}
	return func() { s.run.definer = before }
}

func (s *Session) privileges(ctx *sql.Context) mysql_db.PrivilegeSet {
	if s.run.definer != nil {
		return s.run.definer.privileges
	}
	return s.engine.Grants().UserActivePrivilegeSet(ctx)
}

// actor returns the account whose privileges count.
func (s *Session) actor() catalog.Account {
	if s.run.definer != nil {
		return s.run.definer.Account
	}
	if user := s.account(); user != nil {
		return catalog.Account{User: user.User, Host: user.Host}
	}
	return catalog.Account{User: s.Client().User}
}

// privilegesOf includes those of the account's roles.
func (s *Session) privilegesOf(account catalog.Account) (_ mysql_db.PrivilegeSet, exists bool) {
	accounts := s.engine.Grants().Reader()
	defer accounts.Close()
	user, exists := accounts.GetUser(mysql_db.UserPrimaryKey{User: account.User, Host: account.Host})
	if !exists {
		return mysql_db.NewPrivilegeSet(), false
	}
	all := user.PrivilegeSet.Copy()
	for _, edge := range accounts.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: user.User, ToHost: user.Host}) {
		if role, ok := accounts.GetUser(mysql_db.UserPrimaryKey{User: edge.FromUser, Host: edge.FromHost}); ok {
			all.UnionWith(role.PrivilegeSet)
		}
	}
	return all, true
}

// require checks a privilege on a whole database.
func (s *Session) require(ctx *sql.Context, database string, privilege sql.PrivilegeType) error {
	return s.authorize(ctx, []plan.Privilege{{Type: privilege, Database: database}})
}

var errNoFiles = sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead")

// go-mysql-server allocates whatever the counts in a geometry's bytes say, so 13
// bytes can end the process, and there are too many ways to make it convert bytes
// for each to be guarded. Only an account that is trusted anyway may make geometries.
var errSpatial = sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for spatial types and functions")
