package suspension

import (
	"sync"
	"time"
)

// A busy account has statements running whenever a machine fails, so to be running is no
// evidence. A statement is suspect only while it is working, not waiting, and only if
//
//   - it has worked for minTicks, and for twice as long as any of its shape from its account
//     that has succeeded on this node. To fill memory or overflow a stack takes that long; or
//   - a node has died within the window, and this node has never seen its shape finish. Such a
//     statement is announced before it starts, which catches one that is fatal at once.
const minTicks = 3

// Stage is the part of a statement's life that a Tracker is timing.
type Stage int

const (
	Parsing Stage = iota
	Running
)

// Tracker follows the statements of one session. A nil Tracker does nothing.
type Tracker struct {
	monitor   *Monitor
	account   string
	interrupt func(*Hold)

	mu       sync.Mutex
	depth    int // a procedure's PREPARE begins inside its CALL, and is counted as part of that
	waits    int // how many waits are under way
	stage    Stage
	text     string
	shape    string    // of text, made when first needed
	seen     time.Time // when it was first sampled or announced
	ticks    int       // of work
	untried  bool      // it is suspect for the second reason above
	reported bool      // it is among the monitor's suspects
}

// sighting is a suspect that is running on this node.
type sighting struct {
	account, shape string
	seen           time.Time
}

// NewTracker returns a tracker for a session of USER@HOST, which must be closed. If the
// statement that is running becomes suspended, interrupt is called from another goroutine.
func (m *Monitor) NewTracker(account string, interrupt func(*Hold)) *Tracker {
	if m == nil {
		return nil
	}
	t := &Tracker{monitor: m, account: account, interrupt: interrupt}
	m.trackers.Store(t, nil)
	return t
}

// Close ends the session.
func (t *Tracker) Close() {
	if t != nil {
		t.monitor.trackers.Delete(t)
	}
}

// Begin starts a stage of a statement, which End must end, unless it is suspended.
func (t *Tracker) Begin(stage Stage, text string) *Hold {
	if t == nil {
		return nil
	}
	v := t.monitor.verdict.Load()
	if hold := v.holdOn(t.account, func() string { return shapeOf(text) }); hold != nil {
		return hold
	}
	t.mu.Lock()
	t.depth++
	if t.depth == 1 {
		t.stage, t.text, t.shape, t.seen, t.ticks, t.untried = stage, text, "", time.Time{}, 0, false
		if !v.waryUntil.IsZero() && time.Now().Before(v.waryUntil) {
			_, known := t.monitor.usual.lookUp(t.habitLocked())
			t.untried = !known
		}
	}
	t.announceAndUnlock()
	return nil
}

// End ends the stage. A statement that failed says nothing of how long its shape may take.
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
	t.text, t.untried = "", false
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

// Resume is StallEnded for the statement's own goroutine. If the wait was long enough for an
// announcement to have been withdrawn, as a takeover's is, Resume announces the statement again.
func (t *Tracker) Resume() {
	if t != nil {
		t.mu.Lock()
		t.waits--
		t.announceAndUnlock()
	}
}

func (t *Tracker) announceAndUnlock() {
	due := t.untried && !t.reported && t.waits == 0
	if due {
		t.reportLocked(true)
	}
	t.mu.Unlock()
	if due {
		t.monitor.awaitWitnesses(anyWitness, announceLimit)
	}
}

func (t *Tracker) sample(v *verdict) {
	t.mu.Lock()
	var hold *Hold
	if t.depth > 0 {
		t.reportLocked(t.tickLocked())
		hold = v.holdOn(t.account, func() string { return t.habitLocked().shape })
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

func (t *Tracker) habitLocked() habit {
	if t.shape == "" {
		t.shape = shapeOf(t.text)
	}
	return habit{t.account, t.shape, t.stage}
}

// reportLocked adds the statement to the monitor's suspects, or takes it off.
func (t *Tracker) reportLocked(suspect bool) {
	if suspect == t.reported {
		return
	}
	t.reported = suspect
	if t.seen.IsZero() {
		t.seen = time.Now()
	}
	m, shape := t.monitor, t.habitLocked().shape
	m.mu.Lock()
	defer m.mu.Unlock()
	if suspect {
		m.suspects[t] = sighting{t.account, shape, t.seen}
	} else {
		delete(m.suspects, t)
	}
	m.advanceLocked()
}
