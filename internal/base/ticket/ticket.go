// Package ticket gives all of a node's queues one order and one time limit.
//
// A transaction has one Ticket, which says how old it is. Each queue keeps its tenants apart by
// its own means, and serves a tenant's oldest transaction first. A request has one budget of time
// for all the queues that it meets. Both are issued once, on the node that the client is connected to,
// and survive retries, replays, forwarding and moves. So work that starts again keeps its place, and timeouts do not add up.
//
// Invariants:
//   - No request queues for longer than its budget. Time in which it runs, or waits for the store, is not counted.
//   - The oldest transaction is never the victim of a deadlock, and is never shed.
package ticket

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"
)

// ErrExpired means that a request has spent its whole budget in queues.
var ErrExpired = errors.New("the request has waited in queues for as long as it may")

// Ticket is a transaction's place in every queue. The zero Ticket has not been issued.
// A queue breaks ties by order of arrival.
type Ticket struct{ born time.Duration } // since origin

// origin makes a ticket one word, which is read from the monotonic clock.
var origin = time.Now()

// New returns a ticket that is younger than all before it.
func New() Ticket { return Aged(0) }

// Aged returns a ticket of the given Age. A ticket travels to another node as its age, so the two nodes' clocks need not agree.
func Aged(age time.Duration) Ticket { return Ticket{cmp.Or(time.Since(origin)-age, 1)} }

// Age returns the time since the ticket was issued.
func (t Ticket) Age() time.Duration { return time.Since(origin) - t.born }

// IsZero reports whether the ticket has yet to be issued.
func (t Ticket) IsZero() bool { return t.born == 0 }

// Compare is negative if t is the older.
func (t Ticket) Compare(other Ticket) int { return cmp.Compare(t.born, other.born) }

// Unlimited is the budget of work that keeps to timeouts of its own, such as DDL or a dump.
const Unlimited time.Duration = math.MaxInt64

// commitRefund is how much of its budget a request gets back for each commit. So a procedure
// that commits a million times may wait briefly for each, but cannot wait long again and again.
const commitRefund = time.Second

// Bearer is what a session shows to the queues: the ticket of its transaction, and the budget of its running request.
// The session keeps one Bearer for life, and gives each queue a pointer to it. Any goroutine may call its methods.
//
// A nil or zero Bearer is for work that has no client. It queues as a newcomer, and its budget is Unlimited.
type Bearer struct {
	born   atomic.Int64 // zero between requests
	budget atomic.Int64
	waited atomic.Int64
}

// Begin starts a request, which may wait in queues for so long.
func (b *Bearer) Begin(t Ticket, budget time.Duration) {
	b.waited.Store(0)
	b.budget.Store(int64(budget))
	b.born.Store(int64(t.born))
}

// End follows the request. Until the next Begin, the Bearer is like the zero one.
func (b *Bearer) End() { b.born.Store(0) }

func (b *Bearer) limited() bool {
	return b != nil && b.born.Load() != 0 && b.budget.Load() != int64(Unlimited)
}

// SetBudget changes the budget of the running request, unless that is Unlimited. What it has spent stays spent.
func (b *Bearer) SetBudget(budget time.Duration) {
	if b.limited() {
		b.budget.Store(int64(budget))
	}
}

// Ticket returns the ticket of the running request, or else a new one.
func (b *Bearer) Ticket() Ticket {
	if b != nil {
		if born := b.born.Load(); born != 0 {
			return Ticket{time.Duration(born)}
		}
	}
	return New()
}

// Committed says that the request has committed a transaction, as a procedure may many times. Its next transaction
// is as old as the part of its budget that stays spent. So a procedure does not go through a long queue again
// for each of its transactions, and one that loops does not keep a row to itself.
func (b *Bearer) Committed() {
	if b.born.Load() != 0 {
		b.Spend(-min(b.Waited(), commitRefund))
		b.born.Store(int64(Aged(b.Waited()).born))
	}
}

// TimedOut says that a statement has failed for lack of budget. Usually the request ends with that.
// If a procedure handles the error, it is that statement's client, and so gets a new budget as any client would.
func (b *Bearer) TimedOut() {
	if b != nil {
		b.waited.Store(0)
	}
}

// Left returns how much longer the request may wait. It is never negative.
func (b *Bearer) Left() time.Duration {
	if !b.limited() {
		return Unlimited
	}
	return max(time.Duration(b.budget.Load())-b.Waited(), 0)
}

// Waited returns how much of its budget the request has spent.
func (b *Bearer) Waited() time.Duration { return time.Duration(b.waited.Load()) }

// Spend counts a wait that has ended, here or on another node.
func (b *Bearer) Spend(waited time.Duration) {
	if b != nil {
		b.waited.Add(int64(waited))
	}
}

// Wait begins a wait in a queue. The context that it returns ends, with the cause ErrExpired, when the budget is spent.
// Call leave when the wait is over.
func (b *Bearer) Wait(ctx context.Context) (_ context.Context, leave func()) {
	began, cancel := time.Now(), context.CancelFunc(func() {})
	if left := b.Left(); left != Unlimited {
		ctx, cancel = context.WithTimeoutCause(ctx, left, ErrExpired)
	}
	return ctx, func() {
		cancel()
		b.Spend(time.Since(began))
	}
}
