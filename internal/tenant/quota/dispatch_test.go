package quota

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// node is a Machine with one processor, in virtual time, that runs goroutines in their order of arrival.
type node struct {
	*testing.T
	shares    *Shares
	processor chan struct{}
	worked    atomic.Int64
	slowness  atomic.Int64 // how many times longer than it should all work takes
	clients   sync.WaitGroup
}

func simulate(t *testing.T, test func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{T: t, shares: New(Limits{}), processor: make(chan struct{}, 1)}
		n.slowness.Store(1)
		ctx, stop := context.WithCancel(t.Context())
		var dispatcher sync.WaitGroup
		dispatcher.Go(func() { n.shares.Dispatch(ctx, n) })
		defer dispatcher.Wait()
		defer stop()
		test(n)
		n.clients.Wait()
		time.Sleep(3 * calmAfter)
		if n.shares.saturated.Load() || n.shares.Stats().Waiting != 0 {
			t.Error("an idle node still has a queue")
		}
	})
}

func (n *node) Worked() time.Duration { return time.Duration(n.worked.Load()) }
func (n *node) Processors() int       { return 1 }

func (n *node) AwaitIdle() {
	time.Sleep(time.Nanosecond) // those that are ready go first
	n.compute(0)
}

func (n *node) compute(d time.Duration) {
	n.processor <- struct{}{}
	time.Sleep(d * time.Duration(n.slowness.Load()))
	n.worked.Add(int64(d))
	<-n.processor
}

// cost is a Statement that computes for so long.
type cost time.Duration

func (c cost) Fingerprint() string { return time.Duration(c).String() }

// traffic is one kind of transaction, of one tenant.
type traffic struct {
	*node
	tenant     string
	statements []time.Duration
	timeout    time.Duration

	mu sync.Mutex
	outcome
}

type outcome struct {
	waits             []time.Duration
	refused, timedOut int
}

func (o outcome) p99() time.Duration {
	if len(o.waits) == 0 {
		return time.Hour
	}
	return slices.Sorted(slices.Values(o.waits))[len(o.waits)*99/100]
}

// traffic gives the tenant so many idle sessions, beside one for each running transaction.
func (n *node) traffic(tenant string, idle int, statements ...time.Duration) *traffic {
	seatsOf(n.T, n.shares, tenant, idle)
	return &traffic{node: n, tenant: tenant, statements: statements, timeout: time.Hour}
}

