package system_test

import (
	"context"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Both of a node's clocks stop for longer than any change waits for its cache.
func TestAMachineThatWasFrozenUsesNoOutdatedName(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, other *system.Cache) {
		right := clock.Runtime()
		machine := clock.NewFaulty(right)
		checked := clock.NewChecked(machine)
		defer checked.Convene(&clock.Witness{Read: func(context.Context) (clock.Told, error) { return clock.Told{At: right.Now()}, nil }})()
		cache := system.NewCache(store, checked)
		defer cache.Close()
		hasName := func() bool {
			if err := cache.AwaitWitness(t.Context(), cache.Witnesses().Arrival()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
			state, err := cache.Get(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			_, found := state.Find("a")
			return found
		}
		hasName()
		const frozen = 2 * system.MaxAge
		machine.Set(0, -1)
		if err := other.Update(t.Context(), func(*system.State) (system.Change, error) { return link("a"), nil }); err != nil {
			t.Fatal(err)
		}
		time.Sleep(frozen)
		machine.Set(-frozen, 0)
		if !hasName() {
			t.Errorf("it lacks a change that is %v old", frozen)
		}
	})
}
