// Package queues is a seeded simulation of a flooded node's queues: for the processors, for working memory, at gates and for rows.
// It checks the invariants of package ticket against clocks and ages that it keeps itself. See ../README.md.
package queues

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/txn"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 10, "how many seeds to run")
	until = flag.String("until", "", "report only failures that match this, and stop at the first")
)

const (
	ms     = time.Millisecond
	length = 20 * time.Second
)

// flood is what a seed decides.
type flood struct {
	name          string
	clients, rows int
	locks         int           // in each transaction
	elsewhere     float64       // the share of transactions that use rows of their own
	hold          time.Duration // the most that a client thinks between statements
	compute       time.Duration // for each statement
	memoryBytes   int64         // likewise
}

// drawFlood takes each kind of flood in turn, so that a few seeds have them all.
func drawFlood(seed uint64) flood {
	rng := rand.New(rand.NewPCG(seed, 0))
	f := flood{clients: 300 + rng.IntN(300), rows: 10 + rng.IntN(30), locks: 2 + rng.IntN(3), hold: time.Duration(100+rng.IntN(200)) * ms, compute: ms / 50}
	switch seed % 5 {
	case 0:
		f.name = "a convoy"
	case 1:
		f.name, f.rows, f.locks, f.elsewhere, f.hold = "a hot row in a shared pool", 1, 1, 0.6, f.hold/5
	case 2:
		f.name, f.rows, f.hold, f.compute = "too few processors", 10_000, ms, time.Duration(2+rng.IntN(3))*ms
	case 3:
		f.name, f.rows, f.compute, f.memoryBytes = "too little memory", 10_000, ms/10, int64(4+rng.IntN(8))<<20
	case 4:
		f.name, f.compute, f.memoryBytes = "all at once", ms, 2<<20
	}
	return f
}

// node has one processor, which runs goroutines in their order of arrival. It implements quota.Machine.
type node struct {
	flood
	ctx       context.Context
	end       time.Time
	manager   *txn.Manager
	shares    *quota.Shares
	memory    *workmem.Pool
	processor chan struct{}
	worked    atomic.Int64

	mu       sync.Mutex
	births   map[*client]time.Time // of the open transactions
	failures []string
	events   map[string]int
}

func (n *node) Worked() time.Duration { return time.Duration(n.worked.Load()) }
func (n *node) Processors() int       { return 1 }

func (n *node) AwaitIdle() {
	time.Sleep(time.Nanosecond) // those that are ready go first
	n.work(0)
}

func (n *node) work(d time.Duration) {
	n.processor <- struct{}{}
	time.Sleep(d)
	n.worked.Add(int64(d))
	<-n.processor
}

func (n *node) fail(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failures = append(n.failures, fmt.Sprintf(format, args...))
}

func (n *node) count(event string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.events[event]++
}

// simulate adds to events, and returns the failures.
func simulate(t *testing.T, seed uint64, events map[string]int) (failures []string) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), seed)
		t.Cleanup(store.Close)
		manager := txn.NewManager(dbtest.OpenIn(t, dbtest.NewEnv(t, store.Bucket("node")), base.NewDatabaseID(), dbtest.Unpaced()))
		t.Cleanup(manager.Close)
		ctx, stop := context.WithCancel(t.Context())
		n := &node{
			flood: drawFlood(seed), ctx: ctx, end: time.Now().Add(length), manager: manager, shares: quota.New(quota.Limits{}),
			memory: workmem.NewPool(64 << 20), processor: make(chan struct{}, 1), births: map[*client]time.Time{}, events: events,
		}
		var dispatcher, clients sync.WaitGroup
		dispatcher.Go(func() { n.shares.Dispatch(ctx, n) })
		for id := range n.clients {
			clients.Go(n.newClient(seed, id).run)
		}
		clients.Wait()
		stop()
		dispatcher.Wait()
		events["held back at a gate"] += int(manager.Stats().HeldBack)
		failures = n.failures
	})
	return failures
}

// mustHappen keeps the simulation from passing by doing nothing.
var mustHappen = []string{
	"committed", "committed by the oldest", "deadlock", "held back at a gate", "moved", "no time left for a lock",
	"no time left for a turn", "no time left for memory", "overloaded", "shed", "started over",
}

func TestQueues(t *testing.T) {
	wanted, events := regexp.MustCompile(*until), map[string]int{}
	for seed := *first; seed < *first+*seeds; seed++ {
		for _, failure := range simulate(t, seed, events) {
			if wanted.MatchString(failure) {
				t.Fatalf("seed %d failed, with %+v:\n%s", seed, drawFlood(seed), failure)
			}
		}
	}
	t.Log(events)
	for _, event := range mustHappen {
		if events[event] == 0 && *seeds >= 10 {
			t.Errorf("this never happened: %s", event)
		}
	}
}
