package txn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/txn/contention"
)

// A rush is clients that never rest, on virtual time. Each transaction reads some
// of a few rows, and then updates others, in any order.
type rush struct {
	name          string
	rows          int
	reads, writes int
	seesOwn       float64 // the share of its updates that follow a read of that row
	dawdles       float64
}

func (r rush) newSale(rng *rand.Rand) *sale {
	s := &sale{roundTrip: lan, dawdles: r.dawdles, rng: rng}
	for i := range r.reads + r.writes {
		key := rowKey('a', rng.IntN(r.rows))
		if i < r.reads || rng.Float64() < r.seesOwn {
			s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) {
				v, err := t.Get(ctx, key, Access{})
				return counterOf(v), err
			})
		}
		if i >= r.reads {
			s.statements = append(s.statements, func(ctx context.Context, t *Txn) (uint64, error) { return 0, increment(ctx, t, key) })
		}
	}
	return s
}

// run starts all the clients at once. It returns the commits in each second, and
// the client retries per commit.
func (r rush) run(w *world, seed uint64, clients, seconds int) (commits []uint64, retried float64) {
	w.reopen(w.env(), db.Options{})
	w.store.SetFaults(simstore.Typical())
	ctx, cancel := context.WithCancel(w.Context())
	cores := make(chan struct{}, 4)
	var wg sync.WaitGroup
	var retries atomic.Int64
	for i := range clients {
		wg.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, uint64(i))); ctx.Err() == nil; {
				s := r.newSale(rng)
				s.cores = cores
				if err := s.run(ctx, w.Manager); err != nil && ctx.Err() == nil {
					w.Error(err)
				}
				retries.Add(int64(s.retries))
			}
		})
	}
	var total uint64
	for range seconds {
		time.Sleep(time.Second)
		commits = append(commits, w.Stats().Commits-total)
		total += commits[len(commits)-1]
	}
	if *surveySeed != 0 {
		s := w.Stats()
		fmt.Printf("[waiting %4d permits %3d deadlocks %5d restarts %6d] ", s.Locks.Waiting, contention.GatesOf(&w.contention).Permits, s.Locks.Deadlocks, s.Restarts)
	}
	cancel()
	wg.Wait()
	return commits, float64(retries.Load()) / float64(total)
}

var rushes = []rush{
	{name: "3 of 500 rows", rows: 500, writes: 3, seesOwn: 0.2},
	{name: "the same, dawdling", rows: 500, writes: 3, seesOwn: 0.2, dawdles: 0.03},
	{name: "4 of 50 rows, blind", rows: 50, writes: 4},
	{name: "10 of 5,000 rows", rows: 5000, writes: 10},
	{name: "10 reads, then 3 of 200", rows: 200, reads: 10, writes: 3},
	{name: "20 reads, then 1 of 200", rows: 200, reads: 20, writes: 1},
}

// With no limit on open transactions, these commit under 30 a second.
func TestARushDoesNotCollapse(t *testing.T) {
	for _, c := range []struct {
		rush
		minPerSecond uint64
	}{{rushes[2], 1500}, {rushes[4], 800}} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if commits, _ := c.run(w, 1, 1000, 2); commits[1] < c.minPerSecond {
					w.Errorf("commits in each second: %d", commits)
				}
				time.Sleep(2 * contention.CalmTime)
				if contention.GatesOf(&w.contention).Closed > 0 {
					w.Error("admission control has outlasted the rush")
				}
			})
		})
	}
}

func TestSurveyRushes(t *testing.T) {
	if *surveySeed == 0 {
		t.Skip("needs -survey SEED")
	}
	for _, r := range rushes {
		t.Run(r.name, func(t *testing.T) {
			for _, clients := range []int{300, 1000, 3000} {
				inWorld(t, func(w *world) {
					commits, retried := r.run(w, *surveySeed, clients, 6)
					fmt.Printf("%-24s %4d clients  %5d  retried %.0f%%\n", r.name, clients, commits, 100*retried)
				})
			}
		})
	}
}
