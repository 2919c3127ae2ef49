package lock

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
)

const ms = time.Millisecond

// span parses "a" as one key and "a-c" as a range.
func span(s string) kv.Span {
	if start, end, ok := strings.Cut(s, "-"); ok {
		return kv.Span{Start: []byte(start), End: []byte(end)}
	}
	return kv.Point([]byte(s))
}

func shared(s string) Request    { return Request{Span: span(s), Mode: Shared, Grip: Revocable} }
func exclusive(s string) Request { return Request{Span: span(s), Mode: Exclusive, Grip: Revocable} }
func firm(s string) Request      { return Request{Span: span(s), Mode: Exclusive, Grip: Firm} }

func soft(s string) Request {
	return Request{Span: span(s), Mode: Exclusive, Grip: Soft, Grace: 10 * ms, HolderTimeout: 50 * ms}
}

var errWaiting = errors.New("still waiting")

// client is an owner whose requests run in the background.
type client struct {
	*Owner
	t       *testing.T
	outcome chan error
}

func scenario(t *testing.T, name string, run func(t *testing.T, a, b, c client)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			table := new(Table)
			join := func() client { return client{table.NewOwner(ticket.New()), t, make(chan error, 1)} }
			run(t, join(), join(), join())
		})
	})
}

func (c client) asks(r Request, want error) {
	c.t.Helper()
	go func() { c.outcome <- c.Acquire(c.t.Context(), r) }()
	c.sees(want)
}

func (c client) sees(want error) {
	c.t.Helper()
	synctest.Wait()
	got := errWaiting
	select {
	case got = <-c.outcome:
	default:
	}
	if got != want {
		c.t.Fatalf("got %v, want %v", got, want)
	}
}

func TestQueueing(t *testing.T) {
	scenario(t, "readers do not pass a waiting writer", func(t *testing.T, a, b, c client) {
		a.asks(shared("k"), nil)
		b.asks(exclusive("k"), errWaiting)
		c.asks(shared("k"), errWaiting)
		a.Release(Firm)
		b.sees(nil)
		c.sees(errWaiting)
		b.Release(Firm)
		c.sees(nil)
	})
	scenario(t, "the oldest goes first, whenever it asked", func(t *testing.T, a, b, c client) {
		c.asks(exclusive("k"), nil)
		b.asks(exclusive("k"), errWaiting)
		a.asks(exclusive("k"), errWaiting)
		c.Release(Firm)
		a.sees(nil)
		b.sees(errWaiting)
	})
	scenario(t, "an elder that holds nothing can close a cycle by going ahead", func(t *testing.T, a, b, c client) {
		other := client{a.table.NewOwner(ticket.New()), t, make(chan error, 1)}
		other.asks(firm("m"), nil)
		b.asks(firm("x"), nil)
		c.asks(shared("k"), nil)
		b.asks(shared("k-n"), errWaiting)
		c.asks(firm("x"), errWaiting)
		a.asks(firm("k"), errWaiting) // so b is behind a, which waits for c, which waits for b
		other.Release(Firm)
		b.sees(nil)
	})
	scenario(t, "points do not pass a waiting range", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("b"), nil)
		b.asks(exclusive("a-"), errWaiting)
		c.asks(exclusive("z"), errWaiting)
		a.Release(Firm)
		b.sees(nil)
		c.sees(errWaiting)
	})
	scenario(t, "an upgrade passes those who wait for it", func(t *testing.T, a, b, c client) {
		a.asks(shared("k"), nil)
		b.asks(exclusive("k"), errWaiting)
		a.asks(exclusive("k"), nil)
	})
	scenario(t, "a waiter that times out lets the next go", func(t *testing.T, a, b, c client) {
		a.asks(shared("k"), nil)
		b.asks(Request{Span: span("k"), Mode: Exclusive, Grip: Firm, Timeout: time.Second}, errWaiting)
		c.asks(shared("k"), errWaiting)
		time.Sleep(time.Second)
		b.sees(ErrTimeout)
		c.sees(nil)
	})
	scenario(t, "cancellation", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("k"), nil)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { b.outcome <- b.Acquire(ctx, exclusive("k")) }()
		b.sees(errWaiting)
		cancel()
		b.sees(context.Canceled)
	})
	scenario(t, "no wait", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("k"), nil)
		a.asks(soft("s"), nil)
		a.Stall()
		b.asks(Request{Span: span("k"), Grip: Firm, NoWait: true}, ErrLocked)
		b.asks(Request{Span: span("s"), Grip: Firm, NoWait: true}, nil)
	})
	scenario(t, "a scan holds one lock", func(t *testing.T, a, b, c client) {
		for i := range 1000 {
			a.Acquire(t.Context(), exclusive(fmt.Sprintf("a%04d-a%04d", i, i+1)))
			a.Acquire(t.Context(), shared(fmt.Sprintf("b%04d-b%04d", 999-i, 1000-i)))
		}
		if spans := a.table.Stats().Spans; spans != 2 {
			t.Errorf("two scans hold %d locks", spans)
		}
		b.asks(exclusive("a1000"), nil)
		b.asks(shared("a0000"), errWaiting)
		c.asks(exclusive("b0999"), errWaiting)
	})
}

