package txn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/txn/contention"
)

// An overload is an application with one pool of connections, on virtual time. Some of its sales
// want one hot photo, which they lock and then hold for four round trips. The others want any photo.
type overload struct {
	name        string
	hot, others float64 // arrivals a second
	roundTrip   time.Duration
	pool        int
	elsewhere   int // idle connections of other applications
	retry       retryPolicy
	orm         bool // a sale reads the photo plainly, and not for update
	patient     bool
	durable     bool // replies wait for the commits that they show, so a photo sells about eight times a second
	seasoned    bool // the connections have done other work before the run, and so are known to be shared
	siblings    int  // more hot photos, of which the nth gets 1/(n+1) as many sales
	// extra, if it is not nil, runs beside the arrivals from the start of the measurement.
	extra func(*application)
}

// retryPolicy is what a client does when it is turned away.
type retryPolicy struct {
	name      string
	tries     int // 0 for no limit
	backsOff  bool
	keepsConn bool
}

var (
	noRetry        = retryPolicy{name: "no retry", tries: 1}
	backoff        = retryPolicy{name: "backoff, 4 tries", tries: 4, backsOff: true}
	atOnce         = retryPolicy{name: "at once, 4 tries", tries: 4, keepsConn: true}
	endlessBackoff = retryPolicy{name: "backoff, for ever", backsOff: true}
	endlessAtOnce  = retryPolicy{name: "at once, for ever"}
	endlessInPlace = retryPolicy{name: "at once, for ever, same connection", keepsConn: true}
)

var hotPhoto = rowKey('p', 0)

// application is one run of an overload.
type application struct {
	overload
	*world
	ctx        context.Context
	begin, end time.Time // of the measurement
	idle       chan *Client
	cores      chan struct{}
	running    sync.WaitGroup

	mu      sync.Mutex
	rng     *rand.Rand
	sales   int
	waits   map[bool][]time.Duration // by whether the sale was hot; of those that were not given up
	hotDone int
	givenUp int
}

type containment struct {
	othersP99, hotP99 time.Duration
	hotPerSecond      float64
	shedPerSecond     float64
	givenUpPerSecond  float64
}

func (c containment) String() string {
	return fmt.Sprintf("others' p99 %5d ms  hot row %4.0f/s, p99 %5d ms  turned away %5.0f/s  given up %4.0f/s",
		c.othersP99.Milliseconds(), c.hotPerSecond, c.hotP99.Milliseconds(), c.shedPerSecond, c.givenUpPerSecond)
}

func (o overload) start(w *world, seed uint64, length time.Duration) (*application, context.CancelFunc) {
	const cores = 8
	w.reopen(w.env(), db.Options{})
	w.store.SetFaults(simstore.Typical())
	a := &application{
		overload: o, world: w, begin: time.Now().Add(time.Second), idle: make(chan *Client, o.pool), cores: make(chan struct{}, cores),
		rng: rand.New(rand.NewPCG(seed, 0)), waits: map[bool][]time.Duration{},
	}
	for range o.pool {
		c := &Client{Patient: o.patient, Connections: func() int { return o.pool + o.elsewhere }}
		for i := 0; o.seasoned && i < 10; i++ {
			w.Begin(Options{Client: c}).Abort()
		}
		a.idle <- c
	}
	a.end = a.begin.Add(length)
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithDeadline(w.Context(), a.end.Add(2*time.Second))
	return a, cancel
}

