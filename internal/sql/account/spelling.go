package account

import (
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/mysql_db/serial"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/tenant/system"
)

// storedGrants visits each account's entry for each database. It loads no account, which would take far longer.
func storedGrants(accounts system.Accounts) iter.Seq[*serial.PrivilegeSetDatabase] {
	return func(yield func(*serial.PrivilegeSetDatabase) bool) {
		if len(accounts.Data) == 0 {
			return
		}
		stored, user, database := serial.GetRootAsMySQLDb(accounts.Data, 0), new(serial.User), new(serial.PrivilegeSetDatabase)
		for i := range stored.UserLength() {
			stored.User(user, i)
			set := user.PrivilegeSet(nil)
			for j := range set.DatabasesLength() {
				if set.Databases(database, j) && !yield(database) {
					return
				}
			}
		}
	}
}

// GrantedDatabases is a system.Granted.
func GrantedDatabases(accounts system.Accounts) iter.Seq[string] {
	return func(yield func(string) bool) {
		for database := range storedGrants(accounts) {
			if !yield(string(database.Name())) {
				return
			}
		}
	}
}

// WithTableGrants returns the databases on whose tables there are grants. It may repeat some.
func WithTableGrants(accounts system.Accounts) (names []string) {
	for database := range storedGrants(accounts) {
		if database.TablesLength() > 0 {
			names = append(names, string(database.Name()))
		}
	}
	return names
}

// CheckTableName refuses a name that no table has, if there are grants on another spelling of it.
func CheckTableName(accounts system.Accounts, database, name string) error {
	table := new(serial.PrivilegeSetTable)
	for granted := range storedGrants(accounts) {
		if granted.TablesLength() == 0 || !system.SameName(string(granted.Name()), database) {
			continue
		}
		for i := range granted.TablesLength() {
			granted.Tables(table, i)
			if err := spelling.CheckGranted(name, string(table.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// grantedBy returns what a GRANT names, and how the table is spelled if that is one. For any other statement it returns nothing.
func (a Actor) grantedBy(ast sqlparser.Statement) (l level, spellings []string, err error) {
	grant, ok := ast.(*sqlparser.GrantPrivilege)
	if !ok {
		return l, nil, nil
	}
	if l, err = a.levelOf(grant.PrivilegeLevel, grant.ObjectType); err == nil && l.table != "" && a.Spellings != nil {
		spellings, err = a.Spellings(l.database, l.table)
	}
	return l, spellings, err
}

// checkSpelling refuses to grant on a name that has another spelling. There are no spellings if no table has the name.
func (l level) checkSpelling(cache *system.Cache, state *system.State, spellings []string) error {
	if l.database == "" {
		return nil
	}
	if err := cache.CheckName(state, l.database); err != nil || l.table == "" {
		return err
	}
	if slices.Contains(spellings, l.table) {
		return nil
	} else if len(spellings) > 0 {
		return spelling.Check(l.table, spellings[0])
	}
	return CheckTableName(state.Accounts, l.database, l.table)
}
