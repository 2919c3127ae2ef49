package lifecycle

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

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
	// Settings is nil unless the database is part of a Cluster that has just been found, and is to have those.
	Settings *system.Settings
}

// Recovered is such a database.
type Recovered struct {
	Copy
	Source base.DatabaseID
	// Grants are those that the source had. They belong to its name and its cluster, so none has been made.
	Grants []string
	// Lacks has a sentence for each thing that is known to be missing, or may be wrong.
	Lacks []string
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
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err = cmp.Or(err, CheckRecoverable(state, 0), s.checkFree(state, r.As)); errors.Is(err, ErrExists) && r.Settings != nil {
		return made, cmp.Or(s.repeatLoss(ctx, store, r), err)
	} else if err != nil {
		return made, err
	}
	as, found := system.Database{Name: r.As, ID: base.NewDatabaseID()}, recoverable{Recovery: db.Recovery{At: r.At, Origin: manifest.Origin{URL: r.URL}}}
	err = store.WhileAnswering(ctx, func(ctx context.Context) error {
		if err := s.findRecoverable(ctx, store, r, as.ID, &found); err != nil {
			return err
		}
		made = found.result
		made.Copy, err = s.create(ctx, as, *cmp.Or(r.Settings, new(settingsOfCopy(found.settings))), func() (base.Commit, error) {
			return db.Recover(ctx, s.Env, as.ID, found.Recovery, s.Sizes)
		})
		return err
	})
	return made, err
}

// repeatLoss fails if a database that an interrupted run may have recovered lacks commits. By its ID, only a replicated one can.
func (s *Manager) repeatLoss(ctx context.Context, store *backup.Store, r RecoveryRequest) error {
	var found recoverable
	err := store.WhileAnswering(ctx, func(ctx context.Context) error { return s.findReplicated(ctx, store, r, &found) })
	if len(found.result.Lacks) > 0 {
		return fmt.Errorf("%w in full: it exists here, and was left alone; if it came from there, %s", backup.ErrRefused, strings.Join(found.result.Lacks, "; "))
	} else if errors.Is(err, backup.ErrRefused) {
		return nil
	}
	return err
}

// CheckRecoverable refuses to bring into a cluster what was stored at a cluster version that it has not reached.
func CheckRecoverable(state *system.State, format version.Cluster) error {
	here := state.ClusterVersion()
	if format > here {
		return fmt.Errorf("%w: it has the formats of cluster version %d, and this cluster is at %d", backup.ErrRefused, format, here)
	}
	return here.Require(version.Release030, "A recovery")
}

// look returns how a recovery is to find the last links of a backup.
func look(ctx context.Context, store *backup.Store, r RecoveryRequest) (backup.Look, error) {
	if !r.ReadOnly {
		return backup.Prove, nil
	}
	return backup.Glance, awaitFresh(ctx, store, r)
}

func awaitFresh(ctx context.Context, store *backup.Store, r RecoveryRequest) error {
	if r.Settings != nil { // FindCluster has waited
		return nil
	}
	return store.AwaitFresh(ctx)
}

func adviseReadOnly(r RecoveryRequest, err error) error {
	if !r.ReadOnly && errors.Is(err, objstore.ErrRejected) {
		return fmt.Errorf("%w: it cannot be told to keep what the recovery needs; if nothing is writing to it, recover with --read-only (%v)", backup.ErrRefused, err)
	}
	return err
}

func (s *Manager) findRecoverable(ctx context.Context, store *backup.Store, r RecoveryRequest, as base.DatabaseID, into *recoverable) error {
	look, err := look(ctx, store, r)
	if err != nil {
		return err
	}
	m, idle, err := s.findBackup(ctx, store, r, look)
	if err != nil {
		return adviseReadOnly(r, err)
	} else if m.Manifest == nil {
		return s.findReplicated(ctx, store, r, into)
	} else if err := cmp.Or(checkNotSystem(m.Latest.DB), CheckRecoverable(s.System.Last(), m.Format)); err != nil {
		return err
	}
	if into.Origin.Held = !r.ReadOnly; into.Origin.Held {
		if m.Manifest, err = store.Hold(ctx, m.Latest.DB, as); err != nil {
			return adviseReadOnly(r, err)
		}
	}
	into.result = Recovered{Source: m.Latest.DB, Grants: m.Grants}
	if m.Outdated != "" {
		into.result.Lacks = []string{m.Outdated}
	}
	into.From, err = store.Edition(ctx, idle.extend(m.Manifest, r.At), r.At)
	return cmp.Or(err, json.Unmarshal(m.Settings, &into.settings))
}

func checkNotSystem(id base.DatabaseID) error {
	if id == base.SystemDatabase {
		return fmt.Errorf("%w: only --all recovers the system database", ErrInvalid)
	}
	return nil
}

// RecoveryProgress returns how much a recovered database has copied, or nil if it needs nothing from another store.
// If the last try at copying has failed, it returns that error. The owner goes on trying.
func (s *Manager) RecoveryProgress(ctx context.Context, database string) (*backup.Progress, error) {
	d, err := s.openNamed(ctx, database)
	if err != nil {
		return nil, err
	}
	progress := d.Fetching()
	if progress == nil {
		return nil, nil
	} else if failure := progress.Failure.Load(); failure != nil {
		return nil, fmt.Errorf("%w (it serves, but cannot finish its copy: keep the backup and mend that, or recover --to a time that does not need the object)", *failure)
	}
	return progress, nil
}
