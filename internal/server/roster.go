package server

import (
	"context"
	"encoding/json"
	"fmt"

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
	return r
}

// dueBackups is db.EnvConfig.DueBackups.
func (p *Process) dueBackups(id base.DatabaseID, now base.Timestamp) []string {
	if !p.named.Load() {
		return nil
	}
	return p.system.Last().BackupsOf(id, now)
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

// storeRoster takes a URL and "follow", and returns the databases that it has listed there.
func (p *Process) storeRoster(ctx context.Context, args []string) (rows [][]string, _ error) {
	store, err := p.lifecycleManager.Env.Stores.At(ctx, args[0])
	if err != nil {
		return nil, err
	}
	state, err := p.system.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	roster := rosterOf(state)
	roster.Cluster = p.storeID
	for _, d := range roster.Databases {
		rows = append(rows, []string{d.Name, d.ID.String()})
	}
	if err := store.WhileAnswering(ctx, func(ctx context.Context) error { return store.SetRoster(ctx, roster) }); err != nil {
		return nil, err
	}
	return rows, p.noteFollowing(ctx, state, store.Address, args[1])
}

// recoverAccounts takes a URL and a time. It returns what it has done, and the databases and settings that are left to recover.
// It comes before those, so any database that is here is another's. The cluster then keeps its settings, which apply to that too.
func (p *Process) recoverAccounts(ctx context.Context, args []string) ([][]string, error) {
	at, err := p.recoveryTime(args[1])
	if err != nil {
		return nil, err
	}
	roster, err := p.findRoster(ctx, args[0], at)
	if err != nil {
		return nil, err
	}
	state, err := p.system.Refresh(ctx)
	if err == nil {
		err = lifecycle.CheckRecoverable(state, roster.Format)
	}
	if err != nil {
		return nil, err
	}
	if len(state.Databases()) > 0 {
		roster.Settings = nil
	}
	adoption, err := account.Adopt(ctx, p.system, roster.Accounts)
	if err != nil {
		return nil, err
	}
	document, err := json.Marshal(struct {
		backup.Roster
		account.Adoption
	}{backup.Roster{Databases: roster.Databases, Settings: roster.Settings}, adoption})
	return [][]string{{string(document)}}, err
}

func (p *Process) findRoster(ctx context.Context, url string, at base.Timestamp) (roster *backup.Roster, _ error) {
	store, err := p.lifecycleManager.Env.Stores.At(ctx, url)
	if err != nil {
		return nil, err
	}
	err = store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
		if roster, err = store.Roster(ctx, at); roster != nil || err != nil {
			return err
		}
		state, err := p.lifecycleManager.ReplicatedSystem(ctx, store)
		if err == nil && state == nil {
			return fmt.Errorf("%w: nothing has been backed up to %s with --all", backup.ErrRefused, url)
		} else if err == nil {
			roster = new(rosterOf(state))
		}
		return err
	})
	return roster, err
}

// grantIndex spares each round of each backup from going through every account.
type grantIndex struct {
	of         *system.State
	byDatabase map[string][]string
}

func (p *Process) grantsOn(state *system.State, database string) []string {
	index := p.grants.Load()
	if index == nil || index.of != state {
		index = &grantIndex{state, describe.GrantsByDatabase(account.Read(state.Accounts))}
		p.grants.Store(index)
	}
	return index.byDatabase[system.Fold(database)]
}
