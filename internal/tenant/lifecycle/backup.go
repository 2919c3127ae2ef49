package lifecycle

import (
	"cmp"
	"context"
	"encoding/json"
	"reflect"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// backupGrace is how long a backup keeps an edition whole after it has been replaced.
const backupGrace = 10 * time.Minute

// BackupRequest asks for one round of a backup.
type BackupRequest struct {
	Database, URL string
	// Retention, unless it is zero, is how much history the backup is to keep from now on.
	Retention time.Duration
	Following bool

	departed base.Timestamp // in a last round: see Departure
}

// Backup brings the backup of a database, which may have been dropped, up to the present.
func (s *Manager) Backup(ctx context.Context, r BackupRequest) (backup.Result, error) {
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err != nil {
		return backup.Result{}, err
	}
	prepared, err := s.prepareRound(ctx, store, r)
	if err != nil {
		return backup.Result{}, err
	}
	id, request := prepared.source.ID, prepared.Request
	if opened := s.Host.Opened(id); opened != nil && r.Following { // which must not count as use, or it would never be idle
		return s.round(ctx, store, opened.DB(), r, request)
	} else if m, stored := s.backupOfClosed(ctx, store, id, request); m != nil {
		return backup.Result{Manifest: m}, s.markIdle(ctx, store, stored)
	}
	d, err := s.open(ctx, id)
	if err != nil {
		return backup.Result{}, err
	}
	return s.round(ctx, store, d, r, request)
}

func (s *Manager) round(ctx context.Context, store *backup.Store, d *db.DB, r BackupRequest, request backup.Request) (backup.Result, error) {
	result, err := store.Update(ctx, unexpired{d, s, r.Database, r.departed}, request)
	if base.IsCorruption(err) { // a round's hold ends with its owner, and the next may then delete what it was to copy
		err = cmp.Or(d.Confirm(ctx, 0), err)
	}
	return result, err
}

// preparedRound is what one state of the system database says of a round.
type preparedRound struct {
	backup.Request
	source system.Database
	state  *system.State
}

// prepareRound is describeBackup, but refuses a dropped database that must not enter the backup.
func (s *Manager) prepareRound(ctx context.Context, store *backup.Store, r BackupRequest) (preparedRound, error) {
	p, err := s.describeBackup(ctx, r)
	if err == nil && p.Dropped {
		err = s.checkNotErased(ctx, store, p.source)
	}
	if err == nil && p.Dropped {
		err = s.checkEnteredInOrder(ctx, store, p.source)
	}
	return p, err
}

func (s *Manager) describeBackup(ctx context.Context, r BackupRequest) (preparedRound, error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return preparedRound{}, err
	}
	source, err := find(state, r.Database, present)
	if err != nil {
		return preparedRound{}, err
	}
	request := backup.Request{
		Description: backup.Description{Name: source.Name, Format: state.ClusterVersion(), Grants: s.Grants(state, source.Name)},
		Retention:   r.Retention, AtLeast: state.Retention(source.ID, s.Retention), AtFirst: system.DefaultRetention,
		Dropped: state.IsDropped(source.ID), Following: r.Following, Grace: backupGrace,
	}
	request.Settings, err = json.Marshal(state.Settings(source.ID))
	return preparedRound{request, source, state}, err
}

// hasAllOf reports whether a backup has every commit of one of its database's manifests.
func hasAllOf(m *backup.Manifest, stored *manifest.Manifest) bool {
	return m.Latest != nil && m.Latest.Number <= stored.Number && m.Latest.Archived == stored.Archived
}

// backupOfClosed returns the manifests of a following backup and of its database, if the backup seems to lack nothing, and nobody has
// the database open. It goes by hints, since the next round makes up for a wrong one.
func (s *Manager) backupOfClosed(ctx context.Context, store *backup.Store, id base.DatabaseID, r backup.Request) (*backup.Manifest, *manifest.Manifest) {
	if !r.Following {
		return nil, nil
	}
	stored, err := manifest.Listed(ctx, s.Env.StoreFor(id), id)
	if err != nil || !stored.Released() {
		return nil, nil
	}
	m, err := store.Recent(ctx, id)
	if err != nil || !hasAllOf(m, stored) || !reflect.DeepEqual(m.Description, r.Description) {
		return nil, nil
	}
	return m, stored
}

// unexpired is a database whose cuts fail once its retention has ended after a drop. It is then emptied, by a commit that must reach no backup.
type unexpired struct {
	*db.DB
	manager  *Manager
	name     string
	departed base.Timestamp
}

