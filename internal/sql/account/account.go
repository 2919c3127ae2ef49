// Package account runs the statements on accounts, and keeps go-mysql-server's grant tables in the system database.
//
// The tables that logins and statements are checked against are only ever a copy
// of what is durable. A statement such as GRANT edits a scratch copy, because
// the tables are edited in place, under a lock that every statement needs, and
// an edit cannot be undone if it fails half way or cannot be saved.
package account

import (
	"context"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/mysql_db/serial"

	"github.com/varvedb/varve/internal/tenant/system"
)

// Root is the account that a new store begins with. It may log in from any host.
const Root = "root"

// Load replaces the contents of tables. A grant that an earlier build made has no date, and counts from now.
func Load(tables *mysql_db.MySQLDb, accounts system.Accounts, now time.Time) error {
	if len(accounts.Data) == 0 {
		return nil
	}
	editor := tables.Editor()
	defer editor.Close()
	if err := tables.OverwriteUsersAndGrantData(nil, editor, accounts.Data); err != nil {
		return fmt.Errorf("accounts at version %d: %w", accounts.Version, err)
	}
	editor.VisitUsers(func(user *mysql_db.User) { user.PrivilegeSet = folded(user.PrivilegeSet) })
	loadAdminOptions(editor, accounts.Data)
	dateGrants(editor, now)
	return nil
}

// folded returns a set that is keyed by folded names. The library's loader keys a set by the names as they were
// written, although every lookup folds them. Earlier builds could thus store several entries for one object. A
// session had the privileges of all those entries, so merging them gives and takes nothing.
func folded(loaded mysql_db.PrivilegeSet) mysql_db.PrivilegeSet {
	set := mysql_db.NewPrivilegeSet()
	set.AddGlobalStatic(loaded.ToSlice()...)
	for _, grantable := range []bool{false, true} {
		set.AddGlobalDynamic(grantable, loaded.ToSliceDynamic(grantable)...)
	}
	for _, database := range loaded.GetDatabases() {
		set.AddDatabase(database.Name(), database.ToSlice()...)
		addObjects(set, database)
	}
	return set
}

// loadAdminOptions reads what the library stores for WITH ADMIN OPTION, but does not load.
func loadAdminOptions(editor *mysql_db.Editor, data []byte) {
	stored := serial.GetRootAsMySQLDb(data, 0)
	for i := range stored.RoleEdgesLength() {
		if edge := new(serial.RoleEdge); stored.RoleEdges(edge, i) && edge.WithAdminOption() {
			e := mysql_db.LoadRoleEdge(edge)
			grantRole(editor, mysql_db.RoleEdgesPrimaryKey{FromUser: e.FromUser, FromHost: e.FromHost, ToUser: e.ToUser, ToHost: e.ToHost}, true)
		}
	}
}

// change makes durable what edit does to the tables, unless it fails or makes them grow
// beyond maxBytes. If another change gets in first, edit runs again on a fresh copy.
// granted is the database that a GRANT names, if any.
func change(ctx context.Context, cache *system.Cache, maxBytes int, granted string, edit func(*system.State, *mysql_db.MySQLDb) error) error {
	return cache.Update(ctx, func(state *system.State) (system.Change, error) {
		next, err := edited(state.Accounts, cache.Now(), func(scratch *mysql_db.MySQLDb) error { return edit(state, scratch) })
		if err != nil {
			return system.Change{}, err
		}
		// The encoding's padding varies, so a change that adds nothing may still add a few bytes.
		const paddingBytes = 64
		if len(next.Data) > max(maxBytes, len(state.Accounts.Data)+paddingBytes) {
			return system.Change{}, tooLarge(fmt.Sprintf("%d MiB for all accounts and grants", maxBytes>>20))
		}
		return system.Change{Accounts: next, Granted: granted}, nil
	})
}

// edited returns the next version of the accounts. What edit grants dates from now.
func edited(accounts system.Accounts, now time.Time, edit func(*mysql_db.MySQLDb) error) (*system.Accounts, error) {
	scratch, err := copyOf(accounts, now)
	if err == nil {
		err = edit(scratch)
	}
	if err != nil {
		return nil, err
	}
	next := &system.Accounts{Version: accounts.Version + 1}
	scratch.SetPersister(saveTo{&next.Data})
	editor := scratch.Editor()
	defer editor.Close()
	dateGrants(editor, now)
	editor.VisitUsers(forgetRevokedPins)
	return next, scratch.Persist(nil, editor)
}

type saveTo struct{ data *[]byte }

func (s saveTo) Persist(_ *sql.Context, data []byte) error {
	*s.data = data
	return nil
}

func copyOf(accounts system.Accounts, now time.Time) (*mysql_db.MySQLDb, error) {
	tables := mysql_db.CreateEmptyMySQLDb()
	tables.SetEnabled(true)
	return tables, Load(tables, accounts, now)
}

// Bootstrap gives a new store its root account. It does nothing to any other.
func Bootstrap(ctx context.Context, cache *system.Cache, password string) error {
	state, err := cache.Refresh(ctx)
	if err != nil || state.Accounts.Version > 0 {
		return err
	}
	return change(ctx, cache, maxBytesByAdmins, "", func(_ *system.State, tables *mysql_db.MySQLDb) error {
		editor := tables.Editor()
		defer editor.Close()
		if Find(editor, Root, "%") == nil { // or else another node has just added it
			tables.AddSuperUser(editor, Root, "%", password)
			storeDigest(Find(editor, Root, "%"), password)
		}
		return nil
	})
}

// RootIsOpen reports whether root could log in from another machine without a password.
func RootIsOpen(accounts system.Accounts) (open bool, err error) {
	tables, err := copyOf(accounts, time.Time{})
	reader := tables.Reader()
	defer reader.Close()
	for _, user := range reader.GetUsersByUsername(Root) {
		open = open || user.AuthString == "" && !user.Locked && user.Host != "localhost"
	}
	return open, err
}
