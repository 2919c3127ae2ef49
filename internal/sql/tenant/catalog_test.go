package tenant

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// systemHost has only the system database, and pretends to create others.
type systemHost struct{ manager *txn.Manager }

func (h systemHost) Open(context.Context, base.DatabaseID) (*txn.Manager, error) {
	return h.manager, nil
}
func (systemHost) Create(context.Context, base.DatabaseID) error { return nil }
func (systemHost) Held() []base.DatabaseID                       { return nil }
func (systemHost) Release(base.DatabaseID)                       {}

func TestOneNameLeavesABoundedNumberOfTombstones(t *testing.T) {
	host := systemHost{txn.NewManager(dbtest.Open(t))}
	cache := system.NewCache(system.Local{Opener: host}, clock.Runtime())
	defer cache.Close()
	c := NewCatalog(host, cache, account.NewTables())
	var drops system.Change
	for range maxDroppedOfAName {
		drops.Bury = append(drops.Bury, system.Tombstone{Database: system.Database{Name: "shop", ID: base.NewDatabaseID()}})
	}
	if err := cache.Apply(t.Context(), drops); err != nil {
		t.Fatal(err)
	}
	if err := c.Create(t.Context(), "Shop"); !sqlerr.OutOfResources.Is(err) {
		t.Errorf("one more of that name gave %v", err)
	}
	if err := c.Create(t.Context(), "other"); err != nil {
		t.Error(err)
	}
}

func TestALoneNodesStreamsAskTheStoreOnlyForRelayedPieces(t *testing.T) {
	checked := clock.NewChecked(clock.Runtime())
	var questions atomic.Int64
	defer checked.Convene(&clock.Witness{Read: func(context.Context) (clock.Told, error) {
		questions.Add(1)
		return clock.Told{At: checked.Now()}, nil
	}})()
	host := systemHost{txn.NewManager(dbtest.Open(t))}
	cache := system.NewCache(system.Local{Opener: host}, checked)
	defer cache.Close()
	c := NewCatalog(host, cache, account.NewTables())
	for i, want := range []int64{1, 11} {
		relayed := i == 1
		for range 10 {
			if err := c.SyncForStream(t.Context(), relayed); err != nil {
				t.Fatal(err)
			}
		}
		if got := questions.Load(); got != want {
			t.Errorf("with relayed %v, it has asked %d times, not %d", relayed, got, want)
		}
	}
}