func (tr *traffic) transact() {
	ctx, cancel := context.WithTimeout(tr.Context(), tr.timeout)
	defer cancel()
	seat, began := tr.shares.NewSeat(), time.Now()
	defer seat.Close()
	err := seat.Move(tr.tenant)
	for i, left := range tr.statements {
		if err = seat.Begin(ctx, cost(left), i == 0); err != nil {
			if i > 0 && errors.Is(err, ErrOverloaded) {
				tr.Error("an open transaction was refused")
			}
			break
		}
		for ; left > slice; left -= slice {
			tr.compute(slice)
			seat.Yield(ctx)
		}
		tr.compute(left)
		seat.End()
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	switch {
	case err == nil:
		tr.waits = append(tr.waits, time.Since(began))
	case errors.Is(err, ErrOverloaded):
		tr.refused++
	default:
		tr.timedOut++
	}
}

// offer is an open loop.
func (tr *traffic) offer(every, length time.Duration) *traffic {
	tr.clients.Go(func() {
		for range length / every {
			tr.clients.Go(tr.transact)
			time.Sleep(every)
		}
	})
	return tr
}

// loop is a closed one.
func (tr *traffic) loop(clients int, length time.Duration) *traffic {
	end := time.Now().Add(length)
	for range clients {
		tr.clients.Go(func() {
			for time.Now().Before(end) {
				tr.transact()
			}
		})
	}
	return tr
}

// after returns what has happened since it was last called.
func (tr *traffic) after(d time.Duration) (o outcome) {
	time.Sleep(d)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	o, tr.outcome = tr.outcome, outcome{}
	return o
}

func TestAnOverloadedNodeKeepsItsGoodputAndItsQuietTenant(t *testing.T) {
	for name, statements := range map[string][]time.Duration{"sales": {ms / 2, ms / 2, ms / 2, ms / 2}, "reports": {20 * ms}} {
		for _, times := range []time.Duration{2, 5} {
			simulate(t, func(n *node) {
				each := statements[0] * time.Duration(len(statements))
				flood := n.traffic("flood", 100, statements...).offer(each/times, 10*time.Second)
				quiet := n.traffic("quiet", 100, ms/10).offer(10*ms, 10*time.Second)
				flood.after(5 * time.Second)
				quiet.after(0)
				if o := flood.after(5 * time.Second); len(o.waits) < int(5*time.Second/each)*95/100 || o.p99() > 100*ms || o.refused == 0 {
					n.Errorf("%s, %d times: %d done, with a p99 of %v, and %d refused", name, times, len(o.waits), o.p99(), o.refused)
				}
				if o := quiet.after(0); o.p99() > 5*ms || o.refused > 0 {
					n.Errorf("%s, %d times: the quiet tenant's p99 is %v, and %d were refused", name, times, o.p99(), o.refused)
				}
				n.clients.Wait()
				flood.after(0)
				if o := flood.offer(2*each, time.Second).after(2 * time.Second); o.p99() > 2*each || o.refused > 0 {
					n.Errorf("%s, afterwards: the p99 is %v, and %d were refused", name, o.p99(), o.refused)
				}
			})
		}
	}
}

func TestNobodyIsRefusedWithoutLastingOverload(t *testing.T) {
	for name, start := range map[string]func(*node){
		"a small pool":               func(n *node) { n.traffic("d", 0, 100*ms).loop(smallPool, 20*time.Second) },
		"a few of many sessions":     func(n *node) { n.traffic("d", 1000, 500*ms).loop(16, 20*time.Second) },
		"a large pool that is quick": func(n *node) { n.traffic("d", 0, ms/2).loop(500, 5*time.Second) },
		"a short queue that gathers in one database": func(n *node) {
			for tenant, clients := range map[string]int{"a": 500, "b": 5, "c": 5, "d": 5} {
				n.traffic(tenant, 100, ms/2).loop(clients, 10*time.Second)
			}
		},
		"a burst that drains": func(n *node) {
			n.traffic("d", 100, ms).offer(2*ms, 10*time.Second).loop(3000, 1)
		},
		"a stall": func(n *node) {
			n.traffic("d", 100, ms).loop(20, 10*time.Second).offer(2*ms, 10*time.Second).after(time.Second)
			n.processor <- struct{}{}
			time.Sleep(5 * time.Second)
			<-n.processor
		},
		"a loaded host": func(n *node) {
			n.slowness.Store(50)
			n.traffic("d", 0, ms/2).loop(500, 3*time.Minute)
		},
	} {
		simulate(t, func(n *node) {
			n.traffic("other", 0, 50*ms).loop(10, 1).after(300 * ms) // so that it begins with a queue
			start(n)
			n.clients.Wait()
			if stats := n.shares.Stats(); stats.Refused > 0 || stats.Waited < time.Minute {
				n.Errorf("%s: %+v", name, stats)
			}
		})
	}
}

func TestASmallPoolIsNotRefusedBesideAFlood(t *testing.T) {
	simulate(t, func(n *node) {
		flood := n.traffic("flood", 100, 20*ms).offer(4*ms, 10*time.Second)
		small := n.traffic("small", 0, 50*ms).loop(smallPool, 10*time.Second)
		if o := small.after(10 * time.Second); o.refused > 0 || len(o.waits) < 60 || flood.after(0).refused == 0 {
			n.Errorf("%d were refused, and %d done", o.refused, len(o.waits))
		}
	})
}

func TestRefusalsComeBeforeClientsGiveUp(t *testing.T) {
	simulate(t, func(n *node) {
		flood := n.traffic("d", 100, ms)
		flood.timeout = time.Second
		flood.offer(ms/3, 8*time.Second).after(4 * time.Second)
		if o := flood.after(4 * time.Second); o.timedOut > 0 {
			n.Errorf("%d timed out, and %d were refused", o.timedOut, o.refused)
		}
	})
}

func TestShortStatementsPassLongOnes(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic("d", 0, 300*ms).loop(8, 10*time.Second).after(time.Second)
		if o := n.traffic("d", 0, ms/10).offer(5*ms, 8*time.Second).after(8 * time.Second); o.p99() > 5*ms {
			n.Errorf("the p99 of lookups is %v", o.p99())
		}
	})
}

func TestNoKindOfStatementStarves(t *testing.T) {
	for name, others := range map[string][]time.Duration{
		"short statements":  {ms / 2},
		"long statements":   {time.Second},
		"open transactions": slices.Repeat([]time.Duration{ms / 2}, 2000),
	} {
		simulate(t, func(n *node) {
			n.traffic("d", 0, others...).loop(20, 10*time.Second).after(time.Second)
			short, long := n.traffic("d", 0, ms/10).loop(1, 9*time.Second), n.traffic("d", 0, 20*ms).loop(1, 9*time.Second)
			if s, l := len(short.after(9*time.Second).waits), len(long.after(0).waits); s < 100 || l < 10 {
				n.Errorf("beside %s, %d short ones were done, and %d long", name, s, l)
			}
		})
	}
}

