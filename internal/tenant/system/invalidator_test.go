package system_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// succession is nodes in no cluster, each of which takes the system database from the last.
type succession struct {
	t      *testing.T
	bucket objstore.Bucket
}

func runSuccession(t *testing.T, test func(*testing.T, succession)) {
	synctest.Test(t, func(t *testing.T) { test(t, succession{t, simstore.NewMemory()}) })
}

func (s succession) start(self system.Reader) (*system.Cache, system.Alone) {
	env := dbtest.NewEnv(s.t, s.bucket)
	manager := txn.NewManager(dbtest.OpenIn(s.t, env, base.SystemDatabase, dbtest.Unpaced()))
	store := system.NewAlone(opener{manager}, env.Clock, self)
	cache := system.NewCache(store, env.Clock)
	s.t.Cleanup(cache.Close)
	if _, err := cache.Get(s.t.Context()); err != nil {
		s.t.Fatal(err)
	}
	return cache, store
}

// update returns how long a change took.
func update(t *testing.T, cache *system.Cache, change system.Change) time.Duration {
	t.Helper()
	began := time.Now()
	if err := cache.Update(t.Context(), func(*system.State) (system.Change, error) { return change, nil }); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}

func revoke() system.Change { return system.Change{Accounts: &system.Accounts{Version: 1}} }

func TestAChangeOutwaitsANodeThatWasReplacedWhileItRan(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		paused, _ := s.start("a-1")
		between, store := s.start("b-2") // a clean handover does not settle what an earlier owner may do
		between.Close()
		store.Dismiss(t.Context(), "b-2")
		last, _ := s.start("c-3")
		if took := update(t, last, link("new")); took > time.Second {
			t.Errorf("a change that takes nothing away took %v", took)
		}
		update(t, last, revoke())
		if state, err := paused.Get(t.Context()); err == nil && state.Accounts.Version == 0 {
			t.Error("the first node still has the old accounts")
		}
	})
}

func TestALostNodeIsOutwaitedOnlyOnce(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		s.start("a-1") // is lost
		for i, reader := range []system.Reader{"b-2", "c-3", "d-4"} {
			cache, store := s.start(reader)
			took := update(t, cache, system.Change{Accounts: &system.Accounts{Version: cache.Last().Accounts.Version + 1}})
			if waited := took >= system.MaxAge; waited != (i == 0) {
				t.Errorf("a change on %s took %v", reader, took)
			}
			cache.Close()
			store.Dismiss(t.Context(), reader)
		}
	})
}

func TestAChangeDoesNotWaitForANodeThatHasEnded(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		stopped, store := s.start("a-1")
		stopped.Close()
		store.Dismiss(t.Context(), "a-1")
		if _, err := stopped.Get(t.Context()); err == nil {
			t.Error("a cache that was closed is still in use")
		}
		s.start("b-2") // crashes
		restarted, _ := s.start("b-3")
		if took := update(t, restarted, revoke()); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAnEarlierProcessDoesNotSupersedeALaterOne(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		cache, store := s.start("a-1")
		for _, reader := range []system.Reader{"b-3", "b-2"} { // whose request was long on its way
			store.Invalidator.Read(t.Context(), reader, system.Position{})
		}
		store.Dismiss(t.Context(), "b-2")
		if took := update(t, cache, revoke()); took < system.MaxAge {
			t.Errorf("it took only %v", took)
		}
	})
}

func TestReadersShareAnEndpointOnlyOnOnePort(t *testing.T) {
	first, other := system.NewReader("[::]:1"), system.NewReader("[::]:2")
	if endpoint, _, _ := strings.Cut(string(first), "-"); strings.HasPrefix(string(other), endpoint) {
		t.Errorf("%s and %s", first, other)
	}
}

func TestANameIsNotUsedAgainWhileSomeNodeMayHaveItsOldMeaning(t *testing.T) {
	for _, how := range []string{"drop", "rename"} {
		runSuccession(t, func(t *testing.T, s succession) {
			paused, _ := s.start("a-1")
			old := link("d").Link
			update(t, paused, system.Change{Link: old})
			cache, _ := s.start("b-2")
			freeing := system.Change{Unlink: old, Link: []system.Database{{Name: "e", ID: old[0].ID}}}
			if how == "drop" {
				freeing = system.Change{Unlink: old, Bury: []system.Tombstone{system.Dropping(old[0], time.Now())}}
			}
			go cache.Update(t.Context(), func(*system.State) (system.Change, error) { return freeing, nil })
			time.Sleep(time.Second)
			update(t, cache, link("D"))
			if state, err := paused.Get(t.Context()); err == nil && state.WithSystem()["d"] == old[0] {
				t.Errorf("after a %s, and a creation that has returned, a node has the old database", how)
			}
		})
	}
}

// slowStore delays each Read, as a network does. It gives up when its caller does.
type slowStore struct {
	system.Store
	delay time.Duration
}

func (s slowStore) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	if err := clock.Sleep(ctx, s.delay); err != nil {
		return nil, err
	}
	return s.Store.Read(ctx, at)
}

// A node that is stopping still hears of changes. To read one after its farewell would put it on the list again.
func TestClosingACacheEndsTheReadsThatAreUnderWay(t *testing.T) {
	runSuccession(t, func(t *testing.T, s succession) {
		first, store := s.start("a-1")
		first.Close()
		stopping := system.NewCache(slowStore{store, 10 * time.Second}, clock.System{})
		var notices sync.WaitGroup
		for range 3 { // one reads, and the others wait for their turn
			notices.Go(func() {
				if _, err := stopping.Refresh(t.Context()); !errors.Is(err, base.ErrClosed) {
					t.Errorf("a read that outlasted its cache got %v", err)
				}
			})
			synctest.Wait()
		}
		began := time.Now()
		stopping.Close()
		store.Dismiss(t.Context(), "a-1")
		notices.Wait()
		if took := time.Since(began); took > time.Second {
			t.Errorf("the stop took %v", took)
		}
		next, _ := s.start("b-2")
		if took := update(t, next, revoke()); took > time.Second {
			t.Errorf("a change waited %v for a node that had said farewell", took)
		}
	})
}
