package tenant

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

func TestAWarrantHoldsUnlessItsCopyHadLapsedAndChanged(t *testing.T) {
	const byPeer, byStore = 0, time.Second // the resolutions of those witnesses
	for name, c := range map[string]struct {
		witness, frozen time.Duration
		changed, holds  bool
	}{
		"a change":                             {byStore, 0, true, true},
		"a change and a short freeze":          {byStore, system.MaxAge / 2, true, true},
		"a long freeze":                        {byStore, system.MaxAge, false, true},
		"a change and a long freeze":           {byStore, system.MaxAge, true, false},
		"a change that a peer has timed":       {byPeer, 0, true, true},
		"a short freeze that a peer has shown": {byPeer, system.MaxAge / 2, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			must := func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			}
			checked, missed := clock.NewChecked(clock.Runtime()), new(atomic.Int64)
			defer checked.Convene(&clock.Witness{Read: func(context.Context) (clock.Told, error) {
				return clock.Told{At: checked.Now().Add(time.Duration(missed.Load())), Resolution: c.witness}, nil
			}})()
			local := system.Local{Opener: systemHost{txn.NewManager(dbtest.Open(t))}}
			cache, other := system.NewCache(local, checked), system.NewCache(local, clock.Runtime())
			defer cache.Close()
			defer other.Close()
			catalog, panel := NewCatalog(local.Opener.(Host), cache, account.NewTables()), cache.Witnesses()
			must(panel.Check(t.Context()))
			time.Sleep(time.Millisecond)
			must(catalog.Sync(t.Context()))
			time.Sleep(time.Second)

			if c.changed {
				must(other.Apply(t.Context(), system.Change{Link: []system.Database{{Name: "new", ID: base.NewDatabaseID()}}}))
			}
			missed.Store(int64(c.frozen))
			warrant, err := catalog.SyncWithWarrant(t.Context())
			must(err)
			question := panel.Arrival()
			must(panel.Await(t.Context(), question))
			if holds, err := warrant.Holds(t.Context(), question); holds != c.holds || err != nil {
				t.Errorf("after %s, it gave %v, %v", name, holds, err)
			}
		})
	}
}
