package txn

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/txn/contention"
)

func bearerOf(age, budget time.Duration) *ticket.Bearer {
	b := new(ticket.Bearer)
	b.Begin(ticket.Aged(age), budget)
	return b
}

// crowdAtGate closes a gate on key, and has so many transactions wait there, which never give their permits back.
func (w *world) crowdAtGate(key string, waiters int) (disperse func()) {
	contention.CloseGate(&w.contention, []byte(key))
	ctx, cancel := context.WithCancel(w.Context())
	var crowd sync.WaitGroup
	for range waiters {
		crowd.Go(func() {
			tx := w.Begin(Options{})
			defer tx.Abort()
			tx.Get(ctx, []byte(key), Access{})
			<-ctx.Done()
		})
	}
	synctest.Wait()
	return func() {
		cancel()
		crowd.Wait()
	}
}

func TestHowLongEachWaitsAtAGate(t *testing.T) {
	for name, c := range map[string]struct {
		opts   func() Options
		key    string
		access Access
		most   time.Duration
	}{
		"a read of another row":    {func() Options { return Options{} }, "b", Access{}, 0},
		"a lock of another row":    {func() Options { return Options{} }, "b", explicit, 0},
		"a read-only transaction":  {func() Options { return Options{ReadOnly: true} }, "a", Access{}, 0},
		"an autocommit statement":  {func() Options { return Options{OneShot: true} }, "a", explicit, 0},
		"NOWAIT":                   {func() Options { return Options{} }, "a", Access{Mode: Update, Wait: NoWait}, 0},
		"a retry":                  {func() Options { return Options{Restarts: 1} }, "a", explicit, 0},
		"the oldest":               {func() Options { return Options{Bearer: bearerOf(ms, time.Hour)} }, "a", explicit, contention.RoundTime},
		"one with a short budget":  {func() Options { return Options{Bearer: bearerOf(0, ms)} }, "a", explicit, ms},
		"one with a short timeout": {func() Options { return Options{LockTimeout: ms} }, "a", Access{}, ms},
	} {
		inWorld(t, func(w *world) {
			defer w.crowdAtGate("a", 100*contention.FirstPermits)()
			began, tx := time.Now(), w.Begin(c.opts())
			defer tx.Abort()
			w.get(tx, c.key, c.access)
			if waited := time.Since(began); waited > c.most {
				w.Errorf("%s waited for %v", name, waited)
			}
		})
	}
}

func TestAStatementThatHoldsItsDatabaseDoesNotWaitBehindABacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.crowdAtGate("a", 100*contention.FirstPermits)()
		began, holding := time.Now(), w.Begin(Options{})
		defer holding.Abort()
		holding.Advise(Statement{Holding: new(Hold).Urgency()})
		w.get(holding, "a", Access{})
		if waited := time.Since(began); waited > 2*contention.RoundTime {
			w.Errorf("it waited for %v", waited)
		}
	})
}

func TestOpenTransactionsCannotKeepOthersOut(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.crowdAtGate("a", 0)()
		began := time.Now()
		for range 2 * contention.FirstPermits {
			idle := w.Begin(Options{})
			defer idle.Abort()
			w.get(idle, "a", Access{})
		}
		if waited := time.Since(began); w.Stats().HeldBack == 0 || waited > 4*contention.RoundTime {
			w.Errorf("%d were held back, for %v in all", w.Stats().HeldBack, waited)
		}
	})
}

func TestACancelledWaitLeavesTheGate(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.crowdAtGate("a", 0)()
		ctx, cancel := context.WithTimeout(w.Context(), ms)
		defer cancel()
		killed := w.Begin(Options{})
		defer killed.Abort()
		if _, err := killed.Get(ctx, []byte("a"), Access{}); err != ctx.Err() || err == nil || contention.GatesOf(&w.contention).Queued > 0 {
			w.Errorf("a cancelled wait gave %v, and left %+v", err, contention.GatesOf(&w.contention))
		}
	})
}

