package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
)

type requestKind int

const (
	kindCreate requestKind = iota
	kindGet
	kindList
	kindDelete

	kinds
)

func (k requestKind) String() string { return [kinds]string{"create", "get", "list", "delete"}[k] }

// request is one call of the Bucket, which may be sent many times.
type request struct {
	kind     requestKind
	name     string
	bytes    int64 // 0 if unknown
	priority Priority
	hedged   bool
	single   bool // it gets one try, and its caller sends something like it instead of a retry
	call     func(context.Context) reply

	// failures counts the tries that ended without an answer, and timeouts
	// those of them that ran out of time.
	failures, timeouts int
	// slowdown is how much longer than usual its bytes are given to move.
	slowdown int64
	// furthest is the most bytes that any try has moved.
	furthest int64
	// firstRejected is zero unless the store has rejected a try.
	firstRejected time.Time
}

// callContained returns a panic in the Bucket as an error. Copies of a request run on goroutines of their own, where one would end the node.
// A panic in the Client itself is not caught here, since all tenants share its scheduler.
func (r *request) callContained(ctx context.Context) (got reply) {
	err := contain.Run(func() error {
		got = r.call(ctx)
		return got.err
	})
	got.err = err
	return got
}

type reply struct {
	data    []byte
	entries []Entry
	err     error
}

// answered reports whether the store said something that means something.
func (r reply) answered() bool {
	return r.err == nil || errors.Is(r.err, ErrExists) || errors.Is(r.err, ErrNotFound) || errors.Is(r.err, ErrRejected)
}

// rejected reports whether the store may be rejecting all requests of this kind.
func (r reply) rejected() bool {
	return errors.Is(r.err, ErrRejected) && !errors.Is(r.err, ErrArchived)
}

var errTimedOut = errors.New("the store did not answer in time")

// persist sends r until the store answers or ctx ends.
func (c *Client) persist(ctx context.Context, r *request) reply {
	var last error
	var soundings sync.WaitGroup
	defer soundings.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		t, err := c.scheduler.enter(ctx, c.tenant, r)
		if err != nil {
			return reply{err: r.abandoned(ctx, last)}
		}
		if last != nil {
			c.count(countRetries, 1)
		}
		if r.priority >= PriorityBackground {
			base.Yield(ctx) // only now, or thousands would take their turns at once, and then wait for the lane
		}
		start := time.Now()
		got := c.try(ctx, r, t)
		if got.answered() && !c.rejections.mayPass(ctx, r, got) || errors.Is(got.err, contain.ErrPanicked) {
			c.scheduler.leave(r, t)
			return got
		}
		if ctx.Err() == nil {
			last = got.err
		}
		r.failures++
		if errors.Is(got.err, errTimedOut) {
			r.timeouts++
			r.slowdown = slowdownAfter(r.slowdown, c.answeredLately(start))
			if r.timeouts >= soundAfter && r.bytes <= smallBytes {
				soundings.Go(func() { c.sound(ctx, r) })
			}
		}
		// The ticket is held through the pause. Refusals come back quickly, so
		// otherwise even a small window would let the whole queue hit the store.
		c.scheduler.pause(ctx, r.failures)
		c.scheduler.leave(r, t)
	}
}

// once sends r one time.
func (c *Client) once(ctx context.Context, r *request) reply {
	scout := c.tenant.singles.await(ctx)
	t, err := c.scheduler.enter(ctx, c.tenant, r)
	if err != nil {
		return reply{err: r.abandoned(ctx, nil)}
	}
	defer c.scheduler.leave(r, t)

	// One try has no earlier ones to learn from, so the tenant's single tries learn
	// from each other. Those that time out together count as one.
	r.single, r.slowdown = true, c.tenant.slowdown.Load()
	if scout {
		r.slowdown = 0 // on a narrow link it must soon be out of the way
	}
	start := time.Now()
	got := c.try(ctx, r, t)
	if got.answered() {
		c.tenant.singles.answered(start)
	}
	switch {
	case errors.Is(got.err, errTimedOut) && !scout:
		c.tenant.slowdown.CompareAndSwap(r.slowdown, slowdownAfter(r.slowdown, c.answeredLately(start)))
	case got.answered() && time.Since(start) < baseDeadline+r.transferTime():
		c.tenant.slowdown.Store(0)
	}
	return got
}

// answeredLately reports whether the store went on answering others during a try that began at start.
func (c *Client) answeredLately(start time.Time) bool { return c.Silence() < time.Since(start)/2 }

