package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A database that loses its name between two rounds has commits that no round of that name would copy.
// So each run of a backup ends by giving such databases a last round.

// Departure is a database that has lost a name, and a time after its last commit under that name.
type Departure struct {
	system.Database
	Until base.Timestamp
}

// Departures lists the databases that have lost a name since it was first backed up to a store, or with ""
// those that have been dropped since the cluster was. It leaves out those whose retention has ended.
func (s *Manager) Departures(ctx context.Context, store *backup.Store, name string) (departures []Departure, _ error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if name == "" {
		for _, t := range state.Tombstones() {
			departures = append(departures, Departure{t.Database, max(t.Dropped, t.Until)})
		}
	}
	holder, _ := state.Find(name)
	for _, f := range state.Holders(name) {
		if f.Name == name && holder.Name == name && f.ID != holder.ID {
			departures = append(departures, Departure{f.Database, max(f.Until, f.Succeeded)})
		}
	}
	departures = slices.DeleteFunc(departures, func(d Departure) bool {
		_, kept := state.WithID(d.ID.String())
		return !kept
	})
	if len(departures) == 0 {
		return nil, nil
	}
	err = store.WhileAnswering(ctx, func(ctx context.Context) error {
		began, err := store.Began(ctx, name)
		departures = slices.DeleteFunc(departures, func(d Departure) bool { return d.Until < began })
		return err
	})
	return departures, err
}

// LastRound backs up a database that has lost a name, unless its backup reaches that far, or has been erased by hand.
// If no try could succeed, it returns the reason and no error: a database that was dropped for being broken must not fail every run.
func (s *Manager) LastRound(ctx context.Context, r BackupRequest, until base.Timestamp) (obstacle string, _ error) {
	switch err := s.lastRound(ctx, r, until); {
	case errors.Is(err, errErased):
		return "", nil
	case base.IsCorruption(err), errors.Is(err, db.ErrRecovering), errors.Is(err, version.ErrNotFinalised):
		return err.Error(), nil
	default:
		return "", err
	}
}

func (s *Manager) lastRound(ctx context.Context, r BackupRequest, until base.Timestamp) error {
	store, err := s.Env.Stores.At(ctx, r.URL)
	if err != nil {
		return err
	}
	described, err := s.describeBackup(ctx, r)
	if err != nil {
		return err
	}
	source := described.source
	m, err := store.Recent(ctx, source.ID)
	if err != nil || m.Periods.Until() >= until && !s.mayOverclaim(ctx, m, until) {
		return err
	} else if m.Latest == nil && !keepsHistoryOfNames(s.System.Last()) {
		return nil // see checkEnteredInOrder
	}
	stored, err := manifest.Newest(ctx, s.Env.StoreFor(source.ID), source.ID)
	if err != nil || stored.Origin != nil { // without which it may not even open
		return cmp.Or(err, db.ErrRecovering)
	}
	r.departed = until
	_, err = s.Backup(ctx, r)
	return err
}

// mayOverclaim reports whether a backup that claims to reach a time may yet lack an earlier commit. If no store vouches
// for the clock, the last round's may have been ahead, so only the commits can tell.
func (s *Manager) mayOverclaim(ctx context.Context, m *backup.Manifest, until base.Timestamp) bool {
	copied, state := m.Latest.Archived, s.System.Last()
	if vouched, _ := s.Env.CheckClock(); vouched || copied.Time >= until {
		return false
	} else if !keepsHistoryOfNames(state) && !state.IsDropped(m.Latest.DB) {
		return false // its later commits, under another name, would pass for the return of this one
	} else if opened := s.Host.Opened(m.Latest.DB); opened != nil {
		return opened.DB().Last().Seq > copied.Seq
	}
	stored, err := manifest.Newest(ctx, s.Env.StoreFor(m.Latest.DB), m.Latest.DB)
	return err != nil || !stored.Released() || stored.Archived.Seq > copied.Seq
}

// checkEnteredInOrder refuses to enter a dropped database under a name that has passed to another. With no
// backup.Naming, whichever is entered last is taken for the name's last holder.
func (s *Manager) checkEnteredInOrder(ctx context.Context, store *backup.Store, d system.Database) error {
	state := s.System.Last()
	holders := state.Holders(d.Name)
	if keepsHistoryOfNames(state) || len(holders) == 0 || holders[len(holders)-1].ID == d.ID {
		return nil
	}
	m, err := store.Recent(ctx, d.ID)
	if err != nil || m.Name == d.Name {
		return err
	}
	if m.Latest == nil { // it may have a store to itself
		var rival bool
		err = store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
			rival, err = store.HasRivalSince(ctx, backup.Entry(d), beforeAll)
			return err
		})
		if !rival {
			return err
		}
	}
	return state.ClusterVersion().Require(version.Release040, "A backup of a database whose name has passed to another")
}

var errErased = fmt.Errorf("%w: it has been dropped, and erased from this backup", ErrNotFound)

// checkNotErased refuses a dropped database whose backup was begun and is gone, unless its pin shows that the first round was cut short.
func (s *Manager) checkNotErased(ctx context.Context, store *backup.Store, d system.Database) error {
	gone := false
	err := store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
		for _, name := range append(s.System.Last().NamesLostAfter(d.ID, beforeAll), d.Name) {
			if err == nil && !gone {
				gone, err = store.HasOnlyEntered(ctx, name, d.ID)
			}
		}
		return err
	})
	if !gone {
		return err
	}
	m, err := manifest.Newest(ctx, s.Env.StoreFor(d.ID), d.ID)
	if err != nil || slices.ContainsFunc(m.Backups, func(p manifest.BackupPin) bool { return p.For == store.Address && p.Since == 0 }) {
		return err
	}
	return errErased
}

// awaitsLastRound reports whether a backup lacks some commits of a dropped database, and has pinned them.
func (s *Manager) awaitsLastRound(ctx context.Context, t system.Tombstone) bool {
	m, err := manifest.Listed(ctx, s.Env.StoreFor(t.ID), t.ID)
	if err != nil {
		return !base.IsCorruption(err)
	}
	last := max(t.Dropped, t.Until)
	if m.Released() { // so every commit is archived
		last = min(last, m.Archived.Time)
	}
	return m.HeldBack(last, s.now()) < last
}