func TestNobodyWaitsAtAGateWithARowThatAnotherWants(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.crowdAtGate("a", 100*contention.FirstPermits)()
		holder, other := w.Begin(Options{}), w.Begin(Options{})
		defer other.Abort()
		w.get(holder, "b", explicit)
		go func() {
			defer holder.Abort()
			holder.Get(w.Context(), []byte("a"), explicit)
		}()
		time.Sleep(time.Second)
		began := time.Now()
		w.get(other, "b", explicit)
		if waited := time.Since(began); waited > 0 {
			w.Errorf("it waited for %v", waited)
		}
	})
}

func TestWaitsThatAClientCannotSeeCountAgainstItsBudget(t *testing.T) {
	const budget = 80 * ms
	for name, hiddenWait := range map[string]func(*world, *Txn){
		"a gate": func(w *world, _ *Txn) { contention.CloseGate(&w.contention, []byte("a")) },
		"a gate that closes during the wait for a lock": func(w *world, tx *Txn) {
			brief := w.Begin(Options{})
			w.get(brief, "b", explicit)
			time.AfterFunc(budget*3/4, func() {
				contention.CloseGate(&w.contention, []byte("b"))
				brief.Abort()
			})
			w.get(tx, "b", explicit)
		},
		"an attempt that restarts": func(w *world, tx *Txn) {
			brief := w.Begin(Options{})
			w.get(brief, "b", explicit)
			time.AfterFunc(budget*3/4, brief.Abort)
			w.get(tx, "b", explicit)
			tx.Restart()
		},
	} {
		inWorld(t, func(w *world) {
			bearer := bearerOf(0, budget)
			holder, tx := w.Begin(Options{}), w.Begin(Options{Bearer: bearer, LockTimeout: budget})
			defer holder.Abort()
			defer tx.Abort()
			w.get(holder, "a", explicit)
			began := time.Now()
			hiddenWait(w, tx)
			for statement := range 2 {
				_, err := tx.Get(w.Context(), []byte("a"), explicit)
				if waited := time.Since(began); !errors.Is(err, ErrLockTimeout) || waited < budget || waited > budget*11/10 {
					w.Errorf("%s: statement %d got %v after %v", name, statement, err, waited)
				}
				bearer.Begin(bearer.Ticket(), budget)
				began = time.Now()
			}
		})
	}
}

func TestAMoveDoesNotWaitForItsHoldsToBeAdmitted(t *testing.T) {
	inWorld(t, func(w *world) {
		defer w.crowdAtGate("a", 100*contention.FirstPermits)()
		for range 100 {
			hold := w.Hold()
			go func() {
				defer hold.Release()
				w.useRows(hold, 0, "a", "b")
			}()
		}
		synctest.Wait()
		began := time.Now()
		if err := w.AwaitHolds(w.Context()); err != nil || time.Since(began) >= contention.RoundTime {
			w.Errorf("the move waited for %v: %v", time.Since(began), err)
		}
	})
}

// A convoy is clients that never rest, and try again at once when they fail. Each locks some of a few rows, and thinks for 50 ms after each, or longer.
type convoy struct {
	clients, rows, locks int
	longer               time.Duration
}

