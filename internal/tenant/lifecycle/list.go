package lifecycle

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Window is the times to which a database can be restored.
type Window struct {
	system.Database
	Dropped          bool
	Corrupt          bool // its newest manifest is, so it can be restored to no time
	Retention        time.Duration
	Earliest, Latest base.Timestamp
}

// Windows lists the databases, dropped ones included, that have or had a name,
// or all if it is empty. It opens none of them.
func (s *Manager) Windows(ctx context.Context, name string) ([]Window, error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	var windows []Window
	for _, d := range state.Databases() {
		windows = append(windows, Window{Database: d, Latest: s.now()})
	}
	dropEnds := make(map[base.DatabaseID]base.Timestamp)
	for _, t := range state.Tombstones() {
		if t.Stage == system.Dropped {
			windows = append(windows, Window{Database: t.Database, Dropped: true, Latest: t.Dropped})
			dropEnds[t.ID] = min(t.Until, s.now())
		}
	}
	windows = slices.DeleteFunc(windows, func(w Window) bool { return name != "" && !w.Is(name) && !state.Had(w.ID, name) })
	if name != "" && len(windows) == 0 {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	slices.SortFunc(windows, func(a, b Window) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Latest, b.Latest)) })

	group, ctx := contain.WithContext(ctx)
	group.SetLimit(32)
	for i := range windows {
		w := &windows[i]
		w.Retention = state.Retention(w.ID, s.Retention)
		group.Go(func() (err error) {
			w.Earliest, err = s.earliest(ctx, w.ID, w.Retention)
			if name == "" && base.IsCorruption(err) { // which must not hide the other databases
				w.Corrupt, w.Earliest, err = true, w.Latest, nil
			}
			if w.Earliest > w.Latest { // a drop's end outlives its beginning
				w.Latest = max(w.Latest, dropEnds[w.ID])
			}
			return err
		})
	}
	err = group.Wait()
	// The GC scheduler may not yet have come to one whose retention has ended.
	return slices.DeleteFunc(windows, func(w Window) bool { return w.Dropped && w.Earliest > w.Latest }), err
}

// earliest is not before the database was made, although a restore to then would give an empty one.
func (s *Manager) earliest(ctx context.Context, id base.DatabaseID, retention time.Duration) (base.Timestamp, error) {
	store := s.Env.StoreFor(id)
	newest, err := manifest.Listed(ctx, store, id)
	if err != nil {
		return 0, err
	}
	earliest := max(newest.Horizon, base.TimestampOf(s.Env.Clock.Wall().Add(-retention)))
	switch first, err := manifest.Read(ctx, store, id, 1); {
	case base.IsCorruption(err): // which varve check names, and which keeps no time from being restored
	case err != nil:
		return 0, err
	case first.Horizon == 0 && first.Archived.Seq == 0: // or else it began with another's history
		earliest = max(earliest, first.Written)
	}
	return earliest, nil
}
