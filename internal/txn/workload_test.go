package txn

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// A workload is sales arriving at random, on virtual time, at a real database on
// a 50-200 ms store. Each updates a photo, updates an account and inserts a
// licence. It models a SQL session's delays and its replay, but no limit on CPU.
type workload struct {
	name      string
	perSecond float64
	roundTrip time.Duration // mean time between statements
	oneRow    bool          // instead of a million photos with Zipf 0.99
	readFirst bool          // the client reads the photo, and sees its counter
	readPrice bool          // or sees only what no sale changes
	readAfter bool          // or does so after the update
	uploads   float64       // the share that insert an image after updating the photo
	misses    float64       // the share whose account is on a cold page
	quitters  float64       // the share whose client gives up at COMMIT, or saw the counter after all
	browsers  float64       // the share that only read the photo, and do not say so

	pipelined  bool
	predicts   bool    // its writes may be predicted
	declines   float64 // the share that lock the photo, and then buy nothing
	locksFirst bool    // the client reads the photo FOR UPDATE, and sees its counter
	mixed      bool    // every other client instead updates the photo, and then reads it
	hotAccount bool    // a fifth of sales update the same account
	eitherWay  bool    // a tenth update their account first, and all see its counter
	rewrites   float64 // the share that update the photo again at the end
	rollbacks  float64 // the share that end with ROLLBACK
	dawdles    float64 // the share of statements that come up to 100 ms late
}

const (
	statementTime = 50 * time.Microsecond // in the server, whether replayed or not
	connections   = 2000
)

type outcome struct {
	perSecond float64
	// appendedPerSecond counts commits as they enter the log. They are acknowledged in batches, so over
	// one second perSecond also depends, by a tenth or more, on where the store's replies happen to fall.
	appendedPerSecond float64
	// promptPerSecond counts those of them that had been acknowledged soon after that time.
	promptPerSecond float64
	p50, p99        time.Duration // of sales that did not wait for an upload or a page
	stalledP99      time.Duration
	retried         float64 // times that the client had to start again, per sale
	replayed        float64
}

func (o outcome) String() string {
	return fmt.Sprintf("%5.0f/s  p50 %4d  p99 %4d  stalled p99 %4d ms  retried %5.2f%%  replayed %5.1f%%", o.perSecond,
		o.p50.Milliseconds(), o.p99.Milliseconds(), o.stalledP99.Milliseconds(), 100*o.retried, 100*o.replayed)
}

var zipf = sync.OnceValue(func() []float64 {
	cumulative, sum := make([]float64, 1e6), 0.0
	for i := range cumulative {
		sum += math.Pow(float64(i+1), -0.99)
		cumulative[i] = sum
	}
	return cumulative
})

func zipfRank(rng *rand.Rand) int {
	cumulative := zipf()
	rank, _ := slices.BinarySearch(cumulative, rng.Float64()*cumulative[len(cumulative)-1])
	return rank
}

func rowKey(table byte, n int) []byte { return binary.BigEndian.AppendUint64([]byte{table}, uint64(n)) }

func counterOf(v kv.Value) uint64 {
	n, _ := binary.Uvarint(v.Data())
	return n
}

func increment(ctx context.Context, t *Txn, key []byte) error {
	v, err := t.Get(ctx, key, forUpdate)
	if err != nil {
		return err
	}
	return t.Amend(ctx, key, kv.NewValue(binary.AppendUvarint(nil, counterOf(v)+1)))
}

func extrapolateCounter(before, after, current kv.Value) kv.Value {
	return kv.NewValue(binary.AppendUvarint(nil, counterOf(current)+counterOf(after)-counterOf(before)))
}

// touch changes a key's bytes, but not its counter.
func touch(ctx context.Context, t *Txn, key []byte) error {
	v, err := t.Get(ctx, key, forUpdate)
	if err != nil {
		return err
	}
	return t.Amend(ctx, key, kv.NewValue(append(binary.AppendUvarint(nil, counterOf(v)), 0)))
}

// statement returns what its client sees.
type statement func(context.Context, *Txn) (uint64, error)

type sale struct {
	statements  []statement
	roundTrip   time.Duration
	dawdles     float64       // the share of statements that come up to 100 ms late
	cores       chan struct{} // nil if there is no limit
	rng         *rand.Rand
	stalls      bool
	browses     bool
	quits       bool
	durable     bool // each reply waits for the commits that it shows
	rollsBack   bool
	pipelined   bool
	extrapolate Extrapolator
	retries     int
}