func TestDeadlock(t *testing.T) {
	scenario(t, "the youngest loses, whoever closes the cycle", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("a"), nil)
		b.asks(exclusive("b"), nil)
		c.asks(exclusive("c-e"), nil)
		c.asks(exclusive("a"), errWaiting)
		b.asks(shared("d"), errWaiting)
		a.asks(exclusive("b"), errWaiting)
		c.sees(ErrDeadlock)
		c.Release(Firm)
		b.sees(nil)
	})
	scenario(t, "two upgrades", func(t *testing.T, a, b, c client) {
		a.asks(shared("k"), nil)
		b.asks(shared("k"), nil)
		a.asks(exclusive("k"), errWaiting)
		b.asks(exclusive("k"), ErrDeadlock)
		b.Release(Firm)
		a.sees(nil)
	})
	scenario(t, "fairness gives way", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("a"), nil)
		b.asks(exclusive("a-z"), errWaiting)
		c.asks(exclusive("c"), errWaiting)
		a.asks(exclusive("c"), nil)
	})
	scenario(t, "a guess gives way", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("a"), nil)
		b.asks(soft("b"), nil)
		b.asks(exclusive("a"), errWaiting)
		a.asks(soft("b"), ErrTimeout)
		a.asks(exclusive("b"), nil)
	})
}

