package wal

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// Pace is a database's budget for log requests. More segments a second mean
// shorter commit waits and a larger bill, so the rate follows the load:
//
//	segments/s = min(Max, Base + commits/s / CommitsPerSegment)
//
// Large commits count as many, by their size. An idle database sends nothing.
// What it leaves unspent of Base it may spend within the hour: see savings.
type Pace struct {
	Base, Max         float64
	CommitsPerSegment float64
}

// DefaultPace spends 10 requests a second on 50 commits a second, and reaches
// its limit at 2,300.
var DefaultPace = Pace{Base: 8, Max: 100, CommitsPerSegment: 25}

// WithLimit returns the pace for a budget that an operator has stated, in requests a second.
//
// Up to the default's limit, requests follow the load, so that a quiet database stays cheap. A larger budget
// is there to buy shorter waits, so the part above that limit may be spent whatever the load.
func (p Pace) WithLimit(requests float64) Pace {
	extra := func(limit float64) float64 { return max(limit-DefaultPace.Max, 0) }
	p.Base, p.Max = p.Base-extra(p.Max)+extra(requests), requests
	return p
}

// InLogStores returns the pace of a quick log that costs as much at its limit as p does in the main store. Whoever has log stores
// wants short waits, so all of that budget may be spent whatever the load, and what is left unspent is saved.
func (p Pace) InLogStores() Pace {
	p.Max *= quickSegmentsPerRequest
	p.Base = p.Max
	return p
}

// Window returns how many slots a log needs in order to keep this pace on a store that takes 50 to 200 ms.
// A successor writes that many seals, so it is no wider than that.
func (p Pace) Window() base.Slot {
	const leastSlots, mostSlots, inFlightFor = 32, 160, 160 * time.Millisecond
	return min(max(base.Slot(p.Max*inFlightFor.Seconds()), leastSlots), mostSlots)
}

func (p Pace) baseRate() float64  { return min(p.Base, p.Max) }
func (p Pace) mostSaved() float64 { return p.baseRate() * savingsHorizon.Seconds() }

const (
	// quickSegmentsPerRequest is how many segments of a quick log cost as much as one write to S3 Standard, at $5 a million.
	// Three writes to S3 Express One Zone and two reads of markers cost $3.45 a million. The rest is left for manifests.
	quickSegmentsPerRequest = 1.4
	// quickLatency is what a quick log expects of its stores until it has measured them.
	quickLatency = 10 * time.Millisecond

	// burstSegments is the credit that a quiet database keeps at hand. It lets a lone
	// commit go at once, and covers a surge until the load estimate catches up.
	burstSegments = 20
	// bytesPerCommit is how much of the log counts as one more commit.
	bytesPerCommit = 8 << 10
	loadHorizon    = 500 * time.Millisecond
	// Savings are for a few clients, each of which waits for one commit before it makes the next.
	// Segments that bring more new commits than this serve a load that pays its own way.
	fewCommits = 4
	// A log races only below lightLoad commits a second, and leaves keptSegments of its savings.
	lightLoad    = 250
	keptSegments = 1000
)

// pacer is a token bucket that fills at the rate that its Pace allows.
//
// Crediting the bucket for each commit would be simpler, but oscillates: a long
// gap gathers many commits, which pay for a burst, which leaves a long gap.
type pacer struct {
	pace      Pace
	at        clock.Instant // when the fields below were last brought up to date
	credit    float64       // in segments
	perSecond float64       // smoothed commit rate
	perSend   float64       // smoothed number of new commits in a request
	savings   *savings      // makes up the credit that it lacks
	spare     *savings      // takes the credit that overflows, and pays for racing; in a database's own log, the same as savings
	ahead     float64       // how many segments it has sent that Max would not yet have allowed
}

// setPace empties the savings if the base rate falls. Writer.SetPace has done so too,
// but a segment that was being sent just then has since saved at the old rate.
func (p *pacer) setPace(pace Pace) {
	if pace.baseRate() < p.pace.baseRate() {
		p.savings.withdraw(math.Inf(1))
	}
	p.pace = pace
}

func (p *pacer) rate() float64 {
	return min(p.pace.Max, p.pace.Base+p.perSecond/p.pace.CommitsPerSegment)
}

// next returns when the next segment may go. idle says that every earlier one has been won, so that
// nothing but the pace would hold up a commit. Only then is a segment worth savings: on a slow
// store a busy log always has some in flight, and spends none.
func (p *pacer) next(idle bool) clock.Instant {
	seconds := max(1/p.pace.Max, (1-p.credit)/p.rate())
	if idle && p.perSend < fewCommits {
		seconds = min(seconds, spendDown.Seconds()/p.savings.balance()) // which is +Inf for none
	}
	return p.at.Add(time.Duration(seconds * float64(time.Second)))
}

// nextSpare returns when spare savings may pay for a segment. Over time those keep to Max, but raceWidth may go together.
func (p *pacer) nextSpare() clock.Instant {
	if p.perSecond >= lightLoad || p.spare.balance() < keptSegments+1 {
		return never
	}
	return p.at.Add(time.Duration(max(p.ahead+1-raceWidth, 0) / p.pace.Max * float64(time.Second)))
}

// spend pays for a request that brings the given number of new commits.
func (p *pacer) spend(now clock.Instant, commits int) {
	p.pay(now, commits, 1)
	p.settle()
}

// spendSpare is spend out of spare savings. It leaves the credit for a surge, or for retries.
func (p *pacer) spendSpare(now clock.Instant, commits int) {
	p.pay(now, commits, 1-p.spare.withdraw(1))
	p.settle()
}

// settle makes up out of savings the credit that has been overdrawn.
func (p *pacer) settle() { p.credit += p.savings.withdraw(max(-p.credit, 0)) }

func (p *pacer) pay(now clock.Instant, commits int, segments float64) {
	elapsed := now.Sub(p.at).Seconds()
	p.credit += elapsed * p.rate()
	cmp.Or(p.spare, p.savings).deposit(now, p.pace, max(p.credit-burstSegments, 0))
	p.credit = min(p.credit, burstSegments) - segments

	p.perSecond = p.perSecond*math.Exp(-elapsed/loadHorizon.Seconds()) + float64(commits)/loadHorizon.Seconds()
	p.perSend += (float64(commits) - p.perSend) / 8
	p.ahead = min(max(p.ahead-elapsed*p.pace.Max, 0)+1, 2*raceWidth)
	p.at = now
}

// Schedule returns when segments would be sent, for commits that arrive at the
// given times, in order, if the store never failed and there were no savings.
func (p Pace) Schedule(arrivals []time.Duration) (sends []time.Duration) {
	for pacer := (pacer{pace: p}); len(arrivals) > 0; {
		at := max(arrivals[0], time.Duration(pacer.next(false)))
		carried, _ := slices.BinarySearch(arrivals, at+1)
		pacer.spend(clock.Instant(at), carried)
		sends, arrivals = append(sends, at), arrivals[carried:]
	}
	return sends
}
