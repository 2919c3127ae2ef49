package workmem_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/workmem"
)

const mib = 1 << 20

func mustNotBeEvicted(t *testing.T) func(bool) {
	return func(bool) { t.Error("an innocent session was evicted") }
}

func TestLoneSessionStopsAtTheBudget(t *testing.T) {
	pool := workmem.NewPool(100 * mib)
	a := pool.NewAccount(mustNotBeEvicted(t))
	held := 0
	for ; a.Hold(t.Context(), mib) == nil; held++ {
	}
	a.FinishStatement()
	if held != 100 || pool.Used() != 0 {
		t.Errorf("held %d MiB, and left %d bytes taken", held, pool.Used())
	}
	if err := errors.Join(a.Pass(t.Context(), 256*mib), a.Hold(t.Context(), 256*mib)); err != nil {
		t.Errorf("one value larger than the budget: %v", err)
	}
	if err := a.Hold(t.Context(), 256*mib); !errors.Is(err, workmem.ErrExhausted) {
		t.Errorf("a second such value: %v", err)
	}
}

func TestLargeReadersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := workmem.NewPool(100 * mib)
		var readers sync.WaitGroup
		for range 40 {
			readers.Go(func() {
				a := pool.NewAccount(mustNotBeEvicted(t))
				defer a.FinishStatement()
				if err := a.Pass(t.Context(), 60*mib); err != nil || pool.Used() > 61*mib {
					t.Errorf("got %v with %d bytes taken", err, pool.Used())
				}
				time.Sleep(time.Second)
			})
		}
		readers.Wait()
	})
}

func TestLargestSessionPaysAndNotTheNextToAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, evictions := workmem.NewPool(100*mib), make(chan bool, 2)
		hog := pool.NewAccount(func(again bool) { evictions <- again })
		hog.Hold(t.Context(), 95*mib)
		hog.Keep(95 * mib)
		hog.FinishStatement()
		go func() {
			if first, second := <-evictions, <-evictions; first || !second {
				t.Errorf("evictions said again = %v, then %v", first, second)
			}
			hog.Close()
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := pool.NewAccount(mustNotBeEvicted(t)).Hold(ctx, 10*mib); err != nil {
			t.Error(err)
		}
	})
}

func TestGrowingSessionsDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := workmem.NewPool(100 * mib)
		var sessions sync.WaitGroup
		for range 20 {
			sessions.Go(func() {
				ctx, evict := context.WithCancel(t.Context())
				a := pool.NewAccount(func(bool) { evict() })
				defer a.FinishStatement()
				for i := 0; i < 40 && a.Hold(ctx, mib) == nil; i++ {
					time.Sleep(time.Millisecond)
				}
			})
		}
		sessions.Wait()
		if pool.Used() != 0 {
			t.Errorf("%d bytes were never given back", pool.Used())
		}
	})
}

func TestThoseWhoCanSpillLeaveRoomForOthers(t *testing.T) {
	const mib = 1 << 20
	pool := workmem.NewPool(100 * mib)
	var took []int
	for range 3 {
		a, n := pool.NewAccount(nil), 0
		for a.TryHold(mib) {
			n++
		}
		took = append(took, n)
	}
	if took[0] != 50 || took[1] > 26 || took[2] > 1 {
		t.Errorf("they took %v MiB", took)
	}
}

func TestATrickleOfReleasesDoesNotProtectAHoarder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := workmem.NewPool(100 * mib)
		keep := func(a *workmem.Account, bytes int64) *workmem.Account {
			if err := a.Hold(t.Context(), bytes); err != nil {
				t.Fatal(err)
			}
			a.Keep(bytes)
			a.FinishStatement()
			return a
		}
		var small []*workmem.Account
		for range 60 {
			small = append(small, keep(pool.NewAccount(mustNotBeEvicted(t)), 600<<10))
		}
		var hoarder *workmem.Account
		hoarder = keep(pool.NewAccount(func(bool) { hoarder.Close() }), 90*mib)
		var trickle sync.WaitGroup
		defer trickle.Wait()
		trickle.Go(func() {
			for _, a := range small {
				time.Sleep(time.Second)
				a.Close()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if err := pool.NewAccount(mustNotBeEvicted(t)).Hold(ctx, 40*mib); err != nil {
			t.Error(err)
		}
	})
}

// A waiter's timer may pick the waiter itself just as its wait succeeds. The order is the scheduler's, hence the rounds.
func TestASessionThatGotItsMemoryIsNotTakenForOneThatIgnoredItsEviction(t *testing.T) {
	for round := 0; round < 200 && !t.Failed(); round++ {
		synctest.Test(t, func(t *testing.T) {
			pool := workmem.NewPool(100 * mib)
			var idle *workmem.Account
			idle = pool.NewAccount(func(bool) { idle.Close() })
			var served, again atomic.Bool
			large := pool.NewAccount(func(repeated bool) { again.Store(repeated) })
			small := pool.NewAccount(func(bool) {})
			if err := errors.Join(idle.Hold(t.Context(), 50*mib), large.Hold(t.Context(), 40*mib), small.Hold(t.Context(), 5*mib)); err != nil {
				t.Fatal(err)
			}
			var waiters sync.WaitGroup
			waiters.Go(func() { served.Store(large.Hold(t.Context(), 10*mib) == nil) })
			waiters.Go(func() { _ = small.Hold(t.Context(), 10*mib) })
			waiters.Wait()
			time.Sleep(time.Minute)
			pool.Shed()
			if served.Load() && again.Load() {
				t.Error("its first eviction counted as its second, which disconnects it")
			}
		})
	}
}

