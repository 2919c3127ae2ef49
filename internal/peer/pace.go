package peer

import "time"

// A network may be short of packets before a node is short of processors, and its
// round trip then grows. So a trunk rests for a share of that after each small
// write, and the next carries more. On a quick network it does not rest at all.
const (
	restsPerRoundTrip = 4
	// A timer cannot keep to less than minRest.
	minRest, maxRest = 500 * time.Microsecond, 10 * time.Millisecond
	// A write of fullBytes would gain nothing by being larger.
	fullBytes  = 16 << 10
	probeEvery = 100 * time.Millisecond
)

type pace struct {
	start      time.Time
	probed     time.Duration    // since start
	roundTrips [3]time.Duration // the latest, of which one slow one means nothing
}

// probe returns the trunk's clock, and whether the next write should time a round trip.
func (p *pace) probe() (now uint64, due bool) {
	since := time.Since(p.start)
	if due = since-p.probed >= probeEvery; due {
		p.probed = since
	}
	return uint64(since), due
}

func (p *pace) observe(sent uint64) {
	p.roundTrips = [...]time.Duration{time.Since(p.start) - time.Duration(sent), p.roundTrips[0], p.roundTrips[1]}
}

// rest returns how long to wait after a write.
func (p *pace) rest(bytes int) time.Duration {
	rest := min(p.roundTrips[0], p.roundTrips[1], p.roundTrips[2]) / restsPerRoundTrip
	if rest < minRest || bytes >= fullBytes {
		return 0
	}
	return min(rest, maxRest)
}
