// Package privilege checks what a session may do, by MySQL's grant tables, and confines triggers and
// procedures to their own database.
//
// A trigger or a procedure is written by a tenant, and may be run by anybody, root included. Within
// its database it has its definer's privileges, and so has a view, unless a procedure or a view says SQL SECURITY
// INVOKER. They are checked at each use, so a REVOKE reaches them. See definer.go for a copy of a database.
//
// Invariants:
//   - While a trigger or a procedure runs, the session can open no other database, and has no global privilege.
//   - Without SUPER, an account reads only the times at which it already had the grant.
//   - A grant on a table is matched with the stored spelling of its name, however a statement spells that.
//   - A name is checked before it is looked up, so a refusal does not reveal whether the name exists.
package privilege

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Checker checks the privileges of one session. It is for that session's goroutine.
type Checker struct {
	grants *account.Tables
	own    *account.Principal
	client sql.Client
	scope  Scope
	known  wholeDatabase
	asked  uint64 // how many questions it has answered: see Guard

	// The accounts that it has acted as, at one version of the accounts. A trigger asks again for every row.
	definers map[catalog.Account]*holder
	version  system.Version

	staging string // the only database that the session can use, if it loads a dump
}

// Scope is what the running trigger or procedure changes about the checks. The zero Scope is that of a client's own statement.
type Scope struct {
	definer        *holder         // nil while the session has its own privileges
	limit          *original       // nil unless the code borrows the privileges of its user
	confinedTo     string          // the database of the trigger or procedure
	inTrigger      bool            // the statement is in the body of a trigger
	triggerDefiner catalog.Account // of the innermost trigger; zero if release 0.1.0 created that
}

// NewChecker returns a checker for a client that has logged in.
func NewChecker(grants *account.Tables, own *account.Principal, client sql.Client) *Checker {
	return &Checker{grants: grants, own: own, client: client}
}

// EnterProcedure confines the session to a procedure's database. It returns the scope to Restore afterwards.
func (c *Checker) EnterProcedure(database string) (outer Scope) {
	outer = c.scope
	c.scope.confinedTo, c.scope.inTrigger = database, false
	return outer
}

// EnterTrigger confines the session to a trigger's database. It returns the scope to Restore afterwards.
// Call ActAsTriggerDefiner next.
func (c *Checker) EnterTrigger(database string, definer catalog.Account) (outer Scope) {
	outer = c.scope
	c.scope.confinedTo, c.scope.inTrigger, c.scope.triggerDefiner = database, true, definer
	return outer
}

// ConfineImport confines the whole session to the staging database of an import. An empty name confines nothing.
func (c *Checker) ConfineImport(staging string) { c.staging = staging }

func (c *Checker) checkStaging(database string) error {
	if c.staging != "" && database != "" && !system.SameName(c.staging, database) && !IsInformationSchema(database) {
		return sqlerr.DatabaseDenied.New("An import cannot use database '%s'; name the dump's own tables without a database", database)
	}
	return nil
}

// Scope returns the present one.
func (c *Checker) Scope() Scope { return c.scope }

// Restore returns to an earlier scope.
func (c *Checker) Restore(outer Scope) { c.scope = outer }

// ConfinedTo returns the database of the trigger or procedure that is running, or "".
func (c *Checker) ConfinedTo() string { return c.scope.confinedTo }

// InTrigger reports whether the running statement is in the body of a trigger.
func (c *Checker) InTrigger() bool { return c.scope.inTrigger }

// HasGlobal reports whether the session has a global privilege, or SUPER. A trigger or a procedure never has.
func (c *Checker) HasGlobal(ctx *sql.Context, privilege sql.PrivilegeType) bool {
	c.asked++
	if c.scope.confinedTo != "" {
		return false
	}
	all := c.own.Privileges()
	return all.Has(privilege) || all.Has(sql.PrivilegeType_Super)
}

// IsStaff is HasGlobal for any one of some staff privileges.
func (c *Checker) IsStaff(anyOf account.Staff) bool {
	c.asked++
	return c.scope.confinedTo == "" && anyOf.AdmitsHolderOf(c.own.Privileges())
}