func (wl workload) newSale(id int, rng *rand.Rand) *sale {
	s := &sale{roundTrip: wl.roundTrip, rng: rng, browses: rng.Float64() < wl.browsers}
	photo, account := rowKey('p', 0), rowKey('a', rng.IntN(100_000))
	if !wl.oneRow {
		photo = rowKey('p', zipfRank(rng))
	}
	s.pipelined, s.dawdles, s.rollsBack = wl.pipelined, wl.dawdles, wl.rollbacks > 0 && rng.Float64() < wl.rollbacks
	if wl.predicts {
		s.extrapolate = extrapolateCounter
	}
	if wl.hotAccount && rng.IntN(5) == 0 {
		account = rowKey('a', 0)
	}
	if wl.mixed && id%2 == 0 {
		wl.locksFirst, wl.readAfter = false, true
	}
	if wl.quitters > 0 && rng.Float64() < wl.quitters {
		s.quits, wl.readPrice, wl.readFirst = id%2 == 0, false, true
	}
	read := func(ctx context.Context, t *Txn) (uint64, error) {
		v, err := t.Get(ctx, photo, Access{})
		if wl.readPrice {
			return 0, err
		}
		return counterOf(v), err
	}
	if wl.readFirst || wl.readPrice || s.browses {
		s.statements = append(s.statements, read)
	}
	if s.browses {
		return s
	}
	if wl.locksFirst {
		s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) {
			v, err := t.Get(ctx, photo, explicit)
			return counterOf(v), err
		})
		if wl.declines > 0 && rng.Float64() < wl.declines {
			return s
		}
	}
	s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) { return 0, increment(ctx, t, photo) })
	if wl.readAfter {
		s.statements = append(s.statements, read)
	}
	cold, hasImage := rng.Float64() < wl.misses, rng.Float64() < wl.uploads
	s.stalls = cold || hasImage
	s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) {
		if cold {
			cold = false
			stallFor(ctx, t, 50*ms+time.Duration(rng.Int64N(int64(150*ms))))
		}
		if err := increment(ctx, t, account); err != nil || !wl.eitherWay {
			return 0, err
		}
		v, err := t.Get(ctx, account, Access{})
		return counterOf(v), err
	}, func(ctx context.Context, t *Txn) (uint64, error) {
		licence := value("licence")
		if hasImage {
			ref, err := t.Upload(ctx, fmt.Append(nil, "image ", id))
			if err != nil {
				return 0, err
			}
			licence = kv.NewValue(nil, ref)
		}
		return 0, t.Put(ctx, rowKey('l', id), licence)
	})
	n := len(s.statements)
	if wl.eitherWay && id%10 == 0 {
		s.statements = slices.Concat(s.statements[n-2:], s.statements[:n-2])
	}
	if wl.rewrites > 0 && rng.Float64() < wl.rewrites {
		s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) { return 0, touch(ctx, t, photo) })
	}
	return s
}

// stallFor waits as a read of a cold page would.
func stallFor(ctx context.Context, t *Txn, d time.Duration) {
	w := t.watch(ctx)
	defer w.close()
	defer base.Stall(w.observed)()
	time.Sleep(d)
}

// attempt returns ErrConflict if the client must start again.
func (s *sale) attempt(ctx context.Context, t *Txn) error {
	defer t.Abort()
	var seen []uint64
	for next, sent := 0, 0; ; next++ {
		if next == sent { // or else it is a replay
			sent++
			time.Sleep(s.roundTrip/2 + time.Duration(s.rng.ExpFloat64()*float64(s.roundTrip/2)))
			if s.dawdles > 0 && next > 0 && s.rng.Float64() < s.dawdles {
				time.Sleep(time.Duration(s.rng.Int64N(int64(100 * ms))))
			}
		}
		var result uint64
		var err error
		if next == len(s.statements) {
			if s.quits {
				return nil
			}
			if s.rollsBack {
				err = t.Rollback(ctx)
			} else {
				_, err = t.Commit(ctx)
			}
			if err == nil {
				return nil
			}
		} else {
			t.Refresh()
			result, err = s.statements[next](ctx, t)
			s.compute()
			if err == nil {
				err = t.EndStatement(ctx)
			}
			if err == nil && s.durable && next == sent-1 {
				err = t.ConfirmShown(ctx)
			}
		}
		switch {
		case errors.Is(err, ErrDeadlock) && t.restarts == 0:
			return ErrConflict
		case Restartable(err):
			t.Restart()
			next = -1
		case err != nil:
			return err
		case next == len(seen):
			seen = append(seen, result)
		case seen[next] != result:
			return ErrConflict
		}
	}
}

