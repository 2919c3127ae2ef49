package contention

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// When too many transactions are open on too few rows, each holds a lock while it
// waits for another, or reads what another is about to change. Nearly all are then
// blocked or doomed, and more clients get fewer commits. No order of granting locks
// can cure that: fewer must be open. So while trouble is common, a transaction waits
// for a ticket before its first read, when it holds nothing and has seen nothing.
// The number of tickets falls while the trouble lasts, and rises when it does not.

const (
	// Trouble is counted in units of which one for each commit is too many. Throughput
	// peaks at about one tangle in four commits, or one failure for each.
	tangleTrouble, failureTrouble = 4, 1
	// Admission control starts after this much trouble, if there were under half as many commits meanwhile.
	troubleToStart = 128

	minTickets, firstTickets = 2, 32
	// A round, after which the number of tickets is revised, lasts until each has come
	// back or else for roundTime. It takes minRound of them to judge by.
	minRound = 32
	// A ticket lapses after between one and two of these. So a transaction that is left
	// open, or waits for one that is, cannot keep others out.
	roundTime = 100 * time.Millisecond
	// Admission control ends when nobody has had to queue for this long.
	calmTime = time.Second
)

// admission limits a database's open transactions. Mostly it is idle, and costs one atomic load.
type admission struct {
	commits func() uint64 // how many the database has appended
	active  atomic.Bool

	mu      sync.Mutex
	tickets int
	// Statements that are Holding have the second queue, and the two take turns. Behind a
	// long backlog of others, some would always be waiting, and the database could never move.
	queues [2][]chan ticket
	turn   int
	waits  uint64

	era      ticket // advances every roundTime
	out      [2]int // tickets of this era, and of the last, that have not come back
	lastWait time.Time

	// The round so far.
	trouble, returned int
	commitsBefore     uint64
	revised           bool // a round has ended in this era
}

// ticket is the era in which a transaction was admitted, or 0 if it needed none.
type ticket uint64

// note hears of trouble.
func (a *admission) note(trouble int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trouble += trouble
	if a.active.Load() || a.trouble < troubleToStart {
		return
	}
	if trouble, commits := a.endRoundLocked(); trouble > 2*commits {
		a.tickets, a.era, a.out, a.lastWait = firstTickets, a.era+2, [2]int{}, time.Now()
		a.active.Store(true)
		time.AfterFunc(roundTime, a.tick)
	}
}

func (a *admission) endRoundLocked() (trouble, commits int) {
	now := a.commits()
	trouble, commits = a.trouble, int(now-a.commitsBefore)
	a.trouble, a.returned, a.commitsBefore = 0, 0, now
	return trouble, commits
}

func (a *admission) tick() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queuedLocked() > 0 {
		a.lastWait = time.Now()
	} else if time.Since(a.lastWait) >= calmTime {
		a.active.Store(false)
		return
	}
	if !a.revised {
		a.reviseLocked()
	}
	a.era, a.out, a.revised = a.era+1, [2]int{0, a.out[0]}, false
	a.admitLocked()
	time.AfterFunc(roundTime, a.tick)
}

func (a *admission) reviseLocked() {
	if trouble, commits := a.endRoundLocked(); trouble > commits {
		a.tickets = max(a.tickets-1-a.tickets/8, minTickets)
	} else if a.queuedLocked() > 0 {
		a.tickets += 1 + a.tickets/8
	}
	a.revised = true
}

func (a *admission) admitLocked() {
	for a.queuedLocked() > 0 && a.out[0]+a.out[1] < a.tickets {
		a.turn = 1 - a.turn
		if queue := a.queues[a.turn]; len(queue) > 0 {
			a.out[0]++
			queue[0] <- a.era
			a.queues[a.turn] = queue[1:]
		}
	}
}

func (a *admission) queuedLocked() int { return len(a.queues[0]) + len(a.queues[1]) }

// enter waits for a ticket. If ctx ends first, it returns none.
func (a *admission) enter(ctx context.Context, holding bool) ticket {
	turn, queue := make(chan ticket, 1), &a.queues[0]
	if holding {
		queue = &a.queues[1]
	}
	a.mu.Lock()
	if !a.active.Load() {
		a.mu.Unlock()
		return 0
	}
	*queue = append(*queue, turn)
	a.admitLocked()
	if a.queuedLocked() > 0 {
		a.waits, a.lastWait = a.waits+1, time.Now()
	}
	a.mu.Unlock()
	select {
	case t := <-turn:
		return t
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.Index(*queue, turn); i >= 0 {
		*queue = slices.Delete(*queue, i, i+1)
		return 0
	}
	return <-turn
}

// admitHolding lets in every statement that is Holding, with no ticket. Tickets can be down to a few a second.
func (a *admission) admitHolding() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, turn := range a.queues[1] {
		turn <- 0
	}
	a.queues[1] = nil
}

// leave takes a ticket back.
func (a *admission) leave(t ticket) {
	if t == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if age := a.era - t; age < ticket(len(a.out)) {
		a.out[age]--
	}
	a.returned++
	if a.active.Load() && a.returned >= max(a.tickets, minRound) {
		a.reviseLocked()
	}
	a.admitLocked()
}

func (a *admission) waited() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.waits
}

// needsAdmission is false for a OneShot transaction, which is too brief to matter, and
// may be a part of another's statement. It is false too for one that a move is waiting for.
func (s *Scheduler) needsAdmission() bool {
	return s.shared.admission.active.Load() && !s.opts.OneShot && !s.admitted && s.restarts == 0 && !s.statement.Holding.Raised()
}

// awaitAdmission waits for a ticket, or else for what is left of LockTimeout. The transaction holds no lock.
func (s *Scheduler) awaitAdmission(ctx context.Context) error {
	if queues := s.opts.Queues; queues != nil {
		queues.StallBegan()
		defer queues.StallEnded()
	}
	bounded, began := ctx, time.Now()
	if s.opts.LockTimeout > 0 {
		var cancel context.CancelFunc
		bounded, cancel = context.WithTimeout(ctx, s.lockTimeout())
		defer cancel()
	}
	s.ticket, s.admitted = s.shared.admission.enter(bounded, s.statement.Holding != nil), true
	waited := time.Since(began)
	s.admissionWait += waited
	s.loseWaits()
	s.noteWait(kv.Span{}, waited)
	return ctx.Err()
}

// acquireFirst waits for a transaction's first lock. If admission control has begun meanwhile, it
// hands the lock on and waits for a ticket. Otherwise the whole of the rush that
// started the trouble, which is in these queues, would have to thrash its way out.
func (s *Scheduler) acquireFirst(ctx context.Context, r lock.Request) error {
	if err := s.locks.Acquire(ctx, r); err != nil || !s.needsAdmission() {
		return err
	}
	s.locks.Release(lock.Firm)
	s.loseWaits()
	if err := s.awaitAdmission(ctx); err != nil {
		return err
	}
	r.Timeout = s.lockTimeout()
	return s.locks.Acquire(ctx, r)
}

// complain tells admission of trouble that it could have prevented.
func (s *Scheduler) complain(trouble int) {
	if !s.opts.OneShot {
		s.shared.admission.note(trouble)
	}
}
