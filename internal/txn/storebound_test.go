package txn

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

var storeBound = overload{hot: 100, others: 500, roundTrip: loopback, pool: 600, retry: noRetry, durable: true, seasoned: true}

func outage(length time.Duration) func(*application) {
	return func(a *application) {
		time.Sleep(time.Second)
		down := simstore.Typical()
		down.Outage = simstore.Refuse
		a.store.SetFaults(down)
		time.Sleep(length)
		a.store.SetFaults(simstore.Typical())
	}
}

func TestStoreBoundRowsDoNotStarveTheirPool(t *testing.T) {
	for _, o := range []overload{
		storeBound.with("one row", func(*overload) {}),
		storeBound.with("one row that is offered thirty times too much", func(o *overload) { o.hot = 300 }),
		storeBound.with("a dozen rows", func(o *overload) { o.siblings = 11 }),
		storeBound.with("a dozen rows, and clients that back off", func(o *overload) { o.siblings, o.retry = 11, backoff }),
		storeBound.with("a plain read, and then an update", func(o *overload) { o.orm = true }),
	} {
		t.Run(o.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				// The hot sales' p99 shows that the excess which had queued before shedding began was turned away too: or else it is 7 s.
				if got := o.run(w, 1, 6*time.Second); got.othersP99 > 250*ms || got.hotPerSecond < 6 || got.hotP99 > 3*time.Second {
					w.Error(got)
				}
			})
		})
	}
}

func TestStoreBoundQueuesThatHarmNobodyGetNoError(t *testing.T) {
	for _, o := range []overload{
		storeBound.with("a busy row that keeps up", func(o *overload) { o.hot = 6 }),
		storeBound.with("a burst at one instant", func(o *overload) { o.hot, o.extra = 3, burst(100, ms) }),
		storeBound.with("a burst of 400 ms", func(o *overload) { o.hot, o.extra = 3, burst(100, 400*ms) }),
		storeBound.with("a small pool", func(o *overload) { o.pool, o.others = 16, 50 }),
		storeBound.with("a pool for the row alone", func(o *overload) { o.pool, o.others, o.seasoned = 200, 0, false }),
		storeBound.with("workers beside a pool", func(o *overload) { o.hot, o.seasoned, o.extra = 0, false, workers(100, 5*ms, always(0)) }),
		storeBound.with("the backlog of an outage", func(o *overload) { o.pool, o.hot, o.others, o.extra = 100, 5, 150, outage(15*time.Second) }),
	} {
		t.Run(o.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				got := o.run(w, 1, 25*time.Second)
				if w.Stats().Shed > 0 {
					w.Error(got, w.Stats().Shed)
				}
			})
		})
	}
}

// Rows that keep up are cut short only while a sibling is overloaded, and must not keep each other shedding.
func TestSheddingEndsWithTheOverload(t *testing.T) {
	inWorld(t, func(w *world) {
		var afterwards uint64
		storeBound.with("", func(o *overload) {
			o.hot, o.extra = 0, func(a *application) {
				for n := range 10 {
					a.running.Go(func() { a.offer(rowKey('p', 1e6+1+n), 5, a.end) })
				}
				burst(600, 3*time.Second)(a)
				time.Sleep(3 * time.Second)
				afterwards = w.Stats().Shed
			}
		}).run(w, 1, 12*time.Second)
		if shed := w.Stats().Shed; shed == 0 || shed != afterwards {
			w.Errorf("%d were turned away, and %d of them in the overload", shed, afterwards)
		}
	})
}
