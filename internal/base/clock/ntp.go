package clock

import "time"

// Two clocks that differ cannot show which of them is wrong. Where NTP keeps the machine's, the kernel is a third witness,
// and the machine's time is upheld against any dates within MaxUnexplained.
//
// But a machine that was frozen claims to be synchronised until its next NTP sample. So dates that are over MaxError
// ahead hold up commits, as they do without NTP, until samples have been taken since. They are then known to
// be wrong by that much, which is called their lead, and is subtracted from each. A further leap is suspected afresh.

// maxBound is the largest error bound of a synchronised clock. The kernel adds 0.5 ms
// to the bound each second, and systemd-timesyncd may take a sample only every 2,048 s.
const maxBound = 1250 * time.Millisecond

// Bounded is a Clock that knows how wrong its time of day may be.
type Bounded interface {
	Clock
	// ErrorBound grows steadily, and falls only at an NTP sample. It returns false if the clock is not synchronised.
	ErrorBound() (time.Duration, bool)
}

// NTP is the machine's clock, with the kernel's word on it.
type NTP struct{ System }

// ntpWatch follows the kernel's error bound.
type ntpWatch struct {
	bound time.Duration // or zero, if the clock was not synchronised
	asked Instant
	// sampled has, for each of the last two samples, an instant before it. The older is first. One
	// sample is not enough, since a time daemon may act on a reply that it received before a freeze.
	sampled [2]Instant

	// The dates' lead has been between least and most since leadSince.
	least, most time.Duration
	leadSince   Instant
	// lowest is the least upper bound that the lead has had. Dates within it have not been seen to leap
	// since the node started, or since NTP last proved a greater lead.
	lowest time.Duration
}

// ask reports whether the machine's clock is synchronised.
func (w *ntpWatch) ask(machine Clock) bool {
	bounded, ok := machine.(Bounded)
	if !ok {
		return false
	}
	now := machine.Now()
	bound, ok := bounded.ErrorBound()
	if !ok || bound > maxBound {
		w.bound, w.sampled = 0, [2]Instant{}
		return false
	}
	if bound < w.bound {
		w.sampled = [2]Instant{w.sampled[1], w.asked}
	}
	w.bound, w.asked = bound, now
	return true
}

// leadHasMoved takes in the range of the dates' lead, and reports whether it has left the range that was being watched.
func (w *ntpWatch) leadHasMoved(least, most time.Duration, now Instant) bool {
	if w.leadSince != 0 && least <= w.most+dateResolution && most >= w.least-dateResolution {
		return false
	}
	w.least, w.most, w.leadSince = least, most, now
	return true
}

// leadIsProved reports whether NTP has borne the machine's time out since the dates took their lead.
func (w *ntpWatch) leadIsProved() bool { return w.sampledSince(w.leadSince) }

// sampledSince reports whether NTP has borne the machine's time out since an instant.
func (w *ntpWatch) sampledSince(at Instant) bool { return w.sampled[0] >= at }

// setLead changes what is subtracted from the dates.
func (b *belief) setLead(lead time.Duration) {
	b.earliest, b.latest, b.lead = b.earliest.Add(b.lead-lead), b.latest.Add(b.lead-lead), lead
}

// consultNTPLocked revises a belief that has just taken in a reply.
func (c *Checked) consultNTPLocked(b *belief, machine reading) {
	w, told := &c.ntp, b.offsetFrom(machine.wall.Add(-b.lead))
	w.lowest = min(w.lowest, told.most)
	if b.lead == 0 && !b.lag.lags() && !c.leadIsAssumed && b.alwaysAdmits(machine.wall, machine.at) && b.judge(machine).State == Agreed {
		w.leadSince, b.synchronised = 0, false
		return
	}
	lead := b.lead + b.midpoint(machine.at).Sub(machine.wall)
	moved := w.leadHasMoved(told.least, told.most, machine.at)
	b.synchronised = w.ask(c.machine)
	if c.leadIsAssumed && (moved || !b.synchronised) { // the machine may have been frozen after all
		b.setLead(0)
		b.steady, b.storeJumped = reading{}, false
		c.leadIsAssumed = false
		c.endDoubtLocked(reading{wall: machine.wall.Round(0).Add(max(told.most, 0)), at: machine.at})
	}
	if lead.Abs() < minStep {
		b.setLead(0)
	}
	if !b.synchronised {
		return
	}
	c.leadIsAssumed = c.leadIsAssumed && !w.leadIsProved()
	if b.judge(machine).State == Agreed {
		return
	}
	b.steady, b.storeJumped, b.corroborated = machine, true, false
	switch {
	case lead > MaxUnexplained:
	case lead < b.lead:
		b.setLead(max(lead, 0))
	case w.leadIsProved():
		b.setLead(min(lead, w.most))
		if told.least > w.lowest {
			w.lowest = min(told.most, w.most)
		}
	case told.least <= w.lowest && b.mayHaveStopped(machine):
		// Samples can be half an hour apart, which is too long for every start beside
		// such a store to wait. So commits go on, and their times are in doubt meanwhile.
		b.setLead(lead)
		c.leadIsAssumed = true
		if c.sure.IsZero() {
			c.vouched, c.sure = machine, machine.wall.Round(0)
		}
	}
}
