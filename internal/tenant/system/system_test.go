package system_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

type opener struct{ manager *txn.Manager }

func (o opener) Open(context.Context, base.DatabaseID) (*txn.Manager, error) { return o.manager, nil }

// flaky is a Store whose reads can be counted and made to fail.
type flaky struct {
	system.Store
	down  atomic.Bool
	reads atomic.Int64
}

var errDown = errors.New("down")

func (f *flaky) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	f.reads.Add(1)
	if f.down.Load() {
		return nil, errDown
	}
	return f.Store.Read(ctx, at)
}

func run(t *testing.T, test func(*testing.T, *flaky, *system.Cache)) {
	synctest.Test(t, func(t *testing.T) {
		store := &flaky{Store: system.Local{Opener: opener{txn.NewManager(dbtest.Open(t))}}}
		cache := system.NewCache(store, clock.Runtime())
		defer cache.Close()
		test(t, store, cache)
	})
}

func link(name string) system.Change {
	return system.Change{Link: []system.Database{{Name: name, ID: base.NewDatabaseID()}}}
}

func TestConditions(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, _ *system.Cache) {
		a := system.Database{Name: "Photos", ID: base.NewDatabaseID()}
		renamed := system.Database{Name: "pictures", ID: a.ID}
		long := bytes.Repeat([]byte("0123456789"), 5000)
		for i, step := range []struct {
			change system.Change
			want   error
		}{
			{system.Change{Link: []system.Database{a}}, nil},
			{link("PHOTOS"), system.ErrStale},
			{system.Change{Unlink: link("Photos").Link}, system.ErrStale},
			{system.Change{Link: link("half").Link, Accounts: &system.Accounts{Version: 2}}, system.ErrStale},
			{system.Change{Accounts: &system.Accounts{Version: 1, Data: append(long, long...)}}, nil},
			{system.Change{Accounts: &system.Accounts{Version: 2, Data: long}}, nil},
			{system.Change{Unlink: []system.Database{a}, Link: []system.Database{renamed}, Bury: []system.Tombstone{{Database: a}}}, nil},
		} {
			if err := store.Apply(t.Context(), step.change); !errors.Is(err, step.want) {
				t.Fatalf("step %d: got %v, want %v", i, err, step.want)
			}
		}
		state, err := new(system.Follower).Advance(t.Context(), store.Read)
		if err != nil {
			t.Fatal(err)
		}
		if d, _ := state.Lookup("Pictures"); d != renamed || len(state.Databases()) != 1 || len(state.Tombstones()) != 1 || state.Version != 4 {
			t.Errorf("state is %+v %+v at version %d", state.Databases(), state.Tombstones(), state.Version)
		}
		if !bytes.Equal(state.Accounts.Data, long) {
			t.Errorf("accounts have %d bytes, want %d", len(state.Accounts.Data), len(long))
		}
		if again, err := store.Read(t.Context(), system.Position{Version: state.Version}); again != nil || err != nil {
			t.Errorf("an unchanged state was read again: %v", err)
		}
	})
}

func TestConcurrentUpdatesAreAllKept(t *testing.T) {
	run(t, func(t *testing.T, _ *flaky, cache *system.Cache) {
		const writers = 20
		var group sync.WaitGroup
		for i := range writers {
			group.Go(func() {
				if err := cache.Update(t.Context(), func(s *system.State) (system.Change, error) {
					change := link(fmt.Sprint("db", i))
					change.Accounts = &system.Accounts{Version: s.Accounts.Version + 1, Data: append(bytes.Clone(s.Accounts.Data), 1)}
					return change, nil
				}); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if state, err := cache.Get(t.Context()); err != nil || len(state.Databases()) != writers || len(state.Accounts.Data) != writers {
			t.Errorf("got %+v, %v", state, err)
		}
	})
}

func TestCacheRidesOutAnOutageThenFailsClosed(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, cache *system.Cache) {
		if _, err := cache.Get(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		if n := store.reads.Load(); n != 1 {
			t.Fatalf("an idle cache read %d times", n)
		}
		cache.Get(t.Context())
		store.down.Store(true)
		for began := time.Now(); time.Since(began) < 2*system.MaxAge; time.Sleep(time.Second) {
			age := time.Since(began)
			if _, err := cache.Get(t.Context()); (err != nil) != (age >= system.MaxAge) {
				t.Fatalf("at age %v: %v", age, err)
			}
		}
		store.down.Store(false)
		if _, err := cache.Get(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

// A machine that was frozen with both clocks stopped has missed the changes, and the wait for it is long over.
func TestAThawedNodeDistrustsItsCacheFromTheFirstSignOfTheFreeze(t *testing.T) {
	for name, sign := range map[string]func(*clock.Faulty, *clock.Checked){
		"its clock is set":  func(machine *clock.Faulty, _ *clock.Checked) { machine.Set(0, 0) },
		"the store replies": func(_ *clock.Faulty, checked *clock.Checked) { checked.Observe(time.Now(), checked.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, store *flaky, other *system.Cache) {
				machine := clock.NewFaulty(clock.Runtime())
				checked := clock.NewChecked(machine)
				checked.Observe(time.Now(), checked.Now())
				cache := system.NewCache(store, checked)
				defer cache.Close()
				if _, err := cache.Get(t.Context()); err != nil {
					t.Fatal(err)
				}
				machine.Set(0, -1)
				if err := other.Update(t.Context(), func(*system.State) (system.Change, error) { return link("a"), nil }); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * system.MaxAge)

				sign(machine, checked)
				reads := store.reads.Load()
				for range 3 {
					state, err := cache.Get(t.Context())
					if err != nil {
						t.Fatal(err)
					}
					if _, found := state.Find("a"); !found {
						t.Fatal("it lacks a change that is a minute old")
					}
				}
				if n := store.reads.Load() - reads; n != 1 {
					t.Errorf("one sign cost %d reads", n)
				}
			})
		})
	}
}

func TestCacheForgetsAStateThatItsOwnChangeMadeStale(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, cache *system.Cache) {
		if err := cache.Update(t.Context(), func(*system.State) (system.Change, error) {
			store.down.Store(true)
			return link("a"), nil
		}); err != nil {
			t.Fatal(err)
		}
		if state, err := cache.Get(t.Context()); !errors.Is(err, errDown) {
			t.Errorf("got %+v, %v", state, err)
		}
	})
}

// lagging is a Store whose answers to reads take 10 s to arrive.
type lagging struct{ system.Store }

func (l lagging) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	state, err := l.Store.Read(ctx, at)
	return state, errors.Join(err, clock.Sleep(ctx, 10*time.Second))
}

func TestCatchingUpNeitherWaitsForAnEarlierReadNorTrustsIt(t *testing.T) {
	run(t, func(t *testing.T, store *flaky, _ *system.Cache) {
		cache := system.NewCache(lagging{store}, clock.Runtime())
		defer cache.Close()
		earlier := make(chan *system.State, 1)
		go func() {
			state, _ := cache.Get(t.Context())
			earlier <- state
		}()
		time.Sleep(time.Second)

		began := time.Now()
		if err := cache.Apply(system.WithStoreTimeout(t.Context(), 2*time.Second), link("a")); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("the change took %v: %v", time.Since(began), err)
		}
		if state := <-earlier; state == nil || len(state.Databases()) != 1 {
			t.Errorf("after the change, a reader got %+v", state)
		}
	})
}
