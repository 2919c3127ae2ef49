package contention

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
)

// This file finds the sets of rows on which transactions thrash. There are two kinds of trouble. A tangle is a wait for
// an owner who is itself waiting, and a failure is a conflict that no replay has cured. Each marks the rows that were
// involved, and puts them behind one gate, as in union-find. A range counts as the key at which it starts.

const (
	// Trouble is counted in units of which one for each commit is too many. Throughput
	// peaks at about one tangle in four commits, or one failure for each.
	tangleTrouble, failureTrouble = 4, 1
	// A gate closes after this much trouble, if its rows had under half as many commits meanwhile. But a convoy that takes its
	// locks in one order tangles too, behind one slow client, and a gate would only delay it. So the whole database must be
	// doing as badly, or else the rows must be in disorder.
	troubleToClose = 128
	// Rows are in disorder after this many failures in a round, or this many deadlocks, each within markLife of the last.
	disorderlyFailures, disorderlyDeadlocks = troubleToClose / 2, 3

	markSlots = 1 << 14
	// markLife is how long a row stays behind its gate after its last trouble.
	markLife = era(10 * time.Second / roundTime)
)

// gates holds a database's gates. While it has had no trouble of late, it costs one atomic load, and no memory.
type gates struct {
	climate           *climate
	commits           func() uint64 // how many the database has appended
	heldBack, refused atomic.Uint64

	marks atomic.Pointer[[markSlots]atomic.Pointer[mark]] // by hash; the latest has the slot
	era   atomic.Int64                                    // advances while there are marks

	mu          sync.Mutex
	closed      []*gate
	lastTrouble era

	// The whole database has rounds of its own.
	trouble       int
	commitsBefore uint64
	thrashing     bool // in the last round
}

// mark says that a row has had trouble. It never changes.
type mark struct {
	*gate
	hash       uint64
	made       era
	failsReads bool // so plain reads wait too
}

func (all *gates) now() era { return era(all.era.Load()) }

// find returns the mark of the row at which span starts, or nil.
func (all *gates) find(span kv.Span) *mark {
	marks := all.marks.Load()
	if marks == nil {
		return nil
	}
	hash := xxh3.Hash(span.Start)
	if m := marks[hash%markSlots].Load(); m != nil && m.hash == hash && all.now()-m.made < markLife {
		return m
	}
	return nil
}

// note hears of trouble on some rows, from a transaction that has used the rows of g, which may be nil. It returns the gate of them all.
func (all *gates) note(g *gate, trouble int, failsReads bool, spans ...kv.Span) *gate {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.marks.Load() == nil {
		all.marks.Store(new([markSlots]atomic.Pointer[mark]))
		all.era.Add(2) // which is then not noPermit, and at which every earlier permit has lapsed
		time.AfterFunc(roundTime, all.tick)
	}
	for _, span := range spans {
		if m := all.find(span); m != nil {
			g = all.mergeLocked(g, m.root())
		}
	}
	if g == nil {
		g = new(gate)
	}
	g, all.lastTrouble = g.root(), all.now()
	for _, span := range spans {
		all.markLocked(span, g, failsReads)
	}
	all.judgeDatabaseLocked(trouble)
	g.trouble += trouble
	if failsReads {
		g.failures += trouble / failureTrouble
	}
	if g.closed.Load() || g.trouble < troubleToClose {
		return g
	}
	disorderly := g.failures >= disorderlyFailures || g.deadlocksLocked(all.now()) >= disorderlyDeadlocks
	if trouble, commits := g.endRoundLocked(); trouble > 2*commits && (disorderly || all.thrashing) {
		g.permits, g.out, g.lastWait, g.standing = firstPermits, [2]int{}, time.Now(), 0
		g.closed.Store(true)
		all.closed = append(all.closed, g)
	}
	return g
}

// judgeDatabaseLocked adds trouble to the database's round, and ends the round if that makes enough to judge by.
func (all *gates) judgeDatabaseLocked(trouble int) {
	all.trouble += trouble
	if all.trouble < troubleToClose {
		return
	}
	commits := all.commits()
	all.thrashing = all.trouble > 2*int(commits-all.commitsBefore)
	all.trouble, all.commitsBefore = 0, commits
}

func (all *gates) markLocked(span kv.Span, g *gate, failsReads bool) {
	if old := all.find(span); old != nil {
		failsReads = failsReads || old.failsReads
	}
	hash := xxh3.Hash(span.Start)
	all.marks.Load()[hash%markSlots].Store(&mark{gate: g, hash: hash, made: all.now(), failsReads: failsReads})
}

