package quota

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// crowd is admitted by an idle node, waits for its database to open, and then computes for so many slices.
func (n *node) crowd(size, slices int, beforeTheWait func(*Seat)) (refused int64) {
	var count atomic.Int64
	for _, seat := range seatsOf(n.T, n.shares, "moved", size) {
		n.clients.Go(func() {
			err := seat.Begin(n.Context(), cost(slices), Refusable)
			beforeTheWait(seat)
			seat.StallBegan()
			time.Sleep(time.Second)
			seat.StallEnded()
			for i := 0; i < slices && err == nil; i++ {
				n.compute(slice)
				err = seat.Yield(n.Context())
			}
			if atEnd := seat.End(); atEnd != err {
				n.Errorf("Yield gave %v, and End %v", err, atEnd)
			} else if err != nil {
				count.Add(1)
			}
		})
	}
	n.clients.Wait()
	return count.Load()
}

func TestACrowdThatWaitedForItsDatabaseIsAnsweredOrRefusedSoon(t *testing.T) {
	simulate(t, func(n *node) {
		began := time.Now()
		refused := n.crowd(1200, 50, func(*Seat) {})
		n.Logf("%d were refused, and the last was answered after %v", refused, time.Since(began))
		if time.Since(began) > 2*maxWait || refused == 1200 {
			n.Fail()
		}
	})
}

func TestWhichOfACrowdAreNeverRefusedOnceTheyHaveBegun(t *testing.T) {
	for name, c := range map[string]struct {
		size, slices int
		before       func(*Seat)
	}{
		"short ones":              {1200, longSlices, func(*Seat) {}},
		"those of a small pool":   {smallPool, 200, func(*Seat) {}},
		"those that have effects": {400, 50, (*Seat).Spare},
		"those that have got far": {400, 50, func(s *Seat) {
			for range earlyYields {
				s.Yield(t.Context())
			}
		}},
	} {
		simulate(t, func(n *node) {
			if refused := n.crowd(c.size, c.slices, c.before); refused > 0 {
				n.Errorf("%s: %d were refused", name, refused)
			}
		})
	}
}

// wake waits for the processor, as a goroutine must before it can do anything. It keeps it through first, unless that blocks, and then computes.
func (n *node) wake(first func(), then time.Duration) {
	n.processor <- struct{}{}
	done := make(chan struct{})
	go func() {
		first()
		close(done)
	}()
	select {
	case <-done:
		time.Sleep(then)
		n.worked.Add(int64(then))
		<-n.processor
	case <-time.After(time.Nanosecond):
		<-n.processor
		<-done
		n.compute(then)
	}
}

// They plan, which no Yield interrupts, as soon as they wake.
func TestACrowdThatWakesAtOnceDoesNotSilenceTheNode(t *testing.T) {
	for name, c := range map[string]struct {
		others      int
		wait, limit time.Duration
	}{
		"an idle node opens their database": {0, time.Second, 200 * ms},
		"a busy node opens it":              {10, time.Second, 20 * ms},
		"a busy node fetches their page":    {10, longStall / 2, 20 * ms},
	} {
		simulate(t, func(n *node) {
			n.traffic("other", 0, slice).loop(c.others, 5*time.Second)
			time.Sleep(time.Second)
			ready := make(chan struct{})
			for _, seat := range seatsOf(n.T, n.shares, "moved", 2000) {
				n.clients.Go(func() {
					seat.Begin(n.Context(), cost(slice), Admitted)
					defer seat.End()
					seat.StallBegan()
					<-ready
					n.wake(seat.Rejoin, slice)
				})
			}
			time.Sleep(c.wait)
			close(ready)
			for range 20 {
				time.Sleep(slice)
				began := time.Now()
				n.compute(0)
				if waited := time.Since(began); waited > c.limit {
					n.Errorf("%s: a heartbeat waited for %v", name, waited)
				}
			}
		})
	}
}

// A replay yields, but has no Begin or End.
func TestWhatRunsBetweenStatementsIsNeverRefused(t *testing.T) {
	shares := New(Limits{})
	seat := seatsOf(t, shares, "busy", smallPool+1)[0]
	seat.Begin(t.Context(), cost(slice), Refusable)
	seat.End()
	Overwhelm(t.Context(), shares)
	for range earlyYields {
		time.Sleep(slice)
		if err := seat.Yield(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStatementsBeginTheQueueIfTheDispatcherGetsNoProcessor(t *testing.T) {
	for name, step := range map[string]func(*Seat){"waking": (*Seat).Rejoin, "computing": func(s *Seat) { s.Yield(context.Background()) }} {
		synctest.Test(t, func(t *testing.T) {
			shares := New(Limits{})
			defer shares.giveUpQueue()
			seat := shares.NewSeat()
			seat.Begin(t.Context(), cost(slice), Refusable)
			shares.rest(t.Context(), reviewEvery)
			for want := range 2 {
				time.Sleep(swampedAfter)
				go func() {
					for range yieldsPerLook {
						step(seat)
					}
				}()
				synctest.Wait()
				if got := shares.Stats().Waiting; got != want {
					t.Errorf("%s: %d are waiting, want %d", name, got, want)
				}
			}
		})
	}
}

// A prepare has its statement's fingerprint, and is always short.
func TestPreparingALongStatementDoesNotLetItIntoTheShortLane(t *testing.T) {
	simulate(t, func(n *node) {
		const report, length = 50 * ms, 20 * time.Second
		n.traffic("busy", 0, report).offer(report/5, length)
		lookups := n.traffic("busy", 0, slice/10).offer(20*ms, length)
		preparer := seatsOf(n.T, n.shares, "busy", 1)[0]
		n.clients.Go(func() {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * ms) {
				preparer.Begin(n.Context(), cost(report), Admitted)
				preparer.End()
			}
		})
		lookups.after(length / 2)
		got := lookups.after(length / 2)
		n.Logf("%d lookups were refused, and %d served, with a p99 of %v", got.refused, len(got.waits), got.p99())
		if got.refused > 0 || got.p99() > 50*ms {
			n.Fail()
		}
	})
}
