package lock

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
)

// waiter is a claim in a queue.
type waiter struct {
	claim
	entry    *entry // nil once it has left the queue
	behind   *hold  // if set, it is in no queue, but waits for that hold's leaders
	outcome  error  // set as it leaves
	done     chan struct{}
	tangled  *kv.Span // what an owner in its way was waiting for, as it began to wait
	searched uint64   // the last deadlock search that came this way

	since          time.Time
	earlier, later *waiter // in Table.waiters
}

// enqueue returns a waiter for c, or else the outcome that needed no wait.
func (t *Table) enqueue(c claim) (*waiter, error) {
	t.mu.Lock()
	defer t.unlock()
	switch {
	case c.outwaits == 0 && t.tryLocked(&c), c.outwaits != 0 && !t.blockedLocked(&c):
		return nil, nil
	case c.NoWait:
		return nil, ErrLocked
	case c.Grip == Soft && t.holderTimeLeftLocked(&c) <= 0:
		return nil, ErrTimeout
	}
	w := &waiter{claim: c, entry: t.index.entry(c.Span, c.owner), done: make(chan struct{})}
	w.entry.queue = slices.Insert(w.entry.queue, w.entry.ahead(w.place), w)
	if w.jumps {
		w.entry.jumpers = append(w.entry.jumpers, w)
	}
	if h := t.holdInWayLocked(&c); h != nil && h.owner.waiting != nil && !h.chained() {
		w.tangled = &h.owner.waiting.Span
	}
	w.owner.noteWaitLocked(w)
	t.stats.Waits++
	t.stats.Waiting++
	if holds := w.entry.holds; len(holds) > 0 && holds[0].retired {
		t.changed = append(t.changed, c.Span) // the queue may now be long enough to evict it
	}
	t.breakCyclesLocked(w)
	return w, nil
}

func (t *Table) await(ctx context.Context, w *waiter) error {
	var timeout, holderTimeout <-chan time.Time
	var timer *time.Timer
	if w.Timeout > 0 {
		timer = time.NewTimer(w.Timeout / 2)
		defer timer.Stop()
		timeout = timer.C
	}
	if w.Grip == Soft {
		holderTimeout = time.After(w.HolderTimeout)
	}
	var stopped <-chan struct{}
	if t.Database != nil {
		stopped = t.Database.Done()
	}
	for halfway := true; ; {
		select {
		case <-stopped:
			return t.abandon(w, t.Database.Err())
		case <-w.done:
			return w.outcome
		case <-ctx.Done():
			return t.abandon(w, ctx.Err())
		case <-timeout:
			t.overrule(w)
			if !halfway {
				return t.abandon(w, ErrTimeout)
			}
			halfway = false // the other half is for any writers that are ahead of it in the queue
			timer.Reset(w.Timeout - w.Timeout/2)
		case <-holderTimeout:
			left := t.holderTimeLeft(w)
			if left <= 0 {
				return t.abandon(w, ErrTimeout)
			}
			holderTimeout = time.After(left)
		}
	}
}

// overrule revokes the Temporary, Revocable locks that are in w's way. Their owners have
// only read, and have asked for no lock, so they must not make a writer time out.
func (t *Table) overrule(w *waiter) {
	t.mu.Lock()
	defer t.unlock()
	if w.entry == nil || w.Temporary || w.Grip == Soft {
		return
	}
	var taken []*hold
	for e := range t.index.overlapping(w.Span) {
		for _, h := range e.holds {
			if w.excludes(h) && h.temporary && h.grip == Revocable && !h.chained() && !h.owner.insists.Load() {
				taken = append(taken, h)
			}
		}
	}
	for _, h := range taken {
		h.owner.overruled.Store(true)
		t.revokeLocked(h)
	}
}

// Insist makes waiters time out from now on, rather than take the owner's Temporary locks.
func (o *Owner) Insist() { o.insists.Store(true) }

