package clock

import "time"

// One date is good only to a second. But the moment at which the dates tick is exact, so two requests can show a
// small error. One is timed to arrive Tolerance before the clock's next whole second, and gets the new second
// only if the clock is slow. The other sets out Tolerance after it, and gets the old second only if the clock is fast.
// This is called sounding the clock. A busy node needs none, since some of its requests fall at those moments anyway.

const (
	// aimMargin allows for a timer that fires late.
	aimMargin = 5 * time.Millisecond
	// maxAims bounds the requests on each side of the tick. One can show nothing, if it takes longer than the one before it did.
	maxAims = 8
	// soundEvery is the least time between the soundings that only check a quiet node's commits.
	soundEvery = 10 * time.Second
)

// clearance is when replies last ruled out an error of over Tolerance and a round trip, in each direction.
type clearance struct {
	slow, fast reading
	trip       time.Duration // of the last reply
}

// note takes in a reply that fits the clock, to a request that was sent at a time.
func (cl *clearance) note(o offset, sent reading, now Instant) {
	trip := max(cl.trip, now.Sub(sent.at))
	allowed := Tolerance + 2*aimMargin + trip + 2*trip/driftDivisor
	if trip > quickReply/2 {
		allowed = 2 * Tolerance
	}
	if o.most <= allowed {
		cl.slow = later(cl.slow, sent)
	}
	if -o.least <= allowed {
		cl.fast = later(cl.fast, sent)
	}
}

// BorneOut returns the last time at which replies ruled out an error of over Tolerance and a round trip.
// It is zero if the store tells no time.
func (c *Checked) BorneOut() time.Time {
	a, unlock := c.review()
	defer unlock()
	if c.excusesLagLocked() { // the dates can then say nothing of a clock that is a little fast
		return later(a.floor, a.cleared.slow).wall
	}
	return later(a.floor, earlier(a.cleared.slow, a.cleared.fast)).wall
}

// Sounding plans the requests that show any error which a clock had at a time that has passed.
type Sounding struct {
	clock          *Checked
	at             time.Time
	begun          bool
	before, behind int // the requests so far that were aimed before the tick, and after it
}

// Sound begins a Sounding.
func (c *Checked) Sound(at time.Time) *Sounding { return &Sounding{clock: c, at: at} }

// Next returns how long to wait before the next request, or false if no more are needed. Each must be answered before the next call.
func (s *Sounding) Next() (wait time.Duration, wanted bool) {
	if sure := s.clock.BorneOut(); sure.IsZero() || !sure.Before(s.at) {
		return 0, false
	} else if !s.begun { // the first request measures the round trip, and shows any large error
		s.begun = true
		return 0, true
	}
	a, unlock := s.clock.review()
	defer unlock()
	if a.cleared.trip > quickReply || s.clock.dates.habit == alwaysStale {
		return 0, false
	}
	until := func(aim time.Duration) time.Duration {
		sinceAim := time.Duration(a.told.wall.Add(s.clock.lead.proved - aim).Nanosecond())
		return (time.Second - sinceAim) % time.Second
	}
	early, late := until(-Tolerance-aimMargin-a.cleared.trip), until(Tolerance+aimMargin+2*a.cleared.trip/driftDivisor)
	aims := maxAims
	if a.open != nil || a.cleared.trip > quickReply/2 { // more could not clear the clock
		aims = 1
	}
	maybeSlow := a.cleared.slow.wall.Before(s.at) && s.before < aims
	maybeFast := a.cleared.fast.wall.Before(s.at) && s.behind < aims && !s.clock.excusesLagLocked()
	if maybeSlow && (!maybeFast || early < late) {
		s.before++
		return early, true
	}
	s.behind++
	return late, maybeFast
}

// UncheckedCommits returns a time by which some commits had been dated, if the clock should be sounded for their sake.
// Without that, an error that a quiet node's few replies have not shown would be lost with its process.
// It is to be called about once a second, and leaves a busy node that long to need no sounding, unless this call is the last.
func (c *Checked) UncheckedCommits(last bool) (by time.Time, due bool) {
	sure := c.BorneOut()
	c.mu.Lock()
	defer c.mu.Unlock()
	now, earlierCommits := c.audit.told, c.unchecked
	if !sure.Before(earlierCommits) {
		c.unchecked, earlierCommits = time.Time{}, time.Time{}
	}
	if (c.unchecked.IsZero() || last) && c.datedLately.Swap(false) {
		c.unchecked = now.wall
	}
	rested := c.sounded == 0 || now.at.Sub(c.sounded) >= soundEvery
	if c.unchecked.IsZero() || !last && (earlierCommits.IsZero() || !rested) {
		return time.Time{}, false
	}
	c.datedLately.Store(false)
	c.unchecked, c.sounded = time.Time{}, now.at
	return now.wall, true
}
