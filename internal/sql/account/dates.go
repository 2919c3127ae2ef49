package account

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A grant that opens a database's history has a date, and opens nothing earlier: see journal/dated-grants.md.
// No statement writes a date. After each one, dateGrants makes the dates match the grants.

// datedPrivileges are those that open history. EXECUTE does, as a view of the past calls the functions of the past.
var datedPrivileges = []sql.PrivilegeType{sql.PrivilegeType_Select, sql.PrivilegeType_Execute, sql.PrivilegeType_ReplicationSlave}

// Never is later than every time. It is since when an account has held what it does not hold.
const Never = base.Timestamp(math.MaxInt64)

// privilegeKey and roleKey name a grant among an account's dates. They are stored.
func privilegeKey(privilege sql.PrivilegeType, database, table string) string {
	return fmt.Sprintf("%s %q %q", privilege, system.Fold(database), system.Fold(table))
}

func roleKey(edge *mysql_db.RoleEdge) string {
	return fmt.Sprintf("ROLE %q %q", edge.FromUser, edge.FromHost)
}

// datedGrants returns the keys of an account's own grants that need a date.
func (r *record) datedGrants() (keys []string) {
	for _, edge := range r.roles {
		keys = append(keys, roleKey(edge))
	}
	add := func(held []sql.PrivilegeType, database, table string) {
		for _, privilege := range held {
			if slices.Contains(datedPrivileges, privilege) {
				keys = append(keys, privilegeKey(privilege, database, table))
			}
		}
	}
	add(r.user.PrivilegeSet.ToSlice(), "", "")
	for _, database := range r.user.PrivilegeSet.GetDatabases() {
		add(database.ToSlice(), database.Name(), "")
		for _, table := range database.GetTables() {
			add(table.ToSlice(), database.Name(), table.Name())
		}
		for _, routine := range database.GetRoutines() {
			if routine.RoutineType() != "PROCEDURE" {
				add(routine.ToSlice(), database.Name(), routine.RoutineName())
			}
		}
	}
	return keys
}

// dateGrants gives a date to each grant that has none, and forgets what is recorded of those that have been revoked.
func (r *record) dateGrants(now base.Timestamp) {
	stored, dates := attributesOf(r.user), map[string]base.Timestamp{}
	for _, key := range r.datedGrants() {
		dates[key] = cmp.Or(stored.Since[key], now)
	}
	if !maps.Equal(dates, stored.Since) {
		stored.Since = dates
		stored.DefaultRoles = slices.DeleteFunc(stored.DefaultRoles, func(key string) bool { return dates[key] == 0 })
		stored.storeIn(r.user)
	}
}

// Upgraded returns the change that gives each account its row, in which every grant is pinned, and dates from now. An earlier
// build may have revoked a grant and made it again without touching its date, so none is kept past the last such node.
func Upgraded(accounts system.Accounts, now time.Time, spellingsOf Spellings) (change system.Change, _ error) {
	tables := newEditor(accounts)
	for _, r := range tables.all() {
		user := tables.record(r.user.User, r.user.Host).user
		was := attributesOf(user)
		kept := attributes{ID: was.ID, Pins: was.Pins, ReadsReplicas: was.ReadsReplicas}
		if err := pinAll(user, &kept, spellingsOf); err != nil {
			return change, err
		}
		kept.storeIn(user)
	}
	before, after := tables.finish(base.TimestampOf(now))
	change.AccountRows, change.Accounts = inStoredForm(accounts, before, after, true)
	return change, nil
}

// HeldSince returns the earliest time from which an account has held a dated privilege on a table or function, or on a whole
// database if that is empty. Through a role, that is from when the role and its grant were both there.
// It returns zero for an account that has SUPER, and Never for one that lacks the privilege.
func HeldSince(accounts *Reader, user *mysql_db.User, privilege sql.PrivilegeType, database, table string) base.Timestamp {
	earliest := Never
	for holder, since := range rolesSince(accounts, user) {
		if holder.PrivilegeSet.Has(sql.PrivilegeType_Super) {
			return 0
		}
		stored, keys := attributesOf(holder), []string{privilegeKey(privilege, "", ""), privilegeKey(privilege, database, "")}
		if privilege == sql.PrivilegeType_Execute || tableGrantOf(holder, stored, database, table).covers(table) {
			keys = append(keys, privilegeKey(privilege, database, table))
		}
		for _, key := range keys {
			earliest = min(earliest, max(since, cmp.Or(stored.Since[key], Never)))
		}
	}
	return earliest
}

// rolesSince returns an account and its roles, each with the earliest time at which a whole chain of grants led to it.
func rolesSince(accounts *Reader, user *mysql_db.User) map[*mysql_db.User]base.Timestamp {
	reached := map[*mysql_db.User]base.Timestamp{user: 0}
	// An account may be decoded twice, so the first copy stands for it.
	first := map[mysql_db.UserPrimaryKey]*mysql_db.User{{User: user.User, Host: user.Host}: user}
	for queue := []*mysql_db.User{user}; len(queue) > 0; queue = queue[1:] {
		grantee := queue[0]
		dates := attributesOf(grantee).Since
		for _, edge := range grantedRoles(accounts, grantee) {
			name := mysql_db.UserPrimaryKey{User: edge.FromUser, Host: edge.FromHost}
			role, exists := accounts.GetUser(name)
			role = cmp.Or(first[name], role)
			first[name] = role
			since := max(reached[grantee], cmp.Or(dates[roleKey(edge)], Never))
			if known, seen := reached[role]; exists && (!seen || since < known) {
				reached[role], queue = since, append(queue, role)
			}
		}
	}
	return reached
}