func TestOpenTransactionsThatAllTurnLongKeepToTheirShare(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic("greedy", 0, ms/10, 100*ms).loop(150, 1).after(time.Second)
		if o := n.traffic("quiet", 0, ms/10).offer(10*ms, 5*time.Second).after(5 * time.Second); o.p99() > 5*ms {
			n.Errorf("the neighbour's p99 is %v", o.p99())
		}
	})
}

func TestAStatementThatBlocksInItsTurnHoldsUpNobody(t *testing.T) {
	simulate(t, func(n *node) {
		others := n.traffic("d", 0, ms/2).loop(20, 2*time.Second)
		others.after(time.Second)
		for _, seat := range seatsOf(n.T, n.shares, "d", 10) {
			n.clients.Go(func() { seat.Begin(n.Context(), cost(0), Admitted) })
		}
		if done := len(others.after(time.Second).waits); done < 1900 {
			n.Errorf("only %d were done", done)
		}
	})
}

func TestATenantDoesNotPayForItsWaits(t *testing.T) {
	simulate(t, func(n *node) {
		n.traffic("busy", 0, ms/2).loop(20, 10*time.Second).after(time.Second)
		for _, seat := range seatsOf(n.T, n.shares, "cold", 20) {
			n.clients.Go(func() {
				began := time.Now()
				for range 50 {
					seat.Begin(n.Context(), cost(0), Refusable)
					seat.StallBegan()
					time.Sleep(100 * ms)
					seat.StallEnded()
					seat.End()
				}
				if each := time.Since(began) / 50; each > 105*ms {
					n.Errorf("a read of 100 ms took %v", each)
				}
			})
		}
	})
}

func TestAStatementAllocatesNothingWhileThereIsRoom(t *testing.T) {
	seat, ctx := New(Limits{}).NewSeat(), t.Context()
	if allocations := testing.AllocsPerRun(100, func() {
		seat.Begin(ctx, cost(0), Refusable)
		seat.Yield(ctx)
		seat.End()
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkStatementWithRoom(b *testing.B) {
	shares := New(Limits{})
	b.RunParallel(func(pb *testing.PB) {
		for seat, ctx := shares.NewSeat(), b.Context(); pb.Next(); seat.End() {
			seat.Begin(ctx, cost(0), Refusable)
		}
	})
}

func BenchmarkAwaitIdle(b *testing.B) {
	r, err := OpenRuntime()
	if err != nil {
		b.Fatal(err)
	}
	defer r.Close()
	for b.Loop() {
		r.AwaitIdle()
	}
}

// A heartbeat is no statement, so it waits only for those that have been let out of the queue.
func TestACrowdThatWaitedForItsDatabaseDoesNotSilenceTheNode(t *testing.T) {
	for name, neighbours := range map[string]int{"an idle node": 0, "a saturated node": 20} {
		simulate(t, func(n *node) {
			n.traffic("other", 0, ms/2).loop(neighbours, 10*time.Second).after(time.Second)
			opened := make(chan struct{})
			for _, seat := range seatsOf(n.T, n.shares, "moved", 2000) {
				n.clients.Go(func() {
					seat.Begin(n.Context(), cost(3*slice), Admitted)
					defer seat.End()
					seat.StallBegan()
					<-opened
					n.processor <- struct{}{} // it learns that its wait is over only once it runs
					seat.StallEnded()
					time.Sleep(slice / 10)
					<-n.processor
					for range 3 {
						seat.Yield(n.Context())
						n.compute(slice)
					}
				})
				time.Sleep(ms / 4)
			}
			time.Sleep(2 * longStall)
			n.traffic("other", 0, ms/10).offer(5*ms, time.Second).after(200 * ms)
			close(opened)
			for range 50 {
				began := time.Now()
				n.AwaitIdle()
				if waited := time.Since(began); waited > time.Second {
					n.Errorf("%s: a heartbeat waited %v", name, waited)
				}
				time.Sleep(100 * ms)
			}
		})
	}
}

// Every 100 ms, as when the store answers, 120 clients come at once.
func TestAnOverloadedNodeDoesNotIdleBetweenBursts(t *testing.T) {
	simulate(t, func(n *node) {
		flood := n.traffic("d", 100, ms)
		for i := range 200 {
			if i == 150 {
				flood.after(0)
			}
			flood.loop(120, 1)
			time.Sleep(100 * ms)
		}
		if o := flood.after(0); len(o.waits) < 4750 || o.p99() > 250*ms || o.refused == 0 {
			n.Errorf("%d done, with a p99 of %v, and %d refused", len(o.waits), o.p99(), o.refused)
		}
	})
}
