package objstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// A deadline cannot tell a dead connection from a narrow link, and a transfer that is cut off
// keeps nothing. So a try that is past its deadline goes on for as long as its body moves.

const (
	// A body is moving if it has gained leastProgressBytes within the last baseDeadline. Each timeout
	// lowers that, since the tries that were given up may still be filling the network's queues.
	leastProgressBytes = 4 << 10
	// A try has a bad connection, not a narrow link, if a later one like it was this many times quicker.
	outrunFactor = 16
	// leastScoutGap is the least time for which an overdue try has the link to itself.
	leastScoutGap = 10 * time.Second
	// After a hedge has failed, the next waits this many times as long as the try has taken. On a narrow link each is wasted.
	hedgeGapFactor = 3
	// At trickleBytesPerSecond a pack takes about a minute. A quicker try is not worth more than one hedge.
	trickleBytesPerSecond = 64 << 10
)

// progress is how one try's body is getting on.
type progress struct {
	outages      *outages
	kind         requestKind
	start        time.Time
	observer     func() // or nil
	step         int64  // the gain in bytes that counts as moving
	earlier      int64  // how far the request's earlier tries got
	bytes        atomic.Int64
	firstMovedAt atomic.Int64 // like movedAt
	movedAt      atomic.Int64 // the time.Duration after start, plus one; zero if it has not moved
}

type (
	movementKey struct{}
	observerKey struct{}
)

// WithMovementObserver returns a context under which moved is called, from any goroutine, whenever some request's body has moved.
// Unlike WithProgress it does not hear of small replies, so work that only polls the store does not seem to advance.
func WithMovementObserver(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, observerKey{}, moved)
}

// ReportProgress is for a Bucket to call, with a request's context, when so many more bytes of a
// body have crossed the network. It need not report a transfer that ends within a second.
func ReportProgress(ctx context.Context, bytes int64) {
	p, _ := ctx.Value(movementKey{}).(*progress)
	if p == nil {
		return
	}
	if total := p.bytes.Add(bytes); total/p.step > (total-bytes)/p.step {
		now := int64(time.Since(p.start)) + 1
		p.movedAt.Store(now)
		p.firstMovedAt.CompareAndSwap(0, now)
		if time.Duration(now-p.firstMovedAt.Load()) >= time.Second { // an error page comes all at once
			p.outages.moved(p.kind)
			watchedOutages(ctx).moved(p.kind)
		}
		if total <= p.earlier { // or else a proxy's error page, sent for each try, would pass for work that advances
			return
		}
		reportProgress(ctx)
		if p.observer != nil {
			p.observer()
		}
	}
}

// withoutProgress returns a context for a request whose progress earns the try no more time.
func withoutProgress(ctx context.Context) context.Context {
	return context.WithValue(ctx, movementKey{}, (*progress)(nil))
}

// grace returns for how much longer the body counts as moving.
func (p *progress) grace() time.Duration {
	movedAt := time.Duration(p.movedAt.Load())
	if movedAt == 0 {
		return 0
	}
	return movedAt + baseDeadline - time.Since(p.start)
}

// isTrickling reports whether the try that ctx belongs to is moving, but very slowly.
func isTrickling(ctx context.Context) bool {
	p := ctx.Value(movementKey{}).(*progress)
	return p.grace() > 0 && float64(p.bytes.Load()) < trickleBytesPerSecond*time.Since(p.start).Seconds()
}

// withDeadline returns the context of one try of r, which ends with the cause errTimedOut
// once the try is overdue and has stopped moving.
func (c *Client) withDeadline(ctx context.Context, r *request) (_ context.Context, stop func()) {
	p := &progress{outages: c.outages, kind: r.kind, start: time.Now(), step: leastProgressBytes / (1 + r.slowdown), earlier: r.furthest}
	p.observer, _ = ctx.Value(observerKey{}).(func())
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, movementKey{}, p))
	watched := make(chan struct{})
	timer := time.AfterFunc(c.deadline(ctx, r), func() {
		defer close(watched)
		c.awaitStandstill(ctx, r, p)
		cancel(errTimedOut)
	})
	return ctx, func() {
		cancel(nil)
		if !timer.Stop() {
			<-watched
		}
		r.furthest = max(r.furthest, p.bytes.Load())
	}
}

// awaitStandstill returns when an overdue try deserves no more time, or has ended.
func (c *Client) awaitStandstill(ctx context.Context, r *request, p *progress) {
	if r.single {
		if p.grace() <= 0 || !c.tenant.singles.claim(p.start) {
			return
		}
		defer c.tenant.singles.release()
	}
	for p.grace() > 0 && !c.scheduler.outrun(r, p.start) && clock.Sleep(ctx, p.grace()) == nil {
	}
}

// singleTries keeps a tenant's single tries, which are its log's, from crowding each other on a narrow
// link. Each carries the commits of those before it again, so together they would take that many
// times longer. One of them may go on past its deadline, and the new ones wait until it has ended.
//
// Only its own connection may be slow, though. So at doubling intervals one new try goes ahead as a
// scout, and if that is answered the others wait no longer.
type singleTries struct {
	mu           sync.Mutex
	overdueSent  time.Time     // when the overdue try was sent; zero if there is none
	gate         chan struct{} // closed when new tries need not wait for it any more; nil if they need not
	scoutAt      time.Time
	lastAnswered time.Time // when the newest try that has been answered was sent
}

// claim reports whether an overdue try may go on. It may not if a later one has been answered: the link is then not at fault.
func (s *singleTries) claim(sent time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.overdueSent.IsZero() || s.lastAnswered.After(sent) {
		return false
	}
	s.overdueSent, s.gate, s.scoutAt = sent, make(chan struct{}), time.Now().Add(leastScoutGap)
	return true
}

func (s *singleTries) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overdueSent = time.Time{}
	s.openLocked()
}

func (s *singleTries) openLocked() {
	if s.gate != nil {
		close(s.gate)
		s.gate = nil
	}
}

func (s *singleTries) answered(sent time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sent.After(s.lastAnswered) {
		s.lastAnswered = sent
	}
	if sent.After(s.overdueSent) {
		s.openLocked()
	}
}

// await returns when a new try may set out, or ctx has ended.
func (s *singleTries) await(ctx context.Context) (scout bool) {
	for {
		s.mu.Lock()
		gate, wait := s.gate, time.Until(s.scoutAt)
		if scout = gate != nil && wait <= 0; scout {
			s.scoutAt = time.Now().Add(time.Since(s.overdueSent))
		}
		s.mu.Unlock()
		if gate == nil || scout {
			return scout
		}
		select {
		case <-time.After(wait):
		case <-gate:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
