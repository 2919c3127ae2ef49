package clock

import "time"

// Two clocks that differ cannot show which of them is wrong. Where NTP keeps the machine's, the kernel is a third witness,
// and the machine's time is upheld against any dates within MaxUnexplained.
//
// But a machine that was frozen claims to be synchronised until its next NTP sample. So the doubt that such dates raise
// stays open until samples have been taken since. The dates are then known to be wrong by that much, which is called
// their lead, and only a change of the lead raises another.

const (
	// maxBound is the largest error bound of a synchronised clock. The kernel adds 0.5 ms
	// to the bound each second, and systemd-timesyncd may take a sample only every 2,048 s.
	maxBound     = 1250 * time.Millisecond
	boundDivisor = 2000
	// askKernelEvery is how often a busy node asks what NTP has found.
	askKernelEvery = time.Second
)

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
	asked reading
	// sampled has, for each of the last two samples, an instant before it. The older is first. One
	// sample is not enough, since a time daemon may act on a reply that it received before a freeze.
	sampled [2]Instant
	// lapsed is when the clock was last set, or found to be out. Later samples say nothing of the time before.
	lapsed Instant
}

func (w *ntpWatch) synchronised() bool { return w.bound != 0 }

// mayClear reports whether further samples could withdraw a doubt.
func (w *ntpWatch) mayClear(ch *charge) bool {
	return ch != nil && w.synchronised() && w.lapsed < ch.from.at
}

// ask asks the kernel, unless it has just done so, the clock has not been set since, and it is not in doubt.
func (w *ntpWatch) ask(machine Clock, now reading, inDoubt bool) {
	bounded, ok := machine.(Bounded)
	first, passed := w.asked.at == 0, now.at.Sub(w.asked.at)
	wasSet := !first && now.wall.Sub(w.asked.carriedTo(now.at)).Abs() > Tolerance
	if !ok || !first && !wasSet && !inDoubt && passed < askKernelEvery {
		return
	}
	bound, ok := bounded.ErrorBound()
	if bound = max(bound, time.Nanosecond); !ok || bound > maxBound {
		bound = 0
	}
	// A daemon that slews makes no step, but owns up in the bound.
	if widened := !first && bound-w.bound-passed/boundDivisor >= minStep; bound == 0 || wasSet || widened {
		w.sampled, w.lapsed = [2]Instant{}, now.at
	} else if bound < w.bound {
		w.sampled = [2]Instant{w.sampled[1], w.asked.at}
	}
	w.bound, w.asked = bound, now
}

// lead is how far the store's dates are ahead of the clock.
type lead struct {
	seen   time.Duration
	since  Instant       // every reply from then on has fitted seen
	proved time.Duration // what seen was when NTP last bore the clock out
}

// follow takes in a reply, and reports whether the dates have leapt ahead.
func (l *lead) follow(o offset, now Instant) (leapt bool) {
	if o.less(l.seen).fits(dateResolution) {
		return false
	}
	change := o.least - l.seen
	l.seen, l.since = o.least, now
	if change.Abs() > MaxError && o.fits(0) { // the store has been mended
		l.seen = 0
	}
	return change > 0
}

// heedNTPLocked clears the time that NTP's samples have borne out.
func (c *Checked) heedNTPLocked() {
	a, proved := &c.audit, c.ntp.sampled[0]
	if proved <= a.floor.at {
		return
	}
	a.floor = reading{a.told.carriedTo(proved), proved}
	explained := proved >= c.lead.since
	if explained {
		c.lead.proved = c.lead.seen
	}
	switch ch := a.open; {
	case ch == nil:
	case ch.moved != 0:
		if explained {
			a.end(max(ch.moved, c.ntp.lapsed))
		}
	case !c.ntp.mayClear(ch):
		if explained {
			a.end(a.told.at)
		}
	case explained:
		a.open = nil
	default:
		ch.from = later(ch.from, a.floor)
	}
}
