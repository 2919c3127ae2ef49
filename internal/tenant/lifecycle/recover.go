package lifecycle

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// RecoveryRequest asks for a new database, made from a backup or from a replicated bucket.
type RecoveryRequest struct {
	Database, URL, As string
	At                base.Timestamp // or backup.End
	// ReadOnly writes nothing to the backup.
	// Off by default: see --read-only in cmd/varve/recover.go.
	ReadOnly bool
}

// Recovered is such a database.
type Recovered struct {
	Copy
	Source base.DatabaseID
	// Grants are those that the source had. They belong to its name and its cluster, so none has been made.
	Grants []string
	// Obstacle, unless it is empty, says why the commit after Last is lost, and so all those up to Known.
	Obstacle string
	Known    base.Commit
}

// recoverable is a state that has been found in another store.
type recoverable struct {
	db.Recovery
	result   Recovered
	settings system.Settings
}

// Recover makes a database that serves at once. Its owners copy its objects afterwards: see RecoveryProgress.
func (s *Manager) Recover(ctx context.Context, r RecoveryRequest) (made Recovered, _ error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return made, err
	}
	if err := cmp.Or(CheckRecoverable(state, 0), s.checkFree(state, r.As)); err != nil {
		return made, err
	}
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err != nil {
		return made, err
	}
	as, found := system.Database{Name: r.As, ID: base.NewDatabaseID()}, recoverable{Recovery: db.Recovery{At: r.At, Origin: manifest.Origin{URL: r.URL}}}
	err = store.WhileAnswering(ctx, func(ctx context.Context) error {
		if err := s.findRecoverable(ctx, store, r, as.ID, &found); err != nil {
			return err
		}
		made = found.result
		made.Copy, err = s.create(ctx, as, found.settings, func() (base.Commit, error) {
			return db.Recover(ctx, s.Env, as.ID, found.Recovery, s.Sizes)
		})
		return err
	})
	return made, err
}

// CheckRecoverable refuses to bring into a cluster what was stored at a cluster version that it has not reached.
func CheckRecoverable(state *system.State, format version.Cluster) error {
	here := state.ClusterVersion()
	if format > here {
		return fmt.Errorf("%w: it has the formats of cluster version %d, and this cluster is at %d", backup.ErrRefused, format, here)
	}
	return here.Require(version.Release030, "A recovery")
}

func (s *Manager) findRecoverable(ctx context.Context, store *backup.Store, r RecoveryRequest, as base.DatabaseID, found *recoverable) error {
	backups, err := store.Find(ctx, r.Database)
	if err != nil {
		return err
	} else if len(backups) == 0 {
		return s.findReplicated(ctx, store, r, found)
	}
	m, err := backup.Choose(backups, r.At)
	if err == nil {
		err = CheckRecoverable(s.System.Last(), m.Format)
	}
	if err != nil {
		return err
	}
	if found.Origin.Held = !r.ReadOnly; found.Origin.Held {
		if m, err = store.Hold(ctx, m.Latest.DB, as); errors.Is(err, objstore.ErrRejected) {
			return fmt.Errorf("%w: it cannot be told to keep what the recovery needs; if nothing is writing to it, recover with --read-only (%v)", backup.ErrRefused, err)
		} else if err != nil {
			return err
		}
	}
	found.result = Recovered{Source: m.Latest.DB, Grants: m.Grants}
	found.From, err = store.Edition(ctx, m, r.At)
	return cmp.Or(err, json.Unmarshal(m.Settings, &found.settings))
}

// RecoveryProgress returns how much a recovered database has copied, or nil if it needs nothing from another store.
func (s *Manager) RecoveryProgress(ctx context.Context, database string) (*backup.Progress, error) {
	d, err := s.openNamed(ctx, database)
	if err != nil {
		return nil, err
	}
	return d.Fetching(), nil
}
