package privilege

import (
	"cmp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// CheckRoles refuses a value of parse.RolesVariable that the session may not choose.
func (c *Checker) CheckRoles(choice string) error {
	user := c.own.Account()
	if c.scope.confinedTo != "" || user == nil { // a tenant's code must not wake its caller's roles
		return sqlerr.Unsupported.New("SET ROLE is not supported in a trigger or a procedure")
	}
	accounts := c.grants.Reader()
	return account.CheckChoice(accounts, user, choice)
}

// CurrentRoles returns the value of CURRENT_ROLE().
func (c *Checker) CurrentRoles() string {
	who, choice := c.holder(), ""
	if c.scope.definer == nil {
		choice = c.own.ChosenRoles()
	}
	var names []string
	if who.user != nil {
		accounts := c.grants.Reader()
		for _, edge := range account.ActiveRoles(accounts, who.user, choice) {
			names = append(names, edge.FromString("`"))
		}
	}
	slices.Sort(names)
	return cmp.Or(strings.Join(names, ","), "NONE")
}
