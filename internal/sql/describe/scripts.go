package describe

import (
	"maps"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/tenant/system"
)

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
