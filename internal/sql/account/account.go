// Package account runs the statements on accounts, and keeps each account in a row of the system database.
//
// What logins and statements are checked against is only ever a copy of what is durable. A statement such as GRANT
// edits copies of its own, of the accounts that it names. They are dropped if it fails half way, or cannot be saved.
package account

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Root is the account that a new store begins with. It may log in from any host.
const Root = "root"

// change makes durable what edit does, unless it fails or makes an account grow beyond maxBytes. If another
// change to what it has read gets in first, edit runs again. granted is the database that a GRANT names, if any.
func change(ctx context.Context, cache *system.Cache, maxBytes int, granted string, edit func(*system.State, editor) error) error {
	return cache.Update(ctx, func(state *system.State) (system.Change, error) {
		change := system.Change{Granted: granted, Await: true}
		tables := newEditor(state.Accounts.Noting(&change.Seen))
		if err := edit(state, tables); err != nil {
			return change, err
		}
		before, after := tables.finish(base.TimestampOf(cache.Latest()))
		if err := tables.checkLimits(before, after, maxBytes); err != nil {
			return change, err
		}
		change.AccountRows, change.Accounts = inStoredForm(state.Accounts, before, after, state.Active(version.Release030))
		return change, nil
	})
}

// inStoredForm returns what a change must write to replace some rows. Accounts that are stored as one value
// are replaced as a whole, by rows if those are allowed. So the migration is one transaction.
func inStoredForm(accounts system.Accounts, before, after map[string]string, rowsAllowed bool) ([]system.Row, *system.Accounts) {
	if rowsAllowed && len(accounts.Data) == 0 {
		return difference(before, after), nil
	}
	all := maps.Collect(Read(accounts).scan(""))
	for key := range before {
		delete(all, key)
	}
	maps.Copy(all, after)
	rows, whole := difference(nil, all), &system.Accounts{Version: accounts.Version + 1}
	if rowsAllowed {
		return rows, whole
	}
	whole.Data = encode(Read(system.NewAccounts(0, rows)).all()...)
	return nil, whole
}

// Bootstrap gives a new store its root account. It does nothing to any other.
func Bootstrap(ctx context.Context, cache *system.Cache, password string) error {
	state, err := cache.Refresh(ctx)
	if err == nil && state.Version == 0 { // the first change settles the cluster version, and so the form of the accounts
		err = cache.Apply(ctx, system.Change{})
	}
	if err != nil || state.Accounts.Version > 0 {
		return err
	} else if len(password) > maxPasswordBytes {
		return fmt.Errorf("root's password may have at most %d bytes", maxPasswordBytes)
	}
	return change(ctx, cache, maxBytesByAdmins, "", func(state *system.State, tables editor) error {
		if Find(tables, Root, "%") != nil { // another node has just added it
			return nil
		}
		root := newRoot()
		err := identify(root, &sqlparser.Authentication{Password: password}, defaultPlugin(state))
		storeID(root, newID())
		tables.add(root)
		return err
	})
}

func newRoot() *mysql_db.User {
	tables := mysql_db.CreateEmptyMySQLDb()
	editor := tables.Editor()
	defer editor.Close()
	tables.AddSuperUser(editor, Root, "%", "")
	return Find(editor, Root, "%")
}

// RootIsOpen reports whether root could log in from another machine without a password.
func RootIsOpen(accounts system.Accounts) bool {
	return slices.ContainsFunc(Read(accounts).GetUsersByUsername(Root), func(user *mysql_db.User) bool {
		return user.AuthString == "" && !user.Locked && user.Host != "localhost"
	})
}
