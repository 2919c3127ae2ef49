package system_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Both of a node's clocks stop for longer than any change waits for its cache. Nothing tells it of that after the thaw.
func TestKnownBugAMachineThatWasFrozenUsesNoOutdatedName(t *testing.T) {
	// Shows as: it lacks a change
	run(t, func(t *testing.T, store *flaky, other *system.Cache) {
		machine := clock.NewFaulty(clock.Runtime())
		checked := clock.NewChecked(machine)
		checked.Observe(time.Now(), checked.Now())
		cache := system.NewCache(store, checked)
		defer cache.Close()
		if _, err := cache.Get(t.Context()); err != nil {
			t.Fatal(err)
		}
		const frozen = 2 * system.MaxAge
		machine.Set(0, -1)
		if err := other.Update(t.Context(), func(*system.State) (system.Change, error) { return link("a"), nil }); err != nil {
			t.Fatal(err)
		}
		time.Sleep(frozen)
		machine.Set(-frozen, 0)

		state, err := cache.Get(t.Context())
		if err != nil {
			return
		}
		if _, found := state.Find("a"); !found {
			t.Errorf("it lacks a change that is %v old", frozen)
		}
	})
}
