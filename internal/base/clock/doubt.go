package clock

import (
	"slices"
	"time"
)

// A clock cannot tell which of two witnesses is wrong, but it can tell that they differ. So there is one rule:
//
//	When a witness contradicts the time that the clock tells, that time is in doubt,
//	from the last moment at which so large an error was ruled out.
//
// The witnesses are the date on each reply, the machine's time of day, and the clock itself when it changes its time.
// A doubt is withdrawn if the clock has kept to its time and is proved right: the dates leap back to it, or NTP bears
// it out. Otherwise the doubt ends when the witnesses agree again, and stays for good. No doubt changes the time told.

const (
	// maxDoubts bounds the ended doubts. Beyond it the oldest two become one.
	maxDoubts = 256
	// slewDivisor bounds how fast a time daemon mends a clock. Dates that come back no faster do not prove it right.
	slewDivisor = 10
	// Few replies show a small error, so a doubt that nothing has refuted ends only after calmSpan,
	// and once the replies have ruled out all but a slight error, or there have been calmReplies.
	calmReplies = 100
	calmSpan    = 10 * time.Second
	// askDivisor spaces out the requests that may settle a doubt, by this part of its age.
	askDivisor = 10
)

// Doubt is a period in which the clock may have been wrong. What it dated within the period happened within the period.
type Doubt struct {
	From time.Time
	// Until is zero while the doubt may yet grow, or be withdrawn.
	Until time.Time
	// Within bounds how long after its date a thing happened.
	Within time.Duration
	// Late says that a thing may also have happened as long before its date.
	Late bool
}

// offset is a range in which a witness puts the true time, less the clock's.
type offset struct{ least, most time.Duration }

func (o offset) less(d time.Duration) offset { return offset{o.least - d, o.most - d} }
func (o offset) reversed() offset            { return offset{-o.most, -o.least} }

func (o offset) join(p offset) offset { return offset{min(o.least, p.least), max(o.most, p.most)} }

// distance is the least error that o alleges, in either direction.
func (o offset) distance() time.Duration { return max(o.least, -o.most, 0) }

// fits reports whether a right clock explains o, if the witness may lag by so much.
func (o offset) fits(lag time.Duration) bool { return o.least <= Tolerance && o.most >= -Tolerance-lag }

// alibis holds, for each multiple of Tolerance, the last time at which a reply ruled out a greater error in one direction.
type alibis [MaxError / Tolerance]reading

func (a *alibis) note(most time.Duration, sent reading) {
	for i := max(most-1, 0) / Tolerance; int(i) < len(a) && a[i].at <= sent.at; i++ {
		a[i] = sent
	}
}

func (a *alibis) against(err time.Duration) reading {
	return a[min(max(err, Tolerance), MaxError)/Tolerance-1]
}

// charge is a doubt that is still open.
type charge struct {
	from         reading
	opened, last Instant // when a witness first and last contradicted the clock
	calm         int     // the replies since
	// slow and fast are the least by which the clock was said to be so, as of last. They are zero if it never was.
	slow, fast time.Duration
	// spread holds the clock and every witness. A freeze can have lasted for all of it, if the dates lagged before.
	spread offset
	wild   wildDates // which belong to it, unless they leap back
	// forward and back are how far the clock's time is now from the earliest and the latest that it has gone by.
	forward, back time.Duration
	moved         Instant // when the clock last changed its time, if it has: not all that it told can then be right
	needsNTP      bool    // the dates lagged, so a freeze would bring them back too
}

// wildDates is a run of dates that are over MaxUnexplained from the clock.
type wildDates struct {
	spread offset
	last   time.Duration // how far the last one was
	at     Instant
}

func (ch *charge) widest() offset { return ch.spread.join(ch.wild.spread) }

// endWildDates takes in a date that is not wild. If it has leapt back, the wild ones were wrong: a lesser doubt that
// stays open must not keep them, any more than they would have left a doubt of their own.
func (ch *charge) endWildDates(o offset, sent, now Instant) {
	if sent < ch.wild.at {
		return
	}
	if slewed := now.Sub(ch.wild.at) / slewDivisor; max(o.most, -o.least)+slewed > ch.wild.last/2 {
		ch.spread = ch.widest()
	}
	ch.wild = wildDates{}
}

