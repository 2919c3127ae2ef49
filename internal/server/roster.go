package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/tenant/system"
)

// rosterOf describes all of a cluster but the contents of its databases. It is in SQL, which any later release will understand.
func rosterOf(state *system.State) (r backup.Roster) {
	for _, d := range state.Databases() {
		r.Databases = append(r.Databases, backup.Entry{Name: d.Name, ID: d.ID})
	}
	for _, a := range describe.Scripts(account.Read(state.Accounts)) {
		r.Accounts = append(r.Accounts, backup.Account{Name: a.Name, Create: []byte(a.Create), Grants: a.Grants})
	}
	if retention := state.Cluster.Retention; retention != 0 {
		r.Settings = append(r.Settings, fmt.Sprintf("CALL varve.set_default_retention('%v')", retention))
	}
	r.Settings = append(r.Settings, describe.SetGlobals(state.Globals)...)
	return r
}

// storeRoster takes a URL, and returns the databases that it has listed there.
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
	return rows, store.WhileAnswering(ctx, func(ctx context.Context) error { return store.SetRoster(ctx, roster) })
}

// readRoster takes a URL. It sets aside the accounts whose names are another's here, who must not get their rights.
// A cluster that has other databases keeps its settings, since they apply to those too.
func (p *Process) readRoster(ctx context.Context, args []string) ([][]string, error) {
	roster, err := p.findRoster(ctx, args[0])
	if err != nil {
		return nil, err
	}
	state, err := p.system.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	here, creations, others := rosterOf(state), map[string][]byte{}, len(state.Databases())
	for _, a := range here.Accounts {
		creations[a.Name] = a.Create
	}
	var taken []string
	roster.Accounts = slices.DeleteFunc(roster.Accounts, func(a backup.Account) bool {
		if creation, exists := creations[a.Name]; !exists || bytes.Equal(creation, a.Create) {
			return false
		}
		taken = append(taken, a.Name)
		return true
	})
	for _, d := range roster.Databases {
		if _, exists := state.Lookup(d.Name); exists {
			others--
		}
	}
	if others > 0 {
		roster.Settings = nil
	}
	document, err := json.Marshal(struct {
		*backup.Roster
		Taken []string `json:"taken"`
	}{roster, taken})
	return [][]string{{string(document)}}, err
}

func (p *Process) findRoster(ctx context.Context, url string) (roster *backup.Roster, _ error) {
	store, err := p.lifecycleManager.Env.Stores.At(ctx, url)
	if err != nil {
		return nil, err
	}
	err = store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
		if roster, err = store.Roster(ctx); roster != nil || err != nil {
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
