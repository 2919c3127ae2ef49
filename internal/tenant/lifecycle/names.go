package lifecycle

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// present stands for now where a time may be given.
const present = base.Timestamp(math.MaxInt64)

// beforeAll is earlier even than the last commit of a database that has none.
const beforeAll = base.Timestamp(-1)

// find returns the database that a name, or an ID, stood for at a time.
func find(state *system.State, name string, at base.Timestamp) (system.Database, error) {
	if d, ok := state.WithID(name); ok {
		return d, nil
	}
	var holder system.Database
	if at != present {
		var err error
		if holder, err = state.Holder(name, at); err != nil {
			return holder, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if holder == (system.Database{}) {
		if d, ok := state.Find(name); ok {
			return d, nil
		}
		twin, _ := state.Lookup(name)
		return holder, cmp.Or(system.CheckSpelling(name, twin.Name), fmt.Errorf("%w: %q", ErrNotFound, name))
	}
	if err := system.CheckSpelling(name, holder.Name); err != nil {
		return holder, err
	}
	if d, ok := state.WithID(holder.ID.String()); ok {
		return d, nil
	}
	return holder, fmt.Errorf("%w: the retention has ended of the one that was called %q at %v", ErrNotFound, name, at)
}

// checkNextHolder refuses what find has returned for a name, if the name may already have passed on. The handover was dated
// by the clock of the next holder's owner, and its record lacks any doubt that arose later, or before varve upgrade.
// If it was dated too early instead, find has returned the next holder, whose own doubts refuse the time.
func checkNextHolder(ctx context.Context, store *objstore.Client, state *system.State, name string, at base.Timestamp) error {
	holders := state.Holders(name)
	i := slices.IndexFunc(holders, func(h system.Former) bool { return h.Succeeded >= at })
	if i < 0 || i+1 == len(holders) {
		return nil
	}
	old, next := holders[i], holders[i+1]
	doubts, err := db.StoredDoubts(ctx, store, next.ID)
	if err != nil {
		return fmt.Errorf("checking when %q passed to database %v, which a database's ID would spare: %w", name, next.ID, err)
	}
	old.Doubt = manifest.HowLate(old.Succeeded, doubts)
	if after, _ := old.Passing(); at > after {
		return fmt.Errorf("%w: %w", ErrInvalid, &system.AmbiguousError{At: at, Old: []system.Database{old.Database}, New: next.Database})
	}
	return nil
}

// checkFound refuses what find has returned for a name, if the records that it went by may be incomplete.
func checkFound(state *system.State, name string, at base.Timestamp) error {
	if _, isID := state.WithID(name); isID {
		return nil
	}
	if err := state.CheckRemembered(name, at); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func (s *Manager) checkFree(state *system.State, name string) error {
	if err := s.System.CheckName(state, name); err != nil {
		return err
	}
	if state.Taken(name) {
		return fmt.Errorf("%w: %q", ErrExists, name)
	}
	return nil
}

// Undrop brings back, with all its history, the last database that was dropped
// under a name. It gets the name as, or if that is empty the one that it had.
func (s *Manager) Undrop(ctx context.Context, name, as string) (back system.Database, _ error) {
	err := s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		last, ok := state.LastDropped(name)
		if !ok {
			return system.Change{}, fmt.Errorf("%w: %q has not been dropped, or its retention has ended", ErrNotFound, name)
		}
		back = system.Database{Name: cmp.Or(as, last.Name), ID: last.ID}
		return system.Change{Exhume: []system.Tombstone{last}, Link: []system.Database{back}}, s.checkFree(state, back.Name)
	})
	return back, err
}

// Rename gives a database another name. If replace is set, a database that has
// that name is dropped in the same step, so the name never stands for nothing.
// Unless id is empty, the database must have that ID as well as the name from.
func (s *Manager) Rename(ctx context.Context, from, id, to string, replace bool) error {
	return s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		d, ok := state.Lookup(from)
		if !ok {
			return system.Change{}, fmt.Errorf("%w: %q", ErrNotFound, from)
		} else if id != "" && id != d.ID.String() {
			return system.Change{}, fmt.Errorf("%w: %q with the ID %s", ErrNotFound, from, id)
		} else if err := system.CheckSpelling(from, d.Name); err != nil {
			return system.Change{}, err
		}
		change := system.Change{Unlink: []system.Database{d}, Link: []system.Database{{Name: to, ID: d.ID}}}
		if old, named := state.Lookup(to); old != d {
			if !named || !replace || old.Name != to {
				return change, s.checkFree(state, to)
			}
			change.Expect, change.Configure = s.inheritRetention(state, old.ID, d.ID, system.FinalName(from) != from)
			change.Unlink, change.Bury = append(change.Unlink, old), []system.Tombstone{system.Dropping(old, s.Env.Clock.Wall())}
		}
		return change, nil
	})
}

// inheritRetention gives a database the retention of the one that it replaces, if that is longer. It inherits
// a shorter one only if it has none of its own and has just been imported, and so has no history to lose.
func (s *Manager) inheritRetention(state *system.State, old, heir base.DatabaseID, imported bool) (expect, configure map[base.DatabaseID]system.Settings) {
	settings := state.Settings(heir)
	if imported && settings.Retention == 0 || state.Retention(old, s.Retention) > state.Retention(heir, s.Retention) {
		settings.Retention = state.Settings(old).Retention
	}
	return map[base.DatabaseID]system.Settings{old: state.Settings(old), heir: state.Settings(heir)}, map[base.DatabaseID]system.Settings{heir: settings}
}

// collectSystem collects the system database, which keeps its history for as long as any other does.
// It forgets who had a name once no database can be restored to that time.
func (s *Manager) collectSystem(ctx context.Context, w *target, p gc.Policy) (gc.Report, error) {
	p.Retention = max(p.Retention, s.longestRetention(s.System.Last()))
	r, err := s.collect(ctx, w, p)
	state := s.System.Last()
	outlived := func(now base.Timestamp) []system.Former {
		horizon := base.TimestampOf(now.Time().Add(-s.longestRetention(state) - 2*clock.MaxUnexplained))
		for _, t := range state.Tombstones() {
			if t.Stage == system.Dropped { // perhaps beyond its retention: see awaitsLastRound
				horizon = min(horizon, t.Dropped)
			}
		}
		return slices.DeleteFunc(state.Formers(), func(f system.Former) bool {
			_, until := f.Passing()
			return until >= horizon
		})
	}
	if err != nil || len(outlived(s.now())) == 0 {
		return r, err
	}
	now, err := w.collector.Now(ctx, p) // and not the local clock, which may be wrong
	now = min(now, p.Known)             // a retention may have been raised since
	if forget := outlived(now); err == nil && len(forget) > 0 {
		change := system.Change{Forget: forget}
		for _, f := range forget {
			_, until := f.Passing()
			change.Forgotten = max(change.Forgotten, until)
		}
		err = s.System.Apply(ctx, change)
	}
	return r, err
}

func (s *Manager) longestRetention(state *system.State) time.Duration {
	longest := state.ClusterRetention(s.Retention)
	for _, settings := range state.AllSettings() {
		longest = max(longest, settings.Retention)
	}
	return longest
}