// within grows in steps, so that it seldom has to be stored again.
func (ch *charge) within() time.Duration {
	bound, spread := time.Second, ch.widest()
	for bound < spread.most-spread.least+ch.forward+ch.back && bound > 0 {
		if bound < MaxUnexplained {
			bound += min(bound, 4*time.Second)
		} else {
			bound *= 2
		}
	}
	return max(bound, 0)
}

func (ch *charge) doubt() Doubt {
	d := Doubt{From: ch.from.wall, Within: ch.within(), Late: ch.fast != 0}
	if d.Late {
		d.From = d.From.Add(-d.Within)
	}
	return d
}

// refutedBy reports whether a reply rules out every error that was alleged, even if a time daemon has been mending it.
func (ch *charge) refutedBy(o offset, now Instant) bool {
	slewed := now.Sub(ch.last) / slewDivisor
	return !ch.needsNTP && (ch.slow == 0 || o.most < ch.slow-slewed) && (ch.fast == 0 || -o.least < ch.fast-slewed)
}

// restate returns the error that has to be refuted, once a witness has put it in the range o.
func restate(alleged, slewed time.Duration, o offset) time.Duration {
	if alleged != 0 {
		alleged = max(alleged-slewed, time.Nanosecond)
	}
	switch {
	case o.least <= 0:
		return alleged
	case alleged == 0 || o.most < alleged:
		return o.least
	case o.least > alleged+dateResolution: // another fault, whose end would say nothing of the first
		return alleged
	}
	return max(alleged, o.least)
}

// move is a change of the clock's time.
type move struct {
	at Instant
	by time.Duration
}

// audit applies the rule.
type audit struct {
	told       reading // the clock's time at the last review, or zero before any reply
	floor      reading // no new doubt reaches back beyond this
	slow, fast alibis
	cleared    clearance
	lastMove   move
	open       *charge
	ended      []Doubt

	// A reply that is dated long after its request hides a freeze of that length. The last
	// such request was sent at vague, and hides up to hidden. The last of any other was sent at prompt.
	prompt reading
	vague  Instant
	hidden time.Duration
}

func later(a, b reading) reading {
	if b.at > a.at {
		return b
	}
	return a
}

func earlier(a, b reading) reading {
	if b.at < a.at {
		return b
	}
	return a
}

// alibiAgainst returns the last time at which the error that a witness alleges was ruled out.
func (a *audit) alibiAgainst(o offset) reading {
	if o.most < 0 {
		return a.fast.against(-o.most)
	}
	return a.slow.against(o.least)
}

// accuse takes in a witness that contradicts the clock.
func (a *audit) accuse(o offset) {
	a.allege(o)
	a.open.spread = a.open.spread.join(o)
}

// accuseByDate is accuse for the date on a reply.
func (a *audit) accuseByDate(o offset) {
	if o.distance() <= MaxUnexplained {
		a.accuse(o)
		return
	}
	a.allege(o)
	a.open.wild = wildDates{a.open.wild.spread.join(o), o.distance(), a.told.at}
}

// allege opens a doubt, or renews the open one.
func (a *audit) allege(o offset) {
	from, now := later(a.floor, a.alibiAgainst(o)), a.told.at
	if a.open == nil {
		a.open = &charge{from: from, opened: now, last: now}
	} else if from.at < a.open.from.at {
		a.open.from = from
	}
	ch := a.open
	slewed := now.Sub(ch.last) / slewDivisor
	ch.slow, ch.fast = restate(ch.slow, slewed, o), restate(ch.fast, slewed, o.reversed())
	ch.last, ch.calm = now, 0
}

// move takes in that the clock has changed its time.
func (a *audit) move(by time.Duration) {
	if by.Abs() > Tolerance {
		a.accuse(offset{by, by})
		a.open.moved = a.told.at
	}
	if ch := a.open; ch != nil {
		ch.forward, ch.back = max(ch.forward+by, 0), max(ch.back-by, 0)
	}
}

