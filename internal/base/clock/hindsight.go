package clock

import "time"

// Some wrong times look like right ones, and so must be used: see journal/what-a-node-cannot-know.md.
// This file leaves them in doubt once later evidence has shown them up.

const (
	// auditEvery is how often a busy node asks the kernel what NTP has found.
	auditEvery = time.Second
	// boundDivisor gives the growth of the kernel's error bound between samples.
	boundDivisor = 2000
)

// reviewFollowingLocked is called once next has replaced old. If the clock was going by the store's dates,
// and these prove to have been wrong and the machine right, all that it has dated by them is in doubt.
func (c *Checked) reviewFollowingLocked(old, next *belief, machine reading) {
	since, state := c.following, next.judge(machine).State
	if state == Corrected && !next.bearsOutSteady(machine.at) {
		if since.wall.IsZero() {
			c.following = machine
		}
		return
	}
	c.following = reading{}
	if since.wall.IsZero() || machine.wall.Sub(since.carriedTo(machine.at)).Abs() >= minStep {
		return
	}
	now := machine.wall.Round(0)
	wrongBy := old.judge(machine).correct(now).Sub(now)
	_, mayBeDrift := old.narrow(next.estimate)
	if disproved := state == Upheld || state == Agreed && !mayBeDrift; disproved && wrongBy.Abs() > MaxError {
		c.keepDoubtLocked(Doubt{
			From:  since.wall.Round(0).Add(min(wrongBy, 0) - dateResolution),
			Until: now.Add(max(wrongBy+dateResolution, 0)), // commit times never go back
			Late:  wrongBy > 0,
		}, reading{now, machine.at})
	}
}

// audit watches NTP for a correction, which is all that tells a freeze of under MaxError from a small leap of the dates.
type audit struct {
	last  reading       // the machine's time when the kernel was last asked
	bound time.Duration // its answer
	// proved is the time up to which no correction can reach back. It is zero while NTP does not keep the clock.
	proved reading
	leapt  Instant // when a date was last ahead of earlier ones
	// highest is how far such dates have been ahead of the machine, and rose is when that last grew.
	highest time.Duration
	rose    Instant
}

// noteDate takes in a reply's lead over the machine, and the least upper bound of earlier ones. A store's
// servers may differ by a date's resolution, so highest falls only by more, or it would rise again without end.
func (a *audit) noteDate(lead offset, lowest time.Duration, now Instant) {
	a.highest = max(0, min(a.highest, lead.most+dateResolution))
	if lead.least-leastTolerance > lowest {
		a.leapt = now
		if lead.least-leastTolerance > a.highest {
			a.highest, a.rose = lead.least, now
		}
	}
}

// AwaitsNTP reports whether the dates have leapt ahead of a clock that NTP keeps, and since what time no sample has ruled a freeze out.
func (c *Checked) AwaitsNTP() (since time.Time, _ bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reviewLocked()
	proved := c.audit.proved
	return proved.wall, !proved.wall.IsZero() && c.audit.rose > proved.at
}

// BorneOut returns the last time of day that a quick reply has borne out. Slow ones may have hidden a freeze since.
func (c *Checked) BorneOut() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sure
}

// auditLocked leaves the time since NTP's last samples in doubt if NTP has found the clock behind.
func (c *Checked) auditLocked(machine reading, state State) {
	a, now := &c.audit, reading{machine.wall.Round(0), machine.at}
	passed, step := now.at.Sub(a.last.at), now.wall.Sub(a.last.carriedTo(now.at))
	watching, wasSet := !a.proved.wall.IsZero(), step.Abs() >= minStep
	if !wasSet && passed < auditEvery || watching && wasSet && state == Corrected { // that step has yet to be believed
		return
	}
	synchronised := c.ntp.ask(c.machine)
	// A daemon that slews makes no step, but owns up in the bound. So does one that has merely lost its servers.
	widened := !synchronised || c.ntp.bound-a.bound-passed/boundDivisor >= minStep
	switch {
	case !watching:
		a.proved = now
	case minStep <= step && step <= MaxError+dateResolution: // no quick reply can have hidden a longer freeze
		c.keepDoubtLocked(Doubt{From: a.proved.wall, Until: now.wall}, now)
	case widened && a.leapt > a.proved.at:
		c.keepDoubtLocked(Doubt{From: a.proved.wall, Until: now.wall.Add(MaxError)}, now)
	case c.ntp.sampledSince(a.proved.at):
		a.proved = reading{now.carriedTo(c.ntp.sampled[0]), c.ntp.sampled[0]}
	}
	if !synchronised {
		a.proved = reading{}
	}
	a.last, a.bound = now, c.ntp.bound
}
