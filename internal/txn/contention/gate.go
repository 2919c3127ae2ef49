package contention

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// When too many transactions are open on too few rows, each holds a lock while it waits for another, or reads what another is
// about to change. Nearly all are then blocked or doomed, and more clients get fewer commits. No order of granting locks
// can cure that: fewer must be open. So rows that have had such trouble together share a gate (troubled.go).
//
// While trouble is common there, the gate is closed, and a transaction waits for a permit before it first uses one of those rows.
// The number of permits falls while the trouble lasts, and rises when it does not. Transactions on other rows never see the gate.
// The oldest waiter gets the next permit. Those who would wait for longer than maxDrain are refused, at a pace.

const (
	minPermits, firstPermits = 2, 32
	// A round, after which the number of permits is revised, lasts until each has come
	// back or else for roundTime. It takes minRound of them to judge by.
	minRound = 32
	// A permit lapses after between one and two of these. So a transaction that is left
	// open, or waits for one that is, cannot keep others out, and no deadlock can pass through a gate.
	roundTime = 100 * time.Millisecond
	// But a gate is jammed while as many transactions are blocked on its rows as it has permits, and at least minJam. It then admits only
	// one in each jammedRounds. Otherwise rows that serve fewer transactions than lapsing permits let in would gather a convoy behind it.
	minJam, jammedRounds = 8, 10
	// A gate opens when nobody has had to queue for this long.
	calmTime = time.Second

	// maxDrain bounds a gate's queue. It is far less than a request's budget, since in MySQL too these transactions would be getting errors.
	maxDrain = 5 * time.Second
	// A gate's rate is averaged over rateRounds, and it refuses nobody until its queue has lasted for as many.
	rateRounds = 20
	// refusalsPerRound keeps clients that retry at once from taking the processors.
	refusalsPerRound = 50
)

// gate limits the open transactions on one set of rows. gates.mu guards all but its atomic fields.
type gate struct {
	mergedInto atomic.Pointer[gate]
	closed     atomic.Bool
	commits    atomic.Int64 // in this round

	permits      int
	out          [2]int // permits of this era, and of the last, that have not come back
	queue        ticket.Queue[*entrant]
	lastWait     time.Time
	blocked      int // transactions that have used its rows, and are waiting for a lock
	lastAdmitted era

	holdingsTurn, mayHaveHolding bool // see nextLocked

	deadlocks    int // see deadlocksLocked
	lastDeadlock era

	trouble, failures, returned int  // in this round
	revised                     bool // a round has ended in this era

	admitted  int     // in this era
	standing  int     // how many eras in a row have ended with a queue
	perSecond float64 // the mean rate of admissions in those
}

// entrant is a transaction in a gate's queue.
type entrant struct {
	refusable bool
	urgency   *lock.Urgency
	called    chan era // gets that of its permit, or noPermit or turnedAway
}

// era counts roundTimes.
type era int64

const noPermit, turnedAway era = 0, -1

// admission is one transaction's dealings with gates.
type admission struct {
	gate    *gate // of the first troubled row that it used, or of the one at which it waited
	passed  bool  // it has come to a closed gate, and does not wait at another
	blocked bool  // it is counted in gate.blocked
	doomed  bool  // by that wait
	permit  era
	refusal *Refusal // if the gate has turned it away
	waited  time.Duration
}

// root returns the gate that now serves g's rows.
func (g *gate) root() *gate {
	for next := g.mergedInto.Load(); next != nil; next = g.mergedInto.Load() {
		g = next
	}
	return g
}

func (g *gate) jammedLocked() bool { return g.blocked >= max(g.permits, minJam) }

// deadlocksLocked returns how many deadlocks the rows have had since they last went for markLife without one.
func (g *gate) deadlocksLocked(now era) int {
	if now-g.lastDeadlock >= markLife {
		return 0
	}
	return g.deadlocks
}

func (g *gate) endRoundLocked() (trouble, commits int) {
	trouble, commits = g.trouble, int(g.commits.Swap(0))
	g.trouble, g.failures, g.returned = 0, 0, 0
	return trouble, commits
}

func (g *gate) reviseLocked() {
	if trouble, commits := g.endRoundLocked(); trouble > commits {
		g.permits = max(g.permits-1-g.permits/8, minPermits)
	} else if g.queue.Len() > 0 && !g.jammedLocked() {
		g.permits += 1 + g.permits/8
	}
	g.revised = true
}

func (g *gate) admitLocked(now era) {
	for g.queue.Len() > 0 && g.out[0]+g.out[1] < g.permits && (!g.jammedLocked() || now-g.lastAdmitted >= jammedRounds) {
		g.lastAdmitted = now
		g.out[0]++
		g.admitted++
		g.queue.Take(g.nextLocked()).called <- now
	}
}

