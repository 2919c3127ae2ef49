package contention

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/txn/lock"
)

const (
	// No shorter queue than this is standing, since it cannot take much of any pool.
	minStandingWaiters = 16
	// A queue is watched from that length. A store-bound one moves so slowly that it would have trebled
	// before it was judged, so it is watched from this.
	minSlowWaiters = 2
	// It is judged in windows, each of which lasts for windowTime, for windowEvents arrivals or turns, and for
	// minWindowTurns. So a queue that does not move, as behind one long holder, is never judged at all.
	windowTime, windowEvents, minWindowTurns = 200 * time.Millisecond, 16, 2
	// It is standing after this many windows in a row in which it has not been draining.
	windowsToStand = 3
	// targetWait is the wait that a standing queue must exceed, and that shedding cuts it down to.
	targetWait = 100 * time.Millisecond

	// A standing queue is a threat once one in threatShare of the database's connections waits for a lock,
	// there or elsewhere. The pool that it starves may be a small part of those, so it is also one after threatTime.
	// If it is swelling, and would already take that long to drain, one in keptShare is enough.
	threatShare, threatTime = 3, 5 * time.Second
	// It is never one while its wait is under threatWait, which is what a closed loop of a few hundred clients makes.
	threatWait = 250 * time.Millisecond
	// The queue that is left has no more than one in keptShare of the connections, but room for usualKeptWaiters,
	// so that random gaps between arrivals do not leave the row idle. A slow row keeps as few as minKeptWaiters.
	keptShare, usualKeptWaiters, minKeptWaiters = 8, 8, 2
	// A store-bound row's holder is itself waiting for its turn, behind the last commit. Each waiter adds a write to the store to every wait.
	storeBoundWaiters = 1
	// Of those who are waiting when shedding begins, this many times that length keep their places.
	trimSlack = 4
	// Its connections count as shared if one arrival in sharedEvery shows signs of that.
	sharedEvery = 8
	// A row is forgotten, and shedding ends, when its queue has been short for this long.
	forgetTime = 2 * time.Second

	// shedInterval spaces the errors out. Clients that retry at once would otherwise take
	// every processor, and so slow down the row's holder and everyone else.
	shedInterval = 50 * time.Microsecond
	// That is still too many for a node with few processors. So while the row is slower than it was before
	// shedding began, the interval grows quickly, up to maxShedInterval. Otherwise it shrinks slowly.
	maxShedInterval = time.Millisecond

	// Shedding is futile if under one in futileEvery of the connections that it frees goes on to
	// other work. That is judged on minSequels of them over trialTime, or sooner on maxSequels.
	futileEvery, minSequels, maxSequels, trialTime = 256, 256, 2048, time.Second
	// It then pauses, for twice as long each time.
	minFutilePause, maxFutilePause = 10 * time.Second, 5 * time.Minute
)

// hotRow is what is known of one row that has lately had a long queue. It is driven by the
// transactions that arrive at the queue, and has no timer.
type hotRow struct {
	id   rowID
	key  []byte
	shed atomic.Uint64

	mu       sync.Mutex
	since    time.Time // its queue has been long, or held down by shedding
	lastLong time.Time
	waiters  int // at the latest arrival
	turns    int // likewise
	window   queueWindow
	lastGap  int

	// From the windows that have closed.
	undrained       int                 // how many of the latest, in a row
	lengths         [windowsToStand]int // of the queue at their ends, the oldest first
	swelling        bool                // the latest had twice as many arrivals as turns
	grown           bool                // it is no shorter than it was before those windows
	served, seconds float64             // turns and their time: of the last window, or if that had few, of the last several
	perSecond       float64             // their ratio
	unshed          float64             // a moving average of perSecond, from when there was no shedding
	shared          bool

	storeBound bool // at the latest arrival

	refusal  *Refusal      // nil unless it is shedding
	proven   bool          // its own queue began that, and not a sibling's
	trimmed  bool          // the excess that had queued by then has been turned away
	interval time.Duration // between errors, while it is shedding
	nextShed time.Time
	trial    trial
	pause    time.Duration
	paused   time.Time // until
}

// queueWindow counts what has happened at a queue lately.
type queueWindow struct {
	began           time.Time
	arrivals, turns int
	irregular       int // arrivals whose connections seem to do other work too
}

// trial counts what connections did next after they were turned away.
type trial struct {
	began          time.Time
	sequels, freed int
}