// Account returns the account whose privileges the session has, or nil. Any goroutine may call it.
func (c *Checker) Account() *mysql_db.User { return c.own.Account() }

// CheckConfinement refuses a database that the running routine, or import, may not reach.
func (c *Checker) CheckConfinement(database string) error {
	if own := c.scope.confinedTo; own != "" && !system.SameName(own, database) && !IsInformationSchema(database) {
		return sqlerr.DatabaseDenied.New("A trigger or procedure of '%s' cannot use database '%s'; name its own tables without a database", own, database)
	}
	return c.checkStaging(database)
}

// IsInformationSchema reports whether a name is that of the one database that every account may read.
func IsInformationSchema(database string) bool {
	return system.SameName(database, sql.InformationSchemaDatabaseName)
}

// CheckVisible refuses a table, or a database if that is empty, on which the account has no
// privilege at all. It is asked before the name is looked up, so its answer reveals nothing.
func (c *Checker) CheckVisible(ctx *sql.Context, database, table string) error {
	if err := c.CheckConfinement(database); err != nil || c.scope.inTrigger || IsInformationSchema(database) {
		return err
	}
	all := c.holder().privileges
	switch own := all.Database(database); {
	case all.Count() > 0 || own.Count() > 0:
		return nil
	case !own.HasPrivileges():
		return sql.ErrDatabaseAccessDeniedForUser.New("'"+c.holder().User+"'", database)
	case table != "" && !own.Table(table).HasPrivileges():
		return sqlerr.TableDenied.New("Access denied for user '%s' to table '%s'", c.holder().User, table)
	}
	return nil
}

// Authorize checks the privileges that a plan needs.
func (c *Checker) Authorize(ctx *sql.Context, needed []plan.Privilege) error {
	c.asked++
	for _, p := range needed {
		if err := c.checkStaging(p.Database); err != nil {
			return err
		}
		switch {
		case p.Database == "":
			if !c.HasGlobal(ctx, p.Type) {
				return sqlerr.NeedsPrivilege.New("Access denied; you need the %s privilege for this operation", p.Type)
			}
		case p.Definer != plan.Definer{}:
			if err := c.authorizeViewDefiner(ctx, p); err != nil {
				return err
			}
		case c.unchecked() && c.CheckConfinement(p.Database) == nil, c.hasThroughout(p), c.has(p):
		case p.Type == sql.PrivilegeType_Select && IsInformationSchema(p.Database): // it shows each account only what that may see
		default:
			return c.refuse(ctx, p)
		}
	}
	return nil
}

// AuthorizeMention checks some privileges on a table that a statement may spell as it likes.
func (c *Checker) AuthorizeMention(ctx *sql.Context, in spelling.Schema, on plan.Privilege, types ...sql.PrivilegeType) error {
	return spelling.Authorize(ctx, in, on.Table, func(table string) error {
		needed := slices.Repeat([]plan.Privilege{on}, len(types))
		for i := range needed {
			needed[i].Table, needed[i].Type = table, types[i]
		}
		return c.Authorize(ctx, needed)
	})
}

// refuse says why a privilege is not held.
func (c *Checker) refuse(ctx *sql.Context, p plan.Privilege) error {
	who := c.holder()
	switch err := c.CheckVisible(ctx, p.Database, p.Table); {
	case p.OfFunction:
		return c.refuseRoutine(p)
	case err != nil:
		return err
	case c.grantedTo(who, p), c.scope.inTrigger && c.scope.limit == nil && p.UnderView:
		return c.deniedToDefiner(p)
	case holds(who.privileges, p):
		return c.refusePast(who, p)
	case p.Table == "":
		return sqlerr.DatabaseDenied.New("Access denied for user '%s' to database '%s'; that needs the %s privilege on all of it", who.User, p.Database, p.Type)
	}
	const denied = "%s command denied to user '%s' for table '%s'"
	if who.privileges.Database(p.Database).Table(p.Table).Has(p.Type) {
		return spelling.Refusal(sqlerr.TableDenied.New(denied+"; the grant is on a name that differs in case", commandOf(p), who.User, p.Table))
	}
	return sqlerr.TableDenied.New(denied, commandOf(p), who.User, p.Table)
}