// nextLocked returns the place of the next to be admitted. Every other permit is for the oldest statement that is Holding,
// if there is one. Behind a long backlog of others, some would always be waiting, and would keep the database from moving.
func (g *gate) nextLocked() int {
	g.holdingsTurn = !g.holdingsTurn
	if !g.holdingsTurn || !g.mayHaveHolding {
		return 0
	}
	for i := range g.queue.Len() {
		if g.queue.At(i).urgency != nil {
			return i
		}
	}
	g.mayHaveHolding = false
	return 0
}

// endEraLocked revises the gate, and reports whether it is to stay closed.
func (g *gate) endEraLocked(next era) bool {
	if g.queue.Len() == 0 {
		g.standing = 0
	} else {
		g.lastWait = time.Now()
		g.standing++
		g.perSecond += (float64(g.admitted)/roundTime.Seconds() - g.perSecond) / float64(min(g.standing, rateRounds))
	}
	if !g.revised {
		g.reviseLocked()
	}
	g.out, g.revised, g.admitted = [2]int{0, g.out[0]}, false, 0
	g.admitLocked(next)
	return time.Since(g.lastWait) < calmTime
}

// trimLocked refuses the first few of those who are beyond the queue's bound. Those who may not be refused
// do not count towards it, or else a backlog of theirs would keep everybody else out.
func (g *gate) trimLocked() (refused int) {
	if g.standing < rateRounds {
		return 0
	}
	places := queueBound(g.perSecond, maxDrain)
	for i := 0; i < g.queue.Len() && refused < refusalsPerRound; {
		if g.queue.At(i).refusable {
			places--
		}
		if places < 0 && g.queue.At(i).refusable {
			g.queue.Take(i).called <- turnedAway
			refused++
		} else {
			i++
		}
	}
	return refused
}

// closedGate returns the gate at which the transaction must wait before it uses span, or nil. A OneShot transaction is too brief
// to matter, and may be a part of another's statement. A replay has been admitted already.
func (s *Scheduler) closedGate(span kv.Span, onlyReads bool) *gate {
	if s.admission.passed || s.opts.OneShot || s.locks == nil {
		return nil
	}
	m := s.shared.gates.find(span)
	if m == nil {
		return nil
	}
	g := m.root()
	if s.admission.gate == nil {
		s.admission.gate = g
	}
	if !g.closed.Load() || onlyReads && !m.failsReads || s.restarts > 0 || s.statement.Holding.Raised() {
		return nil
	}
	return g
}

// AwaitGateToRead comes before a plain read. It reports whether it waited, in which case the reader had better move to the newest snapshot.
// A read is never refused. If the gate turns it away, only a later write of one of the gate's rows is.
func (s *Scheduler) AwaitGateToRead(ctx context.Context, span kv.Span) (waited bool, _ error) {
	g := s.closedGate(span, true)
	if g == nil {
		return false, nil
	}
	return true, s.awaitGate(ctx, g, span, true)
}

// awaitGateToLock comes before a request for a lock. A soft one fails only with lock.ErrTimeout, after which its read goes on.
func (s *Scheduler) awaitGateToLock(ctx context.Context, r lock.Request) error {
	if g := s.closedGate(r.Span, false); g != nil {
		if err := s.awaitGate(ctx, g, r.Span, r.Mode == lock.Exclusive); err != nil {
			return err
		}
	}
	a := &s.admission
	if a.refusal == nil || r.Mode != lock.Exclusive || s.restarts > 0 || !s.expendable() {
		return nil
	} else if m := s.shared.gates.find(r.Span); m == nil || m.root() != a.gate.root() {
		return nil
	} else if r.Grip == lock.Soft {
		return lock.ErrTimeout
	}
	s.shared.gates.refused.Add(1)
	return a.refusal
}

// awaitGate waits for a permit. The transaction goes on without one if its time runs out, or if it is holding up another.
func (s *Scheduler) awaitGate(ctx context.Context, g *gate, span kv.Span, refusable bool) error {
	a, all := &s.admission, &s.shared.gates
	a.gate, a.passed = g, true
	e := &entrant{refusable: refusable && s.opts.Client != nil && s.expendable(), urgency: s.statement.Holding, called: make(chan era, 1)}
	if !all.join(g, s.locks.Ticket(), e) {
		a.permit = <-e.called
		return nil
	}
	defer s.beginWait(span)()
	began := time.Now()
	var timeout <-chan time.Time
	if limit := s.lockTimeout(); limit > 0 {
		timeout = time.After(limit)
	}
	var err error
	select {
	case a.permit = <-e.called:
		e = nil
	case <-timeout:
	case <-s.locks.Wanted():
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.shared.locks.Database.Done():
		err = s.shared.locks.Database.Err()
	}
	if e != nil && !all.abandon(g, e) {
		a.permit = <-e.called
	}
	if a.permit == turnedAway {
		a.permit, a.refusal = noPermit, &Refusal{key: slices.Clone(span.Start)}
	}
	a.waited += time.Since(began)
	if !s.txn.Valid() { // what it had read has changed during the wait, so its failure will say nothing of the permits
		all.leave(a, false)
		a.permit, a.doomed = noPermit, true
	}
	return err
}