// arrival is a transaction that is about to wait for a row.
type arrival struct {
	lock.Queue
	gap         int // see Client.gap
	connections int
	budget      time.Duration // how long it may wait
	expendable  bool
	storeBound  bool
	recovering  bool // from an outage
	// siblingPerSecond, unless it is zero, says that this row is store-bound, and that it or another such is overloaded at this rate.
	siblingPerSecond float64
}

func (a *arrival) watched() bool {
	return a.Waiters >= minStandingWaiters || a.storeBound && a.Waiters >= minSlowWaiters
}

// admit reports whether an arrival may join the queue.
func (h *hotRow) admit(now time.Time, a arrival) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.Sub(h.lastLong) > forgetTime || h.refusal == nil && !a.watched() {
		h.resetLocked(now, a.Queue)
	}
	h.countLocked(now, a)
	h.decideLocked(now, a)
	full := h.refusal != nil && a.Waiters >= h.limitLocked(a)
	if full || h.refusal == nil && a.watched() {
		h.lastLong = now
	}
	return !a.expendable || !full && !h.tooSoonLocked(now, a) && !h.overBoundLocked(a)
}

// overBoundLocked reports whether the queue would take most of the arrival's budget to drain.
func (h *hotRow) overBoundLocked(a arrival) bool {
	return h.standingLocked() && !a.recovering && a.Waiters >= queueBound(h.perSecond, a.budget-a.budget/4)
}

// tooSoonLocked keeps the last place in a store-bound queue shut for the first half of the holder's wait. At an overloaded
// row somebody else will take it in time, and wait less. That is no sign of an overload, so it does not prolong shedding.
func (h *hotRow) tooSoonLocked(now time.Time, a arrival) bool {
	turnsWaited := now.Sub(a.StoreWait).Seconds() * a.siblingPerSecond
	return h.refusal != nil && a.siblingPerSecond > 0 && turnsWaited < 0.5 && a.Waiters+1 >= h.limitLocked(a)
}

// decideLocked begins shedding on the row's own evidence or a sibling's, and ends what rested on a sibling's.
func (h *hotRow) decideLocked(now time.Time, a arrival) {
	likeSibling := a.siblingPerSecond > 0 && (h.shared || h.seconds == 0)
	switch {
	case h.refusal != nil:
		if !h.proven && !likeSibling {
			h.refusal = nil
		}
	case !a.expendable, a.recovering, now.Before(h.paused):
	default:
		if h.proven = h.threatensLocked(now, a); h.proven || likeSibling && a.gap == longGap {
			h.refusal = &Refusal{key: h.key, StoreBound: a.storeBound}
			h.trimmed, h.trial, h.interval = false, trial{began: now}, shedInterval
		}
	}
}

func (h *hotRow) resetLocked(now time.Time, q lock.Queue) {
	h.since, h.window, h.turns = now, queueWindow{began: now}, q.Turns
	h.undrained, h.lengths, h.unshed, h.refusal = 0, [windowsToStand]int{}, 0, nil
	h.served, h.seconds, h.swelling = 0, 0, false
}

func (h *hotRow) countLocked(now time.Time, a arrival) {
	w := &h.window
	w.arrivals++
	w.turns += max(0, a.Turns-h.turns) // the count starts again whenever the row falls free
	h.waiters, h.turns, h.storeBound = a.Waiters, a.Turns, a.storeBound

	// A worker's loop comes back to the row after the same number of transactions each time.
	// A connection from a shared pool comes back at random, or not for a long while.
	if a.gap != unknownGap {
		if a.gap == longGap || a.gap != h.lastGap {
			w.irregular++
		}
		h.lastGap = a.gap
	}
	if now.Sub(w.began) >= windowTime && w.turns >= minWindowTurns && max(w.turns, w.arrivals) >= windowEvents {
		h.closeWindowLocked(now)
	}
}

func (h *hotRow) closeWindowLocked(now time.Time) {
	w := h.window
	h.undrained++
	if w.arrivals < w.turns-w.turns/8 { // the margin is for chance
		h.undrained = 0
	}
	// A queue that drains slowly passes that test now and then, but hardly ever this one too.
	h.grown = h.waiters >= h.lengths[0]
	h.swelling = w.arrivals >= 2*w.turns
	copy(h.lengths[:], h.lengths[1:])
	h.lengths[windowsToStand-1] = h.waiters

	remembered := max(0, 1-float64(w.turns)/windowEvents)
	h.served, h.seconds = remembered*h.served+float64(w.turns), remembered*h.seconds+now.Sub(w.began).Seconds()
	h.perSecond, h.shared = h.served/h.seconds, w.irregular*sharedEvery >= w.arrivals
	h.window = queueWindow{began: now}
	h.adjustIntervalLocked()
}

