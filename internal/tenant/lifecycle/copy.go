package lifecycle

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// abandonLimit bounds the clean-up after a copy has failed. After that it is left to the GC scheduler.
const abandonLimit = 5 * time.Second

// Copy is a database that was restored or branched.
type Copy struct {
	system.Database
	Last base.Commit // the last of the source's commits that it has
}

// Progress is how far a restore has got.
type Progress struct{ Done, Total uint64 }

// Restore makes a new database of exactly the transactions that another had
// committed at or before a time. The other may have been dropped.
func (s *Manager) Restore(ctx context.Context, source string, at base.Timestamp, as string) (Copy, error) {
	defer s.restores.Delete(system.Fold(as))
	began := time.Now()
	return s.copy(ctx, source, at, as, func(ctx context.Context, d *db.DB, id base.DatabaseID, retention time.Duration) (base.Commit, error) {
		return d.Restore(ctx, id, at, retention, func(done, total uint64) {
			s.restores.Store(system.Fold(as), restoring{Progress{done, total}, d.ID(), as, began})
		})
	})
}

// restoring is a restore that is under way.
type restoring struct {
	Progress
	source base.DatabaseID
	as     string
	began  time.Time
}

// Restores lists those that this node is making, each under its source.
func (s *Manager) Restores() (jobs []activity.Job) {
	for _, stored := range s.restores.Range {
		r := stored.(restoring)
		jobs = append(jobs, activity.Job{
			DB: r.source, Kind: "restore", Object: r.as, Phase: "replaying", Done: int64(r.Done), Total: int64(r.Total), Unit: "commits", Started: r.began,
		})
	}
	return jobs
}

// Progress reports on a call of Restore with the same arguments, if one is running.
// Like that, it fails on a node that cannot open the source.
func (s *Manager) Progress(ctx context.Context, source string, at base.Timestamp, as string) (p Progress, running bool, _ error) {
	state, err := s.System.Get(ctx)
	if err != nil {
		return p, false, err
	}
	from, err := find(state, source, at)
	if err == nil {
		_, err = s.open(ctx, from.ID)
	}
	stored, _ := s.restores.Load(system.Fold(as))
	r, running := stored.(restoring)
	return r.Progress, running, err
}

// Branch makes a new database of all that another has committed.
func (s *Manager) Branch(ctx context.Context, source, as string) (Copy, error) {
	return s.copy(ctx, source, present, as, func(ctx context.Context, d *db.DB, id base.DatabaseID, _ time.Duration) (base.Commit, error) {
		return d.Branch(ctx, id)
	})
}

type fill func(ctx context.Context, source *db.DB, id base.DatabaseID, retention time.Duration) (base.Commit, error)

func (s *Manager) copy(ctx context.Context, source string, at base.Timestamp, as string, fill fill) (Copy, error) {
	began := s.now()
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return Copy{}, err
	}
	from, err := find(state, source, at)
	if err = cmp.Or(err, s.checkFree(state, as)); err != nil {
		return Copy{}, err
	}
	d, release, err := s.hold(ctx, from.ID)
	if err != nil {
		return Copy{}, err
	}
	defer release()
	retention := state.Retention(from.ID, s.Retention)
	if at != present {
		if err := cmp.Or(d.CheckWindow(at, retention), checkFound(state, source, at), checkNextHolder(ctx, s.Env.Store, state, source, at)); err != nil {
			return Copy{}, err
		}
	}

	made := system.Database{Name: as, ID: base.NewDatabaseID()}
	return s.create(ctx, made, settingsOfCopy(state.Settings(from.ID)), func() (last base.Commit, err error) {
		err = txn.WhileStoreAnswers(ctx, d, system.GivenStoreTimeout(ctx), func(ctx context.Context) (err error) {
			last, err = fill(ctx, d, made.ID, retention)
			return err
		})
		err = cmp.Or(ctx.Err(), err) // an interruption is no reason to retry
		if err == nil && at > began {
			err = s.checkNotExpired(ctx, from.ID, source)
		}
		return last, err
	})
}

// settingsOfCopy returns its source's, but a copy is made to be written, and has no readers yet.
func settingsOfCopy(settings system.Settings) system.Settings {
	settings.ReadOnly, settings.Replicas = false, 0
	return settings
}

// create enters a copy in the system database, has write store it, and then gives it its name.
func (s *Manager) create(ctx context.Context, as system.Database, settings system.Settings, write func() (base.Commit, error)) (Copy, error) {
	made := Copy{Database: as}
	unfinished := system.Tombstone{Database: made.Database, Dropped: s.now(), Stage: system.Unfinished}
	err := s.System.Apply(ctx, system.Change{
		Bury: []system.Tombstone{unfinished}, Configure: map[base.DatabaseID]system.Settings{made.ID: settings},
	})
	if err == nil {
		made.Last, err = write()
	}
	if err == nil {
		err = s.finish(ctx, unfinished)
	}
	if err != nil {
		s.abandon(ctx, unfinished)
		return Copy{}, err
	}
	return made, nil
}

// checkNotExpired is for a copy of a moment that came after its source was looked up. A dropped
// source is emptied when it expires, which it may have done before that moment.
func (s *Manager) checkNotExpired(ctx context.Context, id base.DatabaseID, name string) error {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return err
	}
	if _, ok := state.WithID(id.String()); !ok {
		return fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	return nil
}

// finish gives a copy its name, which is when anybody can first see it.
func (s *Manager) finish(ctx context.Context, unfinished system.Tombstone) error {
	return s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		if t, _ := state.Tombstone(unfinished.ID); t != unfinished {
			return system.Change{}, fmt.Errorf("the copy was given up for lost after %v", unfinishedLimit)
		}
		return system.Change{Exhume: []system.Tombstone{unfinished}, Link: []system.Database{unfinished.Database}},
			s.checkFree(state, unfinished.Name)
	})
}

// abandon has the GC scheduler remove a copy that has failed, unless it got its name
// after all. The GC scheduler may have given it up already, and we may have written to
// it since, so its tombstone is renewed in any case.
func (s *Manager) abandon(ctx context.Context, t system.Tombstone) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonLimit)
	defer cancel()
	t.Dropped, t.Stage = s.now(), system.Expired
	err := s.System.Update(ctx, func(state *system.State) (change system.Change, _ error) {
		if _, finished := state.WithID(t.ID.String()); !finished {
			if old, buried := state.Tombstone(t.ID); buried {
				change.Exhume = []system.Tombstone{old}
			}
			change.Bury = []system.Tombstone{t}
		}
		return change, nil
	})
	if err != nil {
		s.Env.Logger.Warn("a failed copy is left to time out", "db", t.ID, "err", err)
	}
}