// run gives the others a second's start, and then measures from the first hot sale, so that the time
// that it takes to notice the overload counts. Sales that are unfinished two seconds after the end
// count with their wait so far.
func (o overload) run(w *world, seed uint64, length time.Duration) containment {
	a, cancel := o.start(w, seed, length)
	defer cancel()
	a.running.Go(func() { a.offer(nil, o.others, a.end) })
	time.Sleep(time.Until(a.begin))
	if o.extra != nil {
		a.running.Go(func() { o.extra(a) })
	}
	for n := 1; n <= o.siblings; n++ {
		a.running.Go(func() { a.offer(rowKey('p', 1e6+n), o.hot/float64(n+1), a.end) })
	}
	a.offer(hotPhoto, o.hot, a.end)
	shed := w.Stats().Shed
	a.running.Wait()
	checkBooks(w)
	return containment{
		othersP99: quantile(a.waits[false], 0.99), hotP99: quantile(a.waits[true], 0.99), hotPerSecond: float64(a.hotDone) / length.Seconds(),
		shedPerSecond: float64(shed) / length.Seconds(), givenUpPerSecond: float64(a.givenUp) / length.Seconds(),
	}
}

func (a *application) newRand() (id int, _ *rand.Rand) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sales++
	return a.sales, rand.New(rand.NewPCG(a.rng.Uint64(), 0))
}

// offer starts sales at random times, of a hot photo or, if that is nil, of any.
func (a *application) offer(hot []byte, perSecond float64, until time.Time) {
	_, rng := a.newRand()
	for perSecond > 0 && time.Now().Before(until) {
		time.Sleep(time.Duration(rng.ExpFloat64() / perSecond * float64(time.Second)))
		a.running.Go(func() { a.sell(hot) })
	}
	time.Sleep(time.Until(until))
}

func (a *application) newSale(hot []byte) *sale {
	id, rng := a.newRand()
	photo, account, access := hot, rowKey('a', rng.IntN(1e6)), explicit
	if hot == nil {
		photo = rowKey('p', 1+rng.IntN(1e6))
	}
	if a.orm {
		access = Access{}
	}
	return &sale{roundTrip: a.roundTrip, durable: a.durable, cores: a.cores, rng: rng, statements: []statement{
		func(context.Context, *Txn) (uint64, error) { return 0, nil }, // BEGIN
		func(ctx context.Context, t *Txn) (uint64, error) {
			v, err := t.Get(ctx, photo, access)
			return counterOf(v), err
		},
		func(ctx context.Context, t *Txn) (uint64, error) { return 0, increment(ctx, t, photo) },
		func(ctx context.Context, t *Txn) (uint64, error) { return 0, increment(ctx, t, account) },
		func(ctx context.Context, t *Txn) (uint64, error) {
			return 0, t.Put(ctx, rowKey('l', id), value("licence"))
		},
	}}
}

// try runs a sale on a connection until it commits, or fails other than by a conflict.
func (a *application) try(s *sale, c *Client) error {
	for ; a.ctx.Err() == nil; s.retries++ {
		err := s.attempt(a.ctx, a.Begin(Options{Client: c, Wary: s.retries > 0}))
		if errors.Is(err, ErrShed) {
			time.Sleep(a.roundTrip) // ROLLBACK
		}
		if err != ErrConflict {
			return err
		}
	}
	return a.ctx.Err()
}

func (a *application) sell(hot []byte) {
	s, start, c := a.newSale(hot), time.Now(), <-a.idle
	err := a.try(s, c)
	for tries, pause := 1, 20*ms; errors.Is(err, ErrShed) && tries != a.retry.tries; tries++ {
		if !a.retry.keepsConn {
			a.idle <- c
		}
		if a.retry.backsOff {
			time.Sleep(pause/2 + time.Duration(s.rng.Int64N(int64(pause))))
			pause = min(2*pause, time.Second)
		}
		if !a.retry.keepsConn {
			c = <-a.idle
		}
		err = a.try(s, c)
	}
	a.idle <- c
	a.record(hot != nil, start, err)
}

func (a *application) record(hot bool, start time.Time, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case errors.Is(err, ErrShed):
		a.givenUp++
		return
	case err != nil && a.ctx.Err() == nil:
		a.Error(err)
	case err == nil && hot && time.Now().Before(a.end):
		a.hotDone++
	}
	if !start.Before(a.begin) {
		a.waits[hot] = append(a.waits[hot], time.Since(start))
	}
}

