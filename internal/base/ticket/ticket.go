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
type Ticket struct{ born time.Time }

// New returns a ticket that is younger than all before it.
func New() Ticket { return Ticket{time.Now()} }

// Aged returns a ticket of the given Age. A ticket travels to another node as its age, so the two nodes' clocks need not agree.
func Aged(age time.Duration) Ticket { return Ticket{time.Now().Add(-age)} }

// Age returns the time since the ticket was issued.
func (t Ticket) Age() time.Duration { return time.Since(t.born) }

// IsZero reports whether the ticket has yet to be issued.
func (t Ticket) IsZero() bool { return t.born.IsZero() }

// Compare is negative if t is the older.
func (t Ticket) Compare(other Ticket) int { return t.born.Compare(other.born) }

// Unlimited is the budget of work that keeps to timeouts of its own, such as DDL or a dump.
const Unlimited time.Duration = math.MaxInt64

// Bearer is what a session shows to the queues: the ticket of its transaction, and the budget of its running request.
// The session keeps one Bearer for life, and gives each queue a pointer to it.
//
// A nil or zero Bearer is for work that has no client. It queues as a newcomer, and its budget is Unlimited.
// Begin must not overlap other calls. The other methods may be called from any goroutine.
type Bearer struct {
	ticket Ticket
	budget time.Duration
	waited atomic.Int64
}

// Begin starts a request, which may wait in queues for so long. A request that has come from another node brings what is left of its budget.
func (b *Bearer) Begin(t Ticket, budget time.Duration) {
	b.ticket, b.budget = t, budget
	b.waited.Store(0)
}

func (b *Bearer) begun() bool { return b != nil && !b.ticket.IsZero() }

// Ticket returns the ticket that Begin was given, or else a new one.
func (b *Bearer) Ticket() Ticket {
	if !b.begun() {
		return New()
	}
	return b.ticket
}

// Left returns how much longer the request may wait. It is never negative.
func (b *Bearer) Left() time.Duration {
	if !b.begun() || b.budget == Unlimited {
		return Unlimited
	}
	return max(b.budget-b.Waited(), 0)
}

// Waited returns how much of its budget the request has spent.
func (b *Bearer) Waited() time.Duration { return time.Duration(b.waited.Load()) }

// Spend counts a wait that has ended, here or on another node.
func (b *Bearer) Spend(waited time.Duration) {
	if b != nil {
		b.waited.Add(int64(waited))
	}
}

// Queue begins a wait. The context that it returns ends, with the cause ErrExpired, when the budget is spent.
// Call leave when the wait is over.
func (b *Bearer) Queue(ctx context.Context) (_ context.Context, leave func()) {
	began, cancel := time.Now(), context.CancelFunc(func() {})
	if left := b.Left(); left != Unlimited {
		ctx, cancel = context.WithTimeoutCause(ctx, left, ErrExpired)
	}
	return ctx, func() {
		cancel()
		b.Spend(time.Since(began))
	}
}