func (s *sale) compute() {
	if s.cores != nil {
		s.cores <- struct{}{}
		defer func() { <-s.cores }()
	}
	time.Sleep(statementTime)
}

func (s *sale) run(ctx context.Context, m *Manager) error {
	for ; ctx.Err() == nil; s.retries++ {
		if err := s.attempt(ctx, m.Begin(Options{Wary: s.retries > 0, Pipelined: s.pipelined, Extrapolate: s.extrapolate})); err != ErrConflict {
			return err
		}
	}
	return ctx.Err()
}

// run measures for the given time, after a second to warm up. Sales that are
// unfinished two seconds later are given up, and count with the wait so far.
func (wl workload) run(w *world, seed uint64, length time.Duration) outcome {
	w.reopen(w.env(), db.Options{})
	w.store.SetFaults(simstore.Typical())
	begin := time.Now().Add(time.Second)
	end := begin.Add(length)
	ctx, cancel := context.WithDeadline(w.Context(), end.Add(2*time.Second))
	defer cancel()

	var (
		mu               sync.Mutex
		waits            = map[bool][]time.Duration{}
		done, retries, n int
		prompt           uint64
		wg               sync.WaitGroup
	)
	appended := make(chan uint64, 2)
	for _, at := range []time.Time{begin, end} {
		time.AfterFunc(time.Until(at), func() { appended <- w.Stats().Commits })
	}
	pool, rng := make(chan struct{}, connections), rand.New(rand.NewPCG(seed, 0))
	for ; time.Now().Before(end); n++ {
		time.Sleep(time.Duration(rng.ExpFloat64() / wl.perSecond * float64(time.Second)))
		s, start := wl.newSale(n, rand.New(rand.NewPCG(seed, uint64(n+1)))), time.Now()
		wg.Go(func() {
			pool <- struct{}{}
			err := s.run(ctx, w.Manager)
			<-pool
			if err != nil && ctx.Err() == nil {
				w.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			retries += s.retries
			if start.After(begin) {
				waits[s.stalls] = append(waits[s.stalls], time.Since(start))
			}
			if now := time.Now(); err == nil && now.After(begin) && now.Before(end) {
				done++
			}
			if err == nil && time.Since(end) < 250*ms {
				prompt++
			}
		})
	}
	wg.Wait()
	checkBooks(w)
	stats := w.Stats()
	if stats.HeldBack > 0 && !wl.eitherWay {
		w.Errorf("%d sales were held back, though they take their locks in one order", stats.HeldBack)
	}
	atBegin := <-appended
	atEnd := <-appended
	return outcome{
		appendedPerSecond: float64(atEnd-atBegin) / length.Seconds(),
		promptPerSecond:   (float64(min(prompt, atEnd)) - float64(atBegin)) / length.Seconds(),
		perSecond:         float64(done) / length.Seconds(),
		p50:               quantile(waits[false], 0.5), p99: quantile(waits[false], 0.99), stalledP99: quantile(waits[true], 0.99),
		retried: float64(retries) / float64(stats.Commits), replayed: float64(stats.Restarts) / float64(stats.Commits),
	}
}

func quantile(waits []time.Duration, q float64) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)-1))]
}

// checkBooks checks that each commit is in the photos, accounts and licences once.
func checkBooks(w *world) {
	t := w.Begin(Options{})
	defer t.Abort()
	sums := map[byte]uint64{}
	it := t.Scan(w.Context(), kv.Span{}, kv.Ascending, Access{})
	for it.Next() {
		if table := it.Key()[0]; table == 'l' {
			sums[table]++
		} else {
			sums[table] += counterOf(it.Value())
		}
	}
	w.must(it.Err())
	if n := w.Stats().Commits; sums['p'] != n || sums['a'] != n || sums['l'] != n {
		w.Errorf("%d commits left photos, accounts and licences at %d, %d and %d", n, sums['p'], sums['a'], sums['l'])
	}
}

const loopback, lan = 100 * time.Microsecond, 400 * time.Microsecond