// workers returns a closed loop, in which each worker has a connection of its own, and follows each
// hot sale with some others. The workers start at even intervals.
func workers(n int, interval time.Duration, othersPerTurn func(*rand.Rand) int) func(*application) {
	return func(a *application) {
		for range n {
			c := <-a.idle
			_, rng := a.newRand()
			a.running.Go(func() {
				for time.Now().Before(a.end) {
					start := time.Now()
					err := a.try(a.newSale(hotPhoto), c)
					a.record(true, start, err)
					for i := othersPerTurn(rng); i > 0 && err == nil; i-- {
						err = a.try(a.newSale(nil), c)
					}
				}
			})
			time.Sleep(interval)
		}
	}
}

// borrowers returns a closed loop, in which each worker takes a connection from the pool for each hot sale.
func borrowers(n int) func(*application) {
	return func(a *application) {
		for range n {
			a.running.Go(func() {
				for time.Now().Before(a.end) {
					a.sell(hotPhoto)
				}
			})
		}
	}
}

func always(n int) func(*rand.Rand) int { return func(*rand.Rand) int { return n } }

func burst(sales int, over time.Duration) func(*application) {
	return func(a *application) { a.offer(hotPhoto, float64(sales)/over.Seconds(), time.Now().Add(over)) }
}

func holdFor(d time.Duration) func(*application) {
	return func(a *application) {
		t := a.Begin(Options{})
		defer t.Abort()
		a.get(t, string(hotPhoto), explicit)
		time.Sleep(d)
	}
}

// With round trips of 1 ms the hot row takes about 235 sales a second, and with those of 100 µs about 1,650.
var (
	small = overload{hot: 470, others: 500, roundTrip: ms, pool: 300, retry: noRetry}
	large = overload{hot: 470, others: 4500, roundTrip: ms, pool: 2000, retry: noRetry}
	near  = overload{hot: 3300, others: 3000, roundTrip: loopback, pool: 2000, retry: noRetry}
)

func (o overload) with(name string, change func(*overload)) overload {
	o.name = name
	change(&o)
	return o
}

// threats are the cases that shedding is for.
var threats = []overload{
	small.with("clients that do not retry", func(*overload) {}),
	small.with("clients that back off", func(o *overload) { o.retry = backoff }),
	small.with("clients that retry at once", func(o *overload) { o.retry = atOnce }),
	small.with("a plain read, and then an update", func(o *overload) { o.orm = true }),
}

// expectedWaits are the cases in which MySQL's users expect to wait, and must get no error.
var expectedWaits = []overload{
	small.with("a few behind a long holder", func(o *overload) { o.hot, o.extra = 3, holdFor(3*time.Second) }),
	small.with("many behind a long holder", func(o *overload) { o.hot, o.extra = 100, holdFor(2*time.Second) }),
	small.with("a backlog that drains slowly", func(o *overload) { o.pool, o.hot, o.extra = 600, 180, holdFor(2*time.Second) }),
	small.with("a burst at one instant", func(o *overload) { o.hot, o.extra = 100, burst(200, ms) }),
	small.with("a burst of 400 ms", func(o *overload) { o.hot, o.extra = 100, burst(250, 400*ms) }),
	small.with("a busy row that keeps up", func(o *overload) { o.hot = 210 }),
	small.with("two seconds of overload, with connections to spare", func(o *overload) { o.pool, o.hot, o.extra = 2000, 100, burst(700, 2*time.Second) }),
	small.with("an open loop on the row alone", func(o *overload) { o.others = 0 }),
	small.with("a closed loop on the row alone", func(o *overload) { o.hot, o.others, o.extra = 0, 0, workers(300, 0, always(0)) }),
	small.with("the same, ramping up, beside a pool", func(o *overload) { o.hot, o.pool, o.extra = 0, 400, workers(300, 5*ms, always(0)) }),
	small.with("workers that claim a job, then finish it", func(o *overload) { o.hot, o.pool, o.extra = 0, 400, workers(300, 5*ms, always(1)) }),
	small.with("a closed loop with a short wait, in a shared pool", func(o *overload) { o.hot, o.roundTrip, o.extra = 0, 2*loopback, borrowers(300) }),
	small.with("clients that have opted out", func(o *overload) { o.patient = true }),
}

