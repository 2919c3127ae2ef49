package account

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// editor has its own copy of each account that it has looked up, which the caller changes in place.
type editor struct{ *Reader }

func newEditor(accounts system.Accounts) editor {
	r := Read(accounts)
	r.edited = map[string][]*record{}
	return editor{r}
}

func (e editor) add(user *mysql_db.User) {
	e.edited[user.User] = append(e.records(user.User), &record{user: user})
}

// remove also takes the account from those that have it as a role.
func (e editor) remove(user *mysql_db.User) {
	for _, member := range e.scan(memberTag + keyPart(user.User) + keyPart(user.Host)) {
		for _, r := range e.records(member) {
			e.revokeRole(user, r.user)
		}
	}
	e.edited[user.User] = slices.DeleteFunc(e.records(user.User), func(r *record) bool { return r.user == user })
}

// revokeRole reports whether the user had the role WITH ADMIN OPTION.
func (e editor) revokeRole(role, user *mysql_db.User) (administered bool) {
	r := e.record(user.User, user.Host)
	r.roles = slices.DeleteFunc(r.roles, func(edge *mysql_db.RoleEdge) bool {
		matches := edge.FromUser == role.User && edge.FromHost == role.Host
		administered = administered || matches && edge.WithAdminOption
		return matches
	})
	return administered
}

// grantRole may add the admin option to a grant that is there already, but never takes it away.
func (e editor) grantRole(role, user *mysql_db.User, withAdminOption bool) {
	withAdminOption = e.revokeRole(role, user) || withAdminOption
	r := e.record(user.User, user.Host)
	r.roles = append(r.roles, &mysql_db.RoleEdge{FromUser: role.User, FromHost: role.Host, ToUser: user.User, ToHost: user.Host, WithAdminOption: withAdminOption})
}

// finish returns the rows of the accounts that have been looked up, as they were and as they are. New grants date from now.
func (e editor) finish(now base.Timestamp) (before, after map[string]string) {
	before, after = map[string]string{}, map[string]string{}
	stored := &Reader{rows: e.rows.Noting(nil)}
	for user, records := range e.edited {
		maps.Insert(before, stored.scan(recordTag+keyPart(user)))
		for _, r := range stored.records(user) {
			r.addIndexRows(before)
		}
		for _, r := range records {
			r.user.PrivilegeSet = folded(r.user.PrivilegeSet) // as it will be when it is next decoded, to find these index rows again
			r.dateGrants(now)
			forgetRevokedPins(r.user)
			r.addRows(after)
		}
	}
	return before, after
}

// Every node holds the accounts in memory. A tenant that has GRANT OPTION can add to anybody's, so it has a limit for
// its database, and must leave room in each account for administrators. A change that adds nothing is never refused.
const (
	maxObjectGrants   = 2000 // on the tables and procedures of one database, over all accounts
	maxBytesByTenants = 12 << 20
	maxBytesByAdmins  = 16 << 20
)

// checkLimits takes what finish has returned.
func (e editor) checkLimits(before, after map[string]string, maxBytes int) error {
	added := map[string]int{} // by folded database name
	for sign, rows := range map[int]map[string]string{-1: before, 1: after} {
		for key, value := range rows {
			_, had := before[key]
			switch {
			case strings.HasPrefix(key, objectsTag):
				g := decodeObjectGrants(value)
				added[system.Fold(g.Database)] += sign * g.count()
			case strings.HasPrefix(key, recordTag) && !had && int(key[len(key)-1]) >= maxBytes/pieceBytes:
				return tooLarge(fmt.Sprintf("%d MiB for an account and its grants", maxBytes>>20))
			}
		}
	}
	for database, count := range added {
		if count <= 0 {
			continue
		}
		for _, value := range e.scan(objectsTag + databasePart(database)) {
			count += decodeObjectGrants(value).count()
		}
		if count > maxObjectGrants {
			return tooLarge(fmt.Sprintf("%d grants on the tables and procedures of '%s'", maxObjectGrants, database))
		}
	}
	return nil
}

func tooLarge(limit string) error {
	return sqlerr.TooLarge.New("Over the limit of %s; nothing was changed", limit)
}
