package wal

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/invariants"
)

const (
	never = clock.Instant(math.MaxInt64)
	// longAgo is before any lease began. Zero is not: the clock may have started
	// less than a lease ago.
	longAgo = clock.Instant(math.MinInt64 / 2)

	// Carrying can feed on itself: a backlog makes segments larger, so slower,
	// so the backlog larger. Two limits break the loop. Groups that would take a
	// segment over maxCarriedBytes are spilled, and maxFlyingBytes makes
	// segments rarer as they grow.
	maxCarriedBytes = 1 << 20
	maxFlyingBytes  = 6 << 20
	// Segments may be failing because together they are too much for the link,
	// so in an outage the large ones go one at a time.
	maxFlyingBytesInOutage = maxCarriedBytes / 2

	// A failure is soon made good by the next segment. Only a run of them means
	// an outage, and is worth backing off from.
	failuresBeforeBackoff = 3
	minBackoff            = 20 * time.Millisecond
	maxBackoff            = 500 * time.Millisecond
)

// outcome is what one try at a slot told us.
type outcome int

const (
	outcomeUnknown outcome = iota // it may have landed, or may yet
	outcomeWon
	outcomeSealed
)

// flight is a segment that has been sent and not yet superseded by a win.
type flight struct {
	slot      base.Slot
	durable   base.Seq // the last record of the win that it builds on
	last      base.Seq
	commits   int // pipeline.commits, when it was first sent
	trail     []base.Slot
	data      []byte
	firstSent clock.Instant
	tries     int
	flying    bool // a try is under way
	raced     bool // it was sent in a race, or just behind one
	// lost is set if the segment certainly never landed. That takes a seal in
	// answer to the first try: an earlier try could have landed, been archived
	// and been deleted, and a slow successor could have sealed the name again.
	lost bool
}

// pipeline decides what the writer sends, and when. It does no I/O.
//
// Invariants: durable <= sent <= the last record in groups; groups starts at
// durable+1; flights holds exactly the slots from won+1 to nextSlot-1, and there
// are at most window of them.
type pipeline struct {
	header Segment // DB, Epoch and Nonce
	window base.Slot
	pacer  pacer
	racer  racer

	groups    []Group
	uploading []base.Seq // the First of each group whose spill is not yet durable
	durable   base.Seq
	sent      base.Seq
	unpaid    int // commits that the pacer has not heard of

	commits, answered int           // how many have been added, and how many of those are durable
	gatherUntil       clock.Instant // see gather
	hurried           bool          // see hurryFrom
	owingUntil        clock.Instant // see maySpendSavings

	flights  []*flight
	nextSlot base.Slot
	won      base.Slot
	trail    []base.Slot   // won, its base, and so on
	wonSent  clock.Instant // when won was first sent: the start of the lease
	// renewFrom asks for a lease that starts no earlier than this.
	renewFrom clock.Instant
	closeFrom clock.Instant // see planClosing

	latency  time.Duration // smoothed, of wins
	failures int           // in a row
	failedAt clock.Instant
	fenced   bool
}

func newPipeline(header Segment, window base.Slot, pace Pace, durable base.Seq) *pipeline {
	return &pipeline{
		header: header, window: window, pacer: pacer{pace: pace},
		durable: durable, sent: durable, nextSlot: 1, latency: 200 * time.Millisecond,
		wonSent: longAgo, renewFrom: longAgo, closeFrom: never,
	}
}

// startAbove has the pipeline leave out the slots up to floor, as if it had won that one.
func (p *pipeline) startAbove(floor base.Slot) { p.won, p.nextSlot = floor, floor+1 }

// fits reports whether segments have room to carry g's body.
func (p *pipeline) fits(g Group) bool {
	return groupsBytes(p.groups...)+groupsBytes(g) <= maxCarriedBytes
}

// add queues a group. If it is still uploading, neither it nor any later group
// is sent until uploaded is called.
func (p *pipeline) add(g Group, uploading bool) {
	p.groups = append(p.groups, g)
	p.count(len(g.Times))
	p.unpaid += (len(g.Body) + int(g.Spill.Bytes)) / bytesPerCommit
	if uploading {
		p.uploading = append(p.uploading, g.First)
	}
}

