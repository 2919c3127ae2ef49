package upgrade

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// upgradedAccounts gives each account a row, and pins the grants of earlier releases to the tables that they cover now.
func (u Upgrader) upgradedAccounts(ctx context.Context, state *system.State, outlines map[base.DatabaseID]*storage.Outline) (system.Change, error) {
	if err := u.readGranted(ctx, state, outlines); err != nil {
		return system.Change{}, err
	}
	return account.Upgraded(state.Accounts, u.System.Now(), func(database, table string) ([]string, error) {
		if entry, exists := state.Lookup(database); exists {
			return outlines[entry.ID].Spellings(table)
		}
		return nil, nil
	})
}

// readGranted adds to outlines those that it lacks of the databases on whose tables there are grants.
func (u Upgrader) readGranted(ctx context.Context, state *system.State, outlines map[base.DatabaseID]*storage.Outline) error {
	lacking := map[base.DatabaseID]system.Database{}
	for _, name := range account.WithTableGrants(state.Accounts) {
		if entry, exists := state.Lookup(name); exists && outlines[entry.ID] == nil {
			lacking[entry.ID] = entry
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelSurveys)
	for id, entry := range lacking {
		group.Go(func() error {
			outline, err := u.Outline(ctx, entry)
			if err != nil {
				return errUnread(entry, err)
			}
			mu.Lock()
			defer mu.Unlock()
			outlines[id] = outline
			return nil
		})
	}
	return group.Wait()
}
