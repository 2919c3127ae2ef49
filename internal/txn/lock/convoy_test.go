package lock

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Each locks one of 60 rows and then a near one after it, so none deadlocks. The rows have room for 30 at a time.
func TestACrowdThatLocksTwoRowsEachFormsNoConvoy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, rounds, rows, held = 500, 10, 60, 100 * time.Millisecond
		var table Table
		var all sync.WaitGroup
		longest, began := make([]time.Duration, clients), time.Now()
		for i := range clients {
			all.Go(func() {
				rng := rand.New(rand.NewPCG(1, uint64(i)))
				for range rounds {
					time.Sleep(time.Duration(rng.Int64N(int64(time.Millisecond))))
					o, first := table.NewOwner(ticket.New()), rng.IntN(rows-1)
					for _, row := range []int{first, first + 1 + rng.IntN(min(4, rows-1-first))} {
						if err := o.Acquire(t.Context(), Request{Span: kv.Point([]byte{byte(row)}), Mode: Exclusive, Grip: Firm}); err != nil {
							t.Error(err)
						}
					}
					time.Sleep(held)
					o.Release(Firm)
					longest[i] = max(longest[i], o.Waited())
				}
			})
		}
		all.Wait()
		t.Logf("%.0f a second, and the longest wait was %v", clients*rounds/time.Since(began).Seconds(), slices.Max(longest))
		if waited := slices.Max(longest); waited > 50*time.Second {
			t.Errorf("one waited for %v, which is longer than innodb_lock_wait_timeout", waited)
		}
	})
}

// The leader would take the row from it, and so make it start again.
func TestAnElderDoesNotPassItsOwnLeader(t *testing.T) {
	scenario(t, "in the queue for a second row", func(t *testing.T, elder, leader, other client) {
		following := exclusive("a")
		following.Follows = true
		elder.asks(exclusive("z"), nil)
		other.asks(firm("b"), nil)
		leader.asks(exclusive("a"), nil)
		leader.Retire(span("a"), nil, false)
		leader.asks(exclusive("b"), errWaiting)
		elder.asks(following, nil)
		elder.asks(exclusive("b"), errWaiting)
		other.Release(Firm)
		leader.sees(nil)
		elder.sees(errWaiting)
		leader.Release(Firm)
		elder.sees(nil)
	})
}
