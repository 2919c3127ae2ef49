package clock

import "time"

const (
	// driftDivisor allows the monotonic clock to run a twentieth fast or slow, which is
	// what leases allow for too. A time daemon that slews at full speed comes close.
	driftDivisor = 20
	// dateResolution is that of an HTTP Date header.
	dateResolution = time.Second
	// Tolerance is how far two right clocks may differ.
	Tolerance = 100 * time.Millisecond
)

// estimate bounds the store's time of day at one instant of the monotonic clock.
type estimate struct {
	at               Instant
	earliest, latest time.Time
}

// estimateFrom returns what one reply shows: its date was written at some moment of the round trip.
func estimateFrom(date Span, sent, received Instant) estimate {
	earliest, roundTrip := date.Earliest.Round(0), received.Sub(sent)
	return estimate{at: received, earliest: earliest, latest: earliest.Add(date.Length + roundTrip + roundTrip/driftDivisor)}
}

func (e estimate) width() time.Duration { return e.latest.Sub(e.earliest) }

// drift returns how far the monotonic clock may have erred between the estimate and now.
func (e estimate) drift(now Instant) time.Duration { return now.Sub(e.at).Abs() / driftDivisor }

// midpoint returns the best guess of the store's time now.
func (e estimate) midpoint(now Instant) time.Time { return e.earliest.Add(e.width()/2 + now.Sub(e.at)) }

// narrow returns the times that both this estimate and a newer one allow, or false if there are none.
func (e estimate) narrow(newer estimate) (estimate, bool) {
	elapsed, drift := newer.at.Sub(e.at), e.drift(newer.at)
	if earliest := e.earliest.Add(elapsed - drift); earliest.After(newer.earliest) {
		newer.earliest = earliest
	}
	if latest := e.latest.Add(elapsed + drift); latest.Before(newer.latest) {
		newer.latest = latest
	}
	return newer, newer.width() >= 0
}

// admits reports whether the machine's time of day is near enough to be used as it is.
//
// A right clock is within the bounds, unless the store's own clock is a little out. It may
// also be ahead of them if the store renews its Date header only once a second, as some servers
// do. So on that side the tolerance is as much of MaxError as the estimate's own uncertainty
// leaves. The bounds are not widened for drift: a machine's two clocks drift together, so a
// jump of its time of day shows however old the estimate is.
func (e estimate) admits(wall time.Time, now Instant) bool {
	const least, most = Tolerance, time.Second
	tolerance := min(max(MaxError-least-e.width()-e.drift(now), least), most)
	ahead := wall.Sub(e.midpoint(now))
	return -e.width()/2-least <= ahead && ahead <= e.width()/2+tolerance
}

// isVagueAbout reports whether a reply took so long, as one to a paused process does, that it neither pins a time down nor contradicts it.
func (e estimate) isVagueAbout(guess time.Time) bool {
	return e.width() > 2*MaxError && guess.Sub(e.midpoint(e.at)).Abs() <= e.width()/2+MaxError
}

// contains is admits with no tolerance.
func (e estimate) contains(wall time.Time, now Instant) bool {
	return wall.Sub(e.midpoint(now)).Abs() <= e.width()/2
}