// mergeLocked returns one gate for the rows of two, of which the first may be nil.
func (all *gates) mergeLocked(g, other *gate) *gate {
	if g == nil || g.root() == other {
		return other
	}
	g = g.root()
	if !g.closed.Load() { // the other is usually the larger, which keeps the chains short
		g, other = other, g
	}
	g.trouble, g.failures, g.blocked = g.trouble+other.trouble, g.failures+other.failures, g.blocked+other.blocked
	g.deadlocks, g.lastDeadlock = g.deadlocksLocked(all.now())+other.deadlocksLocked(all.now()), max(g.lastDeadlock, other.lastDeadlock)
	g.commits.Add(other.commits.Load())
	if other.closed.Load() {
		g.out[0], g.out[1] = g.out[0]+other.out[0], g.out[1]+other.out[1]
		g.queue.Merge(&other.queue)
		g.mayHaveHolding = g.mayHaveHolding || other.mayHaveHolding
		all.closed = slices.DeleteFunc(all.closed, func(c *gate) bool { return c == other })
	}
	other.mergedInto.Store(g)
	return g
}

func (all *gates) tick() {
	recovering := all.climate.recovering(time.Now())
	all.mu.Lock()
	defer all.mu.Unlock()
	next := era(all.era.Add(1))
	all.closed = slices.DeleteFunc(all.closed, func(g *gate) bool {
		g.closed.Store(g.endEraLocked(next))
		if !recovering {
			g.trimLocked()
		}
		return !g.closed.Load()
	})
	if len(all.closed) == 0 && next-all.lastTrouble >= markLife {
		all.marks.Store(nil)
		return
	}
	time.AfterFunc(roundTime, all.tick)
}

// join puts an entrant in a gate's queue, and reports whether it has yet to be called.
func (all *gates) join(g *gate, t ticket.Ticket, e *entrant) (waits bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	g = g.root()
	if !g.closed.Load() {
		e.called <- noPermit
		return false
	}
	g.queue.Join(t, e)
	g.mayHaveHolding = g.mayHaveHolding || e.urgency != nil
	g.admitLocked(all.now())
	if len(e.called) > 0 {
		return false
	}
	g.lastWait = time.Now()
	all.heldBack.Add(1)
	return true
}

// abandon takes an entrant out of its queue, unless it has just been called.
func (all *gates) abandon(g *gate, e *entrant) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return g.root().queue.Leave(e)
}

// admitUrgent lets in every entrant that a move is waiting for, with no permit. Permits can be down to a few a second.
func (all *gates) admitUrgent() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, g := range all.closed {
		for i := g.queue.Len() - 1; i >= 0; i-- {
			if g.queue.At(i).urgency.Raised() {
				g.queue.Take(i).called <- noPermit
			}
		}
	}
}

// leave hears that a transaction has ended, and takes its permit back.
func (all *gates) leave(a *admission, committed bool) {
	if a.gate != nil && committed {
		a.gate.root().commits.Add(1)
	}
	if a.permit == noPermit {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	g := a.gate.root()
	if age := all.now() - a.permit; age < era(len(g.out)) {
		g.out[age]--
	}
	g.returned++
	if g.closed.Load() && g.returned >= max(g.permits, minRound) {
		g.reviseLocked()
	}
	g.admitLocked(all.now())
}

// noteWaitFor hears that the transaction is about to wait for a lock on span. theirs is what the owner in its way is waiting for, if anything.
func (s *Scheduler) noteWaitFor(span kv.Span, theirs *kv.Span) {
	a := &s.admission
	switch {
	case s.opts.OneShot:
	case theirs != nil:
		a.gate = s.shared.gates.note(a.gate, tangleTrouble, false, span, *theirs)
	case a.passed && s.shared.gates.find(span) == nil: // a crowd that spreads over thousands of rows would take long to tangle on each
		a.gate = s.shared.gates.note(a.gate, 0, false, span)
	}
	if a.gate != nil {
		s.shared.gates.setBlocked(a, true)
	}
}

// setBlocked hears that a transaction has begun to wait for a lock, having used a gate's rows, or has stopped.
func (all *gates) setBlocked(a *admission, blocked bool) {
	if a.blocked == blocked {
		return
	}
	a.blocked = blocked
	all.mu.Lock()
	defer all.mu.Unlock()
	g := a.gate.root()
	if blocked {
		g.blocked++
		return
	}
	g.blocked--
	g.admitLocked(all.now())
}

// noteDeadlock hears that a transaction has lost a deadlock, for which the order of its statements is at fault.
func (all *gates) noteDeadlock(a *admission) {
	if a.gate == nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	g := a.gate.root()
	g.deadlocks, g.lastDeadlock = g.deadlocksLocked(all.now())+1, all.now()
}

// noteFailure reports the reads that have failed a transaction's attempts.
func (s *Scheduler) noteFailure() {
	if s.opts.OneShot {
		return
	}
	var spans []kv.Span
	for _, b := range s.blamed {
		spans = append(spans, b.span)
	}
	if span, stale := s.txn.Conflict(); stale {
		spans = append(spans, span)
	}
	trouble := failureTrouble
	if s.admission.doomed {
		trouble = 0
	}
	s.admission.gate = s.shared.gates.note(s.admission.gate, trouble, true, spans...)
}
