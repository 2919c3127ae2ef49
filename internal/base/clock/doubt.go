package clock

import (
	"slices"
	"time"
)

// MaxDoubts is how many ended doubts a clock remembers.
const MaxDoubts = 16

// Doubt is a period in which the machine may have been frozen with both of its clocks stopped, or the clock went by wrong dates.
// What the clock dated within it happened within it, but perhaps much later than its date.
type Doubt struct {
	// From is the last time that a quick reply of the store bore out.
	From time.Time
	// Until is when the clock caught up. It is zero while it is unknown whether the machine's time or
	// the store's is the wrong one. If it turns out to be the store's, the doubt is withdrawn.
	Until time.Time
	// Late says that things may also have happened before their dates.
	Late bool
}

// Doubts returns the latest doubts, in order. Only the last can be without an end.
func (c *Checked) Doubts() []Doubt {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leadIsAssumed {
		c.ntp.ask(c.machine) // or an idle node would miss the samples
	}
	if c.reviewLocked() {
		return append(slices.Clone(c.doubts), Doubt{From: c.sure})
	}
	return slices.Clone(c.doubts)
}

// reviewLocked reports whether the store's dates are far ahead of the time that it last bore out, and
// the matter is unsettled. Once it is settled, there is a doubt for good if the clock has leapt forward.
func (c *Checked) reviewLocked() (unsettled bool) {
	if c.vouched.wall.IsZero() {
		return false
	}
	c.reviewSuspicionLocked()
	b, machine := c.belief.Load(), c.readMachine()
	status, expected := b.judge(machine), c.vouched.carriedTo(machine.at)
	if !c.unsettled { // else the allowance would grow to excuse any freeze, while the node waits for its clock to be set
		c.driftSinceVouched = machine.at.Sub(c.vouched.at) / driftDivisor
	}
	c.unsettled = c.leadIsAssumed || c.suspicion.open() || c.MayHaveThawed() || c.thaw.hinted != 0 ||
		(b.onTrial || status.State == Disputed) && b.midpoint(machine.at).Sub(expected) > b.lag.most
	if c.unsettled || status.State == Disputed {
		return c.unsettled
	}
	used := status.correct(machine.wall).Round(0)
	if used.Sub(expected) > max(MaxError, c.driftSinceVouched+dateResolution) {
		c.endDoubtLocked(reading{wall: used, at: machine.at})
	}
	c.auditLocked(machine, status.State)
	return false
}

// suspicion follows signs of a freeze that are too weak to hold up commits. It keeps a doubt open until NTP has settled them.
type suspicion struct {
	first          reading // the machine's time at the first sign, or when part of the doubt was last withdrawn
	last           Instant
	unsynchronised bool // the kernel has said so since, as it does while a time daemon slews the clock
}

func (s suspicion) open() bool { return s.last != 0 }

// doubtUntilSampledLocked takes note of such a sign.
func (c *Checked) doubtUntilSampledLocked(machine reading) {
	if !c.suspicion.open() {
		c.suspicion.first = machine
	}
	c.suspicion.last = machine.at
}

// reviewSuspicionLocked withdraws as much of the doubt as samples have borne out, or leaves it for good if NTP has had to correct the clock.
func (c *Checked) reviewSuspicionLocked() {
	s := &c.suspicion
	if !s.open() {
		return
	}
	synchronised := c.ntp.ask(c.machine)
	switch machine, proved := c.readMachine(), c.ntp.sampled[0]; {
	case !synchronised:
		s.unsynchronised = true
	case s.unsynchronised || machine.wall.Sub(s.first.carriedTo(machine.at)) >= minStep:
		c.endDoubtLocked(reading{wall: machine.wall.Round(0), at: machine.at})
		*s = suspicion{}
	case proved >= s.first.at:
		c.vouched = reading{wall: machine.carriedTo(proved), at: proved}
		c.sure, s.first = c.vouched.wall, machine
		if proved >= s.last {
			*s = suspicion{}
		}
	}
}

// endDoubtLocked leaves the time up to now in doubt for good.
func (c *Checked) endDoubtLocked(now reading) {
	c.keepDoubtLocked(Doubt{From: c.sure, Until: now.wall}, now)
}

// keepDoubtLocked adds a doubt that has ended, and starts afresh from now.
func (c *Checked) keepDoubtLocked(d Doubt, now reading) {
	c.doubts = append(c.doubts[max(len(c.doubts)+1-MaxDoubts, 0):], d)
	c.vouched, c.sure, c.audit = now, now.wall, audit{}
}

// vouchLocked takes note of a reply that has been accepted. It vouches only for the time at
// which its request was sent, since the machine may have been frozen while the reply was on its way.
func (c *Checked) vouchLocked(sent Instant) {
	if c.reviewLocked() || !c.vouched.wall.IsZero() && sent < c.vouched.at {
		return
	}
	b, machine := c.belief.Load(), c.readMachine()
	if status := b.judge(machine); status.State != Disputed {
		now := reading{wall: status.correct(machine.wall), at: machine.at}
		c.vouched = reading{wall: now.carriedTo(sent), at: sent}
		if c.sure.IsZero() || machine.at.Sub(sent) <= quickReply {
			c.sure = c.vouched.wall
		}
	}
}