// Overruled reports whether a waiter has ever taken a Temporary lock of the owner's so as not to time out.
func (o *Owner) Overruled() bool { return o.overruled.Load() }

// holderTimeLeft returns how much longer a Soft waiter should stay. One that is held
// up only by other waiters has no progress to watch, and should go.
func (t *Table) holderTimeLeft(w *waiter) time.Duration {
	t.mu.Lock()
	defer t.unlock()
	t.wakeLocked(w.Span) // a grace may have ended this instant
	if t.holdInWayLocked(&w.claim) == nil {
		return 0
	}
	return t.holderTimeLeftLocked(&w.claim)
}

func (t *Table) holderTimeLeftLocked(c *claim) time.Duration {
	if h := t.holdInWayLocked(c); h != nil {
		return c.HolderTimeout - time.Since(h.since)
	}
	return c.HolderTimeout
}

// abandon ends w's wait with err, unless it has just ended otherwise.
func (t *Table) abandon(w *waiter, err error) error {
	t.mu.Lock()
	if w.entry != nil {
		t.dismissLocked(w, err)
	}
	t.unlock()
	return w.outcome
}

func (t *Table) dismissLocked(w *waiter, outcome error) {
	if w.behind != nil {
		t.dismissBehindLocked(w, outcome)
		return
	}
	e := w.entry
	e.queue = without(e.queue, w)
	if w.jumps {
		e.jumpers = without(e.jumpers, w)
	}
	w.entry = nil
	w.owner.noteWaitLocked(nil)
	t.stats.Waiting--
	t.pruneLocked(e)
	t.changed = append(t.changed, e.span)
	w.outcome, t.woken = outcome, append(t.woken, w)
}

// wakeLocked grants what it can to those who wait for any of span. It looks
// only at the front of each queue, so a long one costs no more than a short one.
func (t *Table) wakeLocked(span kv.Span) {
	if t.stats.Waiting == 0 {
		return
	}
	awaited := make([]*entry, 0, 4)
	for e := range t.index.overlapping(span) {
		if len(e.queue) > 0 {
			awaited = append(awaited, e)
		}
	}
	for _, e := range awaited {
		t.evictSlowHeadLocked(e)
		for _, w := range slices.Clone(e.jumpers) {
			t.admitLocked(w)
		}
		for len(e.queue) > 0 && t.admitLocked(e.queue[0]) {
		}
	}
}

func (t *Table) admitLocked(w *waiter) bool {
	if t.blockedLocked(&w.claim) {
		return false
	}
	if w.outwaits == 0 {
		w.entry.turns++
		t.takeLocked(&w.claim)
		t.grantLocked(&w.claim)
	}
	e := w.entry
	t.dismissLocked(w, nil)
	if w.Brief && !w.jumps {
		t.gatherBriefLocked(e)
	}
	return true
}

// jumpLocked lets a waiter go ahead of its queue. It then waits for fewer, so there is no new cycle.
func (t *Table) jumpLocked(w *waiter) {
	if !w.jumps {
		w.jumps, w.entry.jumpers = true, append(w.entry.jumpers, w)
		t.changed = append(t.changed, w.Span)
	}
}

// Waiters returns how many requests are waiting for any of span.
func (t *Table) Waiters(span kv.Span) (n int) {
	t.mu.Lock()
	defer t.unlock()
	for e := range t.index.overlapping(span) {
		n += len(e.queue)
	}
	return n
}

// Crowded reports whether span has a queue that moves but does not drain: it is
// wanted faster than its holders can pass it on.
func (t *Table) Crowded(span kv.Span) bool {
	const minTurns, minWaiters = 8, 4

	if t.index.vacant(span) {
		return false
	}
	t.mu.Lock()
	defer t.unlock()
	e := t.index.find(span)
	return e != nil && e.turns >= minTurns && len(e.queue) >= minWaiters
}