func (u unexpired) Cut(ctx context.Context) (backup.Cut, error) {
	cut, err := u.DB.Cut(ctx)
	if err != nil {
		return cut, err
	}
	if err = u.manager.checkNotExpired(ctx, u.ID(), u.name); err != nil {
		cut.Release()
	} else if state := u.manager.System.Last(); keepsHistoryOfNames(state) {
		cut.Naming, cut.Forgotten = namingOf(state, u.ID(), cut.Manifest.Doubts), state.Forgotten
	} else if u.departed != 0 { // without a Naming, and in release 0.3.0, the holder whose periods end last is taken to have the name
		cut.Until = min(cut.Until, max(u.departed, cut.Manifest.Horizon))
	}
	return cut, err
}

// keepsHistoryOfNames reports whether backups have a backup.Naming, and those of a whole cluster the system database.
func keepsHistoryOfNames(state *system.State) bool { return state.Active(version.Release040) }

// namingOf returns the times for which system.State.Holder gives a database, or calls it one of several.
// If the database's own doubts say that it may have got a name sooner than is recorded, it claims those times too.
func namingOf(state *system.State, id base.DatabaseID, doubts []manifest.Doubt) backup.Naming {
	d, _ := state.WithID(id.String())
	naming := backup.Naming{}
	for _, name := range append(state.NamesLostAfter(id, beforeAll), d.Name) {
		var periods backup.Periods
		var from base.Timestamp
		holders := state.Holders(name)
		for i, h := range holders {
			if i+1 < len(holders) && holders[i+1].ID == id {
				h.Doubt = max(h.Doubt, manifest.HowLate(h.Succeeded, doubts))
			}
			after, until := h.Passing()
			if i == len(holders)-1 {
				until = backup.End
			}
			if h.Database == (system.Database{Name: name, ID: id}) {
				periods = append(periods, backup.Period{From: from, Until: until})
			}
			from = max(from, after+1) // none is recorded if a database has only got its own name back
		}
		naming[name] = periods
	}
	return naming
}

// BackupSystem brings up to the present the backup of the names, accounts and settings. It returns a state
// that is no older than that. cluster is for backup.Roster.
func (s *Manager) BackupSystem(ctx context.Context, store *backup.Store, cluster string) (state *system.State, _ error) {
	err := store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
		if state, err = s.System.Refresh(ctx); err == nil && keepsHistoryOfNames(state) {
			state, err = s.copySystem(ctx, store, cluster, state.ClusterVersion())
		}
		if err != nil {
			return err
		}
		roster := s.Roster(state)
		roster.Cluster = cluster
		return store.SetRoster(ctx, roster) // last, since it may say that the system database is there
	})
	return state, err
}

// SampleSystem stands in for a BackupSystem that has met corruption, so that the databases can still be backed up.
// It stores the present names, accounts and settings, unless the last roster is itself corrupt, which a recovery reports.
func (s *Manager) SampleSystem(ctx context.Context, store *backup.Store, cluster string) (*system.State, error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	roster := s.Roster(state)
	roster.Cluster, roster.Stopgap = cluster, keepsHistoryOfNames(state)
	err = store.WhileAnswering(ctx, func(ctx context.Context) error { return store.SetRoster(ctx, roster) })
	if base.IsCorruption(err) {
		return state, nil
	}
	return state, err
}

func (s *Manager) copySystem(ctx context.Context, store *backup.Store, cluster string, format version.Cluster) (*system.State, error) {
	d, err := s.open(ctx, base.SystemDatabase)
	if err == nil {
		err = store.CheckCluster(ctx, cluster)
	}
	if err == nil { // It is small, and must reach as far back as any database does.
		_, err = store.Update(ctx, d, backup.Request{Description: backup.Description{Format: format}, Retention: MaxRetention, AtLeast: MaxRetention, Grace: backupGrace})
	}
	if err != nil {
		return nil, err
	}
	return s.System.Refresh(ctx)
}

// BackupProgress returns that of the round under way, or nil. It fails on a node that cannot open the database.
func (s *Manager) BackupProgress(ctx context.Context, database, url string) (*backup.Progress, error) {
	store, err := s.Env.Stores.At(ctx, url)
	if err != nil {
		return nil, err
	}
	d, err := s.openNamed(ctx, database)
	if err != nil {
		return nil, err
	}
	return store.Progress(d.ID()), nil
}

func (s *Manager) openNamed(ctx context.Context, name string) (*db.DB, error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	found, err := find(state, name, present)
	if err != nil {
		return nil, err
	}
	return s.open(ctx, found.ID)
}
