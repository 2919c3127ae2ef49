// Package quota keeps one tenant from taking all of a node's connections, its
// memory for large statements, or its processors. The store client, the memtables
// and the cache each see to their own sharing.
//
// Connections and memory have fixed limits. Statements have none until the processors are saturated.
// Then each needs a turn (turn.go). Unless it would be next anyway, it waits in a queue until a processor has
// nothing else to do (dispatch.go). The queue is fair to tenants (queue.go), and refuses new transactions if it stays long (overload.go).
//
// Invariants:
//   - Turns are not counted, so a statement that blocks in its turn, for any reason, holds up no other.
//   - Only a Refusable statement is refused, and only before it has run or, on probation, before it has had an effect.
//   - No transaction is turned away unless an older one of its tenant is waiting.
package quota

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/spinlock"
	"github.com/varvedb/varve/internal/base/ticket"
)

// ErrFull means that a tenant has all the sessions that it may.
var ErrFull = errors.New("too many connections")

// Limits are what each tenant may have. Zero is no limit.
type Limits struct {
	Sessions int
}

// Shares is a node's tenants: each database that is some session's current one,
// and "" for the sessions that have none.
type Shares struct {
	limits   Limits
	started  time.Time
	arrived  chan struct{} // wakes the dispatcher
	entrants sync.Pool

	// These two are all that a statement touches while there are processors to spare. They seldom change.
	saturated atomic.Bool // changes under mu
	active    atomic.Bool // a statement has run since the dispatcher last looked

	// due is when the dispatcher's next probe should have returned, or zero.
	due atomic.Int64

	mu       spinlock.Mutex
	tenants  map[string]*tenant
	queue    queue
	overload overload
	stats    Stats
	// openUntil is openFor after the last round began.
	openUntil time.Duration
	slow      bool // a statement has waited for longer than saturatedAfter, since the dispatcher last looked
}

type tenant struct {
	name  string
	seats int
	backlog
}

// Stats describes the queue for the processors.
type Stats struct {
	Waiting int           // statements
	Waited  time.Duration // by all that have had a turn
	Refused uint64        // transactions
}

// New returns Shares that hold back no statement until Dispatch runs.
func New(limits Limits) *Shares {
	s := &Shares{limits: limits, started: time.Now().Add(-1), arrived: make(chan struct{}, 1), tenants: map[string]*tenant{}}
	s.entrants.New = func() any {
		w := &entrant{called: make(chan error, 1), timer: time.NewTimer(time.Hour)}
		w.timer.Stop()
		return w
	}
	return s
}

// now is never zero.
func (s *Shares) now() time.Duration { return time.Since(s.started) }

// Stats returns the present figures.
func (s *Shares) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Waiting = s.queue.waiting + s.overload.turnedAway.Len()
	return s.stats
}

// Seat is one session's place among its tenant's.
type Seat struct {
	shares *Shares
	tenant *tenant
	bearer *ticket.Bearer
	usage
}

// NewSeat returns a seat with the tenant "". End it with Close.
func (s *Shares) NewSeat() *Seat {
	seat := &Seat{shares: s}
	seat.yields.Store(ended)
	seat.Move("")
	return seat
}

// Bear has the seat's statements queue by b's tickets, and within its budget. It must come before the first of them.
func (s *Seat) Bear(b *ticket.Bearer) { s.bearer = b }

// Move gives the seat to another tenant, unless that is full.
func (s *Seat) Move(name string) error { return s.move(name, 0) }

// reservedSeats is how many more than its limit a tenant may have, for administrators.
const reservedSeats = 8

// MoveToReserve is Move for an administrator, who must be able to see why a tenant is full.
func (s *Seat) MoveToReserve(name string) error { return s.move(name, reservedSeats) }

func (s *Seat) move(name string, beyond int) error {
	if s.tenant != nil && s.tenant.name == name {
		return nil
	}
	all := s.shares
	all.mu.Lock()
	defer all.mu.Unlock()
	t := all.tenants[name]
	if t == nil {
		t = &tenant{name: name}
		all.tenants[name] = t
	}
	if name != "" && all.limits.Sessions > 0 && t.seats >= all.limits.Sessions+beyond {
		return fmt.Errorf("%w: the limit is %d", ErrFull, all.limits.Sessions)
	}
	s.vacateLocked()
	s.tenant = t
	t.seats++
	return nil
}

// Neighbours returns how many seats the seat's tenant has, this one included.
func (s *Seat) Neighbours() int {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	if s.tenant == nil {
		return 0
	}
	return s.tenant.seats
}

// Close gives the seat up. It is harmless to do so twice.
func (s *Seat) Close() {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	s.vacateLocked()
}

func (s *Seat) vacateLocked() {
	if t := s.tenant; t != nil {
		t.seats--
		if t.seats == 0 {
			delete(s.shares.tenants, t.name)
		}
		s.tenant = nil
	}
}