// followDates takes in that the clock goes by the dates, which are coarse, and which the machine contradicts.
func (a *audit) followDates(steady reading, skew time.Duration) {
	a.accuse(offset{Tolerance, dateResolution})
	a.accuse(offset{-dateResolution, -Tolerance})
	a.open.moved = a.told.at
	if skew.Abs() <= MaxUnexplained { // or it has been set since, against both the monotonic clock and the dates
		a.accuse(offset{skew, skew})
	}
	if !steady.wall.IsZero() {
		skew = steady.carriedTo(a.told.at).Sub(a.told.wall)
		a.accuse(offset{skew, skew})
	}
}

// forgetMisreadDates drops what such dates may have caused. If the clock is really wrong, later replies will say so.
func (a *audit) forgetMisreadDates() {
	a.slow, a.fast, a.cleared = alibis{}, alibis{}, clearance{}
	if ch := a.open; ch != nil && ch.moved == 0 && max(ch.slow, ch.fast) <= MaxError && ch.within() <= 4*MaxError {
		a.open = nil
	}
}

// time takes in how promptly a request was dated. A reply that seems late only because its date may be old shows neither.
func (a *audit) time(o offset, age time.Duration, sent Instant) {
	if hidden := o.most - max(o.least, 0); hidden <= MaxError {
		a.prompt = later(a.prompt, reading{a.told.carriedTo(sent), sent})
	} else if hidden-age > MaxError && sent >= a.vague {
		a.vague, a.hidden = sent, o.most
	}
}

// agree takes in a reply that fits the clock. It speaks only for the time at which its
// request was sent, since the machine may have been frozen while the reply was on its way.
func (a *audit) agree(o offset, sent Instant, awaitNTP bool) {
	now, then := a.told.at, reading{a.told.carriedTo(sent), sent}
	a.slow.note(o.most, then)
	a.fast.note(-o.least, then)
	a.cleared.note(o, then, now)
	ch := a.open
	if ch == nil || sent < ch.last || o.most > MaxError {
		return
	}
	ch.calm++
	switch {
	case ch.moved != 0:
		a.end(now)
	case ch.refutedBy(o, now):
		a.open = nil
	case !awaitNTP && (ch.calm >= calmReplies || a.borneOut().at > ch.last) && now.Sub(ch.last) >= calmSpan:
		a.end(now)
	}
}

// end leaves the open doubt for good, up to an instant since which the clock has kept to its time.
func (a *audit) end(at Instant) {
	d, then := a.open.doubt(), reading{a.told.carriedTo(at), at}
	d.Until = then.wall.Add(a.open.back + time.Microsecond)
	a.ended, a.open, a.floor = append(a.ended, d), nil, later(a.floor, then)
	if len(a.ended) > maxDoubts {
		x, y := a.ended[0], a.ended[1]
		ends := []time.Time{x.From, x.Until, y.From, y.Until}
		slices.SortFunc(ends, time.Time.Compare)
		a.ended = a.ended[1:]
		a.ended[0] = Doubt{From: ends[0], Until: ends[3], Within: max(x.Within, y.Within), Late: x.Late || y.Late}
	}
}

// reviewLocked hears every witness but the dates, and reports whether none contradicts the clock.
func (c *Checked) reviewLocked(machine reading) (agreed bool) {
	a, b, status := &c.audit, c.belief.Load(), Status{}
	if b != nil {
		status = b.judge(machine)
	}
	now, expected := reading{status.correct(machine.wall).Round(0), machine.at}, a.told.carriedTo(machine.at)
	moved, lastMove := now.wall.Sub(expected), a.lastMove
	if a.told.at != 0 && status.State != Disputed && moved.Abs() > Tolerance {
		lastMove = move{now.at, moved}
	}
	switch {
	case a.told.at == 0 || moved.Abs() > Tolerance && !c.hasDated.Load():
		*a, c.lead, moved = audit{floor: now}, lead{}, 0
	case status.State == Disputed: // nothing is dated by such a time
		now.wall, moved = expected, 0
	}
	a.told, a.lastMove = now, lastMove
	a.move(moved)
	c.ntp.ask(c.machine, machine, a.open != nil)
	if moved.Abs() > Tolerance && !c.ntp.synchronised() {
		c.lead = lead{}
	}
	switch {
	case status.State == Disputed:
		return false
	case status.State != Corrected:
		c.heedNTPLocked()
		return true
	case !b.bearsOutSteady(now.at) && !b.synchronised:
		a.followDates(b.steady, status.Skew)
		return false
	case b.thawed() || !b.contains(machine.wall, now.at) && !c.ntp.synchronised():
		return true // the machine was frozen, or was set against both its own earlier time and the dates
	}
	a.accuse(offset{status.Skew, status.Skew})
	return false
}

