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
	// After an idle spell, drift can explain a large move as well as a wrong server can. Nothing
	// that lasts is dated until the store has kept to its new time for trialSpan.
	trialSpan = 20 * time.Second

	// minStep is the least step of the machine's time of day that is doubted. The dates
	// cannot tell whether a smaller one made it better or worse.
	minStep = 250 * time.Millisecond
)

// State says which time of day a Checked clock goes by.
type State int

const (
	// Unchecked means that the store has not told its time, so the machine's is used.
	Unchecked State = iota
	// Agreed means that the machine's time is used, and the store bears it out.
	Agreed
	// Corrected means that the machine's time has strayed, so another is used: the time that the
	// machine kept before it was set, if the store bears that out, and otherwise the store's.
	Corrected
	// Disputed means that the two are over MaxUnexplained apart, and nothing shows that the
	// machine's is the wrong one: they have never been closer, or it was the store's that
	// jumped. The machine's is used, but nothing that lasts may be dated by it.
	Disputed
	// Upheld means that the store's time has jumped, by no more than MaxUnexplained, away from a
	// machine's time that has kept step with the monotonic clock, or differs from one that NTP keeps.
	// The machine's is used.
	Upheld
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
// time of day fits that interval it is used, to the microsecond. When the two part, the
// monotonic clock shows which of them jumped, and that one is disregarded. If neither did, the
// interval's midpoint is used, unless NTP keeps the machine's time: see ntp.go. Whichever is used may be
// the wrong one, and doubt.go keeps account of that. Checked does no I/O, and is safe for concurrent use.
type Checked struct {
	machine Clock
	panel   Panel
	belief  atomic.Pointer[belief]  // nil until the store has told its time
	verdict atomic.Pointer[verdict] // the latest

	hasDated    atomic.Bool // a commit
	datedLately atomic.Bool // since UncheckedCommits last looked
	leaps       atomic.Uint64
	origin      atomic.Int64 // the machine's time of day less its monotonic time, in nanoseconds

	mu    sync.Mutex // orders changes of belief, and guards the rest
	rival rival
	dates habitWatch
	ntp   ntpWatch
	lead  lead
	peers peerWatch
	audit audit
	asked Instant // see TakeTurnToAsk
	// These are for UncheckedCommits.
	unchecked time.Time
	sounded   Instant
}

// belief is immutable.
type belief struct {
	estimate
	// corroborated says that the machine's time has been near the store's, and that the
	// store's has kept step with the monotonic clock since.
	corroborated bool
	freshUntil   Instant
	// seen is the machine's time when this belief was formed, and setForward is when that was last found to have leapt.
	seen       reading
	setForward Instant

	// steady is the machine's time when the store last bore it out, or zero if it never has.
	steady reading
	// thawedAt is when a witness last had the steady time put forward over a freeze.
	thawedAt Instant
	// synchronised says that NTP was found to keep the machine's time.
	synchronised bool
	// storeJumped says that the store's time has left the steady time faster than drift can explain.
	storeJumped bool
	// trialEnd is set if the store's time was far from the steady time after an idle spell.
	trialEnd Instant
}

// reading is a time of day, and the instant at which it was read.
type reading struct {
	wall time.Time
	at   Instant
}

// carriedTo returns what the time of day would be now, had nobody set it.
func (r reading) carriedTo(now Instant) time.Time { return r.wall.Round(0).Add(now.Sub(r.at)) }

// judge says which time of day to go by.
func (b *belief) judge(machine reading) Status {
	wall, now := machine.wall, machine.at
	skew, steady := wall.Sub(b.midpoint(now)), b.steady.carriedTo(now)
	step := wall.Sub(steady)
	stepped := step.Abs() >= minStep
	switch {
	case stepped && b.bearsOutSteady(now) && (b.contains(steady, now) || !b.contains(wall, now)):
		return Status{Corrected, step}
	case b.admits(wall, now):
		return Status{Agreed, skew}
	case !b.corroborated && skew.Abs() > MaxUnexplained:
		return Status{Disputed, skew}
	case stepped && b.synchronised: // until the kernel has been asked who set it
		return Status{Corrected, step}
	case !b.storeJumped && !b.synchronised || stepped || skew.Abs() > MaxUnexplained:
		return Status{Corrected, skew}
	}
	return Status{Upheld, skew}
}

// thawed reports whether the steady time allows for a freeze of which the machine's time of day knows nothing yet.
func (b *belief) thawed() bool { return b.thawedAt != 0 && b.thawedAt == b.steady.at }

func (b *belief) bearsOutSteady(now Instant) bool {
	return b != nil && !b.steady.wall.IsZero() && b.admits(b.steady.carriedTo(now), now)
}

// wasSet reports whether the machine's time of day has left the steady time.
func (b *belief) wasSet(machine reading) bool {
	return !b.steady.wall.IsZero() && machine.wall.Sub(b.steady.carriedTo(machine.at)).Abs() >= minStep
}

// step returns how far the machine's time of day has been set forward since the belief was formed.
func (b *belief) step(machine reading) time.Duration {
	return machine.wall.Sub(b.seen.carriedTo(machine.at))
}

// rival is a run of replies that agree with each other, and have been set aside.
type rival struct {
	estimate
	since   Instant
	replies int
}

// NewChecked returns a clock that follows machine until it observes the store's time.
func NewChecked(machine Clock) *Checked {
	return &Checked{machine: machine}
}

// Now implements Clock.
func (c *Checked) Now() Instant { return c.machine.Now() }

// Wall implements Clock.
func (c *Checked) Wall() time.Time {
	wall, status := c.read()
	return status.correct(wall)
}

// correct returns the time of day to go by, given the machine's.
func (status Status) correct(wall time.Time) time.Time {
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
	machine := c.glance()
	return machine.wall, b.judge(machine)
}

// StoreTimeAtMost returns the latest that the store's time of day can be, or false if the store has not told it.
func (c *Checked) StoreTimeAtMost() (time.Time, bool) {
	b, now := c.belief.Load(), c.machine.Now()
	if b == nil {
		return time.Time{}, false
	}
	return b.latest.Add(now.Sub(b.at) + b.drift(now) + Tolerance), true
}

// pairedClock is a Clock that can usually tell both times at once, for less than Now costs.
type pairedClock interface {
	readBoth() (_ reading, ok bool)
}

// glance is readMachine for the path of every statement. No lease may be measured by it.
func (c *Checked) glance() reading {
	if paired, ok := c.machine.(pairedClock); ok {
		if r, ok := paired.readBoth(); ok {
			return r
		}
	}
	return c.readMachine()
}

// readMachine reads both of the machine's clocks. A pause between the two would look like a step.
func (c *Checked) readMachine() (r reading) {
	const tries, maxPause = 3, time.Millisecond
	for range tries {
		r = reading{at: c.machine.Now(), wall: c.machine.Wall()}
		if c.machine.Now().Sub(r.at) <= maxPause {
			break
		}
	}
	return r
}

// OnTrial reports whether a wrong server of the store would explain the dates as well as a wrong
// machine would. Nothing that lasts may be dated until further replies have settled that, or trialSpan has passed.
func (c *Checked) OnTrial() bool {
	b := c.belief.Load()
	return b != nil && b.trialEnd != 0 && c.machine.Now() < b.trialEnd
}

// Leaps returns a count that rises at each sign that the monotonic clock has missed some time: the machine's time
// of day has been set forward, or a reply's date is far ahead. No lease from before a leap can be relied on.
func (c *Checked) Leaps() uint64 {
	machine := c.glance()
	origin := machine.wall.UnixNano() - int64(machine.at)
	if step := time.Duration(origin - c.origin.Load()); step.Abs() >= minStep {
		if step > 0 {
			c.leaps.Add(1)
		}
		c.origin.Store(origin)
	}
	return c.leaps.Load()
}

// Leaps is Checked.Leaps for any clock. It is always zero for one that nothing checks.
func Leaps(c Clock) uint64 {
	if checked, ok := c.(*Checked); ok {
		return checked.Leaps()
	}
	return 0
}

// FreshFor returns how much longer the estimate can go without a reply from the store.
// It is negative once one is overdue. A clock that has never had a reply needs none.
func (c *Checked) FreshFor() time.Duration {
	if b := c.belief.Load(); b != nil {
		machine := c.glance()
		if b.step(machine) >= minStep {
			c.mu.Lock()
			defer c.mu.Unlock()
			machine = c.readMachine()
			b = c.beliefLocked(machine)
		}
		return b.freshUntil.Sub(machine.at)
	}
	if c.Contested() {
		return -time.Nanosecond
	}
	return freshFor
}

// SurelyFreshFor is FreshFor for a commit that is about to be dated. It asks the kernel, so neither it
// nor a later reading can miss an earlier suspend.
func (c *Checked) SurelyFreshFor() time.Duration {
	if !c.hasDated.Load() {
		c.Doubts() // which forgets any time that the clock has left by now
		c.hasDated.Store(true)
	}
	if !c.datedLately.Load() {
		c.datedLately.Store(true)
	}
	c.machine.Now()
	return c.FreshFor()
}

// beliefLocked returns the belief, once it has taken in any step forward of the machine's time of day. The machine may
// have been frozen for that long, and the estimate may be as far behind. So it is not fresh until a new request has been answered.
func (c *Checked) beliefLocked(machine reading) *belief {
	b := c.belief.Load()
	if b == nil || b.step(machine) < minStep {
		return b
	}
	next := *b
	next.freshUntil = min(b.freshUntil, machine.at.Add(-time.Nanosecond))
	next.seen, next.setForward = machine, machine.at
	c.belief.Store(&next)
	return &next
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

// Observe is ObserveDate for a date that was rounded down.
func (c *Checked) Observe(date time.Time, sent Instant) { c.ObserveDate(Date{Time: date}, sent) }

// ObserveDate takes in the date on a reply that has just arrived, to a request sent at the given instant. It returns what the date stands for.
func (c *Checked) ObserveDate(date Date, sent Instant) Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	machine := c.readMachine()
	c.reviewLocked(machine) // the time that was told until now
	span := c.readDateLocked(date, sent, machine.at)
	reply := estimateFrom(span, sent, machine.at)
	old := c.beliefLocked(machine)
	next, accepted := c.reviseLocked(old, reply, machine.wall)
	if accepted {
		c.adoptLocked(old, next, machine, sent, span.Length == dateResolution || !c.dates.roundsUp())
	}
	c.hearLocked(reply, span.Length-dateResolution, sent, machine, accepted)
	return span
}

// adoptLocked replaces the belief, through the reply to a request sent at the given instant.
// Only a reply that is sharp, which is to have the best kind of date that the store gives, makes the estimate fresh.
func (c *Checked) adoptLocked(old *belief, next belief, machine reading, sent Instant, sharp bool) {
	now := machine.at
	next.corroborated = next.corroborated || machine.wall.Sub(next.midpoint(now)).Abs() <= MaxUnexplained
	if next.synchronised && !c.ntp.synchronised() && c.audit.open != nil { // NTP has sided with the dates
		next.steady, next.storeJumped = reading{}, false
	}
	next.synchronised = c.ntp.synchronised()
	ntpIsBehind := next.thawed() && c.ntp.sampled[0] < next.thawedAt
	if next.synchronised && !ntpIsBehind && next.judge(machine).State != Agreed {
		next.steady, next.storeJumped, next.corroborated = machine, true, false
	}
	next.reviewTrial(old, machine)
	next.seen = machine
	if now.Sub(sent) <= quickReply && sent >= next.setForward && sharp {
		next.freshUntil = now.Add(freshFor)
	}
	c.rival = rival{}
	c.belief.Store(&next)
}

// reviewTrial begins or ends a trial, once b has replaced old.
func (b *belief) reviewTrial(old *belief, machine reading) {
	if b.judge(machine).State == Agreed {
		b.steady = machine
	}
	switch now := machine.at; {
	case b.bearsOutSteady(now):
		b.storeJumped, b.trialEnd = false, 0
	case !b.storeJumped && old.bearsOutSteady(now) && b.midpoint(now).Sub(old.midpoint(now)).Abs() > MaxError:
		b.trialEnd = now.Add(trialSpan)
	case b.storeJumped || now >= b.trialEnd:
		b.trialEnd = 0
	}
}

// reviseLocked returns the belief after a reply, or false if the reply is set aside for now.
// The old belief is nil before the first.
func (c *Checked) reviseLocked(old *belief, reply estimate, wall time.Time) (_ belief, accepted bool) {
	next, agrees := old.with(reply)
	if agrees && !moves(old, next, wall) {
		return next, true
	}
	if !agrees && reply.contains(wall, reply.at) && old.wasSet(reading{wall, reply.at}) && !old.admits(wall, reply.at) {
		next.estimate = reply // both clocks have leapt alike, as when a hypervisor sets the machine that it thaws
		return next, true
	}
	if agrees && old != nil && reply.isVagueAbout(old.midpoint(reply.at)) {
		return belief{}, false // it would cut off one side of the allowance for drift, and so shift the midpoint for no reason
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
	next.storeJumped = old.storeJumped || old.bearsOutSteady(reply.at)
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
	case old.bearsOutSteady(now) && next.bearsOutSteady(now):
		return false // the machine's clock is a second witness
	case old.bearsOutSteady(now):
		return true
	case next.admits(wall, now):
		return false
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