// Each case collapses without one of the scheduler's tactics.
func TestContentionDoesNotCollapse(t *testing.T) {
	for _, c := range []struct {
		workload
		minPerSecond, maxRetried float64
		maxP99                   time.Duration
	}{
		{workload{name: "stalls give up locks", perSecond: 2000, roundTrip: lan, readFirst: true, uploads: 0.01, misses: 0.05}, 1800, 0.03, 250 * ms},
		{workload{name: "a crowd skips the queue", perSecond: 3000, roundTrip: lan, oneRow: true}, 2700, 0, 250 * ms},
		{workload{name: "even after a read", perSecond: 5000, roundTrip: 2 * ms, readPrice: true}, 4500, 0, 300 * ms},
		{workload{name: "and so do those already in it", perSecond: 5000, roundTrip: 5 * ms, readPrice: true}, 4500, 0, 400 * ms},
		{workload{name: "though a few replays fail", perSecond: 3000, roundTrip: lan, oneRow: true, readPrice: true, quitters: 0.002}, 2700, 0.05, 400 * ms},
		{workload{name: "but not if it is to see the row", perSecond: 2000, roundTrip: loopback, oneRow: true, readAfter: true}, 1500, 0.01, 2 * time.Second},
		{workload{name: "readers queue under overload", perSecond: 3000, roundTrip: loopback, oneRow: true, readFirst: true}, 1500, 0.01, 3 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if got := c.run(w, 1, time.Second); got.promptPerSecond < c.minPerSecond || got.retried > c.maxRetried || got.p99 > c.maxP99 {
					w.Error(got)
				}
			})
		})
	}
}

var surveySeed = flag.Uint64("survey", 0, "print how each workload fares with this seed")

func TestSurvey(t *testing.T) {
	if *surveySeed == 0 {
		t.Skip("needs -survey SEED")
	}
	for _, wl := range []workload{
		{name: "sale", perSecond: 5000, roundTrip: loopback, readFirst: true},
		{name: "sale, LAN", perSecond: 5000, roundTrip: lan, readFirst: true},
		{name: "sale, 1% images", perSecond: 5000, roundTrip: loopback, readFirst: true, uploads: 0.01},
		{name: "sale, 5% misses", perSecond: 5000, roundTrip: loopback, readFirst: true, misses: 0.05},
		{name: "sale, both, LAN", perSecond: 5000, roundTrip: lan, readFirst: true, uploads: 0.01, misses: 0.05},
		{name: "sale, half browse, LAN", perSecond: 5000, roundTrip: lan, readFirst: true, browsers: 0.5},
		{name: "price only, LAN", perSecond: 5000, roundTrip: lan, readPrice: true},
		{name: "price only, 1 ms away", perSecond: 5000, roundTrip: ms, readPrice: true},
		{name: "price only, both, 1 ms", perSecond: 5000, roundTrip: ms, readPrice: true, uploads: 0.01, misses: 0.05},
		{name: "price only, 5 ms away", perSecond: 5000, roundTrip: 5 * ms, readPrice: true},
		{name: "sale, 1 ms away", perSecond: 5000, roundTrip: ms, readFirst: true},
		{name: "one row, price only, LAN", perSecond: 3000, roundTrip: lan, oneRow: true, readPrice: true},
		{name: "no read, both, LAN", perSecond: 5000, roundTrip: lan, uploads: 0.01, misses: 0.05},
		{name: "read after, LAN", perSecond: 5000, roundTrip: lan, readAfter: true},
		{name: "one row", perSecond: 3000, roundTrip: loopback, oneRow: true},
		{name: "one row, LAN", perSecond: 3000, roundTrip: lan, oneRow: true},
		{name: "one row, both, LAN", perSecond: 3000, roundTrip: lan, oneRow: true, uploads: 0.01, misses: 0.05},
		{name: "one row, read after", perSecond: 3000, roundTrip: loopback, oneRow: true, readAfter: true},
		{name: "one row, read, 1000/s", perSecond: 1000, roundTrip: loopback, oneRow: true, readFirst: true},
		{name: "one row, read, 2000/s", perSecond: 2000, roundTrip: loopback, oneRow: true, readFirst: true},
		{name: "one row, read, 8000/s", perSecond: 8000, roundTrip: loopback, oneRow: true, readFirst: true},
		{name: "one row, read, 20 ms away", perSecond: 100, roundTrip: 20 * ms, oneRow: true, readFirst: true},
	} {
		inWorld(t, func(w *world) { fmt.Printf("%-26s %v\n", wl.name, wl.run(w, *surveySeed, 5*time.Second)) })
	}
}
