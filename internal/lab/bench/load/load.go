// Package load generates the traffic of a benchmark, and measures its waits.
package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Schedule is an open loop: arrivals come at random, at a mean rate, whether or
// not earlier ones have finished. A closed loop would stop asking when the system
// stalls, and so hide the stall from its own percentiles.
type Schedule struct {
	// PerSecond is the mean rate. Zero closes the loop after all, to find a
	// ceiling: each worker goes again as soon as it has finished.
	PerSecond float64
	Duration  time.Duration
	// Workers is how many arrivals can be served at once. Others wait their
	// turn, and that time counts against them. Workers start as they are needed.
	Workers int
	Seed    uint64
	// Finish, if it is closed, ends the arrivals before Duration is up.
	Finish <-chan struct{}
}

func (s Schedule) goesOn(ctx context.Context) bool {
	select {
	case <-s.Finish:
		return false
	default:
		return ctx.Err() == nil
	}
}

// Run calls do for each arrival, with the moment it was due. It stops at the
// first error.
func (s Schedule) Run(ctx context.Context, do func(worker int, due time.Time) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if s.PerSecond == 0 {
		s.runClosed(ctx, cancel, do)
		return context.Cause(ctx)
	}
	arrivals := make(chan time.Time)
	serve := func(worker int) {
		for due := range arrivals {
			if err := do(worker, due); err != nil {
				cancel(err)
			}
		}
	}
	var workers sync.WaitGroup
	random, start, started := rand.New(rand.NewPCG(s.Seed, 0)), time.Now(), 0
	for at := time.Duration(0); at < s.Duration && s.goesOn(ctx); {
		due := start.Add(at)
		at += time.Duration(random.ExpFloat64() / s.PerSecond * float64(time.Second))
		time.Sleep(time.Until(due))
		select {
		case arrivals <- due:
			continue
		default:
		}
		if worker := started; worker < s.Workers {
			started++
			workers.Go(func() { serve(worker) })
		}
		arrivals <- due
	}
	close(arrivals)
	workers.Wait()
	return context.Cause(ctx)
}

func (s Schedule) runClosed(ctx context.Context, fail func(error), do func(worker int, due time.Time) error) {
	var workers sync.WaitGroup
	end := time.Now().Add(s.Duration)
	for worker := range s.Workers {
		workers.Go(func() {
			for now := time.Now(); now.Before(end) && s.goesOn(ctx); now = time.Now() {
				if err := do(worker, now); err != nil {
					fail(err)
				}
			}
		})
	}
	workers.Wait()
}

// Zipf draws numbers below N, the one of rank r with a chance in proportion to
// 1/r^s. (math/rand's needs s > 1.) Ranks are scattered, so that hot keys are not
// neighbours.
type Zipf struct {
	n, stride uint64
	s, total  float64
	head      []float64 // the cumulative weights of the first ranks
}

// exactRanks are drawn from a table. Beyond them, the sum is close enough to its integral.
const exactRanks = 1000

// NewZipf returns a distribution over n numbers, with skew s below 1.
func NewZipf(n uint64, s float64) *Zipf {
	z := &Zipf{n: n, s: s, stride: 2654435761} // a prime, so ranks map one to one
	for rank := uint64(1); rank <= min(n, exactRanks); rank++ {
		z.total += math.Pow(float64(rank), -s)
		z.head = append(z.head, z.total)
	}
	z.total += z.integral(float64(n)+0.5) - z.integral(float64(len(z.head))+0.5)
	return z
}

func (z *Zipf) integral(x float64) float64 { return math.Pow(x, 1-z.s) / (1 - z.s) }

// Draw returns a number from 0 to N-1.
func (z *Zipf) Draw(random *rand.Rand) uint64 {
	weight := random.Float64() * z.total
	index, _ := slices.BinarySearch(z.head, weight)
	rank := uint64(index) + 1
	if index == len(z.head) {
		beyond := weight - z.head[index-1] + z.integral(float64(index)+0.5)
		rank = min(uint64(math.Pow(beyond*(1-z.s), 1/(1-z.s))+0.5), z.n)
	}
	return z.OfRank(rank)
}

// OfRank returns the number that has a rank, counting from 1 for the most likely.
func (z *Zipf) OfRank(rank uint64) uint64 { return rank * z.stride % z.n }

// Waits is a histogram of waits. It is safe for concurrent use.
type Waits struct {
	mu        sync.Mutex
	histogram *hdrhistogram.Histogram
}

// Summary describes a set of waits.
type Summary struct {
	Count                int64
	P50, P99, P999, Most time.Duration
}

// Record adds a wait.
func (w *Waits) Record(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.histogram == nil {
		w.histogram = hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	}
	w.histogram.RecordValue(min(wait, time.Hour).Microseconds())
}

// Take summarizes the waits recorded since the last Take.
func (w *Waits) Take() Summary {
	w.mu.Lock()
	h := w.histogram
	w.histogram = nil
	w.mu.Unlock()
	if h == nil {
		return Summary{}
	}
	at := func(percent float64) time.Duration {
		return time.Duration(h.ValueAtPercentile(percent)) * time.Microsecond
	}
	return Summary{Count: h.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Most: at(100)}
}