func commandOf(p plan.Privilege) string {
	if p.ToLock {
		return "SELECT with locking clause"
	}
	return p.Type.String()
}

func objectOf(p plan.Privilege) string {
	if p.Table == "" {
		return "the whole database"
	}
	return "table '" + p.Table + "'"
}

func (c *Checker) has(p plan.Privilege) bool { return c.grantedTo(c.holder(), p) && c.withinLimit(p) }

func (c *Checker) grantedTo(who holder, p plan.Privilege) bool {
	return holds(who.privileges, p) && (p.Past == nil || c.heldThen(who, p))
}

// holds reports whether a privilege is in a set, whenever it was granted.
func holds(all account.Held, p plan.Privilege) bool {
	if all.Has(p.Type) || all.Has(sql.PrivilegeType_Super) {
		return true
	}
	own := all.Database(p.Database)
	if p.Type == sql.PrivilegeType_Execute || p.Type == sql.PrivilegeType_AlterRoutine {
		return own.Has(p.Type) || own.Routine(p.Table, !p.OfFunction).Has(p.Type)
	}
	instead := func(other sql.PrivilegeType) bool {
		return holds(all, plan.Privilege{Type: other, Database: p.Database, Table: p.Table})
	}
	return own.Has(p.Type) || all.OnTable(p.Database, p.Table, p.Type) || p.ToLock && (instead(sql.PrivilegeType_Delete) || instead(sql.PrivilegeType_LockTables))
}

// AuthorizeCall checks the privilege to call a procedure or a function.
func (c *Checker) AuthorizeCall(ctx *sql.Context, database, name string, isFunction bool) error {
	c.asked++
	if err := c.CheckVisible(ctx, database, ""); err != nil || c.unchecked() {
		return err
	}
	p := plan.Privilege{Type: sql.PrivilegeType_Execute, Database: database, Table: name, OfFunction: isFunction}
	if c.has(p) {
		return nil
	}
	return c.refuseRoutine(p)
}

func (c *Checker) refuseRoutine(p plan.Privilege) error {
	who, code := c.holder(), sqlerr.TableDenied
	if c.grantedTo(who, p) { // but not to the definer of the code that borrows
		who.Account = c.Actor()
	}
	if p.OfFunction {
		code = sqlerr.Code{Number: 1370, State: "42000"}
	}
	return code.New("%s command denied to user '%s' for routine '%s.%.64s'", p.Type, who.User, p.Database, p.Table)
}

// holder returns the account whose privileges count: the session's, or a definer.
func (c *Checker) holder() holder {
	if c.scope.definer != nil {
		return *c.lookUp(c.scope.definer.Account) // as it is now, however long its code has been running
	}
	own := holder{catalog.Account{User: c.client.User}, c.own.Account(), c.own.Held()}
	if own.user != nil {
		own.Account = catalog.Account{User: own.user.User, Host: own.user.Host}
	}
	return own
}

// Privileges returns those that count, for a caller that checks them itself.
func (c *Checker) Privileges(ctx *sql.Context) account.Held {
	c.asked++
	return c.holder().privileges
}

// Actor returns the account in whose name the statement runs. Code that borrows still runs in its
// definer's name, or else what it creates would have the privileges of its user as definer.
func (c *Checker) Actor() catalog.Account {
	if c.scope.limit != nil {
		return c.scope.limit.Account
	}
	return c.holder().Account
}

// AuthorizeDatabase checks a privilege on a whole database.
func (c *Checker) AuthorizeDatabase(ctx *sql.Context, database string, privilege sql.PrivilegeType) error {
	return c.Authorize(ctx, []plan.Privilege{{Type: privilege, Database: database}})
}
