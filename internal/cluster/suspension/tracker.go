package suspension

import (
	"context"
	"runtime/pprof"
	"sync"
	"time"
)

// A busy account has statements running whenever a node runs out of memory, so to be running is no
// evidence. A statement is suspect only while it is working, not waiting, and only if
//
//   - it has worked for minTicks, and for twice as long as any of its shape from its account
//     that has succeeded on this node. To fill memory takes that long; or
//   - a node has died within the window, and this node has never seen its shape finish.
//
// Witnesses hear of a suspect only if the node passes its memory limit while it runs.
const minTicks = 3

// sampledTicks is how long a session is still sampled after its last statement. A sample misses the processor's
// caches, and most sessions are idle, or only forward their statements.
const sampledTicks = 20

// Tracker follows the statements of one session. A nil Tracker does nothing.
type Tracker struct {
	monitor   *Monitor
	account   string
	interrupt func(*Hold)
	holding   func() int64 // see CountMemory

	mu          sync.Mutex
	depth       int             // a procedure's PREPARE begins inside its CALL, and is counted as part of that
	waits       int             // how many waits are under way
	shape       string          // of the statement that is running, or that last ran
	labels      context.Context // name the account and that shape in a crash report
	seen        time.Time       // when it was first sampled or suspected
	bytesBefore int64           // that the process had when it began
	ticks       int             // of work
	untried     bool            // it is suspect for the second reason above
	reported    bool            // it is among the monitor's suspects
	sampled     int             // for how many more idle ticks it is among the monitor's trackers
}

// sighting is a suspect that is running on this node.
type sighting struct {
	account, shape string
	seen           time.Time
	bytesBefore    int64
}

// NewTracker returns a tracker for a session of USER@HOST, which must be closed. If the
// statement that is running becomes suspended, interrupt is called from another goroutine.
func (m *Monitor) NewTracker(account string, interrupt func(*Hold)) *Tracker {
	if m == nil {
		return nil
	}
	return &Tracker{monitor: m, account: account, interrupt: interrupt}
}

// CountMemory says how to find, from any goroutine and without blocking, the bytes that the session is known to hold. Call it before Begin.
func (t *Tracker) CountMemory(holding func() int64) {
	if t != nil {
		t.holding = holding
	}
}

// heldBytes returns what the session is known to hold. That it is little clears nobody, as not all is counted.
func (t *Tracker) heldBytes() int64 {
	if t.holding == nil {
		return 0
	}
	return t.holding()
}

// Close ends the session.
func (t *Tracker) Close() {
	if t != nil {
		t.monitor.trackers.Delete(t)
	}
}

// Begin starts the parsing or the running of a statement, unless it is suspended. End must follow on the same goroutine.
// The shape goes to other nodes and into their logs, so it must hold none of the client's data.
func (t *Tracker) Begin(shape string) *Hold {
	if t == nil {
		return nil
	}
	v := t.monitor.verdict.Load()
	if hold := v.holdOn(t.account, shape); hold != nil {
		return hold
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.depth++
	if t.depth > 1 {
		return nil
	}
	if t.sampled == 0 {
		t.monitor.trackers.Store(t, nil)
	}
	t.sampled = sampledTicks
	if t.labels == nil || shape != t.shape {
		t.labels = t.monitor.labels.of(t.account, shape)
	}
	pprof.SetGoroutineLabels(t.labels)
	t.shape, t.seen, t.ticks, t.untried = shape, time.Time{}, 0, false
	t.bytesBefore = t.monitor.usedBytes.Load()
	if !v.waryUntil.IsZero() && time.Now().Before(v.waryUntil) {
		_, known := t.monitor.usual.lookUp(t.habitLocked())
		t.untried = !known
	}
	t.suspectIfUntriedLocked()
	t.monitor.crashIfAsked(shape)
	return nil
}

// End ends what Begin started. A statement that failed says nothing of how long its shape may take.
func (t *Tracker) End(succeeded bool) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.depth--
	if t.depth > 0 {
		return
	}
	if !succeeded {
		t.ticks = 0
	}
	if t.untried || t.ticks > 1 {
		t.monitor.usual.learn(t.habitLocked(), t.ticks)
	}
	t.reportLocked(false)
	t.untried = false
	pprof.SetGoroutineLabels(context.Background())
}

// StallBegan and StallEnded implement base.StallObserver. Any goroutine may call them, and they do not block.
func (t *Tracker) StallBegan() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.waits++
	}
}

func (t *Tracker) StallEnded() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.waits--
	}
}

// Resume is StallEnded for the statement's own goroutine. An untried statement is suspect again without waiting for a tick.
func (t *Tracker) Resume() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.waits--
		t.suspectIfUntriedLocked()
	}
}

func (t *Tracker) suspectIfUntriedLocked() {
	if t.untried && t.waits == 0 {
		t.reportLocked(true)
	}
}

func (t *Tracker) sample(v *verdict) {
	t.mu.Lock()
	var hold *Hold
	if t.depth > 0 {
		t.reportLocked(t.tickLocked())
		hold = v.holdOn(t.account, t.shape)
	} else if t.sampled = max(t.sampled-1, 0); t.sampled == 0 {
		t.monitor.trackers.Delete(t)
	}
	t.mu.Unlock()
	if hold != nil {
		t.interrupt(hold)
	}
}

// tickLocked charges the running statement for a tick, and reports whether it is suspect.
func (t *Tracker) tickLocked() bool {
	if t.seen.IsZero() {
		t.seen = time.Now()
	}
	if t.waits > 0 {
		return false
	}
	t.ticks++
	if t.untried || t.ticks < minTicks {
		return t.untried
	}
	usual, _ := t.monitor.usual.lookUp(t.habitLocked())
	return t.ticks > 2*usual
}

func (t *Tracker) habitLocked() habit { return habit{t.account, t.shape} }

// reportLocked adds the statement to the monitor's suspects, or takes it off.
func (t *Tracker) reportLocked(suspect bool) {
	if suspect == t.reported {
		return
	}
	t.reported = suspect
	if t.seen.IsZero() {
		t.seen = time.Now()
	}
	m := t.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if suspect {
		m.suspects[t] = sighting{t.account, t.shape, t.seen, t.bytesBefore}
	} else {
		delete(m.suspects, t)
	}
	if !m.shortSince.IsZero() {
		m.advanceLocked()
	}
}