// count takes in commits that have been added.
func (p *pipeline) count(commits int) {
	p.commits += commits
	p.unpaid += commits
}

func (p *pipeline) uploaded(first base.Seq) {
	p.uploading = slices.DeleteFunc(p.uploading, func(s base.Seq) bool { return s == first })
}

// sendable returns the groups that a segment sent now would carry.
func (p *pipeline) sendable() []Group {
	if len(p.uploading) == 0 {
		return p.groups
	}
	return p.groups[:slices.IndexFunc(p.groups, func(g Group) bool { return g.First == p.uploading[0] })]
}

// due returns when to call send next. queued says that more records are
// waiting to be added.
func (p *pipeline) due(queued bool) clock.Instant {
	if p.fenced || p.flyingBytes() >= p.flyingLimit() || p.windowFull() && p.newestIdle() == nil {
		return never
	}
	at := max(min(p.pacer.next(p.maySpendSavings()), p.raceFrom()), p.gatherUntil)
	at = max(min(at, p.hurryFrom()), p.spreadUntil())
	if p.failures >= failuresBeforeBackoff {
		if p.flyingBytes() >= maxFlyingBytesInOutage {
			return never
		}
		at = max(at, p.failedAt.Add(min(maxBackoff, minBackoff<<min(p.failures-failuresBeforeBackoff, 8))))
	}
	if queued {
		return at
	}
	return max(at, min(p.wanted(), p.closingDue()))
}

// spreadUntil spaces the segments by the store's time, once more are in flight than two races send. This is
// TCP's pacing: a window that is spent in a burst leaves the commits behind it waiting for the first win.
func (p *pipeline) spreadUntil() clock.Instant {
	if len(p.flights) <= 2*raceWidth {
		return 0
	}
	return p.flights[len(p.flights)-1].firstSent.Add(p.latency / time.Duration(p.window))
}

// idle reports whether nothing that has been sent is still awaited. The losers of a race may be in flight.
func (p *pipeline) idle() bool {
	return len(p.flights) == 0 || p.durable == p.sent && p.wonSent >= p.renewFrom
}

// wanted returns from when another request would do some good.
func (p *pipeline) wanted() clock.Instant {
	if groups := p.sendable(); len(groups) > 0 && groups[len(groups)-1].Last().Seq > p.sent {
		return 0
	}
	renew := p.wonSent < p.renewFrom
	if !renew && p.durable == p.sent {
		return never
	}
	if len(p.flights) == 0 {
		return 0
	}
	newest := p.flights[len(p.flights)-1]
	if !newest.flying || renew && newest.firstSent < p.renewFrom {
		return 0
	}
	// No later commit has come to carry these records again, so hedge.
	return min(p.copyFrom(), newest.firstSent.Add(p.latency*3/2))
}

// send returns the flight to try now, if any: a new slot if the window has
// room, or else one that failed, with the same bytes as before.
func (p *pipeline) send(now clock.Instant) *flight {
	worthwhile, raced := p.wanted() <= now, p.raceFrom() <= now
	closing := !worthwhile && p.closingDue() <= now
	if worthwhile || closing || p.unpaid > 0 { // a spill is a request too
		p.pay(now, raced)
	}
	if !worthwhile && !closing {
		return nil
	}
	// A closing segment that failed keeps its slot, or an outage would fill the window before any commit came.
	f := p.newestIdle()
	if !p.windowFull() && !(closing && p.closer() != nil) {
		f = p.newFlight(now, closing)
	}
	f.tries++
	f.flying, f.raced = true, now < p.racer.crowdedUntil
	return f
}

func (p *pipeline) pay(now clock.Instant, raced bool) {
	if raced {
		p.racer.crowdedUntil = now.Add(time.Second)
		p.pacer.spendSpare(now, p.unpaid)
	} else if p.hurried && now < p.pacer.next(p.idle()) {
		p.owingUntil = now.Add(hurryMemory)
		p.pacer.pay(now, p.unpaid, 1) // which leaves the savings, or they would pay for both this segment and the one that it replaces
	} else {
		p.pacer.spend(now, p.unpaid)
	}
	p.unpaid = 0
}

