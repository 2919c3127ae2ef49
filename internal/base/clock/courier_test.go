package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// forward sends a request through a courier, and reports whether it had to wait, and whether a lease holds for it.
func (c *court) forward(courier *clock.Courier, began clock.Instant, length time.Duration) (waited, holds bool) {
	arrival := c.ArrivalBy(courier, clock.Instant(c.trueTime()+time.Hour))
	waited = !arrival.Answered()
	return waited, c.Await(c.Context(), arrival) == nil && began >= c.Horizon(length)
}

func TestForwardedRequestsSeldomAskAndNeverWait(t *testing.T) {
	inCourt(t, func(c *court) {
		began, courier, before := c.beginLease(), new(clock.Courier), c.peers[0].questions.Load()
		for i := range 1000 {
			if waited, holds := c.forward(courier, began, lease); waited != (i == 0) || !holds {
				c.Fatalf("request %d: waited is %v, and holds is %v", i, waited, holds)
			}
			time.Sleep(time.Millisecond)
		}
		if asked := c.peers[0].questions.Load() - before; asked > 70 {
			c.Errorf("the witness was asked %d times", asked)
		}
	})
}

func TestACourierDoesNotStandInForTheStore(t *testing.T) {
	inCourt(t, func(c *court) {
		c.SetPeers(nil)
		c.store.trip.Store(int64(time.Millisecond))
		courier := new(clock.Courier)
		for i := range 10 {
			if waited, _ := c.forward(courier, 0, lease); !waited {
				c.Errorf("request %d did not wait", i)
			}
		}
	})
}

func TestNoLapsedLeaseHoldsForAForwardedRequest(t *testing.T) {
	for seed := range uint64(50) {
		inCourt(t, func(c *court) {
			random, courier, unasked := rand.New(rand.NewPCG(seed, 0)), new(clock.Courier), 0
			within := func(d time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(d))) }
			for range 50 {
				length, began, trulyBegan := within(300*time.Millisecond), c.own.Now(), c.trueTime()
				for c.trueTime()-trulyBegan < 2*length {
					time.Sleep(within(5 * time.Millisecond))
					if random.IntN(10) == 0 {
						c.freeze(within(60 * time.Millisecond))
					}
					age := c.trueTime() - trulyBegan
					if waited, holds := c.forward(courier, began, length); holds && age > length {
						c.Fatalf("seed %d: a lease of %v held at the age of %v", seed, length, age)
					} else if holds && !waited {
						unasked++
					}
				}
			}
			if unasked == 0 {
				c.Errorf("seed %d: every request waited", seed)
			}
		})
	}
}
