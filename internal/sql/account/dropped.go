package account

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/tenant/system"
)

// RevokeRoutine takes from every account its grants on a procedure or a function, and reports whether there were any.
// If there are none it does not touch the store, since a GRANT returns only when every node knows of it.
func RevokeRoutine(ctx context.Context, cache *system.Cache, database, routine string, isFunction bool) (revoked bool, _ error) {
	l := level{database: database, routine: routine, isFunction: isFunction}
	state, err := cache.Get(ctx)
	if err != nil || len(l.routineGrantees(Read(state.Accounts))) == 0 {
		return false, err
	}
	err = change(ctx, cache, maxBytesByAdmins, "", func(_ *system.State, tables editor) error {
		for _, grantee := range l.routineGrantees(tables.Reader) {
			l.remove(tables.record(grantee.User, grantee.Host).user.PrivilegeSet, append([]sql.PrivilegeType{sql.PrivilegeType_GrantOption}, onRoutine...))
		}
		return nil
	})
	return err == nil, err
}

// routineGrantees returns the accounts and roles that have a grant on the routine itself.
func (l level) routineGrantees(accounts *Reader) (grantees []*mysql_db.User) {
	prefix := objectsTag + databasePart(l.database)
	for key, value := range accounts.scan(prefix) {
		if decodeObjectGrants(value).Routines == 0 {
			continue
		}
		accounts.stored(recordTag+key[len(prefix):], func(_ string, pieces []string) {
			user := decodePieces(pieces).user
			if here, _ := l.heldIn(user.PrivilegeSet); len(here) > 0 {
				grantees = append(grantees, user)
			}
		})
	}
	return grantees
}
