package clock_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const lease = 2 * time.Second

// court is a machine and its witnesses. Nothing of a frozen machine runs, so a freeze moves the witnesses' clocks on in an instant.
type court struct {
	*testing.T
	*clock.Panel
	own    clock.Clock
	missed atomic.Int64
	store  *remote
	peers  [2]*remote
}

// remote is a witness that reads its clock halfway through a round trip.
type remote struct {
	clock.Witness
	trip, offset, questions  atomic.Int64
	silent, broken, dateless atomic.Bool
}

func inCourt(t *testing.T, test func(*court)) {
	synctest.Test(t, func(t *testing.T) {
		checked := clock.NewChecked(clock.Runtime())
		c := &court{T: t, Panel: clock.PanelOf(checked), own: checked}
		c.store, c.peers = c.newRemote(100*time.Millisecond, time.Second), [2]*remote{c.newRemote(time.Millisecond, 0), c.newRemote(time.Millisecond, 0)}
		c.SetPeers([]*clock.Witness{&c.peers[0].Witness, &c.peers[1].Witness})
		defer checked.Convene(&c.store.Witness)()
		test(c)
	})
}

func (c *court) newRemote(trip, resolution time.Duration) *remote {
	r := new(remote)
	r.trip.Store(int64(trip))
	r.Read = func(ctx context.Context) (clock.Told, error) {
		r.questions.Add(1)
		half := time.Duration(r.trip.Load() / 2)
		for clock.Sleep(ctx, half) == nil && r.silent.Load() {
		}
		told := (c.trueTime() + time.Duration(r.offset.Load())).Truncate(resolution)
		if r.broken.Load() {
			return clock.Told{}, errors.New("connection refused")
		} else if r.dateless.Load() {
			told = 0
		}
		return clock.Told{At: clock.Instant(told), Resolution: resolution}, clock.Sleep(ctx, half)
	}
	return r
}

// useLogStore takes the peers away, and adds a quick store that was heard before any lease began.
func (c *court) useLogStore() *remote {
	r := c.newRemote(5*time.Millisecond, time.Second)
	r.Overhear(c.own.Now()-2, clock.Told{At: clock.Instant(c.trueTime().Truncate(time.Second)), Resolution: time.Second}, c.own.Now()-1)
	c.SetPeers(nil)
	c.SetLogStores([]*clock.Witness{&r.Witness})
	return r
}

func (c *court) trueTime() time.Duration { return time.Duration(int64(c.own.Now()) + c.missed.Load()) }
func (c *court) freeze(d time.Duration)  { c.missed.Add(int64(d)) }

// beginLease returns an instant that follows an answer.
func (c *court) beginLease() clock.Instant {
	time.Sleep(time.Second)
	c.holds(0)
	time.Sleep(time.Millisecond)
	return c.own.Now()
}

// holds reports whether a request that arrives now may use a lease.
func (c *court) holds(began clock.Instant) bool {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	return c.Check(ctx) == nil && began >= c.Horizon(lease)
}

var witnessFaults = map[string]func(*court){
	"none":                      func(*court) {},
	"one peer is silent":        func(c *court) { c.peers[0].silent.Store(true) },
	"one peer is down":          func(c *court) { c.peers[0].broken.Store(true) },
	"neither peer answers":      func(c *court) { c.peers[0].silent.Store(!c.peers[1].broken.Swap(true)) },
	"there is only a log store": func(c *court) { c.useLogStore() },
	"the log store is silent":   func(c *court) { c.useLogStore().silent.Store(true) },
	"the log store has no date": func(c *court) { c.useLogStore().dateless.Store(true) },
	"there is no peer":          func(c *court) { c.SetPeers(nil) },
}

func TestAFreezeEndsALeaseAndAFailedWitnessDoesNot(t *testing.T) {
	for name, fault := range witnessFaults {
		for _, frozen := range []time.Duration{0, lease, time.Hour} {
			inCourt(t, func(c *court) {
				began := c.beginLease()
				c.store.Overhear(began-2, clock.Told{At: clock.Instant(c.trueTime().Truncate(time.Second)), Resolution: time.Second}, began-1)
				fault(c)
				c.freeze(frozen)
				if got := c.holds(began); got != (frozen == 0) {
					c.Errorf("%s, and a freeze of %v: holds is %v", name, frozen, got)
				}
				if shown := c.LastThaw() != 0; shown != (frozen == time.Hour) {
					c.Errorf("%s, and a freeze of %v: the last thaw is %v", name, frozen, c.LastThaw())
				}
			})
		}
	}
}

func TestALogStoreIsAskedOnlyWhileThereIsNoPeer(t *testing.T) {
	inCourt(t, func(c *court) {
		logStore := c.useLogStore()
		if !c.holds(c.beginLease()) || c.store.questions.Load() > 0 {
			c.Error("the log store has not done instead of the main store")
		}
		c.SetPeers([]*clock.Witness{&c.peers[0].Witness})
		before := logStore.questions.Load()
		if !c.holds(c.beginLease()) || logStore.questions.Load() > before {
			c.Error("the peer has not done instead of the log store")
		}
	})
}

func TestSilenceConfirmsNothing(t *testing.T) {
	inCourt(t, func(c *court) {
		began := c.beginLease()
		for _, r := range append(c.peers[:], c.store) {
			r.silent.Store(true)
		}
		if c.holds(began) {
			c.Error("a lease holds though nobody answers")
		} else if c.Alone() {
			c.Error("open transactions would not wait")
		}
		c.store.silent.Store(false)
		if !c.holds(c.beginLease()) {
			c.Error("a new lease does not hold once the store is back")
		}
	})
}

