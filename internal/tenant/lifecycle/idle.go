package lifecycle

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A closed database gets no rounds, so the periods of its own backup end when it closes.
// A backup that follows the whole cluster holds the later times too, by way of system.Idle.

// wakeSlack allows for the clock of a database's owner being behind that of the system database's.
const wakeSlack = time.Second

// markIdle is for a database that seems closed, and whose backup has all the commits of a manifest.
func (s *Manager) markIdle(ctx context.Context, store *backup.Store, stored *manifest.Manifest) error {
	id, last, state := stored.DB, stored.Archived.Seq, s.System.Last()
	if idle := state.Idle(id); idle.Proved && idle.Last == last {
		return nil
	} else if !state.Active(version.Release050) || !slices.Contains(state.BackupsOf(id, s.now()), store.Address) {
		return nil
	}
	err := s.System.MarkIdle(ctx, id, last, func() error { return manifest.MarkIdle(ctx, s.Env.StoreFor(id), s.Env.Clock, stored) })
	if errors.Is(err, system.ErrStale) || errors.Is(err, base.ErrFenced) { // it has been opened, or another backup is marking it
		return nil
	}
	return err
}

// idleSource is a database that had no commit after Last, at some time.
type idleSource struct {
	ID   base.DatabaseID
	Last base.Seq
}

// idleSources remembers them for one backup and one time, since a recovery of a cluster asks about each database in turn.
type idleSources struct {
	turn chan struct{} // held to use the other fields

	address   string                // of the store
	at, until base.Timestamp        // until is the end of the system database's backup, when it was read
	byName    map[string]idleSource // and by ID
}

// findIdle returns the database that a name or an ID stood for at the request's time, if that is proved to have been idle then.
func (s *Manager) findIdle(ctx context.Context, store *backup.Store, r RecoveryRequest, look backup.Look) (_ idleSource, ok bool, _ error) {
	known := &s.idleSources
	select {
	case known.turn <- struct{}{}:
		defer func() { <-known.turn }()
	case <-ctx.Done():
		return idleSource{}, false, context.Cause(ctx)
	}
	same := known.address == store.Address && known.at == r.At
	if source, ok := known.byName[r.Database]; ok && same {
		return source, true, nil
	}
	m, err := store.Last(ctx, base.SystemDatabase, look)
	if err != nil || !m.Periods.Hold(r.At) || same && known.until == m.Periods.Until() {
		return idleSource{}, false, err
	}
	// A proof at any later time will do. One just after may have yet to be made, and one at the end may have been withdrawn.
	byName := map[string]idleSource{}
	for _, later := range []base.Timestamp{backup.End, base.TimestampOf(r.At.Time().Add(wakeSlack))} {
		if later == backup.End || m.Periods.Hold(later) {
			state, err := readBackedUpSystem(ctx, store, m, later)
			if err != nil {
				return idleSource{}, false, err
			}
			addIdleSources(byName, state, r.At)
		}
	}
	known.address, known.at, known.until, known.byName = store.Address, r.At, m.Periods.Until(), byName
	source, ok := byName[r.Database]
	return source, ok, nil
}

func readBackedUpSystem(ctx context.Context, store *backup.Store, m *backup.Manifest, at base.Timestamp) (*system.State, error) {
	return readSystem(ctx, store.Backups, func(*cache.Cache) (db.Recovery, error) {
		edition, err := store.Edition(ctx, m, at)
		return db.Recovery{From: edition, At: at}, err
	})
}

func addIdleSources(byName map[string]idleSource, state *system.State, at base.Timestamp) {
	for _, d := range state.Databases() {
		idle := state.Idle(d.ID)
		if !idle.Proved {
			continue
		}
		byName[d.ID.String()] = idleSource{d.ID, idle.Last}
		if holder, err := find(state, d.Name, at); err == nil && holder.ID == d.ID && checkFound(state, d.Name, at) == nil {
			byName[d.Name] = idleSource{d.ID, idle.Last}
		}
	}
}

// extend returns a manifest of the source's backup, whose periods reach a time if they end earlier and it has every commit.
func (source idleSource) extend(m *backup.Manifest, to base.Timestamp) *backup.Manifest {
	if m.Latest == nil || m.Latest.DB != source.ID || m.Latest.Archived.Seq != source.Last || m.Periods.Until() >= to {
		return m
	}
	return m.ExtendedTo(to)
}

// findBackup is backup.Store.Find, for the times after a database has closed too. The idleSource is zero unless it was needed.
func (s *Manager) findBackup(ctx context.Context, store *backup.Store, r RecoveryRequest, look backup.Look) (backup.Found, idleSource, error) {
	found, refusal := store.Find(ctx, r.Database, r.At, look)
	if !errors.Is(refusal, backup.ErrOutside) {
		return found, idleSource{}, refusal
	}
	source, ok, err := s.findIdle(ctx, store, r, look)
	if ok {
		found.Manifest, err = store.Last(ctx, source.ID, look)
	}
	if err != nil {
		return found, source, err
	} else if !ok || !source.extend(found.Manifest, r.At).Periods.Hold(r.At) {
		return found, source, refusal
	}
	return found, source, nil
}
