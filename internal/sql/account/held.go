package account

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/tenant/system"
)

// The library's grant tables fold case, but a grant on users must not cover Users. So each grant on a table is
// pinned, in its account's attributes, to the spellings that it covers. See journal/names.md.
//
// Release 0.2.0 took any spelling in a GRANT. Its grants cover every spelling until the upgrade pins them.

// Held is the privileges of an account and its roles. Only OnTable tells spellings apart.
type Held struct {
	mysql_db.PrivilegeSet
	tables map[foldedTable][]tableGrant
}

type foldedTable struct{ database, table string }

// tableGrant is what one account holds on a table.
type tableGrant struct {
	mysql_db.PrivilegeSetTable
	database string
	pin      []string // nil if it is not pinned
}

// key names the grant among its account's pins. It is stored.
func (g tableGrant) key() string { return fmt.Sprintf("%q %q", system.Fold(g.database), g.Name()) }

func (g tableGrant) covers(spelled string) bool {
	return g.pin == nil || spelled == g.Name() || slices.Contains(g.pin, spelled)
}

// pinTo makes the grant cover its own spelling and some others, and no more.
func (g tableGrant) pinTo(stored *attributes, spellings []string) {
	if stored.Pins == nil {
		stored.Pins = map[string][]string{}
	}
	stored.Pins[g.key()] = slices.DeleteFunc(append([]string{}, spellings...), func(s string) bool { return s == g.Name() })
}

func tableGrantOf(user *mysql_db.User, stored attributes, database, table string) tableGrant {
	g := tableGrant{PrivilegeSetTable: user.PrivilegeSet.Database(database).Table(table).(mysql_db.PrivilegeSetTable), database: database}
	g.pin = stored.Pins[g.key()]
	return g
}

func tableGrantsOf(user *mysql_db.User, stored attributes) (all []tableGrant) {
	for _, database := range user.PrivilegeSet.GetDatabases() {
		for _, table := range database.GetTables() {
			all = append(all, tableGrantOf(user, stored, database.Name(), table.Name()))
		}
	}
	return all
}

// NothingHeld returns the privileges of an account that does not exist.
func NothingHeld() Held { return Held{mysql_db.NewPrivilegeSet(), map[foldedTable][]tableGrant{}} }

func (h Held) add(user *mysql_db.User) {
	h.UnionWith(user.PrivilegeSet)
	for _, g := range tableGrantsOf(user, attributesOf(user)) {
		name := foldedTable{system.Fold(g.database), system.Fold(g.Name())}
		h.tables[name] = append(h.tables[name], g)
	}
}

// OnTable reports whether a privilege has been granted on a table itself, which must be spelled as it is stored.
func (h Held) OnTable(database, table string, privilege sql.PrivilegeType) bool {
	return slices.ContainsFunc(h.tables[foldedTable{system.Fold(database), system.Fold(table)}], func(g tableGrant) bool {
		return g.covers(table) && g.Has(privilege)
	})
}

// pinGranted comes before privileges on a table are added. An account has one entry for all of a name's spellings, so
// it cannot be given privileges on Users while it has some on users.
func pinGranted(user *mysql_db.User, l level, spellings []string) error {
	stored := attributesOf(user)
	g := tableGrantOf(user, stored, l.database, l.table)
	if !g.covers(l.table) {
		return spelling.CheckGranted(l.table, g.Name())
	}
	if g.pin == nil {
		g.pinTo(&stored, spellings)
		stored.storeIn(user)
	}
	return nil
}

// Spellings returns those of a table or a view, or none if nothing has its name.
type Spellings func(database, table string) ([]string, error)

// pinAll pins each of an account's grants that is not pinned yet to the table that it covers now.
func pinAll(user *mysql_db.User, stored *attributes, spellingsOf Spellings) error {
	for _, g := range tableGrantsOf(user, *stored) {
		if g.pin != nil {
			continue
		}
		spellings, err := spellingsOf(g.database, g.Name())
		if err != nil {
			return err
		}
		g.pinTo(stored, spellings)
	}
	return nil
}

// forgetRevokedPins keeps a later grant from inheriting one.
func forgetRevokedPins(user *mysql_db.User) {
	stored, held := attributesOf(user), map[string]bool{}
	for _, g := range tableGrantsOf(user, stored) {
		held[g.key()] = true
	}
	before := len(stored.Pins)
	maps.DeleteFunc(stored.Pins, func(key string, _ []string) bool { return !held[key] })
	if len(stored.Pins) < before {
		stored.storeIn(user)
	}
}
