package clock

import "time"

// The sign of a freeze is that the dates leap ahead of the store's own earlier dates. If those lagged, the new ones may still
// be behind the machine's time. So a clock that is upheld against lagging dates remembers their lag, and measures leaps from there.

// offset is the range of the store's time less the machine's.
type offset struct{ least, most time.Duration }

// offsetFrom compares the estimate with a time of day that was read when it was made.
func (e estimate) offsetFrom(wall time.Time) offset {
	return offset{e.earliest.Sub(wall), e.latest.Sub(wall)}
}

func (o offset) lags() bool { return o.most < 0 }

// leapsTo reports whether o is a lag that has surely shrunk, and perhaps by over MaxError.
func (o offset) leapsTo(later offset) bool {
	return o.lags() && later.least-o.most > leastTolerance && later.most-o.least > MaxError
}

// follow returns the lag to remember after a later offset, or zero if there is none.
func (o offset) follow(later offset) offset {
	if both := (offset{max(o.least, later.least), min(o.most, later.most)}); o.lags() && both.least <= both.most {
		return both
	}
	if later.lags() {
		return later
	}
	return offset{}
}

// reviewLagLocked brings the lag up to date in a belief that has just taken in a reply.
// After a leap the old lag stays, and so holds up commits, until NTP has shown that there was no freeze.
func (c *Checked) reviewLagLocked(b *belief, machine reading) {
	now, state, leaptAt := b.offsetFrom(machine.wall), b.judge(machine).State, b.lagLeaptAt
	if leaptAt == 0 {
		leaptAt = machine.at
	}
	b.lagLeaptAt = 0
	switch {
	case state == Corrected, state == Agreed && !b.synchronised:
		b.lag = offset{}
	case !b.lag.leapsTo(now):
		if now.most >= -MaxUnexplained { // beyond that the machine's time is not upheld
			b.lag = b.lag.follow(now)
		}
	case c.ntp.leadIsProved() && c.ntp.sampledSince(leaptAt):
		b.lag = b.lag.follow(now)
	case state == Agreed:
		// The store has been mended, unless a freeze was just as long as the lag. To mend it must not stop commits.
		b.lag = b.lag.follow(now)
		c.doubtUntilSampledLocked(machine)
	default:
		b.lagLeaptAt = leaptAt
	}
}
