package lifecycle

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Cluster is what another cluster had at one time, but for the contents of its databases.
type Cluster struct {
	backup.Roster
	// Own has the settings of each of its databases.
	Own map[base.DatabaseID]system.Settings `json:"own"`
	// Lacks has a sentence for each thing that has been left out, or may be wrong.
	Lacks []string `json:"lacks"`
}

func (s *Manager) clusterOf(state *system.State) Cluster {
	return Cluster{Roster: s.Roster(state), Own: state.AllSettings()}
}

// FindCluster reads a backup of a whole cluster, or a replicated bucket. The request names no database.
func (s *Manager) FindCluster(ctx context.Context, r RecoveryRequest) (c Cluster, _ error) {
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err != nil {
		return c, err
	}
	err = store.WhileAnswering(ctx, func(ctx context.Context) error {
		look, err := look(ctx, store, r)
		if err != nil {
			return err
		}
		m, err := store.Last(ctx, base.SystemDatabase, look)
		switch {
		case err != nil:
			return adviseReadOnly(r, err)
		case m.Latest != nil && r.At >= m.Periods[0].From:
			c, err = s.backedUpCluster(ctx, store, m, r.At)
		default:
			c, err = s.sampledCluster(ctx, store, m, r)
		}
		return err
	})
	return c, err
}

func (s *Manager) backedUpCluster(ctx context.Context, store *backup.Store, m *backup.Manifest, at base.Timestamp) (Cluster, error) {
	if err := CheckRecoverable(s.System.Last(), m.Format); err != nil {
		return Cluster{}, err
	}
	state, err := readSystem(ctx, store.Backups, func(*cache.Cache) (db.Recovery, error) {
		edition, err := store.Edition(ctx, m, at)
		return db.Recovery{From: edition, At: at}, err
	})
	if err != nil {
		return Cluster{}, err
	}
	c := s.clusterOf(state)
	for i := 0; at == backup.End && i < len(c.Databases); i++ {
		d := &c.Databases[i]
		if id, err := standIn(ctx, store, state, d.Name); err != nil {
			return c, err
		} else if id != d.ID {
			d.ID, c.Lacks = id, append(c.Lacks, backup.Outdated(d.Name, id))
		}
	}
	return c, nil
}

// standIn returns the database that has a name or, if that has no backup yet, the last that it has replaced which has one.
// One that was dropped before the name was taken again may be another tenant's, and never stands in.
func standIn(ctx context.Context, store *backup.Store, state *system.State, name string) (base.DatabaseID, error) {
	holders := state.Holders(name)
	line := []base.DatabaseID{holders[len(holders)-1].ID}
	for _, f := range slices.Backward(holders[:len(holders)-1]) {
		if !state.WasReplaced(f) {
			break
		}
		line = append(line, f.ID)
	}
	for i := 0; len(line) > 1 && i < len(line); i++ {
		if m, err := store.Last(ctx, line[i], backup.Glance); err != nil || m.Latest != nil {
			return line[i], err
		}
	}
	return line[0], nil
}
