package privilege

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Grants belong to a database's name, so a definer usually has none in a copy or after a rename. Its code then
// borrows the privileges of whoever uses it. A trigger or a procedure that borrows may do only what its
// definer, too, may do in the original. A view needs no such limit, since it only shows its user what that may read.

var (
	errInvalidView = sqlerr.Code{Number: 1356, State: "HY000"}
	errNoDefiner   = sqlerr.Code{Number: 1449, State: "HY000"}
)

// holder is an account whose privileges count.
type holder struct {
	catalog.Account
	user       *mysql_db.User // nil if there is no such account
	privileges account.Held
}

// original is the database in which a trigger or a procedure was made.
type original struct {
	plan.Definer
	// wasCalled reports whether that may have had a name. It is asked if MadeIn was not recorded.
	wasCalled func(name string) bool
}

func (c *Checker) lookUp(name catalog.Account) *holder {
	const mostKept = 16
	if version := c.own.Version(); c.definers == nil || version != c.version || len(c.definers) > mostKept {
		c.definers, c.version = map[catalog.Account]*holder{}, version
	}
	if c.definers[name] == nil {
		accounts := c.grants.Reader()
		found := &holder{name, account.Find(accounts, name.User, name.Host), account.NothingHeld()}
		if found.user != nil {
			found.privileges = account.HeldBy(accounts, found.user, "")
		}
		c.definers[name] = found
	}
	return c.definers[name]
}

// PrivilegesOf returns an account's privileges, including those of its default roles. The caller must not change them.
func (c *Checker) PrivilegesOf(name catalog.Account) (_ account.Held, exists bool) {
	found := c.lookUp(name)
	return found.privileges, found.user != nil
}

// ActAs checks privileges against another account's, until restore is called. One that has been dropped has none.
func (c *Checker) ActAs(account catalog.Account) (restore func()) {
	before := c.scope
	c.scope.definer, c.scope.limit = c.lookUp(account), nil
	return func() { c.scope.definer, c.scope.limit = before.definer, before.limit }
}

// ActsAsDefiner reports whether the Actor is the definer of a trigger or a procedure.
func (c *Checker) ActsAsDefiner() bool { return c.scope.definer != nil || c.scope.limit != nil }

// borrows reports whether code must borrow its user's privileges: the database is not known by the name that it was made in,
// and its definer has no grant on the present one. Of the definer's global privileges, only the essential one counts as such.
func (c *Checker) borrows(of plan.Definer, database string, essential sql.PrivilegeType) bool {
	all := c.lookUp(of.Account).privileges
	return !system.SameName(of.MadeIn, database) && !all.Database(database).HasPrivileges() && !holds(all, plan.Privilege{Type: essential})
}

// checkExists refuses a definer that has been dropped, or has yet to be created.
func (c *Checker) checkExists(of plan.Definer) error {
	if c.lookUp(of.Account).user == nil {
		return errNoDefiner.New("The user specified as a definer ('%s'@'%s') does not exist", of.User, of.Host)
	}
	return nil
}

// CheckDefinerExists refuses a procedure whose definer does not exist. That is not asked if it borrows.
func (c *Checker) CheckDefinerExists(of plan.Definer, database string) error {
	if c.borrows(of, database, sql.PrivilegeType_Execute) {
		return nil
	}
	return c.checkExists(of)
}

// ActAsProcedureDefiner gives the procedure that has just been entered its definer's privileges.
// If MadeIn was not recorded, wasCalled says which names it may have been.
func (c *Checker) ActAsProcedureDefiner(of plan.Definer, wasCalled func(string) bool) {
	c.actAsDefiner(original{of, wasCalled}, sql.PrivilegeType_Execute)
}

// ActAsTriggerDefiner does the same for a trigger, and checks the privileges that its definer needs on its own table.
func (c *Checker) ActAsTriggerDefiner(ctx *sql.Context, table, madeIn string, wasCalled func(string) bool, needed []sql.PrivilegeType) error {
	if c.unchecked() {
		return nil
	}
	of := plan.Definer{Account: c.scope.triggerDefiner, MadeIn: madeIn}
	c.actAsDefiner(original{of, wasCalled}, sql.PrivilegeType_Trigger)
	if err := c.checkExists(of); err != nil && c.scope.limit == nil {
		return err
	}
	for _, privilege := range needed {
		p := plan.Privilege{Type: privilege, Database: c.scope.confinedTo, Table: table}
		if !c.withinLimit(p) || c.scope.limit == nil && !c.has(p) {
			return c.deniedToDefiner(p)
		}
	}
	return nil
}

func (c *Checker) actAsDefiner(made original, essential sql.PrivilegeType) {
	if c.borrows(made.Definer, c.scope.confinedTo, essential) {
		c.scope.limit = new(made)
	} else {
		c.scope.definer, c.scope.limit = c.lookUp(made.Account), nil
	}
}

// withinLimit reports whether the definer of code that borrows holds a privilege under the name that
// the database had. If that was not recorded, any that it may have had will do.
func (c *Checker) withinLimit(p plan.Privilege) bool {
	limit := c.scope.limit
	if limit == nil {
		return true
	}
	definer := c.lookUp(limit.Account)
	under := func(name string) bool {
		p.Database = name
		return c.grantedTo(*definer, p)
	}
	return under(limit.MadeIn) || limit.MadeIn == "" && slices.ContainsFunc(definer.privileges.GetDatabases(), func(d sql.PrivilegeSetDatabase) bool {
		return under(d.Name()) && limit.wasCalled(d.Name())
	})
}

func (c *Checker) deniedToDefiner(p plan.Privilege) error {
	definer := c.Actor()
	return sqlerr.TableDenied.New("%s command denied to the definer, '%s'@'%s', for %s; grant it on '%s'", commandOf(p), definer.User, definer.Host, objectOf(p), p.Database)
}

func (c *Checker) authorizeViewDefiner(ctx *sql.Context, p plan.Privilege) error {
	if IsInformationSchema(p.Database) {
		return nil
	}
	if p.Past != nil && !p.Past.ChosenByView && c.HasGlobal(ctx, sql.PrivilegeType_Super) {
		p.Past = nil
	}
	if of := p.Definer; c.borrows(of, p.Database, sql.PrivilegeType_Select) {
		if p.OnlyExists {
			return nil
		}
		if limit := c.scope.limit; limit != nil { // the view lends what it reads to the code that reads it
			defer c.Restore(c.scope)
			c.scope.limit = &original{of, limit.wasCalled}
		}
		p.Definer = plan.Definer{}
		return c.Authorize(ctx, []plan.Privilege{p})
	}
	if err := c.checkExists(p.Definer); err != nil || p.OnlyExists || c.grantedTo(*c.lookUp(p.Definer.Account), p) {
		return err
	}
	return errInvalidView.New("A view in '%s' cannot be used, since its definer, '%s'@'%s', lacks the privilege to read what it reads", p.Database, p.Definer.User, p.Definer.Host)
}

// unchecked reports whether the statement is in a trigger of release 0.1.0, which has no definer, and so has every privilege in its database.
func (c *Checker) unchecked() bool {
	return c.scope.inTrigger && c.scope.triggerDefiner == catalog.Account{}
}