// excusesLagLocked reports whether another witness shows that dates which are up to a second behind are the store's error.
func (c *Checked) excusesLagLocked() bool {
	return c.ntp.synchronised() || c.peers.vouches(c.audit.told.at)
}

// hearLocked takes in what one reply shows, whose date may be so old. One that the belief has set aside can raise a doubt, but not settle one.
func (c *Checked) hearLocked(reply estimate, age time.Duration, sent Instant, machine reading, accepted bool) {
	a, agreed := &c.audit, c.reviewLocked(machine)
	defer func() { a.cleared.trip = machine.at.Sub(sent) }()
	o := offset{reply.earliest.Sub(a.told.wall), reply.latest.Sub(a.told.wall)}
	if c.lead.follow(o, machine.at) {
		c.leaps.Add(1)
	}
	var lag time.Duration
	if c.excusesLagLocked() {
		lag = dateResolution - age // some servers renew their Date only once a second, and no freeze puts a clock ahead
	}
	o = o.less(c.lead.proved)
	a.time(o, age, sent)
	if a.open != nil && o.distance() <= MaxUnexplained {
		a.open.endWildDates(o, sent, a.told.at)
	}
	if !o.fits(lag) {
		a.accuseByDate(offset{max(o.least, min(o.most, 0)-MaxError), min(o.most, max(o.least, 0)+MaxError)}) // the rest is its round trip
		a.open.needsNTP = a.open.needsNTP || o.most < 0 && accepted && c.ntp.synchronised()
		return
	}
	if agreed && accepted {
		a.agree(o, sent, c.ntp.mayClear(a.open))
	}
}

// review locks the clock, and brings the audit up to date.
func (c *Checked) review() (_ *audit, unlock func()) {
	c.mu.Lock()
	if c.audit.told.at != 0 {
		c.reviewLocked(c.readMachine())
	}
	return &c.audit, c.mu.Unlock
}

// Doubts returns the doubts, in the order in which they arose. Only the last can be without an end.
func (c *Checked) Doubts() []Doubt {
	a, unlock := c.review()
	defer unlock()
	if a.open != nil {
		return append(slices.Clone(a.ended), a.open.doubt())
	}
	return slices.Clone(a.ended)
}

// Unconfirmed returns the doubt, if any, that every reply of late has been dated over a second after
// its request. That contradicts nothing, but a freeze explains it as well as a slow store does.
func (c *Checked) Unconfirmed() (Doubt, bool) {
	a, unlock := c.review()
	defer unlock()
	since, unconfirmed := a.unconfirmed()
	return Doubt{From: since.wall, Within: a.hidden}, unconfirmed
}

func (a *audit) unconfirmed() (since reading, _ bool) {
	since = later(a.floor, a.prompt)
	return since, a.vague > since.at
}

// borneOut returns when replies last ruled out all but a slight error.
func (a *audit) borneOut() reading {
	return later(a.floor, earlier(a.slow.against(minStep), a.fast.against(minStep)))
}

// Latest returns the latest that the time of day may be, if a witness has contradicted the clock, and otherwise its time.
func Latest(c Clock) time.Time {
	if checked, ok := c.(*Checked); ok {
		a, unlock := checked.review()
		defer unlock()
		if a.open != nil {
			return c.Wall().Add(a.open.widest().most)
		}
	}
	return c.Wall()
}

// TakeTurnToAsk reports whether the caller should ask the store for the time, to settle a doubt. Turns get rarer as that ages.
func (c *Checked) TakeTurnToAsk() bool {
	a, unlock := c.review()
	defer unlock()
	since, wanted := a.unconfirmed()
	if a.open != nil {
		since.at, wanted = a.open.opened, true
	}
	if now := a.told.at; wanted && now.Sub(c.asked) >= now.Sub(since.at)/askDivisor {
		c.asked = now
		return true
	}
	return false
}
