package describe

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Script is the statements that would make an account again. Grants may name other accounts, and so follow every Create.
type Script struct {
	Name, Create string
	Grants       []string
}

// Scripts returns one for each account and role, in order.
func Scripts(accounts *account.Reader) (all []Script) {
	accounts.VisitUsers(func(user *mysql_db.User) {
		s := Script{Name: accountName(user.User, user.Host), Grants: grants(accounts, user)}
		s.Create = words("CREATE USER IF NOT EXISTS", s.Name, identification(user, true), "REQUIRE", requirement(user), attributeClause(user))
		if user.Locked { // as only roles are
			s.Create = "CREATE ROLE IF NOT EXISTS " + s.Name
		}
		if account.HasDefaultRoles(user) {
			s.Grants = append(s.Grants, words("SET", cmp.Or(defaultRoles(accounts, user), "DEFAULT ROLE NONE"), "TO", s.Name))
		}
		all = append(all, s)
	})
	slices.SortFunc(all, func(a, b Script) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// GrantsByDatabase returns the statements that give the rights on each database and its objects, by its folded name.
func GrantsByDatabase(accounts *account.Reader) map[string][]string {
	all := map[string][]string{}
	accounts.VisitUsers(func(user *mysql_db.User) {
		for _, d := range user.PrivilegeSet.GetDatabases() {
			name := system.Fold(d.Name())
			all[name] = append(all[name], grantsOn(d, user)...)
		}
	})
	return all
}

// SetGlobals returns the statements that would give global variables these values again.
func SetGlobals(values map[string]string) (all []string) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value := values[name]
		if _, err := strconv.ParseFloat(value, 64); err != nil {
			value = quoteString(value)
		}
		all = append(all, words("SET GLOBAL", name, "=", value))
	}
	return all
}
