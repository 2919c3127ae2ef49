package system_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

func contents(s *system.State) []any {
	all := []any{s.Version, s.Cluster, s.Globals, s.Databases(), s.Tombstones(), s.Formers(), s.AllSettings(), maps.Collect(s.Accounts.Scan(kv.Span{}))}
	for _, f := range s.Formers() {
		d, _ := s.Named(f.ID)
		all = append(all, d, s.DroppedAs(f.Name), s.NamesLostAfter(f.ID, 0))
	}
	return all
}

// randomChange writes large rows among others, so that a few changes fill several pages.
func randomChange(random *rand.Rand, s *system.State) (c system.Change) {
	name, other := fmt.Sprint("d", random.IntN(6)), fmt.Sprint("d", random.IntN(6))
	switch d, named := s.Lookup(name); {
	case !named:
		c = link(name)
	case !s.Taken(other):
		c.Unlink, c.Link = []system.Database{d}, []system.Database{{Name: other, ID: d.ID}}
		c.Globals = system.GlobalsChange{name: nil, other: &name}
	case random.IntN(2) == 0:
		c.Unlink, c.Bury = []system.Database{d}, []system.Tombstone{system.Dropping(d, time.Now())}
		c.Cluster = &system.ClusterChange{Old: s.Cluster, New: system.ClusterSettings{ReadOnly: !s.Cluster.ReadOnly}}
	default:
		c.Configure = map[base.DatabaseID]system.Settings{d.ID: {HotRows: []system.StoredLevel{"", "on"}[random.IntN(2)]}}
	}
	c.AccountRows = []system.Row{{Key: []byte{byte(random.IntN(16))}, Value: bytes.Repeat([]byte{byte(s.Version)}, 400<<10), Deleted: random.IntN(4) == 0}}
	return c
}

func TestANodeThatReadsDuringChangesGetsExactlyOneVersion(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, cache *system.Cache) {
		random := rand.New(rand.NewPCG(1, 2))
		change := func(count int) {
			for range count {
				if err := cache.Update(t.Context(), func(s *system.State) (system.Change, error) { return randomChange(random, s), nil }); err != nil {
					t.Fatal(err)
				}
			}
		}
		var follower system.Follower
		var copyPages, deltaPages int
		for round := range 8 {
			change(1 + 15*(round%2))
			if round%4 == 3 { // which leaves a gap in the log
				update(t, cache, system.Change{Accounts: &system.Accounts{Version: cache.Last().Accounts.Version + 1}})
				change(round / 4)
			}
			got, err := follower.Advance(t.Context(), func(ctx context.Context, at system.Position) (*system.Delta, error) {
				delta, err := store.Read(ctx, at)
				if delta != nil && delta.Next != nil {
					change(3)
					if delta.Next.From != nil {
						copyPages++
					} else if at.From == nil {
						deltaPages++
					}
				}
				return delta, err
			})
			want, wantErr := new(system.Follower).Advance(t.Context(), store.Read)
			if err != nil || wantErr != nil || !reflect.DeepEqual(contents(got), contents(want)) {
				t.Fatalf("in round %d, the state differs from one that is read afresh: %v, %v", round, err, wantErr)
			}
		}
		if copyPages == 0 || deltaPages == 0 {
			t.Errorf("only %d pages of copies and %d of deltas were followed by changes", copyPages, deltaPages)
		}
	})
}

func TestWhatEachCommitLooksUpAllocatesNothing(t *testing.T) {
	run(t, func(t *testing.T, _ *flaky, cache *system.Cache) {
		update(t, cache, link("shop"))
		state := cache.Last()
		synctest.Wait()
		if allocations := testing.AllocsPerRun(1000, func() {
			d, _ := state.Lookup("shop")
			state.Settings(d.ID)
		}); allocations > 0 {
			t.Errorf("%v allocations", allocations)
		}
	})
}

// distant is an Audience whose one reader gets each notice at once, and whose answer takes a second.
type distant struct {
	cache *system.Cache
	told  atomic.Int64
}

func (d *distant) Expects(system.Reader) bool { return true }

func (d *distant) Tell(ctx context.Context, _ system.Reader) bool {
	d.told.Add(1)
	d.cache.CatchUp(ctx)
	return clock.Sleep(ctx, time.Second) == nil
}

func TestChangesShareNoticesButNoneThatWasSentBeforeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := system.NewAlone(opener{txn.NewManager(dbtest.Open(t))}, clock.Runtime(), "a-1")
		node := &distant{cache: system.NewCache(store, clock.Runtime())}
		defer node.cache.Close()
		store.Audience = node
		node.cache.Get(t.Context())
		var changes sync.WaitGroup
		for i := range 100 {
			time.Sleep(30 * time.Millisecond)
			changes.Go(func() {
				change := link(fmt.Sprint("d", i))
				change.Await = true
				if err := store.Apply(t.Context(), change); err != nil || !node.cache.Last().Taken(change.Link[0].Name) {
					t.Errorf("change %d returned before the node had heard of it: %v", i, err)
				}
			})
		}
		changes.Wait()
		if node.told.Load() > 5 {
			t.Errorf("three seconds of changes took %d notices", node.told.Load())
		}
	})
}