// run returns the longest that a transaction took in the last third of the time, and how many of those got all their locks.
func (c convoy) run(w *world, length time.Duration) (longest time.Duration, done int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	end := time.Now().Add(length)
	for i := range c.clients {
		all.Go(func() {
			client, rng := &Client{Connections: func() int { return c.clients }}, rand.New(rand.NewPCG(1, uint64(i)))
			for began := time.Now(); began.Before(end); began = time.Now() {
				tx := w.Begin(Options{Client: client, Bearer: bearerOf(0, 50*time.Second)})
				var err error
				for n := 0; n < c.locks && err == nil; n++ {
					if _, err = tx.Get(w.Context(), rowKey('a', rng.IntN(c.rows)), explicit); err == nil {
						time.Sleep(50*ms + c.longer)
					}
				}
				if err == nil {
					tx.Put(w.Context(), rowKey('l', i), value(""))
					tx.Commit(w.Context())
				}
				tx.Abort()
				time.Sleep(ms)
				mu.Lock()
				if left := time.Until(end); left < length/3 && left > 0 && err == nil {
					longest, done = max(longest, time.Since(began)), done+1
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return longest, done
}

func TestAConvoyIsBoundedAndHoldsUpNoOtherRow(t *testing.T) {
	for _, c := range []struct {
		convoy
		most time.Duration
	}{{convoy{clients: 1000, rows: 20, locks: 2}, 3 * contention.MaxDrain}, {convoy{clients: 1500, rows: 1, locks: 1}, 45 * time.Second}} {
		inWorld(t, func(w *world) {
			const length = 150 * time.Second
			var other sync.WaitGroup
			other.Go(func() {
				for range length / time.Second {
					time.Sleep(time.Second)
					began, tx := time.Now(), w.Begin(Options{})
					tx.Get(w.Context(), []byte("read"), Access{})
					tx.Get(w.Context(), []byte("locked"), explicit)
					tx.Abort()
					if waited := time.Since(began); waited > 0 {
						w.Errorf("%+v: a transaction on other rows waited for %v", c, waited)
					}
				}
			})
			longest, done := c.run(w, length)
			other.Wait()
			w.Logf("%+v: %d were served, in at most %v, and %d were refused", c, done, longest, w.Stats().Shed)
			if longest > c.most || done < 600 {
				w.Fail()
			}
		})
	}
}

// The database as a whole commits far more often than the crowd has trouble.
func TestACrowdIsGatedBesideHealthyTraffic(t *testing.T) {
	const length = 3 * time.Second
	for name, crowd := range map[string]func(*world){
		"deadlocks": func(w *world) { convoy{clients: 300, rows: 60, locks: 2}.run(w, length) },
		"failures": func(w *world) {
			for range length / (10 * ms) {
				loser, winner := w.Begin(Options{}), w.Begin(Options{OneShot: true})
				w.get(loser, "a", Access{})
				winner.Put(w.Context(), []byte("a"), value(time.Now().String()))
				winner.Commit(w.Context())
				loser.Put(w.Context(), []byte("b"), value(""))
				loser.Commit(w.Context())
				loser.Abort()
				time.Sleep(10 * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var all sync.WaitGroup
				all.Go(func() { crowd(w) })
				closed := false
				for i := range int(length / (ms / 2)) {
					tx := w.Begin(Options{})
					tx.Put(w.Context(), rowKey('h', i), value(""))
					tx.Commit(w.Context())
					time.Sleep(ms / 2)
					closed = closed || contention.GatesOf(&w.contention).Closed > 0
				}
				all.Wait()
				if !closed {
					w.Error("no gate closed")
				}
			})
		})
	}
}

// Permits lapse faster than these rows can serve their holders.
func TestSlowClientsGatherAtTheGateAndNotBehindIt(t *testing.T) {
	inWorld(t, func(w *world) {
		waiting := make(chan int, 1)
		time.AfterFunc(100*time.Second, func() { waiting <- w.Stats().Locks.Waiting })
		_, done := convoy{clients: 500, rows: 30, locks: 2, longer: time.Second}.run(w, 150*time.Second)
		behind := <-waiting
		w.Logf("%d were served, and %d were waiting for locks", done, behind)
		if behind > 50 || done < 80 {
			w.Fail()
		}
	})
}

func TestAsManyAsMySQLAllowsMayWaitForLongAtAGate(t *testing.T) {
	inWorld(t, func(w *world) {
		longest, _ := convoy{clients: contention.MinBoundedQueue, rows: 20, locks: 5}.run(w, time.Minute)
		if longest < contention.MaxDrain || w.Stats().Shed > 0 {
			w.Errorf("the longest took %v, and %d were refused", longest, w.Stats().Shed)
		}
	})
}
