package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// dater dates a reply that is written at a time. age is how old a cached date would be.
type dater func(now time.Time, age time.Duration, success bool) time.Time

func roundsDown(now time.Time, _ time.Duration, _ bool) time.Time { return now.Truncate(time.Second) }
func isStale(now time.Time, age time.Duration, _ bool) time.Time {
	return now.Add(-age).Truncate(time.Second)
}

func likeAmazon(now time.Time, age time.Duration, success bool) time.Time {
	if success {
		return now.Truncate(time.Second).Add(time.Second)
	}
	return isStale(now, age, false)
}

// askOf is ask, of a store with a habit. One request in four fails.
func (b *bench) askOf(store dater, dating clock.Dating, requests int) {
	for i := range requests {
		sent, success := b.Now(), i%4 != 1
		b.elapsed += b.upTo(100 * ms)
		date := store(b.truth().Add(b.storeSkew), b.upTo(time.Second), success)
		b.elapsed += b.upTo(100 * ms)
		b.ObserveDate(clock.Date{Time: date, Dating: dating, Success: success}, sent)
	}
}

// forEachStore tries each habit under each name, since emulators take Amazon's and proxies remove it.
func forEachStore(t *testing.T, stores map[string]dater, test func(b *bench, ask func(requests int))) {
	for name, store := range stores {
		for _, dating := range []clock.Dating{clock.ClaimsAmazon, clock.Unknown} {
			t.Run(fmt.Sprint(name, " as ", dating), func(t *testing.T) {
				for seed := range uint64(50) {
					b := newBench(t, seed)
					test(b, func(requests int) { b.askOf(store, dating, requests) })
				}
			})
		}
	}
}

func TestNoHabitOfAStorePutsARightClockInDoubt(t *testing.T) {
	forEachStore(t, map[string]dater{"down": roundsDown, "amazon": likeAmazon, "stale": isStale}, func(b *bench, ask func(int)) {
		ask(150)
		b.SurelyFreshFor()
		for range 500 {
			ask(4)
			b.expect(clock.Agreed, 0)
			if doubts := b.Doubts(); len(doubts) > 0 {
				b.Fatalf("the doubts are %v", doubts)
			}
		}
	})
}

func TestNoExactHabitHidesAnErrorOfHalfASecond(t *testing.T) {
	for _, skew := range []time.Duration{500 * ms, -500 * ms} {
		forEachStore(t, map[string]dater{"down": roundsDown, "amazon": likeAmazon}, func(b *bench, ask func(int)) {
			b.storeSkew = skew
			ask(150)
			if len(b.Doubts()) == 0 {
				b.Fatalf("dates that are %v ahead raise no doubt", skew)
			}
		})
	}
}
