package objstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// scheduler is what all views of a Client share: the lanes, and what has been
// learned about the store. It is the only place that locks or waits for them.
type scheduler struct {
	mu        sync.Mutex
	lanes     [priorities]lane
	latencies [kinds][sizeClasses]latencies
	races     racePolicy
	random    *rand.Rand
	tenants   tenantSet
	// outageUntil is in the future while the store seems to be down.
	outageUntil time.Time

	// These need no lock.
	lags       [kinds]lag
	lastCreate atomic.Int64       // see Client.TakeCreateTime
	sounding   [kinds]atomic.Bool // one is under way
}

// tenant is one user of the store.
type tenant struct {
	counters counters
	slowdown atomic.Int64 // for its next single try
	singles  singleTries
	lags     [kinds]lag
	// Guarded by scheduler.mu.
	flows      [priorities]flow
	hedges     float64 // how many it may send
	raceBudget raceBudget
	// finishTags, of the last transfer in each flow, are guarded by link.mu.
	finishTags [priorities][kinds]int64
}

func newScheduler(seed uint64, racedReads float64) *scheduler {
	s := &scheduler{random: rand.New(rand.NewPCG(seed, 0))}
	s.races = racePolicy{perSecond: racedReads, gain: 4 * leastGain}
	for p, shape := range laneShapes {
		s.lanes[p].shape = shape
	}
	return s
}

func newTenant() *tenant {
	t := &tenant{hedges: hedgeBurst}
	for p, shape := range laneShapes {
		t.flows[p].window = newWindow(shape)
	}
	return t
}

// enter waits until r may be sent. The ticket must be given to leave.
func (s *scheduler) enter(ctx context.Context, who *tenant, r *request) (*ticket, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	t := &ticket{flow: &who.flows[r.priority], bytes: r.bytes, retry: r.failures > 0}
	s.mu.Lock()
	who.hedges = min(who.hedges+hedgesPerRequest, hedgeBurst)
	admitted := s.lanes[r.priority].enter(t)
	s.mu.Unlock()
	if admitted {
		return t, nil
	}
	select {
	case <-t.admitted:
		return t, nil
	case <-ctx.Done():
		s.leave(r, t)
		return nil, ctx.Err()
	}
}

// enterHedge returns a ticket if the budget allows a hedge and there is room
// that nobody else wants, and otherwise nil.
func (s *scheduler) enterHedge(who *tenant, r *request) *ticket {
	t := &ticket{flow: &who.flows[r.priority], bytes: r.bytes}
	s.mu.Lock()
	defer s.mu.Unlock()
	if who.hedges < 1 || !s.lanes[r.priority].tryEnter(t) {
		return nil
	}
	who.hedges--
	return t
}

func (s *scheduler) leave(r *request, t *ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lanes[r.priority].leave(t)
}

// learn records that the store served or refused a request.
func (s *scheduler) learn(r *request, t *ticket, refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outageUntil = time.Time{}
	s.lanes[r.priority].learn(t, refused)
}

// timedOut records that a try ran out of time. Unless the store is down, that
// suggests a link shared by too many transfers.
func (s *scheduler) timedOut(r *request, t *ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch now := time.Now(); {
	case r.expectedBytes() <= smallBytes:
		s.outageUntil = now.Add(outageMemory)
	case now.After(s.outageUntil):
		t.flow.window.halve(t.sentAt, t.flow.inFlight)
	}
}

func (s *scheduler) deadline(r *request) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return deadlineFor(r, s.similarLocked(r), time.Now().Before(s.outageUntil))
}

func (s *scheduler) similarLocked(r *request) *latencies {
	return &s.latencies[r.kind][sizeClass(r.bytes)]
}

// outrun reports whether a request like r, sent since start, has been far quicker than r is.
func (s *scheduler) outrun(r *request, start time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	similar := s.similarLocked(r)
	return r.bytes > 0 && similar.latestAt.Add(-similar.latest).After(start) && outrunFactor*similar.latest < time.Since(start)
}

// took records how long a request like r takes.
func (s *scheduler) took(r *request, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.similarLocked(r).add(d)
}

func (s *scheduler) hedgeDelay(r *request) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d, ok := s.similarLocked(r).hedgeDelay(); ok {
		return d
	}
	return 400*time.Millisecond + r.transferTime()/4
}

// pause waits after some failures in a row, or until ctx ends, and returns how
// long it meant to wait.
func (s *scheduler) pause(ctx context.Context, failures int) time.Duration {
	s.mu.Lock()
	d := pauseAfter(failures, s.random.Float64())
	s.mu.Unlock()
	_ = clock.Sleep(ctx, d) // callers look at ctx themselves
	return d
}
