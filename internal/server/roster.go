package server

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// rosterOf describes all of a cluster but the contents of its databases.
func rosterOf(state *system.State) (r backup.Roster) {
	for _, d := range state.Databases() {
		r.Databases = append(r.Databases, backup.Entry{Name: d.Name, ID: d.ID})
	}
	r.Accounts, r.Format = account.Export(state.Accounts), state.ClusterVersion()
	if retention := state.Cluster.Retention; retention != 0 {
		r.Settings = append(r.Settings, fmt.Sprintf("CALL varve.set_default_retention('%v')", retention))
	}
	r.Settings = append(r.Settings, describe.SetGlobals(state.Globals)...)
	if state.Cluster.SuperReadOnly {
		r.Settings = append(r.Settings, "SET GLOBAL super_read_only = ON")
	} else if state.Cluster.ReadOnly {
		r.Settings = append(r.Settings, "SET GLOBAL read_only = ON")
	}
	return r
}

// dueBackups is db.EnvConfig.DueBackups.
func (p *Process) dueBackups(id base.DatabaseID, now base.Timestamp) []string {
	if !p.named.Load() {
		return nil
	}
	return p.system.Last().BackupsOf(id, now)
}

// wake is hosting.Config.Wake.
func (p *Process) wake(ctx context.Context, id base.DatabaseID) error {
	if !p.named.Load() {
		return base.ErrClosed
	}
	return p.system.Wake(ctx, id)
}

// noteFollowing records whether a backup follows every database, so that one which it never reaches is seen to lag.
// The record lasts as long as a pin, and is renewed as seldom.
func (p *Process) noteFollowing(ctx context.Context, state *system.State, store, mode string) error {
	following, err := isMode(mode, "follow")
	var until base.Timestamp
	if following {
		until = base.TimestampOf(p.system.Now().Add(backup.PinLife))
	}
	if err != nil || until.Time().Sub(state.BackupFollowsUntil(store).Time()).Abs() < backup.PinLife/20 {
		return err
	}
	if err := state.ClusterVersion().Require(version.Release030, "A backup"); err != nil {
		return err
	}
	return p.system.Apply(ctx, system.Change{Backups: system.BackupsChange{store: until}})
}

// backupAccounts takes a URL, "follow" and "sample", and returns the databases that are left to back up.
func (p *Process) backupAccounts(ctx context.Context, args []string) (rows [][]string, _ error) {
	store, err := p.lifecycleManager.Env.Stores.At(ctx, args[0])
	if err != nil {
		return nil, err
	}
	backUp := p.lifecycleManager.BackupSystem
	if sample, err := isMode(args[2], "sample"); err != nil {
		return nil, err
	} else if sample {
		backUp = p.lifecycleManager.SampleSystem
	}
	state, err := backUp(ctx, store, p.storeID)
	if err != nil {
		return nil, err
	}
	for _, d := range state.Databases() {
		rows = append(rows, []string{d.Name, d.ID.String()})
	}
	return rows, p.noteFollowing(ctx, state, store.Address, args[1])
}

// recoverAccounts takes a URL, a time, "read-only", and "partial" if its caller will report what is lacking.
// It returns what it has done, and the databases and settings that are left to recover.
// It comes before those, so any database that is here is another's. The cluster then keeps its settings, which apply to that too.
func (p *Process) recoverAccounts(ctx context.Context, args []string) ([][]string, error) {
	request, err := p.recoveryRequest(args[0], args[1], args[2])
	if err != nil {
		return nil, err
	}
	var result RecoveryPlan
	if result.Cluster, err = p.lifecycleManager.FindCluster(ctx, request); err != nil {
		return nil, err
	} else if len(result.Lacks) > 0 && args[3] != "partial" {
		return nil, fmt.Errorf("%w in full: %s; this release's varve recover gives the rest", backup.ErrRefused, strings.Join(result.Lacks, "; "))
	}
	state, err := p.system.Refresh(ctx)
	if err == nil {
		err = lifecycle.CheckRecoverable(state, result.Format)
	}
	if err == nil {
		result.Adoption, err = account.Adopt(ctx, p.system, result.Accounts)
	}
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Compact(result.Incomplete) {
		result.Lacks = append(result.Lacks, name+" is not whole, since a name that it needs is in use here: mend it by hand")
	}
	result.Accounts = nil
	if len(state.Databases()) > 0 {
		result.Settings = nil
	}
	if request.At != backup.End {
		result.At = request.At.String()
	}
	document, err := json.Marshal(result)
	return [][]string{{string(document)}}, err
}

// RecoveryPlan is the result of varve.recover_accounts.
type RecoveryPlan struct {
	lifecycle.Cluster
	account.Adoption
	// At is the time that was asked for, if any was. Unlike an age, it means the same in every later call.
	At string `json:"at"`
}

// grantIndex spares each round of each backup from going through every account.
type grantIndex struct {
	of         system.Version // of the accounts
	byDatabase map[string][]string
}

func (p *Process) grantsOn(state *system.State, database string) []string {
	index := p.grants.Load()
	if index == nil || index.of != state.Accounts.Version {
		index = &grantIndex{state.Accounts.Version, describe.GrantsByDatabase(account.Read(state.Accounts))}
		p.grants.Store(index)
	}
	return index.byDatabase[system.Fold(database)]
}
