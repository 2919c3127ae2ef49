package takeover

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// aheadClock is another machine's, which can run on while this one is frozen.
type aheadClock struct {
	clock.System
	by       atomic.Int64
	readings atomic.Int64
}

func (c *aheadClock) Now() clock.Instant {
	c.readings.Add(1)
	return c.System.Now().Add(time.Duration(c.by.Load()))
}

// servingNode is a node that takes spares as witnesses. Its store never tells the time.
type servingNode struct {
	*clock.Panel
	t       *testing.T
	address string
}

func newServingNode(t *testing.T, onLoopback bool) servingNode {
	own, mux := clock.NewChecked(clock.System{}), http.NewServeMux()
	t.Cleanup(own.Convene(&clock.Witness{Read: func(ctx context.Context) (clock.Told, error) {
		<-ctx.Done()
		return clock.Told{}, ctx.Err()
	}}))
	(&Witnesses{Clock: own, StoreID: "ID", OnLoopback: onLoopback}).Serve(t.Context(), mux)
	web := httptest.NewServer(mux)
	t.Cleanup(web.Close)
	return servingNode{clock.PanelOf(own), t, web.Listener.Addr().String()}
}

// addSpare offers a clock again and again, as BearWitness does, until stop is called.
func (n servingNode) addSpare(c clock.Clock) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var spare sync.WaitGroup
	spare.Go(func() {
		for clock.Sleep(ctx, 10*time.Millisecond) == nil {
			tellTime(ctx, c, n.address, "ID")
		}
	})
	n.t.Cleanup(spare.Wait)
	return cancel
}

func (n servingNode) await(what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatal("gave up waiting until", what)
		}
	}
}

func (n servingNode) check() {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	if err := n.Check(ctx); err != nil {
		n.t.Fatal("no witness answered:", err)
	}
}

func TestASpareIsAWitnessThatShowsAFreeze(t *testing.T) {
	n, spare := newServingNode(t, false), new(aheadClock)
	spare.by.Store(int64(time.Hour))
	stop := n.addSpare(spare)
	n.await("the spare is a witness", func() bool { return n.Peers() == 1 })
	n.check()
	leased := clock.System{}.Now()
	n.check()
	if n.Horizon(10*time.Minute) > leased {
		t.Error("a new lease has lapsed")
	}
	spare.by.Add(int64(20 * time.Minute))
	n.check()
	if n.Horizon(10*time.Minute) <= leased {
		t.Error("a lease has outlasted a freeze")
	}
	stop()
	n.await("the spare is gone", func() bool { return n.Peers() == 0 })
}

func TestASpareOnTheSameMachineIsAWitnessOnlyOnLoopback(t *testing.T) {
	n, spare := newServingNode(t, false), new(aheadClock)
	n.addSpare(spare)
	n.await("the spare has been judged", func() bool { return spare.readings.Load() >= 2 })
	if n.Peers() != 0 {
		t.Error("a spare that would be frozen along with the node is its witness")
	}
	n = newServingNode(t, true)
	n.addSpare(spare)
	n.check()
}

func TestOnlyThoseWhoKnowTheStoreAreWitnesses(t *testing.T) {
	n, stranger := newServingNode(t, true), new(aheadClock)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	tellTime(ctx, stranger, n.address, "GUESS")
	if stranger.readings.Load() > 0 {
		t.Error("a stranger was asked the time")
	}
}