func (p *pipeline) newFlight(now clock.Instant, closing bool) *flight {
	s := p.header
	if closing {
		s.Nonce = closingNonce
	}
	s.Slot, s.Durable, s.Groups, s.Trail = p.nextSlot, p.durable, p.sendable(), p.trail
	f := &flight{slot: s.Slot, durable: s.Durable, last: s.Last(), commits: p.commits, trail: s.Trail, data: s.encode(), firstSent: now}
	if f.slot > p.won+p.window || f.last < p.sent {
		panic(fmt.Sprintf("wal: slot %d to record %d, having won slot %d and sent record %d", f.slot, f.last, p.won, p.sent))
	}
	p.flights = append(p.flights, f)
	p.racer.enter(now, f.last > p.sent)
	p.nextSlot, p.sent = f.slot+1, f.last
	if invariants.Enabled {
		invariants.Must("wal", p.check())
		invariants.Must("wal", s.checkEncoding(f.data))
	}
	return f
}

// finish takes in the outcome of a try.
func (p *pipeline) finish(now clock.Instant, f *flight, o outcome) {
	f.flying = false
	switch o {
	case outcomeUnknown:
		if f.slot+p.window > p.won { // or else it was the sender that gave it up
			p.racer.pausedUntil = now.Add(racePause)
		}
		if f.slot > p.won {
			p.failures, p.failedAt = p.failures+1, now
		}
	case outcomeSealed:
		p.fenced, f.lost = true, f.tries == 1
	case outcomeWon:
		p.failures = 0
		if f.tries == 1 {
			latency := min(now.Sub(f.firstSent), 2*p.latency+time.Millisecond)
			p.latency += (latency - p.latency) / 8
			p.racer.observe(now, latency, f.raced, f.last > p.durable)
		}
		if f.slot > p.won {
			p.advance(f)
			p.gather(now, f)
		}
	}
}

// gather holds the next segment for a moment, if a win has answered several clients and left none waiting for the store.
// The first to commit again would otherwise take that segment alone, and the others would wait for the pace.
// A busier log can afford several segments in flight, and does better to spread its clients over those.
func (p *pipeline) gather(now clock.Instant, won *flight) {
	if won.commits > p.answered+1 && p.durable == p.sent && p.pacer.perSecond < 2*lightLoad {
		p.gatherUntil = now.Add(min(p.latency, 2*now.Sub(won.firstSent)) / 16)
	}
	p.answered = won.commits
}

func (p *pipeline) advance(f *flight) {
	p.flights = slices.Delete(p.flights, 0, int(f.slot-p.won))
	p.won, p.wonSent, p.durable = f.slot, f.firstSent, f.last
	p.trail = append([]base.Slot{f.slot}, f.trail[:min(len(f.trail), maxTrail-1)]...)
	n := 0
	for n < len(p.groups) && p.groups[n].First <= f.last {
		n++
	}
	p.groups = slices.Delete(p.groups, 0, n)
	if invariants.Enabled {
		invariants.Must("wal", p.check())
	}
}

// mayHaveLanded returns the last record that is, or could turn out to be, in
// the store. If nothing more is sent, later ones never will be.
func (p *pipeline) mayHaveLanded() base.Seq {
	last := p.durable
	for _, f := range p.flights {
		if !f.lost {
			last = f.last
		}
	}
	return last
}

func (p *pipeline) windowFull() bool { return p.nextSlot > p.won+p.window }

func (p *pipeline) newestIdle() *flight {
	for _, f := range slices.Backward(p.flights) {
		if !f.flying {
			return f
		}
	}
	return nil
}

// stretched returns a limit on bytes, raised in proportion for a pace of up to twice the default. A shared
// log goes at that pace when it stands for four logs, each of which would have had the limit to itself.
func (p *pipeline) stretched(limit int) int {
	return int(float64(limit) * min(max(p.pacer.pace.Max/DefaultPace.Max, 1), 2))
}

// flyingLimit is stretched twice, since segments are then both more and larger.
func (p *pipeline) flyingLimit() int { return p.stretched(p.stretched(maxFlyingBytes)) }

func (p *pipeline) flyingBytes() (n int) {
	for _, f := range p.flights {
		if f.flying {
			n += len(f.data)
		}
	}
	return n
}
