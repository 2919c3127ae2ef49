package ticket

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestATicketKeepsItsPlaceOnAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := New()
		time.Sleep(time.Second)
		young := New()
		time.Sleep(time.Second)
		if arrived := Aged(old.Age()); arrived.Compare(young) >= 0 || arrived.Age() != 2*time.Second {
			t.Errorf("it arrived with an age of %v, beside one of %v", arrived.Age(), young.Age())
		}
	})
}

func TestWaitsShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bearer
		b.Begin(New(), 5*time.Second)
		_, leave := b.Wait(t.Context())
		time.Sleep(2 * time.Second)
		leave()
		time.Sleep(time.Hour) // running costs nothing
		b.Spend(time.Second)

		began := time.Now()
		ctx, leave := b.Wait(t.Context())
		<-ctx.Done()
		leave()
		if waited := time.Since(began); waited != 2*time.Second || !errors.Is(context.Cause(ctx), ErrExpired) || b.Left() != 0 {
			t.Errorf("the last wait took %v, ended with %v, and left %v", waited, context.Cause(ctx), b.Left())
		}
		b.Begin(b.Ticket(), time.Second)
		if b.Left() != time.Second {
			t.Errorf("the next request has %v", b.Left())
		}
	})
}

func TestWorkWithNoClientHasNoLimit(t *testing.T) {
	for _, b := range []*Bearer{nil, new(Bearer)} {
		b.Spend(time.Hour)
		ctx, leave := b.Wait(context.Background())
		if _, bounded := ctx.Deadline(); bounded || b.Left() != Unlimited || b.Ticket().IsZero() {
			t.Errorf("bounded: %v; left: %v; ticket: %v", bounded, b.Left(), b.Ticket())
		}
		leave()
	}
}

func TestAProcedureMayWaitBrieflyForEachOfManyCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bearer
		b.Begin(Aged(time.Hour), 5*time.Second)
		for range 100 {
			b.Spend(commitRefund / 2)
			b.Committed()
		}
		if b.Left() != 5*time.Second || b.Ticket().Age() != 0 {
			t.Errorf("after brief waits it has %v left, and an age of %v", b.Left(), b.Ticket().Age())
		}
		b.Spend(3 * commitRefund)
		b.Committed()
		if b.Left() != 3*time.Second || b.Ticket().Age() != 2*time.Second {
			t.Errorf("after a long wait it has %v left, and an age of %v", b.Left(), b.Ticket().Age())
		}
	})
}

func TestAQueueServesTheOldestFirstAndTiesByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q, other Queue[string]
		q.Join(New(), "young")
		q.Join(New(), "gone")
		q.Join(New(), "later")
		other.Join(Aged(time.Second), "old")
		q.Merge(&other)
		if !q.Leave("gone") || q.Leave("gone") || other.Len() > 0 {
			t.Error("a waiter did not leave exactly once")
		}
		for _, want := range []string{"old", "young", "later"} {
			if got := q.Take(0); got != want {
				t.Errorf("served %s in place of %s", got, want)
			}
		}
	})
}