func TestRevocation(t *testing.T) {
	scenario(t, "only revocable locks, and only if wanted", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("wanted"), nil)
		a.asks(exclusive("unwanted"), nil)
		a.asks(firm("firm"), nil)
		b.asks(exclusive("wanted"), errWaiting)
		c.asks(exclusive("firm"), errWaiting)
		a.Stall()
		b.sees(nil)
		c.sees(errWaiting)
		a.Resume()
		if lost := a.Lost(); len(lost) != 1 || string(lost[0].Span.Start) != "wanted" {
			t.Errorf("lost %v", lost)
		}
		b.asks(exclusive("unwanted"), errWaiting)
		again := exclusive("wanted")
		again.Replayable = true
		a.asks(again, ErrDeadlock) // although it is the older
	})
	scenario(t, "the older loses no deadlock that its client would hear of", func(t *testing.T, a, b, c client) {
		a.Volunteer(true)
		a.asks(firm("a"), nil)
		b.asks(firm("b"), nil)
		b.asks(firm("a"), errWaiting)
		a.asks(firm("b"), errWaiting)
		b.sees(ErrDeadlock)
	})
	scenario(t, "a lost lock is regained first", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("k"), nil)
		a.Stall()
		b.asks(exclusive("k"), nil)
		c.asks(exclusive("k"), errWaiting)
		a.Resume()
		a.asks(a.Lost()[0], errWaiting)
		b.Release(Firm)
		a.sees(nil)
		if lost := a.Lost(); len(lost) != 0 {
			t.Errorf("still lost: %v", lost)
		}
	})
	scenario(t, "a soft lock lasts for its grace", func(t *testing.T, a, b, c client) {
		a.asks(soft("k"), nil)
		b.asks(soft("k"), errWaiting)
		time.Sleep(9 * ms)
		b.sees(errWaiting)
		time.Sleep(ms)
		b.sees(nil)
	})
	scenario(t, "a reader gives up on a holder who sits", func(t *testing.T, a, b, c client) {
		a.asks(soft("k"), nil)
		b.asks(soft("k"), errWaiting)
		a.asks(exclusive("k"), nil)
		time.Sleep(49 * ms)
		b.sees(errWaiting)
		time.Sleep(ms)
		b.sees(ErrTimeout)
		c.asks(soft("k"), ErrTimeout)
	})
	scenario(t, "a reader waits out a queue that moves", func(t *testing.T, a, b, c client) {
		a.asks(exclusive("k"), nil)
		b.asks(exclusive("k"), errWaiting)
		c.asks(soft("k"), errWaiting)
		time.Sleep(40 * ms)
		a.Release(Firm)
		b.sees(nil)
		time.Sleep(40 * ms)
		b.Release(Firm)
		c.sees(nil)
	})
}

// No request here has a timeout, so a missed deadlock or a lost wake-up blocks
// the bubble for ever, which fails the test.
func TestRandomRequestsExcludeAndFinish(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			table := new(Table)
			var wg sync.WaitGroup
			for worker := range uint64(10) {
				rng := rand.New(rand.NewPCG(seed, worker))
				wg.Go(func() {
					for range 25 {
						randomOwner(t, table, rng)
					}
				})
			}
			wg.Wait()
			if stats := table.Stats(); stats.Spans != 0 || stats.Waiting != 0 {
				t.Errorf("seed %d left %+v", seed, stats)
			}
		})
	}
}

func randomOwner(t *testing.T, table *Table, rng *rand.Rand) {
	o := table.NewOwner(ticket.New())
	defer o.Release(Firm)
	var kept []Request
	for range 1 + rng.IntN(5) {
		first := 'a' + rng.Int32N(12)
		r := Request{Span: span(string(first)), Mode: Mode(rng.IntN(2)), Grip: Grip(rng.IntN(3)), Grace: 2 * ms, HolderTimeout: 5 * ms}
		if r.Grip != Soft && rng.IntN(3) == 0 {
			r.Span = span(fmt.Sprintf("%c-%c", first, first+1+rng.Int32N(4)))
		}
		r.NoWait = rng.IntN(10) == 0
		var err error
		if !o.TryAcquire(r) {
			err = o.Acquire(t.Context(), r)
		}
		if err == ErrDeadlock {
			return
		}
		if err == nil && r.Grip == Firm {
			kept = append(kept, r)
		}
		stalls := rng.IntN(5) == 0
		if stalls {
			o.Stall()
		}
		time.Sleep(time.Duration(rng.IntN(3000)) * time.Microsecond)
		if stalls {
			o.Resume()
		}
		checkKept(t, o, kept)
	}
}

// checkKept searches without the index's help, so that it checks the index too.
func checkKept(t *testing.T, o *Owner, kept []Request) {
	o.table.mu.Lock()
	defer o.table.mu.Unlock()
	var holds []*hold
	for _, e := range o.table.index.points {
		holds = append(holds, e.holds...)
	}
	for entries := []*entry{o.table.index.ranges}; len(entries) > 0; entries = entries[1:] {
		if e := entries[0]; e != nil {
			holds, entries = append(holds, e.holds...), append(entries, e.left, e.right)
		}
	}
	for _, r := range kept {
		if !slices.ContainsFunc(holds, func(h *hold) bool { return h.owner == o && h.mode >= r.Mode && h.entry.span.Covers(r.Span) }) {
			t.Errorf("a firm lock on %q is gone", r.Span)
		}
	}
	for _, a := range holds {
		for _, b := range holds {
			if a.owner != b.owner && a.mode.conflicts(b.mode) && a.entry.span.Overlaps(b.entry.span) {
				t.Errorf("%q and %q are both held", a.entry.span, b.entry.span)
			}
		}
	}
}

