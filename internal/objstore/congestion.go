package objstore

import (
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/invariants"
)

// Nobody can tell a node how wide its link to the store is, but a full link
// shows: the log's PUTs take longer. So the bytes of bulk transfers in flight are
// held to a limit that follows the log's latency. This is delay-based congestion
// control, as in FAST TCP and LEDBAT, with the log as its probe:
//
//	limit *= (usual latency + targetDelay) / latest latency
//
// There is no limit until the log has been seen to suffer, so a wide link has no slow start.
//
// That rule hears of a queue only when the probes in it come back, and a transfer cannot be recalled.
// A sudden flood would meanwhile queue many seconds' worth. So bulk transfers also
// pause for as long as the probes that are still on their way are overdue.
//
// A log that is delayed carries more in each segment. If it already takes much of the link,
// a queue therefore feeds on itself, and the rule above would be too slow. On such a tight
// link the limit is trimmed at the first sign of a queue, and grows again only gradually.

const (
	// targetDelay is how much bulk transfers may add to the log's latency.
	targetDelay = 30 * time.Millisecond
	// At minLimitBytes the link counts as quiet, and the log's latency as its usual one.
	// So a store that has itself become slower is soon recognised, and the limit rises again.
	minLimitBytes = 2 << 20
	noLimit       = math.MaxInt64

	// A round ends after roundProbes, or after longestRound with at least fewestProbes.
	roundProbes, fewestProbes = 32, 5
	longestRound              = 2 * time.Second
	// One round changes the limit by a factor between these.
	deepestCut, fastestGrowth = 0.125, 1.5
	// A store has slow moments of its own, so a round whose factor is above beyondChance
	// cuts the limit only if the round before was slow too.
	beyondChance = 0.6
	// briskGrowth is the least factor while there is no sign of a queue at all.
	briskGrowth = 1.25
	// The link is tight while the limit is under tightSegments of the log's segments.
	tightSegments = 80
	// There, a round whose quickest probes are slightDelay late multiplies the limit by trim.
	// The most that it may then grow in a round rises by growthStep for each round since.
	slightDelay      = 10 * time.Millisecond
	trim, growthStep = 0.88, 0.015
	// idleGrowth slowly forgets a limit that nothing is pressing on.
	idleGrowth = 1.01
	// remeasureAfter bounds the age of the usual latency while the limit is in use.
	// If the store became quicker, a queue of ours would otherwise take up the difference.
	remeasureAfter = 30 * time.Second
	// relearnRounds of a quiet link replace the usual latency once the store has become slower.
	relearnRounds = 4
)

// probe is what the link was doing when one of the log's PUTs was sent.
type probe struct {
	sent  time.Time
	bytes int64
	quiet bool
	// stale is set while more is in flight than a limit that has just been cut.
	// Such a probe says nothing about whether the cut was enough.
	stale bool
}

// congestion decides the limit. It neither waits nor tells the time, and its caller serializes calls.
type congestion struct {
	limit int64 // Invariant: minLimitBytes <= limit.

	usual       [128]time.Duration // the latest probes on a quiet link
	usualCount  int
	measuredAt  time.Time
	remeasuring int // rounds for which the link is still to be kept quiet

	// unanswered holds the times of the probes in flight that were sent after every answered one, in order.
	unanswered   []time.Time
	overdueAfter time.Duration // zero until the usual latency is known

	round       round
	wasSlow     bool // the last round
	retreat     retreat
	clearRounds int // since the last that showed a queue on a tight link
}

// retreat describes the cuts since the limit last grew, so that they can be undone if they were in vain.
type retreat struct {
	fromBytes int64
	usual     time.Duration // before the first cut
	worst     time.Duration // of the rounds' latencies
}

// inVain reports whether a round that took latest on a quiet link shows that it is the store that has
// become slower: the delay is beyond chance, and emptying the link took away less than half of it.
func (r retreat) inVain(latest time.Duration) bool {
	return r.fromBytes > 0 && float64(r.usual+targetDelay) < beyondChance*float64(latest) && latest > (r.usual+r.worst)/2
}

// round gathers what has happened since the limit was last decided.
type round struct {
	began     time.Time
	latencies []time.Duration
	quiet     int   // of those
	logBytes  int64 // in those
	peakBytes int64 // in flight
	pressed   bool  // a transfer has had to wait
}

func newCongestion(now time.Time) congestion {
	return congestion{limit: noLimit, measuredAt: now, round: round{began: now}}
}

// allowedBytes returns how much may be in flight now.
func (c *congestion) allowedBytes() int64 {
	if c.remeasuring > 0 {
		return minLimitBytes
	}
	return c.limit
}

// logIsOverdue reports whether several probes in a row have gone unanswered, for longer than chance explains.
func (c *congestion) logIsOverdue(now time.Time) bool {
	return c.overdueAfter > 0 && len(c.unanswered) >= fewestProbes && now.Sub(c.unanswered[0]) > c.overdueAfter
}

// expect takes in a probe that is being sent. Either observe or forget must follow.
func (c *congestion) expect(p probe) { c.unanswered = append(c.unanswered, p.sent) }

// forget drops a probe that failed in a way that says nothing about the link.
func (c *congestion) forget(p probe) {
	if i := slices.IndexFunc(c.unanswered, p.sent.Equal); i >= 0 {
		c.unanswered = slices.Delete(c.unanswered, i, i+1)
	}
}

