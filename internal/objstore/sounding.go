package objstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// A short deadline cannot tell a store that is down from one that is very slow, and a long one would keep
// callers waiting after an outage. So while tries keep timing out, one extra copy at a time is given much
// longer, and nobody waits for it. If that sounding is answered, later tries get as much more time as it took.

const (
	// soundingLimit is the slowest that a store can be and not count as down.
	soundingLimit = 30 * time.Second
	// soundAfter is how many of a request's tries time out before it is sounded. One may have had a bad connection.
	soundAfter = 2
)

// lag is what soundings have shown of one kind of request.
type lag struct {
	took  atomic.Int64 // the time.Duration of the last, or zero if any answer since has been quick
	quick atomic.Int64 // how many answers have been quick
}

// lags returns the node's lag and the tenant's. The store may be slow for one prefix alone, and quick for all others.
func (c *Client) lags(kind requestKind) [2]*lag {
	return [2]*lag{&c.scheduler.lags[kind], &c.tenant.lags[kind]}
}

// allowance is how much longer than usual a try is given.
func (c *Client) allowance(kind requestKind) time.Duration {
	lags := c.lags(kind)
	return time.Duration(max(lags[0].took.Load(), lags[1].took.Load()))
}

// IsVerySlow reports whether the store answers creates, but takes seconds to do so.
func (c *Client) IsVerySlow() bool { return c.allowance(kindCreate) > 0 }

func (c *Client) deadline(ctx context.Context, r *request) time.Duration {
	if isPatient(ctx) {
		return soundingLimit + c.scheduler.deadline(r)
	}
	return c.scheduler.deadline(r) + c.allowance(r.kind)
}

// answered takes in how long a try took.
func (l *lag) answered(took time.Duration) {
	if took < baseDeadline/2 {
		l.quick.Add(1)
		l.took.Store(0)
	}
}

// SoundCreate is for a caller whose TryCreates keep failing, the last with the given error. If that ran out of time, it may send
// the same bytes once more, or read them, to learn how long later tries need. Like any try, they may land. It can take half a minute.
func (c *Client) SoundCreate(ctx context.Context, name string, data []byte, failure error) {
	switch {
	case errors.Is(failure, errTimedOut):
		c.sound(ctx, c.createRequest(ctx, name, data))
	case errors.Is(failure, errNotReadBack): // its limit cut short any sounding of its own
		c.sound(ctx, c.getRequest(ctx, name, Range{}))
	}
}

// sound takes no place in a lane, where it would hold up others after an outage.
func (c *Client) sound(ctx context.Context, r *request) {
	underWay := &c.scheduler.sounding[r.kind]
	if !underWay.CompareAndSwap(false, true) {
		return
	}
	defer underWay.Store(false)
	ctx, cancel := context.WithTimeout(ctx, soundingLimit)
	defer cancel()
	c.countSent(r)
	// It speaks for every kind of request, until one of that kind is quick. Each would take a quarter of a minute to learn for itself.
	quick := map[*lag]int64{}
	for kind := range kinds {
		for _, l := range c.lags(kind) {
			quick[l] = l.quick.Load()
		}
	}
	start := time.Now()
	got := r.callContained(ctx)
	took := time.Since(start)
	c.count(countBytesRead, int64(len(got.data)))
	own := c.lags(r.kind)
	// If others have been quick meanwhile, this copy was only held up by an outage.
	for l, before := range quick {
		if got.answered() && l.quick.Load() == before && (slices.Contains(own[:], l) || l.took.Load() == 0 && took > baseDeadline) {
			l.took.Store(int64(min(took, soundingLimit))) // the process may have been paused
			l.answered(took)
		}
	}
}

// askForNothing sends a request with no body, beside a large one that keeps timing out. If the store
// answers, it is the body that is slow, and its deadlines may grow: see slowdownAfter.
func (c *Client) askForNothing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(withoutProgress(ctx))
	var asking sync.WaitGroup
	asking.Go(func() {
		r := c.getRequest(ctx, ProbeName(), Range{})
		if clock.Sleep(ctx, baseDeadline/2) != nil || c.Silence() < baseDeadline/4 {
			return
		}
		c.countSent(r)
		if r.callContained(ctx).answered() {
			c.silence.answered()
		}
	})
	return func() {
		cancel()
		asking.Wait()
	}
}
