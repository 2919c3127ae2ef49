package quota

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// Go's scheduler is fair to goroutines, and has no priorities. So on a saturated node a quiet tenant, an
// open transaction and the renewal of a lease would each wait behind every statement of a flood. The
// dispatcher keeps that backlog out of Go's queues. It waits until a processor has nothing to do, and then begins
// a round: it calls the next statement, which passes its turn on when it ends or waits, until the round's time is up.
// Whatever is not a statement never enters the queue, and so goes first. See journal/overload.md.
const (
	// The processors are saturated when it takes saturatedAfter for one to fall idle, in so many probes in a row.
	saturatedAfter  = 5 * time.Millisecond
	saturatedProbes = 3
	// They are also saturated while one probe has been out for swampedAfter. Behind a sudden crowd it would not return for seconds.
	swampedAfter = 50 * time.Millisecond
	// reviewEvery is the time between two probes, or two reviews of the queue. An idle node looks less often.
	reviewEvery, idleEvery = 10 * time.Millisecond, 100 * time.Millisecond
	// calmAfter is how long the processors must have had room for the queue to be given up.
	calmAfter = 500 * time.Millisecond
	// maxRound is short, or a round would begin so many transactions that their later statements filled Go's queues.
	maxRound = 3 * slice
	// On up to fewProcessors, rounds are usually far shorter, so that the transactions which are open fit in a processor's cache.
	// On more, that has shown no gain. See journal/point-statements.md.
	minRound      = 200 * time.Microsecond
	fewProcessors = 2
	// For openFor after a round begins, a statement that the queue would soon call runs at once, on the processor that has
	// just read it. After that all queue, so that a processor falls idle again. See journal/many-cores.md.
	openFor = saturatedAfter
)

// Dispatch shares the processors until ctx ends.
func (s *Shares) Dispatch(ctx context.Context, m Machine) {
	defer s.giveUpQueue()
	for pause, slow := reviewEvery, 0; s.rest(ctx, pause) == nil; {
		if !s.active.Swap(false) && !s.saturated.Load() {
			pause, slow = min(2*pause, idleEvery), 0
			continue
		}
		pause, slow = reviewEvery, slow+1
		if waited, swamped := s.probe(m); swamped || waited >= saturatedAfter && slow >= saturatedProbes {
			s.dispatchUntilCalm(ctx, m)
		} else if waited < saturatedAfter {
			slow = 0
		}
	}
}

func (s *Shares) rest(ctx context.Context, pause time.Duration) error {
	s.due.Store(int64(s.now() + pause + swampedAfter))
	return clock.Sleep(ctx, pause)
}

// queueIfOverdue is for statements, which are running when nothing else can. Go runs only the last timer that fired
// ahead of other goroutines. So where timers wake a crowd, the dispatcher and its alarm would each wait for seconds.
func (s *Shares) queueIfOverdue() {
	due := s.due.Load()
	if due == 0 || s.saturated.Load() || s.now() <= time.Duration(due) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.due.Load() == due {
		s.saturated.Store(true)
	}
}

// probe is awaitIdle for a node that has no queue. If it reports swamped, one has begun, which must be dispatched.
func (s *Shares) probe(m Machine) (waited time.Duration, swamped bool) {
	rung := make(chan struct{})
	alarm := time.AfterFunc(swampedAfter, func() {
		s.beginQueue()
		close(rung)
	})
	waited = s.awaitIdle(m)
	if !alarm.Stop() {
		<-rung
	}
	return waited, s.saturated.Load()
}

// awaitIdle returns how long it has waited.
func (s *Shares) awaitIdle(m Machine) time.Duration {
	began := s.now()
	m.AwaitIdle()
	return s.now() - began
}

func (s *Shares) dispatchUntilCalm(ctx context.Context, m Machine) {
	reviewed, worked := s.now(), m.Worked()
	processors := m.Processors()
	s.beginQueue()
	s.review(reviewed, worked, 0)
	defer s.giveUpQueue()
	calm, refusals := time.Tick(calmAfter), time.Tick(reviewEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-calm:
			before := worked
			if worked = m.Worked(); !s.wasSlow() && worked-before < calmAfter*3/4 {
				return
			}
		case <-s.arrived:
			s.beginRound(roundAfter(s.awaitIdle(m), processors))
		case <-refusals: // which are due even if nothing arrives
		}
		if now := s.now(); now-reviewed >= reviewEvery {
			processors = m.Processors()
			s.review(now, m.Worked(), time.Duration(processors)*(now-reviewed))
			reviewed = now
		}
	}
}

// roundAfter returns the length of a round. If other work, such as a checkpoint, keeps every processor for long, rounds are few, and
// so must be longer. Reading and answering statements takes several times as long as their turns, and must not count as such work.
func roundAfter(gap time.Duration, processors int) time.Duration {
	if processors > fewProcessors {
		return min(max(gap/2, slice), maxRound)
	}
	return min(max((gap-maxRound)/8, minRound), maxRound)
}

func (s *Shares) beginQueue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saturated.Store(true)
	s.overload.deadline = maxWait
}

// giveUpQueue lets all that are waiting run.
func (s *Shares) giveUpQueue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due.Store(0)
	s.saturated.Store(false)
	for s.queue.waiting > 0 {
		s.callNextLocked(s.now(), 0)
	}
	s.stats.Refused += uint64(s.overload.refuse(s.overload.turnedAway.Len()))
	s.overload = overload{work: s.overload.work}
}

func (s *Shares) wasSlow() (slow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slow, s.slow = s.slow, false
	return slow || s.queue.waiting > smallPool || s.overload.turnedAway.Len() > 0
}

func (s *Shares) beginRound(length time.Duration) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.openUntil = now + openFor
	called := s.callNextLocked(now, now+length)
	if s.queue.waiting > 0 || called && s.overload.turnedAway.Len() > 0 {
		s.wakeDispatcher()
	}
}

func (s *Shares) wakeDispatcher() {
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

func (s *Shares) callNextLocked(now, roundEnds time.Duration) (called bool) {
	if s.queue.waiting == 0 && now < roundEnds {
		s.overload.recall(&s.queue)
	}
	w := s.queue.next()
	if w == nil {
		return false
	}
	waited := max(now-w.arrived, 0)
	s.stats.Waited += waited
	s.slow = s.slow || waited > saturatedAfter
	w.seat.roundEnds = roundEnds
	w.called <- nil
	return true
}

// review takes the work done so far, and the time that all processors together have had since the last review.
func (s *Shares) review(now, work, elapsed time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overload.review(&s.queue, now, work)
	s.stats.Refused += uint64(s.overload.refuse(s.overload.refusalsIn(elapsed, now)))
}
