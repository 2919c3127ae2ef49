package system_test

import (
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
)

// current names a reader of this build. A name with no tag is one of release 0.1.0.
func current(name string) system.Reader { return system.Reader(name + version.Supported.Tag()) }

func TestANewStoreStartsFinalised(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		cache, _ := s.start(current("a-1"))
		var gate version.Gate
		cache.Drive(&gate)
		update(t, cache, link("d"))
		if got := cache.Last().ClusterVersion(); got != version.Latest || gate.Current() != got {
			t.Errorf("the store is at cluster version %d, and the gate at %d", got, gate.Current())
		}
	})
}

func TestFinalisingWaitsForOlderNodesAndThenRefusesThem(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		previous := system.Reader("a-1" + version.Range{Oldest: version.Oldest, Latest: version.OldestServed}.Tag())
		older, _ := s.start(previous)
		update(t, older, link("d"))
		cache, store := s.start(current("b-2")) // the older node may only be paused
		finalise := system.Change{Finalise: version.Latest}
		if err := cache.Apply(t.Context(), finalise); !errors.Is(err, version.ErrOlderNode) {
			t.Fatalf("with an older node on the list: %v", err)
		}
		if got := cache.Last().ClusterVersion(); got != version.OldestServed {
			t.Fatalf("the store is at cluster version %d", got)
		}

		time.Sleep(system.MaxAge * 12 / 10)
		update(t, cache, finalise)
		update(t, cache, system.Change{Finalise: version.Initial})
		if got := cache.Last().ClusterVersion(); got != version.Latest {
			t.Errorf("the store is at cluster version %d", got)
		}
		if _, err := store.Invalidator.Read(t.Context(), previous, system.Position{}); !errors.Is(err, version.ErrIncompatible) {
			t.Errorf("the older node came back, and got %v", err)
		}
		if took := update(t, cache, revoke()); took > time.Second {
			t.Errorf("a change waited %v for the node that was refused", took)
		}
		if err := cache.Apply(t.Context(), system.Change{Finalise: version.Latest + 1}); !errors.Is(err, version.ErrIncompatible) {
			t.Errorf("finalising a version that this build lacks: %v", err)
		}
	})
}

// A node that is to migrate a store is refused as a reader first, and it has the port of the one that was killed.
func TestAnOlderNodeWhoseSuccessorWasRefusedHoldsUpNoFinalisation(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		older, _ := s.start(system.Reader("a-1" + version.Range{Oldest: version.Oldest, Latest: version.OldestServed}.Tag()))
		update(t, older, link("d"))
		cache, store := s.start(current("b-2"))
		successor := system.Reader("a-3" + version.Range{Oldest: version.Latest, Latest: version.Latest}.Tag())
		if _, err := store.Invalidator.Read(t.Context(), successor, system.Position{}); !errors.Is(err, version.ErrIncompatible) {
			t.Fatalf("the successor got %v", err)
		}
		update(t, cache, system.Change{Finalise: version.Latest})
	})
}
