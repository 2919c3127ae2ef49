package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxError is the most that a Checked clock with a fresh estimate is from the store's time.
	MaxError = 2 * time.Second
	// MaxUnexplained is the largest difference between the machine's time and the store's
	// that is put down to the machine without evidence.
	MaxUnexplained = time.Minute

	// A reply that took no longer than quickReply keeps the estimate fresh for freshFor.
	quickReply = time.Second
	freshFor   = 10 * time.Second

	// One server of a store may have a wrong clock, so a reply that would move the time of day
	// is set aside until rivalReplies in a row have agreed with each other. If drift cannot
	// explain the move, they must also span rivalSpan.
	rivalReplies = 3
	rivalSpan    = time.Second
)

// State says which time of day a Checked clock goes by.
type State int

const (
	// Unchecked means that the store has not told its time, so the machine's is used.
	Unchecked State = iota
	// Agreed means that the machine's time is used, and the store bears it out.
	Agreed
	// Corrected means that the machine's time has strayed, so the store's is used.
	Corrected
	// Disputed means that the two are over MaxUnexplained apart, and nothing shows that the
	// machine's is the wrong one: they have never been closer, or it was the store's that
	// jumped. The machine's is used, but nothing that lasts may be dated by it.
	Disputed
)

// Status is a Checked clock's judgement at one moment.
type Status struct {
	State State
	// Skew is the machine's time of day minus the store's, or 0 if that is unknown.
	Skew time.Duration
}

// Checked is a Clock whose time of day is checked against the store's. It keeps an
// interval that holds the store's time, narrows it with the date on each reply, as in
// Marzullo's algorithm, and carries it forward on the monotonic clock. While the machine's
// time of day fits that interval it is used, to the microsecond. Otherwise the interval's
// midpoint is. Checked does no I/O, and is safe for concurrent use.
type Checked struct {
	machine Clock
	belief  atomic.Pointer[belief] // nil until the store has told its time

	mu    sync.Mutex // orders changes of belief, and guards rival
	rival rival
}

// belief is immutable.
type belief struct {
	estimate
	// corroborated says that the machine's time has been near the store's, and that the
	// store's has kept step with the monotonic clock since.
	corroborated bool
	freshUntil   Instant
}

// rival is a run of replies that agree with each other, and have been set aside.
type rival struct {
	estimate
	since   Instant
	replies int
}

// NewChecked returns a clock that follows machine until it observes the store's time.
func NewChecked(machine Clock) *Checked { return &Checked{machine: machine} }

// Now implements Clock.
func (c *Checked) Now() Instant { return c.machine.Now() }

// Wall implements Clock.
func (c *Checked) Wall() time.Time {
	wall, status := c.read()
	if status.State == Corrected {
		return wall.Round(0).Add(-status.Skew)
	}
	return wall
}

// Status says how the machine's time of day compares with the store's now.
func (c *Checked) Status() Status {
	_, status := c.read()
	return status
}

func (c *Checked) read() (wall time.Time, _ Status) {
	b := c.belief.Load()
	if b == nil {
		return c.machine.Wall(), Status{}
	}
	now, wall := c.machine.Now(), c.machine.Wall()
	status := Status{State: Corrected, Skew: wall.Sub(b.midpoint(now))}
	if b.admits(wall, now) {
		status.State = Agreed
	} else if !b.corroborated && status.Skew.Abs() > MaxUnexplained {
		status.State = Disputed
	}
	return wall, status
}

// FreshFor returns how much longer the estimate can go without a reply from the store.
// It is negative once one is overdue. A clock that has never had a reply needs none.
func (c *Checked) FreshFor() time.Duration {
	if b := c.belief.Load(); b != nil {
		return b.freshUntil.Sub(c.machine.Now())
	}
	if c.Contested() {
		return -time.Nanosecond
	}
	return freshFor
}

// Contested reports whether the latest reply was set aside, so that more would settle the matter.
func (c *Checked) Contested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rival.replies > 0
}

// Extend has the estimate count as fresh for d more, for want of a better. If replies
// are contradicting it, the extension lasts only until one more could settle the matter.
func (c *Checked) Extend(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rival.replies > 0 {
		d = min(d, rivalSpan)
	}
	if b := c.belief.Load(); b != nil {
		extended := *b
		extended.freshUntil = c.machine.Now().Add(d)
		c.belief.Store(&extended)
	} else {
		c.rival = rival{} // the store's dates are of no use yet, so go by the machine's
	}
}

// Observe takes in the date on a reply that has just arrived, to a request sent at the given instant.
func (c *Checked) Observe(date time.Time, sent Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, wall := c.machine.Now(), c.machine.Wall()
	reply := estimateFrom(date.Round(0), sent, now)
	next, accepted := c.reviseLocked(c.belief.Load(), reply, wall)
	if !accepted {
		return
	}
	c.rival = rival{}
	next.corroborated = next.corroborated || wall.Sub(next.midpoint(now)).Abs() <= MaxUnexplained
	if now.Sub(sent) <= quickReply {
		next.freshUntil = now.Add(freshFor)
	}
	c.belief.Store(&next)
}

// reviseLocked returns the belief after a reply, or false if the reply is set aside for now.
// The old belief is nil before the first.
func (c *Checked) reviseLocked(old *belief, reply estimate, wall time.Time) (_ belief, accepted bool) {
	next, agrees := old.with(reply)
	if agrees && !moves(old, next, wall) {
		return next, true
	}
	c.rival.add(reply)
	if c.rival.replies < rivalReplies {
		return belief{}, false
	}
	next, agrees = old.with(c.rival.estimate)
	if agrees {
		return next, true
	}
	if reply.at.Sub(c.rival.since) < rivalSpan {
		return belief{}, false
	}
	jump := c.rival.midpoint(reply.at).Sub(old.midpoint(reply.at))
	next.estimate = c.rival.estimate
	next.corroborated = old.corroborated && jump.Abs() <= MaxUnexplained
	return next, true
}

// with returns b narrowed by newer evidence, or false if the two contradict each other even
// allowing for drift. A nil belief agrees with anything.
func (b *belief) with(newer estimate) (next belief, agrees bool) {
	if b == nil {
		return belief{estimate: newer, freshUntil: newer.at}, true
	}
	next = *b
	next.estimate, agrees = b.narrow(newer)
	return next, agrees
}

// moves reports whether adopting next would abandon the machine's time of day, or shift a
// corrected one by more than a date's resolution. To agree with the old belief proves little,
// since the allowance for drift grows to 30 s in ten idle minutes.
func moves(old *belief, next belief, wall time.Time) bool {
	now := next.at
	switch {
	case next.admits(wall, now):
		return false // the machine's clock is a second witness
	case old == nil || old.admits(wall, now):
		return true
	}
	return next.midpoint(now).Sub(old.midpoint(now)).Abs() > dateResolution
}

// add extends the run with a reply, or starts a new run if the reply disagrees with it.
// A run also ends at a gap of freshFor, across which nearly any two dates would agree.
func (r *rival) add(reply estimate) {
	narrowed, agrees := r.narrow(reply)
	if !agrees || r.replies == 0 || reply.at.Sub(r.at) > freshFor {
		*r = rival{estimate: reply, since: reply.at, replies: 1}
		return
	}
	r.estimate = narrowed
	r.replies++
}