// adjustIntervalLocked judges by the window that has just closed whether the retries of those
// who are turned away are taking the processors from the row's holder.
func (h *hotRow) adjustIntervalLocked() {
	switch {
	case h.refusal == nil:
		h.unshed = (cmp.Or(h.unshed, h.perSecond) + h.perSecond) / 2
	case h.perSecond < h.unshed*3/4 && !h.storeBound: // whose rate is the store's
		h.interval = min(4*h.interval, maxShedInterval)
	default:
		h.interval = max(h.interval-h.interval/8, shedInterval)
	}
}

func (h *hotRow) standingLocked() bool {
	return h.undrained >= windowsToStand && h.waiters >= minStandingWaiters && h.waiters > h.turnsInTargetLocked()
}

func (h *hotRow) threatensLocked(now time.Time, a arrival) bool {
	share := threatShare
	if h.swelling && float64(h.waiters) > h.perSecond*threatTime.Seconds() {
		share = keptShare
	}
	large := a.AllWaiters*share >= a.connections || now.Sub(h.since) >= threatTime
	slow := float64(h.waiters) > h.perSecond*threatWait.Seconds()
	return h.standingLocked() && h.grown && large && slow && h.shared
}

func (h *hotRow) turnsInTargetLocked() int { return int(h.perSecond * targetWait.Seconds()) }

func (h *hotRow) limitLocked(a arrival) int {
	perSecond := h.perSecond
	if !h.proven { // it may often be idle, and then its turns say little of its speed
		perSecond = a.siblingPerSecond
	}
	inTarget := perSecond * targetWait.Seconds()
	kept := max(min(int(2*inTarget), usualKeptWaiters), minKeptWaiters)
	if h.storeBound {
		kept = storeBoundWaiters
	}
	return max(min(int(inTarget), a.connections/keptShare), kept)
}

// verdict is what follows from an arrival that was not admitted.
type verdict struct {
	refusal *Refusal // nil if shedding has ended meanwhile
	// places, unless it is zero, is the length to cut the queue to.
	places int
	// storeBoundRate, unless it is zero, is the rate of a store-bound row that is known to be overloaded.
	storeBoundRate float64
}

func (h *hotRow) verdict(a arrival) verdict {
	h.mu.Lock()
	defer h.mu.Unlock()
	v := verdict{refusal: h.refusal}
	if h.refusal == nil && h.overBoundLocked(a) {
		h.interval = maxShedInterval // nothing says that these clients have other work, so they may come straight back
		return verdict{refusal: &Refusal{key: h.key, StoreBound: a.storeBound}}
	}
	if h.refusal != nil && !h.trimmed {
		v.places, h.trimmed = trimSlack*h.limitLocked(a), true
	}
	if h.proven && h.storeBound {
		v.storeBoundRate = h.perSecond
	}
	return v
}

// pace returns how long the next transaction that is turned away must wait for its error.
func (h *hotRow) pace(now time.Time) time.Duration {
	const burst = 200 * shedInterval
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.nextShed.Before(now) {
		h.nextShed = now
	}
	h.nextShed = h.nextShed.Add(h.interval)
	return h.nextShed.Sub(now) - burst
}

// noteSequel hears whether the next transaction of a connection that was turned away wanted the row again.
func (h *hotRow) noteSequel(cameBack bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	t, now := &h.trial, time.Now()
	t.sequels++
	if !cameBack {
		t.freed++
	}
	if h.refusal == nil || t.sequels < minSequels || t.sequels < maxSequels && now.Sub(t.began) < trialTime {
		return
	}
	if t.freed*futileEvery < t.sequels {
		h.pause = min(max(2*h.pause, minFutilePause), maxFutilePause)
		h.refusal, h.paused = nil, now.Add(h.pause)
	}
	h.trial = trial{began: now}
}

// forgotten reports whether there is nothing left to remember of the row.
func (h *hotRow) forgotten(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Sub(h.lastLong) > forgetTime && !now.Before(h.paused)
}

// describe returns false unless the row has a standing queue.
func (h *hotRow) describe(now time.Time) (HotRow, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return HotRow{Key: h.key, Waiters: h.waiters, PerSecond: h.perSecond, StoreBound: h.storeBound, Shedding: h.refusal != nil, Shed: h.shed.Load()},
		now.Sub(h.lastLong) <= forgetTime && (h.refusal != nil && h.proven || h.refusal == nil && h.standingLocked())
}
