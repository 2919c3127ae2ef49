package server

import (
	"context"

	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// onlySuper is the empty set of staff privileges.
const onlySuper account.Staff = 0

// commandPrivileges says which staff privileges may call each procedure of the schema "varve". SUPER may call all.
// A procedure that is missing here needs SUPER, and fails a test. docs/staff.md has this table too, and a test compares them.
//
// The invariant is that no staff privilege leads to a tenant's rows, even together with all privileges on some other database.
// So whatever gives data a new name needs SUPER, since grants belong to names. So does whatever destroys history.
var commandPrivileges = map[string]account.Staff{
	"status":            account.AnyStaff, // these two hide the keys of rows from staff
	"top":               account.AnyStaff,
	"nodes":             account.AnyStaff,
	"owners":            account.AnyStaff,
	"replicas":          account.AnyStaff,
	"log_stores":        account.AnyStaff,
	"suspensions":       account.AnyStaff,
	"history":           account.AnyStaff,
	"database_id":       account.AnyStaff,
	"upgrade_plan":      account.AnyStaff,
	"restore_progress":  account.AnyStaff,
	"recovery_progress": account.AnyStaff,

	"move":             account.Operate,
	"drain":            account.Operate,
	"undrain":          account.Operate,
	"remove_node":      account.Operate,
	"set_replicas":     account.Operate,
	"set_pace":         account.Operate,
	"unsuspend":        account.Operate,
	"finalise_upgrade": account.Operate,

	"backup":            account.Backup, // for all of these, see checkMayUse
	"backup_accounts":   account.Backup,
	"backup_departures": account.Backup,
	"backup_last_round": account.Backup,
	"backup_progress":   account.Backup,
	"set_backup_policy": account.Backup,

	"restore":               onlySuper,
	"branch":                onlySuper,
	"undrop":                onlySuper,
	"rename_database":       onlySuper,
	"replace_database":      onlySuper,
	"recover":               onlySuper,
	"recover_accounts":      onlySuper,
	"set_retention":         onlySuper,
	"set_default_retention": onlySuper,
	"end_backup_policy":     onlySuper,
	"set_hot_rows":          onlySuper, // it changes what a tenant's reads promise
	"set_log_stores":        onlySuper, // commits go there
	"set_feed":              onlySuper,
	"list_commits":          onlySuper,
	"import_status":         onlySuper, // its errors quote rows
}

// checkMayUse keeps staff to the stores that somebody who may read every row has chosen. It comes before the store is opened.
func (p *Process) checkMayUse(ctx context.Context, url string) error {
	policy := p.system.Last().Policy
	if session.CallerOf(ctx).IsSuper || policy.Exists() && url == policy.URL || stores.CheckWithin(url, p.cfg.BackupStores) == nil {
		return nil
	}
	return sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege to name a store that is neither the backup policy's nor within --backup-stores")
}
