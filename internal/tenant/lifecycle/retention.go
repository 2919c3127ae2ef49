package lifecycle

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/tenant/system"
)

// The default retention is stored, because history that one node has expired is gone for
// good: were it a flag of each node, one mistyped flag would be enough to lose it.

// SetClusterRetention sets the retention of the databases that have none of their own.
func (s *Manager) SetClusterRetention(ctx context.Context, retention time.Duration) error {
	if err := CheckRetention(retention); err != nil {
		return err
	}
	defer s.gcScheduler.wake()
	return s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		change := retaining(state, retention)
		for _, t := range state.Tombstones() {
			if t.Stage == system.Dropped {
				touch(&change, t)
			}
		}
		return change, nil
	})
}

// RecordRetention stores this node's Retention as the default, if the store has
// none. It returns the default that is in force.
func (s *Manager) RecordRetention(ctx context.Context) (time.Duration, error) {
	defer s.gcScheduler.wake() // until now it has paced itself by the flag
	errNothingToDo := errors.New("nothing to record")
	err := s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		if state.Cluster.Retention != 0 {
			return system.Change{}, errNothingToDo
		}
		return retaining(state, s.Retention), nil
	})
	if errors.Is(err, errNothingToDo) {
		err = nil
	}
	return s.System.Last().ClusterRetention(s.Retention), err
}

func retaining(state *system.State, retention time.Duration) system.Change {
	settings := state.Cluster
	settings.Retention = retention
	return system.Change{Cluster: &system.ClusterChange{Old: state.Cluster, New: settings}}
}

// touch rewrites a tombstone, so that a GC scheduler that is about to expire it under the old retention fails its compare-and-swap.
func touch(change *system.Change, t system.Tombstone) {
	change.Exhume = append(change.Exhume, t)
	t.Dropped++
	change.Bury = append(change.Bury, t)
}
