package account

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// An account is looked up in three ways, which must not be mixed up. A statement or a definer names it (Find),
// a login is matched with its host's pattern (Match), and a session keeps to the one that it logged in as (Principal).
// The library's MySQLDb.GetUser and UserActivePrivilegeSet treat all three as logins, so they are not used.

// Find returns the account that has just this name, or nil. The case of its host does not matter.
func Find(accounts mysql_db.UserFetcher, user, host string) *mysql_db.User {
	// Earlier builds stored a host as it was written, so two accounts may differ only in its case.
	if found, exists := accounts.GetUser(mysql_db.UserPrimaryKey{User: user, Host: host}); exists {
		return found
	}
	for _, found := range accounts.GetUsersByUsername(user) {
		if foldHost(found.Host) == foldHost(host) {
			return found
		}
	}
	return nil
}

func foldHost(host string) string { return strings.ToLower(host) }

// Match returns the one account that a login from an address is checked against, or nil. As in MySQL, that is the
// account with the most specific host, among those that have the user's name and those that have no name.
func Match(tables *Tables, user, address string) *mysql_db.User {
	accounts := tables.Reader()
	candidates := slices.Concat(accounts.GetUsersByUsername(user), accounts.GetUsersByUsername(""))
	candidates = slices.DeleteFunc(candidates, func(u *mysql_db.User) bool { return !admits(u.Host, address) })
	if len(candidates) == 0 {
		return nil
	}
	return slices.MaxFunc(candidates, compareSpecificity)
}

var hostToGlob = strings.NewReplacer("%", "*", "_", "?", "*", `\*`, "?", `\?`, "[", `\[`, `\`, `\\`)

// admits reports whether an account's host covers an address. The only address that has a name is the loopback address.
func admits(host, address string) bool {
	glob := hostToGlob.Replace(foldHost(host))
	matches := func(text string) bool {
		matched, _ := path.Match(glob, text)
		return matched
	}
	return matches(foldHost(address)) || (address == "127.0.0.1" || address == "::1") && matches("localhost")
}

// compareSpecificity orders accounts whose hosts admit the same address, from the widest to the most specific.
func compareSpecificity(a, b *mysql_db.User) int {
	return cmp.Or(
		slices.Compare(specificity(a.Host), specificity(b.Host)),
		cmp.Compare(len(a.User), len(b.User)),               // a name beats the anonymous account
		strings.Compare(foldHost(a.Host), foldHost(b.Host)), // localhost beats its addresses
		strings.Compare(a.Host, b.Host))
}

// specificity ranks a host by where its first wildcard is, and then by how many characters it demands.
func specificity(host string) []int {
	first := strings.IndexAny(host, "%_")
	if first < 0 {
		return []int{maxHostRunes}
	}
	return []int{first, len(host) - strings.Count(host, "%")}
}
