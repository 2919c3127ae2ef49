package objstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A store's latencies are spread widely and, for the most part, independently. So a small read
// that a client is waiting for is sent two or three times at once, and the first reply is used.
// The other copies run to their end, since cancelling a request closes its connection, and a
// TLS handshake costs more than a page. See journal/raced-reads.md.

const (
	// DefaultRacedReads costs about as much as the log's default pace, if it is all used.
	DefaultRacedReads = 1250
	maxCopies         = 3
	// raceBurst is how much of its budget a tenant can save up.
	raceBurst = 2 * time.Second

	// Where racing saves less than leastGain, as on a quick store, or one whose latencies
	// move together, only one read in probeEvery is raced, to see whether that has changed.
	leastGain  = 5 * time.Millisecond
	probeEvery = 32
	gainMemory = 64 // races
)

// raceBudget is a tenant's token bucket of extra copies.
type raceBudget struct {
	tokens   float64
	filledAt time.Time
}

// racePolicy decides how many copies to send. It neither waits nor tells the time, and its caller serializes calls.
type racePolicy struct {
	perSecond float64       // extra copies, for each tenant
	gain      time.Duration // a moving average of how much sooner the first reply came than the first copy's
	skipped   int           // reads since the last probe
}

// extraCopies takes from a budget. A third copy saves less than half of what a second does,
// so it is sent only while the budget is ample.
func (p *racePolicy) extraCopies(now time.Time, b *raceBudget) int {
	burst := p.perSecond * raceBurst.Seconds()
	b.tokens, b.filledAt = min(b.tokens+p.perSecond*now.Sub(b.filledAt).Seconds(), burst), now
	if p.gain < leastGain && p.skipped < probeEvery {
		p.skipped++
		return 0
	}
	p.skipped = 0
	extra := min(int(b.tokens), 1)
	if b.tokens > max(burst/2, maxCopies) {
		extra = maxCopies - 1
	}
	b.tokens -= float64(extra)
	return extra
}

func (p *racePolicy) observe(gain time.Duration) { p.gain += (gain - p.gain) / gainMemory }

// enterRace returns a ticket for each copy of r, or none if r is not to be raced. Copies
// take only room that nobody is queueing for, and none while the store throttles or is down.
func (s *scheduler) enterRace(who *tenant, r *request) (tickets []*ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, f, l := time.Now(), &who.flows[r.priority], &s.lanes[r.priority]
	saturated := 2*(f.inFlight+maxCopies) > int(f.window.size) || 2*l.inFlight > l.shape.requests
	if saturated || f.window.throttled() || now.Before(s.outageUntil) {
		return nil
	}
	extra := s.races.extraCopies(now, &who.raceBudget)
	if extra == 0 {
		return nil
	}
	who.hedges = min(who.hedges+hedgesPerRequest, hedgeBurst)
	for range 1 + extra {
		if t := (&ticket{flow: f, bytes: r.bytes}); l.tryEnter(t) {
			tickets = append(tickets, t)
		}
	}
	return tickets
}

func (s *scheduler) raceSaved(gain time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.races.observe(gain)
}

// stragglers are the copies that are still running, perhaps after their read has returned.
type stragglers struct {
	ctx     context.Context
	cancel  context.CancelFunc
	closing sync.RWMutex // held for writing to cancel, so that none starts during the wait
	running sync.WaitGroup
}

func newStragglers() *stragglers {
	s := new(stragglers)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// start runs send in the background. Once the Client is closed it runs it at once, with a context that has ended.
func (s *stragglers) start(send func(context.Context)) {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.ctx.Err() != nil {
		send(s.ctx)
		return
	}
	s.running.Go(func() { send(s.ctx) })
}

// Close ends the copies of raced reads that have lost. Only a Client that races needs it. It can still be used afterwards.
func (c *Client) Close() {
	c.stragglers.closing.Lock()
	c.stragglers.cancel()
	c.stragglers.closing.Unlock()
	c.stragglers.running.Wait()
}

// Race is Read for a small range that a client is waiting for. It may spend extra requests to return sooner.
func (c *Client) Race(ctx context.Context, name string, part Range, check func([]byte) error) ([]byte, error) {
	r := c.getRequest(ctx, name, part)
	if r.priority == PriorityQuery && part.Offset >= 0 && part.Length > 0 && !r.isBulk() && ctx.Err() == nil {
		if data, won := c.race(ctx, r, func(data []byte) error { return checkBody(data, part, check) }); won {
			return data, nil
		}
	}
	return c.Read(ctx, name, part, check)
}

// race returns the first body that passes check. It draws no conclusion from a failure: that is for Read.
func (c *Client) race(ctx context.Context, r *request, check func([]byte) error) (_ []byte, won bool) {
	tickets := c.scheduler.enterRace(c.tenant, r)
	if len(tickets) == 0 {
		return nil, false
	}
	c.count(countRaced, int64(len(tickets)-1))
	one := &raceOfCopies{client: c, request: r, began: time.Now(), replies: make(chan reply, maxCopies+1)}
	for i, t := range tickets {
		one.send(t, i == 0)
	}
	allStuck := time.NewTimer(c.scheduler.hedgeDelay(r))
	defer allStuck.Stop()
	for running := len(tickets); running > 0; {
		select {
		case got := <-one.replies:
			running--
			if got.err != nil {
				continue
			}
			if check(got.data) == nil {
				c.badReads.answered()
				return got.data, true
			}
			c.count(countBadBodies, 1)
		case <-allStuck.C:
			if t := c.scheduler.enterHedge(c.tenant, r); t != nil {
				c.count(countHedges, 1)
				running++
				one.send(t, false)
			}
		case <-ctx.Done():
			return nil, false
		}
	}
	return nil, false
}

// raceOfCopies is what the copies of one read share.
type raceOfCopies struct {
	client   *Client
	request  *request
	began    time.Time
	replies  chan reply   // has room for all
	quickest atomic.Int64 // the time.Duration until the first success; zero before it
}

func (one *raceOfCopies) send(t *ticket, first bool) {
	c, r := one.client, one.request
	c.stragglers.start(func(ctx context.Context) {
		defer c.scheduler.leave(r, t)
		ctx, cancel := context.WithTimeout(ctx, c.deadline(ctx, r))
		defer cancel()
		got := c.send(ctx, r, t)
		took := max(time.Since(one.began), 1)
		if got.err == nil {
			one.quickest.CompareAndSwap(0, int64(took))
		}
		one.replies <- got
		switch {
		case got.err == nil && first:
			c.scheduler.took(r, took)
			c.scheduler.raceSaved(took - time.Duration(one.quickest.Load()))
		case !got.answered() && ctx.Err() == context.DeadlineExceeded && one.quickest.Load() == 0:
			c.count(countTimeouts, 1)
			c.scheduler.timedOut(r, t)
		}
	})
}