// keeper is an idle session of a user. It ends when it is evicted.
func keeper(ctx context.Context, pool *workmem.Pool, tenant workmem.Tenant, bytes int64, evictions *atomic.Int32) {
	var a *workmem.Account
	a = pool.NewAccount(func(bool) {
		evictions.Add(1)
		a.Close()
	})
	a.WorkFor(tenant)
	if a.Hold(ctx, bytes) == nil {
		a.Keep(bytes)
	}
	a.FinishStatement()
}

func TestATenantOfManySmallSessionsPaysAndNotItsNeighbour(t *testing.T) {
	for _, other := range []workmem.Tenant{{User: "v", Database: "a"}, {User: "u", Database: "b"}} {
		synctest.Test(t, func(t *testing.T) {
			pool := workmem.NewPool(100 * mib)
			for range 400 { // half of them wait
				ctx, evict := context.WithCancel(t.Context())
				go func() {
					a := pool.NewAccount(func(bool) { evict() })
					defer a.Close()
					a.WorkFor(workmem.Tenant{User: "u", Database: "a"})
					a.Hold(ctx, 3*mib/4)
					<-ctx.Done()
				}()
			}
			synctest.Wait()
			neighbour, began := pool.NewAccount(mustNotBeEvicted(t)), time.Now()
			neighbour.WorkFor(other)
			for range 50 {
				if err := neighbour.Hold(t.Context(), mib/10); err != nil || time.Since(began) > 5*time.Second {
					t.Fatalf("%v got %v after %v", other, err, time.Since(began))
				}
			}
		})
	}
}

func TestWhatSessionsHaveWithoutAskingHasATotal(t *testing.T) {
	pool := workmem.NewPool(100 * mib)
	var ofCrowd, ofNeighbour atomic.Int32
	keeper(t.Context(), pool, workmem.Tenant{User: "neighbour"}, 500<<10, &ofNeighbour)
	for i := range 1000 {
		keeper(t.Context(), pool, workmem.Tenant{User: "crowd", Database: fmt.Sprint(i)}, 224<<10, &ofCrowd) // a quarter of a MiB, with its connection
	}
	for _, step := range []struct {
		excess, most int64
		evicted      int32
	}{{50 * mib, 300 * mib, 0}, {50 * mib, 100 * mib, 200}, {500 * mib, 100 * mib, 502}} {
		pool.Thin(step.excess, step.most)
		if ofCrowd.Load() != step.evicted || ofNeighbour.Load() > 0 {
			t.Errorf("%+v: the crowd has lost %d sessions, and the neighbour %d", step, ofCrowd.Load(), ofNeighbour.Load())
		}
	}
}

func TestOnlyAFloodOfBareConnectionsIsThinned(t *testing.T) {
	for connections, want := range map[int]bool{3000: false, 5000: true} {
		pool := workmem.NewPool(25 * mib)
		for range connections {
			keeper(t.Context(), pool, workmem.Tenant{User: "app"}, 0, new(atomic.Int32))
		}
		if got := pool.Thin(50*mib, pool.Bytes()); got != want {
			t.Errorf("with %d connections, got %v", connections, got)
		}
	}
}

func TestARunawayPaysThoughANeighboursSessionsHaveMoreInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := workmem.NewPool(100 * mib)
		var evictions atomic.Int32
		for range 80 {
			keeper(t.Context(), pool, workmem.Tenant{User: "app"}, 3*mib/2, &evictions)
		}
		runaway := pool.NewAccount(nil)
		runaway.WorkFor(workmem.Tenant{User: "analyst"})
		for runaway.Hold(t.Context(), mib) == nil {
		}
		if evictions.Load() > 0 {
			t.Errorf("it had %d sessions evicted", evictions.Load())
		}
	})
}

func TestRunningStatementsCountTowardsACrowdUntilTheyFinish(t *testing.T) {
	pool := workmem.NewPool(25 * mib)
	for range 200 {
		var a *workmem.Account
		a = pool.NewAccount(func(bool) { a.FinishStatement() })
		a.WorkFor(workmem.Tenant{User: "app"})
		a.NoteUnasked(mib / 4)
	}
	if first, second := pool.Thin(50*mib, 25*mib), pool.Thin(50*mib, 30*mib); !first || second {
		t.Errorf("thinned: %v, and then %v", first, second)
	}
}

func TestATenantsOldestTransactionIsServedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, served := workmem.NewPool(100*mib), make(chan time.Duration, 3)
		holder := pool.NewAccount(mustNotBeEvicted(t))
		holder.Hold(t.Context(), 60*mib)
		for _, age := range []time.Duration{1, 3, 2} {
			a, bearer := pool.NewAccount(mustNotBeEvicted(t)), new(ticket.Bearer)
			bearer.Begin(ticket.Aged(age), time.Minute)
			a.Bear(bearer)
			go func() {
				defer a.FinishStatement()
				a.Hold(t.Context(), 60*mib)
				served <- age
			}()
			synctest.Wait()
		}
		holder.FinishStatement()
		if order := [...]time.Duration{<-served, <-served, <-served}; order != [...]time.Duration{3, 2, 1} {
			t.Errorf("they were served in the order %v", order)
		}
	})
}
