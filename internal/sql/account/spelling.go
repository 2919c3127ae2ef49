package account

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/tenant/system"
)

// GrantedOtherwise is a system.Granted. It does not look at the grants on this very spelling, so that it conflicts with none of them.
func GrantedOtherwise(accounts system.Accounts, name string) string {
	prefix := grantedTag + databasePart(name)
	same := kv.Prefix([]byte(prefix + keyPart(name)))
	for _, others := range kv.Prefix([]byte(prefix)).Subtract([]kv.Span{same}) {
		for _, spelled := range accounts.Split(split).Scan(others) {
			return spelled
		}
	}
	return ""
}

// WithTableGrants returns the databases on whose tables there are grants. It may repeat some.
func WithTableGrants(accounts system.Accounts) (names []string) {
	for _, value := range Read(accounts).scan(objectsTag) {
		if granted := decodeObjectGrants(value); len(granted.Tables) > 0 {
			names = append(names, granted.Database)
		}
	}
	return names
}

// CheckTableName refuses a name that no table has, if there are grants on another spelling of it.
func CheckTableName(accounts system.Accounts, database, name string) error {
	for _, value := range Read(accounts).scan(objectsTag + databasePart(database)) {
		for _, table := range decodeObjectGrants(value).Tables {
			if err := spelling.CheckGranted(name, table); err != nil {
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
func (l level) checkSpelling(cache *system.Cache, state *system.State, accounts system.Accounts, spellings []string) error {
	if l.database == "" {
		return nil
	}
	if err := cache.CheckNameAgainst(state, accounts, l.database); err != nil || l.table == "" {
		return err
	}
	if slices.Contains(spellings, l.table) {
		return nil
	} else if len(spellings) > 0 {
		return spelling.Check(l.table, spellings[0])
	}
	return CheckTableName(accounts, l.database, l.table)
}