// abandoned explains a request whose context ended. The store's last error is
// only quoted: it was not the last word, so callers must not match it.
func (r *request) abandoned(ctx context.Context, last error) error {
	err := ctx.Err()
	if cause := context.Cause(ctx); cause != err {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	if last != nil {
		return fmt.Errorf("%w (after %d tries; last: %v)", err, r.failures, last)
	}
	return err
}

// describe adds to err which request it is about.
func (r *request) describe(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", r.kind, r.name, err)
}

// try sends r under a deadline, which starts once the link has room.
func (c *Client) try(ctx context.Context, r *request, t *ticket) reply {
	if err := c.link.enter(ctx, c.tenant, r); err != nil {
		return reply{err: r.abandoned(ctx, nil)}
	}
	defer c.link.leave(r)
	tryCtx, stop := c.withDeadline(ctx, r)
	defer stop()
	if r.kind == kindCreate && r.slowdown >= maxSlowdownInSilence && r.bytes > smallBytes {
		defer c.askForNothing(tryCtx)()
	}
	var got reply
	if r.hedged {
		got = c.sendHedged(tryCtx, r, t)
	} else {
		got = c.send(tryCtx, r, t)
	}
	switch {
	case got.err == nil:
		reportProgress(ctx)
	case got.answered():
	case ctx.Err() != nil:
		got.err = r.abandoned(ctx, nil)
	case tryCtx.Err() != nil:
		c.count(countTimeouts, 1)
		c.scheduler.timedOut(r, t)
		got.err = errTimedOut
	}
	return got
}

// sendHedged sends r, and sends it again if it seems stuck, and at growing intervals while it trickles. The first answer
// cancels the other copy, which costs its connection; but the loser is usually
// the stuck one, whose connection is better gone. Both have ended on return.
func (c *Client) sendHedged(ctx context.Context, r *request, t *ticket) reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedging, stopHedging := context.WithCancel(ctx)
	hedge := make(chan reply, 1)
	start := time.Now()
	timer := time.AfterFunc(c.scheduler.hedgeDelay(r), func() {
		got := c.sendHedge(ctx, r)
		// A first copy that is still moving has no deadline, and only another copy can show that its connection alone is slow.
		for !got.answered() && clock.Sleep(hedging, max(leastScoutGap, hedgeGapFactor*time.Since(start))) == nil {
			if isTrickling(ctx) {
				got = c.sendHedge(ctx, r)
			}
		}
		if got.answered() {
			cancel()
		}
		hedge <- got
	})
	got := c.send(ctx, r, t)
	if got.answered() {
		cancel()
	}
	stopHedging()
	if !timer.Stop() {
		if second := <-hedge; got.err != nil && second.answered() {
			got = second
		}
	}
	if got.err == nil {
		// If the hedge won, the first copy would have taken at least this long.
		c.scheduler.took(r, time.Since(start))
	}
	return got
}

var errNoHedge = errors.New("no hedge was sent")

func (c *Client) sendHedge(ctx context.Context, r *request) reply {
	t := c.scheduler.enterHedge(c.tenant, r)
	if t == nil {
		return reply{err: errNoHedge}
	}
	defer c.scheduler.leave(r, t)
	if !c.link.tryEnter(r) {
		return reply{err: errNoHedge}
	}
	defer c.link.leave(r)
	c.count(countHedges, 1)
	// A hedge that is slow too would only take half of a narrow link from the first copy.
	ctx, cancel := context.WithTimeout(withoutProgress(ctx), c.deadline(ctx, r))
	defer cancel()
	return c.send(ctx, r, t)
}

// call calls the Bucket, and tells the link how long the log had to wait.
func (c *Client) call(ctx context.Context, r *request) reply {
	if !r.isProbe() {
		return r.callContained(c.awaitingDate(ctx))
	}
	p := c.link.beginProbe(r.bytes)
	got := r.callContained(c.awaitingDate(ctx))
	// On a link that is full enough, every probe times out. The store is then still answering others.
	timedOut := context.Cause(ctx) == errTimedOut || ctx.Err() == context.DeadlineExceeded
	starved := timedOut && c.answeredLately(p.sent)
	if got.answered() || starved && !p.quiet {
		c.link.endProbe(p)
	} else {
		c.link.dropProbe(p)
	}
	return got
}

func (c *Client) countSent(r *request) {
	c.count(counter(r.kind), 1)
	if r.kind == kindCreate {
		c.count(countBytesWritten, r.bytes)
	}
}

// send calls the Bucket and learns from its reply.
func (c *Client) send(ctx context.Context, r *request, t *ticket) reply {
	c.countSent(r)
	stall := [kinds]*silence{kindCreate: c.writeStall, kindGet: c.readStall}[r.kind]
	if stall != nil {
		stall.asked()
	}
	c.silence.asked()
	watched := watchedOutages(ctx)
	c.outages.asked(r.kind)
	watched.asked(r.kind)
	sent := time.Now()
	got := c.call(ctx, r)
	givenUp := ctx.Err() != nil && context.Cause(ctx) != errTimedOut
	c.outages.ended(r.kind, sent, got, givenUp)
	watched.ended(r.kind, sent, got, givenUp)
	if got.answered() {
		c.silence.answered()
		if r.isProbe() {
			c.scheduler.lastCreate.Store(int64(time.Since(sent)))
		}
		for _, l := range c.lags(r.kind) {
			l.answered(time.Since(sent))
		}
		if isPatient(ctx) {
			c.learnFromPatience(time.Since(sent))
		}
	}
	if got.answered() && !got.rejected() {
		c.rejections.served[r.kind].Store(true)
		if stall != nil {
			stall.answered()
		}
	}
	c.count(countBytesRead, int64(len(got.data)))
	refused := errors.Is(got.err, ErrThrottled)
	if refused {
		c.count(countThrottles, 1)
		c.throttledAt.Store(new(time.Now()))
	}
	if refused || got.answered() {
		c.scheduler.learn(r, t, refused)
	}
	return got
}
