package privilege

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// heldThen reports whether an account already held a privilege at the time that it is needed for. Grants belong to
// names, so if the database has been renamed since, the account must have held it under the earlier names too.
func (c *Checker) heldThen(who holder, p plan.Privilege) bool {
	tooLate := func(database string) bool { return c.heldSince(who, p, database) > p.Past.At }
	return !tooLate(p.Database) && !slices.ContainsFunc(p.Past.OtherNames, tooLate)
}

func (c *Checker) heldSince(who holder, p plan.Privilege, database string) base.Timestamp {
	if who.user == nil {
		return account.Never
	}
	accounts := c.grants.Reader()
	return account.HeldSince(accounts, who.user, p.Type, database, p.Table)
}

// refusePast explains heldThen to an account that holds the privilege now. It names no other database.
func (c *Checker) refusePast(who holder, p plan.Privilege) error {
	const denied = "%s command denied to user '%s' for %s as of %v, "
	if since := c.heldSince(who, p, p.Database); since > p.Past.At {
		return sqlerr.TableDenied.New(denied+"since it has had that privilege only from %v", p.Type, who.User, objectOf(p), p.Past.At, since)
	}
	return sqlerr.TableDenied.New(denied+"when the database had another name", p.Type, who.User, objectOf(p), p.Past.At)
}