// Each waiter holds a lock of its own, so every wait searches for a deadlock.
func BenchmarkHandOver(b *testing.B) {
	for _, waiters := range []int{1, 10, 1000} {
		b.Run(fmt.Sprint(waiters, " waiters"), func(b *testing.B) {
			table := new(Table)
			var wg sync.WaitGroup
			for i := range waiters {
				own, hot := exclusive(fmt.Sprint("own", i)), exclusive("hot")
				wg.Go(func() {
					for range b.N/waiters + 1 {
						o := table.NewOwner(ticket.New())
						o.Acquire(b.Context(), own)
						o.Acquire(b.Context(), hot)
						o.Release(Firm)
					}
				})
			}
			wg.Wait()
		})
	}
}

// BenchmarkApart has every processor lock keys that no other wants, so that only the table's mutex is shared.
func BenchmarkApart(b *testing.B) {
	var table Table
	var next atomic.Uint64
	b.RunParallel(func(pb *testing.PB) {
		r := Request{Span: kv.Point(fmt.Append(nil, next.Add(1))), Mode: Exclusive, Grip: Revocable}
		for pb.Next() {
			o := table.NewOwner(ticket.New())
			o.TryAcquire(r)
			o.Release(Firm)
		}
	})
}

func (c client) child() client { return client{c.NewChild(), c.t, make(chan error, 1)} }

func TestChildren(t *testing.T) {
	scenario(t, "a child does not wait for its parent, nor behind those who do", func(t *testing.T, a, b, _ client) {
		a.asks(firm("x"), nil)
		b.asks(firm("x"), errWaiting)
		child := a.child()
		child.asks(firm("x"), nil)
		child.Release(Firm)
		a.Release(Firm)
		b.sees(nil)
	})
	scenario(t, "a child closes a cycle through its parent, and the other owner loses", func(t *testing.T, a, b, _ client) {
		b.asks(firm("x"), nil)
		a.asks(firm("y"), nil)
		a.asks(firm("x"), errWaiting)
		child := b.child()
		child.asks(firm("y"), errWaiting)
		a.sees(ErrDeadlock)
		a.Release(Firm)
		child.sees(nil)
	})
	scenario(t, "a wait for the parent closes the cycle", func(t *testing.T, a, b, _ client) {
		b.asks(firm("x"), nil)
		a.asks(firm("y"), nil)
		child := b.child()
		child.asks(firm("y"), errWaiting)
		a.asks(firm("x"), ErrDeadlock)
		a.Release(Firm)
		child.sees(nil)
	})
	scenario(t, "of two parents the younger loses", func(t *testing.T, a, b, _ client) {
		a.asks(firm("x"), nil)
		b.asks(firm("y"), nil)
		ofB, ofA := b.child(), a.child()
		ofB.asks(firm("x"), errWaiting)
		ofA.asks(firm("y"), errWaiting)
		ofB.sees(ErrParentDeadlock)
		b.Release(Firm)
		ofA.sees(nil)
	})
	scenario(t, "children of one parent can deadlock with each other", func(t *testing.T, a, _, _ client) {
		first, second := a.child(), a.child()
		first.asks(firm("x"), nil)
		second.asks(firm("y"), nil)
		first.asks(firm("y"), errWaiting)
		second.asks(firm("x"), ErrDeadlock)
		second.Release(Firm)
		first.sees(nil)
	})
}