func TestAHotRowDoesNotStarveItsPool(t *testing.T) {
	for _, o := range threats {
		t.Run(o.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if got := o.run(w, 1, 4*time.Second); got.othersP99 > 250*ms || got.hotPerSecond < 210 {
					w.Error(got)
				}
			})
		})
	}
}

func TestExpectedWaitsGetNoError(t *testing.T) {
	for _, o := range expectedWaits {
		t.Run(o.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				got := o.run(w, 1, 6*time.Second)
				if w.Stats().Shed > 0 {
					w.Error(got)
				}
			})
		})
	}
}

// Clients that keep their connections and retry at once free none, so they had better queue.
func TestSheddingStopsWhenItHelpsNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		o := small.with("", func(o *overload) { o.retry = endlessInPlace })
		got := o.run(w, 1, 4*time.Second)
		if shed := w.Stats().Shed; shed == 0 || shed > 2*contention.MaxSequels || got.hotPerSecond < 210 {
			w.Error(got)
		}
	})
}

// Clients that retry at once through their pool must not take the processors from the row's holder.
func TestARetryStormIsPaced(t *testing.T) {
	inWorld(t, func(w *world) {
		o := small.with("", func(o *overload) { o.hot, o.retry = 1000, endlessAtOnce })
		if got := o.run(w, 1, 2*time.Second); got.shedPerSecond > float64(time.Second/contention.ShedInterval) || got.hotPerSecond < 210 {
			w.Error(got)
		}
	})
}

func TestSurveyOverloads(t *testing.T) {
	if *surveySeed == 0 {
		t.Skip("needs -survey SEED")
	}
	cases := []overload{
		near.with("same machine", func(*overload) {}),
		near.with("same machine, backoff", func(o *overload) { o.retry = backoff }),
		near.with("same machine, pool of 1,000", func(o *overload) { o.pool = 1000 }),
		large.with("pool of 800", func(o *overload) { o.pool = 800 }),
		large.with("a tenth too much", func(o *overload) { o.hot = 260 }),
		large.with("ten times too much", func(o *overload) { o.hot = 2350 }),
		large.with("plain read", func(o *overload) { o.orm = true }),
		small.with("pool of 50, 5 ms away", func(o *overload) { o.pool, o.roundTrip, o.hot, o.others = 50, 5*ms, 100, 100 }),
		small.with("one pool of many", func(o *overload) { o.elsewhere = 5000 }),
		small.with("workers with irregular jobs", func(o *overload) {
			o.hot, o.pool, o.extra = 0, 400, workers(300, 5*ms, func(rng *rand.Rand) int { return rng.IntN(3) })
		}),
	}
	for _, retry := range []retryPolicy{noRetry, backoff, atOnce, endlessBackoff, endlessAtOnce, endlessInPlace} {
		cases = append(cases, large.with(retry.name, func(o *overload) { o.retry = retry }))
	}
	for _, o := range cases {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			for _, policy := range []string{"queue", "shed"} {
				o.patient = policy == "queue"
				inWorld(t, func(w *world) { fmt.Printf("%-36s %-5s %v\n", o.name, policy, o.run(w, *surveySeed, 20*time.Second)) })
			}
		})
	}
	for _, o := range expectedWaits {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) { fmt.Printf("%-52s %v\n", o.name, o.run(w, *surveySeed, 20*time.Second)) })
		})
	}
}
