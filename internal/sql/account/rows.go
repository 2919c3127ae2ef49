package account

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/mysql_db/serial"
	"github.com/klauspost/compress/snappy"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/system"
)

// The first byte of a key in system.Accounts says what it holds. Each name is a keyPart, and an account is its user and its host.
// All but the first kind are indexes, so that no statement has to look at every account.
//
//	'a' | account | piece byte                a piece of the account's record
//	'd' | folded database | spelling | account the spelling: it has a grant on the database, or on an object in it
//	'm' | role's account | account            the user's name: it has been granted the role
//	'n' | account                             empty: NeedsNative
//	'o' | folded database | account           its objectGrants, as JSON
const (
	recordTag  = "a"
	grantedTag = "d"
	memberTag  = "m"
	nativeTag  = "n"
	objectsTag = "o"

	pieceBytes = 1 << 20
)

// keyPart is a length and a name. Release 0.1.0 stored names of any length, so a long one is hashed.
func keyPart(name string) string {
	const hashed = 255
	if len(name) >= hashed {
		sum := sha256.Sum256([]byte(name))
		return string(append([]byte{hashed}, sum[:]...))
	}
	return string([]byte{byte(len(name))}) + name
}

func databasePart(name string) string { return keyPart(system.Fold(name)) }

// record is an account, with the grants of roles to it.
type record struct {
	user  *mysql_db.User
	roles []*mysql_db.RoleEdge
}

// objectGrants is what one account has been granted on the objects of one database.
type objectGrants struct {
	Database string   `json:"database"`
	Tables   []string `json:"tables,omitempty"`
	Routines int      `json:"routines,omitempty"`
}

func (g objectGrants) count() int { return len(g.Tables) + g.Routines }

// decodeObjectGrants returns none for the empty string.
func decodeObjectGrants(value string) (g objectGrants) {
	if value != "" {
		mustDecode(json.Unmarshal([]byte(value), &g))
	}
	return g
}

// mustDecode panics, since this package wrote the bytes, and they have passed their checksums.
func mustDecode(err error) {
	if err != nil {
		panic(fmt.Sprintf("account: a stored row is malformed: %v", err))
	}
}

// addRows adds all that store a record.
func (r *record) addRows(rows map[string]string) {
	number := byte(0)
	for piece := range slices.Chunk(snappy.Encode(nil, encode(r)), pieceBytes) {
		rows[recordTag+keyPart(r.user.User)+keyPart(r.user.Host)+string([]byte{number})] = string(piece)
		number++
	}
	r.addIndexRows(rows)
}

func (r *record) addIndexRows(rows map[string]string) {
	account := keyPart(r.user.User) + keyPart(r.user.Host)
	if NeedsNative(r.user) {
		rows[nativeTag+account] = ""
	}
	for _, edge := range r.roles {
		rows[memberTag+keyPart(edge.FromUser)+keyPart(edge.FromHost)+account] = r.user.User
	}
	for _, database := range r.user.PrivilegeSet.GetDatabases() {
		rows[grantedTag+databasePart(database.Name())+keyPart(database.Name())+account] = database.Name()
		objects := objectGrants{Database: database.Name(), Routines: len(database.GetRoutines())}
		for _, table := range database.GetTables() {
			objects.Tables = append(objects.Tables, table.Name())
		}
		if objects.count() > 0 {
			text, _ := json.Marshal(objects)
			rows[objectsTag+databasePart(database.Name())+account] = string(text)
		}
	}
}

func decodePieces(pieces []string) *record {
	data, err := snappy.Decode(nil, []byte(strings.Join(pieces, "")))
	mustDecode(err)
	return decode(data)[0]
}

// difference returns the rows that turn before into after.
func difference(before, after map[string]string) (rows []system.Row) {
	for _, key := range slices.Sorted(maps.Keys(after)) {
		if old, had := before[key]; !had || old != after[key] {
			rows = append(rows, system.Row{Key: []byte(key), Value: []byte(after[key])})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(before)) {
		if _, kept := after[key]; !kept {
			rows = append(rows, system.Row{Key: []byte(key), Deleted: true})
		}
	}
	return rows
}

// encode uses the library's format for grant tables. Release 0.2.0 stores all accounts in one such value.
func encode(records ...*record) (data []byte) {
	tables := libraryTables(records)
	tables.SetPersister(saveTo{&data})
	editor := tables.Editor()
	defer editor.Close()
	tables.Persist(nil, editor) // fails only if its persister does
	return data
}

type saveTo struct{ data *[]byte }

func (s saveTo) Persist(_ *sql.Context, data []byte) error {
	*s.data = data
	return nil
}

func libraryTables(records []*record) *mysql_db.MySQLDb {
	tables := mysql_db.CreateEmptyMySQLDb()
	editor := tables.Editor()
	defer editor.Close()
	for _, r := range records {
		editor.PutUser(r.user)
		for _, edge := range r.roles {
			editor.PutRoleEdge(edge)
		}
	}
	return tables
}

func decode(data []byte) (records []*record) {
	stored, user, edge := serial.GetRootAsMySQLDb(data, 0), new(serial.User), new(serial.RoleEdge)
	roles := map[mysql_db.UserPrimaryKey][]*mysql_db.RoleEdge{}
	for i := range stored.RoleEdgesLength() {
		stored.RoleEdges(edge, i)
		e := mysql_db.LoadRoleEdge(edge)
		e.WithAdminOption = edge.WithAdminOption() // which the library stores, but does not load
		to := mysql_db.UserPrimaryKey{User: e.ToUser, Host: e.ToHost}
		roles[to] = append(roles[to], e)
	}
	load := func(count int, at func(*serial.User, int) bool, super bool) {
		for i := range count {
			at(user, i)
			u := mysql_db.LoadUser(user)
			u.PrivilegeSet, u.IsSuperUser = folded(u.PrivilegeSet), super
			records = append(records, &record{u, roles[mysql_db.UserPrimaryKey{User: u.User, Host: u.Host}]})
		}
	}
	load(stored.UserLength(), stored.User, false)
	load(stored.SuperUserLength(), stored.SuperUser, true)
	return records
}

// folded returns a set that is keyed by folded names. The library's loader keys a set by the names as they were
// written, although every lookup folds them. Earlier builds could thus store several entries for one object. A
// session had the privileges of all those entries, so merging them gives and takes nothing.
func folded(loaded mysql_db.PrivilegeSet) mysql_db.PrivilegeSet {
	set := mysql_db.NewPrivilegeSet()
	addGlobals(set, loaded)
	for _, database := range loaded.GetDatabases() {
		set.AddDatabase(database.Name(), database.ToSlice()...)
		addObjects(set, database)
	}
	return set
}

func addGlobals(to, from mysql_db.PrivilegeSet) {
	to.AddGlobalStatic(from.ToSlice()...)
	for _, grantable := range []bool{false, true} {
		to.AddGlobalDynamic(grantable, from.ToSliceDynamic(grantable)...)
	}
}

// split makes rows of accounts that are stored as one value. A grant that an earlier build made has no date, and gets this one.
func split(data []byte, date base.Timestamp) []system.Row {
	rows := map[string]string{}
	for _, r := range decode(data) {
		r.dateGrants(date)
		r.addRows(rows)
	}
	return difference(nil, rows)
}