// observe takes in a probe that has just come back.
func (c *congestion) observe(now time.Time, p probe) {
	latency := now.Sub(p.sent)
	c.unanswered = slices.DeleteFunc(c.unanswered, func(sent time.Time) bool { return !sent.After(p.sent) })
	if p.stale {
		c.round.began = now // the log is not idle
		return
	}
	if p.quiet {
		c.usual[c.usualCount%len(c.usual)] = latency
		c.usualCount++
		c.round.quiet++
	}
	c.round.latencies = append(c.round.latencies, latency)
	c.round.logBytes += p.bytes
	n := len(c.round.latencies)
	if n >= roundProbes || n >= fewestProbes && now.Sub(c.round.began) >= longestRound {
		c.endRound(now)
	}
}

func (c *congestion) endRound(now time.Time) {
	quiet := 2*c.round.quiet > len(c.round.latencies)
	if quiet {
		c.measuredAt = now
	}
	if c.remeasuring > 0 {
		c.remeasuring--
	} else {
		c.adjust(quiet)
	}
	if c.usualCount >= fewestProbes {
		c.overdueAfter = time.Duration(float64(c.usualLatency()+targetDelay) / beyondChance)
	}
	old := now.Sub(c.measuredAt) > remeasureAfter
	if !quiet && (c.usualCount < fewestProbes || old && c.round.pressed) {
		c.remeasuring = max(c.remeasuring, 1)
	}
	c.round = round{began: now, latencies: c.round.latencies[:0]}
	if invariants.Enabled {
		invariants.Must("objstore", c.check())
	}
}

func (c *congestion) adjust(quiet bool) {
	if c.usualCount < fewestProbes {
		return
	}
	usual, latest := c.usualLatency(), median(c.round.latencies)
	factor := float64(usual+targetDelay) / float64(max(latest, 1))
	slowBefore := c.wasSlow
	c.wasSlow = factor < 1 && !quiet
	queueing, most := c.checkTightLink(quiet)
	switch {
	case quiet && c.retreat.inVain(latest):
		// Climbing back by steps would take many seconds, and with a blend of old and new as the usual latency, longer.
		c.limit, c.remeasuring = max(c.retreat.fromBytes, minLimitBytes), relearnRounds
		c.retreat = retreat{}
	case c.wasSlow && (slowBefore || factor < beyondChance):
		c.limit = min(c.limit, c.round.peakBytes)
		if c.retreat.fromBytes == 0 {
			c.retreat = retreat{fromBytes: c.limit, usual: usual}
		}
		c.retreat.worst = max(c.retreat.worst, latest)
		c.scale(max(factor, deepestCut))
	case queueing:
		c.scale(trim)
	case latest <= usual && c.round.pressed:
		c.scale(min(max(factor, briskGrowth), most))
	case factor > 1 && c.round.pressed:
		c.scale(min(factor, most))
	case factor > 1:
		c.scale(idleGrowth)
	}
	if factor > 1 {
		c.retreat = retreat{}
	}
}

// checkTightLink reports whether the round shows a queue on a tight link, and the most that the limit may grow by.
func (c *congestion) checkTightLink(quiet bool) (queueing bool, mostGrowth float64) {
	c.clearRounds++
	if c.limit >= tightSegments*c.round.logBytes/int64(len(c.round.latencies)) {
		return false, fastestGrowth
	}
	// A queue delays every probe, and the quickest of a round vary far less by chance than its median does.
	queueing = !quiet && c.round.pressed && quickest(c.round.latencies) > c.usualQuickest()+slightDelay
	if queueing {
		c.clearRounds = 0
	}
	return queueing, min(1+growthStep*float64(c.clearRounds), fastestGrowth)
}

// usualQuickest is the highest value of quickest in any round of quiet probes.
func (c *congestion) usualQuickest() (highest time.Duration) {
	scratch := c.usual
	for round := range slices.Chunk(scratch[:min(c.usualCount, len(scratch))], roundProbes) {
		highest = max(highest, quickest(round))
	}
	return highest
}

// usualLatency is the median of the quiet probes, raised if need be so that no round of them would count
// as slow. Where latencies move together the probes are really only a few, and their median may be far too low.
func (c *congestion) usualLatency() time.Duration {
	scratch := c.usual
	probes := scratch[:min(c.usualCount, len(scratch))]
	var slowestRound time.Duration
	for round := range slices.Chunk(probes, roundProbes) {
		if len(round) == roundProbes {
			slowestRound = max(slowestRound, median(round))
		}
	}
	return max(median(probes), slowestRound-targetDelay)
}

// idle is called as transfers end. If the log is sending too little to fill a
// round, there is hardly anything to protect, and the limit doubles.
func (c *congestion) idle(now time.Time) {
	if now.Sub(c.round.began) < 2*longestRound || !c.round.pressed {
		return
	}
	c.scale(2)
	c.remeasuring = 0
	c.round = round{began: now.Add(-longestRound), latencies: c.round.latencies[:0]}
}

func (c *congestion) scale(factor float64) {
	const beyondAllLanes = 2 << 30
	if limit := float64(c.limit) * factor; limit < beyondAllLanes {
		c.limit = max(int64(limit), minLimitBytes)
	} else {
		c.limit = noLimit
	}
}

// median sorts its argument. Unlike a mean it is not moved by the odd request that is stuck.
func median(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// quickest sorts its argument, and returns a low quantile of it.
func quickest(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)/16]
}