func TestAWitnessTimesTheLongestLease(t *testing.T) {
	inCourt(t, func(c *court) {
		began := c.beginLease()
		for _, age := range []time.Duration{2 * time.Minute, 59 * time.Minute, time.Hour} {
			time.Sleep(age - c.own.Now().Sub(began))
			if holds := c.Check(c.Context()) == nil && began >= c.Horizon(time.Hour); holds != (age < time.Hour) {
				c.Errorf("after %v, holds is %v", age, holds)
			}
		}
	})
}

func TestASpareCanTimeWhatBeganBeforeItWasNeeded(t *testing.T) {
	inCourt(t, func(c *court) {
		c.SetPeers([]*clock.Witness{&c.peers[0].Witness}, &c.peers[1].Witness)
		began := c.beginLease()
		c.peers[0].silent.Store(true)
		asked := c.store.questions.Load()
		c.holds(began)
		if c.store.questions.Load() == asked {
			c.Error("the spare was asked in place of the store")
		}
		c.SetPeers([]*clock.Witness{&c.peers[1].Witness})
		if !c.holds(began) {
			c.Error("the lease has lapsed")
		}
	})
}

func TestASlowPeerIsAskedOnlyIfTheQuickOneIsSilent(t *testing.T) {
	inCourt(t, func(c *court) {
		c.peers[0].trip.Store(int64(40 * time.Millisecond))
		began, asked := c.beginLease(), time.Now()
		if !c.holds(began) || time.Since(asked) > 5*time.Millisecond {
			c.Errorf("the answer took %v", time.Since(asked))
		}
		c.peers[1].silent.Store(true)
		if !c.holds(began) || c.store.questions.Load() > 0 {
			c.Error("the slow peer did not vouch for the lease")
		}
	})
}

func TestANodeIsNoLongerAloneOnceAPeerIsBack(t *testing.T) {
	inCourt(t, func(c *court) {
		c.SetPeers(nil)
		c.beginLease()
		before := c.Alone()
		c.SetPeers([]*clock.Witness{&c.peers[0].Witness})
		if !before || c.Alone() {
			c.Errorf("alone is %v without a peer, and then %v with one", before, c.Alone())
		}
	})
}

func TestAnAnswerFromBeforeAFreezeServesNoLaterRequest(t *testing.T) {
	inCourt(t, func(c *court) {
		began := c.beginLease()
		c.Ask(c.Arrival())
		time.Sleep(700 * time.Microsecond) // the answer is on its way back
		c.freeze(lease)
		if c.holds(began) {
			c.Error("the lease holds")
		}
	})
}

func TestAWitnessThatWasSetBackOrTellsNoTimeVouchesForNothingEarlier(t *testing.T) {
	for _, spoil := range []func(*remote){
		func(r *remote) { r.offset.Store(int64(-time.Minute)) },
		func(r *remote) { r.dateless.Store(true) },
	} {
		inCourt(t, func(c *court) {
			c.SetPeers(nil)
			began := c.beginLease()
			spoil(c.store)
			c.freeze(lease)
			if c.holds(began) {
				c.Error("the lease holds")
			}
		})
	}
}

func TestRequestsShareAQuestionAndAnIdleNodeAsksTheStoreNothing(t *testing.T) {
	inCourt(t, func(c *court) {
		witnessFaults["neither peer answers"](c)
		time.Sleep(time.Minute)
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() { c.holds(0) })
		}
		requests.Wait()
		time.Sleep(time.Minute)
		if got := c.store.questions.Load(); got < 1 || got > 2 {
			c.Errorf("the store was asked %d times", got)
		}
	})
}

// Whatever the witnesses do, a lease that holds was truly in force when the request arrived.
func TestRandomFreezesLeaveNoLapsedLeaseInForce(t *testing.T) {
	for seed := range uint64(100) {
		inCourt(t, func(c *court) {
			random := rand.New(rand.NewPCG(seed, 0))
			within := func(d time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(d))) }
			var requests sync.WaitGroup
			var held atomic.Int64
			began, trulyBegan := c.own.Now(), c.trueTime()
			for range 500 {
				time.Sleep(within(100 * time.Millisecond))
				synctest.Wait()
				r := append(c.peers[:], c.store)[random.IntN(3)]
				switch random.IntN(8) {
				case 0:
					c.freeze(within(2 * lease))
				case 1:
					began, trulyBegan = c.own.Now(), c.trueTime()
				case 2:
					r.silent.Store(random.IntN(3) == 0)
					r.broken.Store(random.IntN(3) == 0)
					r.trip.Store(int64(time.Millisecond + within(400*time.Millisecond)))
				default:
					began, age := began, c.trueTime()-trulyBegan
					requests.Go(func() {
						if c.holds(began) && held.Add(1) > 0 && age > lease {
							c.Errorf("seed %d: a lease held at the age of %v", seed, age)
						}
					})
				}
			}
			requests.Wait()
			if held.Load() == 0 {
				c.Errorf("seed %d: no lease ever held", seed)
			}
		})
	}
}

func TestAFreezeThatTheWitnessSharedEndsALeaseAtTheNextRollCall(t *testing.T) {
	inCourt(t, func(c *court) {
		c.SetPeers([]*clock.Witness{&c.peers[0].Witness}, &c.peers[1].Witness)
		began, thawed := c.beginLease(), time.Now()
		c.freeze(time.Minute)
		c.peers[0].offset.Store(int64(-time.Minute))
		for c.holds(began) {
		}
		if wrong := time.Since(thawed); wrong > 260*time.Millisecond {
			c.Errorf("the lease held for %v after the thaw", wrong)
		}
		if !c.holds(c.beginLease()) {
			c.Error("a new lease does not hold")
		}
	})
}
